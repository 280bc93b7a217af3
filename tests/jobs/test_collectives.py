"""Barriers, broadcasts, reductions and gathers, and how they fail."""

import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from jobs.launching import as_by_srun, failure, launched, python
from standins import COMMAND

EVERY_CALL = """
    n, rank = team.size, team.rank
    team.barrier()
    assert team.allgather({"rank": rank}) == [{"rank": k} for k in range(n)]
    assert team.broadcast(f"from {rank}", root=n - 1) == f"from {n - 1}"
    assert team.allreduce(rank + 2**70) == sum(range(n)) + n * 2**70
    assert team.allreduce(np.float32(0.5) if rank else 0) == (n - 1) / 2
    assert np.isnan(team.allreduce(np.nan if rank == n // 2 else 1.0, op="max"))
    assert team.allreduce(rank == 0, op="max") and team.allreduce(rank == 0, op="min") == (n == 1)
    assert team.allreduce(np.zeros((0, 3))).shape == (0, 3)
    for dtype in "f4", ">f8", "f2", "i1", "i4", "u2", "u8", "?", "c8":
        every = (np.arange(n * 6).reshape(n, 2, 3) % 4).astype(dtype)
        for op in ["sum"] if dtype == "c8" else ["sum", "prod", "min", "max"]:
            got, expected = team.allreduce(every[rank].T, op), getattr(every, op)(axis=0).T
            assert got.dtype == expected.dtype and np.array_equal(got, expected), (dtype, op)
    # Each of these takes many rounds.
    large = lambda k: np.random.default_rng(k).integers(0, 1 << 40, 100_000 + 30_000 * k)
    assert np.array_equal(team.broadcast(large(rank)), large(0))
    assert all(np.array_equal(it, large(k)) for k, it in enumerate(team.allgather(large(rank))))
    total = team.allreduce(large(rank)[:100_000])
    assert np.array_equal(total, sum(large(k)[:100_000] for k in range(n)))
    print(f"{rank} of {n} on {pool.node}", flush=True)
"""


def test_every_call_under_saltpan_run_whose_ranks_lie_in_blocks(stand_ins):
    with launched(stand_ins, 5, python(EVERY_CALL)) as job:
        lines = sorted(job.finish().splitlines())
    assert lines == [f"{rank} of 5 on {node}" for rank, node in enumerate([0, 0, 1, 1, 2])]


def test_every_call_in_a_team_of_one(stand_ins):
    assert (
        stand_ins.command("exec", "--node", 1, "--", *python(EVERY_CALL)).stdout == "0 of 1 on 1\n"
    )


@pytest.mark.parametrize(
    "mpiexec",
    [
        [Path(sys.executable).with_name("mpiexec")],
        [Path("/usr/bin/mpiexec.openmpi"), "--allow-run-as-root", "--oversubscribe"],
    ],
    ids=["mpich", "openmpi"],
)
def test_two_like_jobs_under_mpiexec_are_two_teams(stand_ins, mpiexec):
    if not mpiexec[0].exists():
        pytest.skip("needs this MPI")
    code = "assert team.allgather(os.environ['TAG']) == [os.environ['TAG']] * 3"
    command = [*mpiexec, "-n", "3", COMMAND, "exec", "--node", "0", "--", *python(code)]
    jobs = [subprocess.Popen(command, env=stand_ins.env | {"TAG": tag}) for tag in "ab"]
    assert [job.wait(120) for job in jobs] == [0, 0]


def test_a_batch_script_is_a_team_of_one(stand_ins):
    [script] = as_by_srun(stand_ins, [0, None], "print(team.size)", SLURM_STEP_ID="")
    assert script.finish() == "1"


def test_a_sum_has_the_same_bits_wherever_the_ranks_run(stand_ins):
    code = """
        values = np.random.default_rng(team.rank).lognormal(0, 9, 50).astype("f4")
        print(team.allreduce(values).tobytes().hex())
    """
    a, b, c, d, e = (np.random.default_rng(k).lognormal(0, 9, 50).astype("f4") for k in range(5))
    expected = (a + b) + (c + d) + e
    assert not np.array_equal(expected, a + b + c + d + e)
    for nodes in [1] * 5, [2, 1, 0, 2, 1], [0, 1, 1, 1, 2]:
        sums = {rank.finish().strip() for rank in as_by_srun(stand_ins, nodes, code)}
        assert sums == {expected.tobytes().hex()}


def test_collective_calls_make_no_log_entries(stand_ins):
    code = """
        team.barrier()
        before = pool._connection().version()
        for _ in range(300):
            team.barrier(), team.allreduce(1.0)
        print(pool._connection().version() - before)
    """
    # The directory's own housekeeping may make a few.
    assert all(int(rank.finish()) < 60 for rank in as_by_srun(stand_ins, [0, 1, 2], code))


def test_another_user_cannot_join(stand_ins, second_user):
    code = "print('joined'); print(team.allgather(os.getuid()))"
    shared = {"SLURM_JOB_ID": 77, "SALTPAN_JOIN_WAIT": 100}
    [first] = as_by_srun(stand_ins, [0, None], code, uid=second_user, **shared)
    [other] = as_by_srun(stand_ins, [None, 0], code, **shared)
    assert first.hear() == other.hear() == "joined"
    [second] = as_by_srun(stand_ins, [None, 1], code, uid=second_user, **shared)
    assert first.hear() == str([second_user] * 2)
    second.finish()
    assert other.poll() is None


@pytest.mark.parametrize(
    ("nodes", "code", "said"),
    [
        ([0, 1, 2], "team.barrier(); team.rank == 2 and os._exit(0)", "rank 2 has exited"),
        ([0, 1, 1], "team.allreduce(np.ones(1 + team.rank // 2))", "all must make the same calls"),
        ([0, 1], "team.broadcast(1, root=team.rank)", "all must make the same calls"),
        ([0, 0, 0], "team.barrier(); team.rank == 2 and os._exit(0)", "rank 2 has exited"),
        ([0, None], "", "only 1 of 2 ranks have joined"),
    ],
    ids=["exit", "shapes", "roots", "neighbour", "absent"],
)
def test_no_rank_waits_for_ever(stand_ins, nodes, code, said):
    wait_s = 2 if None in nodes else 100
    ranks = as_by_srun(stand_ins, nodes, f"{code}\nteam.barrier()", SALTPAN_JOIN_WAIT=wait_s)
    status, line = failure(ranks[0])
    assert status == 1
    assert "TeamBroken" in line
    assert said in line


def test_a_frozen_node_breaks_the_team_on_both_sides(start_pool):
    stand_ins = start_pool(3)
    ranks = as_by_srun(stand_ins, [0, 1, 2], "team.barrier(); print('in'); input(); team.barrier()")
    assert [rank.hear() for rank in ranks] == ["in"] * 3
    stand_ins.signal(signal.SIGSTOP, 1)
    for rank in ranks:
        rank.tell()
    for rank in ranks:
        assert "TeamBroken: the team is broken: node 1 was lost" in failure(rank)[1]
    stand_ins.signal(signal.SIGCONT, 1)
