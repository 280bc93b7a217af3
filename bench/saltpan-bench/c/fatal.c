#include "fatal.h"

#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

void die(const char *format, ...) {
    char message[1024];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(message, sizeof message, format, arguments);
    va_end(arguments);
    fprintf(stderr, "campaign: %s\n", message);
    _exit(1);
}

void *allocate(int64_t count, size_t item_bytes) {
    void *memory = calloc(count > 0 ? (size_t)count : 1, item_bytes);
    if (!memory) die("out of memory; use a smaller field, or more ranks");
    return memory;
}
