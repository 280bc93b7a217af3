"""Starts jobs, by `saltpan run` or with the environment that `srun` would give their ranks."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import sys
import textwrap
from collections.abc import Iterator, Sequence
from typing import Any
from unittest import mock

from standins import COMMAND, Program, StandIns, wait_until

PRELUDE = """import os, signal, sys, time
from pathlib import Path
import numpy as np, saltpan
pool, team = saltpan.connect(), saltpan.team()
def wait_for(path):
    while not Path(path).exists():
        time.sleep(0.01)
"""


def python(code: str) -> list[str]:
    """The command of a rank that has `pool` and `team`."""
    return [sys.executable, "-c", PRELUDE + textwrap.dedent(code)]


@contextlib.contextmanager
def launched(
    stand_ins: StandIns, ranks: int, command: Sequence[object], *options: object, **variables: str
) -> Iterator[Program]:
    """`saltpan run`, which is killed if it outlasts the block."""
    words = [COMMAND, "run", "--ranks", ranks, *options, "--", *command]
    pipes: dict[str, Any] = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    env = stand_ins.env | {"OPENBLAS_NUM_THREADS": "1"} | variables
    env.pop("SALTPAN_RESTART_WAIT", None)
    with Program(list(map(str, words)), env=env, text=True, **pipes) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


def restartable(
    stand_ins: StandIns, ranks: int, command: Sequence[object], *options: object, **variables: str
) -> contextlib.AbstractContextManager[Program]:
    """`saltpan run --restartable`."""
    return launched(stand_ins, ranks, command, "--restartable", *options, **variables)


def failure(program: Program) -> tuple[int, str]:
    """The exit status of a program, and the last line of its errors."""
    _, errors = program.communicate(timeout=120)
    print(errors)
    return program.returncode, errors.strip().rpartition("\n")[2]


def report(stand_ins: StandIns, name: str) -> dict[str, Any]:
    """What `saltpan job NAME --json` prints."""
    return dict(json.loads(stand_ins.command("job", name, "--json").stdout))


def as_by_srun(
    stand_ins: StandIns,
    nodes: Sequence[int | None],
    code: str,
    uid: int | None = None,
    **variables: object,
) -> list[Program]:
    """Start one rank on each of `nodes`, but for those that are None."""
    shared = {"SLURM_JOB_ID": secrets.randbits(31), "SLURM_STEP_ID": 0, "SLURM_NTASKS": len(nodes)}
    programs = []
    for rank, node in enumerate(nodes):
        own = {key: str(it) for key, it in (shared | variables | {"SLURM_PROCID": rank}).items()}
        source = f"team = saltpan.team()\n{textwrap.dedent(code)}"
        if node is not None:
            with mock.patch.dict(os.environ, own):
                programs.append(stand_ins.start(node, source, uid=uid, imports="import numpy.ma"))
    return programs


def wait_until_gone(pids: Sequence[int]) -> None:
    """Fails if any of these processes stays, after killing it."""

    def left() -> list[int]:
        states = subprocess.run(
            ["ps", "-o", "pid=,state=", *map(str, pids)], capture_output=True, text=True
        )
        return [int(line.split()[0]) for line in states.stdout.splitlines() if "Z" not in line]

    try:
        wait_until(lambda: not left(), "the ranks to go", 20)
    finally:
        for pid in left():
            os.kill(pid, signal.SIGKILL)
