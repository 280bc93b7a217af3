/* A receive is pending into the lowest and the highest of three views, or around all three, by each
 * kind of datatype that can say so. Only a view that it has bytes in may be refused its commit.
 *
 * usage: mpiexec -n 1 between [fixed] */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
enum { N = 1 << 17, PR_SET_MDWE_ = 65 };
enum { PLAIN, STRUCT, INDEXED, BLOCKS, VECTOR, ITEMS, ARRAYS, NESTED, ALL_THREE, KINDS };

typedef struct { double *view; saltpan_txn *txn; } Open;
static double global;

static int by_address(const void *a, const void *b) {
    return ((const Open *)a)->view < ((const Open *)b)->view ? -1 : 1;
}

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_array *array;
    int64_t shape[] = {3, N};
    int wrong = 0, ones[] = {1, 1, 1};
    double local;
    /* No memory may be made executable, so that MPI's code stays as it is. */
    if (argc > 1) prctl(PR_SET_MDWE_, 1L, 0L, 0L, 0L);
    MPI_Init(&argc, &argv);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "a", "f8", 2, shape, SALTPAN_EXIST_OK, &array));
    for (int kind = 0; kind < KINDS; kind++) {
        Open open[3];
        for (int i = 0; i < 3; i++) {
            saltpan_range row = saltpan_write(array, i, i + 1);
            OK(saltpan_begin(pool, &row, 1, NULL, &open[i].txn));
            OK(saltpan_view(open[i].txn, 0, (void **)&open[i].view, NULL));
        }
        qsort(open, 3, sizeof *open, by_address);
        char *base = kind == PLAIN ? (char *)&global : (char *)open[0].view;
        char *last = kind == PLAIN ? (char *)&local : (char *)open[2].view;
        MPI_Aint at[] = {0, last - base, (char *)open[1].view - base};
        MPI_Datatype of[] = {MPI_DOUBLE, MPI_INT, MPI_DOUBLE}, type, inner;
        MPI_Request request;
        MPI_Type_create_struct(kind == ALL_THREE ? 3 : 2, ones, at, of, &type);
        inner = type;
        if (kind == INDEXED) MPI_Type_create_hindexed(2, ones, at, MPI_DOUBLE, &type);
        if (kind == BLOCKS) MPI_Type_create_hindexed_block(2, 3, at, MPI_DOUBLE, &type);
        if (kind == VECTOR) MPI_Type_create_hvector(2, 3, at[1], MPI_DOUBLE, &type);
        if (kind == ITEMS) MPI_Type_create_resized(MPI_DOUBLE, 0, at[1], &type);
        if (kind == ARRAYS) MPI_Type_create_resized(inner, 0, sizeof(double), &type);
        if (kind == NESTED) MPI_Type_create_hvector(1, 1, 4096, inner, &type);
        MPI_Type_commit(&type);
        int count = kind == ITEMS ? 2 : kind == ARRAYS ? N : 1;
        MPI_Irecv(base, count, type, 0, 0, MPI_COMM_SELF, &request);
        for (int i = 0; i < 3; i++) {
            int is_due = kind == ALL_THREE || (kind != PLAIN && i != 1);
            if (is_due == !saltpan_end(open[i].txn)) printf("kind %d, view %d\n", kind, i), wrong++;
        }
        MPI_Cancel(&request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    printf("%d wrong\n", wrong);
    MPI_Finalize();
}
