"""A rank's step may remove, move or rewrite another rank's output (FLS1)."""

import os
from pathlib import Path

import pytest

from jobs.launching import failure, python, restartable

# One rank goes on only when the other has left its step's body, and so measures its outputs.
PROGRAM = """
team.declare_restartable()
for step in team.steps(3):
    n, is_last = step.number, team.rank == {last}
    if not is_last:
        os.makedirs("t", exist_ok=True)
        Path("t/tile").write_text("tile")
    team.barrier()
    if is_last:
        time.sleep(0.2)
        {body}
"""
BODIES = {
    "removed": "os.remove('t/tile')",
    "removed in a repeatable block": "with team.repeatable(): os.remove('t/tile')",
    "moved": "os.rename('t/tile', f'tile{n}')",
    "moved with its folder": "os.rename('t', f't{n}')",
    "shortened": "Path('t/tile').write_text('t')",
    "replaced": "Path('new').write_text('t'); os.replace('new', 't/tile')",
    "lengthened": "os.system('echo more >>t/tile')",
}


@pytest.mark.parametrize("last", [0, 1])
@pytest.mark.parametrize("case", BODIES)
def test_a_restart_expects_what_all_ranks_left(stand_ins, tmp_path, monkeypatch, case, last):
    monkeypatch.chdir(tmp_path)
    command = python(PROGRAM.format(body=BODIES[case], last=last))
    with restartable(stand_ins, 2, command, "--restart-every", 1) as job:
        errors = job.communicate(timeout=120)[1]
    assert job.returncode == 0, errors
    assert "with 2 steps committed" in errors
    assert "who added the rest" not in errors


def test_an_output_that_another_rank_shortened_is_still_missed(stand_ins, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    body = "n == 1 and os.kill(os.getpid(), 9); os.truncate('t/tile', 2)"
    command = python(
        PROGRAM.replace("if not is_last", "if not is_last and n == 0").format(body=body, last=0)
    )
    options = "--name", f"shortened-{os.urandom(4).hex()}"
    with restartable(stand_ins, 2, command, *options) as job:
        assert failure(job)[0] == 137
    Path("t/tile").write_text("t")
    with restartable(stand_ins, 2, command, *options) as job:
        assert "gone, or shorter" in job.communicate(timeout=120)[1]
