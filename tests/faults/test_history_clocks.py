"""A record from separate machines is ordered without their clocks."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from history.clocks import TIMEKEEPER
from history.record import Log, read_all

_MACHINE = """
import sys, time
from pathlib import Path
for name in ("time", "monotonic"):
    setattr(time, name, lambda real=getattr(time, name): real() + float(sys.argv[3]))
from history.record import Log
log = Log(Path(sys.argv[1]), int(sys.argv[2]), "client")
for turn in sys.stdin:
    log.add("turn", number=int(turn))
    print(flush=True)
"""
_PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": Path(__file__).parents[1]}


@pytest.fixture
def timekeeper(tmp_path: Path) -> Iterator[str]:
    command = [sys.executable, "-m", "history", "timekeeper", tmp_path, "127.0.0.1:0"]
    with subprocess.Popen(command, text=True, **_PIPES) as process:
        yield process.stdout.readline().strip()
        process.kill()


def test_turns_are_recorded_in_their_order_by_machines_whose_clocks_differ(tmp_path, timekeeper):
    machines = [
        subprocess.Popen(
            [sys.executable, "-u", "-c", _MACHINE, tmp_path / str(node), str(node), str(ahead_s)],
            env=os.environ | {TIMEKEEPER: timekeeper},
            text=True,
            **_PIPES,
        )
        for node, ahead_s in enumerate([0, 0.001, -3600])
    ]
    for turn in range(300):
        print(turn, file=machines[turn % 3].stdin, flush=True)
        machines[turn % 3].stdout.readline()
    for machine in machines:
        machine.communicate()
    turns = sorted((e["t"], e["number"]) for e in read_all(tmp_path) if e["e"] == "turn")
    assert [number for _, number in turns] == list(range(300))


def test_a_record_by_several_clocks_is_not_judged(tmp_path):
    Log(tmp_path, 0, "here")
    start = json.loads((other := Log(tmp_path, 1, "there").path).read_text())
    assert len(list(read_all(tmp_path))) == 2
    other.write_text(json.dumps(start | {"clock": "another machine's"}))
    with pytest.raises(ValueError, match=TIMEKEEPER):
        list(read_all(tmp_path))
