"""The processes that a rank starts follow its rules, step by step (APP3, APP9, PRG11, RST9)."""

import pytest

from jobs.launching import launched, python, restartable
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


LATE_PART = """
    import concurrent.futures, multiprocessing
    u, began, may_end = pool.create("u", 4), multiprocessing.Event(), multiprocessing.Event()
    def work(batch):
        with pool.transaction({part}, batch=batch) as (y,):
            y[:] = 7
            began.set()
            may_end.wait()
            {last}
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as workers:
        try:
            for step in team.once():
                with step.transaction(u.write(np.s_[:2])) as (y,):
                    y[:] = 7
                done = workers.submit(work, step.batch)
                began.wait()
                {wait}
        finally:
            may_end.set()
"""


@pytest.mark.parametrize(
    ("start", "part"),
    [
        (launched, "u.write(np.s_[2:])"),
        (restartable, "u.update(np.s_[2:])"),
        (launched, "u.append(1)"),
    ],
)
def test_a_step_does_not_commit_without_a_workers_open_part(stand_ins, pool, start, part):
    """RUN34."""
    with start(stand_ins, 1, python(LATE_PART.format(part=part, last="", wait=""))) as job:
        errors = job.communicate(timeout=120)[1]
    assert (job.returncode, "still open in another process" in errors) == (1, True), errors
    assert not pool.open("u")[:].any()


@pytest.mark.parametrize(("last", "written"), [("", 7), ("raise KeyError", 0)])
def test_a_workers_part_that_has_ended_or_failed_lets_the_step_commit(
    stand_ins, pool, last, written
):
    code = LATE_PART.format(
        part="u.write(np.s_[2:])", last=last, wait="may_end.set(), done.exception()"
    )
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()
    assert pool.open("u")[:].tolist() == [7, 7, written, written]


@pytest.mark.parametrize(("last", "rows"), [("", 5), ("raise KeyError", 4)])
def test_a_workers_append_that_has_ended_or_failed_lets_the_step_commit(
    stand_ins, pool, last, rows
):
    code = LATE_PART.format(part="u.append(1)", last=last, wait="may_end.set(), done.exception()")
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()
    assert pool.open("u")[:].tolist() == [7, 7, 0, 0, 7][:rows]


CAT = "subprocess.Popen(['cat', 'forcing.txt'], stdout=subprocess.PIPE)"
KEPT = {
    "Pool": ("multiprocessing.Pool(1)", "kept.apply(abs, [1])"),
    "executor": ("concurrent.futures.ProcessPoolExecutor(1)", "kept.submit(abs, 1).result()"),
    "Popen": (CAT, "int(kept.stdout.readline())"),
    "pipe": (CAT + ".stdout", "int(kept.readline())"),
    "os.popen": ("os.popen('cat forcing.txt')", "int(kept.readline())"),
}
IMPORTS = "import concurrent.futures, multiprocessing, subprocess\n"


def keeping(stand_ins, tmp_path, case: str, first: str, again: str = "") -> tuple[int, str]:
    """The status and the errors of a job that uses a worker or a pipe, and is restarted."""
    (tmp_path / "forcing.txt").write_text("1\n2\n")
    made, used = KEPT[case]
    code = f"""{IMPORTS}os.chdir({str(tmp_path)!r})
kept = {made}
{first}
for step in team.steps(2):
    {again and "kept = " + made}
    step.log(str({used}))
"""
    with restartable(stand_ins, 1, python(code), "--restart-every", 1) as job:
        errors = job.communicate(timeout=120)[1]
    return job.returncode, errors


@pytest.mark.parametrize("case", KEPT)
def test_a_worker_or_a_pipe_that_outlives_a_step_is_not_started_afresh(stand_ins, tmp_path, case):
    """RUN22, RUN23."""
    status, errors = keeping(stand_ins, tmp_path, case, "")
    assert (status != 0, 'team.transient("' in errors, "`kept" in errors) == (True,) * 3, errors


@pytest.mark.parametrize(
    ("case", "first", "again"),
    [
        ("Pool", "team.transient('kept')", ""),
        ("executor", "team.transient('kept')", ""),
        ("executor", "", "yes"),
        ("Popen", "", "yes"),
    ],
)
def test_workers_that_keep_nothing_or_start_in_each_step_are_carried_on(
    stand_ins, tmp_path, case, first, again
):
    status, errors = keeping(stand_ins, tmp_path, case, first, again)
    assert (status, "cannot be restarted" in errors) == (0, False), errors


@pytest.mark.parametrize(
    ("before", "value", "is_refused"),
    [
        ("", "input()", True),
        ("", "next(sys.stdin)", True),
        ("", "sys.stdin.buffer.readline()", True),
        ("given = sys.stdin", "given.readline()", True),
        ("lines = sys.stdin.readlines()", "lines[step.number]", False),
        ("team.transient('stdin')", "input()", False),
    ],
)
def test_steps_do_not_read_standard_input(stand_ins, before, value, is_refused):
    """RUN22."""
    code = f"{before}\nfor step in team.steps(2): step.log(str({value}))"
    command = ["sh", "-c", 'seq 2 | "$@"', "sh", *python(code)]
    with restartable(stand_ins, 1, command, "--restart-every", 1) as job:
        errors = job.communicate(timeout=120)[1]
    assert (job.returncode != 0, "team.transient(" in errors) == (is_refused,) * 2, errors
