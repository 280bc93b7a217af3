/* Writes a view of the array "a" to standard output, with no pin. */
#include <saltpan.h>
#include <stdio.h>

int main(void) {
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    void *view;
    size_t bytes;
    if (saltpan_connect(&pool) || saltpan_open(pool, "a", &array)) return 2;
    saltpan_range range = saltpan_read(array, 0, 64 << 20);
    if (saltpan_begin(pool, &range, 1, NULL, &txn) || saltpan_view(txn, 0, &view, &bytes)) return 2;
    if (fwrite(view, 1, bytes, stdout) < bytes) return perror("unpinned"), 1;
    return 0;
}
