/* The C half of small_operations.py. Usage: small_operations DIR NODE. */
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { ROUNDS = 500, PAGE = 4096 };

static saltpan_pool *pool;
static saltpan_array *array;
static int page[PAGE / sizeof(int)];

static void check(saltpan_status status) {
    if (status) fprintf(stderr, "%s\n", saltpan_last_error()), exit(1);
}

static saltpan_txn *begin(saltpan_range range) {
    saltpan_txn *txn;
    check(saltpan_begin(pool, &range, 1, NULL, &txn));
    return txn;
}

static void begin_and_end(int row) { check(saltpan_end(begin(saltpan_read(array, row, row + 1)))); }

static void locked_write(int row) {
    saltpan_txn *txn = begin(saltpan_write(array, row, row + 1));
    check(saltpan_copy_in(txn, 0, 0, page, PAGE));
    check(saltpan_end(txn));
}

/* Weak, so that a release without it can be compared. */
saltpan_status saltpan_assign(saltpan_pool *, const saltpan_range *, const void *, size_t)
    __attribute__((weak));

static void assign(int row) {
    saltpan_range range = saltpan_write(array, row, row + 1);
    check(saltpan_assign(pool, &range, page, PAGE));
}

static void print_times_us(const char *name, void (*operation)(int)) {
    printf("%s", name);
    for (int row = 0; row < ROUNDS; row++) {
        struct timespec from, to;
        clock_gettime(CLOCK_MONOTONIC, &from);
        operation(row);
        clock_gettime(CLOCK_MONOTONIC, &to);
        printf(" %ld", (to.tv_sec - from.tv_sec) * 1000000 + (to.tv_nsec - from.tv_nsec) / 1000);
    }
    printf("\n");
}

int main(int count, char **words) {
    if (count != 3) return 2;
    check(saltpan_connect_to(words[1], atoi(words[2]), &pool));
    check(saltpan_create(pool, "c", "u1", 2, (int64_t[]){ROUNDS, PAGE}, 0, &array));
    for (size_t at = 0; at < PAGE / sizeof(int); at++) page[at] = (int)mrand48();
    print_times_us("locked_write", locked_write);
    if (saltpan_assign) print_times_us("assign", assign);
    print_times_us("begin_and_end", begin_and_end);
}
