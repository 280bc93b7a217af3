"""Programs' own signal handlers and masks, beside views and spilled memory."""

# ruff: noqa: F811

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from standins import MIB, wait_until
from views.test_programs import finish, run_c  # noqa: F401 (a fixture)

pytestmark = pytest.mark.usefixtures("sparse_array")

OPEN_VIEW = r"""
    static volatile char *x;
    static void open_view(void) {
        saltpan_range range;
        saltpan_txn *txn;
        connect_without_privilege();
        x = view_of("a", &range, &txn);
    }
    /* Reads a block that is not in memory. */
    static int fault(void) {
        static long count;
        return x[++count * 40503 % 65536 << 20];
    }
"""


@pytest.fixture
def sparse_array(pool):
    pool.create("a", 65536 * MIB, "u1", mode=0o644)


@pytest.mark.parametrize("faults", ["signal", "user"], ids=["signal", "control"])
def test_a_handler_that_jumps_out_of_a_fault_spoils_no_stack(run_c, faults):
    """This is the usual way to give a loop a time limit."""
    source = r"""
        #include <setjmp.h>
        static sigjmp_buf timed_out;
        static void give_up(int signal) { siglongjmp(timed_out, 1); }
        __attribute__((noinline)) static long count_changes(void) {
            volatile long local[4096], changes = 0;
            for (int at = 0; at < 4096; at++) local[at] = 0x0707070707070707;
            for (int at = 0; at < 3; at++) usleep(1000);
            for (int at = 0; at < 4096; at++) changes += local[at] != 0x0707070707070707;
            return changes;
        }
        int main(void) {
            static long changes, round;
            open_view();
            signal(SIGALRM, give_up);
            for (; round < 200; round++) {
                if (!sigsetjmp(timed_out, 1))
                    for (ualarm(100 + round, 0);;) fault();
                changes += count_changes();
            }
            printf("%ld\n", changes + fault());
        }
    """
    assert run_c(OPEN_VIEW + source, seconds=60, SALTPAN_FAULTS=faults) == "0"


@pytest.mark.parametrize(
    "wait",
    [
        "sigsuspend(&others)",
        "pselect(0, NULL, NULL, NULL, NULL, &others)",
        "ppoll(NULL, 0, NULL, &others)",
        "epoll_pwait(epoll_create(1), &(struct epoll_event){0}, 1, -1, &others)",
        "epoll_pwait2(epoll_create(1), &(struct epoll_event){0}, 1, NULL, &others)",
    ],
    ids=lambda wait: wait.split("(")[0],
)
def test_a_handler_may_use_a_view_during_a_wait_for_its_signal_alone(run_c, wait):
    source = r"""
        #include <poll.h>
        #include <sys/epoll.h>
        static void report(int signal) { printf("%d\n", fault()); }
        int main(void) {
            sigset_t others;
            open_view();
            signal(SIGUSR1, report);
            sigfillset(&others);
            sigprocmask(SIG_BLOCK, &others, NULL);
            sigdelset(&others, SIGUSR1);
            raise(SIGUSR1);
            WAIT;
        }
    """
    assert run_c(OPEN_VIEW + source.replace("WAIT", wait), SALTPAN_FAULTS="signal") == "0"


def test_a_thread_may_use_a_view_if_the_program_started_with_all_signals_blocked(run_c):
    source = r"""
        #include <dlfcn.h>
        #include <sys/syscall.h>
        static void *report(void *unused) {
            while (!x) usleep(1000);
            printf("%d\n", fault());
        }
        int main(int count, char **words) {
            if (count == 1) {
                long (*unwrapped)(long, ...) = dlsym(dlopen("libc.so.6", RTLD_NOW), "syscall");
                long mask = -1;
                unwrapped(SYS_rt_sigprocmask, SIG_BLOCK, &mask, NULL, 8);
                unwrapped(SYS_rt_sigprocmask, SIG_BLOCK, NULL, &mask, 8);
                if (!(mask >> (SIGSEGV - 1) & 1)) return 1;
                execl(words[0], words[0], "again", NULL);
            }
            pthread_t thread;
            pthread_create(&thread, NULL, report, NULL);
            open_view();
            pthread_join(thread, NULL);
        }
    """
    assert run_c(OPEN_VIEW + source, SALTPAN_FAULTS="signal") == "0"


WITHOUT_EXEC = r"""
    __attribute__((constructor)) static void start_again(int count, char **words) {
        if (getenv("LD_PRELOAD") && !unsetenv("LD_PRELOAD")) execv(words[0], words);
    }
"""


def test_an_early_handler_that_blocks_all_signals_may_use_a_view_without_exec(run_c):
    source = r"""
        static void report(int signal) { printf("%d\n", fault()); }
        int main(void) {
            struct sigaction action = {.sa_handler = report};
            sigfillset(&action.sa_mask);
            sigaction(SIGUSR1, &action, NULL);
            open_view();
            raise(SIGUSR1);
        }
    """
    assert run_c(WITHOUT_EXEC + OPEN_VIEW + source, SALTPAN_FAULTS="signal") == "0"


def test_an_early_thread_that_blocks_all_signals_may_use_a_view_without_exec(run_c):
    source = r"""
        static void *report(void *unused) {
            while (!x) usleep(1000);
            printf("%d\n", fault());
        }
        int main(void) {
            sigset_t all;
            pthread_t thread;
            sigfillset(&all);
            pthread_sigmask(SIG_BLOCK, &all, NULL);
            pthread_create(&thread, NULL, report, NULL);
            open_view();
            pthread_join(thread, NULL);
        }
    """
    assert run_c(WITHOUT_EXEC + OPEN_VIEW + source, SALTPAN_FAULTS="signal") == "0"


@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "control"])
def test_an_early_python_thread_that_blocks_all_signals_may_use_a_view(
    stand_ins, monkeypatch, preload
):
    """Python loads the library at run time, so nothing stands before the C library's function."""
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    code = """
        import concurrent.futures, signal
        thread = concurrent.futures.ThreadPoolExecutor(1)
        thread.submit(signal.pthread_sigmask, signal.SIG_BLOCK, signal.valid_signals()).result()
        with pool.open("a").read() as x:
            print(thread.submit(x.item, 1 << 34).result())
    """
    assert finish(stand_ins.start(0, code, preload=preload)) == "0"


def test_an_early_thread_that_waits_for_all_signals_may_use_a_view(stand_ins, monkeypatch):
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    code = """
        import concurrent.futures, pathlib, signal, threading, time
        thread, every = concurrent.futures.ThreadPoolExecutor(1), signal.valid_signals()
        own = thread.submit(threading.current_thread).result()
        status = pathlib.Path(f"/proc/self/task/{own.native_id}/status")
        def mask():
            return int(status.read_text().split("SigBlk:")[1].split()[0], 16)
        thread.submit(signal.pthread_sigmask, signal.SIG_BLOCK, every).result()
        waiting = thread.submit(signal.sigwait, every)
        while mask() >> (signal.SIGSEGV - 1) & 1:
            time.sleep(0.01)
        with pool.open("a").read() as x:
            signal.pthread_kill(own.ident, signal.SIGUSR1)
            print(waiting.result().name, thread.submit(x.item, 1 << 34).result())
    """
    assert finish(stand_ins.start(0, code, preload=False)) == "SIGUSR1 0"


_WAITING_THREAD = """
    import concurrent.futures, ctypes, os, pathlib, signal, threading, time
    libc, every = ctypes.CDLL(None), ctypes.create_string_buffer(b"\\xff" * 128)
    sys.argv[1] == "memset" or libc.sigfillset(every)
    sys.argv[1] == "setuid" and os.setuid(65534)
    thread, got = concurrent.futures.ThreadPoolExecutor(1), ctypes.c_int()
    own = thread.submit(threading.current_thread).result()
    status = pathlib.Path(f"/proc/self/task/{own.native_id}/status")
    thread.submit(libc.pthread_sigmask, int(signal.SIG_BLOCK), every, None).result()
    waiting = thread.submit(libc.sigwait, every, ctypes.byref(got))
    while int(status.read_text().split("SigBlk:")[1].split()[0], 16) >> (signal.SIGSEGV - 1) & 1:
        time.sleep(0.01)
    with pool.open("a").read() as x:
        time.sleep(0.2)
        signal.pthread_kill(own.ident, signal.SIGUSR1)
        waiting.result()
        print(got.value if sys.argv[2] == "signal" else thread.submit(x.item, 1 << 34).result())
"""


def test_a_thread_that_waits_for_every_bit_gets_no_signal_of_the_library(stand_ins, monkeypatch):
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    assert finish(stand_ins.start(0, _WAITING_THREAD, "memset", "signal", preload=False)) == "10"


@pytest.mark.open_bug("PRG3")
@pytest.mark.usefixtures("second_user")
@pytest.mark.parametrize("case", ["memset", "setuid", "control"])
def test_any_early_thread_in_sigwait_may_use_a_view(stand_ins, monkeypatch, case):
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    assert finish(stand_ins.start(0, _WAITING_THREAD, case, "view", preload=False)) == "0"


def test_an_early_timer_may_use_a_view_and_all_threads_still_change_user(run_c):
    source = r"""
        static void report(union sigval unused) { exit(!printf("%d\n", fault())); }
        int main(void) {
            timer_t timer;
            struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = report};
            timer_create(CLOCK_MONOTONIC, &event, &timer);
            open_view();
            if (setuid(getuid())) return 1;
            timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL);
            for (;;) pause();
        }
    """
    assert run_c(WITHOUT_EXEC + OPEN_VIEW + source, SALTPAN_FAULTS="signal") == "0"


@pytest.mark.open_bug("CL24")
@pytest.mark.parametrize("faults", ["signal", "user"], ids=["signal", "control"])
def test_a_context_that_blocks_all_signals_may_use_a_view(run_c, faults):
    source = r"""
        #include <ucontext.h>
        int main(void) {
            static volatile int has_switched;
            ucontext_t context;
            open_view();
            getcontext(&context);
            if (!has_switched++) sigfillset(&context.uc_sigmask), setcontext(&context);
            printf("%d\n", fault());
        }
    """
    assert run_c(OPEN_VIEW + source, SALTPAN_FAULTS=faults) == "0"


def test_a_timers_thread_may_use_a_view(run_c):
    """The C library starts it with all signals blocked."""
    source = r"""
        static void report(union sigval unused) { exit(!printf("%d\n", fault())); }
        int main(void) {
            timer_t timer;
            struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = report};
            open_view();
            timer_create(CLOCK_MONOTONIC, &event, &timer);
            timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL);
            pause();
        }
    """
    assert run_c(OPEN_VIEW + source, SALTPAN_FAULTS="signal") == "0"


@pytest.mark.parametrize("start", ["", WITHOUT_EXEC], ids=["exec", "without exec"])
def test_each_timer_calls_its_own_function_with_its_own_value(run_c, start):
    source = r"""
        static _Atomic long sum, calls;
        static void add(union sigval it) { sum += it.sival_int + fault(), calls++; }
        static void scale(union sigval it) { sum += 1000 * it.sival_int, calls++, pthread_exit(0); }
        int main(void) {
            open_view();
            for (int nth = 0; nth < 200; nth++) {
                timer_t timer;
                struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_value = {nth}};
                event.sigev_notify_function = nth % 2 ? scale : add;
                timer_create(CLOCK_MONOTONIC, &event, &timer);
                timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL);
                while (calls <= nth) usleep(99);
                timer_delete(timer);
            }
            printf("%ld\n", sum);
        }
    """
    assert run_c(start + OPEN_VIEW + source, seconds=60, SALTPAN_FAULTS="signal") == "10009900"


@pytest.mark.parametrize(
    "block",
    [
        "pthread_attr_setsigmask_np(&attributes, &all)",
        "syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, NULL, 8)",
    ],
    ids=lambda block: block.split("(")[0],
)
def test_a_thread_may_use_a_view_however_it_was_given_its_mask(run_c, block):
    source = r"""
        #include <sys/syscall.h>
        static void *report(void *unused) { printf("%d\n", fault()); }
        int main(void) {
            sigset_t all;
            pthread_t thread;
            pthread_attr_t attributes;
            open_view();
            sigfillset(&all);
            pthread_attr_init(&attributes);
            BLOCK_ALL;
            pthread_create(&thread, &attributes, report, NULL);
            pthread_join(thread, NULL);
        }
    """
    assert run_c(OPEN_VIEW + source.replace("BLOCK_ALL", block), SALTPAN_FAULTS="signal") == "0"


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="it steps through x86-64 code")
def test_a_handler_may_read_a_view_at_any_moment_of_a_large_free(run_c):
    """It comes at every few instructions of the client's, and outlasts a tick of the connection."""
    source = r"""
        #include <dlfcn.h>
        static char *code, *end_of_code;
        static void report(int signal) { usleep(300000), fault(); }
        static void step(int signal, siginfo_t *info, ucontext_t *context) {
            static int steps;
            char *at = (char *)context->uc_mcontext.gregs[REG_RIP];
            if (at >= code && at < end_of_code && ++steps % 40 == 0) raise(SIGUSR1);
        }
        int main(void) {
            struct dl_find_object client;
            struct sigaction action = {.sa_sigaction = step, .sa_flags = SA_SIGINFO};
            sigaddset(&action.sa_mask, SIGUSR1);
            open_view();
            _dl_find_object(dlsym(RTLD_DEFAULT, "saltpan_connect"), &client);
            code = client.dlfo_map_start, end_of_code = client.dlfo_map_end;
            signal(SIGUSR1, report);
            sigaction(SIGTRAP, &action, NULL);
            void *volatile buffer = malloc(8 << 20);
            asm volatile("pushf; orq $0x100, (%%rsp); popf" ::: "memory");
            free(buffer);
            asm volatile("pushf; andq $~0x100, (%%rsp); popf" ::: "memory");
            puts("done");
        }
    """
    assert run_c(OPEN_VIEW + source, seconds=60) == "done"


def test_a_handler_may_read_a_view_while_its_thread_is_in_malloc(run_c):
    """The pager must not need the lock of the allocator's arena, which that thread has."""
    source = r"""
        static volatile long ticks;
        static void tick(int signal) { ticks += 1 + fault(), ualarm(100, 0); }
        int main(void) {
            open_view();
            signal(SIGALRM, tick);
            for (tick(0); ticks < 100;) {
                void *volatile buffer = malloc(5000);
                free(buffer);
            }
            signal(SIGALRM, SIG_IGN);
            puts("done");
        }
    """
    assert run_c(OPEN_VIEW + source, seconds=5, MALLOC_ARENA_MAX="1") == "done"


@pytest.mark.parametrize("faults", ["userfaultfd", "user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
def test_a_handler_may_sweep_a_large_spill_while_malloc_is_locked(run_c, faults):
    """`malloc_stats` writes with the arena locked. The sweep is large enough to evict."""
    source = r"""
        #include <malloc.h>
        static volatile long *spill, wrong;
        static void sweep(int signal) {
            static int sweeps;
            for (; sweeps < 2; sweeps++)
                for (long at = 0; at < 40 << 20; at += 512) wrong += spill[at]++ != sweeps;
            wrong += fault();
        }
        static ssize_t interrupt(void *unused, const char *text, size_t bytes) {
            return raise(SIGUSR1), bytes;
        }
        int main(void) {
            saltpan_range range;
            saltpan_txn *txn;
            if (strcmp(getenv("SALTPAN_FAULTS"), "userfaultfd")) connect_without_privilege();
            else CHECK(saltpan_connect(&pool));
            x = view_of("a", &range, &txn);
            spill = calloc(40 << 20, sizeof *spill);
            signal(SIGUSR1, sweep);
            stderr = fopencookie(NULL, "w", (cookie_io_functions_t){.write = interrupt});
            setvbuf(stderr, NULL, _IONBF, 0);
            malloc_stats();
            printf("%ld %ld\n", wrong, spill[0]);
        }
    """
    env = {"MALLOC_ARENA_MAX": "1", "SALTPAN_FAULTS": faults}
    assert run_c(OPEN_VIEW + source, seconds=90, **env) == "0 2"


IN_A_CHILD = r"""
    static void work(char **words);
    int main(int count, char **words) {
        int status;
        if (fork() == 0) work(words), _exit(0);
        wait(&status);
        printf("%d\n", WTERMSIG(status));
    }
"""


@pytest.mark.parametrize("faults", ["signal", "user"], ids=["signal", "control"])
def test_a_crash_in_a_crash_handler_ends_the_program(run_c, faults):
    source = r"""
        static void report(int signal) {
            volatile char local[3000];
            local[0] = write(1, "crashed ", 8);
            *(volatile int *)8 = 1;
        }
        static void work(char **words) {
            struct sigaction action = {.sa_handler = report, .sa_flags = SA_ONSTACK};
            open_view();
            sigaltstack(&(stack_t){.ss_sp = malloc(65536), .ss_size = 65536}, NULL);
            sigaction(SIGSEGV, &action, NULL);
            *(volatile int *)8 = 1;
        }
    """
    assert run_c(OPEN_VIEW + IN_A_CHILD + source, SALTPAN_FAULTS=faults) == "crashed 11"


def test_a_program_may_recover_from_its_own_crashes_again_and_again(run_c):
    source = r"""
        #include <setjmp.h>
        static sigjmp_buf probe;
        static void recover(int signal) { fault(), siglongjmp(probe, 1); }
        int main(void) {
            static int crashes;
            struct sigaction action = {.sa_handler = recover, .sa_flags = SA_ONSTACK};
            open_view();
            sigaltstack(&(stack_t){.ss_sp = malloc(65536), .ss_size = 65536}, NULL);
            sigaction(SIGSEGV, &action, NULL);
            if (!sigsetjmp(probe, 1) || ++crashes < 100) *(volatile int *)8 = 1;
            printf("%d\n", crashes);
        }
    """
    assert run_c(OPEN_VIEW + source, SALTPAN_FAULTS="signal") == "100"


def test_sigterm_ends_a_call_that_is_in_a_fault_on_a_frozen_node(
    run_c, stand_ins, pool, public_dir
):
    pool.create("b", 64 * MIB, "u1", mode=0o666)
    source = r"""
        static void *end_soon(void *unused) { usleep(500000), kill(getpid(), SIGTERM); }
        static void work(char **words) {
            saltpan_array *array;
            saltpan_txn *txn;
            sigset_t all, own;
            open_view();
            CHECK(saltpan_open(pool, "b", &array));
            saltpan_range range = saltpan_write(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            for (truncate(words[1], 0); !access(words[1], F_OK);) usleep(10000);
            sigfillset(&all);
            pthread_sigmask(SIG_BLOCK, &all, &own);
            pthread_create(&(pthread_t){0}, NULL, end_soon, NULL);
            pthread_sigmask(SIG_SETMASK, &own, NULL);
            saltpan_copy_in(txn, 0, 0, x + (1L << 34), 1 << 20);
            pause();
        }
    """
    flag = public_dir / "flag"
    flag.write_text("starting")
    flag.chmod(0o666)
    with ThreadPoolExecutor() as threads:
        printed = threads.submit(run_c, OPEN_VIEW + IN_A_CHILD + source, flag)
        wait_until(lambda: printed.done() or not flag.read_text(), "the view is open")
        stand_ins.signal(signal.SIGSTOP, 0)
        try:
            flag.unlink()
            assert printed.result() == "15"
        finally:
            stand_ins.signal(signal.SIGCONT, 0)
