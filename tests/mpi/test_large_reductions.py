"""A reduction of a view larger than memory is not killed for MPI's own temporary."""

import subprocess

import pytest

from mpi_jobs import MPICH
from standins import COMMAND

_PROGRAM = r"""
#include <assert.h>
#include <mpi.h>
#include <saltpan.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    saltpan_pool *pool; saltpan_array *a; saltpan_txn *txn; int *x, rank;
    int count = 75 << 20, part = count / atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(!saltpan_connect(&pool) && !saltpan_open(pool, "a", &a));
    saltpan_range range = (rank ? saltpan_read : saltpan_update)(a, 0, count);
    assert(!saltpan_begin(pool, &range, 1, NULL, &txn) && !saltpan_view(txn, 0, (void **)&x, NULL));
    for (int *at = x; at < x + count; at += part)
        MPI_Reduce(rank ? at : MPI_IN_PLACE, at, part, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    assert(rank || x[0] + x[count - 1] == 4);
    saltpan_release(txn);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize(
    ("parts", "unset"),
    [(1, []), (1, ["-u", "LD_PRELOAD"]), (75, [])],
    ids=["whole", "not_preloaded", "control"],
)
def test_a_reduction_may_exceed_memory(start_pool, public_dir, parts, unset):
    stand_ins = start_pool(3)
    if "saltpan" not in stand_ins.run(0, "print(open('/proc/self/cgroup').read())"):
        pytest.skip("the kernel does not cap these stand-ins")
    stand_ins.connect(2).create("a", 75 << 20, "i4", fill_value=1)
    (public_dir / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run([MPICH.cc, "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    first, second = (
        ["-n", "1", COMMAND, "exec", "--node", node, "--", "env", *unset, "./job", str(parts)]
        for node in "01"
    )
    command = [MPICH.mpiexec, *first, ":", *second]
    job = subprocess.run(command, cwd=public_dir, env=stand_ins.env, capture_output=True, text=True)
    assert "signal 9" not in job.stdout
    assert job.returncode == 0, job.stderr
