"""A message that has no room in memory, and no disk to go to, gets advice."""

import subprocess

import pytest

from mpi_jobs import MPICH
from standins import COMMAND

_PROGRAM = r"""
#include <assert.h>
#include <mpi.h>
#include <saltpan.h>
int main(int argc, char **argv) {
    saltpan_pool *pool; saltpan_array *a; saltpan_txn *txn; void *x; size_t bytes;
    MPI_Init(&argc, &argv);
    assert(!saltpan_connect(&pool) && !saltpan_open(pool, "a", &a));
    saltpan_range range = saltpan_read(a, 0, SALTPAN_END);
    assert(!saltpan_begin(pool, &range, 1, NULL, &txn) && !saltpan_view(txn, 0, &x, &bytes));
    MPI_Bcast(x, bytes, MPI_BYTE, 0, MPI_COMM_WORLD);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("case", ["missing", "tmpfs", "control"])
def test_a_large_message_is_sent_or_advice_is_given(start_pool, public_dir, case):
    stand_ins = start_pool(3)
    if "saltpan" not in stand_ins.run(0, "print(open('/proc/self/cgroup').read())"):
        pytest.skip("the kernel does not cap these stand-ins")
    stand_ins.connect(1).create("a", 300 << 20, "u1")
    (public_dir / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run([MPICH.cc, "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    folder = {"missing": public_dir / "gone", "tmpfs": "/dev/shm", "control": public_dir}[case]
    program = ["env", f"TMPDIR={folder}", public_dir / "job"]
    job = stand_ins.command("exec", "--node", 0, "--", *program, check=False)
    assert job.returncode == 0 or "TMPDIR" in job.stderr
