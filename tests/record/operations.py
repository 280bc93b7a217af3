"""Episodes in which an operator acts: old disks, rebuilds, drains, racks, and a disk that hangs."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from .cluster import Trouble
from .log import now
from .nemesis import RECOVERY_S, Nemesis


class Operator(Nemesis):
    EPISODES = (
        *Nemesis.EPISODES,
        *("early-disk", "stray-rebuild", "late-rebuild", "drain-pause", "rack", "hung-voter"),
        *("reboot", "view-pause", "slow-leader", "tight-drain", "move-some", "move-all"),
    )
    ON_REQUEST = ("staggered-boot", "held-reboot", "drain-past-silent")
    BEYOND = (
        *Nemesis.BEYOND,
        "staggered-boot",
        "early-disk",
        "late-rebuild",
        "hung-voter",
        "move-all",
    )

    def harm(self, kind, *nodes):
        self.harms += [{"kind": kind, "node": n, "t": now()} for n in nodes]

    def cut_power(self):
        self.harm("kill", *self.cluster.nodes)
        self.cluster.kill(*self.cluster.nodes)

    def voters(self):
        return [n["id"] for n in self.known["nodes"] if n["voter"]]

    def early_disk(self):
        """After a power cut, the founder's disk is as it was before any other node had joined."""
        cluster = self.cluster
        self.cut_power()
        self.harm("old-disk", 0)
        shutil.rmtree(cluster.dir / "node-0")
        shutil.copytree(cluster.dir / "node-0.first", cluster.dir / "node-0")
        cluster.start(0)
        time.sleep(self.draw.choice([0, 1, 5]))
        cluster.start(*cluster.nodes[1:])

    def stray_rebuild(self):
        """A voter is rebuilt by mistake, after the pool has gone on without it. It may refuse."""
        n = self.aim("voter")
        self.strike("kill", n)
        time.sleep(8)
        self.log(rebuilt=n, text=self.cluster.rebuild(n, "--yes"), t=now())
        self.mend()
        time.sleep(8)

    def late_rebuild(self):
        """The runbook's rebuild, but the pool resumes before the rebuilt node is started."""
        cluster, voters = self.cluster, self.voters()
        self.cut_power()
        rows = [cluster.rebuild(n).splitlines()[1].split() for n in voters]
        chosen = max((int(term), int(end), int(n)) for n, term, end, *_ in rows if term != "-")[2]
        self.log(rebuilt=chosen, text=cluster.rebuild(chosen, "--yes"), t=now())
        cluster.start(*(n for n in cluster.nodes if n != chosen))
        cluster.await_resume(next(n for n in voters if n != chosen), [chosen])
        time.sleep(12)
        cluster.start(chosen)
        time.sleep(8)

    def drain_pause(self):
        """Three drained nodes are silent for a while, and later lose their disks."""
        cluster = self.cluster
        drained = self.draw.sample(cluster.nodes, min(3, len(cluster.nodes) - 5))
        if not drained:
            return self.pair()
        via = next(n for n in cluster.nodes if n not in drained)
        self.harm("drain", *drained)
        for n in drained:
            self.menders.append(lambda n=n: self.undrain(n))
            cluster.run(via, "drain", "--no-wait", n)
        for n in drained:
            done = self.drain(via, n)
            if not done or done.returncode:
                text = f"drain {n} did not finish: {done and done.stderr[-300:]}"
                return self.log(trouble=64, text=text, t=now())
            self.log(drained=n, t=now())
        self.harm("pause", *drained)
        cluster.signal(signal.SIGSTOP, *drained)
        time.sleep(7)
        cluster.signal(signal.SIGCONT, *drained)
        time.sleep(8)
        states = {n["id"]: n["state"] for n in (cluster.status(via) or {}).get("nodes", [])}
        if back := [n for n in drained if states.get(n) == "up"]:
            self.log(trouble=64, text=f"drained nodes {back} are in service again", t=now())
        self.harm("wipe", *drained)
        cluster.kill(*drained)
        for n in drained:
            shutil.rmtree(cluster.dir / f"node-{n}")
        time.sleep(5)
        cluster.start(*drained)

    def rack(self):
        """Three nodes are declared one rack. It fails once the pool calls itself protected."""
        cluster = self.cluster
        if len(cluster.nodes) < 7:
            return self.pair()
        rack = self.draw.sample(cluster.nodes, 3)
        for n in rack:
            cluster.configure(n, "domain", "rack")
            self.strike("restart", n)
            time.sleep(1)
            self.await_protection()
        deadline = now() + RECOVERY_S
        while len({*rack} & {*self.voters()}) > 1:
            if now() > deadline:
                raise Trouble(61, f"rack {rack} keeps the votes of {self.voters()}")
            self.await_protection()
        self.harm("kill", *rack)
        cluster.kill(*rack)
        time.sleep(10)
        via, deadline = next(n for n in cluster.nodes if n not in rack), now() + 60
        hidden = self.hidden_scratch(via)
        while not (status := cluster.status(via)):
            if now() > deadline:
                raise Trouble(71, f"no status for a minute without rack {rack}")
            time.sleep(0.5)
        hidden |= self.hidden_scratch(via)
        lost = {name for name, _ in status["lost"] if "scratch" not in name}
        self.log(lost_scratch_copies=sorted(lost & hidden), t=now())
        if lost := lost - hidden:
            self.log(trouble=71, text=f"a protected pool lost {lost} with rack {rack}", t=now())
        for n in rack:
            cluster.configure(n, "domain", f"node-{n}")
        cluster.start(*rack)

    def hidden_scratch(self, via):
        """The scratch arrays that restores are making. Their names do not say what they are."""
        done = self.cluster.run(via, "ls", ".staging")
        rows = [line.split() for line in done.stdout.splitlines()] if done else []
        return {row[0] for row in rows if row[-1:] == ["scratch"]}

    def reboot(self):
        """Nodes are away for so long that repair begins. Afterwards the pool takes writes again.

        On flash that repair fills:
        `--nodes 5 --flash 128MiB --flash-cache 0B --ballast 168 --roles weigher`.
        """
        for _ in range(2):
            self.strike("kill", self.aim("any"))
        time.sleep(25)
        self.mend()
        self.await_protection()
        self.crew.alone("newcomer")

    def staggered_boot(self) -> None:
        """After a power cut, nodes start two seconds apart. No saved byte may be called lost."""
        cluster = self.cluster
        self.cut_power()
        voters = self.voters()
        cluster.start(*voters)
        for n in sorted({*cluster.nodes} - {*voters}):
            time.sleep(2)
            lost = (cluster.status(voters[0]) or {}).get("lost", [])
            if saved := [name for name, _ in lost if "scratch" not in name]:
                self.log(trouble=61, text=f"{saved[:3]} called lost during a boot", t=now())
            cluster.start(n)

    def held_reboot(self) -> None:
        """A held node is away for longer than the grace, and then another is struck."""
        cluster, n = self.cluster, self.aim()
        cluster.run(n, "hold", n, "--for", "40s")
        self.strike("kill", n)
        time.sleep(15)
        self.strike(self.draw.choice(self.singles), self.aim())
        self.hold()

    def drain_past_silent(self) -> None:
        """A node is drained and wiped while another is paused with writes open."""
        if len(self.cluster.nodes) < 7:
            return self.pair()
        self.strike("pause", self.aim("any"))
        time.sleep(6)
        n = self.aim("any")
        self.harm("drain", n)
        self.menders.append(lambda: self.undrain(n))
        done = self.drain(self.aim("any"), n)
        if not done or done.returncode:
            text = f"drain {n} did not finish: {done and done.stderr[-300:]}"
            return self.log(trouble=64, text=text, t=now())
        self.log(drained=n, t=now())
        self.strike("wipe", n)

    def hung_voter(self):
        """One voter is dead and another's disk hangs. A third restarts. `resume` must be enough."""
        cluster = self.cluster
        via = self.aim("leader")
        dead, hung, restarted = self.draw.sample([n for n in self.voters() if n != via], 3)
        self.harm("hung-disk", hung)
        cluster.delay_disk(hung, 45_000)
        self.menders.append(lambda: cluster.delay_disk(hung, 0))
        self.strike("kill", dead)
        time.sleep(self.draw.choice([0.5, 2, 5]))
        self.strike("restart", restarted)
        deadline = now() + 30
        while not (done := cluster.run(via, "chmod", "666", "totals")) or done.returncode:
            if now() > deadline:
                text = f"no commit for 30 s after {self.harms}: {done and done.stderr[-300:]}"
                return self.log(trouble=60, text=text, t=now())
            cluster.resume(via, [dead, hung])
            time.sleep(0.5)

    def view_pause(self):
        """A node loses its lease under a view whose version has been replaced, and comes back."""
        self.pause_under("sleeper", 7)

    def await_sign(self, role):
        """Starts a client, and waits for the link by which it names a node."""
        client, sign = self.crew.one(role), self.cluster.dir / "asleep"
        deadline = now() + RECOVERY_S
        while not sign.is_symlink():
            if now() > deadline or client.poll() is not None:
                raise Trouble(60, f"a whole pool did not let the {role} begin")
            time.sleep(0.05)
        return client, sign

    def pause_under(self, role, seconds):
        """Pauses the node that a new client names."""
        sleeper, sign = self.await_sign(role)
        self.strike("pause", int(os.readlink(sign)))
        time.sleep(seconds)
        self.mend()
        self.await_protection()
        sign.unlink()
        with contextlib.suppress(subprocess.TimeoutExpired):  # Then it counts as hung at the end.
            sleeper.wait(RECOVERY_S)

    def slow_leader(self):
        """The leader's disk is slow, but never hangs. See also the role `renamer`."""
        n = self.aim("leader")
        self.harm("slow-disk", n)
        self.cluster.delay_disk(n, self.draw.choice([150, 150, 190]))
        self.menders.append(lambda: self.cluster.delay_disk(n, 0))
        time.sleep(20)

    def tight_drain(self):
        """A drain ends or is turned down, and does not fill the others.

        On flash that is too tight: `--nodes 5 --flash 128MiB --ballast 210 --roles weigher`.
        """
        n = self.aim("any")
        self.harm("drain", n)
        self.menders.append(lambda: self.undrain(n))
        before = self.fullest(n)
        done = self.drain(self.aim("any"), n)
        after = self.fullest(n)
        self.log(drain=n, said=done and done.stderr[-300:], full=[before, after], t=now())
        if not done:
            self.log(trouble=64, text=f"drain {n} neither ended nor failed", t=now())
        elif done.returncode and before < 0.5:
            self.log(trouble=64, text=f"drain {n} failed: {done.stderr[-300:]}", t=now())
        elif after > max(before, 0.9):
            self.log(trouble=64, text=f"drain {n} left a node {after:.0%} full", t=now())

    def fullest(self, but):
        others = [n for n in self.cluster.nodes if n != but]
        nodes = (self.cluster.status(others[0]) or self.known)["nodes"]
        return max(
            n["flash_used_bytes"] / n["flash_capacity_bytes"]
            for n in nodes
            if n["id"] != but and n.get("flash_capacity_bytes")
        )

    def move_some(self):
        """Two nodes come back at new addresses, of which only the directory is told."""
        cluster = self.cluster
        if not cluster.has_net:
            return self.pair()
        for _ in range(2):
            self.strike("kill", n := self.aim())
            cluster.move(n)
        cluster.set_seeds(cluster.nodes)
        self.hold()
        moved = [each["node"] for each in self.harms]
        via, deadline = next(n for n in cluster.nodes if n not in moved), now() + RECOVERY_S
        for n in moved:
            words = ("move-node", n, f"{cluster.address(n)}:7461")
            while not (done := cluster.run(via, *words)) or done.returncode:
                if now() > deadline:
                    raise Trouble(67, f"{words} fails: {done and done.stderr[-300:]}")

    def move_all(self):
        """After a power cut every machine has a new address, and two of those are the seeds."""
        cluster = self.cluster
        if not cluster.has_net:
            return self.power_cut()
        self.cut_power()
        for n in cluster.nodes:
            cluster.move(n)
        cluster.set_seeds(self.draw.sample(cluster.nodes, 2))
        cluster.renumber()
        cluster.start(*cluster.nodes)
        self.await_protection()
        cluster.set_seeds(cluster.nodes)
