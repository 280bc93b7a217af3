/* DBSCAN on the grid. Each rank finds the clusters of its slab and the rows beside it; the ranks
 * then exchange the core cells along their edges, and all join the same pieces.
 *
 * A cluster is named for its first core cell, and a border cell joins the first-named cluster next
 * to it. That is what a sequential DBSCAN gives, whatever the number of ranks. */
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

#include "analysis.h"
#include "fatal.h"

enum { MIN_SAMPLES = 5, AXES = 3, NONE = -1 };

/* An anomalous cell. */
typedef struct {
    int32_t next[AXES]; /* Its anomalous neighbour further along each axis, or NONE. */
    uint8_t neighbours;
    bool core;
} site;

typedef struct {
    int64_t count;
    const int64_t *cells; /* Ascending. */
    site *sites;
    int32_t *parents; /* Of the sets of connected core cells. */
} scan;

static int32_t *singletons(int64_t count) {
    int32_t *parents = allocate(count, sizeof *parents);
    for (int32_t i = 0; i < count; i++) parents[i] = i;
    return parents;
}

static int32_t root(int32_t *parents, int32_t i) {
    while (parents[i] != i) i = parents[i] = parents[parents[i]];
    return i;
}

/* The root of a set is always its first member. */
static void join(int32_t *parents, int32_t a, int32_t b) {
    a = root(parents, a), b = root(parents, b);
    parents[a > b ? a : b] = a < b ? a : b;
}

/* The position of the first of the ascending `cells` that is not before `cell`. */
static int32_t position(const int64_t *cells, int64_t count, int64_t cell) {
    int64_t lo = 0, hi = count;
    while (lo < hi) {
        int64_t middle = (lo + hi) / 2;
        if (cells[middle] < cell) lo = middle + 1;
        else hi = middle;
    }
    return (int32_t)lo;
}

static void find_neighbours(const ocean *o, scan *s) {
    const int64_t steps[AXES] = {1, LEVELS, row_cells(o)};
    const int64_t lengths[AXES] = {LEVELS, o->columns, o->rows};
    s->sites = allocate(s->count, sizeof *s->sites);
    for (int axis = 0; axis < AXES; axis++) {
        for (int32_t i = 0, j = 0; i < s->count; i++) {
            int64_t wanted = s->cells[i] + steps[axis];
            while (j < s->count && s->cells[j] < wanted) j++;
            bool found = j < s->count && s->cells[j] == wanted &&
                         wanted / steps[axis] % lengths[axis] != 0;
            s->sites[i].next[axis] = found ? j : NONE;
            if (found) s->sites[i].neighbours++, s->sites[j].neighbours++;
        }
    }
}

/* Only cells within a row of the slab have had all their neighbours counted. */
static void connect_cores(const ocean *o, slab own, scan *s) {
    for (int32_t i = 0; i < s->count; i++) {
        int64_t y = s->cells[i] / row_cells(o);
        s->sites[i].core = y >= own.lo - 1 && y <= own.hi && s->sites[i].neighbours + 1 >= MIN_SAMPLES;
    }
    s->parents = singletons(s->count);
    for (int32_t i = 0; i < s->count; i++) {
        for (int axis = 0; s->sites[i].core && axis < AXES; axis++) {
            int32_t j = s->sites[i].next[axis];
            if (j != NONE && s->sites[j].core) join(s->parents, i, j);
        }
    }
}

static bool on_edge(const ocean *o, slab own, int64_t cell) {
    int64_t y = cell / row_cells(o);
    return y <= own.lo || y >= own.hi - 1;
}

/* Every rank's pairs of (core cell that another rank also sees, the root it has here). Short lists
 * are padded with pairs of zeros, which join nothing. */
static int64_t *exchange_edges(team *t, const ocean *o, slab own, scan *s, int64_t *all_words) {
    int64_t words = 0;
    for (int32_t i = 0; i < s->count; i++)
        if (s->sites[i].core && on_edge(o, own, s->cells[i])) words += 2;
    words = -least_over(t, -words);
    int64_t *mine = allocate(words, sizeof *mine), *next = mine;
    for (int32_t i = 0; i < s->count; i++) {
        if (!s->sites[i].core || !on_edge(o, own, s->cells[i])) continue;
        *next++ = s->cells[i];
        *next++ = s->cells[root(s->parents, i)];
    }
    *all_words = words * t->size;
    int64_t *all = allocate(*all_words, sizeof *all);
    t->gather(t, mine, words, all);
    free(mine);
    return all;
}

static int ascending(const void *a, const void *b) {
    int64_t x = *(const int64_t *)a, y = *(const int64_t *)b;
    return (x > y) - (x < y);
}

/* Gives each core cell the name of its cluster in the whole ocean. */
static point *name_cores(scan *s, const int64_t *pairs, int64_t words) {
    int64_t *shared = allocate(words, sizeof *shared), count = 0;
    for (int64_t i = 0; i < words; i++)
        if (pairs[i] != pairs[i ^ 1]) shared[count++] = pairs[i];
    qsort(shared, (size_t)count, sizeof *shared, ascending);
    int32_t *parents = singletons(count);
    for (int64_t i = 0; i < words; i += 2)
        if (pairs[i] != pairs[i + 1])
            join(parents, position(shared, count, pairs[i]), position(shared, count, pairs[i + 1]));

    point *points = allocate(s->count, sizeof *points);
    for (int32_t i = 0; i < s->count; i++) {
        points[i] = (point){s->cells[i], NOISE};
        if (!s->sites[i].core) continue;
        int64_t first = s->cells[root(s->parents, i)];
        int32_t at = position(shared, count, first);
        points[i].cluster = at < count && shared[at] == first ? shared[root(parents, at)] : first;
    }
    free(parents);
    free(shared);
    return points;
}

static void name_borders(const scan *s, point *points) {
    for (int32_t i = 0; i < s->count; i++) {
        for (int axis = 0; axis < AXES; axis++) {
            int32_t j = s->sites[i].next[axis];
            if (j == NONE || s->sites[i].core == s->sites[j].core) continue;
            point *core = &points[s->sites[i].core ? i : j];
            point *border = &points[s->sites[i].core ? j : i];
            if (border->cluster == NOISE || core->cluster < border->cluster)
                border->cluster = core->cluster;
        }
    }
}

point *label_cells(team *t, const ocean *o, slab own, const int64_t *cells, int64_t *count) {
    scan s = {.count = *count, .cells = cells};
    find_neighbours(o, &s);
    connect_cores(o, own, &s);
    int64_t words, *pairs = exchange_edges(t, o, own, &s, &words);
    point *points = name_cores(&s, pairs, words);
    name_borders(&s, points);

    int32_t first = position(s.cells, s.count, own.lo * row_cells(o));
    *count = position(s.cells, s.count, own.hi * row_cells(o)) - first;
    memmove(points, points + first, (size_t)*count * sizeof *points);
    free(pairs);
    free(s.parents);
    free(s.sites);
    return points;
}

point *density_scan(team *t, const ocean *o, slab own, const float *temperature, int64_t *count) {
    slab seen = widen(own, SCAN_HALO, o->rows);
    int64_t *cells = NULL, room = 0;
    *count = 0;
    for (int64_t y = seen.lo; y < seen.hi; y++) {
        if (*count + row_cells(o) > room) {
            room = 2 * (*count + row_cells(o));
            cells = realloc(cells, (size_t)room * sizeof *cells);
            if (!cells || room > INT32_MAX) die("too many anomalous cells; use more ranks");
        }
        *count += find_anomalies(o, y, temperature + (y - own.lo) * row_cells(o), cells + *count);
    }
    point *points = label_cells(t, o, own, cells, count);
    free(cells);
    return points;
}
