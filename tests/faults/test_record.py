"""A short run of the record checker. For long ones, see tests/README.md."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from standins import default_environment

_ROLES = "cutter=1,reader=1,appender=1,totaller,lodger=1,housekeeper,exporter,forecaster=1"


def test_a_record_of_five_nodes_that_lose_their_disks_keeps_the_promises():
    command = [sys.executable, "-m", "tests.record", "--nodes", "5", "--seconds", "15"]
    command += ["--roles", _ROLES, "--faults", "pair,kill,restart,wipe,old-disk", "--ballast", "8"]
    command += ["--first", "view-pause"]
    command += ["--datasets", "days", "--dir", os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")]
    done = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        env=default_environment(),
        stdout=subprocess.PIPE,
        text=True,
    )
    print(done.stdout)
    summary = json.loads(done.stdout.splitlines()[-1])
    assert summary["violations"] == {}
    assert summary["checked"]["36"], "a view was read after a pause of its node"
    # Also that there were reads to check.
    assert done.returncode == 0


def test_a_record_of_clones_keeps_the_promises():
    command = [sys.executable, "-m", "tests.record", "--nodes", "5", "--seconds", "10"]
    command += ["--roles", "cutter=1,cloner=1,modeller", "--faults", "pair,kill,wipe"]
    command += ["--ballast", "8", "--datasets", "days"]
    command += ["--dir", os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")]
    root, env = Path(__file__).parents[2], default_environment()
    done = subprocess.run(command, cwd=root, env=env, stdout=subprocess.PIPE, text=True)
    print(done.stdout)
    summary = json.loads(done.stdout.splitlines()[-1])
    assert summary["violations"] == {}
    assert summary["checked"]["130"], "a clone was read"
    assert done.returncode == 0


def test_a_record_with_readers_over_http_and_a_node_that_only_runs_programs_keeps_the_promises():
    command = [sys.executable, "-m", "tests.record", "--nodes", "5", "--seconds", "10", "--login"]
    command += ["--roles", "cutter=2,forecaster=1,browser=2", "--faults", "pair,kill,restart,wipe"]
    command += ["--ballast", "8", "--datasets", "days"]
    command += ["--dir", os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")]
    options = {"cwd": Path(__file__).parents[2], "env": default_environment(), "text": True}
    done = subprocess.run(command, stdout=subprocess.PIPE, **options)
    print(done.stdout)
    summary = json.loads(done.stdout.splitlines()[-1])
    assert summary["violations"] == {}
    assert {"160", "161", "162", "163"} <= summary["checked"].keys()
    assert done.returncode == 0


@pytest.mark.open_bug("FNL6", shows="rarely", raises=AssertionError)
def test_no_small_update_waits_ten_seconds_behind_its_users_other_calls() -> None:
    command = [sys.executable, "-m", "tests.record", "--nodes", "8", "--seconds", "100"]
    command += ["--ballast", "32", "--seed", "91000"]
    command += ["--dir", os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")]
    root, env = Path(__file__).parents[2], default_environment()
    done = subprocess.run(command, cwd=root, env=env, stdout=subprocess.PIPE, text=True)
    print(done.stdout)
    violations = json.loads(done.stdout.splitlines()[-1])["violations"]
    stalls = violations.pop("7: a small update on an unharmed node stalled", 0)
    if violations:
        pytest.fail(f"other promises were broken: {violations}")
    assert stalls == 0
