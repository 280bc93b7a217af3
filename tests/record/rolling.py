"""A rolling upgrade to the planted next release: up, back, up again, and finalized."""

import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import NEXT_RELEASE, Trouble
from .resumption import Resumption

PROMISE = 116
REFUSAL = "has been finalized at format"


def files_of(dir: Path) -> dict[Path, tuple[int, int]]:
    return {it: (it.stat().st_size, it.stat().st_mtime_ns) for it in dir.rglob("*")}


class Rolling(Resumption):
    """Each step is an episode of its own, so that it excuses only the two nodes that it stops."""

    def play(self, name: str | None = None) -> None:
        return self.rolling() if name == "rolling" else super().play(name)

    def episode(self, name: str, action: Callable[[], None]) -> None:
        setattr(self, name.replace("-", "_"), action)
        self.play(name)

    def rolling(self) -> None:
        """For `--first`, with `--next-command`."""
        cluster = self.cluster
        if not cluster.next_command:
            raise Trouble(0, "a rolling upgrade needs --next-command")
        self.await_raft_snapshots()
        self.harms = []
        early = self.aim("voter")
        flash, saved = cluster.dir / f"node-{early}", cluster.dir / f"node-{early}.early"
        subprocess.run(["cp", "-a", flash, saved], capture_output=True)
        self.roll("upgrade", ["stop", "kill", "wipe", "stop", "kill"])
        self.await_raft_snapshots()
        self.expect(not any(self.figures("planted_commands")), PROMISE, "a gate was open too early")
        self.roll("downgrade", ["kill", "stop", "stop", "wipe", "kill"])
        self.roll("upgrade", ["kill", "stop"])
        self.episode("finalize", self.finalize_without_its_leader)
        is_used = self.within(60, lambda: all(self.figures("planted_commands")))
        self.expect(is_used, PROMISE, "the new command is not sent after the finalization")
        self.episode("too-late", lambda: self.go_back_too_late(early, saved))

    def figures(self, name: str) -> list[int]:
        """One counter of each voter."""
        nodes = (self.cluster.status(self.draw.choice(self.cluster.nodes)) or {}).get("nodes", [])
        return [n.get(name, 0) for n in nodes if n["voter"]] or [0]

    def await_raft_snapshots(self) -> None:
        """Until each voter's flash has one that its present process has made."""
        if not self.within(150, lambda: all(self.figures("directory_snapshots"))):
            raise Trouble(0, "the load is too light to bring a Raft snapshot")

    def pairs(self) -> Iterator[list[int]]:
        nodes = self.draw.sample(self.cluster.nodes, len(self.cluster.nodes))
        return (nodes[at : at + 2] for at in range(0, len(nodes), 2))

    def roll(self, way: str, ends: list[str]) -> None:
        cluster, count = self.cluster, 0
        for pair in self.pairs():
            kinds = [ends[(count + at) % len(ends)] for at in range(len(pair))]
            self.episode(way, lambda: self.switch(way == "upgrade", dict(zip(pair, kinds))))
            count += len(pair)
            found = {n["id"] for n in self.known["nodes"] if n["release"] == NEXT_RELEASE}
            self.expect(found == cluster.upgraded, PROMISE, f"status has {found} upgraded")
            if 0 < len(found) < len(cluster.nodes):
                self.expect_no_finalization(self.aim("any"), "beside a node of the old release")

    def switch(self, is_up: bool, ends: dict[int, str]) -> None:
        cluster = self.cluster
        is_last = is_up and len(cluster.upgraded | ends.keys()) == len(cluster.nodes)
        for n, end in ends.items():
            self.harm("wipe" if end == "wipe" else "restart", n)
            cluster.stop(n) if end == "stop" else cluster.kill(n)
            if end == "wipe":
                shutil.rmtree(cluster.dir / f"node-{n}")
        if is_last:
            self.expect_no_finalization(min(cluster.upgraded), "without an absent node")
        cluster.upgraded ^= ends.keys()
        cluster.start(*ends)

    def expect_no_finalization(self, via: int, why: str) -> None:
        done = self.cluster.run(via, "upgrade", "finalize", timeout=40)
        self.expect(not done or done.returncode, PROMISE, f"an upgrade was finalized {why}")

    def finalize_without_its_leader(self) -> None:
        """One node is away throughout, and the leader dies as the command runs."""
        leader = self.aim("leader")
        self.harm("kill", leader)
        self.strike("kill", self.aim("any"))
        via = self.aim("any")
        with ThreadPoolExecutor(1) as threads:
            threads.submit(self.cluster.run, via, "upgrade", "finalize", timeout=40)
            self.within(self.draw.random() / 5, lambda: False)
            self.cluster.kill(leader)
        self.menders.append(lambda: self.cluster.start(leader))
        self.insist(PROMISE, via, "upgrade", "finalize")

    def go_back_too_late(self, early: int, saved: Path) -> None:
        """One node's disk says that it is too late. Another's is from before the upgrade."""
        cluster = self.cluster
        self.harm("old-disk", early)
        self.harm("kill", late := self.aim("voter"))
        cluster.kill(early, late)
        shutil.rmtree(cluster.dir / f"node-{early}")
        saved.rename(cluster.dir / f"node-{early}")
        before = files_of(cluster.dir / f"node-{late}")
        cluster.upgraded -= {early, late}
        cluster.start(early, late)
        for n in (early, late):
            self.within(60, lambda: cluster.processes[n].poll() is not None)
            said = (cluster.dir / "log" / f"node-{n}.log").read_text().splitlines()[-5:]
            is_refused = cluster.processes[n].poll() == 1 and REFUSAL in " ".join(said)
            self.expect(is_refused, PROMISE, f"the old release was not refused on node {n}: {said}")
        is_same = files_of(cluster.dir / f"node-{late}") == before
        self.expect(is_same, PROMISE, "the old release has changed a finalized node's files")
        cluster.kill(early, late)
        cluster.upgraded |= {early, late}
        cluster.start(early, late)
