"""What a committed step wrote to a file is not silently gone after a restart (LNC2, PRG4-8)."""

import pytest

from jobs.launching import launched, python
from jobs.restarting import trials
from jobs.test_variables import loop

C = """import ctypes
c = ctypes.CDLL(None); c.fopen.restype = ctypes.POINTER(ctypes.c_char); team.transient('c', 'f')
f = c.fopen(home.encode(), b'{}')"""
PUT, READ = "c.fputs(b'row', f)", "c.fclose(f) or open(home).read()"
ECHO, CAT = "os.system(f'echo row >>{home}')", "open(home).read()"
HDF5 = "import h5py\ndef save(name): h5py.File(name, 'w').close()\n"
OPEN = "import ctypes; f = ctypes.CDLL(None).open(home.encode(), os.O_RDWR | {}, 0o666)\n"
UNCUT = OPEN.format("os.O_CREAT")
LINKED = """os.system(f'mkdir -p {home}-real; ln -sfn {home}-real {home}-link')
home += '-link/rows'
"""
LAST_RECORD = "os.write(f, b'it is set up'); os.ftruncate(f, os.lseek(f, 0, 1))"
REWIND = "os.lseek(f, 0, 0); os.write(f, b'%d' % step.number)"
AS_A_SCRIPT = "os.system(f'env -u LD_PRELOAD rm -f {home}')"
IF_THERE = """os.path.exists(home) and os.system(f'env -u LD_PRELOAD sh -c "{}"')"""
WAL = """import sqlite3
def connect():
    db = sqlite3.connect(home, isolation_level=None)
    return db.execute('pragma journal_mode=wal').execute('create table if not exists t (n unique)')
connect().connection.close(); db = connect(); team.declare_restartable()"""
INSERT = "db.execute('replace into t values (?)', [step.number])"
SELECT = "db.execute('select * from t').fetchall()"
NETCDF = """import netCDF4; team.declare_restartable()
for step in team.once():
    with netCDF4.Dataset(home, 'w', format='NETCDF3_CLASSIC') as nc:
        nc.createVariable('v', 'i4', [nc.createDimension('t'), nc.createDimension('x', 3000)])
nc = netCDF4.Dataset(home, 'a')"""
FIVE = "step in team.steps(5)"
LOST = {
    "overwritten": loop(UNCUT, "os.write(f, b'row')", CAT),
    "overwritten by longer rows": loop(
        UNCUT, "os.write(f, b'%d' % step.number * 9**step.number)", CAT
    ),
    "overwritten in the next loop": loop(
        UNCUT + "for step in team.steps(2): os.write(f, b'set up')", "os.write(f, b'row')", CAT
    ),
    "overwritten between two loops": loop(
        UNCUT + "for step in team.steps(2): os.write(f, b'set up')\n" + LAST_RECORD, "", CAT
    ),
    "cut under a link": loop(
        LINKED + "f = open(home, 'a'); f.truncate(0)", "f.write('row')", "f.close() or " + CAT
    ),
    "mapped": loop(
        "m = np.memmap(home, 'u1', 'w+', shape=3); m[:] = 0; team.declare_restartable()",
        "m[step.number] = 1",
        "m",
    ),
    "database removed": loop("os.system(f'rm -f {home}*')\n" + WAL, INSERT, SELECT),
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
    "buffered, and not checked": loop(
        "team.declare_restartable(); f = open(home, 'a')", "f.write('row')", "f.close() or " + CAT
    ),
    "written on from its end": loop(UNCUT + "os.lseek(f, 0, 2)", "os.write(f, b'row')", CAT),
    "records in their places": loop(UNCUT, "os.lseek(f, step.number, 0); os.write(f, b'r')", CAT),
    "rewound": loop(UNCUT, REWIND, CAT, FIVE),
    "rewound and cut": loop(UNCUT, REWIND + "; os.ftruncate(f, 1)", CAT, FIVE),
    "buffered in blocks": loop(
        NETCDF, "nc['v'][step.number] = step.number; nc.sync()", "nc['v'][:, 0]", FIVE
    ),
    "replaced by a shorter one": loop(
        "import netCDF4",
        "with netCDF4.Dataset(home, 'w') as nc: nc.a = [0] * (999 >> step.number)\nmoment()",
        "1",
    ),
    "database": loop(WAL, INSERT, SELECT),
    "made only if missing": loop(
        "import h5py; h5py.File(home, 'a').close()",
        "with h5py.File(home, 'a') as f: f.attrs[str(step.number)] = 1",
        "len(h5py.File(home).attrs)",
    ),
    "temporary": loop(
        "import tempfile; name = tempfile.mkstemp(dir='.')[1]",
        "with open(name, 'a') as f: f.write('row')",
        "1",
    ),
    "rotated": loop(
        IF_THERE.format("mv --backup=t {home} {home}.1"),
        ECHO,
        "len(os.popen(f'cat {home}*').readlines())",
    ),
    "put away": loop(
        IF_THERE.format("mv --backup=t {home} old-{home}"),
        ECHO,
        "len(os.popen(f'cat *{home}*').readlines())",
    ),
    "removed, and let go": loop(
        AS_A_SCRIPT + "\nwith team.repeatable(): open(home, 'a').close()", ECHO, "1"
    ),
    "end lost with its machine": loop(IF_THERE.format(": >{home}; touch -d @9 {home}"), ECHO, "1"),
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


def test_steps_do_not_add_to_a_file_that_the_jobs_script_has_removed(stand_ins, pool):
    [trial] = trials(stand_ins, loop(AS_A_SCRIPT, ECHO, CAT))
    refusals = trial._replace(endings=trial.endings[:-1]).refusals()
    assert refusals
    assert all("removed or overwritten" in it for it in refusals), refusals


@pytest.mark.parametrize("how", ["nullcontext()", "team.repeatable()"], ids=["cleared", "control"])
def test_one_rank_does_not_clear_the_output_of_another(stand_ins, pool, tmp_path, how):
    code = f"""
        from contextlib import nullcontext
        os.chdir({str(tmp_path)!r}), team.declare_restartable()
        with {how}:
            team.rank or os.system("rm -rf out; mkdir out")
        team.barrier()
        for step in team.steps(2):
            if step.number and not Path("go").exists():
                sys.exit(9)
            team.rank and Path("out", str(step.number)).write_text("row")
    """
    for _ in range(2):
        with launched(stand_ins, 2, python(code), "--name", "clear-" + how[:4]) as job:
            errors = job.communicate(timeout=120)[1]
        (tmp_path / "go").touch()
    assert ("its steps write" in errors) == bool(job.returncode) == ("null" in how), errors


@pytest.mark.open_bug("LNC2")
def test_an_output_that_the_jobs_script_removes_loses_no_step(stand_ins, pool):
    trials(stand_ins, loop(AS_A_SCRIPT, ECHO, CAT))[0].refusals()


@pytest.mark.open_bug("PRG8")
@pytest.mark.parametrize("flags", ["os.O_TRUNC", "0"], ids=["emptied", "control"])
def test_a_job_with_a_work_file_is_carried_on(stand_ins, pool, flags):
    opened = OPEN.format(f"os.O_CREAT | {flags}")
    [trial] = trials(stand_ins, loop(opened, "os.pwrite(f, b'%d' % step.number, 0)", "1"))
    assert trial.refusals() == []


@pytest.mark.open_bug("RST4")
@pytest.mark.parametrize("slots", [2, 3], ids=["in turn", "control"])
def test_steps_may_go_back_to_an_earlier_record(stand_ins, pool, slots):
    body = f"os.lseek(f, step.number % {slots}, 0); os.write(f, b'r')"
    assert trials(stand_ins, loop(UNCUT, body, CAT))[0].refusals() == []


@pytest.mark.open_bug("RST5")
@pytest.mark.parametrize("seek", ["", "os.lseek(f, 0, 2)"], ids=["from its start", "control"])
def test_a_record_after_the_last_loop_overwrites_no_step(stand_ins, pool, seek):
    program = loop(UNCUT + seek, "os.write(f, b'row')", "os.write(f, b'done') and " + CAT)
    trials(stand_ins, program)[0].refusals()


@pytest.mark.open_bug("RST6")
@pytest.mark.parametrize("flags", ["0", "os.O_TRUNC"], ids=["overwritten", "control"])
def test_the_first_run_warns_of_a_restart_that_would_be_refused(stand_ins, pool, flags):
    opened = OPEN.format(f"os.O_CREAT | {flags}")
    [trial] = trials(stand_ins, loop(opened, "os.write(f, b'row')", CAT))
    assert "its steps write" in trial.warnings or not trial.refusals()


@pytest.mark.open_bug("PRG5")
@pytest.mark.parametrize("module", ["bz2", "io"], ids=["compressed", "control"])
def test_what_a_compressor_still_holds_is_not_lost_in_silence(stand_ins, pool, module):
    opened = f"import {module}; team.declare_restartable(); f = {module}.open(home, 'at')"
    program = loop(opened, "f.write('row')", f"f.close() or {module}.open(home, 'rt').read()")
    trials(stand_ins, program)[0].refusals()
