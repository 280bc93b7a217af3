/* The ranks of one job, and the one way in which they meet. */
#ifndef CAMPAIGN_TEAM_H
#define CAMPAIGN_TEAM_H

#include <stdint.h>

typedef struct team team;
struct team {
    const char *job;
    int rank, size;
    /* Waits for every rank, and fills `all` with the `words` of each, in no particular order. */
    void (*gather)(team *t, const int64_t *mine, int64_t words, int64_t *all);
    /* If not NULL, does sum_over without gathering. */
    void (*sum)(int64_t *words, int64_t count);
};

/* Items lo to hi - 1. */
typedef struct {
    int64_t lo, hi;
} slab;

/* This rank's share of `total` rows. */
slab share(const team *t, int64_t total);

/* A slab and `halo` rows on each side, as far as there are any. */
slab widen(slab s, int64_t halo, int64_t total);

void barrier(team *t);

/* Replaces each word with its sum, modulo 2^64, over all ranks. */
void sum_over(team *t, int64_t *words, int64_t count);

int64_t least_over(team *t, int64_t mine);

/* Runs `body` on `size` threads of this process, each as one rank. */
void run_on_threads(const char *job, int size, void (*body)(team *, const void *),
                    const void *argument);

/* Joins the ranks that mpiexec started. `library` is a libmpi with MPICH's binary interface. */
team *join_mpi(const char *job, const char *library);
void leave_mpi(void);

#endif
