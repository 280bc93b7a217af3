"""Runs tests/slurm in namespaces of its own, so that no daemon is reached from outside or left."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

# Slurm resolves no name on a machine whose only address is the loopback's.
NETWORK = 'ip link set lo up && ip address add 10.0.0.1/32 dev lo && "$@"'


@pytest.mark.skipif(not os.path.exists("/usr/sbin/slurmctld"), reason="needs Slurm")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run slurmd")
def test_the_slurm_files_work_under_a_real_slurm():
    scenarios = Path(__file__).with_name("slurm") / "scenarios.py"
    namespaces = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    command = [sys.executable, "-m", "pytest", "-xq", "-p", "no:cacheprovider", scenarios]
    assert subprocess.run([*namespaces, "sh", "-c", NETWORK, "-", *command]).returncode == 0
