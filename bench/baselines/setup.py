"""What every measurement shares: the sizes, the place on disk, and the `saltpan` command."""

import contextlib
import functools
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

MIB = 1 << 20
COLUMN_BYTES = 2 * 4 * 256


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


@dataclass(frozen=True)
class Setup:
    command: Path
    baseline: Path | None
    work: Path
    nodes: int
    memory_bytes: int
    sweeps: int
    scale: float
    node_settings: tuple[str, ...]
    columns: int = 512
    seed: int = 1

    def scaled(self, amount: float) -> int:
        """An amount of work at this run's scale."""
        return max(round(amount * self.scale), 1)

    def field_bytes(self, times_memory: float = 2) -> int:
        row_bytes = self.columns * COLUMN_BYTES
        rows = self.scaled(times_memory * self.nodes * self.memory_bytes / row_bytes)
        return max(rows, 2 * self.nodes) * row_bytes

    @property
    def rows(self) -> int:
        return self.field_bytes() // (self.columns * COLUMN_BYTES)

    def workload(self, times_memory: float = 2) -> list[str]:
        sizes = [f"--field={self.field_bytes(times_memory)}", f"--columns={self.columns}"]
        return [*sizes, f"--sweeps={self.sweeps}", f"--seed={self.seed}"]

    @property
    def pool_options(self) -> list[str]:
        sets = [f"--set={setting}" for setting in self.node_settings]
        return [f"--nodes={self.nodes}", f"--memory={self.memory_bytes}", *sets]

    def saltpan(self, *arguments: object) -> str:
        return subprocess.check_output([self.command, *map(str, arguments)], text=True)

    def reference(self) -> str:
        """The line in which the malloc version gives its answers."""
        return _reference(self)

    def reference_answers(self) -> dict:
        return json.loads(self.reference())["answers"]

    def campaign_command(self, *options: str, times_memory: float = 2) -> list[str]:
        run = [str(self.command), "bench", "campaign", "--json", f"--dir={self.work}"]
        return [*run, *self.pool_options, *self.workload(times_memory), *options]

    def campaign(self, *options: str, times_memory: float = 2) -> dict:
        """The report of one campaign. One with wrong answers raises."""
        command = self.campaign_command(*options, times_memory=times_memory)
        return json.loads(subprocess.check_output(command))

    @contextlib.contextmanager
    def pool(self) -> Iterator[Path]:
        """A fresh stand-in pool."""
        with tempfile.TemporaryDirectory(dir=self.work) as dir:
            try:
                self.saltpan("up", "--pool", dir, *self.pool_options)
                yield Path(dir)
            finally:
                self.saltpan("down", "--pool", dir)

    def status(self, pool: Path) -> dict:
        return json.loads(self.saltpan("status", "--json", "--pool", pool))

    def total(self, pool: Path, counter: str) -> int:
        return sum(node.get(counter) or 0 for node in self.status(pool)["nodes"])


@functools.cache
def _reference(setup: Setup) -> str:
    threads = f"--threads={2 * setup.nodes}"
    lines = setup.saltpan("bench", "rank", "reference", threads, *setup.workload()).splitlines()
    return next(line for line in lines if '"answers"' in line)
