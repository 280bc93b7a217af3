/* Groups, names and attributes. It leaves the dataset "sea" for Python to look at. */
#include <saltpan.h>
#include <string.h>

#include "expect.h"

int main(void) {
    saltpan_pool *pool;
    saltpan_array *temp, *other;
    saltpan_txn *txn;
    char json[16];
    size_t length;
    OK(saltpan_connect(&pool));
    OK(saltpan_create_group(pool, "ocean/empty", 0));
    EXPECT(saltpan_create_group(pool, "ocean", 0) == SALTPAN_ALREADY_EXISTS);
    OK(saltpan_create_group(pool, "ocean", SALTPAN_EXIST_OK));
    EXPECT(saltpan_create_group(pool, "ocean", SALTPAN_SCRATCH) == SALTPAN_BAD_VALUE);
    EXPECT(saltpan_open(pool, "ocean", &other) == SALTPAN_NOT_FOUND);
    OK(saltpan_chmod(pool, "ocean", 0770));
    OK(saltpan_chown(pool, "ocean", -1, -1));
    EXPECT(saltpan_chown(pool, "ocean", -2, -1) == SALTPAN_BAD_VALUE);

    OK(saltpan_create(pool, "ocean/temp", "f4", 2, (int64_t[]){1, 2}, 0, &temp));
    EXPECT(saltpan_create_group(pool, "ocean/temp", SALTPAN_EXIST_OK) == SALTPAN_ALREADY_EXISTS);
    EXPECT(saltpan_set_dims(pool, "ocean/temp", 1, (const char *[]){"y"}) == SALTPAN_BAD_VALUE);
    OK(saltpan_set_dims(pool, "ocean/temp", 2, (const char *[]){"y", "x"}));
    OK(saltpan_set_attr_text(pool, "ocean/temp", "units", "K"));
    OK(saltpan_set_attr_text(pool, "ocean", "title", "a \"run\""));
    OK(saltpan_set_attr(pool, "ocean", "gone", "true"));
    OK(saltpan_set_attr(pool, "ocean", "step", "30"));
    OK(saltpan_set_attr(pool, "ocean", "dt", "0.1"));
    OK(saltpan_set_attr(pool, "ocean", "gone", NULL));
    EXPECT(saltpan_set_attr(pool, "ocean", "bad", "1, \"more\": 2") == SALTPAN_BAD_VALUE);
    OK(saltpan_get_attr(pool, "ocean", "step", NULL, 0, &length));
    EXPECT(length == 2);
    EXPECT(saltpan_get_attr(pool, "ocean", "step", json, 2, NULL) == SALTPAN_BAD_VALUE);
    OK(saltpan_get_attr(pool, "ocean", "step", json, 3, NULL));
    EXPECT(!strcmp(json, "30"));
    EXPECT(saltpan_get_attr(pool, "ocean", "gone", json, sizeof json, NULL) == SALTPAN_NOT_FOUND);

    OK(saltpan_move(pool, "ocean", "sea"));
    saltpan_range all = saltpan_write(temp, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_copy_in(txn, 0, 0, (float[]){3, 4}, 2 * sizeof(float)));
    OK(saltpan_end(txn));

    OK(saltpan_delete(pool, "sea/empty"));
    OK(saltpan_create_group(pool, "old/a/b", 0));
    EXPECT(saltpan_move(pool, "old", "sea") == SALTPAN_ALREADY_EXISTS);
    EXPECT(saltpan_delete(pool, "old") == SALTPAN_BAD_VALUE);
    OK(saltpan_delete_tree(pool, "old"));
    saltpan_close(temp);
    saltpan_disconnect(pool);
}
