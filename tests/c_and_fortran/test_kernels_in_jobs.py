"""The rules of a Python job hold for the C libraries that its ranks load."""

import subprocess
import sys

import pytest

from standins import COMMAND

_KERNEL = """
#include <saltpan.h>
int add(void) {
    saltpan_pool *pool; saltpan_array *a; saltpan_txn *txn; int *x, status;
    if ((status = saltpan_connect(&pool)) || (status = saltpan_open(pool, "a", &a))) return status;
    saltpan_range range = saltpan_update(a, 0, 1);
    if ((status = saltpan_begin(pool, &range, 1, 0, &txn))) return status;
    if ((status = saltpan_view(txn, 0, (void **)&x, 0))) return status;
    ++*x;
    return saltpan_end(txn);
}
"""
_JOB = """
import ctypes, os, sys, time
import saltpan
pool, team = saltpan.connect(), saltpan.team()
array = pool.create("a", 1, "i4")
is_restart = os.path.exists("go")
def add():
    if sys.argv[1] == "kernel":
        return ctypes.CDLL("./kernel.so").add()
    try:
        with array.update() as x:
            x += 1
    except saltpan.NotRepeatable:
        return 13
for step in team.steps(10):
    if team.rank == 0:
        if status := add():
            sys.exit(status)
        while step.number == 5 and not is_restart:
            print("waiting", flush=True)
            time.sleep(0.5)
"""
_NOT_REPEATABLE = 13


@pytest.mark.parametrize("writer", ["kernel", "control"])
def test_a_write_outside_the_steps_is_refused(start_pool, public_dir, writer):
    stand_ins = start_pool(5)
    (public_dir / "kernel.c").write_text(_KERNEL)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    build = ["cc", "-shared", "-fPIC", "kernel.c", *flags, "-o", "kernel.so"]
    subprocess.run(build, cwd=public_dir, check=True)
    command = [
        COMMAND,
        "run",
        "--restartable",
        "--ranks",
        "5",
        "--",
        sys.executable,
        "-c",
        _JOB,
        writer,
    ]
    with subprocess.Popen(
        command, cwd=public_dir, env=stand_ins.env, stdout=subprocess.PIPE
    ) as job:
        job.stdout.readline()
        (public_dir / "go").touch()
        stand_ins.kill(4)
        job.communicate()
    ending = job.returncode, stand_ins.connect().open("a")[0]
    assert ending in [(_NOT_REPEATABLE, 0), (0, 10)]
