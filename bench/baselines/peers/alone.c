/* The density scan's second half for a caller that has every anomalous cell. */
#include <stdlib.h>
#include <string.h>

#include "analysis.h"

static void gather_alone(team *t, const int64_t *mine, int64_t words, int64_t *all) {
    (void)t;
    memcpy(all, mine, (size_t)words * sizeof *all);
}

void label_all_cells(const ocean *o, const int64_t *cells, int64_t count, point *out) {
    team alone = {"density", 0, 1, gather_alone};
    point *points = label_cells(&alone, o, (slab){0, o->rows}, cells, &count);
    memcpy(out, points, (size_t)count * sizeof *out);
    free(points);
}
