"""A commit counts no holder whose drive has died."""

import contextlib
import fcntl
import os
import re
import shutil
import subprocess
import time

import numpy as np
import pytest

import saltpan
from faults.test_drain_beside_a_dead_drive import EXT4_IOC_SHUTDOWN, NO_FLUSH
from standins import MIB, noise, running


@pytest.mark.waits
@pytest.mark.open_bug("VOT3", raises=saltpan.RangeLost, shows="often")
def test_a_commit_after_a_drives_death_survives_two_losses():
    with running(8) as nodes, contextlib.ExitStack() as stack:
        nodes.command("down")
        image, drive = nodes.dir / "image", nodes.dir / "drive"
        subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", image, "1500M"], check=True)
        if subprocess.run(["mount", "--mkdir", "-o", "loop", image, drive]).returncode:
            pytest.skip("this user may not mount a file system here")
        stack.callback(subprocess.run, ["umount", "--lazy", drive])
        shutil.move(nodes.dir / "node-7", drive / "saltpan")
        config = nodes.dir / "conf" / "node-7.toml"
        config.write_text(re.sub(r"(?m)^dir = .*$", f'dir = "{drive}/saltpan"', config.read_text()))
        nodes.up()
        nodes.wait_for_health()
        is_voter = nodes.counters("voter")
        *later, reader = sorted(range(1, 7), key=lambda it: is_voter[it])[:3]
        stack.callback(os.close, handle := os.open(drive, os.O_RDONLY))
        assert os.path.ismount(drive)

        array, values = nodes.connect(0).create("a", 48 * MIB, "u1"), noise(1, 48 * MIB)
        try:
            with array.write().copying() as transaction:
                transaction.write_from(values)
                time.sleep(2)  # For its shards to reach their holders.
                fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, NO_FLUSH)
                time.sleep(3)
        except saltpan.Refused:
            return
        nodes.kill(*later)
        assert np.array_equal(nodes.connect(reader).open("a")[:], values)
