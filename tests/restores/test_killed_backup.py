"""A backup that was killed can be run again (TOL15)."""

import os
import subprocess
import sys

import pytest

from saltpan.housekeeping import back_up
from standins import COMMAND, wait_until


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


@pytest.mark.parametrize("case", ["same name", "other name", "other name, old", "running, old"])
def test_only_abandoned_folders_are_removed(pool, tmp_path, case):
    code = """if True:
        import pathlib, sys, saltpan._unfinished
        with saltpan._unfinished.folder_for(pathlib.Path(sys.argv[1])) as folder:
            (folder / "0.npy").touch()
            input("begun\\n")
    """
    pool.create("small", 1)[:] = 1
    command = [sys.executable, "-c", code, tmp_path / ("b.2" if "other" in case else "b")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as first:
        assert first.stdout.readline()
        if "running" not in case:
            first.kill()
            first.wait()
        for each in tmp_path.rglob("*") if "old" in case else ():
            os.utime(each, (0, 0))
        back_up(pool, "small", tmp_path / "b")
        is_kept = case in ("other name", "running, old")
        assert len([*tmp_path.glob(".*")]) == 2 * is_kept
        first.kill()
