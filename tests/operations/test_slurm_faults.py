"""Runs tests/slurm/maintenance_scenarios.py, each case in namespaces of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from operations.test_slurm import NETWORK

pytestmark = [
    pytest.mark.waits,
    pytest.mark.skipif(not os.path.exists("/usr/sbin/slurmctld"), reason="needs Slurm"),
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can run slurmd"),
    pytest.mark.parametrize("case", ["trigger", "control"]),
]


def passes(test: str) -> bool:
    scenario = f"{Path(__file__).parents[1]}/slurm/maintenance_scenarios.py::{test}"
    namespaces = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", scenario]
    return subprocess.run([*namespaces, "sh", "-c", NETWORK, "-", *command]).returncode == 0


def test_a_finished_team_job_is_completed_whichever_node_it_lost(case: str) -> None:
    assert passes(f"test_first_machine[{case}]")


def test_a_team_job_is_requeued_if_its_last_machine_is_drained(case: str) -> None:
    assert passes(f"test_last_machine[{case}]")


def test_the_hook_does_not_complete_a_drain_under_a_suspended_job(case: str) -> None:
    assert passes(f"test_suspension[{case}]")
