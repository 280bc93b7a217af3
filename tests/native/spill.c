/* Allocates several times its node's memory in every way there is, and moves a view through stdio.
 * Usage: spill FILE. */
#define _GNU_SOURCE
#include <malloc.h>
#include <saltpan.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(holds) \
    if (!(holds)) return perror(#holds), 1
#define WORDS ((size_t)20 << 20)
#define BYTES (WORDS * sizeof(uint32_t))

static void fill(uint32_t *words, size_t from, size_t to) {
    for (size_t at = from; at < to; at++) words[at] = (uint32_t)at * 2654435761u;
}

static int is_filled(const uint32_t *words, size_t count) {
    for (size_t at = 0; at < count; at++)
        if (words[at] != (uint32_t)at * 2654435761u) return 0;
    return 1;
}

int main(int count, char **arguments) {
    saltpan_pool *pool;
    CHECK(count == 2 && saltpan_connect(&pool) == 0);
    void *aligned;
    CHECK(posix_memalign(&aligned, 4096, BYTES) == 0);
    uint32_t *all[] = {malloc(BYTES), calloc(WORDS, 4), aligned_alloc(64, BYTES), aligned, NULL};
    for (size_t at = 0; at < WORDS; at++) CHECK(all[1][at] == 0);
    for (int which = 0; which < 4; which++) fill(all[which], 0, WORDS);
    for (size_t size = 1024, old = 0; old < WORDS; old = size, size = size * 3 / 2) {
        all[4] = realloc(all[4], size * 4);
        CHECK(all[4] && malloc_usable_size(all[4]) >= size * 4);
        fill(all[4], old, size);
    }
    /* The spills outlive the program's own connection. */
    saltpan_disconnect(pool);

    FILE *file = fopen(arguments[1], "w+");
    CHECK(file && fwrite(all[0], 4, WORDS, file) == WORDS);
    free(all[0]);
    rewind(file);
    CHECK((all[0] = malloc(BYTES + 4)) && fread(all[0], 4, WORDS + 1, file) == WORDS && feof(file));
    for (int which = 0; which < 5; which++) {
        CHECK(is_filled(all[which], WORDS));
        CHECK((all[which] = realloc(all[which], 4000)) && is_filled(all[which], 1000));
        free(all[which]);
    }
    return 0;
}
