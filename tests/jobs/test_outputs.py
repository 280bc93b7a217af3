"""A restartable job's files follow the rules for steps (LNC2, PRG4-8, RST4-6, RUN24, RUN26-29)."""

import secrets
import subprocess
import sys

import pytest

from jobs.launching import failure, python, restartable
from jobs.restarting import JOB_STARTS, first_refusal, trials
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
HIDDEN = "os.makedirs('.results', exist_ok=True); home = '.results/' + home\n"
REWIND = "os.lseek(f, 0, 0); os.write(f, b'%d' % step.number)"
APPEND = "with open(home, 'a') as f: f.write('row')"
THERE = f"open(home, 'a').close()\n{JOB_STARTS}"
WAL = """import contextlib, sqlite3
def run(*query):
    with contextlib.closing(sqlite3.connect(home, isolation_level=None)) as db:
        db.execute('pragma journal_mode=wal').execute('create table if not exists t (n unique)')
        return db.execute(*query).fetchall()"""
INSERT, SELECT = "run('replace into t values (?)', [step.number])", "run('select * from t')"
NETCDF = """import netCDF4; team.declare_restartable()
for step in team.once():
    with netCDF4.Dataset(home, 'w', format='NETCDF3_CLASSIC') as nc:
        nc.createVariable('v', 'i4', [nc.createDimension('t'), nc.createDimension('x', 3000)])
nc = netCDF4.Dataset(home, 'a')"""
CHANGED_OUTSIDE = {
    "made, and overwritten": loop(UNCUT, "os.write(f, b'row')", CAT),
    "work file": loop(OPEN.format("os.O_CREAT | os.O_TRUNC"), "os.pwrite(f, b'r', 0)", "1"),
    "written between two loops": loop(f"for step in team.steps(2): {ECHO}\n{APPEND}", "", CAT),
    "removed between two loops": loop(f"for step in team.once(): {ECHO}\nos.remove(home)", "", "1"),
    "in a hidden folder": loop(HIDDEN + "open(home, 'w').close()", APPEND, CAT),
    "named as MPI's files are": loop(
        "os.makedirs('pmix.d', exist_ok=True); home = 'pmix.d/pmix' + home\n"
        "open(home, 'w').close()",
        APPEND,
        CAT,
    ),
    "named as code is": loop("home += '.py'; open(home, 'w').close()", APPEND, CAT),
    "appended to by the rank": loop(APPEND, "", CAT),
    "appended to by a child, and by steps": loop(ECHO, APPEND, CAT),
    "cut under a link": loop(LINKED + "open(home, 'a').truncate(0)", APPEND, CAT),
    "mapped": loop("m = np.memmap(home, 'u1', 'w+', shape=3)", "m[step.number] = 1", "m"),
    "database removed": loop("os.system(f'rm -f {home}')\n" + WAL, INSERT, SELECT),
    "stream": loop(C.format("w"), PUT, READ),
    "emptied by a child": loop("os.system(f'echo head >{home}')", ECHO, CAT),
    "emptied, though empty": loop(THERE + "open(home, 'w').close()", ECHO, CAT),
    "removed by a child": loop(
        "os.system(f'rm -rf {home}; mkdir {home}')",
        "os.system(f'echo row >{home}/{step.number}')",
        "len(os.listdir(home))",
    ),
    "moved": loop(THERE + "os.rename(home, home + '.old')", ECHO, CAT),
    "whole each time": loop(HDF5 + "save(home)", "save(home)", "1"),
    "netCDF": loop("import netCDF4; nc = netCDF4.Dataset(home, 'w')", "nc.a = 1", "1"),
    "Zarr": loop("import zarr; z = zarr.open(home, mode='w', shape=3)", "z[step.number] = 1", "1"),
    "loaded and saved": loop("np.save('n', 0)", "np.save('n', np.load('n.npy') + 1)", "1"),
}
DECLARED = "team.declare_restartable()\n"
FIRST = "if 'f' not in dir(): "
LEFT_OPEN = {
    "overwritten": loop(THERE + UNCUT, "os.write(f, b'row')", "os.write(f, b'done')"),
    "records in turn": loop(
        THERE + UNCUT, "os.lseek(f, step.number % 2, 0); os.write(f, b'r')", "1"
    ),
    "rewound": loop(THERE + UNCUT, REWIND, CAT),
    "buffered by C": loop(THERE + C.format("a"), PUT, READ),
    "buffered by Python": loop(THERE + "f = open(home, 'a')", "f.write('row')", "1"),
    "compressed": loop(DECLARED + "import bz2", FIRST + "f = bz2.open(home, 'at')", "1"),
    "in a hidden folder": loop(DECLARED + HIDDEN, FIRST + "f = open(home, 'a')", "1"),
    "opened by a later step": loop(DECLARED, "if step.number == 1: f = open(home, 'a')", "1"),
    "netCDF": loop(NETCDF, "nc['v'][step.number] = step.number; nc.sync()", "1"),
    "mapped, with no descriptor": loop(
        DECLARED,
        OPEN.format("os.O_CREAT") + "os.write(f, b'row')\n"
        "ctypes.CDLL(None).mmap(None, 3, 3, 1, f, None); os.close(f)",
        "1",
    ),
    "held by a child": loop(
        DECLARED + "from subprocess import PIPE, Popen",
        "with open(home, 'a') as f: gzip = Popen('gzip', stdin=PIPE, stdout=f)",
        "1",
    ),
}
KEPT = {
    "opened in each step": loop("", APPEND, CAT),
    "appended to by a child": loop("", ECHO, CAT),
    "replaced by a shorter one": loop(
        "import netCDF4",
        "with netCDF4.Dataset(home, 'w') as nc: nc.a = [0] * (999 >> step.number)\nmoment()",
        "1",
    ),
    "only the latest is kept": loop(
        "from pathlib import Path",
        "np.save(f'{home}{step.number}', 1)\n"
        "Path(f'{home}{step.number - 1}.npy').unlink(missing_ok=True); moment()",
        "1",
    ),
    "published by a move": loop("", "np.save('new', 1); os.rename('new.npy', home)", "1"),
    "database": loop(WAL, INSERT, SELECT),
    "temporary": loop(
        "import tempfile\nwith tempfile.TemporaryDirectory() as d: np.save(d + '/a', 1)\n"
        "nameless = tempfile.TemporaryFile(); team.transient('nameless')",
        APPEND,
        CAT,
    ),
    "shared memory": loop(
        "import multiprocessing; lock = multiprocessing.Lock()\n" + DECLARED, "", "1"
    ),
    "log": loop(
        "import logging\nwith team.repeatable(): logging.basicConfig(filename=home)",
        "logging.error('row')",
        "1",
    ),
    "work file": loop(
        "with team.repeatable():\n " + OPEN.format("os.O_CREAT | os.O_TRUNC"), REWIND, "1"
    ),
    "emptied repeatably": loop(
        "with team.repeatable(): os.system(f'echo head >{home}')", ECHO, "1"
    ),
    "removed, and let go": loop(
        f"os.system(f'rm -f {{home}}')\n{JOB_STARTS}"
        "with team.repeatable(): open(home, 'a').close()",
        ECHO,
        "1",
    ),
    "written after the last loop": loop("", "", "open(home, 'w').write('done')"),
}


@pytest.mark.parametrize("case", CHANGED_OUTSIDE)
def test_a_file_that_is_changed_outside_the_steps_is_refused_at_once(stand_ins, pool, case):
    assert "outside its steps" in first_refusal(stand_ins, CHANGED_OUTSIDE[case])


@pytest.mark.parametrize("case", LEFT_OPEN)
def test_a_file_that_stays_open_is_refused_at_once(stand_ins, pool, case):
    refusal = first_refusal(stand_ins, LEFT_OPEN[case])
    assert "open for writing" in refusal or (case, "outside" in refusal) == ("netCDF", True)


@pytest.mark.parametrize("case", KEPT)
def test_a_job_that_keeps_its_output_is_carried_on(stand_ins, pool, case):
    [trial] = trials(stand_ins, KEPT[case])
    assert trial.refusals() == []
    assert "cannot be restarted" not in trial.warnings


@pytest.mark.parametrize("script", ["rm -f {home}*", "truncate -cs1 {home}*"])
@pytest.mark.parametrize(
    "body", [ECHO, "os.system(f'echo row >{home}{step.number}')"], ids=["added to", "one each"]
)
def test_an_output_that_the_jobs_script_clears_loses_no_step(stand_ins, pool, script, body):
    program = loop(f"os.system(f'{script}')\n{JOB_STARTS}", body, "os.popen(f'cat {home}*').read()")
    refusals = trials(stand_ins, program)[0].refusals()
    assert len(refusals) >= 3
    assert all("gone, or shorter" in it for it in refusals), refusals


@pytest.mark.parametrize(
    "clear",
    [
        "for name in glob.glob('out/*'): os.remove(name)",
        "shutil.rmtree('out', ignore_errors=True)",
        "os.path.exists('out') and os.rename('out', 'old')",
        "os.path.exists('out') and os.system(': >out/0')",
    ],
)
def test_a_restart_cannot_clear_what_a_first_run_did_not_find(stand_ins, tmp_path, clear):
    code = f"""
        import glob, shutil
        os.chdir(sys.argv[1])
        {clear}
        os.makedirs("out", exist_ok=True)
        for step in team.steps(2):
            Path("out", str(step.number)).write_text("row")
    """
    with restartable(stand_ins, 1, [*python(code), tmp_path], "--restart-every", 1) as job:
        errors = job.communicate(timeout=120)[1]
    assert job.returncode == 1
    assert "NotRepeatable" in errors
    assert (tmp_path / "out/0").read_text() == "row"


def test_a_restart_cannot_clear_a_file_that_it_has_just_cut_back(stand_ins, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    code = """
        os.path.exists("out") and os.remove("out")
        for step in team.steps(2):
            os.system("echo row >>out")
    """
    with restartable(stand_ins, 1, python(code), "--restart-every", 1) as job:
        assert failure(job)[0] == 1
    assert (tmp_path / "out").read_text() == "row\n"


@pytest.mark.parametrize("how", ["nullcontext()", "team.repeatable()"])
def test_one_rank_does_not_clear_the_output_of_another(stand_ins, tmp_path, monkeypatch, how):
    monkeypatch.chdir(tmp_path)
    code = f"""
        from contextlib import nullcontext
        team.declare_restartable()
        with {how}:
            team.rank or os.system("rm -rf out; mkdir out")
        team.barrier()
        for step in team.steps(2):
            team.rank and Path("out", str(step.number)).write_text("row")
    """
    with restartable(stand_ins, 2, python(code), "--restart-every", 1) as job:
        errors = job.communicate(timeout=120)[1]
    if how == "nullcontext()":
        assert (job.returncode, "was not let" in errors) == (1, True), errors
        assert (tmp_path / "out/0").read_text() == "row"
    else:
        assert (job.returncode, "gone, or shorter" in errors) == (1, True), errors


@pytest.mark.parametrize(
    ("script", "said"),
    [
        ('"$@" >>out 2>&1', ""),
        ('SALTPAN_REPEATABLE=1 rm -f out; "$@"', ""),
        ('"$@"; mv out done', ""),
        ('date >>log; "$@"', ""),
        ('echo begun >>log; exec "$@"', ""),
        ('"$@" | tee -a log', ""),
        ("""SALTPAN_REPEATABLE=1 sh -c 'date >namelist'; "$@" """, ""),
        ('date >>out; "$@"', "outside its steps"),
        ('"$@" >out', "outside its steps"),
        ('rm -f out; "$@"', "outside its steps"),
    ],
)
def test_a_ranks_script_follows_the_rules_too(stand_ins, tmp_path, script, said):
    code = "for step in team.steps(2):\n with open('out', 'a') as f: f.write('row')"
    command = ["sh", "-c", f"cd {tmp_path}; {script}", "-", *python(code)]
    with restartable(stand_ins, 1, command) as job:
        status, line = failure(job)
    assert (status, said in line) == (bool(said), True)


@pytest.mark.parametrize("variable", ["XDG_CACHE_HOME", "MPLCONFIGDIR", "NUMBA_CACHE_DIR"])
@pytest.mark.parametrize("folder", ["cache", ""])
def test_a_librarys_cache_is_exempt_unless_the_job_works_in_it(
    stand_ins, tmp_path, monkeypatch, variable, folder
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / folder).mkdir(exist_ok=True)
    code = f"Path(os.environ['{variable}'], 'fonts').write_text('a'); [*team.once()]"
    with restartable(stand_ins, 1, python(code), **{variable: str(tmp_path / folder)}) as job:
        status, line = failure(job)
    assert (status, "outside its steps" in line) == ((0, False) if folder else (1, True))


def test_a_restartable_job_needs_the_preloaded_library(stand_ins):
    with restartable(stand_ins, 1, ["true"], SALTPAN_PRELOAD="none") as job:
        assert "needs the preloaded library" in failure(job)[1]
    job = {"SLURM_JOB_ID": str(secrets.randbits(31)), "SALTPAN_RESTARTABLE": "1"}
    env = stand_ins.env | job | {"SALTPAN_PRELOAD": "none"}
    done = subprocess.run(python("[*team.once()]"), env=env, capture_output=True, text=True)
    assert "needs the preloaded library" in done.stderr


def test_a_file_from_before_the_import_does_not_stay_open(stand_ins, tmp_path):
    (tmp_path / "out").touch()
    *command, code = python("team.declare_restartable()\nfor step in team.once(): f.write('row')")
    with restartable(stand_ins, 1, [*command, f"f = open('{tmp_path}/out', 'a')\n{code}"]) as job:
        assert "open for writing" in failure(job)[1]


def test_a_job_without_saltpan_exec_is_followed_from_its_import(stand_ins, tmp_path):
    code = "import saltpan; open('out', 'w').close(); saltpan.connect(); [*saltpan.team().once()]"
    job = {"SLURM_JOB_ID": str(secrets.randbits(31)), "SALTPAN_RESTARTABLE": "1"}
    command, env = [sys.executable, "-c", code], stand_ins.env | job
    done = subprocess.run(command, env=env, cwd=tmp_path, capture_output=True, text=True)
    assert "outside its steps" in done.stderr
