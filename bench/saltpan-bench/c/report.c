#include "report.h"

#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "fatal.h"

double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

/* One write for each line, so that ranks can share an output. A rank whose starter has gone stops
 * here, rather than run on unwatched. */
static void print_event(const team *t, const char *event, const char *fields) {
    char line[768];
    int length = snprintf(line, sizeof line,
                          "{\"job\":\"%s\",\"rank\":%d,\"size\":%d,\"at\":%.6f,\"event\":\"%s\"%s}\n",
                          t->job, t->rank, t->size, now(), event, fields);
    if (write(STDOUT_FILENO, line, (size_t)length) != length) die("cannot write to standard output");
}

void report_start(const team *t) { print_event(t, "start", ""); }

void report_finish(const team *t) { print_event(t, "finish", ""); }

void report_sweep(const team *t, int sweep, double begun, double computed) {
    char fields[128];
    snprintf(fields, sizeof fields, ",\"sweep\":%d,\"begun\":%.6f,\"computed\":%.6f", sweep, begun,
             computed);
    print_event(t, "sweep", fields);
}

void report_answers(team *t, answers mine) {
    int64_t words[sizeof mine / sizeof(int64_t)];
    memcpy(words, &mine, sizeof mine);
    sum_over(t, words, sizeof words / sizeof *words);
    if (t->rank != 0) return;
    answers all;
    memcpy(&all, words, sizeof all);
    char fields[512];
    snprintf(fields, sizeof fields,
             ",\"answers\":{\"temperature\":\"%016" PRIx64 "\",\"salinity\":\"%016" PRIx64
             "\",\"water_masses\":\"%016" PRIx64 "\",\"sections\":\"%016" PRIx64
             "\",\"points\":\"%016" PRIx64 "\",\"anomalous_cells\":%" PRIu64
             ",\"clusters\":%" PRIu64 ",\"noise_cells\":%" PRIu64 "}",
             all.temperature, all.salinity, all.water_masses, all.sections, all.points,
             all.anomalous_cells, all.clusters, all.noise_cells);
    print_event(t, "answers", fields);
}
