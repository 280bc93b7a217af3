/* Heat spreading over a plate that need not fit in memory. Each step is one transaction, so if the
 * program is killed, running it again carries on from the last step that it committed.
 *
 *     cc -O2 heat.c $(saltpan flags) -o heat
 *     saltpan exec --node 0 -- ./heat 8192 10
 */
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

static void check(saltpan_status status) {
    if (status == SALTPAN_OK) return;
    fprintf(stderr, "heat: %s\n", saltpan_last_error());
    exit(1);
}

/* Nothing here knows about the pool. The edges are held at zero, and the middle at 100. */
static void diffuse(int64_t n, const double *old, double *new) {
    for (int64_t y = 1; y < n - 1; y++)
        for (int64_t at = y * n + 1; at < y * n + n - 1; at++)
            new[at] = 0.25 * (old[at - n] + old[at + n] + old[at - 1] + old[at + 1]);
    new[n / 2 * n + n / 2] = 100;
}

int main(int argc, char **argv) {
    int64_t n = argc == 3 ? atoll(argv[1]) : 0, steps = argc == 3 ? atoll(argv[2]) : 0;
    if (n < 3) return fprintf(stderr, "usage: heat SIDE STEPS\n"), 2;

    saltpan_pool *pool;
    saltpan_array *plate, *clock;
    check(saltpan_connect(&pool));
    check(saltpan_create(pool, "heat/plate", "f8", 2, (int64_t[]){n, n}, SALTPAN_EXIST_OK, &plate));
    check(saltpan_create(pool, "heat/step", "i8", 1, (int64_t[]){1}, SALTPAN_EXIST_OK, &clock));

    for (;;) {
        /* A read range is a snapshot, so one array can be both the input and the output. */
        saltpan_range ranges[] = {saltpan_update(clock, 0, 1), saltpan_read(plate, 0, n),
                                  saltpan_write(plate, 0, n)};
        saltpan_txn *txn;
        void *step, *old, *new;
        check(saltpan_begin(pool, ranges, 3, NULL, &txn));
        check(saltpan_view(txn, 0, &step, NULL));
        check(saltpan_view(txn, 1, &old, NULL));
        if (*(int64_t *)step >= steps) {
            double heat = 0;
            for (int64_t at = 0; at < n * n; at++) heat += ((double *)old)[at];
            printf("after step %lld the plate holds %.6f\n", (long long)*(int64_t *)step, heat);
            saltpan_release(txn);
            break;
        }
        check(saltpan_view(txn, 2, &new, NULL));
        diffuse(n, old, new);
        *(int64_t *)step += 1;
        check(saltpan_end(txn));
    }

    saltpan_close(plate);
    saltpan_close(clock);
    saltpan_disconnect(pool);
    return 0;
}
