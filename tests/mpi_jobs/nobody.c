/* The edge rank of a halo exchange sends the row after its last to nobody.
 *
 * usage: mpiexec -n 1 nobody */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
enum { ROWS = 100, N = 30001 };

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t shape[] = {ROWS, N};
    double *field;
    MPI_Init(&argc, &argv);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "field", "f8", 2, shape, 0, &array));
    for (int rows = 1; rows < ROWS; rows += 7) {
        saltpan_range some = saltpan_write(array, 0, rows);
        OK(saltpan_begin(pool, &some, 1, NULL, &txn));
        OK(saltpan_view(txn, 0, (void **)&field, NULL));
        MPI_Send(field + rows * N, N, MPI_DOUBLE, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
        OK(saltpan_end(txn));
    }
    puts("done");
    MPI_Finalize();
}
