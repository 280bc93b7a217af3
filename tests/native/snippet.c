/* All that the snippet in docs/c-and-fortran.md takes for granted. */
#include <assert.h>
#include <saltpan.h>

static void check(saltpan_status status) { assert(status == SALTPAN_OK); }

static void diffuse(const float *in, float *out, int64_t rows) {
    for (int64_t row = 0; row < rows; row++) out[row] = in[row] + in[row + 2];
}

int main(void) {
    saltpan_pool *pool;
    saltpan_array *u, *v;
    int64_t lo = 2, hi = 5;
    check(saltpan_connect(&pool));
    check(saltpan_open(pool, "u", &u));
    check(saltpan_open(pool, "v", &v));
#include "snippet.inc"
}
