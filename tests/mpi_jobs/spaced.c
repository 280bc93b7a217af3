/* Ranks may gather items with gaps although only some of them hold a view. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define WORLD MPI_COMM_WORLD
enum { RANKS = 3, N = 30000 };
static double own[N], plain[2 * RANKS * N], *x = plain;

int main(int argc, char **argv) {
    int me, wrong = 0, counts[] = {N, N, N}, places[] = {0, N, 2 * N};
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn = NULL;
    int64_t length = 1 << 21;
    MPI_Datatype spaced;
    MPI_Request request;
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &me);
    MPI_Type_create_resized(MPI_DOUBLE, 0, 16, &spaced), MPI_Type_commit(&spaced);
    if (me == 0 && !strcmp(argv[2], "view")) {
        OK(saltpan_connect(&pool));
        OK(saltpan_create(pool, "a", "u1", 1, &length, 0, &array));
        saltpan_range all = saltpan_write(array, 0, length);
        OK(saltpan_begin(pool, &all, 1, NULL, &txn));
        OK(saltpan_view(txn, 0, (void **)&x, NULL));
    }
    for (int i = 0; i < N; i++) own[i] = me * N + i + 1;
    if (!strcmp(argv[1], "blocking"))
        MPI_Allgatherv(own, N, MPI_DOUBLE, x, counts, places, spaced, WORLD);
    else {
        MPI_Iallgatherv(own, N, MPI_DOUBLE, x, counts, places, spaced, WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    for (int i = 0; i < RANKS * N; i++) wrong += x[2 * i] != i + 1;
    printf(wrong ? "%d wrong\n" : "all right\n", wrong);
    if (txn) OK(saltpan_end(txn));
    MPI_Type_free(&spaced), MPI_Finalize();
}
