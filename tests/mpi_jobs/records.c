/* Records that are sent from a view must arrive whole in ordinary memory. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define WORLD MPI_COMM_WORLD
enum { N = 100000 };
static struct particle { double x; int id; } plain[N], *p = plain;

int main(int argc, char **argv) {
    int me, wrong = 0, is_short = !strcmp(argv[1], "short-pairs");
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn = NULL;
    int64_t length = 1 << 21;
    MPI_Datatype type, members[] = {MPI_DOUBLE, MPI_INT};
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &me);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, members, &type);
    if (!strcmp(argv[1], "pairs")) MPI_Type_free(&type), MPI_Type_dup(MPI_DOUBLE_INT, &type);
    if (is_short) MPI_Type_free(&type), MPI_Type_contiguous(2, MPI_SHORT_INT, &type);
    MPI_Type_commit(&type);
    int replaces = !strcmp(argv[1], "replace");
    if (replaces || me == 0 && !strcmp(argv[2], "view")) {
        OK(saltpan_connect(&pool));
        OK(saltpan_create(pool, me ? "b" : "a", "u1", 1, &length, 0, &array));
        saltpan_range all = saltpan_write(array, 0, length);
        OK(saltpan_begin(pool, &all, 1, NULL, &txn));
        OK(saltpan_view(txn, 0, (void **)&p, NULL));
    }
    struct pair { short x; int id; } *q = (struct pair *)p;
    for (int i = 0; me == 0 && i < N; i++) p[i] = (struct particle){i + 0.1, i + 1};
    for (int i = 0; me == 0 && is_short && i < 2 * N; i++) q[i] = (struct pair){i % 99, i + 1};
    if (!strcmp(argv[1], "iscatterv")) {
        int counts[] = {0, N}, places[] = {0, 0};
        void *to = me ? (void *)p : MPI_IN_PLACE;
        MPI_Iscatterv(p, counts, places, type, to, me * N, type, 0, WORLD, &request);
    } else if (replaces) {
        int to = me ? MPI_PROC_NULL : 1, from = me ? 0 : MPI_PROC_NULL;
        MPI_Sendrecv_replace(p, N, type, to, 0, from, 0, WORLD, MPI_STATUS_IGNORE);
    } else if (me == 0) MPI_Isend(p, N, type, 1, 0, WORLD, &request);
    else MPI_Irecv(p, N, type, 0, 0, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int i = 0; is_short && i < 2 * N; i++) wrong += q[i].x != i % 99 || q[i].id != i + 1;
    for (int i = 0; !is_short && i < N; i++) wrong += p[i].x != i + 0.1 || p[i].id != i + 1;
    printf(wrong ? "%d wrong\n" : "all right\n", wrong);
    if (txn) OK(saltpan_end(txn));
    MPI_Type_free(&type), MPI_Finalize();
}
