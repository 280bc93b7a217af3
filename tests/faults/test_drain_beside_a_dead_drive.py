"""A drain must not take the third failure domain away from a pool that has a dead drive."""

import contextlib
import fcntl
import os
import re
import shutil
import struct
import subprocess

import pytest

from standins import MIB, noise, running, wait_until

EXT4_IOC_SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


@pytest.mark.parametrize("case", ["drive_is_dead", "control"])
def test_commits_go_on_after_a_drain_is_asked_for_beside_a_dead_drive(case):
    with running(6) as nodes, contextlib.ExitStack() as stack:
        nodes.command("down")
        image, drive = nodes.dir / "image", nodes.dir / "drive"
        subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", image, "300M"], check=True)
        if subprocess.run(["mount", "--mkdir", "-o", "loop", image, drive]).returncode:
            pytest.skip("this user may not mount a file system here")
        stack.callback(subprocess.run, ["umount", "--lazy", drive])
        shutil.move(nodes.dir / "node-5", drive / "saltpan")
        for node, rack in enumerate("aabbcd"):
            config = nodes.dir / "conf" / f"node-{node}.toml"
            config.write_text(f'{config.read_text()}domain = "{rack}"\n')
        config.write_text(re.sub(r"(?m)^dir = .*$", f'dir = "{drive}/saltpan"', config.read_text()))
        nodes.up()
        nodes.wait_for_health()
        array = nodes.connect(0).create("a", MIB, "u1")

        stack.callback(os.close, handle := os.open(drive, os.O_RDONLY))
        assert os.path.ismount(drive)
        fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, NO_FLUSH)

        def is_noticed():
            array[:] = noise(0, MIB)
            return nodes.total("flash_drives_failed")

        wait_until(is_noticed, "the drive to count as failed")
        if case == "control":
            nodes.kill(5)
            wait_until(lambda: nodes.counters("state")[5] == "down", "its lease to end")
        wait_until(lambda: nodes.status()["under_protected_bytes"] == 0, "repair")
        if nodes.command("drain", "--no-wait", 4, check=False).returncode == 0:
            wait_until(lambda: nodes.counters("state")[4] != "up", "the drain to begin")
        for seed in range(200):  # The writer's node hears of the drain within a heartbeat.
            array[:] = noise(seed, MIB)
        assert nodes.counters("state")[4] == "up"
        if case == "drive_is_dead":
            wait_until(lambda: not nodes.counters("flash_capacity_bytes")[5], "no flash on offer")
