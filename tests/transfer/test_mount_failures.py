"""A read through the mount is whole, or its program hears that it has failed."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import netCDF4
import numpy as np
import pytest

import saltpan
from standins import COMMAND, MIB, running, wait_until
from transfer.mounts import HAS_STANDBY, mounted, needs_a_standby, tool

VALUES = 280 + np.random.default_rng(1).random((1500, 30, 40), "f4")
LOST_STEPS = (1300, 1309, 1318, 1327)


def create(pool: saltpan.Pool, values: np.ndarray = VALUES, **options: object) -> saltpan.Array:
    array = pool.create("bay/sst", values.shape, "f4", dims=("time", "lat", "lon"), **options)
    array[:] = values
    return array


@pytest.fixture(scope="module", params=["lost", "control"])
def bay(request, tmp_path_factory) -> Iterator[tuple[Path, bool]]:
    """A mounted file, and whether a few of its steps are lost."""
    with running(4) as stand_ins:
        create(stand_ins.connect(0), scratch=True)
        for step in LOST_STEPS:
            stand_ins.connect(3).open("bay/sst")[step] = VALUES[step]
        if is_lost := request.param == "lost":
            stand_ins.kill(3, wipe=True)
            wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss is known")
        with mounted(stand_ins, tmp_path_factory.mktemp("mount"), node=0) as mount:
            yield mount / "bay.nc", is_lost


def test_no_reader_gets_zeros_for_lost_bytes_or_beside_them(bay, tmp_path):
    """FIL3. Each reader gives the right values, or fails."""
    (path, is_lost), out = bay, tmp_path / "out.nc"
    refused = pytest.raises(OSError, match=os.strerror(errno.EIO))
    with refused if is_lost else contextlib.nullcontext(), netCDF4.Dataset(path) as file:
        np.testing.assert_array_equal(file["sst"][LOST_STEPS[0] - 1], VALUES[LOST_STEPS[0] - 1])
    if not is_lost:
        sound = np.load(path.with_suffix("") / "sst.npy", "r")[:1000]
        np.testing.assert_array_equal(sound, VALUES[:1000])

    def output(*command: object) -> str | None:
        done = subprocess.run([*map(str, command)], capture_output=True, text=True, check=False)
        assert is_lost or done.returncode == 0, done.stderr
        return None if done.returncode else done.stdout

    for options in ([], ["--bfr", 256 << 10], ["--bfr", 2 * MIB]):
        for step in (at for lost in LOST_STEPS for at in (lost - 1, lost)):
            if output("ncks", "-O", *options, "-d", f"time,{step}", path, out) is not None:
                with netCDF4.Dataset(out) as file:
                    np.testing.assert_array_equal(file["sst"][0], VALUES[step])
    python = [sys.executable, "-c"]
    in_scipy = "import sys, scipy.io as s; print(s.netcdf_file(sys.argv[1], mmap={}).variables"
    in_numpy = "import sys, numpy; print(numpy.load(sys.argv[1][:-3] + '/sst.npy', {!r}).min())"
    for command in (
        ["cdo", "-s", "output", "-fldmin", "-timmin"],
        ["Rscript", "-e", "cat(min(ncdf4::ncvar_get(ncdf4::nc_open(commandArgs(TRUE)), 'sst')))"],
        *([*python, in_scipy.format(maps) + "['sst'][:].min())"] for maps in (True, False)),
        *([*python, in_numpy.format(mode)] for mode in (None, "r")),
    ):
        least = output(*command, path)
        assert least is None if is_lost else float(least) == pytest.approx(280, abs=0.01), command
    assert (output("ncdump", path) is None) == is_lost


def test_fromfile_with_no_count_gives_nothing_for_lost_bytes(bay):
    """USE4."""
    path, is_lost = bay
    code = """if True:
        import os, sys, numpy
        header = os.path.getsize(sys.argv[1]) - int(sys.argv[2])
        print(numpy.fromfile(sys.argv[1], "f4", offset=header).min())
    """
    command = [sys.executable, "-c", code, path.with_suffix("") / "sst.npy", str(VALUES.nbytes)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (is_lost and done.returncode) or float(done.stdout) == pytest.approx(280, abs=0.01)


READER = """if True:
    import sys, netCDF4, numpy as np
    sst, values = netCDF4.Dataset(sys.argv[1])["sst"], np.load(sys.argv[2])
    print((sst[5000:5003] == values[5000:5003]).all(), flush=True)
    input()
    for index in (it for step in range(5000, 5500) for it in ((step, 0), step)):
        try:
            print("right" if (sst[index] == values[index]).all() else "wrong", flush=True)
        except (OSError, RuntimeError):
            print("error", flush=True)
"""


@pytest.mark.parametrize(
    "fault", ["loss", "crash", "share", pytest.param("mount", marks=needs_a_standby), "control"]
)
def test_a_fault_under_an_open_file_gives_no_wrong_value(start_pool, tmp_path, fault):
    """Its bytes are lost, its node crashes, its user's share is full, or the mount is killed.

    The reader goes on after an error, as a notebook's user would.
    """
    stand_ins, mount = start_pool(4), tmp_path / "mount"
    create(stand_ins.connect(3), values := np.concatenate([VALUES] * 4), scratch=True)
    array = stand_ins.connect(0).open("bay/sst")
    np.save(tmp_path / "values.npy", values)
    # Without a standby, only a command's mount opens netCDF files.
    form = ["--foreground"] if HAS_STANDBY else ["--", "sh", "-c", "echo it is mounted; cat"]
    serve = [COMMAND, "exec", "--node", "0", "--", COMMAND, "mount", mount, *form]
    read = [sys.executable, "-c", READER, mount / "bay.nc", "values.npy"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": tmp_path}
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(subprocess.Popen(serve, env=stand_ins.env, **pipes))
        assert "is mounted" in server.stdout.readline()
        stack.callback(tool, "fusermount3", "-uz", mount)
        reader = stack.enter_context(subprocess.Popen(read, **pipes))
        assert reader.stdout.readline() == "True\n"
        if fault in ("loss", "crash"):
            stand_ins.kill(3 if fault == "loss" else 0, wipe=True)
        elif fault == "mount":
            server.kill()
            server.wait()
        for count in (1000, 30, 1) if fault == "share" else ():
            ranges = [array.read(0)] * count
            with contextlib.suppress(saltpan.Unavailable):
                while True:
                    stack.enter_context(array.pool.transaction(*ranges).copying())
        said = {*reader.communicate("\n")[0].split()}
    assert said <= {"right"}
    assert "right" in said or fault != "control"
    assert reader.returncode == (0 if fault == "control" else -signal.SIGBUS)


FROM_FILE = """if True:
    import sys, numpy as np
    file = open(sys.argv[1], "rb")
    np.lib.format.read_magic(file), np.lib.format.read_array_header_1_0(file)
    print(flush=True)
    input()
    print(round(np.fromfile(file, "f4").min()))
"""


@pytest.mark.parametrize("fault", ["loss", pytest.param("mount", marks=needs_a_standby), "control"])
def test_fromfile_gives_nothing_after_a_fault_under_its_open_file(start_pool, tmp_path, fault):
    """USE4."""
    stand_ins, mount = start_pool(4), tmp_path / "mount"
    create(stand_ins.connect(3), np.concatenate([VALUES] * 4), scratch=True)
    serve = [COMMAND, "exec", "--node", "0", "--", COMMAND, "mount", "--foreground", mount]
    read = [sys.executable, "-c", FROM_FILE, mount / "bay/sst.npy"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": tmp_path}
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(subprocess.Popen(serve, env=stand_ins.env, **pipes))
        assert "is mounted" in server.stdout.readline()
        stack.callback(tool, "fusermount3", "-uz", mount)
        reader = stack.enter_context(subprocess.Popen(read, **pipes))
        reader.stdout.readline()
        if fault == "loss":
            stand_ins.kill(3, wipe=True)
        elif fault == "mount":
            server.kill()
            server.wait()
        printed = reader.communicate("\n")[0]
    expected = ("280\n", 0) if fault == "control" else ("", -signal.SIGBUS)
    assert (printed, reader.returncode) == expected


@pytest.mark.parametrize("how", ["clean", "crash"])
def test_an_open_file_keeps_its_version_across_a_restart(start_pool, tmp_path, monkeypatch, how):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(4)
    array = create(stand_ins.connect(0))
    with mounted(stand_ins, tmp_path, node=3), netCDF4.Dataset(tmp_path / "bay.nc") as file:
        (stand_ins.stop if how == "clean" else stand_ins.kill)(3)
        stand_ins.up()
        array[:] = 0
        np.testing.assert_array_equal(file["sst"][:], VALUES)
