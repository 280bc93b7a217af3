/* Gathers 2 x 2 tiles into a view, and scatters them again, by a type that is resized to one element.
 *
 * usage: mpiexec -n 4 tiles */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
enum { N = 4096, HALF = N / 2, TILE = HALF * HALF };

static double tile[TILE];

static long wrong_in(const double *field, int added) {
    long wrong = 0;
    for (int i = 0; i < N * N; i++) {
        int row = i / N, column = i % N, rank = 3 - (row / HALF * 2 + column / HALF);
        wrong += field[i] != rank * TILE + row % HALF * HALF + column % HALF + added;
    }
    return wrong;
}

int main(int argc, char **argv) {
    int rank, sizes[] = {N, N}, halves[] = {HALF, HALF}, zeros[] = {0, 0}, ones[] = {1, 1, 1, 1};
    int displs[] = {HALF * N + HALF, HALF * N, HALF, 0};
    int64_t shape[] = {N, N};
    long wrong = 0;
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    double *field = NULL;
    MPI_Datatype subarray, type;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        OK(saltpan_connect(&pool));
        OK(saltpan_create(pool, "field", "f8", 2, shape, 0, &array));
        saltpan_range all = saltpan_write(array, 0, N);
        OK(saltpan_begin(pool, &all, 1, NULL, &txn));
        OK(saltpan_view(txn, 0, (void **)&field, NULL));
    }
    MPI_Type_create_subarray(2, sizes, halves, zeros, MPI_ORDER_C, MPI_DOUBLE, &subarray);
    MPI_Type_create_resized(subarray, 0, sizeof(double), &type);
    MPI_Type_commit(&type);
    for (int i = 0; i < TILE; i++) tile[i] = rank * TILE + i;
    MPI_Gatherv(tile, TILE, MPI_DOUBLE, field, ones, displs, type, 0, MPI_COMM_WORLD);
    if (rank == 0) wrong += wrong_in(field, 0);
    for (int i = 0; i < TILE; i++) tile[i] = -1;
    MPI_Scatterv(field, ones, displs, type, tile, TILE, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    for (int i = 0; i < TILE; i++) wrong += tile[i]++ != rank * TILE + i;
    MPI_Igatherv(tile, TILE, MPI_DOUBLE, field, ones, displs, type, 0, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == 0) {
        wrong += wrong_in(field, 1);
        OK(saltpan_end(txn));
    }
    printf("%ld wrong\n", wrong);
    MPI_Finalize();
}
