"""A temporary pool in racks. A stand-in's machine is its node, its worker and their programs."""

import argparse
import contextlib
import os
import select
import signal
import subprocess
import tempfile
from collections.abc import Collection
from pathlib import Path

from saltpan_site_day import commands, log
from saltpan_site_day.plan import COMMAND

RACK_NODES = 2

# Both wait for their input to close, which happens however this process ends.
_CLEAN_UP = """trap '' HUP INT TERM; read -r _
"$0" down --pool "$1/pool" >/dev/null 2>&1; rm -rf -- "$1" """
_MACHINE = """"$0" exec --node "$1" -- "$0" bench site worker & read -r _; kill -KILL 0"""


class StandIns:
    """Closing it ends every process, and deletes every file."""

    def __init__(self, parent: Path) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="saltpan-site-", dir=parent.absolute()))
        self._machines: dict[int, subprocess.Popen[bytes]] = {}
        # Whatever may still start a node or write a file holds this pipe too.
        waiting, self._in_use = os.pipe()
        self._cleaner = subprocess.Popen(
            ["/bin/sh", "-c", _CLEAN_UP, COMMAND, self.dir], stdin=waiting, start_new_session=True
        )
        os.close(waiting)

    def start(self, options: argparse.Namespace) -> None:
        """Make the pool, lead this process to it, and start every machine."""
        for folder in (self.dir, self.dir / "tmp"):
            folder.mkdir(exist_ok=True)
            folder.chmod(0o755)
        for name in ("SALTPAN_SOCKET", "SALTPAN_NODE"):
            os.environ.pop(name, None)
        os.environ.update(SALTPAN_POOL=str(self.dir / "pool"), TMPDIR=str(self.dir / "tmp"))
        settings = [f"--set={setting}" for setting in options.set]
        said = self._up(f"--nodes={options.nodes}", f"--memory={options.memory}", *settings)
        for line in said.splitlines():
            if line.startswith("note: "):  # Such as that the memory cap cannot be enforced here.
                log.emit("note", said=line.removeprefix("note: "))
        commands.run(COMMAND, "down")
        for node in range(options.nodes):
            path = self.dir / f"pool/conf/node-{node}.toml"
            path.write_text(f'domain = "rack-{node // RACK_NODES}"\n{path.read_text()}')
        self._up()
        for node in range(options.nodes):
            self._start_worker(node)

    def pid(self, node: int) -> int:
        """That of a running node."""
        return int((self.dir / f"pool/run/node-{node}.pid").read_text())

    def switch_on(self, nodes: Collection[int]) -> None:
        """Boot machines that were switched off."""
        for node in nodes:
            self._up(f"--node={node}")
            self._start_worker(node)

    def switch_off(self, nodes: Collection[int]) -> None:
        """Kill these nodes, and all that runs on them, at once."""
        pids = [self.pid(node) for node in nodes]
        handles = [os.pidfd_open(pid) for pid in pids]
        for node, pid in zip(nodes, pids, strict=True):
            os.killpg(self._machines[node].pid, signal.SIGKILL)
            os.kill(pid, signal.SIGKILL)
        for node, handle in zip(nodes, handles, strict=True):
            self._machines.pop(node).communicate()
            select.select([handle], [], [])
            os.close(handle)

    def close(self) -> None:
        """Return once nothing is left."""
        for machine in self._machines.values():
            machine.communicate()
        os.close(self._in_use)
        with contextlib.suppress(KeyboardInterrupt):
            self._cleaner.wait()

    def _up(self, *words: str) -> str:
        return commands.run(COMMAND, "up", *words, pass_fds=[self._in_use])

    def _start_worker(self, node: int) -> None:
        self._machines[node] = subprocess.Popen(
            ["/bin/sh", "-c", _MACHINE, COMMAND, str(node)],
            stdin=subprocess.PIPE,
            pass_fds=[self._in_use],
            start_new_session=True,
        )
