/* Preloaded into a node, so that a test can move its clock and break its disk while it runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

/* The file $SPOILER, which cluster.py writes. */
static volatile struct { int64_t clock_offset_s, write_errno, sync_errno; } unset, *knobs = &unset;

__attribute__((constructor)) static void map_knobs(void) {
    int file = open(getenv("SPOILER"), O_RDONLY);
    knobs = mmap(NULL, sizeof unset, PROT_READ, MAP_SHARED, file, 0);
    if (knobs == MAP_FAILED) abort();
    close(file);
}

#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define FAIL_WITH(knob) int error = knob; if (error) return errno = error, -1

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += knobs->clock_offset_s;
    return result;
}

/* Only direct writes go to flash. */
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    REAL(pwrite64);
    FAIL_WITH(knobs->write_errno && fcntl(file, F_GETFL) & O_DIRECT ? knobs->write_errno : 0);
    return real(file, bytes, count, offset);
}

int fsync(int file) {
    REAL(fsync);
    FAIL_WITH(knobs->sync_errno);
    return real(file);
}

int fdatasync(int file) {
    REAL(fdatasync);
    FAIL_WITH(knobs->sync_errno);
    return real(file);
}
