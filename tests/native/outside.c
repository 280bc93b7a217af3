/* Adds the first row of "d/temp", which rests on files, to its last. Prints the sum before that. */
#include <assert.h>
#include <saltpan.h>
#include <stdio.h>

enum { ROWS = 8, CELLS = 512 * 512 };

int main(void) {
    saltpan_pool *pool;
    saltpan_array *temp;
    saltpan_txn *txn;
    void *view;
    assert(saltpan_connect(&pool) == SALTPAN_OK);
    assert(saltpan_open(pool, "d/temp", &temp) == SALTPAN_OK);
    saltpan_range range = saltpan_update(temp, 0, ROWS);
    assert(saltpan_begin(pool, &range, 1, NULL, &txn) == SALTPAN_OK);
    assert(saltpan_view(txn, 0, &view, NULL) == SALTPAN_OK);
    float *values = view;
    double sum = 0;
    for (int at = 0; at < ROWS * CELLS; at++) sum += values[at];
    for (int at = 0; at < CELLS; at++) values[(ROWS - 1) * CELLS + at] += values[at];
    assert(saltpan_end(txn) == SALTPAN_OK);
    printf("%.0f\n", sum);
}
