"""The processes that a rank starts follow its rules, step by step (APP3, APP9, PRG11, RST9)."""

import pytest

from jobs.launching import python, restartable
from jobs.restarting import first_refusal, trials
from jobs.test_variables import ARRAYS, GROW, adding
from standins import COMMAND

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
    with restartable(stand_ins, 1, python(code)) as job:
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
    with restartable(stand_ins, 1, python(code)) as job:
        job.finish()
    assert pool.open("n")[0] == 3


@pytest.mark.parametrize("start", ["env", "setsid"])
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
    with restartable(stand_ins, 1, python(code)) as job:
        assert job.finish().split() == ["refused", "made"]


def from_a_worker(work: str) -> str:
    """Code that sets `x` to what a forked worker makes of `u`. It fails if the worker does."""
    return f"""{ARRAYS}
import concurrent.futures, multiprocessing
def work(u):
    {work}
def ask(u):
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as workers:
        return workers.submit(work, u).result()
"""


@pytest.mark.parametrize(
    "work",
    [
        "return u[0]",
        "return len(u)",
        "return u.attrs.get('a', 0)",
        "return saltpan.connect().snapshot(home)[u.name][0]",
        "return len(saltpan.connect().list(home))",
        "u[0] += 1",
        "u[0] = 1",
        "u.attrs['a'] = 1",
        "with (pool := saltpan.connect()).batch() as b, pool.transaction(u.update(), batch=b): 0",
    ],
)
def test_a_worker_does_not_use_the_pool_before_the_loop(stand_ins, pool, work):
    program = adding(from_a_worker(work) + "x = ask(u)", GROW, "x")
    assert "has not joined the team" in first_refusal(stand_ins, program)


def test_a_worker_does_not_read_its_ranks_snapshot_from_before_the_loop(stand_ins, pool):
    before = from_a_worker("return u[0]") + "first = pool.snapshot(home)[u.name]"
    assert "nameless snapshot" in first_refusal(stand_ins, adding(before, GROW, "ask(first)"))


@pytest.mark.parametrize(
    ("work", "before", "value"),
    [
        ("return u[0] + len(u)", "", "ask(u)"),
        ("return u[0]", "with team.repeatable(): ask(u)", "1"),
        ("with saltpan.repeatable(): u.attrs['seen'] = bool(u[0] + 1)", "ask(u)", "1"),
        (
            "return saltpan.connect().open_snapshot(home)[u.name][0]",
            "with team.repeatable():\n"
            " home in pool.list_snapshots() or pool.create_snapshot(home, home)"
            "\nx = ask(u)",
            "x",
        ),
    ],
    ids=["in a step", "in its rank's block", "in its own block", "named snapshot"],
)
def test_a_worker_reads_what_a_restart_gives_it_again(stand_ins, pool, work, before, value):
    [trial] = trials(stand_ins, adding(from_a_worker(work) + before, GROW, value))
    assert trial.refusals() == []


def test_a_ranks_script_uses_the_pool_only_repeatably(stand_ins, pool):
    pool.create("n", 1), pool.create("m", 1)
    script = '"$0" rm n; SALTPAN_REPEATABLE=1 "$0" rm m; ! "$0" run --ranks 1 -- true'
    with restartable(stand_ins, 1, ["sh", "-c", script, COMMAND]) as job:
        errors = job.communicate(timeout=120)[1]
    assert (job.returncode, errors.count("has not joined"), pool.list()) == (0, 2, ["n"]), errors
