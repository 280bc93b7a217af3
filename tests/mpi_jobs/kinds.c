/* Makes each call with each kind of datatype twice: in ordinary memory, and then with one rank's
 * buffers in a view. Every byte must be the same.
 *
 * usage: mpiexec -n 3 kinds */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define WORLD MPI_COMM_WORLD
enum { RANKS = 3, HALF = 1 << 20, PART = HALF / 4, KINDS = 7 };
enum { SENDRECV, BCAST, GATHER, GATHERV, SCATTER, SCATTERV, ALLGATHER, ALLGATHERV, IALLGATHERV,
       ALLTOALL, ALLTOALLV, ALLTOALLW, CALLS };
static unsigned char plain[2 * HALF], expected[2 * HALF];
static int me;

static MPI_Datatype record(MPI_Datatype first, MPI_Datatype second) {
    MPI_Datatype type, members[] = {first, second};
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 16}, members, &type);
    return type;
}

static MPI_Datatype of_kind(int kind) {
    MPI_Datatype type, real;
    switch (kind) {
    case 0: MPI_Type_vector(301, 1, 2, MPI_DOUBLE, &type); break;
    case 1: MPI_Type_vector(3, 1, 2, MPI_CHAR, &type); break;
    case 2: MPI_Type_vector(3, 1, 2, MPI_C_DOUBLE_COMPLEX, &type); break;
    case 3: type = record(MPI_FLOAT, MPI_INT); break;
    case 4: type = record(MPI_DOUBLE, MPI_INT); break;
    case 5: MPI_Type_contiguous(3, MPI_DOUBLE_INT, &type); break;
    default: MPI_Type_create_f90_real(10, 10, &real), MPI_Type_vector(5, 1, 2, real, &type);
    }
    MPI_Type_commit(&type);
    return type;
}

static void exchange(unsigned char *x, int call, MPI_Datatype type) {
    MPI_Aint start, extent;
    MPI_Request request;
    MPI_Datatype types[] = {type, type, type};
    MPI_Type_get_extent(type, &start, &extent);
    int n = (PART / extent - 1) | 1, counts[] = {n, n - 1, n - 2}, own = counts[me], same[] = {n, n, n};
    int places[] = {2 * n + 1, 0, n}, bytes[] = {places[0] * extent, 0, n * extent};
    unsigned char *y = x + HALF;
    for (int i = 0; i < 2 * HALF; i++) x[i] = i % 251 + 7 * me;
    switch (call) {
    case SENDRECV:
        MPI_Sendrecv(x, n, type, (me + 1) % RANKS, 0, y, n, type, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
        break;
    case BCAST: MPI_Bcast(x, n, type, 0, WORLD); break;
    case GATHER: MPI_Gather(x, n, type, y, n, type, 0, WORLD); break;
    case GATHERV: MPI_Gatherv(x, own, type, y, counts, places, type, 0, WORLD); break;
    case SCATTER: MPI_Scatter(x, n, type, y, n, type, 0, WORLD); break;
    case SCATTERV: MPI_Scatterv(x, counts, places, type, y, own, type, 0, WORLD); break;
    case ALLGATHER: MPI_Allgather(x, n, type, y, n, type, WORLD); break;
    case ALLGATHERV: MPI_Allgatherv(x, own, type, y, counts, places, type, WORLD); break;
    case IALLGATHERV:
        MPI_Iallgatherv(x, own, type, y, counts, places, type, WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        break;
    case ALLTOALL: MPI_Alltoall(x, n, type, y, n, type, WORLD); break;
    case ALLTOALLV: MPI_Alltoallv(x, same, places, type, y, same, places, type, WORLD); break;
    case ALLTOALLW: MPI_Alltoallw(x, same, bytes, types, y, same, bytes, types, WORLD);
    }
}

int main(int argc, char **argv) {
    int wrong = 0;
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 2 * HALF;
    unsigned char *view;
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &me);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, (char[]){'a' + me, 0}, "u1", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, (void **)&view, NULL));
    for (int kind = 0; kind < KINDS; kind++) {
        MPI_Datatype type = of_kind(kind);
        for (int call = 0; call < CALLS; call++) {
            exchange(expected, call, type);
            for (int holder = 0; holder < 2; holder++) {
                unsigned char *x = me == holder ? view : plain;
                exchange(x, call, type);
                if (memcmp(x, expected, length)) wrong++, printf("wrong: kind %d, call %d\n", kind, call);
            }
        }
        MPI_Type_free(&type);
    }
    OK(saltpan_end(txn));
    if (!wrong) puts("all right");
    MPI_Finalize();
}
