"""The program's thread-local variables come out of the stacks of the client's threads."""

import subprocess
from pathlib import Path

import pytest

HEAT = Path(__file__).parents[2] / "examples/heat.c"


@pytest.mark.parametrize("doubles", [1, 510 * 510, 2036 * 128, 4084 * 128])
def test_thread_local_variables_leave_the_clients_threads_a_stack(stand_ins, tmp_path, doubles):
    (tmp_path / "work.c").write_text(f"__thread double work[{doubles}];\n")
    flags = stand_ins.command("flags").stdout.split()
    program = tmp_path / "heat"
    subprocess.run(["cc", "-O2", HEAT, tmp_path / "work.c", *flags, "-o", program], check=True)
    done = stand_ins.command("exec", "--node", 0, "--", program, 256, 2)
    assert "the plate holds 200.0" in done.stdout
