"""Aims faults, combines them, and waits for the pool to be fully protected between episodes."""

import random
import shutil
import time
from collections.abc import Callable, Iterator

import saltpan

from . import audit, faults, stamps
from .client import Client
from .cluster import Cluster, TroubleError, wait_until
from .layout import ARRAYS, Tile
from .record import Episode, Harm, Log
from .workload import Plan, Step

_RECOVERY_LIMIT_S = 120
_AIMS = ["leader", "leader", "voter", "voter", "holder", "holder", "any"]
# Some outlast the 10 s that the promises allow, or a pool that simply waited would pass.
_HOLDS_S = [0.5, 3, 6, 12, 12]


def _deck(draw: random.Random, cards: list) -> Iterator:
    """Every card comes up once before any comes up again."""
    while True:
        yield from draw.sample(cards, len(cards))


class Nemesis:
    def __init__(self, cluster: Cluster, log: Log, seed: int, kinds: list[str] | None) -> None:
        self._cluster = cluster
        self._log = log
        self._draw = random.Random(seed)
        self._faults = faults.OF_NODES | faults.OF_DISKS
        self._faults |= faults.OF_NETWORK if cluster.network else {}
        specials = {
            "kill-all": self._kill_all,
            "three-down": self._three_down,
            "three-unreadable": self._three_unreadable,
            "lost-files-then-two": self._lost_files_then_two,
            "two-then-two": self._two_then_two,
            "drain-then-two": self._drain_then_two,
        } | ({"split": self._split} if cluster.network else {})
        singles = [kind for kind in kinds or self._faults if kind in self._faults]
        chosen = [specials[kind] for kind in kinds or specials if kind in specials]
        self._kinds = _deck(self._draw, singles)
        scripts = chosen + [self._pair] * -(-len(singles) // 2)
        self._scripts = _deck(self._draw, scripts)
        self.round = len(scripts)  # In so many episodes, every kind of fault comes up.
        self._holds = _deck(self._draw, _HOLDS_S)
        self._episode = Episode("")
        self._pending: list[faults.Fault] = []

    def client(self, node: int) -> Client:
        log = Log(self._log.path.parent, node, f"{node}-nemesis")
        return Client(saltpan.connect(self._cluster.dir, node=node), log)

    def play(self, script: Callable | None = None) -> Episode:
        """One episode, from full protection to full protection."""
        episode = self._episode = Episode("")
        try:
            (script or next(self._scripts))()
            self._mend()
            episode.undone = self._log.now()
            self.await_protection()
            episode.recovered = self._log.now()
        finally:
            self._record()
        return episode

    def await_protection(self, *gone: int) -> None:
        cluster = self._cluster

        def protected() -> bool:
            for node in cluster.nodes:
                if (status := cluster.exit_status(node)) is not None:
                    raise TroubleError(f"node {node} stopped by itself, with {status}")
            return cluster.is_protected(frozenset(gone))

        if not wait_until(protected, _RECOVERY_LIMIT_S):
            raise TroubleError(f"no full protection after {_RECOVERY_LIMIT_S} s")

    def _record(self) -> None:
        episode = self._episode
        named = " + ".join(f"{harm.kind} {harm.aim} {harm.node}" for harm in episode.harms)
        episode.name = episode.name or named
        if episode.harms:
            episode.record(self._log)

    def _note(self, kind: str, node: int, aim: str = "any") -> None:
        self._episode.harms.append(Harm(kind, node, self._log.now(), aim))

    def _begin(self, fault: faults.Fault) -> None:
        next(fault)
        self._pending.append(fault)

    def _strike(self, kind: str, node: int, aim: str) -> None:
        self._note(kind, node, aim)
        self._begin(self._faults[kind](self._cluster, node, self._draw))

    def _mend(self) -> None:
        while self._pending:
            next(self._pending.pop(), None)

    def _fresh_holders(self, spared: set[int]) -> list[int]:
        """Commits a row of the vault, and finds where its bytes went."""
        node = self._draw.choice([node for node in self._cluster.nodes if node not in spared])
        row = self._draw.randrange(ARRAYS["vault"].rows)
        tile = Tile.of_rows("vault", row, row + 1)
        attempt = self.client(node).run(Plan([Step("write", tile, (0, 1))]))
        return faults.holders(self._cluster, stamps.stored(attempt.stamp, tile).tobytes()[:64])

    def _aim(self, count: int, aims: list[str] = _AIMS) -> list[tuple[int, str]]:
        """Different nodes, none of them harmed yet, each with the reason for its choice."""
        taken = {harm.node for harm in self._episode.harms}
        status = self._cluster.status(min(set(self._cluster.nodes) - taken)) or {"nodes": []}
        wanted = self._draw.choices(aims, k=count)
        roles = {
            role: [n["id"] for n in status["nodes"] if n[role]] for role in ("leader", "voter")
        }
        roles["any"] = self._cluster.nodes
        if "holder" in wanted:
            wanted = ["holder" if aim != "leader" else aim for aim in wanted]
            roles["holder"] = self._fresh_holders(taken)
        targets = []
        for aim in wanted:
            aim = next(aim for aim in (aim, "voter", "any") if set(roles[aim]) - taken)
            targets.append((self._draw.choice(sorted(set(roles[aim]) - taken)), aim))
            taken.add(targets[-1][0])
        return targets

    def _pair(self) -> None:
        kinds, targets = [next(self._kinds), next(self._kinds)], self._aim(2)
        for kind, (node, _) in zip(kinds, targets, strict=True):
            if kind == "rollback":
                faults.back_up(self._cluster, node)
                time.sleep(1)
        self._strike(kinds[0], *targets[0])
        time.sleep(self._draw.choice([0, 0, 0, 0.3, 2]))
        self._strike(kinds[1], *targets[1])
        time.sleep(next(self._holds))

    def _split(self) -> None:
        """Two nodes reach only each other."""
        targets = self._aim(2, ["leader"])
        for node, aim in targets:
            self._note("split", node, aim)
        side = [node for node, _ in targets]
        self._begin(faults.cut(self._cluster, side, sorted(set(self._cluster.nodes) - set(side))))
        time.sleep(12)

    def _kill_all(self, wiped: int | None = None) -> None:
        """Kills every node at once. Up to two come back empty."""
        cluster = self._cluster
        targets = self._aim(self._draw.randint(0, 2) if wiped is None else wiped)
        self._episode.beyond = True
        self._episode.name = f"kill all, and wipe {[node for node, _ in targets]}"
        for node in cluster.nodes:
            self._note("kill", node, "all")
        cluster.kill(*cluster.nodes)
        for node, aim in targets:
            self._note("wipe", node, aim)
            shutil.rmtree(cluster.flash(node))
        for node in self._draw.sample(cluster.nodes, len(cluster.nodes)):
            cluster.start(node)
            time.sleep(self._draw.choice([0, 0, 0.5]))
        if len(targets) == 2 and len(cluster.nodes) == 5:
            cluster.accept(0)  # Three disks cannot prove that none of them is old.

    def _three_down(self) -> None:
        """More than is promised, but the disks come back, and with them every byte."""
        self._episode.beyond = True
        for node, aim in self._aim(self._draw.choice([3, 3, 4]), ["holder", "any"]):
            self._strike(self._draw.choice(["kill", "kill", "pause"]), node, aim)
        time.sleep(8)

    def _three_unreadable(self) -> None:
        """More than is promised, but the errors pass, and every byte must still be there."""
        self._episode.beyond = True
        for node, aim in self._aim(self._draw.choice([3, 4, 5]), ["holder", "any"]):
            self._strike("bad-reads", node, aim)
        time.sleep(self._draw.choice([1, 8]))

    def _lost_files_then_two(self) -> None:
        """A node loses its shard files. Once status is content, a restart may lose two others."""
        cluster = self._cluster
        [(node, aim)] = self._aim(1, ["holder"])
        self._note("lost-files", node, aim)
        faults.tamper(cluster, node, self._draw.choice(["delete", "truncate"]), "shards/*")
        time.sleep(5)
        self.await_protection()
        self._kill_all(wiped=2)

    def _two_then_two(self) -> None:
        """Two nodes stay away. After repair, the pool survives two more."""
        targets = self._aim(2)
        for node, aim in targets:
            self._strike("kill", node, aim)
        self.await_protection(*(node for node, _ in targets))
        self._episode.repair_s = self._log.now() - self._episode.harms[0].start
        for node, aim in self._aim(2, ["leader", "any"]):
            self._strike("kill", node, aim)
        time.sleep(12)

    def _drain_then_two(self) -> None:
        """A drained node is no loss, so it and two others may go at once."""
        [(node, aim)] = self._aim(1)
        self._note("drain", node, aim)
        with self._cluster.launch(node, "drain", "--force", node) as draining:
            if not wait_until(lambda: draining.poll() is not None, _RECOVERY_LIMIT_S):
                draining.kill()
            if draining.wait():
                raise TroubleError(f"drain {node} failed: {draining.stdout.read()[-300:]}")
        for target in [(node, aim), *self._aim(2, ["leader", "any"])]:
            self._strike("kill", *target)
        time.sleep(6)

    def finish(self) -> None:
        """With the load stopped: kills all, reads everything back, then destroys some of it."""
        self.play(lambda: self._kill_all(wiped=2))
        client = self.client(0)
        audit.ask_questions(client, self._log.path.parent)
        unread = audit.read_everything(client)
        if any(not ARRAYS[tile.array].scratch for tile in unread):
            raise TroubleError(f"the audit could not read {list(map(str, unread))}")
        self._episode = Episode("destroy all but three voters", beyond=True)
        try:
            self._destroy()
        finally:
            self._record()

    def _destroy(self) -> None:
        """Lost bytes must be loud, the rest readable, and overwriting must heal."""
        cluster = self._cluster
        survivors = [node["id"] for node in cluster.status(0)["nodes"] if node["voter"]][:3]
        victims = [node for node in cluster.nodes if node not in survivors]
        for node in victims:
            self._note("destroy", node)
        cluster.kill(*victims)

        def lost() -> bool:
            status = cluster.status(survivors[0])
            down = status and all(
                n["state"] == "down" for n in status["nodes"] if n["id"] in victims
            )
            return down and status["lost_bytes"] and status["lost"]

        if not wait_until(lost, _RECOVERY_LIMIT_S):
            raise TroubleError("status lists no lost bytes, with only three nodes left")
        client = self.client(survivors[0])
        unread = [tile for tile in audit.pieces() if not audit.read(client, tile)]
        self._replace(victims[0], survivors[0])
        ends = {
            tile: client.run(Plan([Step("write", tile, (0, len(tile.rows)))], timeout_s=30)).result
            for tile in unread
        }
        if not unread:
            raise TroubleError("every range could be read, although status lists lost bytes")
        for tile in audit.pieces():
            if not audit.read(client, tile):
                raise TroubleError(
                    f"overwriting {len(unread)} lost ranges did not heal {tile}, whose overwrite"
                    f" ended with: {ends.get(tile, 'none was made, since it had been read')}"
                )

    def _replace(self, node: int, via: int) -> None:
        """Starts a node with an empty disk: three nodes of a larger pool confirm no commit."""
        cluster = self._cluster
        shutil.rmtree(cluster.flash(node))
        cluster.start(node)

        def is_up() -> bool:
            status = cluster.status(via)
            return bool(status) and status["nodes"][node]["state"] == "up"

        if not wait_until(is_up, _RECOVERY_LIMIT_S):
            raise TroubleError(f"node {node} did not join the three that were left")
