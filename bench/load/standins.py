"""A temporary pool of stand-ins, and workers that run on its nodes and log what they see."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.random import default_rng

Record = dict[str, Any]
now = time.monotonic


def parse(description: str | None, **defaults: Any) -> argparse.Namespace:
    """An option for each default. A worker gets the same options, and its own in `worker`."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    for name, default in defaults.items():
        kind = {"action": "store_true"} if default is False else {"type": type(default)}
        parser.add_argument("--" + name.replace("_", "-"), default=default, **kind)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--worker", nargs="+", help=argparse.SUPPRESS)
    return parser.parse_args()


def noise(words: int, seed: int = 1) -> np.ndarray:
    return default_rng(seed).integers(0, 2**63, words, dtype="u8")


def spread(times: Sequence[float], scale: float = 1000) -> list[float] | None:
    """The median, the 99th percentile and the most."""
    return (np.percentile(times, [50, 99, 100]) * scale).round(2).tolist() if times else None


def become(uid: int) -> None:
    """Without root, all workers are one user."""
    if os.getuid() == 0:
        os.setuid(uid)


def logger() -> Callable[..., None]:
    """For a worker. Each record gets its node, and the time as `ended`."""
    path = f"{os.environ['RECORDS']}/{os.getpid()}.jsonl"
    log, node = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.environ["SALTPAN_NODE"]

    def write(**fields: Any) -> None:
        os.write(log, (json.dumps(dict(fields, node=int(node), ended=now())) + "\n").encode())

    return write


def is_running() -> bool:
    return not Path(os.environ["RECORDS"], "stop").exists()


class Pool:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.workers: list[subprocess.Popen[str]] = []
        self.env = dict(os.environ, SALTPAN_POOL=f"{folder}/pool", RECORDS=str(folder))
        self.env.update(OPENBLAS_NUM_THREADS="1", MALLOC_ARENA_MAX="2")

    def cli(self, *arguments: object) -> str:
        # Not a pipe, which the daemons would keep open.
        with tempfile.TemporaryFile("w+") as out:
            command = ["saltpan", *map(str, arguments)]
            done = subprocess.run(
                command, env=self.env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, timeout=300
            )
            out.seek(0)
            text = out.read()
        if done.returncode:
            raise RuntimeError(f"{command}: {text[-400:]}")
        return text

    def status(self) -> Record:
        status = json.loads(self.cli("status", "--json"))
        status["nodes"].sort(key=lambda node: node["id"])
        return status

    def wait_until_whole(self) -> None:
        deadline = now() + 180
        while (
            (status := self.status())["under_protected_bytes"]
            or any(node["state"] != "up" for node in status["nodes"])
            or sum(node["voter"] for node in status["nodes"]) < 5
        ):
            if now() > deadline:
                raise RuntimeError("the pool was not whole again within 180 s")
            time.sleep(0.3)

    def start(self, node: int, *role: object) -> subprocess.Popen[str]:
        """Runs this program as a worker."""
        program = [sys.executable, os.path.abspath(sys.argv[0]), *sys.argv[1:], "--worker"]
        command = ["saltpan", "exec", "--node", str(node), "--", *program, *map(str, role)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.workers.append(subprocess.Popen(command, env=self.env, text=True, **pipes))
        return self.workers[-1]

    def records(self) -> list[Record]:
        logs = (path.read_text().splitlines(True) for path in self.folder.glob("*.jsonl"))
        whole = (json.loads(line) for log in logs for line in log if line.endswith("\n"))
        return sorted(whole, key=lambda record: record["ended"])

    def stop_workers(self) -> None:
        (self.folder / "stop").touch()
        for worker in self.workers:
            worker.wait(180)


@contextlib.contextmanager
def running(options: argparse.Namespace, flash_mib: int) -> Iterator[Pool]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory(prefix="saltpan-", dir="/var/tmp") as folder:
        os.chmod(folder, 0o755)
        pool = Pool(Path(folder))
        sizes = ["--nodes", options.nodes, "--memory", options.memory, "--flash", f"{flash_mib}MiB"]
        try:
            pool.cli("up", *sizes, *[word for each in options.set for word in ("--set", each)])
            yield pool
        finally:
            for worker in pool.workers:
                worker.kill()
                worker.wait()
            pool.cli("down")


def send(worker: subprocess.Popen[str], *message: object) -> None:
    print(json.dumps(message), file=worker.stdin, flush=True)


def hear(worker: subprocess.Popen[str]) -> Any:
    if line := worker.stdout.readline():
        return json.loads(line)
    raise RuntimeError(f"a worker died with {worker.wait()}")


def say(message: object) -> None:
    print(json.dumps(message), flush=True)
