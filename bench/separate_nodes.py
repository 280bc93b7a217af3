"""A pool whose nodes each have a network namespace, so that their links can be shaped or harmed."""

import argparse
import contextlib
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from tests.record.cluster import Cluster
from tests.record.slowness import HARMS, Mender

__all__ = ["HARMS", "Cluster", "Mender", "isolate", "parser_for", "running", "socket_of"]


def parser_for(description: str | None, nodes: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=nodes)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as TOML")
    parser.add_argument("--logs", type=Path, help="keep the nodes' logs here")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    parser.set_defaults(command=None, flash="4GiB", flash_cache="0B", layout="auto")
    return parser


def isolate(options: argparse.Namespace) -> None:
    """Starts this program again in a new network namespace, which takes root."""
    if not options.isolated:
        os.execvp("unshare", ["unshare", "--net", *sys.orig_argv, "--isolated"])


def socket_of(cluster: Cluster, node: int) -> str:
    return f"{cluster.dir}/run/node-{node}.sock"


@contextlib.contextmanager
def running(options: argparse.Namespace, name: str) -> Iterator[Cluster]:
    """A healthy pool. Without `isolate`, its nodes share the loopback."""
    with tempfile.TemporaryDirectory(prefix="saltpan-", dir="/var/tmp") as dir:
        for folder in ("conf", "run", "log"):
            Path(dir, folder).mkdir()
        cluster = Cluster(options, Path(dir), lambda **_: None, 1, options.set)
        try:
            cluster.start(*cluster.nodes)
            cluster.await_resume(0)
            while (
                not (status := cluster.status(0))
                or sum(node["state"] == "up" for node in status["nodes"]) < options.nodes
                or status["health"] != "healthy"
            ):
                time.sleep(0.2)
            yield cluster
        finally:
            for each in multiprocessing.active_children():
                each.kill()
            cluster.kill(*cluster.processes)
            cluster.remove_spaces()
            if options.logs:
                shutil.copytree(Path(dir, "log"), options.logs / name, dirs_exist_ok=True)
