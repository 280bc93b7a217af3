"""A pool on this machine, run as real machines run it: `saltpan init`, then `saltpan node`."""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from . import network
from .network import Network

_KNOBS = ["clock_offset_s", "write_errno", "sync_errno"]  # As in spoiler.c.
VOTERS = 5


def _free_addresses(count: int) -> list[str]:
    # Below the ports that the kernel hands out, so that none is taken while its node is down.
    addresses = []
    for port in range(10_000 + os.getpid() % 2000 * 10, 32_000):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                addresses.append(f"127.0.0.1:{port}")
        if len(addresses) == count:
            break
    return addresses


class Cluster:
    def __init__(
        self, dir: Path, size: int, command: str | None, net: Network | None, memory: list[str]
    ) -> None:
        self.dir = dir
        self.nodes = range(size)
        self.network = net
        self.command = (
            command or shutil.which("saltpan", path=Path(sys.executable).parent) or "saltpan"
        )
        self._processes: dict[int, subprocess.Popen] = {}
        for part in ("conf", "run", "log"):
            (dir / part).mkdir(parents=True)
        source = Path(__file__).with_name("spoiler.c")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", source, "-o", dir / "spoiler.so", "-ldl"], check=True
        )
        self._configure(memory)
        init = [self.command, "init", "--config", self._config(0)]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)

    def _configure(self, memory: list[str]) -> None:
        addresses = [f"{network.address(node)}:{network.PORT}" for node in self.nodes]
        addresses = addresses if self.network else _free_addresses(len(self.nodes))
        for node in self.nodes:
            settings = {
                "id": node,
                "address": addresses[node],
                "domain": f"node-{node}",
                "seeds": addresses,
                "dir": str(self.flash(node)),
                "key": str(self.dir / "key"),
                "socket": str(self.socket(node)),
                "memory": memory[node % len(memory)],
                "flash": "2GiB",
                "flash_cache": "32MiB" if node % 2 else "0B",
                "log": "text",
            }
            lines = (f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
            self._config(node).write_text("".join(lines))
            self._knobs(node).write_bytes(bytes(8 * len(_KNOBS)))

    def _config(self, node: int) -> Path:
        return self.dir / "conf" / f"node-{node}.toml"

    def _knobs(self, node: int) -> Path:
        return self.dir / "run" / f"node-{node}.knobs"

    def flash(self, node: int) -> Path:
        return self.dir / f"node-{node}"

    def socket(self, node: int) -> Path:
        return self.dir / "run" / f"node-{node}.sock"

    def turn(self, node: int, knob: str, value: int) -> None:
        with self._knobs(node).open("r+b") as knobs:
            knobs.seek(8 * _KNOBS.index(knob))
            knobs.write(struct.pack("q", value))

    def exit_status(self, node: int) -> int | None:
        """Not None if the node stopped by itself."""
        return self._processes[node].poll() if node in self._processes else None

    def start(self, *nodes: int) -> None:
        for node in nodes:
            command = [
                "setpriv",
                "--pdeathsig=KILL",
                *(self.network.entering(node) if self.network else []),
            ]
            command += [
                "env",
                f"LD_PRELOAD={self.dir / 'spoiler.so'}",
                f"SPOILER={self._knobs(node)}",
            ]
            command += [self.command, "node", "--config", self._config(node)]
            with (self.dir / "log" / f"node-{node}.log").open("a") as log:
                self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal(self, number: int, *nodes: int) -> None:
        for node in nodes:
            self._processes[node].send_signal(number)

    def kill(self, *nodes: int) -> None:
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self._processes.pop(node).wait()

    def stop(self) -> None:
        self.kill(*self._processes)

    def launch(self, via: int, *args: object) -> subprocess.Popen:
        """Starts `saltpan ARGS`, attached to a node."""
        env = {name: value for name, value in os.environ.items() if not name.startswith("SALTPAN_")}
        return subprocess.Popen(
            [self.command, *map(str, args)],
            env=env | {"SALTPAN_SOCKET": str(self.socket(via))},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def status(self, via: int) -> dict | None:
        printed = self.launch(via, "status", "--json").communicate()[0]
        status = json.loads(printed) if printed.startswith("{") else None
        return status if status and status["under_protected_bytes"] is not None else None

    def is_protected(self, gone: frozenset[int] = frozenset()) -> bool:
        """Whether status says that the pool survives two more losses, with all but `gone` up."""
        status = self.status(min(set(self.nodes) - gone))
        if not status or status["under_protected_bytes"]:
            return False
        up = {node["id"] for node in status["nodes"] if node["state"] == "up"}
        answering = [node for node in status["nodes"] if node["answering"] and node["id"] in up]
        voters = sum(node["voter"] for node in answering)
        return (
            up == set(self.nodes) - gone
            and len(answering) == len(up)
            and voters == min(VOTERS, len(up))
        )


def wait_until(holds: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True
