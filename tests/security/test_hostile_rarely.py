"""Attacks that have broken the fuzzer's checks, in runs that are too long and too unsure for CI."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.usefixtures("second_user")


def violations(dir: Path, check: str, attacks: str, seed: int, seconds: int) -> list[str]:
    """Those of one check. A run that gives no summary is an error, and no expected failure."""
    command = [sys.executable, "-m", "hostile", str(dir), "--only", attacks]
    command += ["--seed", str(seed), "--seconds", str(seconds)]
    subprocess.run(command, cwd=Path(__file__).parents[1])
    found = json.loads((dir / "summary.json").read_text())["violations"]
    return [each["what"] for each in found if each["check"] == check]


@pytest.mark.open_bug("KN18", shows="rarely")
def test_crossing_tiles_pause_no_other_user_for_a_second(public_dir: Path) -> None:
    assert violations(public_dir / "run", "pause", "raw-crossing-tiles", 4, 40) == []


@pytest.mark.open_bug("KN19", shows="rarely")
def test_a_flood_of_locate_keeps_a_node_within_its_memory(public_dir: Path) -> None:
    attacks = "raw-locations,raw-loads,raw-array-flood,tiles,scattered-writes"
    assert violations(public_dir / "run", "memory", attacks, 5011, 100) == []
