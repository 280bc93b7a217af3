/* Moves two fields with one datatype, where their views lie end to end.
 *
 * usage: mpiexec -n 2 neighbours CALL [fixed] */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define IS(name) !strcmp(argv[1], name)
enum { ROWS = 256, COLUMNS = 1024, N = ROWS * COLUMNS, PR_SET_MDWE_ = 65 };

static saltpan_txn *txns[2];

static void begin(saltpan_pool *pool, saltpan_range *ranges, double **u, double **v) {
    for (int i = 0; i < 2; i++) {
        OK(saltpan_begin(pool, &ranges[i], 1, NULL, &txns[i]));
        OK(saltpan_view(txns[i], 0, (void **)(i ? v : u), NULL));
    }
}

int main(int argc, char **argv) {
    int rank, is_sent = IS("send") || IS("root") || IS("write");
    int is_file = IS("read") || IS("write"), is_broadcast = IS("root") || IS("member");
    long wrong = 0;
    MPI_File file;
    MPI_Request request;
    /* No memory may be made executable, so that MPI's code stays as it is. */
    if (argc > 2 && prctl(PR_SET_MDWE_, 1L, 0L, 0L, 0L)) return puts("old kernel"), 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (is_file)
        MPI_File_open(MPI_COMM_SELF, "fields", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    if (rank == 1) {
        if (IS("unwaited")) return MPI_Finalize();
        static double plain[2 * N];
        for (int i = 0; i < 2 * N; i++) plain[i] = is_sent ? 0 : i + 1;
        if (IS("read")) MPI_File_write(file, plain, 2 * N, MPI_DOUBLE, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        if (IS("send")) MPI_Recv(plain, 2 * N, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (IS("recv") || IS("irecv")) MPI_Send(plain, 2 * N, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
        if (is_broadcast) MPI_Bcast(plain, 2 * N, MPI_DOUBLE, !is_sent, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
        if (IS("write")) MPI_File_read(file, plain, 2 * N, MPI_DOUBLE, MPI_STATUS_IGNORE);
        for (int i = 0; i < 2 * N; i++) wrong += plain[i] != i + 1;
    } else {
        saltpan_pool *pool;
        saltpan_array *a, *b;
        int64_t shape[] = {ROWS, COLUMNS};
        double *u, *v;
        OK(saltpan_connect(&pool));
        OK(saltpan_create(pool, "u", "f8", 2, shape, SALTPAN_EXIST_OK, &a));
        OK(saltpan_create(pool, "v", "f8", 2, shape, SALTPAN_EXIST_OK, &b));
        saltpan_range writes[] = {saltpan_write(a, 0, ROWS), saltpan_write(b, 0, ROWS)};
        begin(pool, writes, &u, &v);
        for (int tries = 0; tries < 20 && labs(u - v) != N; tries++) {
            saltpan_release(txns[0]), saltpan_release(txns[1]);
            begin(pool, writes, &u, &v);
        }
        if (labs(u - v) != N) puts("apart");
        int lengths[] = {N, N};
        MPI_Aint places[] = {0, (char *)v - (char *)u};
        MPI_Datatype both;
        MPI_Type_create_hindexed(2, lengths, places, MPI_DOUBLE, &both);
        MPI_Type_commit(&both);
        for (int i = 0; is_sent && i < N; i++) u[i] = i + 1, v[i] = N + i + 1;
        if (IS("unwaited")) {
            MPI_Irecv(u, 1, both, 1, 0, MPI_COMM_WORLD, &request);
            puts(saltpan_end(txns[v > u]) ? "the upper view was refused" : "it was committed");
            MPI_Cancel(&request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            return MPI_Finalize();
        }
        MPI_Barrier(MPI_COMM_WORLD);
        if (IS("send")) MPI_Send(u, 1, both, 1, 0, MPI_COMM_WORLD);
        if (IS("recv")) MPI_Recv(u, 1, both, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (IS("irecv")) MPI_Irecv(u, 1, both, 1, 0, MPI_COMM_WORLD, &request);
        if (IS("irecv")) MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (is_broadcast) MPI_Bcast(u, 1, both, !is_sent, MPI_COMM_WORLD);
        if (IS("read")) MPI_File_read(file, u, 1, both, MPI_STATUS_IGNORE);
        if (IS("write")) MPI_File_write(file, u, 1, both, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        OK(saltpan_end(txns[0]) || saltpan_end(txns[1]));
        saltpan_range reads[] = {saltpan_read(a, 0, ROWS), saltpan_read(b, 0, ROWS)};
        begin(pool, reads, &u, &v);
        for (int i = 0; i < N; i++) wrong += (u[i] != i + 1) + (v[i] != N + i + 1);
    }
    printf("%ld wrong\n", wrong);
    if (is_file) MPI_File_close(&file);
    MPI_Finalize();
}
