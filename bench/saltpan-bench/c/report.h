/* What a rank tells whoever started it: one JSON object a line on standard output. */
#ifndef CAMPAIGN_REPORT_H
#define CAMPAIGN_REPORT_H

#include <stdint.h>

#include "team.h"

/* Seconds since 1970, which ranks on different machines roughly agree on. */
double now(void);

void report_start(const team *t);
void report_finish(const team *t);

/* A sweep that began at `begun`, finished its arithmetic at `computed`, and has just ended. */
void report_sweep(const team *t, int sweep, double begun, double computed);

/* Digests and counts of everything that the campaign makes. Each is a sum over parts. */
typedef struct {
    uint64_t temperature, salinity, water_masses, sections, points;
    uint64_t anomalous_cells, clusters, noise_cells;
} answers;

/* Adds up every rank's part, and has the first print the total. */
void report_answers(team *t, answers mine);

#endif
