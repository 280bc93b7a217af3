"""A container's first process gets no wrong value, though Linux drops signals sent to it."""

import subprocess
import sys

import numpy as np
import pytest

from standins import COMMAND
from transfer.mounts import mounted, needs_a_standby
from transfer.test_mount_failures import READER, VALUES, create


@pytest.mark.parametrize("within", [["unshare", "--pid", "--fork"], []], ids=["pid 1", "control"])
def test_no_wrong_value_follows_a_loss(start_pool, tmp_path, within):
    """MNT5."""
    if subprocess.run([*within, "true"], check=False).returncode:
        pytest.skip("needs the right to make a pid namespace")
    stand_ins = start_pool(4)
    create(stand_ins.connect(3), values := np.concatenate([VALUES] * 4), scratch=True)
    np.save(tmp_path / "values.npy", values)
    read = [*within, sys.executable, "-c", READER, "mount/bay.nc", "values.npy", "loss"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": tmp_path}
    with mounted(stand_ins, tmp_path / "mount", node=0), subprocess.Popen(read, **pipes) as reader:
        assert reader.stdout.readline() == "True\n"
        stand_ins.kill(3, wipe=True)
        wrong = reader.communicate("\n")[0].count("wrong")
    assert wrong == 0


@needs_a_standby
@pytest.mark.parametrize("how", ["exec", ""], ids=["pid 1", "control"])
def test_a_reader_that_no_signal_reaches_cannot_open_the_file(stand_ins, pool, tmp_path, how):
    """The mount runs in the reader's own container."""
    within = ["unshare", "--pid", "--fork", "--mount-proc"]
    if subprocess.run([*within, "true"], check=False).returncode:
        pytest.skip("needs the right to make a pid namespace")
    create(pool, VALUES[:3])
    script = f"{COMMAND} mount {tmp_path} >&2 && {how} head -c 3 {tmp_path}/bay.nc; exit"
    with mounted(stand_ins, tmp_path.with_suffix(".outer")):  # It skips where there is no FUSE.
        command = [*within, "sh", "-c", script]
        done = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True)
    assert (done.stdout, "Permission denied" in done.stderr) == (
        ("", True) if how else ("CDF", False)
    )
