"""Sets the inputs up, and runs programs on them, each in a process of its own."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import saltpan

from ..baselines.peers.caps import Caps
from . import data
from .digest import agree
from .suite import Program

_ROOT = Path(__file__).parents[2]
_NOBODY = 65534
_START_AND_CHECK_S = 60
"""Imports before the clock starts, and the digest after it stops."""


@dataclass
class Runner:
    inputs: Path
    pool: Path
    memory_bytes: int

    def saltpan(self, *arguments: object) -> str:
        command = [_beside_python("saltpan"), *map(str, arguments), "--pool", self.pool]
        return subprocess.check_output(command, text=True)

    def load(self, shape: tuple[int, ...]) -> None:
        """Makes the input files, and their copies in the pool."""
        data.write(self.inputs, shape)
        pool = saltpan.connect(self.pool, node=0)
        for dim, values in data.coordinates(shape).items():
            attrs = {"units": "days since 2001-01-01"} if dim == "time" else {}
            array = pool.create(f"ocean/{dim}", len(values), values.dtype, dims=[dim], attrs=attrs)
            array[:] = values
            array.chmod(0o644)
        self._copy_in("temp.npy", "ocean/temp", dims=data.DIMS, attrs={"_FillValue": np.nan})
        self._copy_in("profiles.npy", "profiles")

    def _copy_in(self, file: str, name: str, **options) -> None:
        values = np.load(self.inputs / file, mmap_mode="r")
        pool = saltpan.connect(self.pool, node=0)
        pool.create(name, values.shape, values.dtype, mode=0o666, **options)[:] = values

    def in_ram(self, name: str, program: Program, limit_s: float, *settings: str) -> dict:
        with self._folder() as folder:
            command = self._command(name, program, "ram", folder, limit_s)
            return run_process(["env", *settings, *command], limit_s)

    def on_memmap(self, name: str, program: Program, limit_s: float, caps: Caps, cap: int) -> dict:
        with self._folder() as folder:
            if "state" in program.parameters:
                shutil.copyfile(self.inputs / "temp.npy", folder / "state.npy")
            for file in [*self.inputs.glob("*.*"), *folder.iterdir()]:
                uncache(file)
            command = self._command(name, program, "memmap", folder, limit_s)
            return run_process(caps.on_node(cap) + command, limit_s)

    def on_views(self, name: str, program: Program, limit_s: float, node: int) -> dict:
        with self._folder() as folder:
            if "state" in program.parameters:
                self._copy_in("temp.npy", f"{folder.name}/state")
            if "source" in program.parameters:
                uncache(self.inputs / "temp.nc")
            command = self._command(name, program, "views", folder, limit_s)
            result = self.attached(node, command, limit_s)
            pool = saltpan.connect(self.pool, node=node)
            for array in pool.list(folder.name):
                pool.delete(array)
        return result

    def attached(self, node: int, command: list, limit_s: float) -> dict:
        """Runs a command without privilege, in a node's cap. Restarts the node if that died."""
        exec = [_beside_python("saltpan"), "exec", f"--pool={self.pool}", f"--node={node}", "--"]
        result = run_process(exec + _as_nobody() + command, limit_s)
        try:
            status = self.saltpan("status", "--json")
        except subprocess.CalledProcessError as unhealthy:
            status = unhealthy.output
        if not json.loads(status)["nodes"][node]["pid"]:
            result["node_died"] = True
            self.saltpan("up")
        return result

    @contextlib.contextmanager
    def _folder(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="run-", dir=self.inputs) as folder:
            os.chmod(folder, 0o777)
            yield Path(folder)

    def _command(
        self, name: str, program: Program, mode: str, folder: Path, limit_s: float
    ) -> list:
        ranks = [_beside_python("mpiexec"), "-n", program.ranks] if program.ranks > 1 else []
        one = [sys.executable, "-m", f"{__package__}.one"]
        return [*ranks, *one, name, mode, self.inputs, folder, limit_s]


def run_process(command: list, limit_s: float) -> dict:
    """What a command printed in JSON, and how it ended."""
    with tempfile.TemporaryFile("w+") as printed, tempfile.TemporaryFile("w+") as errors:
        process = subprocess.Popen(
            [*map(str, command)], cwd=_ROOT, stdout=printed, stderr=errors, start_new_session=True
        )
        result = {"is_late": not _ends(process, printed, limit_s)}
        printed.seek(0), errors.seek(0)
        for line in printed:
            result |= json.loads(line) if line.startswith("{") else {}
        complaints = [line.strip() for line in errors if line.strip()]
    if result.pop("is_late") or result.get("seconds", 0) > limit_s:
        result.pop("digest", None)
        return result | {"outcome": "too slow", "limit_s": limit_s}
    if process.returncode == 0:
        return result | {"outcome": "finished", "warnings": complaints[:3]}
    is_killed = process.returncode in (-signal.SIGKILL, signal.SIGKILL)  # The latter is MPI's.
    why = complaints[-1][:300] if complaints else f"exit status {process.returncode}"
    return result | {"outcome": "killed" if is_killed else "failed", "error": why}


def judged(result: dict, in_ram: dict, program: Program) -> dict:
    """The result with `finished` turned into `right` or `wrong`, and without the digest."""
    result = dict(result)
    answer = result.pop("digest", None)
    if result["outcome"] == "finished":
        is_right = agree(answer, in_ram["digest"], program.tolerance)
        result["outcome"] = "right" if is_right else "wrong"
    return result


def _ends(process: subprocess.Popen, printed, limit_s: float) -> bool:
    """The program watches its own limit, but cannot while a stalled thread holds the GIL."""
    deadline, is_checking = time.monotonic() + limit_s + 10, False
    try:
        while process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.05)
            if not is_checking and os.fstat(printed.fileno()).st_size:
                deadline, is_checking = time.monotonic() + _START_AND_CHECK_S, True
        return process.poll() is not None
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def _as_nobody() -> list[str]:
    """What makes a command unprivileged. Under root it may still read, so as to find Python."""
    if os.geteuid() != 0:
        return []
    user = [f"--reuid={_NOBODY}", f"--regid={_NOBODY}", "--clear-groups"]
    return ["setpriv", *user, "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]


def uncache(path: Path) -> None:
    """Pages that are cached already would be charged to someone else's cgroup."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _beside_python(command: str) -> str:
    return shutil.which(command, path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")


@contextlib.contextmanager
def started(work: Path, nodes: int, memory_bytes: int, settings: list[str]) -> Iterator[Runner]:
    """A fresh pool, and a folder for the inputs."""
    with tempfile.TemporaryDirectory(prefix="saltpan-programs-", dir=work) as name:
        os.chmod(name, 0o755)
        runner = Runner(Path(name, "inputs"), Path(name, "pool"), memory_bytes)
        runner.inputs.mkdir()
        try:
            sets = [f"--set={each}" for each in settings]
            runner.saltpan("up", f"--nodes={nodes}", f"--memory={memory_bytes}", *sets)
            yield runner
        finally:
            runner.saltpan("down")
