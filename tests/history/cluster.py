"""A pool on this machine, run as real machines run it: `saltpan init`, then `saltpan node`."""

import contextlib
import functools
import itertools
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

from . import network
from .network import Network

# As in spoiler.c.
_KNOBS = ["clock_offset_s", "write_errno", "sync_errno", "read_errno", "garbles_reads", "delay_ms"]
_PORTS_EACH = 50  # Enough for 90 processes: every worker of pytest, and the checkers that they run.
VOTERS = 5
DUPLICATE_NODE = 17  # The exit status of a node that finds another process with its id.


class TroubleError(Exception):
    """The pool did not recover, so the run cannot go on."""


@functools.cache
def _own_ports() -> tuple[Iterator[int], socket.socket]:
    """Ports that nothing takes while their node is down, and the socket that reserves them.

    They lie above those that the kernel and `saltpan up` hand out.
    """
    reservation = socket.socket(socket.AF_UNIX)
    for first in range(61_000, 65_500, _PORTS_EACH):
        with contextlib.suppress(OSError):
            reservation.bind(f"\0saltpan-test-ports-{first}")
            return itertools.cycle(range(first, first + _PORTS_EACH)), reservation
    raise TroubleError("too many processes have clusters")


def _free_addresses(count: int) -> list[str]:
    addresses = []
    for port in itertools.islice(_own_ports()[0], _PORTS_EACH):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                addresses.append(f"127.0.0.1:{port}")
        if len(addresses) == count:
            return addresses
    raise TroubleError(f"there are not {count} free ports")


def _write_settings(path: Path, settings: dict) -> None:
    path.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))


class Cluster:
    def __init__(
        self,
        dir: Path,
        size: int,
        command: str | None,
        net: Network | None,
        memory: list[str],
        layout: str = "auto",
        settings_of_nodes: dict[int, dict] | None = None,
    ) -> None:
        self.dir = dir
        self.nodes = range(size)
        self.network = net
        self.has_spoiler = True  # Whether nodes start with spoiler.c, which kills one at an `exec`.
        self.cache_read_bytes = 0  # The most that the running nodes had read of cached shards.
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
        self._configure(memory, layout, settings_of_nodes or {})
        init = [self.command, "init", "--config", self._config(0)]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        self._is_new = True

    def _configure(self, memory: list[str], layout: str, of_nodes: dict[int, dict]) -> None:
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
                "layout": layout,
                "log": "text",
                "repair_grace_s": 10,  # These machines restart as stand-ins do.
            }
            _write_settings(self._config(node), settings | of_nodes.get(node, {}))
            self._knobs(node).write_bytes(bytes(8 * len(_KNOBS)))

    def reconfigure(self, node: int, **changes: object) -> None:
        """Changes settings for the node's next start."""
        _write_settings(self._config(node), tomllib.loads(self._config(node).read_text()) | changes)

    def _config(self, node: int) -> Path:
        return self.dir / "conf" / f"node-{node}.toml"

    def _knobs(self, node: int) -> Path:
        return self.dir / "run" / f"node-{node}.knobs"

    def address(self, node: int) -> str:
        return tomllib.loads(self._config(node).read_text())["address"]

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
        """The founder's very first start is followed by `saltpan resume`, as the runbook says."""
        for node in nodes:
            self._processes[node] = self._spawn(node, self._config(node), f"node-{node}.log")
        if self._is_new and 0 in nodes:
            self._is_new = False
            self.resume(0)

    def start_clone(self, node: int) -> subprocess.Popen:
        """Starts a second process with a node's id, on a copy of its flash and at another port."""
        home = self.dir / f"node-{node}.clone"
        shutil.rmtree(home, ignore_errors=True)
        home.mkdir()
        # A file may vanish meanwhile, which makes for a worse disk, and no worse a test.
        subprocess.run(["cp", "-a", self.flash(node), home / "flash"], capture_output=True)
        settings = tomllib.loads(self._config(node).read_text())
        if self.network:
            address = f"{network.address(node)}:{network.PORT + 1}"
        else:  # Another loopback address, since a free port may be that of a node that is down.
            address = settings["address"].replace("127.0.0.1", "127.0.0.2")
        settings |= {"address": address, "dir": "flash", "socket": "node.sock"}
        _write_settings(home / "node.toml", settings)
        return self._spawn(node, home / "node.toml", f"clone-{node}.log")

    def _spawn(self, node: int, config: Path, log_name: str) -> subprocess.Popen:
        command = [
            "setpriv",
            "--pdeathsig=KILL",
            *(self.network.entering(node) if self.network else []),
        ]
        if self.has_spoiler:
            command += ["env", f"LD_PRELOAD={self.dir / 'spoiler.so'}"]
            command += [f"SPOILER={self._knobs(node)}"]
        command += [self.command, "node", "--config", config]
        with (self.dir / "log" / log_name).open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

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

    def run(self, via: int, *args: object) -> tuple[int, str]:
        """The exit status of `saltpan ARGS`, attached to a node, and all that it printed."""
        wait_until(lambda: self._listens(via), 60)
        with self.launch(via, *args) as command:
            printed = command.communicate()[0]
        return command.returncode, printed

    def _listens(self, node: int) -> bool:
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(self.socket(node))) == 0

    def resume(self, via: int, *lost: int, accepts: bool = True) -> None:
        """Runs `saltpan resume`, again while the nodes that it needs may still be starting.

        If that stops the users, and this one `accepts`, it goes on to `saltpan doubts accept`.
        """
        arguments, printed = ["--lost", *lost] if lost else [], [""]

        def has_resumed() -> bool:
            code, printed[0] = self.run(via, "resume", *arguments)
            return code == 0

        if not wait_until(has_resumed, 30):
            raise TroubleError(f"the pool does not resume without {lost}: {printed[0]}")
        if accepts and "`saltpan doubts accept`" in printed[0]:
            self.accept(via)

    def accept(self, via: int) -> None:
        """Waits for the directory, and accepts that a forced recovery may have lost commits."""
        if not wait_until(lambda: self.run(via, "doubts", "accept")[0] == 0, 60):
            raise TroubleError("the pool does not take `saltpan doubts accept`")

    def status(self, via: int) -> dict | None:
        printed = self.launch(via, "status", "--json").communicate()[0]
        status = json.loads(printed) if printed.startswith("{") else None
        read = sum(
            node.get("shard_cache_read_bytes", 0) for node in (status or {}).get("nodes", [])
        )
        self.cache_read_bytes = max(self.cache_read_bytes, read)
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
