/* The campaign as it is written without a pool: MPI ranks over mmap'ed files, with the same kernels.
 *
 * Usage: mmap JOB DIR LIBMPI ROWS COLUMNS SEED STENCIL_SWEEPS CLUSTER_SWEEPS SAVE_EVERY
 *
 * A saved sweep is synced, once, on one disk. On a tmpfs this is the campaign on plain memory. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "analysis.h"
#include "fatal.h"
#include "reference.h"

static problem p;
static const ocean *const o = &p.ocean;
static int save_every;
static team *t;
static slab own;

typedef struct {
    int fd;
    char *data;
    int64_t row_bytes;
} file;

static void must(bool worked, const char *what) {
    if (!worked) die("%s: %s", what, strerror(errno));
}

static file map_file(const char *name, int64_t rows, int64_t row_bytes) {
    file f = {open(name, O_RDWR | O_CREAT, 0644), NULL, row_bytes};
    size_t bytes = (size_t)(rows * row_bytes);
    must(f.fd >= 0 && ftruncate(f.fd, (off_t)bytes) == 0, name);
    f.data = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, f.fd, 0);
    must(f.data != MAP_FAILED, name);
    /* The best that was found: see journal/yardsticks.md. */
    madvise(f.data, bytes, MADV_SEQUENTIAL);
    madvise(f.data, bytes, MADV_HUGEPAGE);
    return f;
}

static void *own_rows(file f) { return f.data + own.lo * f.row_bytes; }
static int64_t own_bytes(file f) { return (own.hi - own.lo) * f.row_bytes; }
static uint64_t own_digest(file f) { return digest(own_rows(f), own.lo * f.row_bytes, own_bytes(f)); }

static void sync_own_rows(file f) {
    int64_t lead = own.lo * f.row_bytes % sysconf(_SC_PAGESIZE);
    must(!msync((char *)own_rows(f) - lead, (size_t)(own_bytes(f) + lead), MS_SYNC), "msync");
}

static bool is_saved(int sweep) { return sweep % save_every == 0 || sweep == p.stencil_sweeps; }

/* As on the pool, two saved fields take turns, and so do two unsaved ones. */
static file field_after(int sweep, variable v) {
    static file mapped[4][VARIABLES];
    int which = is_saved(sweep) ? (sweep + save_every - 1) / save_every % 2 : 2 + sweep % 2;
    if (!mapped[which][v].data) {
        char name[32];
        snprintf(name, sizeof name, "field-%d-%d", which, v);
        mapped[which][v] = map_file(name, o->rows, row_cells(o) * (int64_t)sizeof(float));
    }
    return mapped[which][v];
}

static float *finished(variable v) { return own_rows(field_after(p.stencil_sweeps, v)); }

static file sections_file(void) {
    return map_file("sections", o->rows, section_count(o) * LEVELS * (int64_t)sizeof(float));
}

static void load(void) {
    for (variable v = 0; v < VARIABLES; v++) {
        generate(o, v, own.lo, own.hi, own_rows(field_after(0, v)));
        sync_own_rows(field_after(0, v));
    }
}

static void stencil(void) {
    for (int sweep = 1; sweep <= p.stencil_sweeps; sweep++) {
        double begun = now();
        for (variable v = 0; v < VARIABLES; v++)
            diffuse(o, own.lo, own.hi, own_rows(field_after(sweep - 1, v)),
                    own_rows(field_after(sweep, v)));
        double computed = now();
        for (variable v = 0; is_saved(sweep) && v < VARIABLES; v++) sync_own_rows(field_after(sweep, v));
        report_sweep(t, sweep, begun, computed);
        barrier(t);
    }
}

static void clustering(void) {
    water_mass *history = cluster(t, o, p.cluster_sweeps, finished(TEMPERATURE), finished(SALINITY),
                                  (own.hi - own.lo) * row_cells(o));
    if (t->rank != 0) return;
    file result = map_file("water-masses", 1, history_bytes(p.cluster_sweeps));
    memcpy(result.data, history, (size_t)result.row_bytes);
    must(!fsync(result.fd), "fsync");
}

static void density_job(void) {
    int64_t count;
    point *points = density_scan(t, o, own, finished(TEMPERATURE), &count);
    int fd = open("points", O_WRONLY | O_CREAT | O_APPEND, 0644);
    ssize_t bytes = count * (ssize_t)sizeof *points;
    must(fd >= 0 && write(fd, points, (size_t)bytes) == bytes && !fsync(fd), "points");
}

static void sections(void) {
    file result = sections_file();
    cut_sections(o, own.hi - own.lo, finished(TEMPERATURE), finished(SALINITY), own_rows(result));
    sync_own_rows(result);
}

static void check(void) {
    answers a = {.temperature = own_digest(field_after(p.stencil_sweeps, TEMPERATURE)),
                 .salinity = own_digest(field_after(p.stencil_sweeps, SALINITY)),
                 .sections = own_digest(sections_file())};
    if (t->rank == 0) {
        file history = map_file("water-masses", 1, history_bytes(p.cluster_sweeps));
        a.water_masses = digest(history.data, 0, history.row_bytes);
        FILE *points = fopen("points", "rb");
        must(points, "points");
        for (point next; fread(&next, sizeof next, 1, points);) count_points(&next, 1, &a);
    }
    report_answers(t, a);
}

int main(int argc, char **argv) {
    static const struct {
        const char *name;
        void (*run)(void);
    } JOBS[] = {{"load", load},           {"stencil", stencil},   {"clustering", clustering},
                {"density", density_job}, {"sections", sections}, {"check", check}};
    if (argc != 10) die("see the top of mmap.c for its arguments");
    must(!chdir(argv[2]), argv[2]);
    p = (problem){{atoll(argv[4]), atoll(argv[5]), strtoull(argv[6], NULL, 10)}, atoi(argv[7]), atoi(argv[8])};
    save_every = atoi(argv[9]);
    t = join_mpi(argv[1], argv[3]);
    own = share(t, o->rows);
    report_start(t);
    for (size_t i = 0; i < sizeof JOBS / sizeof *JOBS; i++)
        if (strcmp(JOBS[i].name, t->job) == 0) JOBS[i].run();
    report_finish(t);
    leave_mpi();
}
