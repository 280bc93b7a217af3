/* Takes the address of `free`, as Debian's Python does, and says whether a large allocation has
 * spilled. With OWN_FREE it has a `free` of its own, which must never be handed a spill. */
#include <saltpan.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#ifdef OWN_FREE
void __libc_free(void *);
void free(void *address) { __libc_free(address); }
#endif

int main(void) {
    void (*volatile release)(void *) = free;
    saltpan_pool *pool;
    if (saltpan_connect(&pool) != 0) return 1;
    char *volatile large = malloc(8 << 20);
    large[0] = 1;
    /* The C library puts a header at the start of a large allocation's first page. */
    puts((uintptr_t)large % 4096 == 0 ? "spilled" : "on the heap");
    release(large);
    return 0;
}
