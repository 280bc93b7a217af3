"""Episodes that test what a pool must turn away or notice, and a lull in which nothing fails."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from .log import now
from .nemesis import RECOVERY_S
from .operations import Operator
from .slowness import HARMS

DUPLICATE_NODE = 17


class Mishaps(Operator):
    EPISODES = (
        *Operator.EPISODES,
        *("lull", "lock-pause", "no-quorum", "clone", "lost-files", "rot", "old-key"),
        "slow-node",
    )
    BEYOND = (*Operator.BEYOND, "no-quorum")

    def play(self, name=None):
        name = name or next(self.deck)
        if name == "outage":
            return self.outage()
        return self.lull(20) if name == "lull" else super().play(name)

    def lull(self, seconds):
        """No episode, since it is to excuse nothing."""
        start, before = now(), self.cluster.processor_ns()
        time.sleep(seconds)
        self.log(lull=start, t=now(), slowed=self.slowed(before))

    def outage(self) -> None:
        """For `--first`: a lull for the nodes, in which S3 dies, and then hangs for over 20 s."""
        start, before = now(), self.cluster.processor_ns()
        self.within(60, lambda: Path(self.cluster.dir, "grazing").exists())
        for kind, seconds in ("kill", 5), ("pause", 23):
            self.strike_server(kind)
            time.sleep(seconds)
            self.mend()
            time.sleep(3)
        self.log(lull=start, t=now(), slowed=self.slowed(before))

    def slowed(self, before):
        """How many times slower the nodes have been since then, by waiting for cores."""
        ran, waited = (new - old for old, new in zip(before, self.cluster.processor_ns()))
        return round(1 + waited / max(ran, 1), 1)

    def expect(self, holds, promise, text):
        self.log(**{"held": promise} if holds else {"trouble": promise, "text": text}, t=now())

    def within(self, seconds, holds):
        deadline = now() + seconds
        while not holds():
            if now() > deadline:
                return False
            time.sleep(0.2)
        return True

    def commits(self, via):
        done = self.cluster.run(via, "chmod", "666", "totals")
        return bool(done) and done.returncode == 0

    def lock_pause(self):
        """A node is paused while it holds a lock that a program on another node wants."""
        self.pause_under("successor", 13)

    def batch_pause(self):
        """A node is paused between two parts of a batch that it has opened. For `--first`."""
        self.pause_under("straggler", 7)

    def worker_kill(self):
        """A Dask worker's node dies, and stays away while the job goes on. For `--first`."""
        survivor, sign = self.await_sign("survivor")
        time.sleep(self.draw.random())
        self.strike("kill", int(os.readlink(sign)))
        sign.unlink()
        has_ended = self.within(RECOVERY_S, lambda: survivor.poll() is not None)
        self.expect(has_ended, 57, "a job hung after the node of a worker had died")

    def no_quorum(self):
        """Three voters die. Nothing commits until one is back, and the others are declared lost."""
        gone = self.draw.sample(self.voters(), 3)
        via = self.draw.choice([n for n in self.cluster.nodes if n not in gone])
        self.harm("kill", *gone)
        self.cluster.kill(*gone)
        self.menders.append(lambda: self.cluster.start(*gone[1:]))
        self.expect(not self.commits(via), 63, f"a commit was made without voters {gone}")
        self.cluster.start(gone[0])
        self.expect(not self.commits(via), 63, f"it resumed by itself without voters {gone[1:]}")
        has_resumed = self.within(60, lambda: self.cluster.resume(via, gone) and self.commits(via))
        self.expect(has_resumed, 63, f"no commit for a minute after the first of {gone} was back")

    def slow_node(self):
        """One node is slow or cannot be dialled, for long enough that `status` must say so."""
        kind = self.draw.choice([k for k in self.singles if k in HARMS] or self.slow)
        self.strike(kind, n := self.aim())
        via, words = self.aim("any"), HARMS[kind][2]

        def is_named():
            problems = (self.cluster.status(via) or {}).get("problems", [])
            return any(re.search(rf"[( ]{n}(, \d+)*\) {words}", each) for each in problems)

        was_named = self.within(60, is_named)
        waits = [
            it.get("core_wait_percent") for it in (self.cluster.status(via) or self.known)["nodes"]
        ]
        self.expect(was_named, 95, f"status did not name {n}, for its {kind}; core waits {waits}%")
        self.hold()
        self.mend()
        is_cleared = self.within(RECOVERY_S, lambda: not is_named())
        self.expect(is_cleared, 95, f"status still names {n}, after its {kind}")

    def clone(self):
        """A running node's copy starts elsewhere, and then an empty node that knows of no pool."""
        cluster, n = self.cluster, self.aim()
        flash = cluster.dir / "node-clone"
        subprocess.run(["cp", "-a", cluster.dir / f"node-{n}", flash], capture_output=True)
        with cluster.double(n) as process:
            self.within(60, lambda: process.poll() is not None)
            self.expect(process.poll() == DUPLICATE_NODE, 67, f"{n}'s clone: {process.poll()}")
        shutil.rmtree(flash)
        with cluster.double(0, is_alone=True):
            time.sleep(5)
            done = cluster.run("clone", "ls")
            self.expect(not done or done.returncode, 67, "a node founded a pool without `init`")
        shutil.rmtree(flash, ignore_errors=True)

    def lost_files(self):
        """Two running nodes have their files of shards deleted."""
        for _ in range(2):
            self.harm("lost-files", n := self.aim())
            before = self.files_lost(n)
            files = list((self.cluster.dir / f"node-{n}" / "shards").iterdir())
            with open(self.cluster.dir / "log" / f"node-{n}.log", "rb") as log:
                log.seek(0, os.SEEK_END)
                for each in files:
                    each.unlink(missing_ok=True)
                deleted = now()
                if files:
                    self.time_complaint(log)
            wait_s = deleted + 10 - now()
            is_found = self.within(wait_s, lambda: self.files_lost(n) > before or not files)
            self.expect(is_found, 68, f"node {n} did not miss its files for 10 s")
        self.hold()

    def time_complaint(self, log):
        """Notes the last moment, in up to 5 s, at which a node's log had no word of a lost file."""
        start, before, text = now(), self.cluster.processor_ns(), b""
        silent = looked = start
        while b"they will be replaced" not in text and silent < start + 5:
            time.sleep(0.02)
            silent, looked = looked, now()
            text += log.read()
        self.log(unnoticed_s=silent - start, t0=start, t=now(), slowed=self.slowed(before))

    def rot(self):
        """Bytes change in two nodes' files of shards. Their disks are later replaced."""
        rotten = []
        for _ in range(2):
            self.harm("rot", n := self.aim())
            rotten.append(n)
            for path in (self.cluster.dir / f"node-{n}" / "shards").iterdir():
                with contextlib.suppress(FileNotFoundError), open(path, "r+b", 0) as file:
                    for start in range(0, min(path.stat().st_size, 256 << 20) - 65536, 65536):
                        os.pwrite(file.fileno(), b"rot", start + self.draw.randrange(65533))
        time.sleep(10)
        for n in rotten:
            self.strike("wipe", n)

    def old_release(self):
        """A node is started on a directory of release 0.1, and then on its own. For `--first`."""
        cluster, n = self.cluster, self.aim()
        flash, archive = cluster.dir / f"node-{n}", Path(__file__).parents[1] / "formats/0.1.tar.xz"
        files = lambda: {each: each.read_bytes() for each in flash.rglob("*") if each.is_file()}
        self.harm("kill", n)
        cluster.kill(n)
        own = flash.rename(f"{flash}.own")
        flash.mkdir()
        unpack = ["tar", "xf", archive, "--no-same-owner", "--strip-components=1", "node-0"]
        subprocess.run(unpack, cwd=flash, check=True)
        before = files()
        cluster.start(n)
        self.within(20, lambda: cluster.processes[n].poll() is not None)
        code = cluster.processes[n].poll()
        cluster.kill(n)
        self.expect(code and files() == before, 73, f"node {n} used a 0.1 directory: {code}")
        shutil.rmtree(flash)
        own.rename(flash)
        cluster.start(n)

    def files_lost(self, n):
        nodes = (self.cluster.status(n) or self.known)["nodes"]
        return next(each.get("flash_files_lost") or 0 for each in nodes if each["id"] == n)

    def retire_key(self):
        def is_retired():
            done = self.cluster.key("retire")
            return done and (not done.returncode or "has no old secret" in done.stderr)

        return self.within(60, is_retired)

    def old_key(self):
        """The key is rotated and retired, and then a node starts with the old one."""
        cluster, n = self.cluster, self.aim()
        self.retire_key()  # In case that `grow` could not.
        shutil.copy(cluster.dir / "key", cluster.dir / "key.old")
        done = cluster.key("rotate")
        if not done or done.returncode or not self.retire_key():
            return self.expect(False, 72, "a whole pool could not change its key in a minute")
        time.sleep(3)
        self.harm("kill", n)
        cluster.kill(n)
        cluster.configure(n, "key", f"{cluster.dir}/key.old")
        cluster.start(n)
        time.sleep(5)
        self.expect(not self.commits(n), 72, f"node {n} made a commit with a retired key")
        cluster.kill(n)
        cluster.configure(n, "key", f"{cluster.dir}/key")
        cluster.start(n)
