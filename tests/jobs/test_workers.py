"""The processes that a rank starts follow its rules, step by step (APP3, APP9, PRG11)."""

import pytest

from jobs.launching import launched, python
from jobs.restarting import trials
from jobs.test_variables import ARRAYS, GROW, adding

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


@pytest.mark.parametrize(
    "start", ["env", pytest.param("setsid", marks=pytest.mark.open_bug("RST9"))]
)
def test_a_worker_whose_parent_has_gone_follows_the_rules(stand_ins, pool, start):
    code = f"""
        from subprocess import PIPE, Popen
        pool.create("n", 1), team.declare_restartable()
        for step in team.once():
            command = ["sh", "-c", 'exec 3<&0; "$@" <&3 &', "sh", {start!r}]
            command += [sys.executable, "-c", {WORKER!r}]
            shell = Popen(command, stdin=PIPE, stdout=PIPE, text=True)
            shell.wait()
            print(shell.communicate(chr(10) + step.batch)[0])
    """
    with launched(stand_ins, 1, python(code)) as job:
        assert job.finish().split() == ["refused", "made"]


def from_a_worker(first: str) -> str:
    """Code that sets `x` to the first element of `u`, as a forked worker reads it."""
    work = f"u = saltpan.connect().open(u.name); {first}; os._exit(int(u[0]))"
    return f"{ARRAYS}if not (pid := os.fork()): {work}\nx = os.waitpid(pid, 0)[1]"


@pytest.mark.open_bug("PRG11")
@pytest.mark.parametrize("body", [GROW, ""], ids=["changed", "control"])
def test_what_a_worker_reads_before_the_loop_gives_no_mixed_answer(stand_ins, pool, body):
    trials(stand_ins, adding(from_a_worker("pass"), body, "x"))[0].refusals()


@pytest.mark.open_bug("APP3")
@pytest.mark.parametrize("write", ["u[0] += 1", "u[0] = 1"], ids=["update", "control"])
def test_what_a_worker_writes_before_the_loop_is_not_made_twice(stand_ins, pool, write):
    [trial] = trials(stand_ins, adding(from_a_worker(write), "", "x"))
    if "NotRepeatable" not in trial.warnings:
        trial.refusals()
