"""A pool makes the promised lookups, and a node its share, unless they are starved of cores."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from standins import COMMAND, default_environment


@pytest.mark.open_bug("DIR31", raises=AssertionError, shows="rarely")
def test_a_node_makes_its_share_of_500k_lookups_a_second(public_dir):
    command = [sys.executable, "-m", "tests.record", "--seed", "10211", "--nodes", "5"]
    command += ["--seconds", "25", "--roles", "seeker", "--faults", "none", "--ballast", "0"]
    command += ["--dir", str(public_dir)]
    done = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        env=default_environment(),
        stdout=subprocess.PIPE,
        text=True,
    )
    assert json.loads(done.stdout.splitlines()[-1])["violations"] == {}


@pytest.mark.open_bug("KN22", shows="rarely")
def test_a_pool_makes_500k_lookups_a_second_beside_commits(tmp_path: Path) -> None:
    command = [COMMAND, "bench", "directory", "--nodes=16", "--memory=1GiB", "--seconds=3"]
    command += ["--commit-pause-ms=0", "--json", f"--dir={tmp_path}"]
    report = json.loads(subprocess.check_output(command, timeout=600))
    assert report["figures"]["lookups_per_s"] >= 500_000
