#include <mpi.h>

MPI_Fint receive(long *row, int count, int source) {
    MPI_Request request;
    MPI_Irecv(row, count, MPI_LONG, source, 0, MPI_COMM_WORLD, &request);
    return MPI_Request_c2f(request);
}
