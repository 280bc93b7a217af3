"""A container's first process gets no wrong value, though Linux drops signals sent to it."""

import subprocess
import sys

import numpy as np
import pytest

from transfer.mounts import mounted
from transfer.test_mount_failures import READER, VALUES, create


@pytest.mark.open_bug("MNT5")
@pytest.mark.parametrize("within", [["unshare", "--pid", "--fork"], []], ids=["pid 1", "control"])
def test_no_wrong_value_follows_a_loss(start_pool, tmp_path, within):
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
