"""A program that reads on after its mount was killed gets errors, and no stale value."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import netCDF4
import pytest

from standins import COMMAND, _is_running, wait_until
from transfer.mounts import needs_a_standby, tool
from transfer.test_mount_failures import VALUES, create

READER = """if True:
    import sys
    file, buffer = open(sys.argv[1], "rb", buffering=0), bytearray(6 << 20)
    print(flush=True)
    while file.readinto(buffer) == len(buffer):
        file.seek(0)
"""


def standby_of(server: subprocess.Popen) -> int:
    return int(Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text())


@needs_a_standby
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
def test_a_large_read_is_not_cut_short(stand_ins, pool, tmp_path, ending):
    """A program that only has the file open lives on, and the last process goes with the mount."""
    create(pool)
    serve = [COMMAND, "mount", "--foreground", mount := tmp_path / "mount"]
    with contextlib.ExitStack() as stack:
        server = subprocess.Popen(serve, env=stand_ins.env, stdout=subprocess.PIPE, text=True)
        assert "is mounted" in stack.enter_context(server).stdout.readline()
        stack.callback(subprocess.run, ["fusermount3", "-quz", mount], check=False)
        standby = standby_of(server)
        stack.enter_context(open(mount / "bay.nc", "rb"))
        array = stack.enter_context(open(mount / "bay/sst.npy", "rb"))
        read = [sys.executable, "-c", READER, mount / "bay.nc"]
        reader = stack.enter_context(subprocess.Popen(read, stdout=subprocess.PIPE, cwd=tmp_path))
        reader.stdout.readline()
        server.send_signal(ending)
        assert reader.wait() == -signal.SIGBUS
        with pytest.raises(OSError, match="not connected"):
            array.read()
    wait_until(lambda: not _is_running(standby), "the standby ends")


@pytest.mark.open_bug("FIL3")
@pytest.mark.parametrize("is_killed", [True, False], ids=["both killed", "control"])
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
            os.kill(standby_of(server), signal.SIGKILL)
            server.kill()
            server.wait()
        for step in (it for it in range(53, 60) for _ in range(2)):
            with contextlib.suppress(*(OSError, RuntimeError) * is_killed):
                assert (sst[step] == VALUES[step]).all()
