"""A node of the shipped size, on machines that are set up as clusters' are."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path

import pytest

from bench.baselines.peers.caps import Caps, capped
from standins import COMMAND, MIB, Program, wait_until

DEPLOY = Path(__file__).parents[2] / "deploy"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="cgroups and mounts take root")
# Root without the right to trace, and outside group 0, sees no more of /proc than a user does.
HIDING = [
    *("unshare", "-m", "sh", "-c", 'mount -t proc -o hidepid=2 proc /proc && exec "$@"', "-"),
    *("setpriv", "--bounding-set", "-sys_ptrace", "--regid", "60002", "--clear-groups"),
]


@contextlib.contextmanager
def real_node(dir: Path, *wrapper: object) -> Iterator[dict[str, str]]:
    """One node with 128 GiB and no cgroup. Gives the environment of its programs."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    settings = {"id": 0, "address": address, "seeds": [address], "memory": "128GiB"}
    settings |= {name: str(dir / "node" / name) for name in ("dir", "key", "socket")}
    settings |= {"flash": "2GiB", "flash_cache": "0B", "data_threads": 2, "log": "text"}
    config, log = dir / "node.toml", dir / "node.log"
    config.write_text("".join(f"{name} = {json.dumps(it)}\n" for name, it in settings.items()))
    (dir / "node").mkdir()
    dir.chmod(0o755)
    subprocess.run([COMMAND, "init", "--config", config], check=True, capture_output=True)
    with log.open("w") as errors:
        command = [*wrapper, COMMAND, "node", "--config", config]
        node = subprocess.Popen(command, stderr=errors, start_new_session=True)
    try:
        env = os.environ | {"SALTPAN_SOCKET": settings["socket"], "OPENBLAS_NUM_THREADS": "1"}
        wait_until(lambda: "saltpan resume" in log.read_text(), "the node to start")
        subprocess.run([COMMAND, "resume"], env=env, check=True)
        wait_until(lambda: "joined the pool" in log.read_text(), "the node to join")
        yield env
    finally:
        os.killpg(node.pid, 15)
        node.wait()
        print(log.read_text())


def start(env: dict[str, str], code: str, *prefix: str) -> Program:
    source = f"import numpy as np, saltpan\npool = saltpan.connect()\n{textwrap.dedent(code)}"
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return Program([*prefix, sys.executable, "-u", "-c", source], env=env, text=True, **pipes)


WRITE_COLUMNS = """
    array = pool.create("a", (8000, 4096), "f8")
    with array.write() as y:
        for column in range(0, 4096, 512):
            y[:, column] = column + 1
    assert (array[::97, ::512] == np.arange(1, 4097, 512)).all()
"""
KEEP_ARRAYS = """
    kept = [np.full(20 << 20, n, "u1") for n in range({count})]
    print("kept")
    input()
    assert [array.max() for array in kept] == list(range({count}))
"""


@needs_root
@pytest.mark.parametrize("wrapper", [[], HIDING], ids=["shown", "hidepid"])
def test_views_and_allocations_keep_within_their_jobs_memory_limit(public_dir, wrapper):
    with real_node(public_dir, *wrapper) as env, capped(1, 192 * MIB) as job:
        for code in (WRITE_COLUMNS, KEEP_ARRAYS.format(count=12)):
            with start(env, code, *job.on_node(0)) as program:
                program.tell()
                program.finish()


@needs_root
def test_under_hidepid_a_ranks_child_does_not_read_the_last_save(public_dir):
    code = """
        import subprocess, sys
        u, read = pool.create("u", 8, "i8"), "import saltpan; saltpan.connect().open('u')[0]"
        for step in saltpan.team().steps(3, save_every=2):
            child = subprocess.run([sys.executable, "-c", read], capture_output=True, text=True)
            assert ("NotRepeatable" in child.stderr) == (step.number == 1) == child.returncode
            with step.transaction(u.update()) as (y,):
                y += 1
    """
    with real_node(public_dir, *HIDING) as env, start(env, code) as program:
        program.finish()


@needs_root
def test_a_jobs_memory_limit_does_not_unmap_what_it_only_reads(public_dir):
    """The node is charged for its cache, and the job is not."""
    write = """
        with pool.create("a", (400, 1 << 20), "u1").write() as y:
            y[:] = 1
    """
    sweep = """
        with pool.open("a").read(sweeps=3) as x:
            assert x.min() == x.max() == 1
            before = pool.account()["faults"]
            assert x.min() == 1 and pool.account()["faults"] == before
    """
    with real_node(public_dir) as env, capped(1, 192 * MIB) as job:
        for code in (write, sweep):
            with start(env, code, *job.on_node(0)) as program:
                program.finish()


@needs_root
def test_steps_that_each_have_their_jobs_limit_keep_within_it_together(public_dir):
    with real_node(public_dir) as env, capped(1, 384 * MIB) as job, contextlib.ExitStack() as stack:
        if not (job.groups[0] / "memory.limit_in_bytes").exists():
            pytest.skip("this makes its steps as cgroup v1 does")
        programs = []
        for name in ("step_0", "step_1"):
            step = job.groups[0] / name
            step.mkdir()
            stack.callback(step.rmdir)
            (step / "memory.limit_in_bytes").write_text(str(384 * MIB))
            program = start(env, KEEP_ARRAYS.format(count=10), *Caps([step]).on_node(0))
            programs.append(stack.enter_context(program))
            program.hear()
        for program in reversed(programs):
            program.tell()
            program.finish()


def test_a_writable_view_is_not_counted_as_committed_memory(stand_ins, unprivileged):
    """`ulimit -d` counts the mappings that `vm.overcommit_memory=2` counts: private, writable."""
    code = """
        import resource
        def counted_mib():
            return int(open("/proc/self/status").read().partition("VmData:")[2].split()[0]) >> 10
        resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
        array, before = pool.create("a", (100_000, 1 << 17), "f8"), counted_mib()
        with array.update() as y:
            y[:3000, 5] = np.arange(3000)
            y[5000:5200] = 2
            y[:3000, 5] += 1
            if not (child := os.fork()):
                os._exit(int(y[7, 5]))
            assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 8
            y[99_999, 9] = 3
            assert counted_mib() - before < 256
        assert (array[:3000, 5] == np.arange(1, 3001)).all() and y[2999, 5] == 3000
        assert (array[5000:5200, ::4096] == 2).all() and array[99_999].sum() == 3
    """
    stand_ins.run(0, code, uid=unprivileged)


def test_pages_of_64_kib_are_refused(stand_ins, tmp_path):
    source = """
        #include <unistd.h>
        long __sysconf(int);
        long sysconf(int name) { return name == _SC_PAGESIZE ? 65536 : __sysconf(name); }
    """
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "pages.so"]
    subprocess.run(build, input=source, text=True, check=True)
    env = stand_ins.env | {"LD_PRELOAD": str(tmp_path / "pages.so")}
    for command in (["doctor"], ["ls"], ["node", "--config", stand_ins.dir / "conf/node-0.toml"]):
        done = subprocess.run([COMMAND, *command], env=env, capture_output=True, text=True)
        assert done.returncode == 1
        assert "has pages of 64 KiB" in done.stdout + done.stderr


def calls_of(name: str) -> set[str]:
    if not name.startswith("@"):
        return {name}
    listed = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True)
    return set().union(*map(calls_of, re.findall(r"^ +([@\w-]+)$", listed, re.MULTILINE)))


@pytest.mark.skipif(
    not (shutil.which("strace") and shutil.which("systemd-analyze")), reason="needs those tools"
)
def test_the_unit_allows_every_call_that_a_node_makes(public_dir):
    code = """
        array = pool.create("a", 20 << 20, "u1")
        with array.write() as y:
            y[:] = 1
        assert array[:].all()
    """
    strace = ["strace", "-f", "-c", "-U", "name", "-o", public_dir / "calls"]
    with real_node(public_dir, *strace) as env, start(env, code) as program:
        program.finish()
    made = set(re.findall(r"\w+", (public_dir / "calls").read_text())) - {"syscall", "total"}
    unit = (DEPLOY / "systemd/saltpan.service").read_text()
    allowed = re.search(r"^SystemCallFilter=(.*)", unit, re.MULTILINE)[1].split()
    assert "memfd_create" in made
    assert not made.difference(*map(calls_of, allowed))


def doctor(*prefix: object) -> dict[str, str]:
    """Each subject's line."""
    command = [*prefix, COMMAND, "doctor"]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return {line[6:17].strip(): line for line in lines}


@needs_root
def test_doctor_warns_of_hidden_processes_and_of_a_limit_on_committed_memory():
    assert doctor()["processes"].startswith("ok")
    assert re.match("warn .*hidepid", doctor(*HIDING)["processes"])
    assert re.match("warn .*ulimit -d", doctor("prlimit", f"--data={1 << 32}")["overcommit"])


@pytest.mark.parametrize(("kept_mib", "mark"), [(0, "warn"), (256, "ok")])
def test_doctor_says_whether_slurm_leaves_the_node_its_memory(stand_ins, tmp_path, kept_mib, mark):
    real_mib = os.sysconf("SC_PHYS_PAGES") >> 8
    scontrol = tmp_path / "scontrol"
    scontrol.write_text(f"#!/bin/sh\necho RealMemory={real_mib} MemSpecLimit={kept_mib}")
    scontrol.chmod(0o755)
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_CONF": "any"}
    command = [COMMAND, "doctor", "--config", stand_ins.dir / "conf/node-0.toml"]
    printed = subprocess.run(command, env=env, capture_output=True, text=True).stdout
    assert re.search(f"^{mark} +Slurm", printed, re.MULTILINE)
    assert ("set MemSpecLimit=256 " in printed) == (mark == "warn")
