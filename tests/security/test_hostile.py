"""A short run of the hostile-user fuzzer. For long ones, see tests/hostile/README.md."""

import itertools
import json
import subprocess
import sys
from pathlib import Path

import pytest

from hostile import plan
from hostile.record import Record


def test_a_seed_gives_the_same_episodes_and_they_use_every_attack():
    names = [f"attack-{number}" for number in range(50)]
    first, again, other = (
        list(itertools.islice(plan.episodes(seed, names, 6, None), 50)) for seed in (1, 1, 2)
    )
    assert first == again != other
    assert {attack.name for episode in first for attack in episode.attacks} == set(names)
    assert {episode.quota for episode in first} == set(plan.QUOTAS)


def test_a_pause_is_a_violation_even_if_the_machine_stalled_too(tmp_path):
    record = Record(tmp_path)
    record.add("control", "late", {"probe": "cpu", "end": 10.0, "seconds": 0.9})
    record.add("victim", "gap", {"end": 5.0, "seconds": 0.99, "slowest": "a write"})
    record.add("victim", "gap", {"end": 10.0, "seconds": 1.0, "slowest": "a write"})
    (pause,) = record.summary()["violations"]
    assert (pause["check"], pause["seconds"], pause["control_cpu_late_s"]) == ("pause", 1.0, 0.9)


def attack(dir: Path, *options: str) -> dict:
    command = [sys.executable, "-m", "hostile", dir, "--seed", "1", *options]
    done = subprocess.run(command, cwd=Path(__file__).parents[1])
    summary = json.loads((dir / "summary.json").read_text())
    assert summary["violations"] == []
    assert done.returncode == 0
    return summary


@pytest.mark.parametrize("revisions", [False, True], ids=["plain", "revisions"])
def test_a_hostile_user_harms_no_other(second_user, public_dir, monkeypatch, revisions):
    if revisions:
        monkeypatch.setenv("SALTPAN_HOSTILE_REVISIONS", "1")
    # One more attack in the deck would change all of this seed's episodes.
    summary = attack(public_dir / "run", "--seconds", "45", "--without", "raw-small-reads")
    # A run in which little happened proves little.
    assert summary["episodes"] >= 5
    assert summary["victim_commits"] > 500
    assert summary["hostile_calls"]["ok"] > 1000


def test_nor_by_small_reads(second_user, public_dir):
    summary = attack(public_dir / "run", "--seconds", "8", "--only", "raw-small-reads")
    assert summary["victim_commits"] > 50
    assert summary["hostile_calls"]["ok"] > 1000
