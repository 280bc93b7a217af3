/* Items with gaps that are for MPI_PROC_NULL may lie nowhere. The rest of the call still moves.
 *
 * usage: mpiexec -n 1 nowhere ranks|neighbours */
#include <assert.h>
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define SELF MPI_COMM_SELF
#define NOBODY MPI_PROC_NULL
#define IGNORE MPI_STATUS_IGNORE

static double *x;
static MPI_Datatype wild, pair;

static void ranks(void) {
    MPI_Request request;
    MPI_Send(x, 1, wild, NOBODY, 0, SELF);
    MPI_Recv(x, 1, wild, NOBODY, 0, SELF, IGNORE);
    MPI_Sendrecv_replace(x, 1, wild, NOBODY, 0, NOBODY, 0, SELF, IGNORE);
    MPI_Isend(x, 1, wild, NOBODY, 0, SELF, &request), MPI_Wait(&request, IGNORE);
    MPI_Irecv(x, 1, wild, NOBODY, 0, SELF, &request), MPI_Wait(&request, IGNORE);
    MPI_Recv_init(x, 1, wild, NOBODY, 0, SELF, &request);
    MPI_Start(&request), MPI_Wait(&request, IGNORE), MPI_Request_free(&request);

    MPI_Irecv(x + 8, 1, pair, 0, 0, SELF, &request);
    MPI_Sendrecv(x + 1, 1, pair, 0, 0, x, 1, wild, NOBODY, 0, SELF, IGNORE);
    MPI_Wait(&request, IGNORE);
    MPI_Isend(x + 4, 1, pair, 0, 0, SELF, &request);
    MPI_Sendrecv(x, 1, wild, NOBODY, 0, x + 9, 1, pair, 0, 0, SELF, IGNORE);
    MPI_Wait(&request, IGNORE);
    MPI_Isend(x + 5, 1, pair, 0, 0, SELF, &request);
    MPI_Sendrecv_replace(x + 12, 1, pair, NOBODY, 0, 0, 0, SELF, IGNORE);
    MPI_Wait(&request, IGNORE);
    assert(!memcmp(x + 8, (double[]){1, 4, 3, 6, 5, 13, 7}, 7 * sizeof *x));

    MPI_Win window;
    double *base;
    MPI_Win_allocate(16, 8, MPI_INFO_NULL, SELF, &base, &window);
    MPI_Win_fence(0, window);
    MPI_Put(x, 1, wild, NOBODY, 0, 2, MPI_DOUBLE, window);
    MPI_Get(x, 1, wild, NOBODY, 0, 2, MPI_DOUBLE, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
}

/* Libraries differ in which of two parts from one rank they take first. */
static int are(double a, double b, double low, double high) {
    return (a == low && b == high) || (a == high && b == low);
}

static void neighbours(void) {
    MPI_Comm grid, line;
    MPI_Datatype item, types[] = {wild, wild, pair, pair};
    int ones[] = {1, 1, 1, 1};
    MPI_Aint from[] = {0, 0, 8, 32}, to[] = {0, 0, 64, 72};
    MPI_Cart_create(SELF, 2, ones, (int[]){0, 1}, 0, &grid);
    MPI_Neighbor_alltoallw(x, ones, from, types, x, ones, to, types, grid);
    assert(are(x[8], x[9], 1, 4) && are(x[10], x[11], 3, 6));

    MPI_Type_create_resized(pair, 0, 32, &item), MPI_Type_commit(&item);
    MPI_Neighbor_alltoall(x + 16, 1, item, x + 32, 1, item, grid);
    assert(x[32] == 32 && x[38] == 38 && are(x[40], x[44], 24, 28) && are(x[42], x[46], 26, 30));
    MPI_Neighbor_alltoall(x + 16, 1, MPI_DOUBLE, x + 48, 1, MPI_DOUBLE, grid);
    assert(x[48] == 48 && x[49] == 49 && are(x[50], x[51], 18, 19));

    MPI_Cart_create(SELF, 1, ones, (int[]){0}, 0, &line);
    MPI_Neighbor_alltoall(x + 16, 1, MPI_DOUBLE, x + 52, 1, MPI_DOUBLE, line);
    assert(x[52] == 52 && x[53] == 53);
}

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 1 << 20;
    MPI_Init(&argc, &argv);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "x", "f8", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, (void **)&x, NULL));
    for (int nth = 0; nth < 64; nth++) x[nth] = nth;
    /* Its first element is in the view, and its second in the lowest page, which is not mapped. */
    MPI_Type_create_hindexed_block(2, 1, (MPI_Aint[]){0, 8 - (MPI_Aint)x}, MPI_DOUBLE, &wild);
    MPI_Type_vector(2, 1, 2, MPI_DOUBLE, &pair);
    MPI_Type_commit(&wild), MPI_Type_commit(&pair);
    strcmp(argv[1], "ranks") ? neighbours() : ranks();
    OK(saltpan_end(txn));
    puts("done");
    MPI_Finalize();
}
