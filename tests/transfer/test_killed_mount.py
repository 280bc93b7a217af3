"""A program that reads on after its mount was killed gets errors, and no stale value."""

import contextlib
import hashlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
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


def children_of(server: subprocess.Popen) -> set[int]:
    return {*map(int, Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text().split())}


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
        (standby,) = children_of(server)
        file = stack.enter_context(open(mount / "bay.nc", "rb"))
        read = [sys.executable, "-c", READER, mount / "bay.nc"]
        reader = stack.enter_context(subprocess.Popen(read, stdout=subprocess.PIPE, cwd=tmp_path))
        reader.stdout.readline()
        server.send_signal(ending)
        assert reader.wait() == -signal.SIGBUS
        with pytest.raises(OSError, match="not connected"):
            os.fstatvfs(file.fileno())
    wait_until(lambda: not _is_running(standby), "the standby ends")


RETRIES = """if True:
    import contextlib, hashlib, os, sys, netCDF4
    sst = netCDF4.Dataset(sys.argv[1])["sst"]
    sst[50:53]
    print(os.getpid(), flush=True)
    input()
    for step in (it for it in range(53, 60) for _ in range(2)):
        with contextlib.suppress(OSError, RuntimeError):
            print(hashlib.sha256(sst[step].filled().astype("f4").tobytes()).hexdigest())
"""


def digest(values: np.ndarray) -> str:
    return hashlib.sha256(values.astype("f4").tobytes()).hexdigest()


@pytest.mark.parametrize("is_killed", [True, False], ids=["both killed", "control"])
def test_a_command_fails_and_prints_no_value_if_its_mount_is_killed(
    stand_ins, pool, tmp_path, is_killed
):
    """FIL3. The next command clears the dead mount away."""
    create(pool, VALUES[:100])
    mount = tmp_path / "mount"
    command = [COMMAND, "mount", mount, "--", sys.executable, "-c", RETRIES, mount / "bay.nc"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=stand_ins.env, **pipes) as server:
        reader = int(server.stdout.readline())
        if is_killed:
            for child in children_of(server) - {reader}:
                os.kill(child, signal.SIGKILL)
            server.kill()
            wait_until(lambda: not _is_running(reader), "the command ends with its mount")
        printed = server.communicate("\n")[0].split()
    stored = [digest(VALUES[step]) for step in range(53, 60) for _ in range(2)]
    assert (server.returncode, printed) == ((-signal.SIGKILL, []) if is_killed else (0, stored))
    assert stand_ins.command("mount", mount, "--", "ls", mount).stdout.split() == ["bay", "bay.nc"]


@needs_a_standby
def test_a_mount_that_has_lost_its_standby_opens_no_netcdf_file(stand_ins, pool, tmp_path):
    """FIL3."""
    create(pool, VALUES[:3])
    serve = [COMMAND, "mount", "--foreground", mount := tmp_path / "mount"]
    with contextlib.ExitStack() as stack:
        server = subprocess.Popen(serve, env=stand_ins.env, stdout=subprocess.PIPE, text=True)
        assert "is mounted" in stack.enter_context(server).stdout.readline()
        stack.callback(tool, "fusermount3", "-uz", mount)
        assert tool("head", "-c3", mount / "bay.nc") == "CDF"
        os.kill(*children_of(server), signal.SIGKILL)

        def is_refused() -> bool:
            done = subprocess.run(["head", "-c3", mount / "bay.nc"], capture_output=True)
            return b"Permission denied" in done.stderr

        wait_until(is_refused, "the mount notices")
        assert (np.load(mount / "bay/sst.npy") == VALUES[:3]).all()


@needs_a_standby
@pytest.mark.open_bug("K124")
def test_a_reader_gets_no_wrong_value_once_both_processes_are_killed(stand_ins, pool, tmp_path):
    create(pool, VALUES[:100])
    serve = [COMMAND, "mount", "--foreground", mount := tmp_path / "mount"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with contextlib.ExitStack() as stack:
        server = subprocess.Popen(serve, env=stand_ins.env, stdout=subprocess.PIPE)
        stack.enter_context(server).stdout.readline()
        stack.callback(tool, "fusermount3", "-uz", mount)
        read = [sys.executable, "-c", RETRIES, mount / "bay.nc"]
        (reader := stack.enter_context(subprocess.Popen(read, **pipes))).stdout.readline()
        for pid in (*children_of(server), server.pid):
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda pid=pid: not _is_running(pid), "a process of the mount ends")
        printed = reader.communicate("\n")[0].split()
    assert {*printed} <= {digest(VALUES[step]) for step in range(53, 60)}
