/* Every function of saltpan.h that the examples leave out, and the ways in which calls fail. */
#define _POSIX_C_SOURCE 200809L
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "expect.h"

static saltpan_pool *pool;
static saltpan_array *grid, *rows;

static void catalog(void) {
    saltpan_array *other = NULL;
    int64_t shape[SALTPAN_MAX_AXES] = {6, 10};
    int axes;
    OK(saltpan_create(pool, "grid", "i4", 2, shape, 0, &grid));
    OK(saltpan_create(pool, "rows", "u1", 2, (int64_t[]){0, 3}, SALTPAN_SCRATCH, &rows));
    EXPECT(saltpan_create(pool, "grid", "i4", 2, shape, 0, &other) == SALTPAN_ALREADY_EXISTS);
    EXPECT(saltpan_create(pool, "grid", "f4", 2, shape, SALTPAN_EXIST_OK, &other) ==
           SALTPAN_ALREADY_EXISTS);
    EXPECT(saltpan_create(pool, "a/../b", "i4", 2, shape, 0, &other) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_create(pool, "b", "float", 2, shape, 0, &other) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_create(pool, "b", "i4", 1, (int64_t[]){-1}, 0, &other) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_create(NULL, "b", "i4", 2, shape, 0, &other) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_open(pool, NULL, &other) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_open(pool, "absent", &other) == SALTPAN_NOT_FOUND);
    EXPECT(strstr(saltpan_last_error(), "absent") && other == NULL);
    OK(saltpan_chmod(pool, "grid", 0600));
    OK(saltpan_open(pool, "rows", &other));
    OK(saltpan_shape(other, &axes, shape));
    EXPECT(axes == 2 && shape[0] == 0 && shape[1] == 3 && !strcmp(saltpan_dtype(other), "|u1"));
    saltpan_close(other);
}

static void fill_values(void) {
    saltpan_array *filled, *other;
    saltpan_txn *txn;
    int64_t shape[] = {3};
    float land = -9.5f, sea = 1, got[3];
    OK(saltpan_create_filled(pool, "filled", "f4", 1, shape, &land, 0, &filled));
    EXPECT(saltpan_create_filled(pool, "filled", "f4", 1, shape, &sea, SALTPAN_EXIST_OK, &other) ==
           SALTPAN_ALREADY_EXISTS);
    saltpan_range range = saltpan_update(filled, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &range, 1, NULL, &txn));
    OK(saltpan_copy_in(txn, 0, sizeof sea, &sea, sizeof sea));
    OK(saltpan_copy_out(txn, 0, 0, got, sizeof got));
    EXPECT(got[0] == land && got[1] == sea && got[2] == land);
    OK(saltpan_end(txn));
    void *view;
    range = saltpan_write(filled, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &range, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, &view, NULL));
    EXPECT(((float *)view)[1] == land);
    ((float *)view)[2] = 0;
    OK(saltpan_end(txn));
    range = saltpan_update(filled, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &range, 1, NULL, &txn));
    OK(saltpan_copy_out(txn, 0, 0, got, sizeof got));
    EXPECT(got[0] == land && got[1] == land && got[2] == 0);
    OK(saltpan_end(txn));
    EXPECT(saltpan_assign(pool, &range, got, sizeof got) == SALTPAN_BAD_VALUE);
    for (int row = 0; row < 2; row++) {
        range = saltpan_write(filled, row, row + 1);
        OK(saltpan_assign(pool, &range, &sea, sizeof sea));
        EXPECT(saltpan_assign(pool, &range, got, sizeof got) == SALTPAN_BAD_INDEX);
        EXPECT(saltpan_assign(pool, &range, got, 2) == SALTPAN_BAD_INDEX);
    }
    range = saltpan_read(filled, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &range, 1, NULL, &txn));
    OK(saltpan_copy_out(txn, 0, 0, got, sizeof got));
    EXPECT(got[0] == sea && got[1] == sea && got[2] == 0);
    OK(saltpan_end(txn));
    saltpan_close(filled);
    OK(saltpan_delete(pool, "filled"));
}

static void copies_strides_and_pins(void) {
    saltpan_txn *txn;
    int32_t values[60], got[6];
    for (int i = 0; i < 60; i++) values[i] = i;
    saltpan_range range = saltpan_write(grid, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &range, 1, NULL, &txn));
    OK(saltpan_copy_in(txn, 0, 0, values, sizeof values));
    EXPECT(saltpan_copy_in(txn, 0, 4, values, sizeof values) != SALTPAN_OK);
    EXPECT(saltpan_view(txn, 1, NULL, NULL) == SALTPAN_BAD_VALUE);
    OK(saltpan_end(txn));

    const int32_t expected[] = {41, 45, 49, 51, 55, 59};
    range = saltpan_read(grid, -2, SALTPAN_END);
    range.index[1] = (saltpan_slice){1, SALTPAN_END, 4};
    OK(saltpan_begin(pool, &range, 1, NULL, &txn));
    OK(saltpan_copy_out(txn, 0, 0, got, sizeof got));
    EXPECT(!memcmp(got, expected, sizeof got));
    void *data;
    size_t bytes;
    saltpan_span *span;
    int ends[2];
    OK(saltpan_view(txn, 0, &data, &bytes));
    OK(saltpan_pin(txn, 0, 0, bytes, &span));
    memset(got, 0, sizeof got);
    EXPECT(pipe(ends) == 0 && write(ends[1], data, bytes) == sizeof got);
    EXPECT(read(ends[0], got, sizeof got) == sizeof got && !memcmp(got, expected, sizeof got));
    saltpan_unpin(span);
    saltpan_release(txn);

    range.index[2] = (saltpan_slice){0, 1, 1};
    EXPECT(saltpan_begin(pool, &range, 1, NULL, &txn) == SALTPAN_BAD_INDEX);
}

static void appends_aborts_and_versions(void) {
    saltpan_txn *before, *txn;
    saltpan_range all = saltpan_read(rows, 0, SALTPAN_END), two = saltpan_append(rows, 2);
    uint64_t version, changed;
    int64_t place, shape[2];
    int committed;
    char id[128];
    OK(saltpan_begin(pool, &all, 1, NULL, &before));
    uint64_t old = saltpan_version(before);

    OK(saltpan_begin(pool, &two, 1, NULL, &txn));
    snprintf(id, sizeof id, "%s", saltpan_id(txn));
    saltpan_release(txn);
    OK(saltpan_outcome(pool, id, &committed));
    EXPECT(!committed);
    EXPECT(saltpan_wait_for_change(pool, &all, old, 0.05, NULL) == SALTPAN_UNAVAILABLE);

    for (int64_t expected = 0; expected <= 2; expected += 2) {
        OK(saltpan_begin(pool, &two, 1, NULL, &txn));
        OK(saltpan_commit(txn, &version, &place));
        OK(saltpan_outcome(pool, saltpan_id(txn), &committed));
        EXPECT(committed && place == expected && version > old);
        saltpan_release(txn);
    }
    OK(saltpan_wait_for_change(pool, &all, old, -1, &changed));
    EXPECT(changed > old);
    int64_t nodes[2], held[2];
    int holders;
    OK(saltpan_locate(pool, &all, 2, nodes, held, &holders));
    EXPECT(holders == 0); /* The rows were appended, and never written. */
    saltpan_range written = saltpan_read(grid, 0, SALTPAN_END);
    OK(saltpan_locate(pool, &written, 2, nodes, held, &holders));
    EXPECT(holders == 2 && nodes[0] != nodes[1] && held[0] >= held[1] && held[1] > 0);

    OK(saltpan_begin(pool, &all, 1, &(saltpan_options){-1, old}, &txn));
    OK(saltpan_view_shape(txn, 0, NULL, shape));
    EXPECT(shape[0] == 0);
    saltpan_release(txn);
    saltpan_release(before);
}

static void batches(void) {
    saltpan_array *array;
    OK(saltpan_create(pool, "batched", "i8", 1, (int64_t[]){2}, 0, &array));
    saltpan_range all = saltpan_read(array, 0, SALTPAN_END);
    for (int64_t commits = 0; commits <= 1; commits++) {
        saltpan_txn *batch, *txn;
        char id[SALTPAN_ID_BYTES];
        int64_t seen[2];
        int committed;
        OK(saltpan_begin_batch(pool, &batch));
        snprintf(id, sizeof id, "%s", saltpan_id(batch));
        for (int64_t row = 0; row < 2; row++) {
            saltpan_range ranges[] = {saltpan_write(array, row, row + 1), saltpan_append(array, 1)};
            OK(saltpan_begin_part(pool, id, ranges, 2, NULL, &txn));
            OK(saltpan_copy_in(txn, 0, 0, &(int64_t){7 + row}, 8));
            OK(saltpan_end(txn));
        }
        if (commits) OK(saltpan_commit(batch, NULL, (int64_t *)8)); /* Which it must not touch. */
        saltpan_release(batch);
        OK(saltpan_outcome(pool, id, &committed));
        OK(saltpan_begin(pool, &all, 1, NULL, &txn));
        OK(saltpan_copy_out(txn, 0, 0, seen, sizeof seen));
        EXPECT(committed == commits && seen[0] == 7 * commits && seen[1] == 8 * commits);
        saltpan_release(txn);
        EXPECT(saltpan_begin_part(pool, id, &all, 1, NULL, &txn) == SALTPAN_NOT_FOUND);
        EXPECT(saltpan_begin_part(pool, "nonsense", &all, 1, NULL, &txn) == SALTPAN_BAD_VALUE);
    }
    saltpan_close(array);
}

int main(void) {
    OK(saltpan_connect_to(getenv("SALTPAN_POOL"), -1, &pool));
    catalog();
    fill_values();
    copies_strides_and_pins();
    appends_aborts_and_versions();
    batches();
    OK(saltpan_delete(pool, "grid"));
    EXPECT(saltpan_delete(pool, "grid") == SALTPAN_NOT_FOUND);
    saltpan_close(grid);
    saltpan_close(rows);
    saltpan_disconnect(pool);
    puts("ok");
}
