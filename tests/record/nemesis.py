"""The faults."""

import contextlib
import errno
import itertools
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from .cluster import Trouble, shell
from .log import now
from .roles import KILLABLE
from .slowness import HARMS, NEED_NETWORK

RECOVERY_S = 150
# These of the nodes' counters are recorded, to show which paths a load has reached.
COUNTERS = ("commits_joint", "packs_placed")


class Nemesis:
    """Episodes, each from full protection to full protection. One spoils at most two disks."""

    NETWORK = ("isolate", "partial", "deaf", "mute", "resets", "slow-link")
    SINGLE = ("kill", "restart", "pause", "wipe", "old-disk", "drain", "hung-disk", *NETWORK)
    SINGLE += ("bad-bits", "read-errors")
    OF_DRIVES = ("new-drive", "dead-drive")  # Only with --faults, as the slow faults are.
    EPISODES = ("pair",) * 5 + ("mid-call",) * 4 + ("flicker",) * 2 + ("clients", "three")
    EPISODES += ("power-cut", "drain-then-two", "repair", "lagging", "grow", "one-restart")
    ON_REQUEST: tuple[str, ...] = ()  # Only with --faults, so that each seed keeps its episodes.
    BRIEF = ("pair", "mid-call", "power-cut", "one-restart")  # S3 may be away throughout these.
    BEYOND = ("three", "power-cut", "last-power-cut", "destroy")  # Any call may fail in these.

    def __init__(self, cluster, crew, log, args):
        self.cluster, self.crew, self.log, self.draw = cluster, crew, log, random.Random(args.seed)
        wanted = set(args.faults.split(",")) if args.faults else set()
        singles = [k for k in self.SINGLE if cluster.has_net or k not in self.NETWORK]
        self.slow = [k for k in HARMS if cluster.has_net or k not in NEED_NETWORK]
        on_request = [*self.slow, *self.OF_DRIVES * (args.drives > 1)]
        self.singles = [k for k in singles + on_request if k in wanted] or singles
        episodes = [k for k in self.EPISODES + self.ON_REQUEST if k in wanted] or self.EPISODES
        episodes = [k for k in episodes if not (cluster.login and k.startswith("move-"))]
        self.deck = (
            k for _ in itertools.count() for k in self.draw.sample(episodes, len(episodes))
        )
        self.bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.bell.bind(f"{cluster.dir}/bell")
        os.chmod(f"{cluster.dir}/bell", 0o666)
        self.menders, self.harms, self.known = [], [], None

    def await_protection(self, gone=(), seconds=RECOVERY_S):
        cluster, deadline, good = self.cluster, now() + seconds, 0
        wanted = [n for n in cluster.nodes if n not in gone]
        while good < 2:
            self.check_alive()
            status = cluster.status(self.draw.choice(wanted))
            up = [
                n for n in (status or {}).get("nodes", []) if n["state"] == "up" and n["answering"]
            ]
            is_whole = [n["id"] for n in up] == wanted and sum(n["voter"] for n in up) == min(
                5, len(up)
            )
            is_whole = is_whole and all("scratch" in name for name, _ in status["lost"])
            good = good + 1 if is_whole and not status["under_protected_bytes"] else 0
            if now() > deadline:
                problems = status and [
                    status["problems"],
                    status["lost"],
                    status["under_protected"],
                ]
                raise Trouble(61, f"no full protection {seconds} s after {self.harms}: {problems}")
            time.sleep(0.4)
        self.known = status
        for n in cluster.processes:
            cluster.note_memory(n)
        figures = {k: status[k] for k in ("version", "map_entries", "stored_bytes")}
        figures["directory_bytes"] = max(n.get("directory_bytes") or 0 for n in status["nodes"])
        for name in COUNTERS:
            figures[name] = sum(n.get(name) or 0 for n in status["nodes"])
        self.log(status=figures, t=now())

    def check_alive(self):
        for n, process in list(self.cluster.processes.items()):
            if process.poll() is not None:
                tail = Path(self.cluster.dir, "log", f"node-{n}.log").read_text()[-600:]
                self.log(
                    trouble=66,
                    text=f"node {n} ended by itself with {process.returncode}: {tail}",
                    t=now(),
                )
                self.log(ended=n, t0=now() - 30, t1=now())
                self.harms.append({"kind": "died", "node": n, "t": now() - 30})
                self.cluster.start(n)

    def aim(self, *aims):
        nodes, taken = self.known["nodes"], {each["node"] for each in self.harms}
        groups = {role: [n["id"] for n in nodes if n[role]] for role in ("leader", "voter")}
        groups |= {"other": [n["id"] for n in nodes if not n["voter"]], "any": self.cluster.nodes}
        aim = self.draw.choice(aims or ["leader", "voter", "voter", "any"])
        free = next(free for each in (aim, "any") if (free := sorted(set(groups[each]) - taken)))
        return self.draw.choice(free)

    def strike(self, kind, n):
        cluster, draw, flash = self.cluster, self.draw, self.cluster.dir / f"node-{n}"
        others = [each for each in cluster.nodes if each != n]
        self.harms.append({"kind": kind, "node": n, "t": now()})
        if kind == "pause":
            cluster.signal(signal.SIGSTOP, n)
            self.menders.append(lambda: cluster.signal(signal.SIGCONT, n))
        elif kind == "drain":
            cluster.run(draw.choice(others), "drain", "--no-wait", n)
            self.menders.append(lambda: self.undrain(n))
        elif kind == "hung-disk":
            cluster.delay_disk(n, 15_000)
            self.menders.append(lambda: cluster.delay_disk(n, 0))
        elif kind in ("bad-bits", "read-errors"):
            cluster.spoil_disk(n, errno.EIO * (kind == "read-errors"), kind == "bad-bits")
            self.menders.append(lambda: cluster.spoil_disk(n))
        elif kind == "dead-drive":
            self.fail_drive(n)
        elif kind in HARMS:
            harm, degrees, _ = HARMS[kind]
            self.menders.append(harm(cluster, n, draw.choice(degrees)))
        elif kind == "slow-link":
            rate = draw.choice([8, 24, 80])
            shell(f"tc qdisc add dev to{n} root tbf rate {rate}mbit burst 64k latency 20ms")
            self.menders.append(lambda: shell(f"tc qdisc delete dev to{n} root"))
        elif kind in self.NETWORK:
            cluster.signal(signal.SIGSTOP, n)  # So that the cut falls at this instant.
            some = (
                draw.sample(others, draw.randrange(1, len(others))) if kind == "partial" else others
            )
            ways = [([n], some)] * (kind != "deaf") + [(some, [n])] * (kind != "mute")
            resets = "meta l4proto tcp numgen random mod 100 < 4 reject with tcp reset"
            self.menders.append(
                cluster.block(*ways, verdict=resets if kind == "resets" else "drop")
            )
            cluster.signal(signal.SIGCONT, n)
        else:
            if kind == "old-disk":
                subprocess.run(["cp", "-a", flash, f"{flash}.old"], capture_output=True)
                time.sleep(draw.choice([0.5, 2, 4]))
            cluster.kill(n)
            if kind in ("wipe", "old-disk"):
                shutil.rmtree(flash)
            if kind == "new-drive":
                shutil.rmtree(draw.choice(cluster.drives(n)[1:]))
            if kind == "old-disk":
                os.rename(f"{flash}.old", flash)
            if kind == "restart" or (kind != "kill" and draw.random() < 0.5):
                cluster.start(n)
            else:
                self.menders.append(lambda: cluster.start(n))

    def fail_drive(self, n: int) -> None:
        """A drive and its shards vanish under a running node, until a restart with a new one."""
        cluster = self.cluster
        gone = cluster.dir / f"node-{n}.gone"
        os.rename(self.draw.choice(cluster.drives(n)[1:]), gone)
        for slab in gone.glob("shards/*.slab"):
            slab.write_bytes(b"")

        def replace() -> None:
            cluster.kill(n)
            shutil.rmtree(gone)
            cluster.start(n)

        self.menders.append(replace)

    def drain(self, via, n):
        """As an operator would: it is forced only once `status` shows only programs in its way.

        One command runs throughout and gives the verdict, so a drain that it gives up is noticed.
        """
        with ThreadPoolExecutor(1) as threads:
            command = threads.submit(self.cluster.run, via, "drain", n, timeout=RECOVERY_S)
            while not wait([command], timeout=10).done:
                if not (status := self.cluster.status(via)):
                    continue
                left_bytes = status["drain"]["left_bytes"] if status["drain"] else 0
                [programs] = [each["dependants"] for each in status["nodes"] if each["id"] == n]
                self.log(draining=n, left_bytes=left_bytes, programs=programs, t=now())
                if programs and not left_bytes:
                    self.cluster.run(via, "drain", "--no-wait", "--force", n)
        return command.result()

    def undrain(self, n):
        for via in self.cluster.nodes * 3:
            if (done := self.cluster.run(via, "drain", "--cancel", n)) and done.returncode == 0:
                return
            time.sleep(1)

    def mend(self):
        self.menders.sort(key=lambda each: "undrain" in each.__code__.co_names)
        while self.menders:
            self.menders.pop(0)()

    def listen(self, roles):
        """The node and the life of the next client of these roles that makes a call."""
        self.bell.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while self.bell.recv(99):
                pass
        deadline = now() + 4
        while now() < deadline:
            self.bell.settimeout(1)
            with contextlib.suppress(TimeoutError):
                role, node, life = self.bell.recv(99).decode().split()
                taken = {*self.cluster.login, *(each["node"] for each in self.harms)}
                if role in roles and int(node) not in taken:
                    time.sleep(self.draw.random() * (0.15 if role == "forecaster" else 0.004))
                    return int(node), int(life)
        return self.aim("any"), None

    def play(self, name=None):
        name, start, self.harms = name or next(self.deck), now(), []
        is_beyond, mended = name in self.BEYOND, start
        besides = self.strike_login() if name in Nemesis.EPISODES else []
        if name in self.BRIEF and self.cluster.buckets and self.draw.random() < 0.6:
            self.strike_server(self.draw.choice(["kill", "pause"]))
        try:
            getattr(self, name.replace("-", "_"))()
            self.mend()
            mended = now()
            if name != "destroy":
                self.await_protection()
                self.await_login()
        finally:
            self.harms += besides
            times = {"t0": start, "mended": mended, "t1": now()}
            self.log(episode=name, harms=self.harms, beyond=is_beyond, **times)
        hit = " ".join(f"{each['kind']}:{each['node']}" for each in self.harms[:6])
        print(f"{start:.0f} {name} {hit}; whole again after {now() - mended:.0f} s", flush=True)

    def strike_login(self):
        """Besides an episode's own harms, which are as many as the pool can take."""
        kinds = [k for k in ("kill", "restart", "pause", "wipe", "isolate") if k in self.singles]
        for n in self.cluster.login:
            if kinds and self.draw.random() < 0.7:
                self.strike(self.draw.choice(kinds), n)
        besides, self.harms = self.harms, []
        return besides

    def strike_server(self, kind: str) -> None:
        """No node is harmed, so this is no harm of an episode, and excuses only what needs S3."""
        bucket = self.cluster.buckets["shaky"]
        self.listen(["porter", "librarian"])
        start = now()
        bucket.kill() if kind == "kill" else bucket.process.send_signal(signal.SIGSTOP)

        def mend() -> None:
            bucket.start() if kind == "kill" else bucket.process.send_signal(signal.SIGCONT)
            self.log(outage=kind, t0=start, t1=now())

        self.menders.append(mend)

    def await_login(self):
        deadline = now() + RECOVERY_S
        for n in self.cluster.login:
            while not (self.cluster.status(n) or {}).get("login"):
                if now() > deadline:
                    raise Trouble(
                        163, f"node {n}, which only runs programs, is not back in service"
                    )
                time.sleep(0.4)

    def hold(self):
        time.sleep(self.draw.choice([0.5, 3, 5, 7, 12]))

    def pair(self):
        for _ in range(2):
            self.strike(self.draw.choice(self.singles), self.aim())
            time.sleep(self.draw.choice([0, 0, 0.3, 2]))
        self.hold()

    def mid_call(self):
        """The client's own node, or the leader, in the middle of a call."""
        kinds = [k for k in self.singles if k in ("pause", "restart", "isolate", "deaf", "mute")]
        roles = [
            ["appender"],
            ["forecaster"],
            ["forecaster"],
            ["sweeper"],
            ["housekeeper"],
            ["gardener"],
            ["owner", "tiler"],
        ]
        roles = [each for each in roles if set(each) & set(self.crew.roles)] or [
            list(self.crew.roles)
        ]
        for _ in range(2):
            node, _ = self.listen(self.draw.choice(roles))
            self.strike(
                self.draw.choice(kinds or ["pause"]),
                node if self.draw.random() < 0.75 else self.aim("leader"),
            )
        self.hold()

    def flicker(self):
        """Many brief harms to the voters, so that requests for maps go from one to another."""
        kinds = [k for k in self.singles if k in ("pause", "isolate", "mute", "resets")] or [
            "pause"
        ]
        cold, voters = self.aim("other"), [n["id"] for n in self.known["nodes"] if n["voter"]]
        for turn in range(12):
            if turn % 4 == 0:
                self.strike("restart", cold)
            self.strike(self.draw.choice(kinds), self.draw.choice([n for n in voters if n != cold]))
            time.sleep(self.draw.uniform(0.1, 1.2))
            self.mend()

    def lagging(self):
        """Two voters fall behind the leader, and serve maps to nodes that reach them by fits."""
        if not self.cluster.has_net:
            return self.pair()
        nodes, cluster = self.known["nodes"], self.cluster
        behind = self.draw.sample([n["id"] for n in nodes if n["voter"] and not n["leader"]], 2)
        ahead = [n["id"] for n in nodes if n["voter"] and n["id"] not in behind]
        others = [n["id"] for n in nodes if not n["voter"]]
        self.harms += [{"kind": "partial", "node": n, "t": now()} for n in behind]
        followers = [n["id"] for n in nodes if n["voter"] and not n["leader"]]
        for _ in range(3):  # Briefly each time, or they would lose their votes.
            catch_up = cluster.block((ahead, behind), (behind, ahead))
            if others:
                mend = cluster.block(
                    (others, followers), verdict="meta l4proto tcp reject with tcp reset"
                )
                time.sleep(0.15)
                mend()
            time.sleep(self.draw.uniform(1.4, 1.7))
            catch_up()
            time.sleep(1.5)

    def grow(self):
        """A new node takes its share of the data, and the key is rotated, while two others fail."""
        cluster = self.cluster
        if cluster.spares:
            cluster.nodes.append(cluster.spares.pop(0))
            cluster.start(cluster.nodes[-1])
        for step in ("rotate", "retire"):
            done = cluster.key(step)
            self.log(
                key=step,
                t=now(),
                text=done and (done.stdout + done.stderr)[-200:],
                code=done and done.returncode,
            )
            time.sleep(2)
        self.pair()

    def one_restart(self):
        """As `systemctl restart` does it. Programs on other nodes are to notice nothing."""
        n = self.aim()
        self.harms.append({"kind": "restart", "node": n, "t": now()})
        self.cluster.signal(signal.SIGTERM, n)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.cluster.processes[n].wait(30)
        self.cluster.kill(n)
        time.sleep(self.draw.choice([0, 2, 6]))
        self.cluster.start(n)
        time.sleep(3)

    def clients(self):
        for _ in range(3):
            _, life = self.listen(self.draw.sample(KILLABLE, 2))
            if process := self.crew.processes.get(life):
                is_killed = self.draw.random() < 0.6
                self.log(harmed=life, killed=is_killed, t=now())
                process.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
                self.menders.append(lambda each=process: each.send_signal(signal.SIGCONT))
        self.strike(self.draw.choice(self.singles), self.aim())
        self.hold()

    def three(self):
        """More than is promised, but the disks come back."""
        for aims in [["other"], ["voter", "leader"], ["any"], ["other"]][
            : self.draw.choice([3, 4])
        ]:
            kinds = ["kill", "kill", "pause"] + ["isolate"] * self.cluster.has_net
            self.strike(self.draw.choice(kinds), self.aim(*aims))
        time.sleep(self.draw.choice([6, 16]))

    def power_cut(self, wiped=None):
        cluster = self.cluster
        wiped = self.draw.sample(cluster.nodes, self.draw.randrange(3) if wiped is None else wiped)
        self.harms += [
            {"kind": "wipe" if n in wiped else "kill", "node": n, "t": now()} for n in cluster.nodes
        ]
        cluster.kill(*cluster.nodes)
        for n in wiped:
            shutil.rmtree(cluster.dir / f"node-{n}")
        start = now()
        cluster.start(*self.draw.sample(cluster.nodes, len(cluster.nodes)))
        if len(wiped) == 2 and len(cluster.nodes) == 5:  # Three disks may all be old.
            cluster.forced_at = start
            self.await_protection()
            is_accepted = self.within(60, lambda: cluster.accept(cluster.nodes[0]))
            self.expect(is_accepted, 86, "`doubts accept` failed for a minute")
            self.log(unproved=wiped, t0=start, t1=now())

    def last_power_cut(self):
        self.power_cut(2)

    def drain_then_two(self):
        """A drained node is no loss, so it and two others may be wiped at once."""
        if len(self.cluster.nodes) < 8:
            return self.repair()
        n = self.aim()
        self.harms.append({"kind": "drain", "node": n, "t": now()})
        done = self.drain(self.aim("any"), n)
        if not done or done.returncode:
            self.log(
                trouble=64, text=f"drain {n} did not finish: {done and done.stderr[-300:]}", t=now()
            )
            return self.undrain(n)
        self.log(drained=n, t=now())
        self.strike("wipe", n)
        for _ in range(2):
            self.strike("wipe", self.aim("leader", "any"))
        self.menders.append(lambda: self.undrain(n))
        self.hold()

    def repair(self):
        """Two nodes stay away until repair has made them good."""
        gone = []
        for _ in range(min(2, len(self.cluster.nodes) - 5)):
            gone.append(self.aim())
            self.strike("kill", gone[-1])
        time.sleep(5)
        self.await_protection(gone)

    def destroy(self):
        """All but three voters lose their disks, under load. Reads must be right, or fail."""
        spared = self.draw.sample([n["id"] for n in self.known["nodes"] if n["voter"]], 3)
        victims = [n for n in self.cluster.nodes if n not in spared]
        victims = self.draw.sample(victims, self.draw.randint(min(3, len(victims)), len(victims)))
        self.harms += [{"kind": "wipe", "node": n, "t": now()} for n in victims]
        self.cluster.kill(*victims)
        for n in victims:
            shutil.rmtree(self.cluster.dir / f"node-{n}")
        time.sleep(self.draw.choice([0, 6]))
        self.cluster.start(*victims)
        time.sleep(20)
        self.check_alive()
