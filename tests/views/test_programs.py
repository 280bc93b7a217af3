"""What ordinary programs meet on views and spilled memory. Each test asserts a promise.

A case whose id is `control` differs from its neighbours only in the cause, and passes.
"""

import ctypes
import os
import signal
import subprocess
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from standins import COMMAND, MIB, noise

C_PRELUDE = r"""
#define _GNU_SOURCE
#include <aio.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <saltpan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(call) if (call) { fprintf(stderr, "%s\n", saltpan_last_error()); exit(1); }
static saltpan_pool *pool;

static void connect_without_privilege(void) {
    if (geteuid() == 0 && (setgid(65534) || setuid(65534))) exit(1);
    prctl(PR_SET_DUMPABLE, 1);
    setvbuf(stdout, NULL, _IONBF, 0);
    CHECK(saltpan_connect(&pool));
}

static void *view_of(const char *name, saltpan_range *range, saltpan_txn **txn) {
    saltpan_array *array;
    void *data;
    CHECK(saltpan_open(pool, name, &array));
    *range = saltpan_read(array, 0, SALTPAN_END);
    CHECK(saltpan_begin(pool, range, 1, NULL, txn));
    CHECK(saltpan_view(*txn, 0, &data, NULL));
    return data;
}
"""


def finish(program, seconds=60):
    """What a program printed, if it succeeds in time."""
    try:
        program.wait(seconds)
    except subprocess.TimeoutExpired:
        os.killpg(program.pid, signal.SIGKILL)
        program.wait()
        pytest.fail(f"it hung for {seconds} s:\n{program.stdout.read()}\n{program.stderr.read()}")
    printed, errors = program.stdout.read(), program.stderr.read()
    errors = errors if len(errors) < 900 else f"{errors[:400]}\n...\n{errors[-400:]}"
    assert program.returncode == 0, f"it ended with {program.returncode}:\n{printed}\n{errors}"
    return printed.strip()


@pytest.fixture
def run_c(stand_ins, public_dir):
    """Compiles a C program, and runs it under `saltpan exec` on node 0."""

    def run(source, *args, seconds=20, options=(), **env):
        program = public_dir / "program"
        program.with_suffix(".c").write_text(C_PRELUDE + textwrap.dedent(source))
        flags = [*stand_ins.command("flags").stdout.split(), *options]
        build = ["cc", "-O1", "-w", program.with_suffix(".c"), *flags, "-pthread", "-o", program]
        subprocess.run(build, check=True)
        with subprocess.Popen(
            [COMMAND, "exec", "--node", "0", "--", program, *map(str, args)],
            env=stand_ins.env | env,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        ) as running:
            return finish(running, seconds)

    return run


# Fork.


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
def test_a_forked_child_sees_what_another_thread_stored_before_the_fork(run_c, heap):
    """Spills are copied some time before the fork, and ordinary memory at it. So the child finds
    zeros in records that the counter beside them says were written."""
    source = r"""
        static volatile long *records, written;
        static void *keep_records(void *unused) {
            for (long at = 0; at < 1 << 20; at++) {
                records[at] = at + 1;
                written = at + 1;
                for (volatile int spin = 0; spin < 5000; spin++) {}
            }
            return NULL;
        }
        int main(void) {
            connect_without_privilege();
            records = calloc(1 << 20, sizeof *records);
            pthread_t thread;
            pthread_create(&thread, NULL, keep_records, NULL);
            for (int forks = 0; forks < 10; forks++) {
                usleep(50000);
                if (fork() == 0) {
                    long wrong = 0;
                    for (long at = 0; at < written; at++) wrong += records[at] != at + 1;
                    printf("%ld\n", wrong);
                    _exit(0);
                }
                wait(NULL);
            }
            _exit(0);
        }
    """
    assert run_c(source, SALTPAN_HEAP=heap).split() == ["0"] * 10


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
def test_a_forked_child_has_what_another_thread_allocated_before_the_fork(run_c, heap):
    """A spill that is made while a fork is being prepared is fenced off in the child, with no
    warning, and the child dies of SIGSEGV when it touches it."""
    source = r"""
        static char *volatile newest;
        static void *allocate(void *unused) {
            for (;;) {
                char *old = newest;
                newest = calloc(1, 2 << 20);
                free(old);
            }
        }
        int main(void) {
            connect_without_privilege();
            newest = calloc(1, 2 << 20);
            pthread_t thread;
            pthread_create(&thread, NULL, allocate, NULL);
            for (int forks = 0, status; forks < 20; forks++) {
                usleep(20000);
                if (fork() == 0) _exit(newest[4096]);
                wait(&status);
                printf("%d\n", status);
            }
            _exit(0);
        }
    """
    assert run_c(source, SALTPAN_HEAP=heap).split() == ["0"] * 20


def test_a_forked_child_has_what_another_thread_is_allocating_and_filling(run_c):
    """A new small spill is pinned for a moment, which must not let its stores past the fork."""
    source = r"""
        static long *volatile newest;
        static void *allocate(void *unused) {
            for (long turn = 1;; turn++) {
                long *old = newest, *new = malloc(1 << 20);
                new[9] = new[99999] = turn;
                newest = new;
                free(old);
            }
        }
        int main(void) {
            connect_without_privilege();
            dup2(1, 2);
            pthread_t thread;
            pthread_create(&thread, NULL, allocate, NULL);
            while (!newest) {}
            for (int forks = 0, status; forks < 200; forks++) {
                if (fork() == 0) _exit(newest[9] == 0 || newest[9] != newest[99999]);
                wait(&status);
                printf("%d\n", status);
            }
            _exit(0);
        }
    """
    assert run_c(source, seconds=90, SALTPAN_HEAP="0").split() == ["0"] * 200


RECORDS = r"""
    static volatile long *records, written, stride;
    static pthread_mutex_t guard = PTHREAD_MUTEX_INITIALIZER;
    static void lock(void) { pthread_mutex_lock(&guard); }
    static void unlock(void) { pthread_mutex_unlock(&guard); }
    static void *keep_records(void *unused) {
        for (long at = 0;; at++) {
            lock();
            records[at % 4096 * stride] = at + 1;
            for (volatile int spin = 0; spin < 5000; spin++) {}
            written = records[at % 4096 * stride];
            unlock();
            usleep(1);
        }
    }
    static void fork_beside_records(int forks) {
        pthread_t thread;
        pthread_create(&thread, NULL, keep_records, NULL);
        while (written == 0) {}
        for (int status; forks--;) {
            usleep(30000);
            if (fork() == 0) {
                /* The next record may be there too, but not the one after it. */
                long last = records[(written - 1) % 4096 * stride];
                _exit(last != written || records[(written + 1) % 4096 * stride] > written);
            }
            wait(&status);
            puts(status == 0 ? "right" : WIFSIGNALED(status) ? "stopped" : "wrong");
        }
        _exit(0);
    }
"""


@pytest.mark.parametrize("faults", ["userfaultfd", "user", "signal"])
@pytest.mark.parametrize("stride", [1, 1 << 14], ids=["blocks", "pieces"])
@pytest.mark.usefixtures("spills_by_signal")
def test_a_fork_may_wait_for_a_lock_under_which_spilled_memory_is_written(run_c, faults, stride):
    """The program's handlers are older than its connection, and a signal handler stores too."""
    source = r"""
        static void tick(int signal) { records[4096 * stride]++; }
        int main(int count, char **arguments) {
            pthread_atfork(lock, unlock, unlock);
            if (strcmp(getenv("SALTPAN_FAULTS"), "userfaultfd")) connect_without_privilege();
            else CHECK(saltpan_connect(&pool));
            setvbuf(stdout, NULL, _IONBF, 0);
            stride = atol(arguments[1]);
            records = calloc(4096 * stride + (1 << 20), sizeof *records);
            signal(SIGALRM, tick);
            ualarm(5000, 5000);
            fork_beside_records(10);
        }
    """
    printed = run_c(RECORDS + source, stride, seconds=60, SALTPAN_HEAP="0", SALTPAN_FAULTS=faults)
    assert printed.split() == ["right"] * 10


@pytest.mark.parametrize("stride", [1, 1 << 14], ids=["blocks", "pieces"])
@pytest.mark.parametrize("faults", ["user", "signal"])
def test_a_forked_child_sees_a_view_that_another_thread_is_writing(run_c, pool, faults, stride):
    pool.create("a", 1 << 26, "i8", mode=0o666)
    source = r"""
        int main(int count, char **arguments) {
            connect_without_privilege();
            saltpan_array *array;
            saltpan_txn *txn;
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_update(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, (void **)&records, NULL));
            stride = atol(arguments[1]);
            fork_beside_records(10);
        }
    """
    printed = run_c(RECORDS + source, stride, seconds=60, SALTPAN_FAULTS=faults)
    assert printed.split() == ["right"] * 10


# Adds a handler that is older even than the preloaded library's, as any is without `saltpan exec`.
PAST_THE_LIBRARY = r"""
    #include <dlfcn.h>
    #define OF(version) dlvsym(RTLD_DEFAULT, "__register_atfork", "GLIBC_" version)
    #define pthread_atfork(...) ((int (*)())(OF("2.3.2") ?: OF("2.17")))(__VA_ARGS__, NULL)
"""


def test_a_fork_that_cannot_make_stores_wait_gives_no_wrong_values(run_c):
    """This handler is older than the library's, so it runs while stores wait. It waits for one."""
    source = r"""
        static void await_records(void) { for (long old = written; written < old + 3;) usleep(99); }
        static void add_handler(void) { pthread_atfork(await_records, NULL, NULL); }
        __attribute__((section(".preinit_array"), used)) static void *early = add_handler;
        int main(void) {
            connect_without_privilege();
            records = calloc(1 << 20, sizeof *records);
            stride = 1;
            fork_beside_records(1);
        }
    """
    assert run_c(PAST_THE_LIBRARY + RECORDS + source, seconds=60, SALTPAN_HEAP="0") == "stopped"
    assert run_c(RECORDS + source, seconds=60, SALTPAN_HEAP="0") == "right"


@pytest.mark.open_bug("CL26", raises=AssertionError)
def test_a_child_has_what_was_spilled_while_the_oldest_fork_handler_waited(run_c):
    source = r"""
        static volatile int is_asked;
        static char *volatile allocated;
        static void await_thread(void) { for (is_asked = 1; !allocated;) usleep(99); }
        static void add_handler(void) { pthread_atfork(await_thread, NULL, NULL); }
        __attribute__((section(".preinit_array"), used)) static void *early = add_handler;
        static void *allocate(void *unused) {
            while (!is_asked) usleep(99);
            return allocated = memset(malloc(2 << 20), 7, 2 << 20);
        }
        int main(void) {
            connect_without_privilege();
            pthread_create(&(pthread_t){0}, NULL, allocate, NULL);
            if (fork() == 0) _exit(!printf("%d", allocated[1 << 20]));
            wait(NULL);
        }
    """
    assert run_c(PAST_THE_LIBRARY + source, seconds=60, SALTPAN_HEAP="0") == "7"


def test_an_older_fork_handler_may_wait_for_a_thread_that_allocates(run_c):
    """A large allocation waits for the fork, with no limit, and the handler for the allocation."""
    source = r"""
        static volatile int is_asked;
        static void *volatile allocated;
        static void await_thread(void) { for (is_asked = 1; !allocated;) usleep(99); }
        static void add_handler(void) { pthread_atfork(await_thread, NULL, NULL); }
        __attribute__((section(".preinit_array"), used)) static void *early = add_handler;
        static void *allocate(void *unused) {
            while (!is_asked) usleep(99);
            return allocated = malloc(2 << 20);
        }
        int main(void) {
            connect_without_privilege();
            pthread_t thread;
            pthread_create(&thread, NULL, allocate, NULL);
            if (fork() == 0) _exit(0);
            puts("forked");
        }
    """
    assert run_c(source, seconds=8, SALTPAN_HEAP="0") == "forked"
    assert run_c(PAST_THE_LIBRARY + source, seconds=60, SALTPAN_HEAP="0") == "forked"


@pytest.mark.parametrize("is_written", [1, 0], ids=["written", "left_alone"])
def test_a_fork_beside_pinned_bytes_gives_no_wrong_values(run_c, is_written):
    """Stores to them cannot be made to wait. Here they are pinned for a thread that sleeps."""
    source = r"""
        #include <semaphore.h>
        static void *sleep_on(void *semaphore) { for (;;) sem_wait(semaphore); }
        int main(int count, char **arguments) {
            connect_without_privilege();
            long *all = calloc(1 << 20, sizeof *all);
            pthread_t thread;
            sem_init((sem_t *)all, 0, 0);
            pthread_create(&thread, NULL, sleep_on, all);
            records = all + (atoi(arguments[1]) ? 64 : 1 << 19);
            stride = 1;
            fork_beside_records(10);
        }
    """
    printed = run_c(RECORDS + source, is_written, seconds=60, SALTPAN_HEAP="0").split()
    assert len(printed) == 10
    assert set(printed) <= ({"right", "stopped"} if is_written else {"right"})


@pytest.mark.parametrize("tidy", ["pass", "del y, row"], ids=["view_kept", "control"])
def test_a_failed_write_does_not_cost_forked_workers_the_other_views(
    start_pool, unprivileged, tidy
):
    """While the view of a transaction that ran out of room is still referenced, every fork fences
    off all views and spills of the connection. The workers die, and `multiprocessing` hangs."""
    stand_ins = start_pool(1, "--flash", "256MiB")
    code = f"""
        import multiprocessing
        good = pool.create("good", (16, 1 << 17), "f8")
        good[:] = 1
        try:
            with pool.create("too-large", (400, 1 << 17), "f8").write() as y:
                for row in y:
                    row[:] = np.random.random(len(row))
        except saltpan.NoSpace:
            print("no space")
        {tidy}
        def total(at):
            return x[at].sum()
        with good.read() as x, multiprocessing.get_context("fork").Pool(2) as workers:
            print(int(sum(workers.map(total, range(16)))))
    """
    printed = finish(stand_ins.start(0, code, uid=unprivileged), 40)
    assert printed.splitlines() == ["no space", str(16 << 17)]


# A transaction that cannot commit.

WRITE_TWICE = """
    array = pool.create("a", (300, 1 << 17), "f8")
    try:
        with array.write() as y:
            for row in y:
                row[:] = np.random.random(len(row))
            print("written")
            input()
            {again}
        print("committed")
    except saltpan.Refused as error:
        print(type(error).__name__)
"""


@pytest.mark.parametrize("again", ["y *= 2", "pass"], ids=["second_pass", "control"])
def test_a_writer_that_runs_out_of_room_gets_no_space(start_pool, unprivileged, again):
    """The pager throws away the blocks that the node turns down, and the program dies of SIGBUS
    when it comes back to one. Nothing was lost, and `except NoSpace` never runs."""
    stand_ins = start_pool(1, "--flash", "256MiB")
    program = stand_ins.start(0, WRITE_TWICE.format(again=again), uid=unprivileged)
    assert program.hear() == "written"
    program.tell()
    assert finish(program) == "NoSpace"


@pytest.mark.parametrize("again", ["y *= 2", "pass"], ids=["second_pass", "control"])
def test_a_writer_whose_node_was_paused_gets_refused(start_pool, unprivileged, again):
    """The node loses its lease, and the open transaction's extents are collected. The program dies
    of SIGBUS half a minute after it comes back to its own writes, and cannot run it again."""
    stand_ins = start_pool(5)
    program = stand_ins.start(0, WRITE_TWICE.format(again=again), uid=unprivileged)
    assert program.hear() == "written"
    stand_ins.signal(signal.SIGSTOP, 0)
    time.sleep(6)
    stand_ins.signal(signal.SIGCONT, 0)
    time.sleep(20)
    program.tell()
    assert finish(program, 90) in ("Refused", "committed")


@pytest.fixture
def at_one_gigabit(start_pool, second_user):
    """Three healthy nodes of 4 GiB, which share 1 Gbit/s in a network namespace of their own."""

    def start():  # Only this thread and its children enter the namespace.
        assert ctypes.CDLL(None).unshare(0x40000000) == 0
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        limit = "tc qdisc add dev lo root tbf rate 1gbit burst 1mb latency 50ms"
        subprocess.run(limit.split(), check=True)
        return start_pool(3, memory="4GiB")

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(start).result()


STEPS = """
    fields = [pool.create(name, (400, 1 << 17), "f8") for name in "uv"]
    def run(steps):
        try:
            with pool.transaction(*[field.write() for field in fields]) as views:
                for step in range(steps):
                    for view in views:
                        for row in view:
                            row += np.random.random(len(row))
        except (saltpan.Refused, saltpan.Unavailable) as error:
            return repr(error)
        return "committed"
"""


@pytest.mark.parametrize("steps", [3, 1], ids=["three_passes", "control"])
def test_a_transaction_that_goes_over_its_views_again_commits_on_a_healthy_pool(
    at_one_gigabit, second_user, steps
):
    """Views that the program comes back to keep up to 512 MiB each, all of it unsent until the end
    call. If that takes over 8 s to send, the commit fails, and so does every new attempt."""
    code = f"""{STEPS}
    for attempt in range(3):
        print(outcome := run({steps}))
        if outcome == "committed":
            break
        time.sleep(5)
    """
    outcomes = finish(at_one_gigabit.start(0, code, uid=second_user), 240).splitlines()
    assert outcomes[-1] == "committed", outcomes


@pytest.mark.parametrize("pause", [0, 3], ids=["at_once", "control"])
def test_a_transaction_may_be_run_again_as_soon_as_its_end_call_has_failed(
    start_pool, unprivileged, pause
):
    """An end call whose stores failed returns before the locks are freed. The next begin of the
    same range may find them held by its own thread, and raise `Deadlock`."""
    stand_ins = start_pool(3, "--flash", "128MiB", memory="1GiB")
    code = f"""
        from concurrent.futures import ThreadPoolExecutor
        def run(name):
            array = pool.create(str(name), (20, 1 << 17), "f8")
            for attempt in range({2 if pause else 8}):
                try:
                    with array.write() as y:
                        for row in y:
                            row[:] = np.random.random(len(row))
                except (saltpan.Refused, saltpan.Unavailable):
                    time.sleep({pause})
                with array.update(0):
                    pass
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(run, range(16)))
        print("done")
    """
    assert finish(stand_ins.start(0, code, uid=unprivileged), 180) == "done"


def test_a_range_is_free_once_an_end_call_has_run_out_of_time(at_one_gigabit, second_user):
    """The same without a race: the node's abort first waits for the stores under way."""
    code = f"""{STEPS}
    run(3)
    with fields[0].update(0):
        print("free")
    """
    assert finish(at_one_gigabit.start(0, code, uid=second_user), 120) == "free"


# Flash.


@pytest.mark.parametrize("step", [512, 0], ids=["shrinking", "control"])
@pytest.mark.parametrize("what", ["temporary", "view"])
def test_200_mib_that_are_rewritten_in_place_fit_in_2_gib_of_flash(
    start_pool, unprivileged, what, step
):
    """Each pass leaves one page of each row in the extents of the pass before, so none is freed.
    After five passes they take 900 MiB, and the program dies of SIGBUS."""
    stand_ins = start_pool(1, "--flash", "2GiB")
    code = f"""
        import contextlib
        shape = 400, 1 << 16
        if {what == "view"}:
            scope = pool.create("matrix", shape, "f8").write()
        else:
            scope = contextlib.nullcontext(np.empty(shape))
        with scope as matrix:
            for row in matrix:
                row[:] = np.random.random(len(row))
            for done in range(14):  # As in Gaussian elimination.
                for row in matrix:
                    row[done * {step} :] *= 1.001
        print("done")
    """
    assert finish(stand_ins.start(0, code, uid=unprivileged), 120) == "done"


# Memory.


@pytest.mark.parametrize("written", [np.s_[:, 1:], np.s_[:]], ids=["tile", "control"])
def test_a_read_with_a_step_gets_nobody_killed(start_pool, unprivileged, written):
    """For bytes that were written as a tile, the node lists every selected element of each block in
    32 bytes. One thread's `array[:, ::2]` gets the program or the node killed for memory."""
    stand_ins = start_pool(3)
    stand_ins.connect(1).create("a", (16, 4 << 20), "u1", mode=0o644)[written] = 1
    code = """
        for _ in range(3):
            total = pool.open("a")[:, 1::2].sum()
            with pool.open("a").read(np.s_[:, 2::2]) as x:
                total += x.sum()
        print(total)
    """
    assert int(finish(stand_ins.start(0, code, uid=unprivileged))) == 16 * ((4 << 20) - 1)
    assert all(node["pid"] for node in stand_ins.status()["nodes"])


@pytest.mark.parametrize("kept", [1, 0], ids=["one_old_array_kept", "control"])
def test_arrays_made_after_the_nodes_restart_work(start_pool, unprivileged, all_spilled, kept):
    """New small spills are carved from a shared view of the dead node, for as long as one old array
    lies in it. Making a new array then kills the program, though it touches no old one."""
    stand_ins = start_pool(1)
    code = f"""
        old = [np.ones(1 << 18) for _ in range(150)]
        print("made")
        input()
        del old[: len(old) - {kept}]
        new = [np.ones(1 << 18) for _ in range(150)]
        print(int(sum(array.sum() for array in new)))
    """
    program = stand_ins.start(0, code, uid=unprivileged)
    assert program.hear() == "made"
    stand_ins.kill(0)
    stand_ins.up()
    program.tell()
    assert int(finish(program)) == 150 << 18


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
def test_a_program_may_drop_pages_of_what_it_has_allocated(run_c, heap):
    """After `MADV_DONTNEED` the pager believes that the page is still there, and wakes the thread
    without filling it. The thread faults again, for ever."""
    source = r"""
        int main(void) {
            connect_without_privilege();
            volatile char *buffer = aligned_alloc(4096, 64 << 20);
            buffer[40 << 20] = 1;
            int has_failed = madvise((char *)buffer + (40 << 20), 4096, MADV_DONTNEED);
            printf("%d\n", buffer[40 << 20] == (has_failed != 0));
        }
    """
    assert run_c(source, SALTPAN_HEAP=heap) == "1"


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
def test_dropped_pages_of_a_spill_read_as_zeros_and_the_others_are_kept(run_c, faults):
    source = r"""
        int main(void) {
            connect_without_privilege();
            char *buffer = aligned_alloc(4096, 16 << 20);
            memset(buffer, 1, 16 << 20);
            if (madvise(buffer + 4096, (3 << 20) - 1, MADV_DONTNEED)) return 1;
            long wrong = 0;
            for (long at = 0; at < 16 << 20; at++)
                wrong += ((volatile char *)buffer)[at] != (at < 4096 || at >= 4096 + (3 << 20));
            printf("%ld\n", wrong);
        }
    """
    assert run_c(source, SALTPAN_HEAP="0", SALTPAN_FAULTS=faults) == "0"


def test_a_page_that_is_dropped_behind_the_librarys_back_is_no_hang(stand_ins, unprivileged):
    code = """
        import ctypes
        array = np.zeros(400 << 20, "u1")
        array[40 << 20] = 1
        page = ctypes.c_void_p(array[40 << 20 :].ctypes.data)
        assert ctypes.CDLL(None).madvise(page, ctypes.c_size_t(4096), 4) == 0
        print(array[40 << 20])
    """
    program = stand_ins.start(0, code, uid=unprivileged, preload=False)
    assert finish(program, 30) == "0"


def test_a_block_that_is_dropped_behind_the_librarys_back_keeps_no_old_bytes(run_c):
    source = r"""
        #include <sys/syscall.h>
        int main(void) {
            connect_without_privilege();
            char *buffer = aligned_alloc(4096, 4 << 20);
            memset(buffer, 1, 4 << 20);
            int has_failed = syscall(SYS_madvise, buffer, 4096, MADV_DONTNEED) != 0;
            printf("%d\n", *(volatile char *)buffer == has_failed);
        }
    """
    assert run_c(source, SALTPAN_HEAP="0") == "1"


@pytest.mark.parametrize("mib", [8, 400], ids=["mapped", "evicted"])
@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
def test_old_bytes_are_never_read_from_pages_that_were_dropped(
    stand_ins, unprivileged, monkeypatch, faults, mib
):
    code = f"""
        import ctypes, os
        array = np.zeros(400 << 20, "u1")
        array[: {mib} << 20] = 1
        page = ctypes.c_void_p(array[2 << 20 :].ctypes.data)
        os.write(1, b"dropping\\n")
        assert ctypes.CDLL(None).madvise(page, ctypes.c_size_t(4096), 4) == 0
        os.write(1, b"%d\\n" % array[2 << 20])
    """
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    assert finish(stand_ins.start(0, code, uid=unprivileged, preload=False)) == "dropping\n0"


only_on_x86_64 = pytest.mark.skipif(os.uname().machine != "x86_64", reason="it has x86-64 code")


@only_on_x86_64
@pytest.mark.parametrize(("faults", "due"), [("user", "zeros"), ("signal", "no memory")])
def test_a_programs_own_system_call_instruction_leaves_no_old_bytes(run_c, faults, due):
    source = r"""
        #include <sys/syscall.h>
        int main(void) {
            connect_without_privilege();
            char *buffer = aligned_alloc(4096, 4 << 20);
            if (!buffer) return puts("no memory"), 0;
            memset(buffer, 1, 4 << 20);
            long result = SYS_madvise;
            asm volatile("syscall" : "+a"(result) : "D"(buffer), "S"(4096L), "d"(MADV_DONTNEED)
                         : "rcx", "r11", "memory");
            puts(result || *buffer ? "old bytes" : "zeros");
        }
    """
    assert run_c(source, SALTPAN_HEAP="0", SALTPAN_FAULTS=faults) == due


# Drops a page of a spill by the program's own instruction, once a part is written and forked.
OWN_DROP = r"""
    #include <sys/resource.h>
    #include <sys/syscall.h>
    static int drop(long mib, long written_mib, long at) {
        connect_without_privilege();
        volatile char *buffer = aligned_alloc(4096, mib << 20);
        for (long page = 0; page < written_mib << 20; page += 4096) {
            if (buffer[page]++) return 1;
        }
        if (fork() == 0) _exit(0);
        wait(NULL);
        for (long page = 0; page < written_mib << 20; page += 4096) {
            if (buffer[page] != 1) return 1;
        }
        printf("dropping ");
        long result = SYS_madvise;
        if (at >= 0)
            asm volatile("syscall" : "+a"(result) : "D"(buffer + at), "S"(4096L), "d"(MADV_DONTNEED)
                         : "rcx", "r11", "memory");
        printf(at < 0 ? "nothing " : result ? "refused " : "done ");
        return at >= 0 && buffer[at] != (result && at < written_mib << 20);
    }
    int main(int count, char **words) {
        int status;
        if (fork() == 0) _exit(drop(atol(words[1]), atol(words[2]), atol(words[3])));
        wait(&status);
        puts(status == 0 ? "right" : WTERMSIG(status) == SIGBUS ? "stopped" : "wrong");
    }
"""


@only_on_x86_64
@pytest.mark.parametrize("mib", [4, 400], ids=["mapped", "evicted"])
def test_a_drop_is_noticed_where_the_kernel_cannot_write_protect_shared_memory(run_c, mib):
    """As before Linux 5.19. Until the drop, the program must run as on any other kernel."""
    source = r"""
        #include <linux/userfaultfd.h>
        #include <asm/ioctl.h>
        int ioctl(int file, unsigned long request, struct uffdio_register *it) {
            if (request == UFFDIO_REGISTER && it->mode == UFFDIO_REGISTER_MODE_WP)
                return errno = EINVAL, -1;
            return syscall(SYS_ioctl, file, request, it);
        }
    """
    env = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": "user"}
    printed = run_c(OWN_DROP + source, mib, mib, 0, seconds=90, **env)
    assert printed == "dropping done right"


@only_on_x86_64
@pytest.mark.skipif(os.geteuid() != 0, reason="only root is sure to have a userfaultfd there")
def test_a_drop_is_noticed_where_userfaultfd_has_no_user_mode(run_c):
    """As before Linux 5.11."""
    source = r"""
        #include <linux/filter.h>
        #include <linux/seccomp.h>
        #include <sys/syscall.h>
        static void connect_on_old_kernel(void) {
            struct sock_filter steps[] = {
                BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_userfaultfd, 0, 3),
                BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16),
                BPF_JUMP(BPF_JMP | BPF_JSET, 1, 0, 1),
                BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EINVAL),
                BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
            };
            prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
            if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, steps})) exit(1);
            setvbuf(stdout, NULL, _IONBF, 0);
            CHECK(saltpan_connect(&pool));
        }
        #define connect_without_privilege connect_on_old_kernel
    """
    env = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": "userfaultfd"}
    assert run_c(source + OWN_DROP, 4, 4, 0, **env) == "dropping done right"


def test_a_program_at_a_fixed_address_may_take_the_address_of_dlsym(run_c):
    """Every library then calls `dlsym` through the program's stub, the preloaded one included."""
    source = r"""
        #include <dlfcn.h>
        int main(void) {
            void *(*volatile find)(void *, const char *) = dlsym;
            connect_without_privilege();
            printf("%d\n", find(RTLD_DEFAULT, "puts") != NULL);
        }
    """
    assert run_c(source, options=["-fno-pie", "-no-pie"]) == "1"


# Signals.


@pytest.mark.parametrize("place", ["in_a_call", "control"])
def test_a_signal_handler_may_read_a_view_while_its_thread_waits_in_a_call(run_c, pool, place):
    """A waiting thread holds the right to read the node's socket. Its handler faults, and the
    page's answer is never read: the program hangs for ever, and so do all its other faults."""
    pool.create("a", 64 * MIB, "u1", mode=0o644)[:] = 7
    source = r"""
        static volatile char *x;
        static volatile int seen;
        static void checkpoint(int signal) { seen = x[40 << 20]; }
        int main(int count, char **arguments) {
            connect_without_privilege();
            saltpan_range range;
            saltpan_txn *txn;
            x = view_of("a", &range, &txn);
            signal(SIGALRM, checkpoint);
            alarm(1);
            if (strcmp(arguments[1], "control") == 0) sleep(3);
            else saltpan_wait_for_change(pool, &range, saltpan_version(txn), 3, NULL);
            printf("%d\n", seen);
        }
    """
    assert run_c(source, place) == "7"


@pytest.mark.parametrize("faults", ["user", "signal"])
def test_a_signal_handler_may_read_a_view_at_any_moment_of_a_call(run_c, pool, faults):
    pool.create("a", 1 << 36, "u1", mode=0o644)
    pool.create("b", MIB, "u1", mode=0o666)
    source = r"""
        static volatile char *x;
        static volatile long ticks;
        static void tick(int signal) {
            ticks += 1 + x[ticks * ticks * 40503 % 65536 << 20];
            ualarm(100 + ticks % 200, 0);
        }
        int main(void) {
            connect_without_privilege();
            saltpan_range range;
            saltpan_txn *txn, *other;
            x = view_of("a", &range, &txn);
            signal(SIGALRM, tick);
            for (tick(0); ticks < 1000;) {
                view_of("b", &range, &other);
                CHECK(saltpan_end(other));
            }
            signal(SIGALRM, SIG_IGN);
            puts("done");
        }
    """
    assert run_c(source, seconds=90, SALTPAN_FAULTS=faults) == "done"


@pytest.mark.parametrize("faults", ["signal", "user"], ids=["signal", "control"])
def test_a_thread_that_blocks_all_signals_may_use_a_view(run_c, pool, faults):
    """Where userfaultfd is forbidden, such a thread's first fault kills the program with SIGSEGV
    and no message. Workers are often started so, to leave signals to one thread."""
    pool.create("a", 64 * MIB, "u1", mode=0o644)[:] = 7
    source = r"""
        static void *work(void *x) { printf("%d\n", ((char *)x)[40 << 20]); return NULL; }
        int main(void) {
            connect_without_privilege();
            saltpan_range range;
            saltpan_txn *txn;
            sigset_t all;
            pthread_t thread;
            sigfillset(&all);
            pthread_sigmask(SIG_BLOCK, &all, NULL);
            pthread_create(&thread, NULL, work, view_of("a", &range, &txn));
            pthread_join(thread, NULL);
        }
    """
    assert run_c(source, SALTPAN_FAULTS=faults) == "7"


@pytest.mark.parametrize("faults", ["signal", "user"], ids=["signal", "control"])
@pytest.mark.usefixtures("spills_by_signal")
def test_a_crash_reporter_may_be_installed_once_an_array_has_spilled(
    stand_ins, unprivileged, faults
):
    """Where userfaultfd is forbidden, a later handler for SIGSEGV takes the faults of spills and
    open views for crashes. The program cannot know that an array has spilled."""
    code = f"""
        import faulthandler
        os.environ["SALTPAN_FAULTS"] = {faults!r}
        array = np.zeros(400 << 20, "u1")
        faulthandler.enable()
        array[::4096] = 1
        print(array.sum())
    """
    assert int(finish(stand_ins.start(0, code, uid=unprivileged))) == 400 << 8


@pytest.mark.parametrize("preload", [False, True], ids=["without exec", "exec"])
@pytest.mark.usefixtures("spills_by_signal")
def test_a_later_handler_gets_real_crashes_and_no_faults(stand_ins, unprivileged, preload):
    code = """
        import ctypes, faulthandler, signal, subprocess, threading
        os.environ["SALTPAN_FAULTS"] = "signal"
        array = np.zeros(400 << 20, "u1")
        faulthandler.enable()
        faulthandler.disable()
        array[10 << 20] = 1
        faulthandler.enable()
        subprocess.run("true")  # Its child resets the handlers, in memory that it shares.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        thread = threading.Thread(target=lambda: print(array[:: 10 << 20].sum()))
        thread.start()
        thread.join()
        ctypes.string_at(8)
    """
    program = stand_ins.start(0, code, uid=unprivileged, preload=preload)
    assert program.wait(60) == -signal.SIGSEGV
    assert program.stdout.read() == "1\n"
    assert program.stderr.read().count("Fatal Python error: Segmentation fault") == 1


def test_a_handler_that_blocks_all_signals_may_use_a_view(run_c, pool):
    pool.create("a", 64 * MIB, "u1", mode=0o644)[:] = 7
    source = r"""
        static volatile char *x;
        static void report(int signal) { printf("%d\n", x[40 << 20]); }
        int main(void) {
            struct sigaction action = {.sa_handler = report};
            sigfillset(&action.sa_mask);
            sigaction(SIGUSR1, &action, NULL);
            connect_without_privilege();
            saltpan_range range;
            saltpan_txn *txn;
            x = view_of("a", &range, &txn);
            signal(SIGSEGV, SIG_DFL);
            raise(SIGUSR1);
        }
    """
    assert run_c(source, SALTPAN_FAULTS="signal") == "7"


@pytest.mark.parametrize("second", ["saltpan.connect()", "pool"], ids=["two", "control"])
def test_two_connections_of_one_program_share_its_mappings(start_pool, unprivileged, second):
    """Each connection's pager takes up to two thirds of `vm.max_map_count`. Where userfaultfd is
    forbidden, one column read through each of two connections kills the program."""
    with open("/proc/sys/vm/max_map_count") as limit:
        if int(limit.read()) > 70_000:
            pytest.skip("this needs the default vm.max_map_count")
    stand_ins = start_pool(1, memory="2GiB")
    stand_ins.connect().create("a", (20_000, 4096), "f4", mode=0o644)[:] = 1
    code = f"""
        os.environ["SALTPAN_FAULTS"] = "signal"
        with pool.open("a").read() as x, {second}.open("a").read() as y:
            print(int(x[:, 0].sum() + y[:, 0].sum()))
    """
    assert int(finish(stand_ins.start(0, code, uid=unprivileged))) == 40_000


# System calls that the preloaded library does not stand in front of.


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
def test_aio_reads_a_whole_file_into_what_malloc_gave(run_c, public_dir, heap):
    """The C library's own threads hand the buffer to the kernel. The read stops at the first page
    that is not in memory, and reports success with a short count, as at the end of a file."""
    (public_dir / "input").write_bytes(noise(1, 32 * MIB))
    (public_dir / "input").chmod(0o644)
    source = r"""
        int main(int count, char **arguments) {
            connect_without_privilege();
            char *buffer = malloc(32 << 20);
            buffer[0] = 0;
            struct aiocb read = {.aio_fildes = open(arguments[1], O_RDONLY), .aio_buf = buffer,
                                 .aio_nbytes = 32 << 20};
            const struct aiocb *all[] = {&read};
            aio_read(&read);
            aio_suspend(all, 1, NULL);
            printf("%d %zd\n", aio_error(&read), aio_return(&read));
        }
    """
    assert run_c(source, public_dir / "input", SALTPAN_HEAP=heap) == f"0 {32 * MIB}"


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
def test_aio_into_what_malloc_gave_may_end_with_a_signal_that_is_blocked(run_c, faults):
    """No thread of the library's may take it in the program's place, and die of it."""
    source = r"""
        #include <sys/signalfd.h>
        int main(void) {
            sigset_t awaited;
            sigemptyset(&awaited);
            sigaddset(&awaited, SIGUSR1);
            sigprocmask(SIG_BLOCK, &awaited, NULL);
            connect_without_privilege();
            struct aiocb request = {open("/dev/zero", O_RDONLY), 0, 0, malloc(16 << 20), 16 << 20};
            request.aio_sigevent.sigev_notify = SIGEV_SIGNAL;
            request.aio_sigevent.sigev_signo = SIGUSR1;
            aio_read(&request);
            struct signalfd_siginfo taken;
            read(signalfd(-1, &awaited, 0), &taken, sizeof taken);
            printf("%zd\n", aio_return(&request));
        }
    """
    assert run_c(source, SALTPAN_HEAP="0", SALTPAN_FAULTS=faults) == str(16 * MIB)


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
def test_aio_writes_lists_and_pipes_work_on_what_malloc_gave(run_c, public_dir, heap):
    source = r"""
        #include <semaphore.h>
        #define EXPECT(it) if (!(it)) { printf("not %s\n", #it); return 0; }
        enum { HALF = 16 << 20 };
        static sem_t ended;
        static void post(union sigval unused) { sem_post(&ended); }
        int main(int count, char **arguments) {
            connect_without_privilege();
            char *out = calloc(2, HALF), *in = calloc(2, HALF);
            out[0] = 1, out[HALF + 77] = 2;
            int file = open(arguments[1], O_RDWR | O_CREAT, 0600), ends[2];
            struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = post};
            struct aiocb a = {file, LIO_WRITE, 0, out, HALF}, b = a, *both[] = {&a, NULL, &b};
            b.aio_buf = out + HALF, b.aio_offset = HALF;
            EXPECT(lio_listio(LIO_WAIT, both, 3, NULL) == 0);
            EXPECT(aio_return(&a) == HALF && aio_return(&b) == HALF);

            a.aio_lio_opcode = b.aio_lio_opcode = LIO_READ, a.aio_buf = in, b.aio_buf = in + HALF;
            EXPECT(lio_listio(LIO_NOWAIT, both, 3, &event) == 0);
            sem_wait(&ended);
            EXPECT(memcmp(in, out, 2 * HALF) == 0 && aio_error(&a) == 0 && aio_error(&b) == 0);

            pipe(ends);
            a.aio_fildes = ends[0], a.aio_buf = in + 99, a.aio_sigevent = event;
            struct timespec moment = {0, 1000000};
            EXPECT(aio_read(&a) == 0 && aio_suspend(both, 1, &moment) && errno == EAGAIN);
            b.aio_fildes = ends[1], b.aio_buf = out + HALF + 77, b.aio_nbytes = 1;
            EXPECT(aio_write(&b) == 0);
            sem_wait(&ended);
            EXPECT(in[99] == 2 && aio_return(&a) == 1);
            puts("done");
        }
    """
    assert run_c(source, public_dir / "file", seconds=60, SALTPAN_HEAP=heap) == "done"


def test_threads_may_sleep_on_any_lock_in_what_malloc_gave(run_c):
    """Each lies in a block of its own, which would be evicted."""
    source = r"""
        #include <semaphore.h>
        static char *all;
        #define NTH(n) ((void *)(all + ((n) << 21)))
        static void *sleep_on(void *nth) {
            if (nth == 0) return (void *)(long)pthread_mutex_lock(NTH(0));
            if (nth == (void *)1) return (void *)(long)pthread_rwlock_rdlock(NTH(1));
            if (nth == (void *)2) return (void *)(long)sem_wait(NTH(2));
            return (void *)(long)(pthread_barrier_wait(NTH(3)) > 0);
        }
        int main(void) {
            connect_without_privilege();
            all = calloc(1, 320 << 20);
            pthread_mutex_lock(NTH(0)), pthread_rwlock_wrlock(NTH(1));
            sem_init(NTH(2), 0, 0), pthread_barrier_init(NTH(3), NULL, 2);
            pthread_t threads[4];
            for (long nth = 0; nth < 4; nth++) pthread_create(threads + nth, NULL, sleep_on, nth);
            usleep(200000);
            memset(NTH(4), 1, 300 << 20);
            char stop_and_go_on[99];
            sprintf(stop_and_go_on, "kill -STOP %d; sleep 0.3; kill -CONT $PPID; sleep 0.3", getpid());
            system(stop_and_go_on);
            pthread_mutex_unlock(NTH(0)), pthread_rwlock_unlock(NTH(1));
            sem_post(NTH(2)), pthread_barrier_wait(NTH(3));
            for (long nth = 0, failure; nth < 4; nth++)
                pthread_join(threads[nth], (void **)&failure), printf("%ld", failure);
        }
    """
    assert run_c(source, seconds=60) == "0000"


@pytest.mark.parametrize("heap", ["", "all"], ids=["spilled", "control"])
def test_a_thread_may_wait_on_a_condition_in_what_malloc_gave(run_c, heap):
    """The page of the condition is evicted under the waiter. After Ctrl-Z and `fg`, the kernel
    restarts its wait, which fails with EFAULT, and the C library aborts."""
    source = r"""
        static struct { pthread_mutex_t lock; pthread_cond_t filled; int is_filled; long data[]; } *job;
        static void *wait_for_it(void *unused) {
            pthread_mutex_lock(&job->lock);
            while (!job->is_filled) pthread_cond_wait(&job->filled, &job->lock);
            pthread_mutex_unlock(&job->lock);
            return NULL;
        }
        int main(int count, char **arguments) {
            connect_without_privilege();
            long items = atol(arguments[1]), me = getpid();
            job = calloc(1, sizeof *job + items * sizeof(long));
            pthread_t thread;
            pthread_create(&thread, NULL, wait_for_it, NULL);
            usleep(200000);
            for (long at = 0; at < items; at++) job->data[at] = at;
            char stop_and_go_on[99];
            sprintf(stop_and_go_on, "kill -STOP %ld; sleep 0.3; kill -CONT %ld; sleep 0.3", me, me);
            system(stop_and_go_on);
            pthread_mutex_lock(&job->lock);
            job->is_filled = 1;
            pthread_cond_signal(&job->filled);
            pthread_mutex_unlock(&job->lock);
            pthread_join(thread, NULL);
            puts("done");
        }
    """
    assert run_c(source, (4 if heap else 40) << 20, SALTPAN_HEAP=heap, seconds=60) == "done"


# The bindings.


@pytest.mark.parametrize("failed_before", [1, 0], ids=["second_failure", "control"])
def test_a_call_that_fails_at_exit_returns_its_status(run_c, failed_before):
    """The thread's last error has been destroyed before `atexit` handlers and C++ destructors run,
    so recording another panics, and the program aborts with its streams unflushed."""
    source = r"""
        static void tidy(void) { printf("%d\n", saltpan_delete(pool, "work") == SALTPAN_NOT_FOUND); }
        int main(int count, char **arguments) {
            connect_without_privilege();
            saltpan_array *array;
            if (atoi(arguments[1])) saltpan_open(pool, "checkpoint", &array);
            atexit(tidy);
        }
    """
    assert run_c(source, failed_before) == "1"


@pytest.mark.parametrize("call", ["read", "fread", "aio_read"])
def test_the_last_read_of_a_file_may_ask_for_more_than_the_view_has_room_for(
    run_c, pool, public_dir, call
):
    """The file has no more. The read went straight to the kernel, and failed at a missing page."""
    array = pool.create("a", 40 * MIB, "u1", mode=0o666)
    (public_dir / "input").write_bytes(noise(1, 40 * MIB))
    (public_dir / "input").chmod(0o644)
    source = r"""
        static long take(const char *call, FILE *file, char *to, long at, long len) {
            if (!strcmp(call, "read")) return read(fileno(file), to + at, len);
            if (!strcmp(call, "fread")) return fread(to + at, 1, len, file);
            struct aiocb request = {fileno(file), 0, 0, to + at, len, .aio_offset = at};
            aio_read(&request);
            while (aio_error(&request) == EINPROGRESS) usleep(1000);
            return aio_return(&request);
        }
        int main(int count, char **arguments) {
            connect_without_privilege();
            saltpan_array *array;
            saltpan_txn *txn;
            void *data;
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_write(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, &data, NULL));
            FILE *file = fopen(arguments[1], "r");
            for (long at = 0, got; (got = take(arguments[2], file, data, at, 24 << 20)) > 0;) at += got;
            CHECK(saltpan_end(txn));
        }
    """
    run_c(source, public_dir / "input", call)
    assert np.array_equal(array[:], noise(1, 40 * MIB))


@pytest.mark.parametrize("call", ["read", "readv", "preadv2"])
def test_threads_that_share_a_descriptor_read_whole_records(run_c, pool, public_dir, call):
    array = pool.create("a", (4, 8 * MIB), "u1", mode=0o666)
    records = np.frombuffer(noise(1, 32 * MIB), "u1").reshape(4, -1)
    (public_dir / "input").write_bytes(records.tobytes())
    (public_dir / "input").chmod(0o644)
    source = r"""
        #include <sys/uio.h>
        static int file;
        static char *call;
        static pthread_barrier_t together;
        static void *take(void *to) {
            struct iovec part = {to, 8 << 20};
            pthread_barrier_wait(&together);
            if (!strcmp(call, "read")) read(file, to, part.iov_len);
            if (!strcmp(call, "readv")) readv(file, &part, 1);
            if (!strcmp(call, "preadv2")) preadv2(file, &part, 1, -1, 0);
        }
        int main(int count, char **arguments) {
            connect_without_privilege();
            saltpan_array *array;
            saltpan_txn *txn;
            void *data;
            pthread_t threads[4];
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_write(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, &data, NULL));
            file = open(arguments[1], O_RDONLY), call = arguments[2];
            pthread_barrier_init(&together, NULL, 4);
            for (int at = 0; at < 4; at++) pthread_create(threads + at, NULL, take, data + (at << 23));
            for (int at = 0; at < 4; at++) pthread_join(threads[at], NULL);
            lseek(file, -5, SEEK_CUR);
            printf("%ld", read(file, malloc(8 << 20), 8 << 20));
            printf(" %ld\n", lseek(file, 0, SEEK_CUR));
            CHECK(saltpan_end(txn));
        }
    """
    assert run_c(source, public_dir / "input", call, SALTPAN_HEAP="0") == f"5 {32 * MIB}"
    assert sorted(map(hash, map(bytes, array[:]))) == sorted(map(hash, map(bytes, records)))


def test_an_append_may_name_all_of_its_columns(run_c, pool):
    array = pool.create("a", (0, 4), "f8", mode=0o666)
    source = r"""
        int main(void) {
            connect_without_privilege();
            saltpan_array *array;
            saltpan_txn *txn;
            void *data;
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_append(array, 3);
            range.index[0] = (saltpan_slice){0, 3, 1};
            range.index[1] = (saltpan_slice){0, 4, 1};
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, &data, NULL));
            for (int at = 0; at < 12; at++) ((double *)data)[at] = at;
            CHECK(saltpan_end(txn));
        }
    """
    run_c(source)
    assert np.array_equal(array[:], np.arange(12).reshape(3, 4))


def test_an_append_that_names_some_columns_is_turned_down(run_c, pool):
    """Its view would have them all, so the program's packed values would land in other places."""
    pool.create("a", (0, 4), "f8", mode=0o666)
    source = r"""
        int main(void) {
            connect_without_privilege();
            saltpan_array *array;
            saltpan_txn *txn;
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_append(array, 3);
            range.index[1] = (saltpan_slice){2, 4, 1};
            printf("%d\n", saltpan_begin(pool, &range, 1, NULL, &txn) == SALTPAN_BAD_INDEX);
        }
    """
    assert run_c(source) == "1"


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("kind", [np.int32, int], ids=["int32", "control"])
def test_a_copy_call_writes_at_the_element_that_it_names(pool, kind):
    """`start * itemsize` is worked out in the type of `start`. With an `np.int32` it wraps at 4
    GiB, and the values are committed over other elements."""
    array, start = pool.create("a", 10**9, "f8"), 600_000_000
    with array.update().copying() as transaction:
        transaction.write_from([1.0], start=kind(start))
    assert (array[start], array[start - (1 << 29)]) == (1, 0)


@pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::UserWarning")
@pytest.mark.parametrize(
    "value",
    [np.int64(3_000_000_000), np.float64("nan"), np.float64(1e20), np.ma.masked, 3_000_000_000],
    ids=["int64", "nan", "1e20", "masked", "control"],
)
def test_a_scalar_that_numpy_would_not_assign_is_not_committed(pool, value):
    """`counts[0] = mask.sum()` commits a wrapped number, and `counts[0] = x.mean()` commits garbage
    for a NaN, where the same line on an ndarray raises."""
    with pytest.raises(Exception) as in_numpy:  # noqa: PT011
        np.zeros(3, "i4")[0] = value
    counts = pool.create("counts", 3, "i4")
    with pytest.raises(in_numpy.type):
        counts[0] = value


@pytest.mark.parametrize("interrupt", [True, False], ids=["ctrl_c", "control"])
def test_a_transaction_that_ctrl_c_met_in_its_end_call_says_if_it_committed(start_pool, interrupt):
    """The interruption is raised as the end call returns, before its result is recorded. The commit
    has happened, but `committed_version` is None, and `repr` says "not committed"."""
    stand_ins = start_pool(3)
    code = """
        array = pool.create("a", 3, "i8")
        transaction = array.update()
        try:
            with transaction as y:
                y += 1
                print("open")
                input()
                print("ending")
        except KeyboardInterrupt:
            pass
        print(array[0] == 1, transaction.committed_version is not None)
    """
    program = stand_ins.start(0, code)
    assert program.hear() == "open"
    stand_ins.signal(signal.SIGSTOP, 0)
    program.tell()
    assert program.hear() == "ending"
    time.sleep(0.5)
    if interrupt:
        program.send_signal(signal.SIGINT)
    stand_ins.signal(signal.SIGCONT, 0)
    assert finish(program) in ("True True", "False False")


def test_a_large_view_may_be_appended_to_a_file_with_no_room_for_a_copy(
    stand_ins, pool, unprivileged, public_dir
):
    """An append is copied whole, to a nameless file. Without one it was copied to memory."""
    pool.create("a", 300 * MIB, "u1", mode=0o644)[:] = 7
    code = """
        os.environ["TMPDIR"] = "/nowhere"
        with pool.open("a").read() as x, open(sys.argv[1], "ab") as file:
            print(os.write(file.fileno(), x), peak_mib() < 256)
    """
    printed = finish(stand_ins.start(0, code, public_dir / "log", uid=unprivileged))
    assert printed == f"{300 * MIB} True"
    assert (np.memmap(public_dir / "log", "u1", "r") == 7).sum() == 300 * MIB


@pytest.mark.parametrize("mode", ["ab", "wb"])
def test_a_large_view_is_written_back_as_it_goes_to_a_file(stand_ins, pool, public_dir, mode):
    """Dirty pages beyond the budget's slack can get a program killed under cgroup v1."""
    pool.create("a", 40 * MIB, "u1")[:] = 7
    code = """
        import ctypes
        os.environ["TMPDIR"] = "/nowhere"
        with pool.open("a").read() as x, open(sys.argv[1], sys.argv[2]) as file:
            os.write(file.fileno(), x)
            whole, pages, cachestat = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)(), 451
            failed = ctypes.CDLL(None).syscall(cachestat, file.fileno(), whole, pages, 0)
            print(-1 if failed else pages[1] * os.sysconf("SC_PAGE_SIZE"))
    """
    dirty_bytes = int(finish(stand_ins.start(0, code, public_dir / "log", mode)))
    if dirty_bytes < 0:
        pytest.skip("this kernel does not count a file's dirty pages")
    assert dirty_bytes <= 16 * MIB
    assert (public_dir / "log").read_bytes() == bytes([7]) * (40 * MIB)


def test_a_child_that_is_forked_during_the_first_assignment_can_assign(stand_ins, pool):
    """What that call sets up on first use would stay locked in the child."""
    pool.create("v", 1000, "i4")
    code = """
        import signal, threading
        array, children = pool.open("v"), []
        sys.setswitchinterval(1e-6)
        (first := threading.Thread(target=array.__setitem__, args=(0, 1))).start()
        while first.is_alive() and len(children) < 12:
            if not (pid := os.fork()):
                signal.alarm(30)
                array[1 + len(children)] = 1
                os._exit(0)
            children.append(pid)
        print({os.waitpid(pid, 0)[1] for pid in children} - {0})
    """
    assert [stand_ins.run(0, code) for _ in range(3)] == ["set()"] * 3
