"""A spilled allocation behaves as the program's own memory, under calls that pass no wrapper too."""

# ruff: noqa: F811

import mmap
import signal

import pytest

from views.test_programs import only_on_x86_64, run_c  # noqa: F401 (a fixture)

pytestmark = only_on_x86_64

# A stand-in has 256 MiB, so neither a spill of 400 nor 28 of 9 can stay in memory.
_PRELUDE = r"""
    #include <linux/userfaultfd.h>
    #include <asm/ioctl.h>
    #include <sys/syscall.h>
    #define MIB (1L << 20)
    #define SIZE (400 * MIB)
    #define EXPECT(holds) if (!(holds)) printf("line %d: %s\n", __LINE__, #holds), _exit(1);
    static volatile char *spill;
    static volatile int reported;

    static long bare(long number, volatile void *start, long bytes, long how) {
        asm volatile("syscall" : "+a"(number) : "D"(start), "S"(bytes), "d"(how) : "rcx", "r11", "memory");
        return number;
    }
    static void advise(volatile void *start, long bytes, int advice) { EXPECT(!bare(SYS_madvise, start, bytes, advice)); }
    static void protect(volatile void *start, long bytes, int rights) { EXPECT(!bare(SYS_mprotect, start, bytes, rights)); }
    static void note(int signal, siginfo_t *info, void *context) {
        reported++, protect((void *)((long)info->si_addr & -4096L), 4096, PROT_READ | PROT_WRITE);
    }
    static int is_resident(volatile void *page) {
        unsigned char state;
        return !mincore((void *)page, 4096, &state) && state & 1;
    }
    static void evict(volatile void *page) {
        volatile char *others[28];
        for (int n = 0; n < 28; n++) others[n] = aligned_alloc(4096, 9 * MIB);
        for (int turn = 0; is_resident(page); turn++) {
            EXPECT(turn < 20 * 28);
            for (long at = 0; at < 9 * MIB; at += 4096) others[turn % 28][at];
        }
        for (int n = 0; n < 28; n++) free((void *)others[n]);
    }
    static int all_are(volatile char *start, long bytes, char value) {
        for (long at = 0; at < bytes; at += 64) if (start[at] != value) return 0;
        return 1;
    }
    static int status_of_child(void (*work)(void)) {
        int status;
        if (fork() == 0) work(), _exit(0);
        return wait(&status), status;
    }
    static void start(long bytes) {
        setvbuf(stdout, NULL, _IONBF, 0);
        if (strcmp(getenv("SALTPAN_FAULTS"), "userfaultfd")) connect_without_privilege();
        else CHECK(saltpan_connect(&pool));
        sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, NULL);
        spill = aligned_alloc(4096, bytes);
    }
"""


@pytest.fixture(params=["user", "userfaultfd"], ids=["unprivileged", "kernel_faults"])
def run(request, run_c, stand_ins):
    """Runs a program whose large allocations all spill. It must print nothing."""

    def run(source, *args):
        kills, settings = stand_ins.total("oom_kills"), {"SALTPAN_HEAP": "0"}
        settings["SALTPAN_FAULTS"] = request.param
        assert run_c(_PRELUDE + source, *args, seconds=40, **settings) == ""
        assert stand_ins.total("oom_kills") == kills

    return run


# Protections.


@pytest.mark.parametrize("how", ["protect", "mprotect"], ids=["bare", "wrapped"])
def test_a_read_only_spill_reports_every_store(run, how):
    """This is how an incremental checkpoint finds the pages that have changed."""
    source = r"""
        int main(void) {
            start(SIZE), memset(spill, 1, SIZE), HOW(spill, SIZE, PROT_READ);
            for (long at = 0; at < SIZE; at += MIB) spill[at] = 2;
            EXPECT(reported == 400);
            for (long at = 0; at < SIZE; at += 4096) EXPECT(spill[at] == (at % MIB ? 1 : 2));
            for (long at = 0; at < SIZE; at += MIB) spill[at] = spill[at + 4096] = 3;
            EXPECT(reported == 800);
            HOW(spill, SIZE, PROT_READ | PROT_WRITE), memset(spill, 4, SIZE);
            EXPECT(reported == 800 && all_are(spill, SIZE, 4));
        }
    """
    run(source.replace("HOW", how))


def test_guard_pages_and_their_bytes_outlast_evictions_and_forks(run):
    run(r"""
        static long guards[] = {8192, 9 * MIB - 4096, 200 * MIB};
        static void touch_guards(void) {
            EXPECT(all_are(spill + 3 * 4096, 8 * MIB, 1) && reported == 0);
            EXPECT(spill[guards[0]] == 1 && spill[guards[1]] == 0 && spill[guards[2]] == 7);
            EXPECT(reported == 3 && spill[10 * MIB] == 1 && reported == 3);
            spill[10 * MIB] = 2;
            EXPECT(reported == 4);
        }
        static void in_grandchild(void) { EXPECT(status_of_child(touch_guards) == 0); }
        int main(void) {
            start(SIZE);
            protect(spill + guards[1], 4096, PROT_NONE); /* Its block has yet to come. */
            memset(spill, 1, guards[1]), memset(spill + 9 * MIB, 1, 2 * MIB);
            spill[guards[2]] = 7; /* A page by itself. */
            protect(spill + guards[0], 4096, PROT_NONE), protect(spill + guards[2], 4096, PROT_NONE);
            protect(spill + 10 * MIB, 4096, PROT_READ);
            EXPECT(status_of_child(touch_guards) == 0);
            evict(spill + guards[0]), evict(spill + guards[2]);
            EXPECT(status_of_child(in_grandchild) == 0);
            touch_guards();
        }
    """)


def test_a_protection_key_lasts(run):
    run(
        r"""
        static int key;
        static void touch(void) {
            signal(SIGSEGV, SIG_DFL), pkey_set(key, 0);
            EXPECT(spill[4096] == 1);
            pkey_set(key, PKEY_DISABLE_ACCESS), spill[4096];
        }
        int main(void) {
            start(8 * MIB), memset(spill, 1, 8 * MIB);
            if ((key = pkey_alloc(0, 0)) < 0) return EXPECT_NO_KEYS;
            EXPECT(!pkey_mprotect(spill + 4096, 4096, PROT_READ | PROT_WRITE, key));
            evict(spill + 4096);
            EXPECT(WTERMSIG(status_of_child(touch)) == SIGSEGV && all_are(spill, 8 * MIB, 1));
        }
    """.replace("EXPECT_NO_KEYS", "errno != EINVAL && errno != ENOSPC && errno != ENOSYS")
    )


# Drops.


@pytest.mark.parametrize("how", ["advise", "madvise"], ids=["bare", "wrapped"])
def test_dropped_pages_are_zeros_wherever_they_were(run, how):
    source = r"""
        static long dropped[][2] = {{4096, 4096}, {MIB - 4096, 3 * MIB}, {9 * MIB, 4096}, {15 * MIB, 9 * MIB}};
        static void check(void) {
            for (long at = 0; at < 32 * MIB; at += 4096) {
                int is_kept = at < 16 * MIB;
                for (int n = 0; n < 4; n++) is_kept &= at < dropped[n][0] || at >= dropped[n][0] + dropped[n][1];
                EXPECT(all_are(spill + at, 4096, is_kept));
            }
            EXPECT(spill[300 * MIB] == 0 && spill[300 * MIB + 4096] == 5);
        }
        int main(void) {
            start(SIZE);
            for (int turn = 0; turn < 4; turn++) {
                memset(spill, 1, 16 * MIB), spill[300 * MIB] = spill[300 * MIB + 4096] = 5;
                if (turn & 1) evict(spill), evict(spill + 300 * MIB);
                for (int n = 0; n < 4; n++) HOW(spill + dropped[n][0], dropped[n][1], MADV_DONTNEED);
                HOW(spill + 300 * MIB, 4096, MADV_DONTNEED);
                if (turn & 2) evict(spill);
                EXPECT(status_of_child(check) == 0);
                check(), evict(spill), check();
            }
        }
    """
    run(source.replace("HOW", how))


def test_a_store_after_madv_free_lasts(run):
    """Even one of the value that was there. A page that gets none is as it was, or zeros."""
    run(r"""
        static void check(void) {
            for (long at = 0; at < 8 * MIB; at += 2 * 4096) {
                EXPECT(all_are(spill + at, 4096, 1));
                EXPECT(all_are(spill + at + 4096, 4096, 1) || all_are(spill + at + 4096, 4096, 0));
            }
        }
        int main(void) {
            start(SIZE);
            for (int turn = 0; turn < 3; turn++) {
                memset(spill, 1, 8 * MIB);
                if (turn == 1) evict(spill);
                advise(spill, 8 * MIB, MADV_FREE);
                for (long at = 0; at < 8 * MIB; at += 2 * 4096) memset(spill + at, 1, 4096);
                if (turn == 2) advise(spill, 8 * MIB, MADV_PAGEOUT); /* The kernel takes the others. */
                EXPECT(status_of_child(check) == 0);
                evict(spill), check();
            }
        }
    """)


def test_one_call_may_drop_pages_of_several_small_spills(run):
    run(r"""
        int main(void) {
            char *volatile all[40];
            start(MIB);
            for (int n = 0; n < 16; n++) all[0] = malloc(MIB / 2); /* The first few stay on the heap. */
            for (int n = 0; n < 40; n++) all[n] = memset(aligned_alloc(4096, MIB / 2), 1, MIB / 2);
            EXPECT(all[39] == all[0] + 39 * MIB / 2 && status_of_child(getpid) == 0);
            all[20][0]++; /* The fork has withdrawn the others. */
            advise(all[1], 38 * MIB / 2, MADV_DONTNEED);
            for (int n = 0; n < 40; n++) EXPECT(all_are(all[n], MIB / 2, n == 0 || n == 39));
            /* The next owner finds neither the bytes nor the protections of the last. */
            protect(all[0], 4096, PROT_NONE), free(all[0]);
            EXPECT(calloc(1, MIB / 2) == all[0] && all_are(all[0], MIB / 2, 0) && reported == 0);
        }
    """)


def test_pages_that_are_wiped_on_fork_are_zeros_in_the_child(run):
    run(r"""
        static void check(void) { EXPECT(all_are(spill, MIB, 1) && all_are(spill + MIB, 2 * MIB, 0)); }
        static void twice(void) { check(), spill[MIB] = 1; EXPECT(status_of_child(check) == 0); }
        int main(void) {
            start(8 * MIB), memset(spill, 1, 8 * MIB), advise(spill + MIB, 2 * MIB, MADV_WIPEONFORK);
            EXPECT(status_of_child(twice) == 0 && all_are(spill, 8 * MIB, 1));
        }
    """)


@pytest.mark.parametrize("left", ["wipe", "key"])
def test_a_small_spill_has_nothing_that_its_last_owner_set(run, left):
    source = r"""
        static void check(void) { EXPECT(all_are(spill, MIB / 2, 7)); }
        int main(int count, char **words) {
            char *volatile all[40];
            start(MIB), signal(SIGSEGV, SIG_DFL);
            for (int n = 0; n < 40; n++) all[n] = aligned_alloc(4096, MIB / 2);
            int key = words[1][0] == 'k' ? pkey_alloc(0, PKEY_DISABLE_ACCESS) : -1;
            if (key > 0) { EXPECT(!pkey_mprotect(all[30], 4096, PROT_READ | PROT_WRITE, key)); }
            else advise(all[30], MIB / 2, MADV_WIPEONFORK);
            free(all[30]), spill = malloc(MIB / 2);
            EXPECT(spill == all[30]);
            memset(spill, 7, MIB / 2);
            EXPECT(status_of_child(check) == 0);
        }
    """
    run(source, left)


def test_realloc_takes_the_dropped_pages_along(run):
    run(r"""
        int main(void) {
            start(16 * MIB), memset(spill, 1, 16 * MIB), evict(spill);
            advise(spill + MIB, MIB, MADV_DONTNEED), protect(spill, 4096, PROT_READ);
            for (long bytes = SIZE; bytes > 3 * MIB; bytes /= 10) {
                spill = realloc(spill, bytes), spill[0] = 1;
                EXPECT(all_are(spill, MIB, 1) && all_are(spill + MIB, MIB, 0) && all_are(spill + 2 * MIB, MIB, 1));
            }
        }
    """)


def test_locked_pages_are_evicted_and_come_back(run):
    run(r"""
        int main(void) {
            start(8 * MIB), memset(spill, 1, 8 * MIB);
            EXPECT(madvise(spill, 4096, 102 /* MADV_GUARD_INSTALL */) == -1 && errno == EINVAL);
            EXPECT(!mlock2(spill + 4096, 8192, MLOCK_ONFAULT));
            EXPECT(bare(SYS_madvise, spill + 4096, 4096, MADV_DONTNEED) == -EINVAL);
            advise(spill + 4096, 4096, 24 /* MADV_DONTNEED_LOCKED */), evict(spill + 8192);
            EXPECT(spill[0] == 1 && spill[4096] == 0 && all_are(spill + 8192, MIB, 1));
        }
    """)


def test_a_system_call_reaches_a_dropped_page_once_it_is_pinned(
    stand_ins, unprivileged, all_spilled
):
    code = """
        import ctypes
        x = np.ones(8 << 20, "u1")
        assert ctypes.CDLL(None).madvise(ctypes.c_void_p(x.ctypes.data), ctypes.c_size_t(8192), 4) == 0
        reader, writer = os.pipe()
        with saltpan.pinned(x[:12288]):
            os.write(writer, x[:12288])
        assert os.read(reader, 12288) == bytes(8192) + bytes([1]) * 4096
    """
    stand_ins.start(0, code, uid=unprivileged, preload=False).finish()


@pytest.mark.usefixtures("all_spilled")
def test_a_child_inherits_a_pinned_block_that_has_a_guard_and_a_dropped_page(
    stand_ins, unprivileged
):
    """Such a block cannot be moved, and so is read where it is."""
    code = """
        import ctypes
        x, libc = np.ones(8 << 20, "u1"), ctypes.CDLL(None)
        def page(number):
            return ctypes.c_void_p(x.ctypes.data + number * 4096), ctypes.c_size_t(4096)
        with saltpan.pinned(x[:12288]):
            x[4096] = 7
            assert libc.madvise(*page(0), 4) == libc.mprotect(*page(1), 0) == 0
            if os.fork() == 0:
                os._exit(libc.mprotect(*page(1), 1) or x[:12288:4096].tolist() != [0, 7, 1])
            assert os.wait()[1] == 0
    """
    stand_ins.run(0, code, uid=unprivileged)


# Guards that the kernel keeps in page tables, and does not report.


def _has_guards() -> bool:
    try:
        mmap.mmap(-1, 4096, mmap.MAP_PRIVATE).madvise(102)
    except OSError:
        return False
    return True


_GUARDS = r"""
    enum { GUARD_INSTALL = 102, GUARD_REMOVE };
    static void guard_for_a_moment(volatile char *page) {
        long refusal = bare(SYS_madvise, page, 4096, GUARD_INSTALL);
        if (refusal == -EINVAL) memset(page, 0, 4096); /* Linux has them since 6.13. */
        else advise(page, 4096, GUARD_REMOVE);
    }
"""


def test_a_page_in_memory_is_zeros_once_its_guard_is_removed(run):
    source = r"""
        int main(void) {
            start(8 * MIB), memset(spill, 1, 8 * MIB), alarm(30);
            guard_for_a_moment(spill + 4096);
            for (int turn = 0; turn < 2; turn++) {
                EXPECT(spill[0] == 1 && all_are(spill + 4096, 4096, 0) && spill[8192] == 1);
                evict(spill + 4096);
            }
        }
    """
    run(_GUARDS + source)


@pytest.mark.skipif(not _has_guards(), reason="this kernel has no MADV_GUARD_INSTALL")
def test_an_evicted_page_is_zeros_once_its_guard_is_removed(run):
    source = r"""
        int main(void) {
            start(8 * MIB), memset(spill, 1, 8 * MIB), evict(spill + 4096);
            guard_for_a_moment(spill + 4096);
            EXPECT(spill[0] == 1 && spill[8192] == 1);
            EXPECT(all_are(spill + 4096, 4096, 0));
        }
    """
    run(_GUARDS + source)


@pytest.mark.skipif(not _has_guards(), reason="this kernel has no MADV_GUARD_INSTALL")
def test_guards_are_refused_from_the_first_spill_on_in_older_threads_and_children_too(run):
    if not _has_guards():
        pytest.skip("this process has spilled since, so its children are refused from the start")
    source = r"""
        static char *page;
        static volatile int has_spilled;
        static void is_refused(void) {
            EXPECT(bare(SYS_madvise, page, 4096, GUARD_INSTALL) == -EINVAL);
            int self = syscall(SYS_pidfd_open, getpid(), 0);
            EXPECT(syscall(SYS_process_madvise, self, &(struct iovec){page, 4096}, 1, GUARD_INSTALL, 0) == -1 && errno == EINVAL);
            advise(page, 4096, MADV_DONTNEED);
        }
        static void *older(void *nothing) {
            while (!has_spilled) usleep(1000);
            return is_refused(), NULL;
        }
        int main(void) {
            pthread_t thread;
            page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            start(4096), pthread_create(&thread, NULL, older, NULL);
            advise(page, 4096, GUARD_INSTALL);
            EXPECT(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 0);
            spill = aligned_alloc(4096, 8 * MIB), spill[0] = 1, has_spilled = 1;
            advise(page, 4096, GUARD_REMOVE);
            is_refused(), pthread_join(thread, NULL);
            EXPECT(status_of_child(is_refused) == 0);
        }
    """
    run(_GUARDS + source)


# Races.


@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("call", ["drop", "free", "protect"])
def test_a_call_just_as_the_pager_stops_stores_to_a_block_takes_effect(run, call, moment):
    """It is made on the pager's thread, and so at a known point of the eviction."""
    source = r"""
        static char **words;
        static volatile int is_due;
        static void make_call(const char *moment) {
            if (strcmp(words[2], moment)) return;
            is_due = 0;
            if (words[1][0] == 'p') protect(spill + 8192, 4096, PROT_READ);
            else advise(spill + 8192, 4096, words[1][0] == 'd' ? MADV_DONTNEED : MADV_FREE);
            if (words[1][0] == 'f' && moment[0] == 'b') memset(spill + 8192, 1, 4096);
        }
        /* The library calls this in place of the C library's. */
        int ioctl(int file, unsigned long request, struct uffdio_writeprotect *it) {
            int is_now = is_due && request == UFFDIO_WRITEPROTECT
                && (long)spill + 8192 - it->range.start < it->range.len;
            if (is_now) make_call("before");
            int result = syscall(SYS_ioctl, file, request, it);
            if (is_now && !result) make_call("after");
            return result;
        }
        int main(int count, char **given) {
            start(8 * MIB), memset(spill, 1, 8 * MIB);
            words = given, is_due = 1, evict(spill + 8192), evict(spill);
            EXPECT(!is_due && all_are(spill, 8192, 1) && all_are(spill + 12288, MIB, 1));
            int may_be_either = words[1][0] == 'f' && words[2][0] == 'a';
            EXPECT(all_are(spill + 8192, 4096, may_be_either ? spill[8192] : words[1][0] != 'd'));
            spill[8192] = 2;
            EXPECT(reported == (words[1][0] == 'p'));
        }
    """
    run(source, call, moment)


def test_threads_that_drop_and_protect_beside_evictions_see_ordinary_memory(run):
    """Each has every fourth page, and a model of them. Another thread sweeps, and so evicts."""
    run(r"""
        #define PAGES 2048
        static volatile int is_done;
        static __thread volatile int caught;
        static void catch(int signal, siginfo_t *info, void *context) { caught++, note(signal, info, context); }
        static void *work(void *number) {
            char due[PAGES] = {0}, is_read_only[PAGES] = {0};
            unsigned seed = (long)number;
            for (long step = 0; step < 3000 || !is_done; step++) {
                int nth = rand_r(&seed) % PAGES, kind = rand_r(&seed) % 6, before = caught;
                volatile char *page = spill + (nth * 4 + (long)number) * 4096;
                EXPECT(all_are(page, 4096, due[nth]));
                if (kind == 0) advise(page, 4096, MADV_DONTNEED), due[nth] = 0;
                else if (kind == 1) protect(page, 4096, PROT_READ), is_read_only[nth] = 1;
                else {
                    if (kind == 2) advise(page, 4096, MADV_FREE);
                    else due[nth] = step | 1;
                    memset(page, due[nth], 4096);
                    EXPECT(caught - before == is_read_only[nth]);
                    is_read_only[nth] = 0;
                }
                if (step % 64 == 0) usleep(rand_r(&seed) % 100000); /* Or its pages would stay. */
            }
            return NULL;
        }
        int main(void) {
            pthread_t threads[4];
            start(PAGES * 4 * 4096);
            sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = catch, .sa_flags = SA_SIGINFO}, NULL);
            for (long n = 0; n < 4; n++) pthread_create(&threads[n], NULL, work, (void *)n);
            volatile char *other = aligned_alloc(4096, SIZE);
            for (int turn = 0; turn < 8; turn++) {
                for (long at = 0; at < SIZE; at += 4096) EXPECT(other[at]++ == turn);
            }
            is_done = 1;
            for (int n = 0; n < 4; n++) pthread_join(threads[n], NULL);
        }
    """)


@pytest.mark.parametrize("how", ["advise", "madvise"], ids=["bare", "wrapped"])
def test_a_child_that_is_forked_beside_drops_has_no_old_bytes(run, how):
    """A fork can make a wrapped call wait. After a bare one, the child may die instead."""
    source = r"""
        static volatile long done, is_over;
        static void *drop_in_turn(void *unused) {
            for (; done < 4096 && !is_over; done++) HOW(spill + done * 4096, 4096, MADV_DONTNEED), usleep(500);
            return NULL;
        }
        static void check(void) {
            EXPECT(all_are(spill, done * 4096, 0) && all_are(spill + (done + 1) * 4096, MIB, 1));
        }
        int main(void) {
            pthread_t thread;
            start(32 * MIB), memset(spill, 1, 32 * MIB);
            pthread_create(&thread, NULL, drop_in_turn, NULL);
            for (int turn = 0; turn < 20; turn++) {
                int status = status_of_child(check);
                EXPECT(status == 0 || (WTERMSIG(status) == SIGBUS && (void *)HOW == advise));
                spill[done * 4096], usleep(2000);
            }
            is_over = 1, pthread_join(thread, NULL), check();
        }
    """
    run(source.replace("HOW", how))


def test_a_process_that_is_not_dumpable_can_fork(run):
    """After `setuid`, it may not open its own memory in `/proc`."""
    run(r"""
        static void check(void) { EXPECT(all_are(spill, 8 * MIB, 1) && spill[8 * MIB] == 1 && reported == 1); }
        int main(void) {
            start(16 * MIB), prctl(PR_SET_DUMPABLE, 0), memset(spill, 1, 16 * MIB);
            protect(spill + 8 * MIB, 4096, PROT_NONE);
            EXPECT(status_of_child(check) == 0);
        }
    """)


# Memory.


def test_page_tables_do_not_grow_with_a_spill(run):
    """Those of 4 GiB would take 8 MiB."""
    run(r"""
        static long tables_kib(void) {
            char text[4096] = "";
            int file = open("/proc/self/status", O_RDONLY);
            return read(file, text, 4095), close(file), atol(strstr(text, "VmPTE:") + 6);
        }
        int main(void) {
            start(4096 * MIB), protect(spill + 100 * MIB, 4096, PROT_READ);
            long before = tables_kib();
            for (long at = 0; at < 4096 * MIB; at += 4096) spill[at];
            EXPECT(tables_kib() - before < 2048);
        }
    """)


@pytest.mark.parametrize("heap", ["", "110MiB"], ids=["by_claim", "fixed"])
def test_a_spills_pages_do_not_count_as_heap(stand_ins, unprivileged, monkeypatch, heap):
    """They make way for an array that fits, which the node then has room for."""
    code = """
        def has_spilled(x):
            return saltpan.views.view_behind(x) is not None
        large = np.ones(400 << 20, "u1")
        for turn in range(3):
            assert has_spilled(large) and large.sum() == large.size
            small = np.ones(40 << 20, "u1")
            assert not has_spilled(small)
            assert large.sum() == large.size and small.sum() == small.size
            del small
        assert peak_mib() < 256
    """
    monkeypatch.setenv("SALTPAN_HEAP", heap)
    kills = stand_ins.total("oom_kills")
    stand_ins.run(0, code, uid=unprivileged)
    assert stand_ins.total("oom_kills") == kills


def test_a_program_that_maps_over_a_spill_is_stopped(run_c):
    source = r"""
        static void replace(void) {
            dup2(1, 2), start(8 * MIB), memset(spill, 1, 8 * MIB);
            mmap(spill, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
            spill[0] = 2, evict(spill);
        }
        int main(void) { printf("%d\n", WTERMSIG(status_of_child(replace))); }
    """
    printed = run_c(_PRELUDE + source, SALTPAN_HEAP="0", SALTPAN_FAULTS="user")
    assert "`MAP_FIXED` on a spilled" in printed
    assert printed.endswith(f"\n{signal.SIGBUS:d}")


# Where the kernel does not offer all that this needs.

_WITHOUT_WRITE_PROTECTION = r"""
    int ioctl(int file, unsigned long request, struct uffdio_api *it) {
        if (request == UFFDIO_API && it->features & UFFD_FEATURE_PAGEFAULT_FLAG_WP) return errno = EINVAL, -1;
        return syscall(SYS_ioctl, file, request, it);
    }
"""


@pytest.mark.parametrize("faults", ["signal", "user"], ids=["by_signal", "no_write_protection"])
@pytest.mark.parametrize("is_forced", [False, True], ids=["default", "forced"])
def test_an_allocation_that_cannot_be_ordinary_memory_fails(run_c, faults, is_forced):
    source = r"""
        int main(void) {
            dup2(1, 2), start(8 * MIB), memset(spill, 1, 8 * MIB);
            advise(spill, 4096, MADV_DONTNEED);
            EXPECT(spill[0] == 0 && spill[4096] == 1);
            volatile char *large = realloc(spill, SIZE);
            if (!large) return puts(errno == ENOMEM && spill[4096] == 1 && !malloc(SIZE) ? "failed" : "?"), 0;
            memset(large + 8192, 2, SIZE - 8192), madvise(large + 8192, 4096, MADV_DONTNEED);
            EXPECT(large[4096] == 1 && large[8192] == 0 && all_are(large + 12288, SIZE - 12288, 2));
            EXPECT(mprotect(large, 4096, PROT_READ) == -1 && errno == EACCES);
            puts("spilled");
        }
    """
    settings = {"SALTPAN_FAULTS": faults, "SALTPAN_SPILL": "always" if is_forced else ""}
    printed = run_c(_PRELUDE + _WITHOUT_WRITE_PROTECTION + source, seconds=90, **settings)
    if is_forced:
        assert printed == "spilled"
    else:
        assert printed.endswith("\nfailed")
        assert printed.count("cannot spill without userfaultfd") == 1
        assert "SALTPAN_SPILL" not in printed


def test_numpy_raises_for_a_temporary_that_cannot_spill(stand_ins, unprivileged, monkeypatch):
    code = """
        with pool.create("a", 400 << 20, "u1").read() as x:
            try:
                x + 1
            except MemoryError:
                print(int((x[: 8 << 20] + 1).sum()))
    """
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    assert stand_ins.run(0, code, uid=unprivileged) == str(8 << 20)


def test_a_program_that_cannot_spill_gets_the_room_that_is_kept_for_spills(start_pool, monkeypatch):
    """One with dozens of arrays would otherwise have under 128 MiB."""
    stand_ins = start_pool(1)
    code = """
        arrays = []
        try:
            while True:
                arrays.append(np.ones(1 << 20, "u1"))
        except MemoryError:
            print(len(arrays))
    """
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    assert 140 < int(stand_ins.run(0, code)) < 256
    assert stand_ins.total("oom_kills") == 0


def test_a_bad_setting_is_turned_down(stand_ins, monkeypatch):
    monkeypatch.setenv("SALTPAN_SPILL", "yes")
    program = stand_ins.start(0, "")
    assert program.wait(60) == 1
    assert "set it to always" in program.stderr.read()


# Everything at once.

_ANY_CALLS = r"""
    static unsigned char due[48 * MIB / 4096];
    static long pages = 32 * MIB / 4096;
    static void check(void) {
        for (long nth = 0; nth < pages; nth++) EXPECT(spill[nth * 4096] == (char)due[nth] && spill[nth * 4096 + 4095] == (char)due[nth]);
    }
    int main(int count, char **words) {
        int harmless[] = {MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_DOFORK, MADV_MERGEABLE, MADV_HUGEPAGE,
            MADV_NOHUGEPAGE, MADV_DONTDUMP, MADV_COLD, MADV_PAGEOUT, 22, 23 /* MADV_POPULATE_* */, 25 /* MADV_COLLAPSE */};
        start(pages * 4096), srand(atoi(words[1]));
        for (int step = 1; step <= 300; step++) {
            long first = rand() % pages, some = 1 + rand() % (rand() % 2 ? 3 : 1500), kind = rand() % 8;
            if (some > pages - first) some = pages - first;
            volatile char *at = spill + first * 4096;
            if (kind == 0) advise(at, some * 4096, MADV_DONTNEED), memset(due + first, 0, some);
            if (kind == 1) advise(at, some * 4096, MADV_FREE);
            if (kind == 2 || kind == 3) bare(SYS_madvise, at, some * 4096, harmless[rand() % 13]);
            if (kind == 4) protect(at, some * 4096, PROT_READ);
            if (kind == 1 || kind > 4) {
                protect(at, some * 4096, PROT_READ | PROT_WRITE);
                memset(at, step, some * 4096), memset(due + first, step, some);
            }
            if (step % 70 == 0) evict(at);
            if (step % 40 == 0) EXPECT(status_of_child(check) == 0);
            if (step == 150) spill = realloc(spill, 48 * MIB), pages = sizeof due;
            if (step % 100 == 0) check();
        }
        EXPECT(reported == 0);
    }
"""


def test_no_advice_changes_what_a_spill_holds(run):
    run(_ANY_CALLS, 1)
