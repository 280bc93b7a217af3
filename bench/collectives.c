/* Times a team's barrier, reduction of 64 KiB and empty step, or with -DMPI the first two of MPI.
 * collectives.py builds and runs it. Every sum is checked. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#ifdef MPI
#include <mpi.h>
#define BARRIER() MPI_Barrier(MPI_COMM_WORLD)
#define SUM(x, n) MPI_Allreduce(MPI_IN_PLACE, x, n, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD)
#else
#include <saltpan.h>
#define OK(call) ((call) ? fprintf(stderr, "%s\n", saltpan_last_error()), exit(1) : (void)0)
#define BARRIER() OK(saltpan_barrier(team))
#define SUM(x, n) OK(saltpan_allreduce(team, x, n, "f8", SALTPAN_SUM))
#endif

enum { COUNT = 8192 };

static double now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int argc, char **argv) {
    int rank, size, rounds = argc > 1 ? atoi(argv[1]) : 20;
#ifdef MPI
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
#else
    saltpan_pool *pool;
    saltpan_team *team;
    OK(saltpan_connect(&pool));
    OK(saltpan_team_join(pool, &team));
    rank = saltpan_team_rank(team), size = saltpan_team_size(team);
#endif
    static double x[COUNT];
    SUM(x, COUNT);
    BARRIER();
    double start = now_ms();
    for (int round = 0; round < rounds; round++) BARRIER();
    double met = now_ms();
    for (int round = 0; round < rounds; round++) {
        for (int i = 0; i < COUNT; i++) x[i] = rank + i + round;
        SUM(x, COUNT);
        for (int i = 0; i < COUNT; i++)
            if (x[i] != size * ((size - 1) / 2.0 + i + round)) return fprintf(stderr, "wrong sum\n");
    }
    double summed = now_ms();
    if (rank == 0)
        printf("barrier %.2f ms, reduction %.2f ms", (met - start) / rounds, (summed - met) / rounds);
#ifdef MPI
    MPI_Finalize();
#else
    int64_t step;
    OK(saltpan_declare_restartable(team));
    OK(saltpan_steps(team, rounds));
    while (OK(saltpan_next_step(team, &step)), step >= 0) {}
    if (rank == 0) printf(", empty step %.2f ms", (now_ms() - summed) / rounds);
    BARRIER();
#endif
    if (rank == 0) puts("");
    return 0;
}
