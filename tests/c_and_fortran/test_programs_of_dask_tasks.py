"""A C program that a Dask task starts has no keys, so it appends only if repeats are allowed."""

import subprocess

import distributed

from standins import COMMAND

_PROGRAM = r"""
#include <saltpan.h>
int main(void) {
    saltpan_pool *pool;
    saltpan_array *a;
    saltpan_txn *txn;
    if (saltpan_connect(&pool) || saltpan_open(pool, "a", &a)) return 1;
    saltpan_range range = saltpan_append(a, 1);
    int status = saltpan_begin(pool, &range, 1, 0, &txn);
    return status ? status : saltpan_end(txn);
}
"""
_NOT_REPEATABLE = 13


def build(folder):
    (folder / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["cc", "job.c", *flags, "-o", "job"], cwd=folder, check=True)


def test_a_tasks_program_is_refused_its_append(stand_ins, pool, public_dir):
    """LBL2."""

    def run(**variables):
        return subprocess.run([public_dir / "job"], env=environment | variables).returncode

    array, environment = pool.create("a", 0, "u1"), stand_ins.env
    build(public_dir)
    with distributed.Client(n_workers=1, dashboard_address=":0") as client:
        assert client.submit(run).result(120) == _NOT_REPEATABLE
        assert client.submit(run, SALTPAN_ALLOW_REPEATS="1").result(120) == 0
        assert run() == 0
    assert len(array) == 2


def test_a_program_with_a_workers_mark_is_refused_its_append(stand_ins, pool, public_dir):
    """It has the environment of a task's child, but no longer descends from the worker."""
    pool.create("a", 0, "u1")
    build(public_dir)
    environment = stand_ins.env | {"DASK_CLIENT_NAME": "worker-saltpan"}
    assert subprocess.run([public_dir / "job"], env=environment).returncode == _NOT_REPEATABLE
