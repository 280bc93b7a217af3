"""libsaltpan as a user meets it: installed, found by pkg-config, and called from C and Fortran."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from standins import COMMAND, Program

ROOT = Path(__file__).parents[2]
BIN = Path(sys.executable).parent  # Where the mpich wheel puts its commands.


@pytest.fixture(scope="session")
def prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    subprocess.run([ROOT / "crates/saltpan-c/install.sh", prefix], check=True)
    return prefix


@pytest.fixture
def build(prefix, tmp_path):
    """Compiles a program against the installed library, with warnings as errors."""

    def build(source, static=False, extra=()):
        fortran = source.endswith(".f90")
        query = ["pkg-config", "--cflags", "--libs", "saltpan-fortran" if fortran else "saltpan"]
        env = os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}
        flags = subprocess.check_output(query + ["--static"] * static, env=env, text=True).split()
        if static:
            flags[flags.index("-lsaltpan")] = "-l:libsaltpan.a"
        else:
            flags.append(f"-Wl,-rpath,{prefix / 'lib'}")
        compiler = ["gfortran", "-fcheck=bounds"] if fortran else ["cc", "-std=c11", "-Wextra"]
        compiler[0] = BIN / "mpicc" if source.endswith("_mpi.c") else compiler[0]
        flags += ["-fopenmp"] * source.endswith("threads.f90")
        flags += [f"-I{tmp_path}", *extra]
        program = tmp_path / Path(source).stem
        command = [*compiler, "-O2", "-Wall", "-Werror", ROOT / source, *flags, "-o", program]
        subprocess.run(command, check=True, cwd=tmp_path)
        return program

    return build


def heated_plate(side, steps):
    plate = np.zeros((side, side))
    for _ in range(steps):
        old, plate = plate, np.zeros_like(plate)
        plate[1:-1, 1:-1] = 0.25 * (old[:-2, 1:-1] + old[2:, 1:-1] + old[1:-1, :-2] + old[1:-1, 2:])
        plate[side // 2, side // 2] = 100
    return plate


@pytest.mark.parametrize("static", [False, True], ids=["shared", "static"])
def test_the_c_example_carries_on_from_its_last_commit(build, stand_ins, pool, static):
    heat = build("examples/heat.c", static)
    stand_ins.command("exec", "--node", 0, "--", heat, 1001, 3)
    printed = stand_ins.command("exec", "--node", 1, "--", heat, 1001, 5).stdout
    expected = heated_plate(1001, 5)
    assert printed == f"after step 5 the plate holds {expected.sum():.6f}\n"
    np.testing.assert_array_equal(pool.open("heat/plate")[:], expected)


@pytest.mark.parametrize(
    "command",
    [
        "cc {root}/tests/native/calls.c $(saltpan flags)",
        "cc -c $(saltpan flags --cflags) {root}/tests/native/calls.c && "
        "cc calls.o $(saltpan flags --libs)",
        "gfortran $(saltpan flags --fortran) {root}/tests/native/calls.f90",
    ],
    ids=["c", "in two steps", "fortran"],
)
def test_the_python_package_carries_the_library(stand_ins, tmp_path, command):
    subprocess.run(
        command.format(root=ROOT), shell=True, env=stand_ins.env, cwd=tmp_path, check=True
    )
    assert stand_ins.command("exec", "--node", 0, "--", tmp_path / "a.out").stdout.strip() == "ok"


@pytest.mark.parametrize("source", ["groups.c", "groups.f90"])
def test_a_program_makes_a_dataset_of_a_group(build, stand_ins, pool, source):
    stand_ins.command("exec", "--node", 0, "--", build(f"tests/native/{source}"))
    assert (pool.list_groups(), pool.list()) == (["sea"], ["sea/temp"])
    sea, temp = pool.open_group("sea"), pool.open("sea/temp")
    assert [*sea.attrs.items()] == [("title", 'a "run"'), ("step", 30), ("dt", 0.1)]
    assert (temp.dims, dict(temp.attrs), temp[:].tolist()) == (("y", "x"), {"units": "K"}, [[3, 4]])
    assert (sea.mode, temp.mode) == (0o770, 0o660)


def test_the_mpi_example_publishes_whole_steps(build, stand_ins, pool):
    heat = build("examples/heat_mpi.c")
    for steps in (3, 6):
        ranks = [["-n", "2", COMMAND, "exec", "--node", f"{node}", "--", heat] for node in (0, 1)]
        command = [*ranks[0], "1001", f"{steps}", ":", *ranks[1], "1001", f"{steps}"]
        subprocess.run([BIN / "mpiexec", *command], env=stand_ins.env, check=True)
    np.testing.assert_array_equal(pool.open("heat/plate")[:], heated_plate(1001, 6))
    assert pool.open("heat/step")[0] == 6


def test_an_mpi_program_that_cannot_find_the_wrappers_is_told(build, stand_ins, monkeypatch):
    monkeypatch.delenv("SALTPAN_PRELOAD", raising=False)  # A checkout in a closed folder sets it.
    command = [BIN / "mpiexec", "-n", "1", build("examples/heat_mpi.c", static=True), "9", "1"]
    done = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True)
    assert done.returncode != 0
    assert "saltpan exec -- PROGRAM" in done.stderr


@pytest.mark.parametrize(("umask", "mode"), [("077", 0o600), ("002", 0o664)])
def test_an_array_made_from_c_follows_the_umask(build, stand_ins, pool, umask, mode):
    script = f'umask {umask} && exec "$0" 3 0'
    stand_ins.command("exec", "--node", 0, "--", "sh", "-c", script, build("examples/heat.c"))
    assert pool.open("heat/plate").mode == mode


def test_the_fortran_example_works_on_more_than_its_node_s_memory(build, stand_ins, pool):
    profile = build("examples/profile.f90")
    printed = stand_ins.command("exec", "--node", 2, "--", profile).stdout
    assert printed.startswith("profile 1: surface 20.2471, floor  0.4971")
    assert pool.open("profile/temperature").shape == (80, 1024, 1024)
    expected = np.arange(79, -1, -1) / 4 + np.arange(1, 1025, 8).mean() / 1024
    np.testing.assert_array_equal(pool.open("profile/means")[:], [expected])


@pytest.mark.parametrize("source", ["tests/native/calls.c", "tests/native/calls.f90"])
def test_every_call_and_its_failures(build, stand_ins, source):
    assert stand_ins.command("exec", "--node", 0, "--", build(source)).stdout.strip() == "ok"


def test_fortran_threads_share_the_module(build, stand_ins):
    program = build("tests/native/threads.f90")
    assert stand_ins.command("exec", "--node", 0, "--", program).stdout.strip() == "ok"


def test_a_fortran_view_may_go_to_an_undefined_pointer(build, stand_ins):
    program = build("tests/native/undefined.f90", extra=["-fopenmp"])
    assert stand_ins.command("exec", "--node", 0, "--", program).stdout.strip() == "ok"


@pytest.mark.parametrize(("language", "suffix"), [("c", "c"), ("fortran", "f90")])
def test_the_documents_snippet_runs(build, stand_ins, pool, tmp_path, language, suffix):
    document = (ROOT / "docs/c-and-fortran.md").read_text()
    [snippet] = re.findall(f"```{language}\n(.*?)```", document, re.DOTALL)
    (tmp_path / "snippet.inc").write_text(snippet)
    u, v = (pool.create(name, (7, 1, 1), "f4") for name in "uv")
    u[:, 0, 0] = range(7)
    stand_ins.command("exec", "--node", 0, "--", build(f"tests/native/snippet.{suffix}"))
    assert v[:, 0, 0].tolist() == [0, 0, 4, 6, 8, 0, 0]


def test_a_program_with_no_node_says_what_to_do(build, tmp_path):
    env = {"SALTPAN_SOCKET": str(tmp_path / "absent.sock")}
    done = subprocess.run([build("examples/heat.c"), "9", "1"], env=env, capture_output=True)
    assert done.returncode == 1
    assert b"saltpan up" in done.stderr


@pytest.mark.parametrize("source", ["spill.c", "spill.f90"])
def test_large_allocations_spill(build, stand_ins, public_dir, monkeypatch, source):
    monkeypatch.setenv("SALTPAN_FAULTS", "user")
    stand_ins.command(
        "exec", "--node", 0, "--", build(f"tests/native/{source}"), public_dir / "raw"
    )
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.parametrize("source", ["restart.c", "restart.f90"])
def test_a_program_outlives_a_restart_of_its_node(build, start_pool, monkeypatch, source):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins, counting = (
        start_pool(3, memory="192MiB"),
        np.tile(np.arange(101, dtype="i1"), 1 << 19),
    )
    stand_ins.connect().create("a", len(counting), "i1")[:] = counting
    command = [COMMAND, "exec", "--node", "2", "--", build(f"tests/native/{source}")]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with Program(command, env=stand_ins.env, text=True, **pipes) as program:
        program.hear()
        stand_ins.stop(2)
        program.tell()
        stand_ins.up()
        program.finish()


@pytest.mark.parametrize("heap", ["", "0"], ids=["fits", "spills"])
@pytest.mark.parametrize(
    "allocator", ["-lc", "-lmimalloc", "-fsanitize=thread", "-fsanitize=leak", "-fsanitize=address"]
)
def test_a_program_may_have_its_own_allocator_and_fork_at_exit(
    build, stand_ins, monkeypatch, allocator, heap
):
    monkeypatch.setenv("SALTPAN_FAULTS", "user")
    monkeypatch.setenv("SALTPAN_HEAP", heap)
    program = build("tests/native/own_allocator.c", extra=[allocator])
    assert stand_ins.command("exec", "--node", 0, "--", program).stdout == "done\n"


@pytest.mark.parametrize(("flags", "place"), [([], "spilled"), (["-DOWN_FREE"], "on the heap")])
def test_a_program_at_a_fixed_address_spills_unless_it_defines_free(
    build, stand_ins, monkeypatch, flags, place
):
    monkeypatch.setenv("SALTPAN_HEAP", "0")
    program = build("tests/native/takes_free.c", extra=["-fno-pie", "-no-pie", *flags])
    assert stand_ins.command("exec", "--node", 0, "--", program).stdout.strip() == place


def test_a_program_whose_system_call_fails_on_a_view_is_told_why(
    build, stand_ins, pool, monkeypatch
):
    monkeypatch.setenv("SALTPAN_FAULTS", "user")
    pool.create("a", 64 << 20, "u1")[:] = ord("x")
    command = ["exec", "--node", 0, "--", build("tests/native/unpinned.c")]
    assert stand_ins.command(*command).stdout == "x" * (64 << 20)
    monkeypatch.setenv("SALTPAN_PRELOAD", "none")
    assert "saltpan exec -- PROGRAM" in stand_ins.command(*command, check=False).stderr


@pytest.mark.parametrize("source", ["team.c", "team.f90"])
def test_a_team_carries_on_from_its_last_step(build, stand_ins, pool, tmp_path, source):
    program = build(f"tests/native/{source}")
    command = (
        "run",
        "--restartable",
        "--ranks",
        3,
        "--name",
        source,
        "--",
        program,
        tmp_path / "pass",
    )
    assert stand_ins.command(*command, check=False).returncode == 9
    assert pool.open("sums")[:].tolist() == [3 + 9] * 3
    (tmp_path / "pass").touch()
    stand_ins.command(*command)
    assert pool.open("sums")[:].tolist() == [3 + 9 + 18 + 30] * 3
    assert pool.open("sums").attrs["done"] == 1
    assert stand_ins.command("job", source, "--log").stdout == "a step\n" * 12 * (".c" in source)


@pytest.mark.parametrize("source", ["team.c", "team.f90"])
def test_a_restartable_team_makes_no_step_until_it_is_declared_so(
    build, stand_ins, pool, tmp_path, monkeypatch, source
):
    program = build(f"tests/native/{source}")
    command = (
        "run",
        "--restartable",
        "--ranks",
        3,
        "--name",
        f"un-{source}",
        "--",
        program,
        tmp_path / "pass",
    )
    monkeypatch.setenv("UNDECLARED", "1")
    (tmp_path / "pass").touch()
    refused = stand_ins.command(*command, check=False)
    assert refused.returncode != 0
    assert "`saltpan_declare_restartable`" in refused.stderr
    assert pool.open("sums")[:].tolist() == [0] * 3
    monkeypatch.delenv("UNDECLARED")
    stand_ins.command(*command)
    assert pool.open("sums")[:].tolist() == [3 + 9 + 18 + 30] * 3


@pytest.mark.parametrize(
    ("key", "step"),
    [("day", 1), ("day", 0), ("other", 1)],
    ids=["changed", "uncommitted", "control"],
)
def test_a_restarted_team_does_not_read_its_steps_attribute(
    build, stand_ins, pool, monkeypatch, key, step
):
    u, program = pool.create("u", 1, attrs={"day": 0}), build("tests/native/team_attribute.c")
    command = (
        "run",
        "--restartable",
        "--ranks",
        1,
        "--name",
        f"{key}-{step}",
        "--",
        program,
        key,
        step,
    )
    monkeypatch.setenv("FIRST_RUN", "1")
    assert stand_ins.command(*command, check=False).returncode == 9
    monkeypatch.delenv("FIRST_RUN")
    again = stand_ins.command(*command, check=False)
    if key == "day":
        assert again.returncode != 0
        assert 'reads the attribute "day"' in again.stderr
    else:
        assert (again.returncode, u.attrs[key]) == (0, 3)


def test_the_c_example_of_a_team(build, stand_ins, pool):
    stand_ins.command("run", "--ranks", 4, "--", build("examples/heat_team.c"), 101, 30)
    np.testing.assert_array_equal(pool.open("heat/plate")[:], heated_plate(101, 30))
