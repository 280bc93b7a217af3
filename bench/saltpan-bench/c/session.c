#include "session.h"

#include <stdio.h>
#include <unistd.h>

#include "fatal.h"
#include "report.h"

enum { PATIENCE_S = 60, RETRY_PAUSE_US = 50000, MOST_REFUSALS = 20, NAME_BYTES = 1024 };

static saltpan_pool *pool;
static const char *name_prefix;

static void must(saltpan_status status) {
    if (status != SALTPAN_OK) die("%s", saltpan_last_error());
}

static bool should_retry(saltpan_status status, double first_try) {
    if (status == SALTPAN_UNAVAILABLE && now() - first_try < PATIENCE_S) {
        usleep(RETRY_PAUSE_US);
        return true;
    }
    must(status);
    return false;
}

#define PERSIST(call) for (double first_try = now(); should_retry(call, first_try);)

void open_session(const char *prefix) {
    name_prefix = prefix;
    must(saltpan_connect(&pool));
}

saltpan_array *shared_array(const char *name, const char *dtype, int axes, const int64_t *shape,
                            unsigned flags) {
    char full_name[NAME_BYTES];
    snprintf(full_name, sizeof full_name, "%s/%s", name_prefix, name);
    saltpan_array *array;
    flags |= SALTPAN_EXIST_OK;
    PERSIST(saltpan_create(pool, full_name, dtype, axes, shape, flags, &array)) {}
    return array;
}

saltpan_txn *begin(const saltpan_range *ranges, int count) {
    saltpan_txn *txn;
    PERSIST(saltpan_begin(pool, ranges, count, NULL, &txn)) {}
    return txn;
}

saltpan_txn *begin_part(const char *batch, const saltpan_range *ranges, int count) {
    if (!batch) return begin(ranges, count);
    saltpan_txn *txn;
    PERSIST(saltpan_begin_part(pool, batch, ranges, count, NULL, &txn)) {}
    return txn;
}

saltpan_txn *begin_batch(void) {
    saltpan_txn *batch;
    PERSIST(saltpan_begin_batch(pool, &batch)) {}
    return batch;
}

void *view(saltpan_txn *txn, int range) {
    void *data;
    must(saltpan_view(txn, range, &data, NULL));
    return data;
}

int64_t rows_in(saltpan_txn *txn, int range) {
    int64_t shape[SALTPAN_MAX_AXES];
    must(saltpan_view_shape(txn, range, NULL, shape));
    return shape[0];
}

void copy_in(saltpan_txn *txn, int range, const void *from, int64_t bytes) {
    must(saltpan_copy_in(txn, range, 0, from, (size_t)bytes));
}

void copy_out(saltpan_txn *txn, int range, void *to, int64_t bytes) {
    PERSIST(saltpan_copy_out(txn, range, 0, to, (size_t)bytes)) {}
}

bool end(saltpan_txn *txn) {
    static int refusals_in_a_row;
    saltpan_status status = saltpan_commit(txn, NULL, NULL);
    int committed = status == SALTPAN_OK;
    if (status == SALTPAN_OUTCOME_UNKNOWN)
        PERSIST(saltpan_outcome(pool, saltpan_id(txn), &committed)) {}
    else if (status != SALTPAN_REFUSED && status != SALTPAN_UNAVAILABLE)
        must(status);
    saltpan_release(txn);
    refusals_in_a_row = committed ? 0 : refusals_in_a_row + 1;
    if (refusals_in_a_row > MOST_REFUSALS) must(status);
    if (!committed) fprintf(stderr, "campaign: running again after: %s\n", saltpan_last_error());
    return committed;
}

/* Ranks meet by appending to one array. None appends to a meeting before all have appended to the
 * last, so a meeting is complete when the array reaches a known length. Appends take no locks, and
 * a barrier reads no data at all. */
typedef struct {
    team team;
    saltpan_array *log;
    int64_t length; /* After the last meeting. */
} pool_team;

static void gather_through_pool(team *t, const int64_t *mine, int64_t words, int64_t *all) {
    pool_team *member = (pool_team *)t;
    int64_t rows = words > 0 ? words : 1, bytes = words * (int64_t)sizeof *mine;
    saltpan_range arrival = saltpan_append(member->log, rows);
    saltpan_txn *txn;
    do {
        txn = begin(&arrival, 1);
        if (words > 0) copy_in(txn, 0, mine, bytes);
    } while (!end(txn));

    int64_t start = member->length;
    member->length += rows * t->size;
    saltpan_range meeting = saltpan_read(member->log, start, member->length);
    saltpan_range everything = saltpan_read(member->log, 0, SALTPAN_END);
    for (txn = begin(&meeting, 1); rows_in(txn, 0) < rows * t->size; txn = begin(&meeting, 1)) {
        uint64_t seen = saltpan_version(txn);
        saltpan_release(txn);
        PERSIST(saltpan_wait_for_change(pool, &everything, seen, -1, NULL)) {}
    }
    if (words > 0) copy_out(txn, 0, all, bytes * t->size);
    saltpan_release(txn);
}

team *join_through_pool(const char *job, const char *attempt, int rank, int size) {
    static pool_team member;
    char name[NAME_BYTES / 2];
    snprintf(name, sizeof name, "meetings/%s-%s", job, attempt);
    member = (pool_team){.team = {job, rank, size, gather_through_pool, NULL},
                         .log = shared_array(name, "i8", 1, (int64_t[]){0}, 0)};
    /* The first meeting waits for this rank, so it cannot be complete yet. */
    int64_t length;
    must(saltpan_shape(member.log, NULL, &length));
    if (length >= size) die("the %s job has had an attempt \"%s\"; give a new --attempt", job, attempt);
    barrier(&member.team);
    return &member.team;
}

static saltpan_team *launched;

static void gather_in_team(team *t, const int64_t *mine, int64_t words, int64_t *all) {
    (void)t;
    must(saltpan_allgather(launched, mine, (size_t)words * sizeof *mine, all));
}

static void sum_in_team(int64_t *words, int64_t count) {
    must(saltpan_allreduce(launched, words, (size_t)count, "i8", SALTPAN_SUM));
}

team *join_launched(const char *job) {
    static team member;
    must(saltpan_team_join(pool, &launched));
    must(saltpan_declare_restartable(launched));
    member = (team){job, saltpan_team_rank(launched), saltpan_team_size(launched), gather_in_team,
                    sum_in_team};
    return &member;
}

void begin_steps(int count, int steps_per_save) {
    char save_every[16];
    snprintf(save_every, sizeof save_every, "%d", steps_per_save ? steps_per_save : 1);
    must(saltpan_steps_saving(launched, count, save_every));
}

int next_step(void) {
    int64_t number;
    must(saltpan_next_step(launched, &number));
    return (int)number;
}

const char *step_batch(void) { return saltpan_step_id(launched); }
