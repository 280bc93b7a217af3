"""`mprotect` on a view or a spill neither shows zeros nor loses stores."""

# ruff: noqa: F811

import platform
import signal

import pytest

from regressions.test_programs import run_c  # noqa: F401 (a fixture)
from regressions.test_signals import WITHOUT_EXEC

_PROGRAM = """
import ctypes
def protect(x, rights):  # It may refuse.
    assert x.ctypes.data % 4096 == 0
    ctypes.CDLL(None).mprotect(ctypes.c_void_p(x.ctypes.data), ctypes.c_size_t(x.nbytes), rights)
array = pool.create("a", 300 << 17, "f8")
if sys.argv[1] == "spill":
    x = np.ones(300 << 17)
    protect(x, 1)  # A table is made read-only once it is built.
    print(int(x.size - x.sum()))
elif sys.argv[1] == "read":
    array[: 64 << 17] = 1
    with array.read() as x:
        protect(x, 1)
        print(int((64 << 17) - x[: 64 << 17].sum()))
else:
    with array.write(np.s_[: 64 << 17]) as x:
        protect(x, 3)
        x[:] = 1
    with array.read(np.s_[: 64 << 17]) as x:
        print(int(x.size - x.sum()))
"""


@pytest.mark.parametrize(
    ("what", "preload", "faults"),
    [
        ("spill", True, "signal"),
        ("read", True, "signal"),
        ("write", True, "signal"),
        ("write", False, "signal"),
        pytest.param("write", True, "user", id="control"),
    ],
)
@pytest.mark.usefixtures("all_spilled")
def test_mprotect_changes_no_value(stand_ins, unprivileged, monkeypatch, what, preload, faults):
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    assert stand_ins.start(0, _PROGRAM, what, uid=unprivileged, preload=preload).finish() == "0"


@pytest.mark.parametrize("faults", ["user", "signal"])
def test_mprotect_says_if_it_has_not_protected_a_spill(run_c, faults):
    source = r"""
        #include <sys/syscall.h>
        static int by_syscall(void *start, size_t bytes, int rights) {
            return syscall(SYS_mprotect, start, bytes, rights);
        }
        static int without_key(void *start, size_t bytes, int rights) {
            return pkey_mprotect(start, bytes, rights, -1);
        }
        int main(void) {
            int (*calls[])(void *, size_t, int) = {mprotect, by_syscall, without_key};
            long bytes = 8 << 20, wrong = 0;
            connect_without_privilege();
            char *spill = aligned_alloc(4096, bytes), *plain = aligned_alloc(4096, 4096);
            for (int nth = 0; nth < 3; nth++) {
                wrong += calls[nth](spill, bytes, PROT_READ | PROT_WRITE) != 0;
                wrong += calls[nth](spill, bytes, PROT_READ) != -1 || errno != EACCES;
                wrong += calls[nth](spill, 1, PROT_NONE) != -1 || errno != EACCES;
                wrong += calls[nth](spill + 1, 1, PROT_READ) != -1 || errno != EINVAL;
                wrong += calls[nth](plain, 4096, PROT_READ) != 0 || getcwd(plain, 4096);
                wrong += calls[nth](plain, 4096, PROT_READ | PROT_WRITE) != 0 || !getcwd(plain, 4096);
                memset(spill, nth, bytes);
            }
            printf("%ld\n", wrong);
        }
    """
    assert run_c(source, SALTPAN_HEAP="0", SALTPAN_FAULTS=faults) == "0"


@pytest.mark.parametrize("written_mib", [0, 400], ids=["untouched", "evicted"])
def test_mprotect_behind_the_librarys_back_opens_no_zeros(
    stand_ins, unprivileged, monkeypatch, written_mib
):
    code = f"""
        import ctypes
        mprotect = ctypes.CDLL("libc.so.6")["__mprotect"]  # This name has no wrapper.
        x = np.zeros(400 << 20, "u1")
        written = x[: {written_mib} << 20]
        # The last eviction may come after the call. It closes all again, back to a block that is held.
        with saltpan.pinned(written[100 << 20 : 101 << 20]):
            written[:] = 1
            assert mprotect(ctypes.c_void_p(x.ctypes.data), ctypes.c_size_t(x.size), 3) == 0
            print(x[::4096].min())
    """
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    program = stand_ins.start(0, code, uid=unprivileged)
    assert (program.wait(60), program.stdout.read()) == (-signal.SIGBUS, "")


@pytest.mark.parametrize(
    "library",
    [
        pytest.param("RTLD_DEFAULT", id="wrapped"),
        pytest.param('dlopen("libc.so.6", RTLD_NOW)', id="unwrapped"),
    ],
)
def test_a_spill_that_mprotect_has_made_read_only_reports_every_store(run_c, library):
    """This is how an incremental checkpoint finds the pages that have changed."""
    source = r"""
        #include <dlfcn.h>
        static int (*protect)(void *, size_t, int);
        static volatile int reported;
        static void note(int signal, siginfo_t *info, void *context) {
            reported++;
            protect((void *)((long)info->si_addr & -4096L), 4096, PROT_READ | PROT_WRITE);
        }
        int main(void) {
            connect_without_privilege();
            protect = dlsym(LIBRARY, "mprotect");
            char *spill = memset(aligned_alloc(4096, 400 << 20), 1, 400 << 20);
            sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, NULL);
            int is_refused = protect(spill, 400 << 20, PROT_READ) != 0;
            for (long at = 0; at < 400; at++) ((volatile char *)spill)[at << 20] = 2;
            printf("%d missed\n", is_refused ? 0 : 400 - reported);
        }
    """
    options = [f"-DLIBRARY={library}", "-ldl"]
    assert run_c(source, seconds=60, options=options, SALTPAN_FAULTS="user") == "0 missed"


@pytest.mark.parametrize("binding", ["now", "lazy"])
def test_mprotect_says_if_it_has_not_protected_a_view_without_exec(run_c, pool, binding):
    source = r"""
        #include <dlfcn.h>
        #include <sys/syscall.h>
        static int by_name(void *start, size_t bytes, int rights) { return mprotect(start, bytes, rights); }
        static int by_syscall(void *start, size_t bytes, int rights) {
            return syscall(SYS_mprotect, start, bytes, rights);
        }
        static int without_key(void *start, size_t bytes, int rights) {
            return pkey_mprotect(start, bytes, rights, -1);
        }
        static void *idle(void *unused) { return NULL; }
        int main(void) {
            saltpan_array *array;
            saltpan_txn *txn;
            void *view;
            connect_without_privilege();
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_write(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, &view, NULL));
            int (*calls[])(void *, size_t, int) = {
                by_name, by_syscall, without_key, dlsym(RTLD_DEFAULT, "mprotect"),
                dlsym(dlopen("libc.so.6", RTLD_NOW), "mprotect")};
            char *plain = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            for (int nth = 0; nth < 5; nth++) {
                if (calls[nth](view, 4096, PROT_READ) != -1 || errno != EACCES) printf("view %d\n", nth);
                if (calls[nth](plain, 4096, PROT_READ) || getcwd(plain, 4096)) printf("closed %d\n", nth);
                if (calls[nth](plain, 4096, 3) || !getcwd(plain, 4096)) printf("open %d\n", nth);
            }
            pthread_t thread; /* Its stack has a guard page. */
            return pthread_create(&thread, NULL, idle, NULL) || pthread_join(thread, NULL);
        }
    """
    pool.create("a", 64 << 20, "u1", mode=0o666)
    options = [f"-Wl,-z,{binding}", "-ldl"]
    assert run_c(WITHOUT_EXEC + source, options=options, SALTPAN_FAULTS="user") == ""


# Protects a spill by a call that passes no wrapper, and counts the signals that it does not get.
_UNSEEN = r"""
    #include <dlfcn.h>
    #include <linux/filter.h>
    #include <linux/seccomp.h>
    #include <sys/syscall.h>
    #define QUERY 0xC0686611 /* PROCMAP_QUERY */
    #define REGISTER 0xC020AA00 /* UFFDIO_REGISTER */
    static int (*protect)(void *, size_t, int);
    static volatile int reported;
    static void note(int signal, siginfo_t *info, void *context) {
        reported++;
        protect((void *)((long)info->si_addr & -4096L), 4096, PROT_READ | PROT_WRITE);
    }
    /* As before Linux 6.11. */
    static void forbid_queries(void) {
        struct sock_filter rules[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ioctl, 0, 3),
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24), BPF_JUMP(BPF_JMP | BPF_JEQ, QUERY, 0, 1),
            BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOTTY), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules})) exit(1);
    }
    /* One call of `protect` that is made on the pager's thread, and so at a known point of its work. */
    enum moment { NEVER, PREPARING, ASKING, ANSWERED };
    static _Atomic enum moment due;
    static char *asked_about, *to_protect;
    static void protect_at(enum moment moment, char *address, char *page) {
        asked_about = address, to_protect = page, due = moment;
    }
    static void reach(enum moment moment) {
        if (due == moment) protect(to_protect, 4096, PROT_READ), due = NEVER;
    }
    /* The library calls this in place of the C library's. */
    int ioctl(int file, unsigned long request, unsigned long *words) {
        int is_question = due && request == QUERY && words[2] == (long)asked_about;
        if (request == REGISTER && words[2] & 1 /* For missing pages. */) reach(PREPARING);
        if (is_question) reach(ASKING);
        int result = syscall(SYS_ioctl, file, request, words);
        if (is_question) reach(ANSWERED);
        return result;
    }
    /* Makes a page read-only while the pager maps another spill, and so replaces nothing of this one. */
    static void protect_meanwhile(char *page) {
        volatile char *other = aligned_alloc(4096, 8 << 20);
        protect_at(ASKING, other, page), *other = 1;
        reach(ASKING); /* If the pager asks no questions. */
        free(other);
    }
    static int missed(const char *use) {
        connect_without_privilege();
        protect = dlsym(RTLD_DEFAULT, "__mprotect"); /* This name has no wrapper. */
        volatile char *spill = aligned_alloc(4096, 400 << 20);
        sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, NULL);
        int status;
        switch (use[0]) {
        case 't': /* It tracks its stores. */
            memset(spill, 1, 400 << 20), protect(spill, 400 << 20, PROT_READ);
            for (long at = 0; at < 400; at++) spill[at << 20] = 2;
            return reported < 400;
        case 'e': /* One read-only page is evicted. */
            memset(spill, 1, 4 << 20), protect_meanwhile(spill + 8192);
            memset(spill + (4 << 20), 1, 396 << 20), spill[8192] = 2;
            return reported < 1;
        case 'p': /* It becomes read-only while the pager prepares the mapping that evicts it, */
        case 'b': /* or just before the pager asks for its rights, */
        case 'a': /* or just after. */
            memset(spill, 1, 1 << 20);
            protect_at(use[0] == 'p' ? PREPARING : use[0] == 'b' ? ASKING : ANSWERED, spill, spill + 8192);
            memset(spill + (1 << 20), 1, 399 << 20), spill[8192] = 2;
            return reported < 1;
        case 'g': /* A guard page lies in a block that is filled later. */
            protect(spill + (9 << 20) - 4096, 4096, PROT_NONE);
            memset(spill, 1, (9 << 20) - 4096), memset(spill + (9 << 20), 1, 391 << 20);
            spill[(9 << 20) - 1] = 2;
            return reported < 1;
        case 'f': /* A child inherits a guard page. */
            protect(spill + 8192, 4096, PROT_NONE);
            if (fork() == 0) spill[8192] = 2, _exit(reported < 1);
            return wait(&status) < 0 || status;
        default: /* It takes no right away. */
            protect(spill, 400 << 20, PROT_READ | PROT_WRITE), memset(spill, 1, 400 << 20);
            return 0;
        }
    }
    int main(int count, char **words) {
        int status;
        dup2(1, 2);
        if (fork() == 0) {
            if (!strcmp(words[2], "old")) forbid_queries();
            _exit(missed(words[1]));
        }
        wait(&status);
        puts(status == 0 ? "right" : WTERMSIG(status) == SIGBUS ? "stopped" : "wrong");
    }
"""


@pytest.mark.parametrize(
    ("use", "faults", "kernel"),
    [
        ("tracking", "user", "new"),
        ("evicted", "user", "new"),
        ("guard", "user", "new"),
        ("fork", "user", "new"),
        ("tracking", "signal", "new"),
        ("evicted", "signal", "new"),
        ("preparing", "user", "new"),
        ("before", "user", "new"),
        ("before", "signal", "new"),
        pytest.param("nothing", "user", "new", id="control"),
        pytest.param("tracking", "user", "old", marks=pytest.mark.open_bug("CL51")),
        pytest.param("guard", "signal", "new", marks=pytest.mark.open_bug("CL51")),
        pytest.param("after", "user", "new", marks=pytest.mark.open_bug("CL51", strict=True)),
        pytest.param("after", "signal", "new", marks=pytest.mark.open_bug("CL51", strict=True)),
    ],
)
def test_mprotect_behind_the_librarys_back_lasts_or_stops_the_program(run_c, use, faults, kernel):
    if tuple(map(int, platform.release().split(".")[:2])) < (6, 11):
        pytest.skip("the kernel cannot be asked for the rights to an address")
    settings = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": faults}
    printed = run_c(_UNSEEN, use, kernel, seconds=60, options=["-ldl"], **settings)
    has_stopped = "has used `mprotect`" in printed and printed.endswith("stopped")
    assert printed == "right" or (has_stopped and use != "nothing"), printed


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it steps by the processor's trap flag")
def test_plain_memory_is_not_taken_for_a_spill_while_spills_come_and_go(run_c):
    """After each instruction of `mprotect` in turn, a spill above the page gives way to one below it,
    as it could by another thread."""
    source = r"""
        static char *page, *volatile spill;
        static volatile int steps;
        static int is_mapped(char *address) { return msync(address, 4096, MS_ASYNC) == 0; }
        static void end_spill(void) {
            free(spill);
            for (int tries = 0; tries < 100 && is_mapped(spill); tries++) usleep(1000);
        }
        static void step(int signal, siginfo_t *info, void *context) {
            if (--steps > 0) return;
            ((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] &= ~0x100;
            end_spill(), spill = malloc(900 << 20);
        }
        int main(void) {
            int wrong = 0, around = 0;
            connect_without_privilege();
            spill = malloc(8 << 20), end_spill();
            page = mmap(NULL, 800 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
            munmap(page + 4096, (800 << 20) - 4096);
            sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = step, .sa_flags = SA_SIGINFO}, NULL);
            for (int first = 1; first < 150; first++) {
                char *above = spill = malloc(8 << 20);
                steps = first;
                __asm__ volatile("pushf; orq $0x100, (%%rsp); popf" ::: "memory", "cc");
                wrong += mprotect(page, 4096, PROT_READ) != 0;
                while (steps > 0) {}
                around += spill < page && page < above;
                end_spill();
            }
            printf("%d %d\n", wrong, around);
        }
    """
    wrong, around = run_c(source, seconds=60, options=["-Wl,-z,now"], SALTPAN_HEAP="0").split()
    assert wrong == "0"
    if around == "0":
        pytest.skip("the kernel does not give out addresses from the top down")


@pytest.mark.parametrize("moment", ["before", "after"])
def test_a_child_that_is_forked_while_a_spill_ends_takes_no_plain_memory_for_it(run_c, moment):
    """The thread that ends the spill is held just as it tells the preloaded library."""
    source = r"""
        #include <dlfcn.h>
        #include <semaphore.h>
        static sem_t held, forked;
        static void (*remove_span)(void *);
        static void *volatile spill;
        static int is_after;
        static void hold(void *start) {
            if (is_after) remove_span(start);
            if (start == spill) sem_post(&held), sem_wait(&forked);
            if (!is_after) remove_span(start);
        }
        static void *end_spill(void *unused) { free(spill); return NULL; }
        int main(int count, char **words) {
            connect_without_privilege();
            is_after = !strcmp(words[1], "after"), spill = malloc(8 << 20);
            sem_init(&held, 0, 0), sem_init(&forked, 0, 0);
            /* The third function of `Interface`. */
            void **entry = (void **)dlsym(RTLD_DEFAULT, "saltpan_preload_5") + 2;
            mprotect((void *)((long)entry & -4096L), 4096, PROT_READ | PROT_WRITE);
            remove_span = *entry, *entry = hold;
            pthread_t thread;
            pthread_create(&thread, NULL, end_spill, NULL);
            sem_wait(&held);
            if (fork() == 0) {
                /* The kernel grants the address only if it is free. */
                char *plain = mmap(spill, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
                *plain = 1, madvise(plain, 4096, MADV_DONTNEED);
                printf("%d %d\n", *plain, mprotect(plain, 4096, PROT_READ));
                _exit(0);
            }
            wait(NULL), sem_post(&forked), pthread_join(thread, NULL);
        }
    """
    assert run_c(source, moment, seconds=60, options=["-ldl"], SALTPAN_HEAP="0") == "0 0"
