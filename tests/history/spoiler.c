/* Preloaded into a node, so that a test can move its clock and break its disk while it runs.
 *
 * The node makes its disk calls without the C library, so they are trapped with seccomp. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#if defined(__x86_64__)
#define REGISTER(context, name) (context)->uc_mcontext.gregs[name]
enum { RESULT = REG_RAX, A0 = REG_RDI, A1 = REG_RSI, A2 = REG_RDX, A3 = REG_R10, A4 = REG_R8 };
#else
#define REGISTER(context, name) (context)->uc_mcontext.regs[name]
enum { RESULT = 0, A0 = 0, A1, A2, A3, A4 };
#endif

/* None of the trapped calls uses a sixth argument, so this one lets a call through the filter. */
#define PASS 0x5a17ba55

/* The file $SPOILER, which cluster.py writes. */
static volatile struct {
    int64_t clock_offset_s, write_errno, sync_errno, read_errno, garbles_reads, delay_ms;
} unset, *knobs = &unset;

static long spoil(long call, long file, long a1, long a2, long a3, long a4) {
    if (call == SYS_io_uring_enter) {
        /* What goes through a ring cannot be spoiled, so the ring breaks and the node does without. */
        if (knobs->read_errno || knobs->garbles_reads || knobs->delay_ms) return -EIO;
        long submitted = syscall(call, file, a1, a2, a3, a4, PASS);
        return submitted < 0 ? -errno : submitted;
    }
    int is_sync = call == SYS_fsync || call == SYS_fdatasync, is_read = call == SYS_pread64;
    /* Only direct reads and writes go to flash. */
    int is_flash = is_sync || (fcntl(file, F_GETFL) & O_DIRECT);
    long error = is_sync ? knobs->sync_errno : is_read ? knobs->read_errno : knobs->write_errno;
    if (is_flash && knobs->delay_ms) usleep(1000 * knobs->delay_ms);
    if (is_flash && error) return -error;
    long result = syscall(call, file, a1, a2, a3, a4, PASS);
    if (is_flash && is_read && result > 0 && knobs->garbles_reads) {
        static _Atomic uint64_t turn;
        uint64_t drawn = ++turn * 0x9e3779b97f4a7c15 >> 32;
        /* Headers sit at the start, and would otherwise seldom be hit. */
        ((char *)a1)[drawn % 512 % result] ^= 1;
    }
    return result < 0 ? -errno : result;
}

static void handle_trap(int number, siginfo_t *info, void *context) {
    ucontext_t *at = context;
    int saved = errno;
    REGISTER(at, RESULT) = spoil(info->si_syscall, REGISTER(at, A0), REGISTER(at, A1),
                                 REGISTER(at, A2), REGISTER(at, A3), REGISTER(at, A4));
    errno = saved;
}

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN_IF(value, action) \
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1), BPF_STMT(BPF_RET | BPF_K, action)

static void trap_disk_calls(void) {
    struct sock_filter steps[] = {
        LOAD(args[5]),
        RETURN_IF(PASS, SECCOMP_RET_ALLOW),
        LOAD(nr),
        RETURN_IF(SYS_pread64, SECCOMP_RET_TRAP),
        RETURN_IF(SYS_pwrite64, SECCOMP_RET_TRAP),
        RETURN_IF(SYS_pwritev, SECCOMP_RET_TRAP),
        RETURN_IF(SYS_io_uring_enter, SECCOMP_RET_TRAP),
        RETURN_IF(SYS_fsync, SECCOMP_RET_TRAP),
        RETURN_IF(SYS_fdatasync, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    struct sigaction action = {.sa_sigaction = handle_trap, .sa_flags = SA_SIGINFO};
    if (sigaction(SIGSYS, &action, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))
        abort();
}

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("SPOILER"), O_RDONLY);
    knobs = mmap(NULL, sizeof unset, PROT_READ, MAP_SHARED, file, 0);
    if (knobs == MAP_FAILED) abort();
    close(file);
    trap_disk_calls();
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static __typeof__(clock_gettime) *real;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += knobs->clock_offset_s;
    return result;
}
