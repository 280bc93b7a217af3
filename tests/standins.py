"""A stand-in pool of real processes, driven through the `saltpan` command as a user would."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

import saltpan

MIB = 1 << 20
COMMAND = shutil.which("saltpan", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
NOBODY = 65534
_GATE_REFUSED = b"short of memory; refusing a call"

# Most tests that kill a program's node are about the failure, which would take a minute to come.
# Those of restarts and jobs unset this, as do the runs of the checkers.
os.environ.setdefault("SALTPAN_RESTART_WAIT", "0")
# For the pools that a benchmark or an example starts. Each `StandIns` has ports of its own.
os.environ["SALTPAN_PORTS"] = "10000-12799"
_OWN_PORTS = range(12_800, 32_768, 64)
_reservations: dict[Path, tuple[str, socket.socket]] = {}

# Flash needs direct I/O and real space, and /tmp is often in memory.
_ROOT = os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")
_PRELUDE = """import os, sys, time
import numpy as np, saltpan
def peak_mib():  # Not ru_maxrss, which starts at the size of the process that ran this one.
    with open("/proc/self/status") as status:
        return int(status.read().partition("VmHWM:")[2].split()[0]) >> 10
"""
# The interpreter may live where only root can look, so the user changes after the imports.
_BECOME = """
import concurrent.futures.thread, ctypes, numpy.random, resource
import multiprocessing.heap, multiprocessing.pool, multiprocessing.popen_fork
import multiprocessing.queues, multiprocessing.synchronize
os.setgroups([]); os.setgid({uid}); os.setuid({uid})
ctypes.CDLL(None).prctl(4, 1)  # PR_SET_DUMPABLE, as after an exec
"""


def default_environment() -> dict[str, str]:
    """This process's environment, for programs that wait for a restarting node as a user's do."""
    return {name: value for name, value in os.environ.items() if name != "SALTPAN_RESTART_WAIT"}


def noise(seed: Any, size: int) -> np.ndarray:
    """Bytes that do not compress, and so take their full size on flash, in caches and on wires."""
    return np.frombuffer(np.random.default_rng(seed).bytes(size), "u1")


def wait_until(holds: Callable[[], object], what: str, seconds: float = 60) -> None:
    """Poll until `holds()` is true, or fail."""
    deadline = time.monotonic() + seconds
    while not holds():
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(0.05)


def _ports_of(pool: Path) -> str:
    """Ports that no other test's pool takes while one of this pool's nodes is down."""
    if pool not in _reservations:
        reservation = socket.socket(socket.AF_UNIX)
        # Not by the global generator, which tests seed.
        for first in random.Random().sample(_OWN_PORTS, len(_OWN_PORTS)):
            with contextlib.suppress(OSError):
                reservation.bind(f"\0saltpan-test-ports-{first}")
                _reservations[pool] = f"{first}-{first + _OWN_PORTS.step - 1}", reservation
                break
        assert pool in _reservations, "too many pools have reserved ports"
    return _reservations[pool][0]


def _is_running(pid: int) -> bool:
    # The main thread turns zombie while the others still hold the process's files.
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def _is_stopped(pid: int) -> bool:
    try:
        threads = [stat.read_text() for stat in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:  # A thread has just ended.
        return False
    return all(thread.rpartition(")")[2].split()[0] == "T" for thread in threads)


class Program(subprocess.Popen[str]):
    """A Python program attached to a node. It takes turns with the test, a line at a time."""

    def hear(self) -> str:
        """The next line that it prints."""
        line = self.stdout.readline()
        assert line, f"the program ended with {self.wait()}:\n{self.stderr.read()}"
        return line.strip()

    def tell(self, line: str = "") -> None:
        """Answer its `input()`."""
        print(line, file=self.stdin, flush=True)

    def finish(self) -> str:
        """Wait for it to succeed, and return the rest of what it printed."""
        # Not `communicate`, which would miss what `hear` has buffered.
        self.stdin.close()
        printed, errors = self.stdout.read(), self.stderr.read()
        assert self.wait() == 0, f"the program ended with {self.returncode}:\n{printed}\n{errors}"
        return printed.strip()


class StandIns:
    """A running pool in a directory of its own. Get one from the `pool` or `start_pool` fixture."""

    def __init__(self, dir: Path) -> None:
        self.dir = dir
        self.may_run_out_of_memory = False
        self._ports = _ports_of(dir)
        self._pids: dict[int, int] = {}
        self._programs: list[Program] = []

    def command(self, *args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Run `saltpan ARGS` on this pool."""
        done = subprocess.run(
            [COMMAND, *map(str, args)], env=self.env, capture_output=True, text=True, timeout=300
        )
        assert not check or done.returncode == 0, f"saltpan {args} failed: {done.stderr}"
        return done

    @property
    def env(self) -> dict[str, str]:
        """The environment of a program that uses this pool, but is not attached to a node."""
        outside = {"SALTPAN_NODE", "SALTPAN_SOCKET"}
        inherited = {name: value for name, value in os.environ.items() if name not in outside}
        path = f"{Path(sys.executable).parent}:{inherited['PATH']}"
        own = {"SALTPAN_POOL": str(self.dir), "SALTPAN_PORTS": self._ports, "PATH": path}
        return inherited | own

    def up(self, *args: object) -> None:
        """Run `saltpan up ARGS`: with none, start every stopped node."""
        self.command("up", *args)
        self._pids |= {node["id"]: node["pid"] for node in self.status()["nodes"] if node["pid"]}

    def mark_archives(self, *options: object) -> None:
        """Make the pool's folder in each archive that these options of `up` name.

        As the runbook says, one that others may write is made sticky.
        """
        for flag, value in itertools.pairwise(map(str, options)):
            root = value.partition("=file://")[2] if flag == "--archive" else ""
            # An archive that is away, or cannot be written, stays unmarked.
            with contextlib.suppress(OSError):
                if root:
                    Path(root, f".saltpan-{self.connect().id}").mkdir(0o700)
                    if (mode := os.stat(root).st_mode) & 0o022:
                        os.chmod(root, mode | 0o1000)

    def status(self) -> dict[str, Any]:
        """What `saltpan status --json` prints."""
        return json.loads(self.command("status", "--json", check=False).stdout)

    def counters(self, name: str) -> list[int]:
        """One counter of every node, in order. A node that is down counts as 0."""
        return [node.get(name) or 0 for node in self.status()["nodes"]]

    def total(self, name: str) -> int:
        """One counter, summed over the nodes."""
        return sum(self.counters(name))

    def leader(self) -> int:
        """The node that leads the directory."""
        wait_until(lambda: any(self.counters("leader")), "a leader")
        return self.counters("leader").index(True)

    def wait_for_health(self, seconds: float = 120) -> None:
        """Wait until every node is up, the votes are filled, and all data is fully protected."""

        def healthy() -> bool:
            status = self.status()
            nodes = status["nodes"]
            keepers = sum(not node.get("programs_only") for node in nodes)
            return (
                all(node["state"] == "up" and node["pid"] for node in nodes)
                and sum(node["voter"] for node in nodes) >= min(5, keepers)
                and status["under_protected_bytes"] == status["lost_bytes"] == 0
            )

        wait_until(healthy, "the pool to be healthy", seconds)

    def connect(self, node: int = 0) -> saltpan.Pool:
        """Connect this process, which stays outside the node's memory cap."""
        return saltpan.connect(self.dir, node=node)

    def start(
        self,
        node: int,
        code: str,
        *args: object,
        uid: int | None = None,
        preload: bool = True,
        imports: str = "",
    ) -> Program:
        """Start Python inside a node's memory cap, with `np`, `saltpan` and `pool` defined.

        The line `imports` runs before it becomes `uid`, who may be unable to read the packages.
        """
        become = "" if uid is None else imports + _BECOME.format(uid=uid)
        source = f"{_PRELUDE}{become}pool = saltpan.connect()\n{textwrap.dedent(code)}"
        python = [sys.executable, "-u", "-c", source, *map(str, args)]
        unset = [] if preload else ["env", "-u", "LD_PRELOAD"]
        program = Program(
            [COMMAND, "exec", "--node", str(node), "--", *unset, *python],
            env={"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"} | self.env,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self._programs.append(program)
        return program

    def run(self, node: int, code: str, *args: object, uid: int | None = None) -> str:
        """Run a program to its successful end, and return what it printed."""
        return self.start(node, code, *args, uid=uid).finish()

    def signal(self, number: int, *nodes: int) -> None:
        """Send a signal to nodes. SIGSTOP returns once they have stopped."""
        pids = [self._pids[node] for node in nodes]
        for pid in pids:
            os.kill(pid, number)
        if number == signal.SIGSTOP:
            # The signal wakes one thread. Until that one gets a core, the others go on working.
            wait_until(lambda: all(map(_is_stopped, pids)), "the nodes to stop")

    def kill(self, *nodes: int, wipe: bool = False) -> None:
        """Kill nodes at once, with no warning; `wipe` also deletes their flash."""
        with self.dying(*nodes):
            pass
        for node in nodes if wipe else ():
            shutil.rmtree(self.dir / f"node-{node}")

    def stop(self, *nodes: int) -> None:
        """Stop nodes cleanly, as their service manager would."""
        with self.dying(*nodes, cleanly=True):
            pass

    @contextlib.contextmanager
    def dying(self, *nodes: int, cleanly: bool = False) -> Iterator[None]:
        """Kill nodes as the block begins, and wait for their processes to go only as it ends."""
        self.signal(signal.SIGTERM if cleanly else signal.SIGKILL, *nodes)
        pids = [self._pids.pop(node) for node in nodes]
        yield
        wait_until(lambda: not any(map(_is_running, pids)), "the nodes to die")

    def end_programs(self) -> None:
        """Kill the programs that are left, and their children."""
        for program in self._programs:
            if program.poll() is None:
                os.killpg(program.pid, signal.SIGKILL)
            with contextlib.suppress(BrokenPipeError):
                program.__exit__(None, None, None)
        self._programs.clear()

    def log_tails(self, lines: int = 30) -> str:
        """The end of each node's log."""
        return "\n".join(
            f"{log.name}: {line}"
            for log in sorted(self.dir.rglob("*.log"))
            for line in log.read_text(errors="replace").splitlines()[-lines:]
        )

    def _check_gate(self) -> None:
        """The gate on a node's heap is a backstop, so a refusal shows a hole in the budgets."""
        logs = [] if self.may_run_out_of_memory else self.dir.glob("log/node-*.log")
        short = [it.name for it in logs if it.is_file() and _GATE_REFUSED in it.read_bytes()]
        assert not short, f"the gate on the heap refused calls: see {short}"

    def _stop(self) -> None:
        self.end_programs()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.command("down", check=False)
        for pid in self._pids.values():
            # Only if the pid is still that node's.
            with contextlib.suppress(OSError):
                if os.fsencode(self.dir) in Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)
        if reserved := _reservations.pop(self.dir, None):
            reserved[1].close()


@contextlib.contextmanager
def running(nodes: int, *options: object, memory: str = "256MiB") -> Iterator[StandIns]:
    """Start a pool, and remove every trace of it afterwards. `options` go to `saltpan up`."""
    assert COMMAND, "the saltpan command is not installed; run `pip install .`"
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir=_ROOT) as parent:
        os.chmod(parent, 0o755)  # A second user must be able to reach the sockets.
        stand_ins = StandIns(Path(parent, "pool"))
        try:
            stand_ins.up("--nodes", nodes, "--memory", memory, *options)
            stand_ins.mark_archives(*options)
            yield stand_ins
            stand_ins._check_gate()
        finally:
            stand_ins._stop()
