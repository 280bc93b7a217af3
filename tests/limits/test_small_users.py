"""A user who holds next to nothing can write beside a hog and a large writer."""

import json
import subprocess
import sys
from pathlib import Path

from standins import default_environment


def test_a_small_user_is_not_turned_down_as_the_flash_fills(public_dir):
    options = "--seed 10500 --nodes 6 --seconds 80 --flash 128MiB --flash-cache 0B --ballast 64"
    options += " --faults view-pause,pair,pause,hung-disk,slow-leader"
    options += " --roles hog,holder,cutter=2,glutton,bystander,weigher"
    command = [sys.executable, "-m", "tests.record", *options.split(), "--dir", str(public_dir)]
    done = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        env=default_environment(),
        stdout=subprocess.PIPE,
        text=True,
    )
    violations = json.loads(done.stdout.splitlines()[-1])["violations"]
    assert [each for each in violations if each.startswith("79:")] == []
