"""One machine's nodes. Each machine is a failure domain."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .meeting import TIMEOUT_S, Meeting

VOTERS = 5


@dataclass
class Machine:
    hosts: list[str]
    me: int
    folder: Path
    logs: Path
    port: int
    each: int
    """Nodes on a machine. The first five have one, and keep the directory."""
    voters_apart: bool
    settings: list[str]
    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def nodes_of(self, machine: int) -> range:
        if machine < VOTERS:
            return range(machine, machine + 1)
        first = VOTERS + (machine - VOTERS) * self.each
        return range(first, first + self.each)

    @property
    def node_count(self) -> int:
        return self.nodes_of(len(self.hosts) - 1).stop

    @property
    def worker_count(self) -> int:
        return self.node_count - VOTERS * self.voters_apart

    @property
    def workers(self) -> dict[int, int]:
        """The node of each worker on this machine."""
        first = VOTERS * self.voters_apart
        return {node - first: node for node in self.nodes_of(self.me) if node >= first}

    def environment(self, node: int) -> dict[str, str]:
        return os.environ | {"SALTPAN_SOCKET": f"{self.folder}/{node}.sock"}

    def status(self) -> dict[str, Any] | None:
        done = self._ask("status", "--json")
        return None if done.returncode else json.loads(done.stdout)

    def found(self, meeting: Meeting) -> None:
        """Makes a new pool, and returns on all machines once every node is up."""
        self.folder.mkdir(parents=True)
        for node in self.nodes_of(self.me):
            self._config(node).write_text("\n".join(self._settings(node)))
        key = self.folder / "key"
        if self.me == 0:
            subprocess.run(["saltpan", "init", "--config", self._config(0)], check=True)
        secret = meeting.meet(key.read_bytes().hex() if self.me == 0 else "")
        key.touch(0o600)
        key.write_bytes(bytes.fromhex(secret))
        os.sync()
        if self.me < VOTERS:
            self.start()
        if self.me == 0:
            _wait_until(lambda: self._ask("resume").returncode == 0)
            _wait_until(lambda: self._count(lambda node: node["voter"]) == VOTERS)
        meeting.meet()
        if self.me >= VOTERS:
            self.start()
        if self.me == 0:
            _wait_until(lambda: self._count(lambda node: node["state"] == "up") == self.node_count)
        meeting.meet()

    def start(self) -> None:
        for node in self.nodes_of(self.me):
            with (self.logs / f"node-{node}.log").open("a") as log:
                command = ["saltpan", "node", "--config", self._config(node)]
                self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def remove(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.folder)

    def _config(self, node: int) -> Path:
        return self.folder / f"{node}.toml"

    def _settings(self, node: int) -> list[str]:
        values = {
            "id": node,
            "address": f"{self.hosts[self.me]}:{self.port + node}",
            "listen": f"0.0.0.0:{self.port + node}",
            "domain": f"machine-{self.me}",
            "seeds": [f"{host}:{self.port + at}" for at, host in enumerate(self.hosts[:VOTERS])],
            "dir": f"{self.folder}/{node}",
            "key": f"{self.folder}/key",
            "socket": f"{self.folder}/{node}.sock",
        }
        own = self.settings
        if self.voters_apart and node < VOTERS:
            own = ['memory = "16GiB"', "directory_only = true"]
        return [f"{name} = {json.dumps(value)}" for name, value in values.items()] + own

    def _ask(self, *words: str) -> subprocess.CompletedProcess[bytes]:
        environment = self.environment(self.nodes_of(self.me)[0])
        return subprocess.run(["saltpan", *words], env=environment, capture_output=True)

    def _count(self, is_counted: Callable[[dict[str, Any]], bool]) -> int:
        status = self.status()
        return sum(bool(is_counted(node)) for node in status["nodes"]) if status else 0


def _wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("the pool did not come up")
        time.sleep(0.3)
