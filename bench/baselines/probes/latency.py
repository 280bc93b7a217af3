"""Commits and reads of 4 KiB, each in turn with the disk's own: on an idle pool, and on a busy one.

The caller is Python, attached to node 0 but outside its cap, so that it takes no memory from the
campaign.
"""

import contextlib
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from ..disk import SmallTransfers
from ..setup import MIB, Setup
from .sweeps import PAGE_ITEMS, noise, noisy

# A person or a monitor, not a load of its own.
PAUSE_S = 0.01


class Prober:
    def __init__(self, setup: Setup, pool: Path) -> None:
        self.pages = setup.scaled(512 * MIB / 8 / PAGE_ITEMS)
        noisy(pool, "probe/read", self.pages * PAGE_ITEMS, node=setup.nodes - 1)
        self.written = noisy(pool, "probe/written", PAGE_ITEMS)
        self.source = self.written.pool.open("probe/read")
        self.disk = SmallTransfers(setup.work)
        self.commits = 0

    def commit(self) -> None:
        self.commits += 1
        self.written[:] = self.commits

    def read(self) -> None:
        start = random.randrange(self.pages) * PAGE_ITEMS
        assert np.array_equal(
            self.source[start : start + PAGE_ITEMS], noise(np.arange(PAGE_ITEMS) + start)
        )

    def sample(self, go_on: Callable[[int], bool], pause_s: float) -> dict[str, list[float]]:
        """The seconds that each call took, in rounds, for as long as `go_on(rounds)`."""
        calls = {"commit_s": self.commit, "synced_write_s": self.disk.synced_write}
        calls |= {"read_s": self.read, "direct_read_s": self.disk.read}
        seconds = {name: [] for name in calls}
        while not seconds["commit_s"] or go_on(len(seconds["commit_s"])):
            for name, call in calls.items():
                started = time.perf_counter()
                call()
                seconds[name].append(round(time.perf_counter() - started, 6))
            time.sleep(pause_s)
        assert (self.written[:] == self.commits).all()
        return seconds

    def close(self) -> None:
        self.disk.close()


def idle(setup: Setup) -> dict:
    with setup.pool() as pool, contextlib.closing(Prober(setup, pool)) as prober:
        return prober.sample(lambda rounds: rounds < setup.scaled(2000), 0)


def during_campaign(setup: Setup) -> dict:
    """Samples by phase. The campaign says on standard error when each begins."""
    steps = {word: threading.Event() for word in ["working", "stencil", "clustering", "checking"]}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    said = []

    def listen() -> None:
        for line in campaign.stderr:
            said.append(line)
            for word, step in steps.items():
                if f"] {word}" in line:
                    step.set()
        for step in steps.values():
            step.set()

    with subprocess.Popen(setup.campaign_command(), **pipes) as campaign:
        try:
            threading.Thread(target=listen, daemon=True).start()
            steps["working"].wait()
            # Held still, so that the probe's arrays are made before the timed phases.
            campaign.send_signal(signal.SIGSTOP)
            (pool,) = setup.work.glob("saltpan-campaign-*")
            with contextlib.closing(Prober(setup, pool)) as prober:
                campaign.send_signal(signal.SIGCONT)
                steps["stencil"].wait()
                stencil = prober.sample(lambda _: not steps["clustering"].is_set(), PAUSE_S)
                analyses = prober.sample(lambda _: not steps["checking"].is_set(), PAUSE_S)
            report = campaign.stdout.read()
            assert campaign.wait() == 0, "".join(said)
        finally:
            campaign.kill()
    return {"stencil": stencil, "analyses": analyses, "wall_s": json.loads(report)["wall_s"]}
