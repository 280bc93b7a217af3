"""With any `save_every`, a job of random calls gives the answers of one that saves every step.

`SALTPAN_HISTORIES=1000` runs that many seeds, from `SALTPAN_FIRST_SEED` on.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from multiprocessing.connection import Client, Listener
from pathlib import Path

import pytest

from jobs import differential
from jobs.launching import launched
from jobs.test_rolling_restart import BRIEF_S
from standins import COMMAND

FIRST = int(os.environ.get("SALTPAN_FIRST_SEED", "0"))
SEEDS = range(FIRST, FIRST + int(os.environ.get("SALTPAN_HISTORIES", "40")))
SEEDS_OF_A_TEST = 10
# It makes a part of the step for each line, and prints the sums that it read, or its row's place.
WORKER = r"""
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#define OK(call) if ((call) != SALTPAN_OK) fputs(saltpan_last_error(), stderr), exit(1)
static long sum_and_add(saltpan_txn *txn, int range, long value) {
    int64_t *x; size_t bytes; long sum = 0;
    OK(saltpan_view(txn, range, (void **)&x, &bytes));
    for (size_t i = 0; i < bytes / 8; i++) {
        sum += x[i];
        if (value) x[i] += value;
    }
    return sum;
}
int main(void) {
    saltpan_pool *pool; saltpan_array *array; saltpan_txn *txn;
    char verb[16], batch[128], name[128]; long a, b, c, d, value; int64_t places[2];
    OK(saltpan_connect(&pool));
    const char *form = "%15s %127s %127s %ld %ld %ld %ld %ld";
    while (scanf(form, verb, batch, name, &a, &b, &c, &d, &value) == 8) {
        OK(saltpan_open(pool, name, &array));
        int appends = *verb == 'a';
        saltpan_range ranges[] = {appends ? saltpan_append(array, 1) : saltpan_update(array, c, d),
                                  saltpan_read(array, a, b)};
        saltpan_status status = saltpan_begin_part(pool, batch, ranges, 2 - appends, NULL, &txn);
        if (status == SALTPAN_NOT_REPEATABLE) {
            puts("not repeatable");
        } else {
            OK(status);
            long own = sum_and_add(txn, 0, value), seen = appends ? 0 : sum_and_add(txn, 1, 0);
            OK(saltpan_commit(txn, NULL, places));
            saltpan_release(txn);
            appends ? printf("%ld\n", (long)places[0]) : printf("%ld %ld\n", seen, own);
        }
        saltpan_close(array);
        fflush(stdout);
    }
}
"""


@pytest.fixture(scope="module")
def worker(tmp_path_factory):
    folder = tmp_path_factory.mktemp("worker")
    (folder / "worker.c").write_text(WORKER)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["cc", "worker.c", *flags, "-o", "worker"], cwd=folder, check=True)
    return folder / "worker"


class Outsider(contextlib.AbstractContextManager):
    """Makes the calls that the job asks for, on the last node, and restarts the others."""

    def __init__(self, stand_ins):
        self.stand_ins, self.pool = (
            stand_ins,
            stand_ins.connect(len(stand_ins.status()["nodes"]) - 1),
        )
        self.folder = tempfile.TemporaryDirectory()
        self.listener = Listener(f"{self.folder.name}/socket", backlog=8)
        self.serving, self.restarting = threading.Thread(target=self.serve), None
        self.was_slow = False
        self.serving.start()

    def __exit__(self, *_):
        with Client(self.listener.address) as last:
            last.send(None)
            self.serving.join()
        self.await_restart()
        self.listener.close()
        self.folder.cleanup()

    def serve(self):
        while True:
            with contextlib.suppress(EOFError, OSError), self.listener.accept() as job:
                if (words := job.recv()) is None:
                    return
                try:
                    answer = self.answer(*words)
                except Exception as error:
                    answer = error
                job.send(answer)

    def answer(self, verb, *rest):
        if verb != "restart":
            return differential.outsiders_call(self.pool, verb, *rest)
        if not (self.restarting and self.restarting.is_alive()):
            self.restarting = threading.Thread(target=self.restart, args=rest)
            self.restarting.start()
        return None

    def restart(self, node):
        self.stand_ins.stop(node)
        stopped = time.monotonic()
        self.stand_ins.up()
        self.was_slow |= time.monotonic() - stopped > BRIEF_S

    def await_restart(self):
        if self.restarting:
            self.restarting.join()


def run(stand_ins, worker, ranks, cases, restarts=False):
    """A loop that is rightly refused ends its job, and another job makes the rest."""
    with Outsider(stand_ins) as outsider:
        words = sys.executable, Path(differential.__file__), outsider.listener.address, worker
        while cases:
            with launched(stand_ins, ranks, [*words, restarts, *cases]) as job:
                printed, errors = job.communicate()
            outsider.await_restart()
            begun = [it.split()[1] for it in printed.splitlines() if it.startswith("begins ")]
            # A team does not outlive a node that is away for long, as on a crowded machine.
            is_lost = outsider.was_slow and "AssertionError" not in errors
            is_fine = job.returncode == 0 or differential.REFUSED in printed or is_lost
            assert is_fine, f"in {begun[-1:]}:\n{errors}"
            cases, outsider.was_slow = cases[max(1, len(begun)) :], False


@pytest.mark.parametrize("first", SEEDS[::SEEDS_OF_A_TEST])
def test_random_calls_give_the_answers_of_a_job_that_saves_every_step(
    stand_ins, pool, worker, first, monkeypatch
):
    monkeypatch.setenv("SALTPAN_POOL", str(stand_ins.dir))
    seeds = range(first, min(first + SEEDS_OF_A_TEST, SEEDS.stop))
    cases = [f"{seed}:{every}" for seed in seeds for every in (1, 3, 1000)]
    run(stand_ins, worker, [3, 4, 1, 6][first // SEEDS_OF_A_TEST % 4], cases)


@pytest.mark.parametrize("first", SEEDS[:: 4 * SEEDS_OF_A_TEST])
def test_they_do_so_through_clean_restarts(
    start_pool, worker, first, monkeypatch, usual_restart_wait
):
    stand_ins = start_pool(5)
    monkeypatch.setenv("SALTPAN_POOL", str(stand_ins.dir))
    cases = [f"{seed}:{[3, 1000][seed % 2]}" for seed in range(first, first + 2 * SEEDS_OF_A_TEST)]
    run(stand_ins, worker, 4, cases, restarts=True)
