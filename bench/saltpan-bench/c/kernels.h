/* The campaign's arithmetic: ordinary loops over flat pointers, which know nothing of the pool.
 *
 * A field is float32 [latitude][longitude][depth], so a water column is contiguous, and a "row" is
 * one latitude. Results are exact functions of their inputs: there is no libm, no fused
 * multiply-add and no floating-point reduction, so neither the processor nor the number of ranks
 * changes a bit of them. */
#ifndef CAMPAIGN_KERNELS_H
#define CAMPAIGN_KERNELS_H

#include <stdint.h>

enum {
    LEVELS = 256,
    WATER_MASSES = 8,
    SECTION_STRIDE = 32, /* A section follows every 32nd meridian, from the first. */
};

typedef enum { TEMPERATURE, SALINITY, VARIABLES } variable;

typedef struct {
    int64_t rows, columns;
    uint64_t seed;
} ocean;

static inline int64_t row_cells(const ocean *o) { return o->columns * LEVELS; }
static inline int64_t section_count(const ocean *o) {
    return (o->columns + SECTION_STRIDE - 1) / SECTION_STRIDE;
}

static inline uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
    x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    return x ^ x >> 31;
}

/* The undisturbed water column at latitude y. */
void climatology(const ocean *o, variable v, int64_t y, float profile[LEVELS]);

/* Rows lo to hi - 1 of the starting field: the climatology, eddies and noise. */
void generate(const ocean *o, variable v, int64_t lo, int64_t hi, float *out);

/* One sweep of 7-point diffusion over rows lo to hi - 1. Both pointers are at row lo, and `in` also
 * has the row on each side, where the ocean has one. Its edges are insulated. */
void diffuse(const ocean *o, int64_t lo, int64_t hi, const float *in, float *out);

typedef struct {
    double temperature, salinity, cells;
} water_mass;

/* Sums in fixed point, which add up the same in any order. */
typedef struct {
    int64_t temperature, salinity, cells;
} mass_sum;

/* Adds each cell to the sum of its nearest water mass. `cells` is a whole number of columns. */
void assign(const water_mass masses[WATER_MASSES], const float *temperature,
            const float *salinity, int64_t cells, mass_sum sums[WATER_MASSES]);

/* Moves each water mass to the mean of its cells. */
void recentre(const mass_sum sums[WATER_MASSES], water_mass masses[WATER_MASSES]);

/* Lists the cells of row y that are more than a degree from the climatology, by their position in
 * the whole field. Returns how many; `found` has room for a row. */
int64_t find_anomalies(const ocean *o, int64_t y, const float *row, int64_t *found);

/* Density less 1000 kg/m3, by a linear equation of state. */
void density(const float *temperature, const float *salinity, int64_t cells, float *out);

/* A digest of `bytes` (a multiple of 8) that lie `offset` bytes into an array. The digests of an
 * array's parts add up to that of the whole. */
uint64_t digest(const void *data, int64_t offset, int64_t bytes);

#endif
