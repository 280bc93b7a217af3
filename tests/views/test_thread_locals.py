"""The program's thread-local variables come out of the stacks of the client's threads."""

import subprocess
from pathlib import Path

import pytest

from standins import COMMAND

HEAT = Path(__file__).parents[2] / "examples/heat.c"


@pytest.mark.parametrize("doubles", [1, 510 * 510, 2036 * 128, 4084 * 128])
def test_thread_local_variables_leave_the_clients_threads_a_stack(stand_ins, tmp_path, doubles):
    (tmp_path / "work.c").write_text(f"__thread double work[{doubles}];\n")
    flags = stand_ins.command("flags").stdout.split()
    program = tmp_path / "heat"
    subprocess.run(["cc", "-O2", HEAT, tmp_path / "work.c", *flags, "-o", program], check=True)
    done = stand_ins.command("exec", "--node", 0, "--", program, 256, 2)
    assert "the plate holds 200.0" in done.stdout


def _start_heat(stand_ins, dir, more):
    """The example, as a function that the source `more` calls."""
    (dir / "a.c").write_text(f'#define main heat\n#include "{HEAT}"\n#undef main\n{more}\n')
    flags = stand_ins.command("flags").stdout.split()
    subprocess.run(["cc", "-O2", "a.c", *flags, "-pthread"], cwd=dir, check=True)
    command = [COMMAND, "exec", "--node", "0", "--", dir / "a.out", "256", "2"]
    return subprocess.Popen(command, env=stand_ins.env, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize(
    "start",
    ["work(words)", "pthread_create(&(pthread_t){0}, 0, work, words)"],
    ids=["connected_in_main", "connected_elsewhere"],
)
def test_a_program_ends_with_its_last_thread(stand_ins, tmp_path, start):
    more = """#include <pthread.h>
    void *work(void *words) { heat(3, words), fflush(stdout); return 0; }
    int main(int n, char **words) { START, pthread_exit(0); }""".replace("START", start)
    with _start_heat(stand_ins, tmp_path, more) as program:
        try:
            assert any("the plate holds 200.0" in line for line in program.stdout)
            assert program.wait(3) == 0
        finally:
            program.kill()


def test_a_thread_that_outlives_main_keeps_the_program_alive(stand_ins, tmp_path):
    more = """#include <pthread.h>
    #include <unistd.h>
    void *later(void *words) { usleep(500000), heat(3, words); return 0; }
    int main(int n, char **words) {
        heat(n, words), pthread_create(&(pthread_t){0}, 0, later, words), pthread_exit(0);
    }"""
    with _start_heat(stand_ins, tmp_path, more) as program:
        try:
            assert program.communicate(timeout=60)[0].count("the plate holds 200.0") == 2
            assert program.returncode == 0
        finally:
            program.kill()


def test_the_clients_threads_take_no_copies_of_thread_local_variables(stand_ins, tmp_path):
    more = """__thread char work[10 << 20];
    int main(int n, char **words) {
        long pages;
        heat(n, words), fscanf(fopen("/proc/self/statm", "r"), "%*d %ld", &pages);
        printf("%ld\\n", pages * 4096);
    }"""
    with _start_heat(stand_ins, tmp_path, more) as program:
        assert int(program.stdout.read().split()[-1]) < 50 << 20
