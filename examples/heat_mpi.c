/* heat.c on many ranks. Each step is one batch, so a reader, or a restart after a crash, sees every
 * rank's rows at the same step. The ranks exchange no halos: they read them from the pool.
 *
 *     mpicc -O2 heat_mpi.c $(saltpan flags) -o heat_mpi
 *     mpiexec -n 2 saltpan exec --node 0 -- ./heat_mpi 8192 10 : \
 *             -n 2 saltpan exec --node 1 -- ./heat_mpi 8192 10
 */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

static void check(saltpan_status status) {
    if (status == SALTPAN_OK) return;
    fprintf(stderr, "heat_mpi: %s\n", saltpan_last_error());
    MPI_Abort(MPI_COMM_WORLD, 1); /* Rank 0 dies too, which aborts its batch. */
}

/* Rows lo to hi - 1 of the next step. `old` starts at row `first`, and `new` at row `lo`. */
static void diffuse(int64_t n, int64_t first, int64_t lo, int64_t hi, const double *old, double *new) {
    for (int64_t y = lo > 1 ? lo : 1; y < hi && y < n - 1; y++) {
        const double *in = old + (y - first) * n;
        double *out = new + (y - lo) * n;
        for (int64_t x = 1; x < n - 1; x++) out[x] = 0.25 * (in[x - n] + in[x + n] + in[x - 1] + in[x + 1]);
        if (y == n / 2) out[n / 2] = 100;
    }
}

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int64_t n = argc == 3 ? atoll(argv[1]) : 0, steps = argc == 3 ? atoll(argv[2]) : 0;
    if (n < 3 || n < size) return fprintf(stderr, "usage: heat_mpi SIDE STEPS\n"), 2;
    int64_t lo = n * rank / size, hi = n * (rank + 1) / size, first = lo > 0 ? lo - 1 : 0;

    saltpan_pool *pool;
    saltpan_array *plate, *clock;
    check(saltpan_connect(&pool));
    check(saltpan_create(pool, "heat/plate", "f8", 2, (int64_t[]){n, n}, SALTPAN_EXIST_OK, &plate));
    check(saltpan_create(pool, "heat/step", "i8", 1, (int64_t[]){1}, SALTPAN_EXIST_OK, &clock));

    for (int64_t step = 0; step < steps;) {
        saltpan_txn *batch = NULL, *part;
        char id[SALTPAN_ID_BYTES];
        if (rank == 0) {
            check(saltpan_begin_batch(pool, &batch));
            snprintf(id, sizeof id, "%s", saltpan_id(batch));
        }
        MPI_Bcast(id, sizeof id, MPI_CHAR, 0, MPI_COMM_WORLD);

        /* Every part reads the version at which the batch began, so a rank that is late does not
         * see its neighbours' new rows, and one array can be both the input and the output. */
        saltpan_range ranges[] = {saltpan_read(clock, 0, 1), saltpan_read(plate, first, hi + 1),
                                  saltpan_write(plate, lo, hi), saltpan_write(clock, 0, 1)};
        check(saltpan_begin_part(pool, id, ranges, rank == 0 ? 4 : 3, NULL, &part));
        check(saltpan_copy_out(part, 0, 0, &step, sizeof step));
        if (step++ < steps) {
            void *old, *new;
            check(saltpan_view(part, 1, &old, NULL));
            check(saltpan_view(part, 2, &new, NULL));
            diffuse(n, first, lo, hi, old, new);
            if (rank == 0) check(saltpan_copy_in(part, 3, 0, &step, sizeof step));
        }
        check(saltpan_end(part)); /* Staged: safe, but not yet visible. */

        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) check(saltpan_end(batch)); /* All the rows appear at once. */
    }

    saltpan_close(plate);
    saltpan_close(clock);
    saltpan_disconnect(pool);
    MPI_Finalize();
    return 0;
}
