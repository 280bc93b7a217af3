/* A rank that cannot go on says why, and ends. Its scheduler does the rest. */
#ifndef CAMPAIGN_FATAL_H
#define CAMPAIGN_FATAL_H

#include <stddef.h>
#include <stdint.h>

_Noreturn void die(const char *format, ...) __attribute__((format(printf, 1, 2)));

/* Zeroed memory, or death. */
void *allocate(int64_t count, size_t item_bytes);

#endif
