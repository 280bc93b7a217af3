"""A bad file or a hung archive costs other work little time."""

import os
import signal
import subprocess

import numpy as np
import pytest
import xarray as xr

from standins import COMMAND, running, wait_until

pytestmark = pytest.mark.waits


@pytest.mark.open_bug("TIR5", raises=subprocess.TimeoutExpired)
@pytest.mark.filterwarnings("ignore:Consolidated")
def test_stage_soon_names_a_missing_chunk_that_is_not_whole_rows(stand_ins, folder):
    values = np.random.default_rng(0).integers(0, 100, (3650, 64, 64)).astype("f4")
    encoding = {"sst": {"chunks": (3650, 32, 32)}}
    xr.Dataset({"sst": (("t", "y", "x"), values)}).to_zarr(folder / "a.zarr", encoding=encoding)
    stand_ins.command("import", "--in-place", folder / "a.zarr", "d")
    (bad := folder / "a.zarr/sst/c/0/1/1").unlink()
    options = {"env": stand_ins.env, "capture_output": True, "text": True, "timeout": 15}
    assert str(bad) in subprocess.run([COMMAND, "stage", "d"], **options).stderr


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="it takes FUSE")
@pytest.mark.open_bug("TIR9", raises=subprocess.TimeoutExpired)
def test_a_hung_archive_does_not_delay_archiving_to_another(stand_ins, public_dir):
    """The hung one is a mount of another pool, whose processes are stopped."""
    stand_ins.connect().create("a", 4, "f4")[:] = 1
    hung, healthy = public_dir / "hung", public_dir / "healthy"
    hung.mkdir(), healthy.mkdir()
    archives = "--archive", f"hung=file://{hung}/sub", "--archive", f"healthy=file://{healthy}"
    options = {"env": stand_ins.env, "stdin": subprocess.PIPE, "start_new_session": True}
    with subprocess.Popen([COMMAND, "mount", hung, "--", "cat"], **options) as mount:
        wait_until(hung.is_mount, "the mount")
        with running(3, *archives) as other:
            other.connect().create("a", 8, "f4")[:] = 1
            os.killpg(mount.pid, signal.SIGSTOP)
            try:
                # A node gives up on an archive after 20 s.
                command = [COMMAND, "archive", "a", "--to", "healthy"]
                subprocess.run(command, env=other.env, check=True, timeout=19)
            finally:
                os.killpg(mount.pid, signal.SIGCONT)
