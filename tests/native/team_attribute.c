/* Reads "day" before its loop, whose steps set the attribute argv[1]. The first run fails in step argv[2]. */
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

#include "expect.h"

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_team *team;
    EXPECT(argc == 3);
    OK(saltpan_connect(&pool));
    OK(saltpan_team_join(pool, &team));
    OK(saltpan_declare_restartable(team));
    char text[32];
    OK(saltpan_get_attr(pool, "u", "day", text, sizeof text, NULL));
    int first = atoi(text);
    OK(saltpan_steps(team, 3));
    for (;;) {
        int64_t step;
        OK(saltpan_next_step(team, &step));
        if (step < 0) return 0;
        snprintf(text, sizeof text, "%d", first + (int)step + 1);
        saltpan_begin_repeatable(team);
        OK(saltpan_set_attr(pool, "u", argv[1], text));
        saltpan_end_repeatable(team);
        if (getenv("FIRST_RUN") && step == atoi(argv[2])) return 9;
    }
}
