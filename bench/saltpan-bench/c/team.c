#include "team.h"

#include <pthread.h>
#include <stdlib.h>
#include <string.h>

#include "fatal.h"

slab share(const team *t, int64_t total) {
    return (slab){total * t->rank / t->size, total * (t->rank + 1) / t->size};
}

slab widen(slab s, int64_t halo, int64_t total) {
    return (slab){s.lo > halo ? s.lo - halo : 0, s.hi + halo < total ? s.hi + halo : total};
}

void barrier(team *t) { t->gather(t, NULL, 0, NULL); }

void sum_over(team *t, int64_t *words, int64_t count) {
    if (t->sum) {
        t->sum(words, count);
        return;
    }
    int64_t *all = allocate(t->size * count, sizeof *all);
    t->gather(t, words, count, all);
    for (int64_t i = 0; i < count; i++) {
        uint64_t sum = 0;
        for (int rank = 0; rank < t->size; rank++) sum += (uint64_t)all[rank * count + i];
        words[i] = (int64_t)sum;
    }
    free(all);
}

int64_t least_over(team *t, int64_t mine) {
    int64_t *all = allocate(t->size, sizeof *all), least = mine;
    t->gather(t, &mine, 1, all);
    for (int rank = 0; rank < t->size; rank++)
        if (all[rank] < least) least = all[rank];
    free(all);
    return least;
}

typedef struct {
    pthread_barrier_t barrier;
    const int64_t **offers;
    void (*body)(team *, const void *);
    const void *argument;
} meeting_room;

typedef struct {
    team team;
    meeting_room *room;
    pthread_t thread;
} thread_team;

static void gather_from_threads(team *t, const int64_t *mine, int64_t words, int64_t *all) {
    meeting_room *room = ((thread_team *)t)->room;
    room->offers[t->rank] = mine;
    pthread_barrier_wait(&room->barrier);
    for (int rank = 0; words > 0 && rank < t->size; rank++)
        memcpy(all + rank * words, room->offers[rank], (size_t)words * sizeof *all);
    pthread_barrier_wait(&room->barrier);
}

static void *run_thread(void *member) {
    meeting_room *room = ((thread_team *)member)->room;
    room->body(member, room->argument);
    return NULL;
}

void run_on_threads(const char *job, int size, void (*body)(team *, const void *),
                    const void *argument) {
    meeting_room room = {.body = body, .argument = argument};
    room.offers = allocate(size, sizeof *room.offers);
    thread_team *members = allocate(size, sizeof *members);
    pthread_barrier_init(&room.barrier, NULL, (unsigned)size);
    for (int rank = 0; rank < size; rank++) {
        members[rank] = (thread_team){.team = {job, rank, size, gather_from_threads, NULL},
                                      .room = &room};
        if (pthread_create(&members[rank].thread, NULL, run_thread, &members[rank]) != 0)
            die("cannot start %d threads; ask for fewer", size);
    }
    for (int rank = 0; rank < size; rank++) pthread_join(members[rank].thread, NULL);
    pthread_barrier_destroy(&room.barrier);
    free(members);
    free(room.offers);
}
