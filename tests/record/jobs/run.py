"""One run: a launcher on each node as under Slurm, readers on the first nodes, and the faults."""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import time
import zlib
from pathlib import Path

import numpy as np

import saltpan

from ..cluster import Cluster, Trouble
from ..log import Log, Record, now
from ..mishaps import Mishaps
from ..run import HANG_S
from . import programs
from .programs import CALM, DISTURBED, PLACES, WAYS

READING_NODES = (0, 1)
PROGRAM = (sys.executable, "-B", "-m", programs.__name__)


class Job:
    """Starts the programs, and notes how the launchers end."""

    roles = ("rank",)

    def __init__(
        self, cluster: Cluster, args: argparse.Namespace, stack: contextlib.ExitStack
    ) -> None:
        self.ranks, self.save_every, self.with_mpi = args.ranks, args.save_every, args.mpi
        self.cluster, self.stack, self.runs = cluster, stack, itertools.count()
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}

    def spawn(self, name: str, n: int, *words: object, **more: object) -> subprocess.Popen[bytes]:
        env = {k: v for k, v in os.environ.items() if not k.startswith("SALTPAN_")}
        env |= {"SALTPAN_SOCKET": f"{self.cluster.dir}/run/node-{n}.sock"}
        env |= {"PYTHONPATH": str(Path(__file__).parents[3])}
        env |= {key: str(value) for key, value in more.items()}
        with open(self.cluster.dir / "log" / f"{name}-{n}.log", "a") as log:
            command = ["setpriv", "--pdeathsig=KILL", *map(str, words)]
            folder = self.cluster.dir / "files"
            process = subprocess.Popen(command, env=env, cwd=folder, stdout=log, stderr=log)
        self.stack.callback(process.kill)
        return process

    def launch(self, name: str = DISTURBED, steps: int = 10**6) -> None:
        cluster = self.cluster
        words = [
            cluster.command,
            "run",
            "--restartable",
            "--ranks",
            self.ranks,
            "--name",
            name,
            *["--mpi", "--mpiexec", Path(sys.executable).with_name("mpiexec")] * self.with_mpi,
            "--",
        ]
        words += [
            *PROGRAM,
            "rank",
            cluster.dir,
            name,
            steps,
            1 if name == CALM else self.save_every,
            int(self.with_mpi),
        ]
        slurm = {"SLURM_JOB_ID": 1, "SLURM_STEP_ID": next(self.runs)}
        slurm |= {"SLURM_NTASKS": len(cluster.nodes)}
        self.name = name
        self.launchers = {
            n: self.spawn(name, n, *words, **slurm, SLURM_PROCID=n) for n in cluster.nodes
        }

    def living(self) -> list[int]:
        return [n for n, launcher in self.launchers.items() if launcher.poll() is None]

    def note_end(self, is_due: bool) -> None:
        codes = [launcher.poll() for launcher in self.launchers.values()]
        logs = (self.cluster.dir / "log").glob(f"{self.name}-*.log")
        said = sorted({path.read_text().strip().rpartition("\n")[2] for path in logs})
        self.cluster.log(exits=codes, job=self.name, is_due=is_due, said=said, t=now())

    def start_readers(self, seed: int) -> list[subprocess.Popen[bytes]]:
        cluster, readers = self.cluster, []
        for n in READING_NODES:
            mount = cluster.dir / f"mount-{n}"
            server = self.spawn("mount", n, cluster.command, "mount", "--foreground", mount)
            while not mount.is_mount() and server.poll() is None:
                time.sleep(0.1)
            if server.poll() is not None:
                raise Trouble(0, f"cannot mount through node {n}")
            self.stack.callback(subprocess.run, ["fusermount3", "-uz", mount])
            for way in WAYS:
                readers.append(self.spawn(way, n, *PROGRAM, "reader", cluster.dir, way, n, seed))
        return readers


class JobFaults(Mishaps):
    EPISODES = ("mid-call", "pair", "one-restart", "patient-drain", "frozen-machine") * 2
    EPISODES += ("lost-machine", "power-cut")

    def steps(self) -> int:
        """How many the ranks know to be committed."""
        return max((each["saved"] for each in Record(self.cluster.dir).events["began"]), default=0)

    def await_step(self) -> None:
        """A job that has ended is carried on by its name. The judge says if it had cause."""
        before = self.steps()
        for _ in range(2):
            self.within(HANG_S, lambda: self.steps() > before + 1 or not self.crew.living())
            if self.crew.living():
                break
            self.crew.note_end(is_due=False)
            self.crew.launch()
        if self.steps() <= before + 1:
            raise Trouble(97, f"no step for {HANG_S} s in a whole pool, after {self.harms}")

    def patient_drain(self) -> None:
        """Never forced, and then the node is switched off."""
        n = self.draw.choice([n for n in self.cluster.nodes if n not in READING_NODES])
        self.harm("drain", n)
        done = self.cluster.run(0, "drain", n, timeout=HANG_S)
        self.expect(done and not done.returncode, 64, f"drain {n} did not finish: {done}")
        self.strike("restart", n)
        self.menders.append(lambda: self.undrain(n))

    def signal_programs(self, n: int, number: int) -> None:
        """A node's launcher and all below it."""
        pids = [self.crew.launchers[n].pid] if n in self.crew.living() else []
        for pid in pids:
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{pid}/task").glob("*/children"):
                    pids.extend(map(int, path.read_text().split()))
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def frozen_machine(self) -> None:
        """Its ranks wake just before a commit, perhaps after others have taken their place."""
        n, _ = self.listen(["rank"])
        self.signal_programs(n, signal.SIGSTOP)
        self.strike("pause", n) if self.draw.random() < 0.5 else self.harm("frozen-ranks", n)
        self.menders.append(lambda: self.signal_programs(n, signal.SIGCONT))
        time.sleep(self.draw.choice([3, 6, 9, 14]))

    def lost_machine(self) -> None:
        """The node comes back, but its launcher does not."""
        n, _ = self.listen(["rank"])
        if len(self.crew.living()) > 4:
            self.signal_programs(n, signal.SIGKILL)
        self.strike("kill", n)
        self.hold()


def audit(cluster: Cluster, name: str) -> int:
    """Notes all that a job has left in the pool. Returns its number of steps."""
    pool = saltpan.connect(cluster.dir, node=cluster.nodes[-1])
    made = pool.open(f"{name}-made")[:].tolist()
    counts = np.unique([pool.open(f"{name}/{each}")[:] / PLACES for each in ("slabs", "tiles")])
    field = zlib.crc32(pool.open(f"{name}/field")[:].tobytes())
    told = json.loads(cluster.run(0, "job", name, "--json", timeout=60).stdout)
    told = {key: told[key] for key in ("steps", "restarts", "latest_restarts")}
    rows = lambda text: [[*map(int, line.split())] for line in text.splitlines()]
    told["logged"] = rows(cluster.run(0, "job", name, "--log", timeout=60).stdout)
    told["files"] = {
        it.name: rows(it.read_text()) for it in (cluster.dir / "files" / name).iterdir()
    }
    cluster.log(audit=name, made=made, counts=counts[:9].tolist(), field=field, **told, t=now())
    return int(told["steps"]) - 1


def record(args: argparse.Namespace, dir: Path) -> None:
    for part in ("conf", "run", "log", "records", "files", f"files/{DISTURBED}", f"files/{CALM}"):
        (dir / part).mkdir()
    log = Log(dir, "faults")
    cluster = Cluster(args, dir, log, args.drives, args.set)
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: cluster.kill(*cluster.processes))
        job = Job(cluster, args, stack)
        try:
            disturb_and_repeat(args, job, JobFaults(cluster, job, log, args))
        except Trouble as trouble:
            log(trouble=trouble.args[0], text=trouble.args[1], t=now())


def disturb_and_repeat(args: argparse.Namespace, job: Job, faults: JobFaults) -> None:
    cluster = job.cluster
    cluster.start(*cluster.nodes)
    cluster.await_resume(0)
    faults.await_protection()
    job.launch()
    faults.await_step()
    readers, deadline = job.start_readers(args.seed), now() + args.seconds
    while now() < deadline:
        faults.play("lull" if args.faults == "none" else None)
        faults.await_step()
    (cluster.dir / "stop").touch()
    faults.within(HANG_S, lambda: not job.living() and None not in [r.poll() for r in readers])
    job.note_end(is_due=True)
    codes = [each.poll() for each in readers]
    faults.expect(set(codes) == {0}, 60, f"the readers ended with {codes}")
    faults.play("last-power-cut")
    job.launch(CALM, audit(cluster, DISTURBED))
    faults.within(HANG_S + args.seconds, lambda: not job.living())
    job.note_end(is_due=True)
    audit(cluster, CALM)
