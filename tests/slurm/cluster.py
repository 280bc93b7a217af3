"""A Slurm of real daemons, with one machine for each stand-in, and a SlurmUser that is not root."""

import contextlib
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from standins import COMMAND, StandIns, wait_until

DEPLOY = Path(__file__).parents[2] / "deploy/slurm"
SLURM_USER = "nobody"
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser={user}
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
ReturnToService=2
KillWait=2
MailProg=/bin/true
StateSaveLocation={dir}/controller
SlurmctldPidFile={dir}/controller/pid
SlurmctldLogFile={dir}/controller/log
SlurmdSpoolDir={dir}/%n
TmpFS={dir}/%n
SlurmdPidFile={dir}/%n.pid
SlurmdLogFile={dir}/%n.log
HealthCheckProgram={dir}/health-check
HealthCheckInterval=2
Prolog={dir}/health-check
PartitionName=all Nodes=ALL Default=YES State=UP
"""
# What a machine of its own would give for nothing: `saltpan` reaches the node beside it.
WRAPPER = """#!/bin/sh
export SALTPAN_SOCKET={pool}/run/node-${{SLURMD_NODENAME#m}}.sock
exec {command} "$@"
"""
HEALTH_CHECK = """#!/bin/sh
export PATH={dir}/bin SLURM_CONF={dir}/slurm.conf SALTPAN_DRAINS={dir}/drains
[ ! -e "{dir}/skip-${{SLURM_SCRIPT_CONTEXT:-check}}" ] || exit 0
exec {hook} >>{dir}/health-check.log 2>&1
"""


class Slurm:
    def __init__(self, stand_ins: StandIns, dir: Path) -> None:
        self.dir = dir
        self.env = stand_ins.env | {"SLURM_CONF": str(dir / "slurm.conf")}
        self.env["PATH"] = f"{dir}/bin:{self.env['PATH']}"
        del self.env["SALTPAN_POOL"]

    def run(self, *command: object) -> str:
        words = list(map(str, command))
        return subprocess.check_output(words, env=self.env, cwd=self.dir, text=True, timeout=60)

    def show(self, kind: str, name: object, field: str) -> str:
        """One field of `scontrol show`. Those that are text run to the end of their line."""
        value = ".*" if field in ("Reason", "Comment") else r"\S*"
        found = re.search(rf"\b{field}=({value})", self.run("scontrol", "show", kind, name))
        return found[1].strip() if found else ""

    def submit(self, machines: int, *program: object) -> str:
        """A program with no team, which may be requeued."""
        options = ["--parsable", f"--nodes={machines}", "--output=%j.out"]
        options.append("--export=ALL,SALTPAN_REPEATABLE=1")
        return self.run("sbatch", *options, DEPLOY / "job.sbatch", *program).strip()

    def output(self, job: str) -> str:
        path = self.dir / f"{job}.out"
        return path.read_text() if path.exists() else ""


RESTARTABLE_TEAM = "--export=ALL,SALTPAN_RESTARTABLE=1", DEPLOY / "team.sbatch"


@contextlib.contextmanager
def running(stand_ins: StandIns, machines: int, settings: str = "") -> Iterator[Slurm]:
    dir = stand_ins.dir.with_name("slurm")
    for folder in "bin", "controller":
        (dir / folder).mkdir(parents=True)
    shutil.chown(dir / "controller", SLURM_USER)
    host = subprocess.check_output(["hostname", "-s"], text=True).strip()
    lines = [
        f"NodeName=m{k} NodeHostname={host} NodeAddr=127.0.0.1 Port={7100 + k} CPUs=2"
        + (" RealMemory=4096" if "_Memory" in settings else "")
        for k in range(machines)
    ]
    (dir / "slurm.conf").write_text(
        "\n".join(lines) + CONFIGURATION.format(dir=dir, host=host, user=SLURM_USER) + settings
    )
    for path, text in [
        (dir / "bin/saltpan", WRAPPER.format(pool=stand_ins.dir, command=COMMAND)),
        (dir / "health-check", HEALTH_CHECK.format(dir=dir, hook=DEPLOY / "drain-hook")),
    ]:
        path.write_text(text)
        path.chmod(0o755)
    slurm = Slurm(stand_ins, dir)
    commands = [["slurmctld", "-D"], *(["slurmd", "-D", "-N", f"m{k}"] for k in range(machines))]
    with contextlib.ExitStack() as daemons:
        for program, *options in commands:
            command = [f"/usr/sbin/{program}", *options]
            daemon = subprocess.Popen(command, env=slurm.env, stderr=subprocess.DEVNULL)
            daemons.callback(daemon.wait)
            daemons.callback(daemon.terminate)
        daemons.callback(slurm.run, "scancel", "--user=root")
        logs = ["*.out", "health-check.log", "controller/log"]
        daemons.callback(lambda: print(*(it.read_text() for log in logs for it in dir.glob(log))))
        idle = f"{machines} idle\n"
        wait_until(lambda: slurm.run("sinfo", "-h", "-o", "%D %T") == idle, "Slurm to start")
        yield slurm
