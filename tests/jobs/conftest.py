"""These tests set Slurm's variables themselves, so they must not reach a real Slurm."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

# `REQUEUES` is the true count where the variable is inherited, or `none` for no answer.
# `SUBMITTED` tells the jobs that have one id apart.
SCONTROL = """#!/bin/sh
echo "JobId=1$4 Restarts=77 "
echo "JobId=$4 JobName=test Restarts=${REQUEUES:-$SLURM_RESTART_COUNT} SubmitTime=$SUBMITTED"
"""


@pytest.fixture(autouse=True)
def _scontrol(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "scontrol").write_text(SCONTROL)
        for path in folder, f"{folder}/scontrol":
            os.chmod(path, 0o755)
        monkeypatch.setenv("PATH", folder, prepend=os.pathsep)
        yield
