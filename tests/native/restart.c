/* Holds a spilled array and a view of "a", whose bytes count up, while its node restarts. */
#include "expect.h"

int main(void) {
    const size_t count = 32 << 20;
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    void *view;
    size_t bytes;
    OK(saltpan_connect(&pool));
    OK(saltpan_open(pool, "a", &array));
    volatile size_t *spilled = malloc(count * sizeof *spilled);
    for (size_t at = 0; at < count; at++) spilled[at] = at;
    OK(saltpan_begin(pool, (saltpan_range[]){saltpan_read(array, 0, INT64_MAX)}, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, &view, &bytes));
    puts("ready"), fflush(stdout), getchar();
    for (size_t at = 0; at < count; at++) EXPECT(spilled[at] == at);
    for (size_t at = 0; at < bytes; at++) EXPECT(((unsigned char *)view)[at] == at % 101);
    OK(saltpan_end(txn));
}
