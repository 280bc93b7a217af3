"""A backup that was killed can be run again."""

import subprocess

import pytest

from standins import COMMAND, wait_until


@pytest.mark.open_bug("TOL15")
@pytest.mark.usefixtures("second_user")
@pytest.mark.parametrize("wrapper", ["", "unshare -pf --kill-child"], ids=["control", "container"])
def test_a_killed_backup_can_be_run_again(stand_ins, pool, public_dir, wrapper):
    pool.create("small", 1)[:] = 1
    pool.create("endless", 1 << 40, "u1")
    command = [*wrapper.split(), COMMAND, "backup", "/", public_dir / "nightly"]
    with subprocess.Popen(command, env=stand_ins.env) as first:
        try:
            wait_until(lambda: [*public_dir.glob(".nightly*/1.npy")], "the backup to begin")
        finally:
            first.kill()
    pool.delete("endless")
    second = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True)
    assert second.returncode == 0, second.stderr
