"""Restarts small programs at each of their moments, as Slurm would requeue a team of one.

A program has `np`, `pool` and `team`, a group `home` of its own, and calls `moment()` wherever it
may die and `result(value)` at its end. Each run is a fork, which saves the time for imports.
What comes before the line `JOB_STARTS`, if it has one, is done by an outsider before each run.
"""

import builtins
import ctypes
import itertools
import json
import os
import runpy
import secrets
import sys
import tempfile
import textwrap
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from standins import StandIns

PRELUDE = """import os, time, numpy as np, saltpan
pool, team, home = saltpan.connect(), saltpan.team(), "job" + os.environ["SLURM_JOB_ID"]
"""
DIED = 9
JOB_STARTS = "# The job starts.\n"


class Trial(NamedTuple):
    """What an undisturbed run prints, and how the job ends after a death at each moment."""

    answer: str
    warnings: str
    endings: list[tuple[int, str, str]]

    def refusals(self) -> list[str]:
        """Fails if any job ended otherwise than with the answer, or with `NotRepeatable`."""
        assert self.answer, self.warnings
        assert self.endings
        for status, answer, errors in self.endings:
            assert "NotRepeatable: " in errors if status else answer == self.answer, errors
        return [
            errors.rpartition("NotRepeatable: ")[2] for status, _, errors in self.endings if status
        ]


def first_refusal(stand_ins: StandIns, program: str) -> str:
    """Fails unless the first run is refused, and every restart too."""
    [trial] = trials(stand_ins, program)
    assert not trial.answer
    assert "NotRepeatable: " in trial.warnings, trial.warnings
    assert all(status for status, _, _ in trial.endings)
    return trial.warnings.rpartition("NotRepeatable: ")[2]


def trials(stand_ins: StandIns, *programs: str) -> list[Trial]:
    code = f"import sys; sys.path.insert(0, {str(Path(__file__).parents[1])!r})\n"
    code += "import jobs.restarting; jobs.restarting.main(sys.argv[1:])"
    printed = stand_ins.run(0, code, *map(textwrap.dedent, programs))
    return [Trial(*json.loads(line)) for line in printed.splitlines()]


def _moment() -> None:
    # The count is in the environment, since a variable that steps change would be refused.
    os.environ["MOMENTS"] = left = str(int(os.environ["MOMENTS"]) - 1)
    if left == "0":
        os._exit(DIED)


def _run(script: Path, job: int, requeues: int, moments: int) -> tuple[int, str, str]:
    outputs = script.with_suffix(".out"), script.with_suffix(".err")
    variables = {"SLURM_JOB_ID": job, "SLURM_RESTART_COUNT": requeues, "MOMENTS": moments}
    outsiders, _, program = script.with_suffix(".txt").read_text().rpartition(JOB_STARTS)
    script.write_text(PRELUDE + program)
    if outsiders:
        if not (pid := os.fork()):
            try:
                os.environ.update({name: str(value) for name, value in variables.items()})
                exec(PRELUDE.replace("saltpan.team()", "None") + outsiders, {})
                os._exit(0)
            finally:
                traceback.print_exc()
                os._exit(1)
        assert os.waitpid(pid, 0)[1] == 0
    if not (pid := os.fork()):
        for descriptor, path in enumerate(outputs, 1):
            os.dup2(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), descriptor)
        variables["SALTPAN_RESTARTABLE"] = 1
        os.environ.update({name: str(value) for name, value in variables.items()})
        vars(builtins).update(moment=_moment, result=lambda it: print(it, flush=True))
        try:
            # In a new thread, this runner's frames are not among the program's. It must end before
            # `exit` shuts libraries down, since it may still be closing the program's files.
            with ThreadPoolExecutor() as thread:
                thread.submit(runpy.run_path, str(script), run_name="__main__").result()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        ctypes.CDLL(None).exit(0)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return status, outputs[0].read_text(), outputs[1].read_text()


def _try(script: Path) -> Trial:
    _, answer, warnings = _run(script, secrets.randbits(62), 0, 0)
    endings = []
    for moments in itertools.count(1):
        if _run(script, job := secrets.randbits(62), 0, moments)[0] != DIED:
            break
        # What a restarted run commits must be fit for another restart.
        ending = _run(script, job, 1, 2)
        endings.append(_run(script, job, 2, 0) if ending[0] == DIED else ending)
    return Trial(answer, warnings, endings)


def main(programs: list[str]) -> None:
    import numpy.random  # noqa: F401

    if any("xarray" in program for program in programs):
        import saltpan.xarray  # noqa: F401
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        sys.path.insert(0, folder)
        Path("model.py").write_text("day = 0\ndef advance():\n    global day\n    day += 1\n")
        Path("forcing.txt").write_text("1\n2\n4\n8\n")
        for program in programs:
            Path("job.txt").write_text(program)
            print(json.dumps(_try(Path(folder, "job.py"))), flush=True)
