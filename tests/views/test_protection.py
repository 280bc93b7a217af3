"""`mprotect` on a view or a spill neither shows zeros nor loses stores."""

# ruff: noqa: F811

import platform
import signal

import pytest

from views.test_programs import run_c  # noqa: F401 (a fixture)
from views.test_signals import WITHOUT_EXEC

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
        ("spill", True, "user"),
        pytest.param("write", True, "user", id="control"),
    ],
)
@pytest.mark.usefixtures("all_spilled")
@pytest.mark.usefixtures("spills_by_signal")
def test_mprotect_changes_no_value(stand_ins, unprivileged, monkeypatch, what, preload, faults):
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    assert stand_ins.start(0, _PROGRAM, what, uid=unprivileged, preload=preload).finish() == "0"


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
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
            int refusal = strcmp(getenv("SALTPAN_FAULTS"), "signal") ? 0 : EACCES;
            connect_without_privilege();
            char *spill = aligned_alloc(4096, bytes), *plain = aligned_alloc(4096, 4096);
            for (int nth = 0; nth < 3; nth++) {
                wrong += calls[nth](spill, bytes, PROT_READ | PROT_WRITE) != 0;
                wrong += (calls[nth](spill, bytes, PROT_READ) ? errno : 0) != refusal;
                wrong += (calls[nth](spill, 1, PROT_NONE) ? errno : 0) != refusal;
                wrong += calls[nth](spill, bytes, PROT_READ | PROT_WRITE) != 0;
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
@pytest.mark.usefixtures("spills_by_signal")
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
            if (protect(spill, 400 << 20, PROT_READ)) return 1;
            for (long at = 0; at < 400; at++) ((volatile char *)spill)[at << 20] = 2;
            printf("%d missed\n", 400 - reported);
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


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.parametrize("rights", ["PROT_READ", "PROT_NONE"])
def test_mprotect_behind_the_librarys_back_leaves_a_views_values_right(run_c, pool, faults, rights):
    """It need not last. Pages of a block and single pages are protected, evicted and touched again."""
    source = r"""
        #include <dlfcn.h>
        static int (*protect)(void *, size_t, int);
        static void allow(int signal, siginfo_t *info, void *context) {
            protect((void *)((long)info->si_addr & -4096L), 4096, PROT_READ | PROT_WRITE);
        }
        int main(void) {
            saltpan_array *array;
            saltpan_txn *txn;
            volatile char *view;
            long wrong = 0, lone = 399L << 20;
            sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = allow, .sa_flags = SA_SIGINFO}, NULL);
            connect_without_privilege();
            protect = dlsym(RTLD_DEFAULT, "__mprotect"); /* This name has no wrapper. */
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_update(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, &view, NULL));
            view[lone] = 3, protect(view + lone, 4096, RIGHTS);
            memset(view, 1, 2 << 20), protect(view + (1 << 20), 8192, RIGHTS);
            view[1 << 20]++;
            for (long at = 2 << 20; at < 390 << 20; at += 4096) wrong += view[at] != 0;
            view[(1 << 20) + 4096]++, view[lone]++;
            protect(view + lone, 4096, RIGHTS);
            CHECK(saltpan_end(txn));
            printf("%ld\n", wrong);
        }
    """
    array = pool.create("a", 400 << 20, "u1", mode=0o666)
    options = [f"-DRIGHTS={rights}", "-ldl"]
    assert run_c(source, seconds=60, options=options, SALTPAN_FAULTS=faults) == "0"
    assert array[1 << 20 : (1 << 20) + 8193 : 4096].tolist() == [2, 2, 1]
    assert (array[399 << 20], array[: 3 << 20].sum()) == (4, (2 << 20) + 2)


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
            void **entry = (void **)dlsym(RTLD_DEFAULT, "saltpan_preload_10") + 2;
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
