"""No commit is made under a receive whose request was freed."""

import subprocess

import pytest

from mpi_jobs import MPICH, OPEN_MPI
from standins import COMMAND

_PROGRAM = r"""
#include <assert.h>
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
int main(int argc, char **argv) {
    saltpan_pool *pool; saltpan_array *a; saltpan_txn *txn; void *x; size_t bytes; MPI_Request r;
    MPI_Init(&argc, &argv);
    assert(!saltpan_connect(&pool) && !saltpan_open(pool, "a", &a));
    saltpan_range range = saltpan_write(a, 0, SALTPAN_END);
    assert(!saltpan_begin(pool, &range, 1, NULL, &txn) && !saltpan_view(txn, 0, &x, &bytes));
    MPI_Irecv(x, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &r);
    MPI_Request_free(&r);
    puts(saltpan_commit(txn, NULL, NULL) == SALTPAN_REFUSED ? "refused" : "committed");
    fflush(stdout);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("library", [MPICH, OPEN_MPI], ids=str)
@pytest.mark.parametrize("kib", [256, 512], ids=["small", "control"])
def test_no_commit_is_made_under_a_freed_receive(stand_ins, pool, public_dir, library, kib):
    if not library.is_installed:
        pytest.skip(f"{library} is not installed")
    array = pool.create("a", kib << 10, "u1")
    array[:] = 7
    pool.chmod("a", 0o666)
    (public_dir / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run([library.cc, "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    job = library.run(stand_ins, public_dir, public_dir / "job", ranks=1)
    assert set(array[:].tolist()) == {7}, job.stdout
    assert "refused" in job.stdout or "freed while it was receiving" in job.stdout
