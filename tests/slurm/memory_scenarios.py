"""A Slurm that kills a step by its resident size. Only operations/test_slurm.py collects this."""

import subprocess
import sys

import standins
from slurm import cluster
from views.test_resident_size import FILL

OVER_MEMORY_KILL = """
SelectTypeParameters=CR_Core_Memory
JobAcctGatherType=jobacct_gather/linux
JobAcctGatherFrequency=task=1
JobAcctGatherParams=OverMemoryKill
"""
# It sweeps 480 MiB, and Slurm looks after each sweep.
SWEEP = """
import time, saltpan
with saltpan.connect().open("sst").read(sweeps=4) as x:
    for _ in range(4):
        assert [int(values.max()) for values in x] == [*range(480)]
        time.sleep(1.1)
"""
# It maps as much shared memory, as a view once did, and waits to be killed.
CONTROL = """
import mmap, time
shared = mmap.mmap(-1, 480 << 20)
shared[::4096] = bytes(480 << 8)
time.sleep(80)
"""


def test_a_step_sweeps_more_than_its_memory_under_over_memory_kill():
    with (
        standins.running(1, "--flash", "4GiB", memory="2GiB") as stand_ins,
        cluster.running(stand_ins, 1, OVER_MEMORY_KILL) as slurm,
    ):
        stand_ins.run(0, FILL)

        def step(*program: str) -> subprocess.CompletedProcess[str]:
            command = ["srun", "--mem=400M", *program]
            return subprocess.run(command, env=slurm.env, capture_output=True, text=True)

        swept = step("saltpan", "exec", "--", sys.executable, "-c", SWEEP)
        assert swept.returncode == 0, swept.stderr
        assert "exceeded memory limit" in step(sys.executable, "-c", CONTROL).stderr.lower()
