"""Open bugs: restarts that are refused for no reason, or that go on with a wrong result."""

import os
from pathlib import Path

import pytest

from jobs.test_followed_files import APPENDS, MAKES_ROWS, build, stepping, stopped


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


REWRITES = """#include <stdio.h>
int main(int n, char **v) { return fputs(v[1], fopen("rows", "w")) < 0; }"""


@pytest.mark.open_bug("PRV7")
def test_a_static_program_may_write_an_output_anew(stand_ins):
    build("tool.c", REWRITES, "-static")
    body = "subprocess.run(['./a.out', str(n)], check=True)"
    status, words = stopped(stand_ins, stepping(body, MAKES_ROWS))()
    assert status == 0, words
    assert Path("rows").read_text() == "3"


@pytest.mark.open_bug("PRV8")
def test_a_jobs_repeatable_append_is_not_another_writers(stand_ins):
    body = APPENDS["python"] + "\nwith team.repeatable(), open('rows', 'a') as f: f.write('.')"
    status, words = stopped(stand_ins, stepping(body))()
    assert status == 0, words
    assert Path("rows").read_text().replace(".", "") == "0123"


EXECLE = """#include <unistd.h>
int main(int n, char **v) {
    char *none[] = {0};
    return execle("/bin/sh", "sh", "-c", v[1], (char *)0, none);
}"""
CHILDREN = {
    "system": "os.environ.pop('LD_PRELOAD', None); os.system(line)",
    "execle": "subprocess.run(['./a.out', line], check=True)",
}


@pytest.mark.open_bug("PRV9")
@pytest.mark.parametrize("how", CHILDREN)
def test_a_child_that_is_started_without_the_library_appends_once(stand_ins, how):
    build("tool.c", EXECLE)
    carry_on = stopped(stand_ins, stepping(f"line = f'printf {{n}} >> rows'\n{CHILDREN[how]}"))
    assert (carry_on()[0], Path("rows").read_text()) == (0, "0123")


SIZES = {
    "scandir": "size = [it.stat().st_size for it in os.scandir('inputs')][0]",
    "handed on": "def size_of(found): return found.st_size\nsize = size_of(os.stat('inputs/a'))",
    "control": "size = os.path.getsize('inputs/a')",
}


@pytest.mark.open_bug("PRV10")
@pytest.mark.parametrize("how", SIZES)
def test_a_size_is_an_input_however_python_takes_it(stand_ins, how):
    os.mkdir("inputs")
    Path("inputs/a").write_text("12")
    body = "with open('rows', 'a') as f: f.write(str(size))"
    carry_on = stopped(stand_ins, stepping(body, SIZES[how]))
    Path("inputs/a").write_text("12345678")
    assert "of the file" in carry_on()[1], Path("rows").read_text()


FORTRAN = "open(20, file='rows', position='append', action='write'); write(20, '(i1)') 1\nend\n"


@pytest.mark.open_bug("PRV11")
def test_another_writers_lines_stay_in_a_file_that_fortran_appends_to(stand_ins):
    build("tool.f90", FORTRAN)
    carry_on = stopped(stand_ins, stepping("subprocess.run(['./a.out'], check=True)"))
    with open("rows", "a") as rows:
        rows.write("B\n")
    carry_on()
    assert "B" in Path("rows").read_text()


MANY_READS = """for step in team.once(): pool.create('a', 12000, 'f8')
a = pool.open('a')
for step in team.once():
    with step.transaction(a.write(np.s_[:])) as (view,): view[:] = np.arange(12000)
total = sum(float(a[i]) for i in range(300))
def write(step):
    for first in range(300 + 900 * step.number, 1200 + 900 * step.number, 180):
        with step.transaction(*[a.write(first + j + j // 2) for j in range(100)]) as views:
            for view in views: view[...] = total"""
LARGE_READ = """for step in team.once(): pool.create('a', (12, 3 << 20), 'f8')
a = pool.open('a')
total = float(a[0].sum())
def write(step):
    with step.transaction(a.write(np.s_[step.number + 1, :10]), a.append(1)) as (row, _):
        row[:] = total + 1"""


@pytest.mark.open_bug("PRV12")
@pytest.mark.parametrize(
    ("before", "steps"), [(MANY_READS, 12), (LARGE_READ, 4)], ids=["many ranges", "appends"]
)
def test_an_input_has_not_changed_if_steps_write_only_beside_it(stand_ins, before, steps):
    status, words = stopped(stand_ins, stepping("write(step)", before, steps, steps - 1))()
    assert status == 0, words
