"""The benchmark of terabytes at its least size, for its checks."""

import json
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_every_stamp_outlasts_a_sweep_a_restart_and_the_loss_of_two_nodes() -> None:
    command = [sys.executable, ROOT / "bench/terabytes.py", "--tb", "0", "--nodes", "8"]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=600)
    phases = {it["phase"]: it for it in map(json.loads, done.stdout.splitlines())}
    assert list(phases) == ["start", "write", "sweep", "restart", "repair", "check"]
    assert phases["check"]["extents"] > 0
