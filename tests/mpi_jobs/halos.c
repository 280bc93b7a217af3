/* Halo exchanges from C. Each must leave a view, and a spilled allocation, as it leaves a static array. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ROWS = 96, COLUMNS = 16384, WIDTH = 64 };
typedef double Row[COLUMNS];

static MPI_Comm line;
static MPI_Datatype column;
static int rank, above, below;

static void walls(Row *x) {
    MPI_Request requests[2];
    MPI_Irecv(x[0], COLUMNS, MPI_DOUBLE, MPI_PROC_NULL, 0, line, &requests[0]);
    MPI_Irecv(x[ROWS - 1], COLUMNS, MPI_DOUBLE, MPI_PROC_NULL, 0, line, &requests[1]);
    MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
    x[ROWS - 1][5] = -1;
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
}

static void persistent_columns(Row *x) {
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Recv_init(&x[0][0], 1, column, above, 0, line, &requests[0]);
    MPI_Send_init(&x[0][WIDTH], 1, column, below, 0, line, &requests[1]);
    for (int step = 0; step < 3; step++) {
        MPI_Startall(2, requests);
        MPI_Waitall(2, requests, statuses);
        int count;
        MPI_Get_count(&statuses[0], column, &count);
        for (int y = 0; y < ROWS; y++) x[y][WIDTH] += x[y][0] + (above == MPI_PROC_NULL ? 0 : count);
    }
    MPI_Request_free(&requests[0]);
    MPI_Request_free(&requests[1]);
}

static void neighbours(Row *x) {
    MPI_Neighbor_alltoall(x[10], COLUMNS, MPI_DOUBLE, x[20], COLUMNS, MPI_DOUBLE, line);
    MPI_Aint sent[] = {800, 1600}, received[] = {2400, 3200};
    MPI_Datatype types[] = {column, column};
    MPI_Neighbor_alltoallw(x, (int[]){1, 1}, sent, types, x, (int[]){1, 1}, received, types, line);
}

static void one_sided(Row *x) {
    MPI_Win window;
    MPI_Group all;
    MPI_Comm_group(line, &all);
    MPI_Win_create(x, ROWS * sizeof(Row), sizeof(double), MPI_INFO_NULL, line, &window);
    MPI_Win_post(all, 0, window);
    MPI_Win_start(all, 0, window);
    MPI_Get(&x[0][0], 1, column, above, 1000, 1, column, window);
    MPI_Put(&x[0][2000], 1, column, below, 3000, 1, column, window);
    MPI_Win_complete(window);
    MPI_Win_wait(window);
    MPI_Win_free(&window);
    MPI_Group_free(&all);
}

static void dynamic_window(Row *x) {
    MPI_Win window;
    MPI_Aint own, theirs = 0;
    MPI_Win_create_dynamic(MPI_INFO_NULL, line, &window);
    MPI_Win_attach(window, x[40], sizeof(Row));
    MPI_Get_address(x[40], &own);
    MPI_Sendrecv(&own, 1, MPI_AINT, below, 0, &theirs, 1, MPI_AINT, above, 0, line, MPI_STATUS_IGNORE);
    MPI_Win_fence(0, window);
    MPI_Get(x[80], COLUMNS, MPI_DOUBLE, above, theirs, COLUMNS, MPI_DOUBLE, window);
    MPI_Win_fence(0, window);
    MPI_Win_detach(window, x[40]);
    MPI_Win_free(&window);
}

static void check(saltpan_status status) {
    if (status != SALTPAN_OK) fprintf(stderr, "%s\n", saltpan_last_error()), MPI_Abort(MPI_COMM_WORLD, 1);
}

static void fill(Row *x) {
    for (int y = 0; y < ROWS; y++)
        for (int i = 0; i < COLUMNS; i++) x[y][i] = (rank + 1) * 1e8 + y * 1e5 + i;
}

int main(int argc, char **argv) {
    static Row expected[ROWS], committed[ROWS];
    int size, wrong = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){0}, 0, &line);
    MPI_Comm_rank(line, &rank);
    MPI_Cart_shift(line, 0, 1, &above, &below);
    MPI_Type_vector(ROWS, WIDTH, COLUMNS, MPI_DOUBLE, &column);
    MPI_Type_commit(&column);

    saltpan_pool *pool;
    saltpan_array *array;
    char name[64];
    snprintf(name, sizeof name, "%s/%d", argv[1], rank);
    check(saltpan_connect_to(getenv("SALTPAN_POOL"), rank, &pool));
    check(saltpan_create(pool, name, "f8", 2, (int64_t[]){ROWS, COLUMNS}, 0, &array));
    saltpan_range all = saltpan_update(array, 0, ROWS);

    void (*exchanges[])(Row *) = {walls, persistent_columns, neighbours, one_sided, dynamic_window};
    for (size_t nth = 0; nth < sizeof exchanges / sizeof *exchanges; nth++) {
        saltpan_txn *txn;
        void *view;
        fill(expected);
        check(saltpan_begin(pool, &all, 1, NULL, &txn));
        check(saltpan_copy_in(txn, 0, 0, expected, sizeof expected));
        check(saltpan_end(txn));
        exchanges[nth](expected);

        check(saltpan_begin(pool, &all, 1, NULL, &txn));
        check(saltpan_view(txn, 0, &view, NULL));
        exchanges[nth](view);
        check(saltpan_end(txn));
        check(saltpan_begin(pool, &all, 1, NULL, &txn));
        check(saltpan_copy_out(txn, 0, 0, committed, sizeof committed));
        saltpan_release(txn);
        if (memcmp(committed, expected, sizeof expected)) wrong = printf("view %zu is wrong\n", nth);

        Row *spilled = malloc(sizeof expected);
        fill(spilled);
        exchanges[nth](spilled);
        if (memcmp(spilled, expected, sizeof expected)) wrong = printf("spill %zu is wrong\n", nth);
        free(spilled);
    }
    MPI_Type_free(&column);
    MPI_Comm_free(&line);
    MPI_Finalize();
    return wrong != 0;
}
