/* heat.c as a job of many ranks, which carries on if a node is lost or drained.
 *
 *     cc -O2 heat_team.c $(saltpan flags) -o heat_team
 *     saltpan run --restartable --ranks 8 -- ./heat_team 8192 10
 */
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(call) ((call) ? fprintf(stderr, "heat: %s\n", saltpan_last_error()), exit(1) : (void)0)

int main(int argc, char **argv) {
    int64_t n = argc == 3 ? atoll(argv[1]) : 0, step;
    if (n < 3) return fprintf(stderr, "usage: heat_team SIDE STEPS\n"), 2;

    saltpan_pool *pool;
    saltpan_team *team;
    saltpan_array *plate;
    CHECK(saltpan_connect(&pool));
    CHECK(saltpan_team_join(pool, &team));
    CHECK(saltpan_create(pool, "heat/plate", "f8", 2, (int64_t[]){n, n}, 0, &plate));
    int rank = saltpan_team_rank(team), size = saltpan_team_size(team);
    int64_t lo = 1 + (n - 2) * rank / size, hi = 1 + (n - 2) * (rank + 1) / size;

    CHECK(saltpan_declare_restartable(team)); /* One step passes only the plate to the next. */
    CHECK(saltpan_steps(team, atoll(argv[2])));
    while (CHECK(saltpan_next_step(team, &step)), step >= 0) {
        saltpan_range ranges[] = {saltpan_read(plate, lo - 1, hi + 1), saltpan_write(plate, lo, hi)};
        saltpan_txn *txn;
        void *in, *out;
        CHECK(saltpan_begin_part(pool, saltpan_step_id(team), ranges, 2, NULL, &txn));
        CHECK(saltpan_view(txn, 0, &in, NULL));
        CHECK(saltpan_view(txn, 1, &out, NULL));
        double *old = (double *)in + n, *new = out;
        for (int64_t row = 0; row < hi - lo; row++)
            for (int64_t at = row * n + 1; at < row * n + n - 1; at++)
                new[at] = 0.25 * (old[at - n] + old[at + n] + old[at - 1] + old[at + 1]);
        if (lo <= n / 2 && n / 2 < hi) new[(n / 2 - lo) * n + n / 2] = 100;
        CHECK(saltpan_end(txn));
    }
    return 0;
}
