"""A node makes its share of the promised lookups, unless it is starved of cores."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from standins import default_environment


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
