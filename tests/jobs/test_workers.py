"""The processes that a rank starts follow its rules, step by step (APP3, APP9)."""

import pytest

from jobs.launching import launched, python

WORKER = """
import sys, saltpan
pool = saltpan.connect()
print(flush=True)
for line in sys.stdin:
    try:
        with pool.transaction(pool.open("n").update(), batch=line.strip() or None) as (y,):
            y += 1
        print("made", flush=True)
    except saltpan.NotRepeatable:
        print("refused", flush=True)
"""


def test_a_spawned_worker_writes_only_in_steps_or_repeatably(stand_ins, pool):
    code = f"""
        from subprocess import PIPE, Popen
        n = pool.create("n", 1)
        worker = Popen([sys.executable, "-c", {WORKER!r}], stdin=PIPE, stdout=PIPE, text=True)
        worker.stdout.readline(), team.declare_restartable()
        def ask(batch=""):
            print(batch, file=worker.stdin, flush=True)
            print(worker.stdout.readline())
        for step in team.steps(2):
            ask(), ask(step.batch)
        with team.repeatable():
            ask()
    """
    with launched(stand_ins, 1, python(code)) as job:
        assert job.finish().split() == ["refused", "made"] * 2 + ["made"]
    assert pool.open("n")[0] == 3


@pytest.mark.parametrize("first", ["", "workers.submit(int).result()"], ids=["late", "early"])
def test_a_forked_worker_adds_parts_to_every_step(stand_ins, pool, first):
    code = f"""
        import concurrent.futures, multiprocessing
        n = pool.create("n", 1)
        def add(batch):
            with pool.transaction(n.update(), batch=batch) as (y,):
                y += 1
        team.declare_restartable()
        workers = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
        {first}
        for step in team.steps(3):
            workers.submit(add, step.batch).result()
    """
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()
    assert pool.open("n")[0] == 3
