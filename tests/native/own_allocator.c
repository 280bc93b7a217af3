/* Makes large allocations under whatever allocator it was linked with, and forks on its
 * way out. */
#define _GNU_SOURCE
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(holds) \
    if (!(holds)) perror(#holds), _exit(1)
#define BYTES ((size_t)12 << 20)

static char *kept;

static void fork_at_exit(void) {
    int status;
    pid_t child = fork();
    if (child == 0) _exit(kept[BYTES - 1] != 2);
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    free(kept);
    puts("done");
}

int main(void) {
    saltpan_pool *pool;
    CHECK(saltpan_connect(&pool) == 0);
    for (int turn = 0; turn < 2; turn++) {
        free(kept);
        CHECK(kept = malloc(BYTES / 2));
        memset(kept, 1, BYTES / 2);
        /* Allocators have their own versions of this. */
        CHECK((kept = reallocarray(kept, BYTES, 1)) && kept[BYTES / 2 - 1] == 1);
        memset(kept, 2, BYTES);
    }
    pid_t child = fork();
    if (child == 0) _exit(0);
    CHECK(waitpid(child, NULL, 0) == child);
    saltpan_disconnect(pool);
    return atexit(fork_at_exit);
}
