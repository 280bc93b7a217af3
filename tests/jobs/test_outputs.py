"""What a committed step wrote to a file is not silently gone after a restart (LNC2)."""

import pytest

from jobs.restarting import trials
from jobs.test_variables import loop

C = """import ctypes
c = ctypes.CDLL(None); c.fopen.restype = ctypes.POINTER(ctypes.c_char); team.transient('c', 'f')
f = c.fopen(home.encode(), b'{}')"""
PUT, READ = "c.fputs(b'row', f)", "c.fclose(f) or open(home).read()"
ECHO, CAT = "os.system(f'echo row >>{home}')", "open(home).read()"
HDF5 = "import h5py\ndef save(name): h5py.File(name, 'w').close()\n"
LOST = {
    "stream": loop(C.format("w"), PUT, READ),
    "emptied by a child": loop("os.system(f'echo head >{home}')", ECHO, CAT),
    "removed by a child": loop(
        "os.system(f'rm -rf {home}; mkdir {home}')",
        "os.system(f'echo row >{home}/{step.number}')",
        "len(os.listdir(home))",
    ),
    "cut after each record": loop(
        "f = os.open(home, os.O_WRONLY | os.O_CREAT)",
        "os.write(f, b'row'); os.ftruncate(f, os.lseek(f, 0, 1))",
        CAT,
    ),
    "placeholders": loop(
        "for n in range(3): os.system(f': >{home}{n}')",
        "os.system(f'echo row >{home}{step.number}')",
        "os.popen(f'cat {home}?').read()",
    ),
}
KEPT = {
    "buffered by C": loop(C.format("a"), PUT, READ),
    "buffered by Python": loop("f = open(home, 'a')", "f.write('row')", "f.close() or " + CAT),
    "repeatable": loop("with team.repeatable(): os.system(f'echo head >{home}')", ECHO, "1"),
    "whole each time": HDF5
    + "save(home)\nfor step in team.steps(3): moment(); save(home)\nresult(1)",
    "cut back": loop(
        "f = open(home, 'a'); f.seek(team.state.get('n', 0)); f.truncate()",
        "f.write('row'); f.flush(); moment(); team.state['n'] = f.tell()",
        CAT,
    ),
}


@pytest.mark.parametrize("case", LOST)
def test_a_restart_that_clears_the_steps_output_is_refused(stand_ins, pool, case):
    refusals = trials(stand_ins, LOST[case])[0].refusals()
    assert refusals
    assert all("its steps write" in it for it in refusals), refusals


@pytest.mark.parametrize("case", KEPT)
def test_a_job_that_keeps_its_output_is_carried_on(stand_ins, pool, case):
    [trial] = trials(stand_ins, KEPT[case])
    assert trial.refusals() == []
    assert "cannot be restarted" not in trial.warnings


def test_the_first_run_warns_of_an_output_that_a_restart_would_clear(stand_ins, pool):
    assert "its steps write" in trials(stand_ins, LOST["stream"])[0].warnings


def test_a_restart_names_a_file_that_an_uncommitted_step_added_to(stand_ins, pool):
    [trial] = trials(stand_ins, f"for step in team.steps(2): {ECHO}; moment()\nresult(1)")
    assert "may get the next step's output twice" in trial.endings[1][2]


@pytest.mark.open_bug("LNC2")
def test_an_output_that_the_jobs_script_removes_loses_no_step(stand_ins, pool):
    as_a_script = "os.system(f'env -u LD_PRELOAD rm -f {home}')"
    trials(stand_ins, loop(as_a_script, ECHO, CAT))[0].refusals()
