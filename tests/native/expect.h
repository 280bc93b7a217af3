/* Checks that end the program, and say which one failed. */
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

static void expect(int holds, const char *what, int line) {
    if (holds) return;
    fprintf(stderr, "line %d: not so: %s (%s)\n", line, what, saltpan_last_error());
    exit(1);
}
#define EXPECT(condition) expect(condition, #condition, __LINE__)
#define OK(call) EXPECT((call) == SALTPAN_OK)
