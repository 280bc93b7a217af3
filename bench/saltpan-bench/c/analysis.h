/* The analyses of the finished field. They take flat pointers, wherever those lead. */
#ifndef CAMPAIGN_ANALYSIS_H
#define CAMPAIGN_ANALYSIS_H

#include "kernels.h"
#include "report.h"
#include "team.h"

/* Where k-means starts: samples of the climatology. */
void first_water_masses(const ocean *o, water_mass masses[WATER_MASSES]);

/* Lloyd's k-means over every rank's `cells`. Returns sweeps + 1 sets of water masses, to be freed:
 * the first guess, and the result of each sweep. */
water_mass *cluster(team *t, const ocean *o, int sweeps, const float *temperature,
                    const float *salinity, int64_t cells);

static inline int64_t history_bytes(int sweeps) {
    return (sweeps + 1) * WATER_MASSES * (int64_t)sizeof(water_mass);
}

enum {
    SCAN_HALO = 2, /* Whether a neighbour is a core point depends on its own neighbours. */
    NOISE = -1,
};

typedef struct {
    int64_t cell;    /* Its position in the whole field. */
    int64_t cluster; /* The first core cell of its cluster, or NOISE. */
} point;

/* DBSCAN over the anomalous cells of the whole ocean, with eps = 1 cell and min_samples = 5.
 * `temperature` is at the first row of `own`, and has SCAN_HALO more on each side. Returns the
 * points of `own` in order, to be freed. */
point *density_scan(team *t, const ocean *o, slab own, const float *temperature, int64_t *count);

/* The second half of a density scan, given the `count` anomalous cells of `own` and its halo. */
point *label_cells(team *t, const ocean *o, slab own, const int64_t *cells, int64_t *count);

/* Adds points, in any order, to the answers. */
void count_points(const point *points, int64_t count, answers *a);

/* Cuts the sections of some rows out of flat fields. */
void cut_sections(const ocean *o, int64_t rows, const float *temperature, const float *salinity,
                  float *out);

#endif
