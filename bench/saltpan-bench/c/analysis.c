#include "analysis.h"

#include <string.h>

#include "fatal.h"

void first_water_masses(const ocean *o, water_mass masses[WATER_MASSES]) {
    static const int DEPTHS[WATER_MASSES] = {0, 220, 90, 10, 130, 55, 30, 0};
    for (int k = 0; k < WATER_MASSES; k++) {
        float temperature[LEVELS], salinity[LEVELS];
        int64_t y = o->rows * (k + 1) / (2 * WATER_MASSES);
        climatology(o, TEMPERATURE, y, temperature);
        climatology(o, SALINITY, y, salinity);
        masses[k] = (water_mass){temperature[DEPTHS[k]], salinity[DEPTHS[k]], 0};
    }
}

water_mass *cluster(team *t, const ocean *o, int sweeps, const float *temperature,
                    const float *salinity, int64_t cells) {
    water_mass *history = allocate(history_bytes(sweeps), 1);
    first_water_masses(o, history);
    for (int sweep = 1; sweep <= sweeps; sweep++) {
        double begun = now();
        water_mass *masses = history + sweep * WATER_MASSES;
        mass_sum sums[WATER_MASSES] = {0};
        memcpy(masses, masses - WATER_MASSES, WATER_MASSES * sizeof *masses);
        assign(masses, temperature, salinity, cells, sums);
        double computed = now();
        sum_over(t, (int64_t *)sums, sizeof sums / (sizeof(int64_t)));
        recentre(sums, masses);
        report_sweep(t, sweep, begun, computed);
    }
    return history;
}

void count_points(const point *points, int64_t count, answers *a) {
    for (const point *p = points; p < points + count; p++) {
        a->points += mix(mix((uint64_t)p->cell + 1) + (uint64_t)p->cluster);
        a->anomalous_cells += 1;
        a->clusters += p->cluster == p->cell;
        a->noise_cells += p->cluster == NOISE;
    }
}

void cut_sections(const ocean *o, int64_t rows, const float *temperature, const float *salinity,
                  float *out) {
    for (int64_t y = 0; y < rows; y++) {
        for (int64_t x = 0; x < o->columns; x += SECTION_STRIDE, out += LEVELS) {
            int64_t column = y * row_cells(o) + x * LEVELS;
            density(temperature + column, salinity + column, LEVELS, out);
        }
    }
}
