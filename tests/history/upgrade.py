"""One record that spans an upgrade: load and faults under an old release, and then under this one.

The old pool ends with every node killed under load, so commits are in doubt across the upgrade.
Each node's `saltpan upgrade` is killed at a random moment, and repeated.
"""

import argparse
import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

from .__main__ import _report
from .cluster import Cluster, TroubleError, wait_until
from .episodes import Nemesis
from .record import Log
from .recorder import Post
from .run import _under_load

_NODES = 7
_FAULTS = ["kill", "pause", "wipe", "rollback", "kill-all"]
_SETTING_OF_FORMAT_8 = "repair_grace_s = 10\n"


class ClusterOfFormat7(Cluster):
    def _configure(self, memory: list[str], layout: str, of_nodes: dict[int, dict]) -> None:
        super()._configure(memory, layout, of_nodes)
        for config in map(self._config, self.nodes):
            config.write_text(config.read_text().replace(_SETTING_OF_FORMAT_8, ""))

    def start(self, *nodes: int) -> None:
        """Those releases have no `saltpan resume`, and found a pool without it."""
        self._is_new = False
        super().start(*nodes)


class Upgrader(Nemesis):
    def __init__(self, cluster: Cluster, log: Log, args: argparse.Namespace) -> None:
        super().__init__(cluster, log, args.seed, _FAULTS)
        self._args, self._new_command = args, str(Path(sys.executable).with_name("saltpan"))
        self._old_checker = [args.old_python, "-B", "-m", "tests.history"]
        self._recorders: list[subprocess.Popen] = []

    def _fresh_holders(self, spared: set[int]) -> list[int]:
        """Old nodes turn this program away, so any of them may be a holder."""
        is_new = self._cluster.command == self._new_command
        return super()._fresh_holders(spared) if is_new else list(self._cluster.nodes)

    def start_old_pool(self) -> None:
        cluster = self._cluster
        cluster.start(*cluster.nodes)
        self.await_protection()
        attached = ["env", f"SALTPAN_SOCKET={cluster.socket(0)}"]
        subprocess.run([*attached, *self._old_checker, "create"], check=True)
        for node in cluster.nodes:
            words = ["record", self._log.path.parent, "--socket", cluster.socket(node), "--batches"]
            words += ["--node", node, "--nodes", _NODES, "--seed", self._args.seed, "--workers", 1]
            self._recorders.append(subprocess.Popen([*self._old_checker, *map(str, words)]))

    def stop_old_clients(self) -> None:
        for recorder in self._recorders:
            recorder.terminate()
        while self._recorders:
            self._recorders.pop().wait()

    def upgrade(self) -> None:
        """Follows docs/upgrading.md, after a crash of the whole pool."""
        cluster = self._cluster
        self._episode.name, self._episode.beyond = "upgrade", True
        for node in cluster.nodes:
            self._note("kill", node, "all")
        cluster.kill(*cluster.nodes)
        self.stop_old_clients()
        if self._args.release_0_2:
            self._checkpoint_under_0_2()
        self._convert()
        cluster.command = self._new_command
        cluster.start(*cluster.nodes)

    def _checkpoint_under_0_2(self) -> None:
        cluster = self._cluster
        cluster.command = str(self._args.release_0_2.resolve())
        cluster.has_spoiler = False  # A node of 0.2 writes its checkpoint after an `exec`.
        cluster.start(*cluster.nodes)
        cluster.has_spoiler = True
        self.await_protection()
        cluster.signal(signal.SIGTERM, *cluster.nodes)
        if not wait_until(lambda: all(cluster.exit_status(n) == 0 for n in cluster.nodes), 60):
            statuses = list(map(cluster.exit_status, cluster.nodes))
            raise TroubleError(f"0.2 did not stop cleanly: {statuses}")
        cluster.stop()

    def _convert(self) -> None:
        """Nodes that stop together may need each other's checkpoints, so each gets them all."""
        cluster, others = self._cluster, []
        for node in cluster.nodes:
            copy = cluster.dir / f"{node}.checkpoint"
            command = [self._new_command, "upgrade", "--config", cluster._config(node)]
            subprocess.run([*command, "--save-checkpoint", copy], check=True)
            others += ["--checkpoint", copy]
        for config in map(cluster._config, cluster.nodes):
            command = [self._new_command, "upgrade", "--config", config, *others]
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(
                    command, capture_output=True, timeout=self._draw.uniform(0.005, 0.08)
                )
            subprocess.run(command, check=True)
            if self._args.release_0_2:
                config.write_text(config.read_text() + _SETTING_OF_FORMAT_8)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.history.upgrade", description=__doc__)
    parser.add_argument("dir", type=Path, metavar="DIR")
    parser.add_argument("--old-python", type=Path, required=True, help="with the old release")
    parser.add_argument("--release-0-2", type=Path, help="its command, for a format before 8")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="of faults under each release")
    args = parser.parse_args()
    old_command = str(args.old_python.with_name("saltpan"))
    kind = ClusterOfFormat7 if args.release_0_2 else Cluster
    cluster = kind(args.dir.resolve(), _NODES, old_command, None, ["256MiB", "512MiB"])
    records = cluster.dir / "records"
    log = Log(records, None, "faults")
    nemesis = Upgrader(cluster, log, args)
    try:
        nemesis.start_old_pool()
        deadline = time.monotonic() + args.seconds
        time.sleep(5)
        while time.monotonic() < deadline:
            nemesis.play()
            time.sleep(3)
        nemesis.play(nemesis.upgrade)
        posts = [Post(records, n, _NODES, args.seed + 1, 1, batches=True) for n in cluster.nodes]
        _under_load(cluster, nemesis, posts, args.seconds)
        nemesis.finish()
    except TroubleError as trouble:
        log.add("trouble", what=str(trouble))
    finally:
        nemesis.stop_old_clients()
        cluster.stop()
    return _report([records], {"seed": args.seed, "nodes": _NODES})


if __name__ == "__main__":
    sys.exit(main())
