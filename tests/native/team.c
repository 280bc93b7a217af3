/* Every call of a team. With an argument, rank 1 fails in step 2 unless that file exists. */
#define _POSIX_C_SOURCE 200809L
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "expect.h"

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_team *team;
    OK(saltpan_connect(&pool));
    OK(saltpan_team_join(pool, &team));
    int rank = saltpan_team_rank(team), all[3], word = 10 * rank;
    EXPECT(saltpan_team_size(team) == 3);
    OK(saltpan_barrier(team));
    OK(saltpan_allgather(team, &rank, sizeof rank, all));
    OK(saltpan_broadcast(team, &word, sizeof word, 2));
    double most[] = {rank, -rank};
    OK(saltpan_allreduce(team, most, 2, "f8", SALTPAN_MAX));
    EXPECT(all[0] == 0 && all[1] == 1 && all[2] == 2 && word == 20 && most[0] == 2 && most[1] == 0);
    EXPECT(saltpan_allreduce(team, most, 2, "c8", SALTPAN_MAX) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_broadcast(team, &word, sizeof word, 3) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_step_log(team, "no step") == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_finish(team) == SALTPAN_BAD_VALUE && saltpan_barrier(NULL) == SALTPAN_BAD_VALUE);

    saltpan_array *sums;
    OK(saltpan_create(pool, "sums", "i8", 1, (int64_t[]){3}, 0, &sums));
    saltpan_range own = saltpan_update(sums, rank, rank + 1);
    saltpan_txn *txn;
    int64_t step, total = 0;
    OK(saltpan_get_state(team, "total", &total, sizeof total, NULL));
    if (!getenv("UNDECLARED")) OK(saltpan_declare_restartable(team));
    OK(saltpan_steps(team, 10));
    for (;;) {
        OK(saltpan_next_step(team, &step));
        if (step < 0) break;
        int64_t more = step + 1;
        OK(saltpan_allreduce(team, &more, 1, "i8", SALTPAN_SUM));
        total += more;
        void *sum;
        OK(saltpan_begin_part(pool, saltpan_step_id(team), &own, 1, NULL, &txn));
        OK(saltpan_view(txn, 0, &sum, NULL));
        *(int64_t *)sum += total;
        OK(saltpan_end(txn));
        OK(saltpan_set_state(team, "total", &total, sizeof total));
        if (step == 2 && rank == 1 && argc > 1 && access(argv[1], F_OK) != 0) return 9;
        OK(saltpan_step_log(team, "a step"));
        if (step == 3) OK(saltpan_finish(team));
    }
    EXPECT(saltpan_begin(pool, &own, 1, NULL, &txn) == SALTPAN_NOT_REPEATABLE);
    saltpan_begin_repeatable(team);
    if (rank == 0) OK(saltpan_set_attr(pool, "sums", "done", "1"));
    saltpan_end_repeatable(team);
    if (rank != 0) EXPECT(saltpan_barrier(team) == SALTPAN_TEAM_BROKEN);
    return 0;
}
