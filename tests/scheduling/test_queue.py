"""The queue runs every test once, and keeps the heavy ones within their room."""

import heapq
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from scheduling import costs
from scheduling.costs import Cost
from scheduling.queue import Queue, Room
from standins import wait_until

ROOM = Room(cores=8, mib_a_second=400)


def simulate(estimates: list[Cost], workers: int) -> dict[int, tuple[float, float]]:
    """When each test begins and ends, on workers that behave as those of pytest-xdist do."""
    queue = Queue([f"file {test // 7}" for test in range(len(estimates))], estimates, ROOM)
    for worker in range(workers):
        queue.add(worker)
    now, in_hand, ends, times = 0.0, {}, [], {}
    while True:
        for worker, following in queue.orders():
            if (test := in_hand.get(worker)) is not None:
                assert test not in times
                times[test] = now, now + estimates[test].seconds
                heapq.heappush(ends, (times[test][1], worker))
            in_hand[worker] = following
        if not ends:
            assert queue.is_empty
            return times
        now, worker = heapq.heappop(ends)
        queue.finished(worker)


def test_every_test_runs_once_and_the_heavy_ones_keep_within_their_room():
    for seed in range(300):
        draw = random.Random(seed)
        lengths = [draw.expovariate(draw.choice([2, 0.05])) for _ in range(draw.randrange(80))]
        rates = [(draw.choice([0.2, 1, 3, 20]), draw.choice([0, 0, 100, 900])) for _ in lengths]
        estimates = [Cost(s, s * a, s * b) for s, (a, b) in zip(lengths, rates, strict=True)]
        times = simulate(estimates, workers=draw.choice([1, 2, 5, 24]))
        assert sorted(times) == list(range(len(estimates)))
        for moment, _ in times.values():
            running = [test for test, (begin, end) in times.items() if begin <= moment < end]
            assert sum(ROOM.share_of(estimates[test]) for test in running) <= 1 + 1e-9


def test_no_long_test_waits_behind_another():
    estimates = [Cost(1, 1, 0)] * 400 + [Cost(100, 10, 0)] * 4
    times = simulate(estimates, workers=8)
    assert [times[test][0] for test in range(400, 404)] == [0] * 4
    assert max(end for _, end in times.values()) <= 102


def test_a_new_case_costs_what_its_short_siblings_do_and_a_new_test_starts_early():
    measured = {"f::t[a]": Cost(1, 1, 0), "f::t[b]": Cost(2, 0, 0), "f::t[c]": Cost(50, 9, 9)}
    recorded = costs.condensed(measured)
    assert costs.estimate("f::t[c]", recorded) == Cost(50, 9, 9)
    assert costs.estimate("f::t[d]", recorded) == Cost(1.5, 0.5, 0)
    assert not costs.estimate("f::new", recorded).is_short


SUITE = """
import os, pytest
@pytest.mark.parametrize("case", range(20))
def test_passes(case): pass
def test_fails(): assert False
def test_crashes(): os._exit(1)
"""


def start_pytest(folder: Path, suite: str, *options: str) -> subprocess.Popen[str]:
    (folder / "test_suite.py").write_text(suite)
    command = [sys.executable, "-m", "pytest", "-p", "scheduling.plugin", "--queue", *options]
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    return subprocess.Popen(command, cwd=folder, env=env, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("workers", [1, 3])
def test_a_failure_and_a_crashed_worker_fail_the_run_and_the_rest_still_run(tmp_path, workers):
    run = start_pytest(tmp_path, SUITE, f"-n{workers}", "--record-costs=costs.tsv")
    printed = run.communicate()[0]
    assert run.returncode == pytest.ExitCode.TESTS_FAILED, printed
    assert "2 failed, 20 passed" in printed
    assert len(costs.read(tmp_path / "costs.tsv")) == 22


ENDLESS_SUITE = """
import os, pathlib, time
def test_waits():
    assert os.getsid(0) == os.getpid()
    try:
        pathlib.Path("begun").touch()
        time.sleep(500)
    except KeyboardInterrupt:
        pathlib.Path("interrupted").touch()
        raise
"""


def test_ctrl_c_reaches_a_worker_although_it_has_a_session_of_its_own(tmp_path):
    run = start_pytest(tmp_path, ENDLESS_SUITE, "-n1")
    wait_until((tmp_path / "begun").exists, "the test to begin", 300)
    run.send_signal(signal.SIGINT)
    run.communicate()
    assert run.returncode == pytest.ExitCode.INTERRUPTED
    assert (tmp_path / "interrupted").exists()
