"""A program that reads on after its mount was killed gets errors, and no stale value."""

import contextlib
import subprocess

import netCDF4
import pytest

from standins import COMMAND
from transfer.mounts import tool
from transfer.test_mount_failures import VALUES, create


@pytest.mark.open_bug("FIL3")
@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "control"])
def test_a_read_that_is_tried_again_gives_no_other_value(stand_ins, pool, tmp_path, is_killed):
    create(pool, VALUES[:100])
    serve = [COMMAND, "mount", "--foreground", tmp_path / "mount"]
    with contextlib.ExitStack() as stack:
        server = subprocess.Popen(serve, env=stand_ins.env, stdout=subprocess.PIPE, text=True)
        assert "is mounted" in stack.enter_context(server).stdout.readline()
        stack.callback(tool, "fusermount3", "-uz", tmp_path / "mount")
        sst = stack.enter_context(netCDF4.Dataset(tmp_path / "mount/bay.nc"))["sst"]
        assert (sst[50:53] == VALUES[50:53]).all()
        if is_killed:
            server.kill()
            server.wait()
        for step in (it for it in range(53, 60) for _ in range(2)):
            with contextlib.suppress(*(OSError, RuntimeError) * is_killed):
                assert (sst[step] == VALUES[step]).all()
