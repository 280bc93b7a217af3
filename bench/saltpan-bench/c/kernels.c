#include "kernels.h"

#include <string.h>

/* Wider vectors where the processor has them. They do the same operations, so give the same bits. */
#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORIZED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define VECTORIZED
#endif

enum { EDDY_TILE = 64 }; /* One eddy is centred in each square of this many columns a side. */

static const float DIFFUSIVITY = 0.1f;
static const float ANOMALY_DEGREES = 1.0f;
/* One unit of salinity changes density about as much as four degrees do. */
static const float SALINITY_WEIGHT = 4.0f;
/* A column of values below 512 sums to less than 2^31 at this scale. */
static const float FIXED_POINT = 16384.0f;

static float square(float x) { return x * x; }

void climatology(const ocean *o, variable v, int64_t y, float profile[LEVELS]) {
    float latitude = (float)(2 * y + 1) / (float)o->rows - 1.0f;
    float tropical = 1.0f - square(latitude);
    for (int z = 0; z < LEVELS; z++) {
        float thermocline = 1.0f / (1.0f + square((float)z / 40.0f));
        float intermediate = 1.0f / (1.0f + square((float)(z - 90) / 25.0f));
        profile[z] = v == TEMPERATURE
                         ? 1.5f + 26.0f * tropical * thermocline
                         : 34.7f + (2.5f * tropical - 1.2f) * thermocline - 0.4f * intermediate;
    }
}

/* The next of a stream of random numbers, between `least` and `most`. */
static float draw(uint64_t *state, float least, float most) {
    *state = mix(*state + 1);
    return least + (most - least) * ((float)(*state >> 40) / 16777216.0f);
}

/* Adds what one tile's eddy, a warm salty or cold fresh lens, does to row y. */
static void add_eddy(const ocean *o, variable v, int64_t tile_y, int64_t tile_x, int64_t y,
                     float *row) {
    uint64_t state = mix(mix(o->seed + (uint64_t)tile_y) + (uint64_t)tile_x);
    float north = (float)(y - tile_y * EDDY_TILE) - draw(&state, 0, EDDY_TILE);
    float centre_x = draw(&state, 0, EDDY_TILE), centre_z = draw(&state, 10, 140);
    float radius = draw(&state, 6, 28), height = draw(&state, 6, 24);
    float strength = draw(&state, 1.2f, 3.0f) * (v == TEMPERATURE ? 1.0f : 0.15f);
    if (draw(&state, 0, 1) < 0.5f) strength = -strength;
    for (int64_t dx = -EDDY_TILE; dx < 2 * EDDY_TILE; dx++) {
        int64_t x = tile_x * EDDY_TILE + dx;
        float across = square(north / radius) + square(((float)dx - centre_x) / radius);
        if (x < 0 || x >= o->columns || across >= 1.0f) continue;
        for (int z = 0; z < LEVELS; z++) {
            float inside = 1.0f - across - square(((float)z - centre_z) / height);
            if (inside > 0.0f) row[x * LEVELS + z] += strength * square(inside);
        }
    }
}

VECTORIZED void generate(const ocean *o, variable v, int64_t lo, int64_t hi, float *out) {
    float profile[LEVELS], noise = (v == TEMPERATURE ? 0.3f : 0.05f) / 2147483648.0f;
    for (int64_t y = lo; y < hi; y++) {
        float *row = out + (y - lo) * row_cells(o);
        climatology(o, v, y, profile);
        for (int64_t x = 0; x < o->columns; x++) {
            uint64_t column = mix(mix(o->seed ^ v) + (uint64_t)(y * o->columns + x));
            for (int z = 0; z < LEVELS; z++) {
                uint32_t bits = ((uint32_t)column + (uint32_t)z) * 0x9e3779b1u;
                bits = (bits ^ bits >> 15 ^ (uint32_t)(column >> 32)) * 0x85ebca6bu;
                bits = (bits ^ bits >> 13) * 0xc2b2ae35u;
                row[x * LEVELS + z] = profile[z] + noise * (float)(int32_t)bits;
            }
        }
        for (int64_t tile_y = y / EDDY_TILE - 1; tile_y <= y / EDDY_TILE + 1; tile_y++)
            for (int64_t tile_x = 0; tile_x * EDDY_TILE < o->columns; tile_x++)
                add_eddy(o, v, tile_y, tile_x, y, row);
    }
}

static inline float blend(float here, float sides, float up, float down) {
    return here + DIFFUSIVITY * (sides + up + down - 6.0f * here);
}

VECTORIZED void diffuse(const ocean *o, int64_t lo, int64_t hi, const float *in, float *out) {
    const int64_t columns = o->columns, row = row_cells(o);
    for (int64_t y = lo; y < hi; y++) {
        for (int64_t x = 0; x < columns; x++) {
            const float *c = in + (y - lo) * row + x * LEVELS;
            const float *s = y > 0 ? c - row : c, *n = y < o->rows - 1 ? c + row : c;
            const float *w = x > 0 ? c - LEVELS : c, *e = x < columns - 1 ? c + LEVELS : c;
            float *restrict next = out + (y - lo) * row + x * LEVELS;
            const int floor = LEVELS - 1;
            next[0] = blend(c[0], s[0] + n[0] + w[0] + e[0], c[0], c[1]);
            for (int z = 1; z < floor; z++)
                next[z] = blend(c[z], s[z] + n[z] + w[z] + e[z], c[z - 1], c[z + 1]);
            next[floor] =
                blend(c[floor], s[floor] + n[floor] + w[floor] + e[floor], c[floor - 1], c[floor]);
        }
    }
}

VECTORIZED void assign(const water_mass masses[WATER_MASSES], const float *temperature,
                       const float *salinity, int64_t cells, mass_sum sums[WATER_MASSES]) {
    float centre_t[WATER_MASSES], centre_s[WATER_MASSES];
    for (int k = 0; k < WATER_MASSES; k++) {
        centre_t[k] = (float)masses[k].temperature;
        centre_s[k] = (float)masses[k].salinity * SALINITY_WEIGHT;
    }
    for (int64_t column = 0; column < cells; column += LEVELS) {
        int32_t nearest[LEVELS], fixed_t[LEVELS], fixed_s[LEVELS];
        for (int z = 0; z < LEVELS; z++) {
            float t = temperature[column + z], s = salinity[column + z], least = 1e30f;
            int32_t best = 0;
            for (int k = 0; k < WATER_MASSES; k++) {
                float distance = square(t - centre_t[k]) + square(s * SALINITY_WEIGHT - centre_s[k]);
                best = distance < least ? k : best;
                least = distance < least ? distance : least;
            }
            nearest[z] = best;
            fixed_t[z] = (int32_t)(t * FIXED_POINT + 0.5f);
            fixed_s[z] = (int32_t)(s * FIXED_POINT + 0.5f);
        }
        int32_t t[WATER_MASSES] = {0}, s[WATER_MASSES] = {0}, count[WATER_MASSES] = {0};
        for (int z = 0; z < LEVELS; z++) {
#pragma GCC unroll 8 /* So that the vectors run down the column, not across the masses. */
            for (int k = 0; k < WATER_MASSES; k++) {
                int32_t member = -(nearest[z] == k);
                t[k] += fixed_t[z] & member;
                s[k] += fixed_s[z] & member;
                count[k] -= member;
            }
        }
        for (int k = 0; k < WATER_MASSES; k++) {
            sums[k].temperature += t[k];
            sums[k].salinity += s[k];
            sums[k].cells += count[k];
        }
    }
}

void recentre(const mass_sum sums[WATER_MASSES], water_mass masses[WATER_MASSES]) {
    for (int k = 0; k < WATER_MASSES; k++) {
        masses[k].cells = (double)sums[k].cells;
        if (sums[k].cells == 0) continue;
        masses[k].temperature = (double)sums[k].temperature / (masses[k].cells * FIXED_POINT);
        masses[k].salinity = (double)sums[k].salinity / (masses[k].cells * FIXED_POINT);
    }
}

VECTORIZED int64_t find_anomalies(const ocean *o, int64_t y, const float *row, int64_t *found) {
    float profile[LEVELS];
    int64_t count = 0;
    climatology(o, TEMPERATURE, y, profile);
    for (int64_t x = 0; x < o->columns; x++) {
        int anomalous[LEVELS], any = 0;
        for (int z = 0; z < LEVELS; z++) {
            anomalous[z] = __builtin_fabsf(row[x * LEVELS + z] - profile[z]) > ANOMALY_DEGREES;
            any |= anomalous[z];
        }
        for (int z = 0; any && z < LEVELS; z++)
            if (anomalous[z]) found[count++] = y * row_cells(o) + x * LEVELS + z;
    }
    return count;
}

VECTORIZED void density(const float *temperature, const float *salinity, int64_t cells,
                        float *out) {
    for (int64_t i = 0; i < cells; i++)
        out[i] = 27.0f - 0.2f * (temperature[i] - 10.0f) + 0.8f * (salinity[i] - 35.0f);
}

VECTORIZED uint64_t digest(const void *data, int64_t offset, int64_t bytes) {
    uint64_t sum = 0;
    for (int64_t at = 0; at < bytes; at += 8) {
        uint64_t word;
        memcpy(&word, (const char *)data + at, sizeof word);
        sum += mix(word + (uint64_t)(offset + at + 1) * 0x9e3779b97f4a7c15u);
    }
    return sum;
}
