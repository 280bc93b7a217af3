"""One run: the pool, its clients and its faults."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from .client import COMMAND
from .cluster import Cluster, Trouble
from .log import Log, now
from .node_logs import note_leases
from .roles import OTHER_USERS, ROLES
from .rolling import Rolling

HANG_S = 150


class Crew:
    """Starts the clients, and starts again those that die."""

    def __init__(self, args, dir, log):
        self.args, self.dir, self.log, self.lives = args, dir, log, itertools.count(1)
        self.processes, self.who, self.lock = {}, {}, threading.Lock()
        self.roles = dict(ROLES)
        if args.roles:
            asked = [each.partition("=") for each in args.roles.split(",")]
            self.roles = {role: int(count or ROLES[role] or 1) for role, _, count in asked}
        if os.environ.get("RECORD_CHECK_ONE_USER"):
            self.roles = {role: n for role, n in self.roles.items() if role not in OTHER_USERS}
        threading.Thread(target=self.watch, daemon=True).start()

    def spawn(self, role, number):
        life = next(self.lives)
        words = [self.dir, role, number, life, self.args.seed, self.args.nodes]
        env = {
            k: v
            for k, v in os.environ.items()
            if k not in ("SALTPAN_POOL", "SALTPAN_NODE", "SALTPAN_SOCKET")
        }
        env |= {"SALTPAN_HEAP": "all", "RECORD_CHECK_DATASETS": self.args.datasets}
        env |= {"RECORD_CHECK_BALLAST": str(self.args.ballast)}
        prefix = []
        if life % 4 == 3:  # Views without userfaultfd.
            env |= {"SALTPAN_FAULTS": "signal", "SALTPAN_SPILL": "always"}
        if (role, number) == (
            "cutter",
            1,
        ):  # Its temporaries spill, and it has the preloaded library.
            home = random.Random(f"{self.args.seed} {role} {number}").randrange(self.args.nodes)
            env |= {"SALTPAN_HEAP": "0", "SALTPAN_SOCKET": f"{self.dir}/run/node-{home}.sock"}
            prefix = [COMMAND, "exec", "--"]
            self.log(spills=life, node=home, t=now())
        if role == "piper":
            env |= {"SALTPAN_SOCKET": f"{self.dir}/run/node-0.sock"}
            prefix = [COMMAND, "exec", "--"]
        with open(self.dir / "log" / f"client-{life}.log", "w") as log:
            command = [
                *prefix,
                sys.executable,
                "-B",
                "-m",
                __package__,
                "--client",
                *map(str, words),
            ]
            self.processes[life] = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        self.who[life] = role, number
        return self.processes[life]

    def start(self, **more):
        Path(self.dir, "stop").unlink(missing_ok=True)
        with self.lock:
            for role, count in (self.roles | more).items():
                for number in range(count):
                    self.spawn(role, number)

    def one(self, role):
        with self.lock:
            return self.spawn(role, 0)

    def alone(self, role):
        process = self.one(role)
        with contextlib.suppress(subprocess.TimeoutExpired):
            if process.wait(300) == 0:
                return
        raise Trouble(0 if role == "founder" else 1, f"the {role} could not finish")

    def watch(self):
        while not time.sleep(0.2):
            with self.lock:
                for life, process in list(self.processes.items()):
                    if process.poll() is None:
                        continue
                    del self.processes[life]
                    role, number = self.who[life]
                    if process.returncode:
                        text = Path(self.dir, "log", f"client-{life}.log").read_text()[-700:]
                        self.log(died=life, role=role, code=process.returncode, t=now(), text=text)
                        if (
                            role
                            not in (
                                "founder",
                                "auditor",
                                "healer",
                                "sleeper",
                                "straggler",
                                "successor",
                                "survivor",
                            )
                            and not Path(self.dir, "stop").exists()
                        ):
                            self.spawn(role, number)

    def stop(self, seconds):
        """Returns the lives that had to be killed."""
        Path(self.dir, "stop").touch()
        deadline = now() + seconds
        while self.processes and now() < deadline:
            time.sleep(0.2)
        with self.lock:
            left, self.processes = self.processes, {}
        for life, process in left.items():
            self.log(harmed=life, killed=True, t=now())
            process.send_signal(signal.SIGUSR1)  # It prints its stacks.
        time.sleep(0.3 * bool(left))
        for process in left.values():
            process.kill(), process.wait()
        return [f"{life} ({self.who[life][0]})" for life in left]


def watch_machine(dir, log):
    """Notes when the machine itself is slow: a sleep and a sync that use no pool."""
    descriptor = os.open(dir / "sync-probe", os.O_WRONLY | os.O_CREAT)
    while True:
        start = now()
        time.sleep(0.1), os.pwrite(descriptor, b"x" * 4096, 0), os.fdatasync(descriptor)
        if now() - start > 0.4:
            log(starved=now() - start - 0.1, t=now())


def watch_room(cluster, log):
    """Notes how full the directory and the fullest flash are, which a `NoSpace` has to fit."""
    for turn in itertools.count():
        time.sleep(0.5)
        done = cluster.run(turn % len(cluster.nodes), "status", "--json", timeout=2)
        status = json.loads(done.stdout) if done and done.stdout.startswith("{") else {}
        nodes = status.get("nodes", [])
        if used := max((n.get("directory_bytes") or 0 for n in nodes), default=0):
            flash = max(
                (n.get("flash_used_bytes") or 0) / (n.get("flash_capacity_bytes") or 1)
                for n in nodes
            )
            log(gauge=round(used / cluster.directory_room_bytes, 3), flash=round(flash, 3), t=now())


def record(args, dir):
    for part in ("conf", "run", "log", "records", "files"):
        (dir / part).mkdir()
    log = Log(dir, "faults")
    cluster, crew = Cluster(args, dir, log, args.drives, args.set), Crew(args, dir, log)
    if args.s3:
        from ..s3 import minio

        endpoint = cluster.buckets["shaky"].endpoint
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(minio.environment(endpoint), RECORD_CHECK_S3=endpoint)
    nemesis = Rolling(cluster, crew, log, args)
    threading.Thread(target=watch_machine, args=(dir, log), daemon=True).start()
    try:
        shutil.copytree(dir / "node-0", dir / "node-0.first")
        cluster.start(*cluster.nodes)
        cluster.await_resume(0)
        for n in cluster.login:
            cluster.start(n)
            os.environ["RECORD_CHECK_LOGIN"] = str(n)
        nemesis.await_protection()
        nemesis.await_login()
        threading.Thread(target=watch_room, args=(cluster, log), daemon=True).start()
        crew.alone("founder")
        crew.start()
        if args.first:
            nemesis.play(args.first)
        deadline = now() + args.seconds
        nemesis.lull(args.seconds) if args.faults == "none" else time.sleep(5)
        while now() < deadline:
            nemesis.play()
            time.sleep(nemesis.draw.choice([0, 1, 3]))
        if hung := crew.stop(HANG_S):
            log(trouble=60, text=f"clients {hung} hung for {HANG_S} s in a whole pool", t=now())
        nemesis.await_protection()
        nemesis.play("last-power-cut")
        crew.alone("auditor")
        if args.faults != "none" and args.nodes > 5:
            crew.start(scavenger=2)
            time.sleep(6)
            nemesis.await_protection()
            nemesis.play("destroy")
            crew.stop(5)
            crew.alone("healer")
    except Trouble as trouble:
        log(trouble=trouble.args[0], text=trouble.args[1], t=now())
    finally:
        crew.stop(0)
        cluster.kill(*cluster.processes)
        for bucket in cluster.buckets.values():
            bucket.kill()
        note_leases(dir, log)
