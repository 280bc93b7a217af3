/* Pending receives into a view must not spoil a one-sided call whose datatype was made first. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define WORLD MPI_COMM_WORLD
enum { MANY = 2000, N = 37 };
static double zeros[N], old[N], plain[2 * MANY], *x = plain, *shared;
static MPI_Request requests[MANY];

int main(int argc, char **argv) {
    int me, wrong = 0;
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 1 << 21;
    MPI_Datatype row, pair;
    MPI_Win window;
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &me);
    MPI_Type_contiguous(N, MPI_DOUBLE, &row), MPI_Type_commit(&row);
    MPI_Type_contiguous(2, MPI_DOUBLE, &pair), MPI_Type_commit(&pair);
    MPI_Win_allocate(4096, 8, MPI_INFO_NULL, WORLD, &shared, &window);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, me ? "a" : "b", "u1", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    if (!strcmp(argv[1], "view")) OK(saltpan_view(txn, 0, (void **)&x, NULL));
    for (int i = 0; i < MANY; i++) MPI_Irecv(x + 2 * i, 1, pair, !me, 0, WORLD, &requests[i]);
    for (int i = 0; i < N; i++) shared[i] = i + 0.1;
    MPI_Win_fence(0, window);
    MPI_Get_accumulate(zeros, 1, row, old, 1, row, !me, 0, 1, row, MPI_SUM, window);
    MPI_Win_fence(0, window);
    for (int i = 0; i < N; i++) wrong += old[i] != i + 0.1;
    for (int i = 0; i < MANY; i++) MPI_Send(zeros, 1, pair, !me, 0, WORLD);
    MPI_Waitall(MANY, requests, MPI_STATUSES_IGNORE);
    OK(saltpan_end(txn));
    printf(wrong ? "%d wrong\n" : "all right\n", wrong);
    MPI_Win_free(&window), MPI_Type_free(&row), MPI_Type_free(&pair), MPI_Finalize();
}
