/* The campaign with no pool under it. A rank makes its slab from the seed with a halo as wide as the
 * stencil will ever reach, so no field passes between ranks, and none holds more than its share. */
#include "reference.h"

#include <stdlib.h>

#include "analysis.h"
#include "fatal.h"

/* Rows `held` of a variable after the stencil. A row at each end goes stale in every sweep. */
static float *finished_rows(const problem *p, variable v, slab wanted, slab held) {
    const ocean *o = &p->ocean;
    int64_t cells = (held.hi - held.lo) * row_cells(o);
    float *field = allocate(cells, sizeof *field), *next = allocate(cells, sizeof *next);
    generate(o, v, held.lo, held.hi, field);
    for (int left = p->stencil_sweeps - 1; left >= 0; left--) {
        slab fresh = widen(wanted, left, o->rows);
        int64_t at = (fresh.lo - held.lo) * row_cells(o);
        diffuse(o, fresh.lo, fresh.hi, field + at, next + at);
        float *old = field;
        field = next, next = old;
    }
    free(next);
    return field;
}

void reference(team *t, const problem *p) {
    const ocean *o = &p->ocean;
    slab own = share(t, o->rows), wanted = widen(own, SCAN_HALO, o->rows);
    slab held = widen(wanted, p->stencil_sweeps, o->rows);
    float *fields[VARIABLES] = {finished_rows(p, TEMPERATURE, wanted, held),
                                finished_rows(p, SALINITY, wanted, held)};
    const float *temperature = fields[TEMPERATURE] + (own.lo - held.lo) * row_cells(o);
    const float *salinity = fields[SALINITY] + (own.lo - held.lo) * row_cells(o);
    int64_t rows = own.hi - own.lo, row_bytes = row_cells(o) * (int64_t)sizeof(float);
    answers a = {.temperature = digest(temperature, own.lo * row_bytes, rows * row_bytes),
                 .salinity = digest(salinity, own.lo * row_bytes, rows * row_bytes)};

    water_mass *history =
        cluster(t, o, p->cluster_sweeps, temperature, salinity, rows * row_cells(o));
    if (t->rank == 0) a.water_masses = digest(history, 0, history_bytes(p->cluster_sweeps));
    free(history);

    int64_t count;
    point *points = density_scan(t, o, own, temperature, &count);
    count_points(points, count, &a);
    free(points);

    int64_t cut_bytes = section_count(o) * LEVELS * (int64_t)sizeof(float);
    float *sections = allocate(rows, (size_t)cut_bytes);
    cut_sections(o, rows, temperature, salinity, sections);
    a.sections = digest(sections, own.lo * cut_bytes, rows * cut_bytes);
    free(sections);

    report_answers(t, a);
    free(fields[TEMPERATURE]);
    free(fields[SALINITY]);
}
