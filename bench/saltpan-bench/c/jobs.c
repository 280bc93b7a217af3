/* The campaign on the pool: each job is a few declared transactions around the kernels. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "analysis.h"
#include "fatal.h"
#include "reference.h"
#include "session.h"

/* Mirrored by `Launch` in rank.rs. */
typedef struct {
    problem problem;
    int32_t save_every; /* The sweeps in between go to scratch arrays. */
    int32_t batches;    /* If not 0, each sweep is one batch instead of a commit for each rank. */
    int32_t launched;   /* If not 0, `saltpan run` gives the rank and size, and each sweep is a step. */
    int32_t steps_per_save; /* If not 0, only some of those steps are saved, and all rewrite one field. */
    int32_t rank, size;
    int32_t threads;         /* If not 0, be the whole reference job, with no pool. */
    const char *mpi_library; /* If not NULL, MPI gives the rank and size, and holds the meetings. */
    const char *job, *prefix, *attempt;
} launch;

typedef struct {
    const launch *launch;
    const ocean *ocean;
    team *team;
    slab own;
} job;

typedef struct {
    saltpan_array *of[VARIABLES];
} field;

/* Two saved fields take turns, and so do two scratch ones: a sweep never overwrites what it reads,
 * nor the last save that every rank finished. */
enum { FIELDS = 4, FIRST_SCRATCH = 2 };

static int field_after(const job *j, int sweep) {
    if (j->launch->steps_per_save) return 0;
    int every = j->launch->save_every;
    bool saved = sweep % every == 0 || sweep == j->launch->problem.stencil_sweeps;
    return saved ? (sweep + every - 1) / every % 2 : FIRST_SCRATCH + sweep % 2;
}

static const field *open_field(const job *j, int which) {
    static const char *const FIELD_NAMES[FIELDS] = {"a", "b", "scratch-a", "scratch-b"};
    static const char *const VARIABLE_NAMES[VARIABLES] = {"temperature", "salinity"};
    static field opened[FIELDS];
    int64_t shape[] = {j->ocean->rows, j->ocean->columns, LEVELS};
    for (variable v = 0; v < VARIABLES; v++) {
        if (opened[which].of[v]) continue;
        char name[64];
        snprintf(name, sizeof name, "%s/%s", FIELD_NAMES[which], VARIABLE_NAMES[v]);
        unsigned flags = which >= FIRST_SCRATCH ? SALTPAN_SCRATCH : 0;
        opened[which].of[v] = shared_array(name, "f4", 3, shape, flags);
    }
    return &opened[which];
}

/* A mark is a number for each row, committed together with that row's results. Being by row, it
 * means the same to a restart with any number of ranks. */
static saltpan_array *open_marks(const job *j, const char *name) {
    return shared_array(name, "i4", 1, &j->ocean->rows, 0);
}

/* This rank's marks, to be freed. Taking their lock waits out a killed rank's last commit. */
static int32_t *settled_marks(const job *j, saltpan_array *marks) {
    int32_t *values = allocate(j->own.hi - j->own.lo, sizeof *values);
    saltpan_range range = saltpan_update(marks, j->own.lo, j->own.hi);
    saltpan_txn *txn = begin(&range, 1);
    copy_out(txn, 0, values, (j->own.hi - j->own.lo) * (int64_t)sizeof *values);
    saltpan_release(txn);
    return values;
}

static void set_marks(const job *j, saltpan_txn *txn, int range, int32_t value) {
    int64_t rows = j->own.hi - j->own.lo;
    int32_t *values = allocate(rows, sizeof *values);
    for (int64_t y = 0; y < rows; y++) values[y] = value;
    copy_in(txn, range, values, rows * (int64_t)sizeof *values);
    free(values);
}

/* The last sweep that all of this rank's rows have saved: 0 once loaded, and -1 before. */
static int saved_sweep(const job *j, saltpan_array *progress) {
    int32_t *marks = settled_marks(j, progress), least = INT32_MAX;
    for (int64_t y = 0; y < j->own.hi - j->own.lo; y++)
        if (marks[y] < least) least = marks[y];
    free(marks);
    return least - 1;
}

static void load(const job *j) {
    saltpan_array *progress = open_marks(j, "progress");
    if (saved_sweep(j, progress) >= 0) return;
    const field *first = open_field(j, field_after(j, 0));
    saltpan_range ranges[] = {saltpan_write(first->of[TEMPERATURE], j->own.lo, j->own.hi),
                              saltpan_write(first->of[SALINITY], j->own.lo, j->own.hi),
                              saltpan_write(progress, j->own.lo, j->own.hi)};
    saltpan_txn *txn;
    do {
        txn = begin(ranges, 3);
        for (variable v = 0; v < VARIABLES; v++)
            generate(j->ocean, v, j->own.lo, j->own.hi, view(txn, v));
        set_marks(j, txn, 2, 1);
    } while (!end(txn));
}

/* Gives the time at which the arithmetic was finished. `batch` may be NULL. */
static double sweep_once(const job *j, saltpan_array *progress, int sweep, const char *batch) {
    const field *from = open_field(j, field_after(j, sweep - 1));
    const field *to = open_field(j, field_after(j, sweep));
    bool saved = field_after(j, sweep) < FIRST_SCRATCH;
    slab own = j->own, seen = widen(own, 1, j->ocean->rows);
    saltpan_range ranges[] = {saltpan_read(from->of[TEMPERATURE], seen.lo, seen.hi),
                              saltpan_read(from->of[SALINITY], seen.lo, seen.hi),
                              saltpan_write(to->of[TEMPERATURE], own.lo, own.hi),
                              saltpan_write(to->of[SALINITY], own.lo, own.hi),
                              saltpan_write(progress, own.lo, own.hi)};
    double computed;
    saltpan_txn *txn;
    do {
        txn = begin_part(batch, ranges, saved ? 5 : 4);
        if (saved) set_marks(j, txn, 4, sweep + 1);
        for (variable v = 0; v < VARIABLES; v++) {
            const float *in = view(txn, v);
            diffuse(j->ocean, own.lo, own.hi, in + (own.lo - seen.lo) * row_cells(j->ocean),
                    view(txn, VARIABLES + v));
        }
        computed = now();
    } while (!end(txn));
    return computed;
}

/* Rank 0 opens each sweep's batch, and ends it once every rank has staged its slab. It reports last,
 * so the sweep's barrier wait includes the publishing. */
static void sweep_in_batches(const job *j, saltpan_array *progress, int next) {
    int last = j->launch->problem.stencil_sweeps;
    for (bool leads = j->team->rank == 0;;) {
        union {
            struct { int64_t sweep; char id[SALTPAN_ID_BYTES]; };
            int64_t words[1 + SALTPAN_ID_BYTES / sizeof(int64_t)];
        } notice = {.words = {0}};
        double begun = now();
        saltpan_txn *batch = leads && next <= last ? begin_batch() : NULL;
        if (leads) notice.sweep = next;
        if (batch) snprintf(notice.id, sizeof notice.id, "%s", saltpan_id(batch));
        sum_over(j->team, notice.words, sizeof notice.words / sizeof *notice.words);
        int sweep = (int)notice.sweep;
        if (sweep > last) return;
        double computed = sweep_once(j, progress, sweep, notice.id);
        if (!leads) report_sweep(j->team, sweep, begun, computed);
        barrier(j->team);
        if (leads && end(batch)) report_sweep(j->team, next++, begun, computed);
    }
}

/* A sweep is reported once it has been committed, which the call for the next step does. */
static void sweep_in_steps(const job *j, saltpan_array *progress) {
    /* A step sees only the arrays that were there when it began. */
    for (int which = 0; which < FIRST_SCRATCH; which++) open_field(j, which);
    begin_steps(j->launch->problem.stencil_sweeps, j->launch->steps_per_save);
    for (int step = next_step(); step >= 0;) {
        int sweep = step + 1;
        double begun = now(), computed = sweep_once(j, progress, sweep, step_batch());
        step = next_step();
        report_sweep(j->team, sweep, begun, computed);
    }
}

/* Starting and resuming are the same thing. Rows that were a sweep ahead just do it again. */
static void stencil(const job *j) {
    saltpan_array *progress = open_marks(j, "progress");
    if (j->launch->launched) {
        sweep_in_steps(j, progress);
        return;
    }
    int done = (int)least_over(j->team, saved_sweep(j, progress));
    if (done < 0) die("there is no field yet; run the load job first");
    if (j->launch->batches) {
        sweep_in_batches(j, progress, done + 1);
        return;
    }
    for (int sweep = done + 1; sweep <= j->launch->problem.stencil_sweeps; sweep++) {
        double begun = now();
        report_sweep(j->team, sweep, begun, sweep_once(j, progress, sweep, NULL));
        barrier(j->team);
    }
}

static const field *finished_field(const job *j) {
    int wanted = j->launch->problem.stencil_sweeps;
    int done = saved_sweep(j, open_marks(j, "progress"));
    if (done != wanted) die("the field is at sweep %d, not %d; run load and stencil first", done, wanted);
    return open_field(j, field_after(j, wanted));
}

static saltpan_array *open_water_masses(const job *j) {
    int64_t shape[] = {j->launch->problem.cluster_sweeps + 1, WATER_MASSES, 3};
    return shared_array("water-masses", "f8", 3, shape, 0);
}

static saltpan_array *open_points(void) {
    return shared_array("points", "i8", 2, (int64_t[]){0, 2}, 0);
}

static saltpan_array *open_sections(const job *j) {
    int64_t shape[] = {j->ocean->rows, section_count(j->ocean), LEVELS};
    return shared_array("sections", "f4", 3, shape, 0);
}

static void clustering(const job *j) {
    const field *f = finished_field(j);
    int sweeps = j->launch->problem.cluster_sweeps;
    saltpan_range ranges[] = {saltpan_read(f->of[TEMPERATURE], j->own.lo, j->own.hi),
                              saltpan_read(f->of[SALINITY], j->own.lo, j->own.hi)};
    ranges[0].sweeps = ranges[1].sweeps = sweeps;
    saltpan_txn *txn = begin(ranges, 2);
    water_mass *history = cluster(j->team, j->ocean, sweeps, view(txn, 0), view(txn, 1),
                                  (j->own.hi - j->own.lo) * row_cells(j->ocean));
    saltpan_release(txn);
    if (j->team->rank == 0) {
        saltpan_range result = saltpan_write(open_water_masses(j), 0, SALTPAN_END);
        do {
            txn = begin(&result, 1);
            copy_in(txn, 0, history, history_bytes(sweeps));
        } while (!end(txn));
    }
    free(history);
}

static void density_job(const job *j) {
    slab own = j->own, seen = widen(own, SCAN_HALO, j->ocean->rows);
    saltpan_range input = saltpan_read(finished_field(j)->of[TEMPERATURE], seen.lo, seen.hi);
    saltpan_txn *txn = begin(&input, 1);
    const float *temperature = view(txn, 0);
    temperature += (own.lo - seen.lo) * row_cells(j->ocean);
    int64_t found, fresh = 0;
    point *points = density_scan(j->team, j->ocean, own, temperature, &found);
    saltpan_release(txn);

    /* An earlier attempt may have appended the points of some rows. */
    saltpan_array *scanned = open_marks(j, "scanned");
    int32_t *marks = settled_marks(j, scanned);
    for (int64_t i = 0; i < found; i++)
        if (!marks[points[i].cell / row_cells(j->ocean) - own.lo]) points[fresh++] = points[i];
    saltpan_range ranges[] = {saltpan_write(scanned, own.lo, own.hi),
                              saltpan_append(open_points(), fresh)};
    do {
        txn = begin(ranges, fresh > 0 ? 2 : 1);
        set_marks(j, txn, 0, 1);
        if (fresh > 0) copy_in(txn, 1, points, fresh * (int64_t)sizeof *points);
    } while (!end(txn));
    free(marks);
    free(points);
}

/* The strided ranges arrive packed, so cutting the sections is the declaration's work. */
static void sections(const job *j) {
    const field *f = finished_field(j);
    saltpan_range ranges[] = {saltpan_read(f->of[TEMPERATURE], j->own.lo, j->own.hi),
                              saltpan_read(f->of[SALINITY], j->own.lo, j->own.hi),
                              saltpan_write(open_sections(j), j->own.lo, j->own.hi)};
    ranges[0].index[1] = ranges[1].index[1] = (saltpan_slice){0, SALTPAN_END, SECTION_STRIDE};
    int64_t cells = (j->own.hi - j->own.lo) * section_count(j->ocean) * LEVELS;
    saltpan_txn *txn;
    do {
        txn = begin(ranges, 3);
        density(view(txn, 0), view(txn, 1), cells, view(txn, 2));
    } while (!end(txn));
}

static uint64_t digest_rows(saltpan_array *array, slab rows, int64_t row_bytes) {
    if (rows.lo == rows.hi) return 0;
    saltpan_range range = saltpan_read(array, rows.lo, rows.hi);
    saltpan_txn *txn = begin(&range, 1);
    uint64_t sum = digest(view(txn, 0), rows.lo * row_bytes, (rows.hi - rows.lo) * row_bytes);
    saltpan_release(txn);
    return sum;
}

/* Reads back everything that the other jobs committed, and prints the answers. */
static void check(const job *j) {
    const field *f = finished_field(j);
    const int64_t column_bytes = LEVELS * sizeof(float);
    slab history = share(j->team, j->launch->problem.cluster_sweeps + 1);
    answers a = {
        .temperature = digest_rows(f->of[TEMPERATURE], j->own, j->ocean->columns * column_bytes),
        .salinity = digest_rows(f->of[SALINITY], j->own, j->ocean->columns * column_bytes),
        .sections = digest_rows(open_sections(j), j->own, section_count(j->ocean) * column_bytes),
        .water_masses = digest_rows(open_water_masses(j), history, history_bytes(0)),
    };
    saltpan_range everything = saltpan_read(open_points(), 0, SALTPAN_END);
    saltpan_txn *txn = begin(&everything, 1);
    slab mine = share(j->team, rows_in(txn, 0));
    if (mine.lo < mine.hi) count_points((const point *)view(txn, 0) + mine.lo, mine.hi - mine.lo, &a);
    saltpan_release(txn);
    report_answers(j->team, a);
}

static void reference_job(const job *j) { reference(j->team, &j->launch->problem); }

static void run_rank(team *t, const void *argument) {
    static const struct {
        const char *name;
        void (*run)(const job *);
    } JOBS[] = {{"load", load},           {"stencil", stencil},   {"clustering", clustering},
                {"density", density_job}, {"sections", sections}, {"check", check},
                {"reference", reference_job}};
    const launch *l = argument;
    job j = {l, &l->problem.ocean, t, share(t, l->problem.ocean.rows)};
    if (t->size > j.ocean->rows) die("more ranks than rows; use a larger field or fewer ranks");
    report_start(t);
    for (size_t i = 0; i < sizeof JOBS / sizeof *JOBS; i++)
        if (strcmp(JOBS[i].name, l->job) == 0) JOBS[i].run(&j);
    report_finish(t);
}

void campaign_rank(const launch *l) {
    if (l->threads > 0) {
        run_on_threads(l->job, l->threads, run_rank, l);
        return;
    }
    open_session(l->prefix);
    if (l->mpi_library) {
        run_rank(join_mpi(l->job, l->mpi_library), l);
        leave_mpi();
    } else if (l->launched) {
        run_rank(join_launched(l->job), l);
    } else {
        run_rank(join_through_pool(l->job, l->attempt, l->rank, l->size), l);
    }
}
