"""A day at the institute, at small size: its faults, checks and figures, and its cleaning up."""

import contextlib
import json
import signal
import subprocess
import sys
from dataclasses import asdict
from pathlib import Path

import pytest

from saltpan_site_day import archive, reference
from saltpan_site_day.board import Board, Orders, Phase
from saltpan_site_day.plan import GROUP, PIECE_BYTES, Plan, home
from saltpan_site_day.scheduler import Outlook, Queue
from saltpan_site_day.summary import summarize
from standins import COMMAND, default_environment, wait_until

TINY = "--nodes=8 --users=5 --field=1MiB --sweeps=2 --ranks=2 --job-nodes=3 --archive=16MiB"
BRIEF = "--alone=1 --quiet=2 --outage=1 --set=repair_grace_s=1"
STENCIL, KMEANS, DENSITY = range(3)


def day(dir: Path, *options: str) -> subprocess.Popen[str]:
    command = [COMMAND, "bench", "site", f"--dir={dir}", *TINY.split(), *BRIEF.split(), *options]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(command, env=default_environment(), text=True, **pipes)


def left_behind(dir: Path) -> list[Path]:
    """Files, and the processes whose environment leads to the day's pool."""
    left = list(dir.iterdir())
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if bytes(dir) in environment.read_bytes():
                left.append(environment.parent)
    return left


def test_a_day_passes_through_every_fault(public_dir):
    running = day(public_dir, "--json", "--timeout=240")
    printed, errors = running.communicate()
    assert running.returncode == 0, printed + errors
    report = json.loads(printed)
    assert (report["wrong_answers"], report["failed_jobs"]) == ([], [])
    made = {fault["name"]: fault for fault in report["faults"]}
    assert {"drain", "rack reboot", "two destroyed"} <= made.keys()
    assert ("slow link" in made) != ("slow link" in report["faults_not_made"])
    assert all(fault["protected_after_s"] > 0 for fault in made.values())
    assert all(times["alone"] > 0 for times in report["job_seconds"].values())
    assert report["archive"]["checked_bytes"] == PIECE_BYTES
    assert left_behind(public_dir) == []


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=lambda how: how.name)
def test_a_day_that_is_cut_short_leaves_nothing(public_dir, how):
    with day(public_dir) as running:
        assert any("stencil alone" in line for line in running.stderr)
        assert len(left_behind(public_dir)) > 8
        running.send_signal(how)
    assert running.returncode != 0
    wait_until(lambda: not left_behind(public_dir), "the day's pool and programs to go")


def test_one_wrong_bit_fails_the_day(start_pool, capfd):
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    plan = Plan("test", [0, 1, 2], 5, 130, 2, 4, 3, 1, sys.executable, own_uids=False)
    Board(pool).create(plan)

    def job(user: int) -> subprocess.CompletedProcess[str]:
        program = sys.executable, "-m", "saltpan_site_day.programs", json.dumps(asdict(plan))
        return stand_ins.command("run", "--ranks=4", "--", *program, user, 1, check=False)

    def wrong_answers(printed: str) -> list[str]:
        report = summarize([*empty_day(), *map(json.loads, printed.splitlines())])
        assert report["passed"] == (not report["wrong_answers"])
        return report["wrong_answers"]

    for user in (STENCIL, KMEANS):
        right = job(user)
        assert (right.returncode, wrong_answers(right.stdout)) == (0, []), right.stderr
    pool.open(f"{home(STENCIL)}/field")[100, 20] ^= 1
    for user in (KMEANS, DENSITY):
        wrong = job(user)
        assert wrong.returncode != 0
        assert wrong_answers(wrong.stdout)[0].startswith("sweep 2 of stencil 1 of user 0")

    archive.store(pool, plan, range(1))
    archive.check(pool, plan, range(1))
    pool.open(f"{GROUP}/archive")[0, -1, -1] ^= 1
    with pytest.raises(reference.WrongAnswer):
        archive.check(pool, plan, range(1))
    assert wrong_answers(capfd.readouterr().out) == ["piece 0 of the archive"]


def test_a_job_whose_machine_died_after_its_last_commit_has_finished(pool, monkeypatch):
    plan = Plan("test", [pool.node], 5, 130, 2, 4, 3, 0, sys.executable, own_uids=False)
    board, outlook = Board(pool), Outlook(Orders(Phase.WORK, [], [STENCIL], 1), [pool.node])
    events = [*empty_day(), stencil(1, 0, 10)[0]]

    def emit(event: str, **fields: object) -> None:
        events.append({"event": event, "at": 10, **fields})
        outlook.orders = Orders(Phase.FINISH)

    monkeypatch.setattr("saltpan_site_day.log.emit", emit)
    board.create(plan)
    pool.open(f"{home(STENCIL)}/finished")[:] = 1
    Queue(board, plan, outlook, STENCIL).run()
    pool.delete(GROUP, recursive=True)
    assert summarize(events)["jobs_finished"] == 1


def empty_day(archive_pieces: int = 0) -> list[dict]:
    return [
        {"event": "plan", "at": 0, "archive_pieces": archive_pieces},
        {"event": "ended", "at": 99, "lost_bytes": 0},
    ]


def stencil(number: int, started: float, finished: float) -> list[dict]:
    times = {"job-started": started, "job-finished": finished}
    return [{"event": name, "at": at, "user": 0, "number": number} for name, at in times.items()]


def test_the_faults_cost_the_work_that_was_not_done():
    periods = [
        {"event": "period", "name": "quiet", "since": 0, "at": 20},
        {"event": "fault", "name": "power cut", "at": 20},
        {"event": "nodes", "left": [3], "at": 21},
        {"event": "protected", "under_protected_bytes": 5, "at": 40},
    ]
    jobs = [*stencil(1, 0, 10), *stencil(2, 10, 20), *stencil(3, 20, 60)]
    cells = [{"event": "cell", "at": 10, "seconds": ms / 1000} for ms in range(1, 201)]
    report = summarize([*empty_day(), *periods, *jobs, *cells])
    assert report["passed"]
    assert report["jobs_per_hour"] == pytest.approx({"quiet": 360, "faults": 90})
    assert report["fault_cost"] == pytest.approx(0.75)
    assert report["notebooks"]["quiet"]["p99_ms"] == pytest.approx(198)
    (fault,) = report["faults"]
    assert (fault["from_outside"], fault["nodes"], fault["protected_after_s"]) == (True, [3], 20)


@pytest.mark.parametrize(
    "log",
    [[*empty_day(), stencil(1, 0, 10)[0]], empty_day(archive_pieces=1), empty_day()[:1], []],
    ids=["a job never finished", "the archive was not checked", "no end", "nothing"],
)
def test_a_day_with_something_missing_fails(log):
    assert not summarize(log)["passed"]


@pytest.mark.parametrize("bad", ["--users=4", "--field=3x", "--quiet=nan", "--dir=/nowhere"])
def test_bad_options_get_one_line(public_dir, bad):
    running = day(public_dir, bad)
    (line,) = running.communicate()[1].splitlines()
    assert running.returncode != 0
    assert line.startswith("saltpan: ")
    assert left_behind(public_dir) == []
