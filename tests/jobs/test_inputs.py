"""What a job reads outside its steps is the same after a restart, or the restart is refused."""

import pytest

from jobs.launching import python, restartable
from jobs.restarting import JOB_STARTS, first_refusal, trials
from jobs.test_variables import GROW, adding

# Another process sets the inputs up before the first run, and makes a change before the second.
OTHER = f"""
name = home + "/in/rate"
if os.environ["SLURM_RESTART_COUNT"] == "0":
    pool.create(name, 2**18, attrs=dict(scale=1), dims=["x"])[:] = 1
    pool.create_snapshot(home, name)
    np.savetxt("rate", [1])
    os.mkdir(home + "-in")
elif os.environ["SLURM_RESTART_COUNT"] == "1":
    rate = pool.open(name)
    {{change}}
{JOB_STARTS}import xarray
name = home + "/in/rate"
rate, u = pool.open(name), pool.create(home + "/u", 2)
"""
WRITE = "rate[0] = 5"
REPLACE = "pool.delete(name); pool.create(name, 2**18, dims=['x'])[:] = "
DATASET = "xarray.open_dataset(home + '/in', engine='saltpan')"
IF_THERE = "x = np.loadtxt({0}) if os.path.exists({0}) else 7"
APPEND = "with rate.append(1) as y: y[:] = 1"
PINNED, LATE = "x = pool.snapshot(name)[name]", "({} if step.number == 2 else 0)"
NEW_FILE = "np.savetxt(home + '-in/new', [1])"
FGETC = """import ctypes
c = ctypes.CDLL(None); c.fopen.restype = ctypes.POINTER(ctypes.c_char)
x = c.fgetc(c.fopen(b'rate', b'r'))"""
MANY = "list(map(rate.attrs.get, map(str, range(300))))\nfor step in team.once(): pass\n"


def job(change: str, read: str, use: str = "x") -> str:
    return adding(OTHER.format(change=change) + read, GROW, use)


CHANGED = {
    "element": ("in/rate", job(WRITE, "x = rate[0]")),
    "large range": ("in/rate", job(WRITE, "x = rate[:].sum()")),
    "replaced": ("in/rate", job(REPLACE + "2", "x = rate[:].sum()")),
    "length": ("the length", job("with rate.append(1) as y: y[:] = 1", "x = len(rate)")),
    "attribute": ("'scale'", job("rate.attrs['scale'] = 2", "x = rate.attrs.copy()['scale']")),
    "attributes that are kept": (
        "'scale'",
        job("rate.attrs['scale'] = 2", "x = rate.attrs", "x['scale']"),
    ),
    "snapshot": ("in/rate", job(WRITE, "x = pool.snapshot(name)[name]", "x[0]")),
    "snapshot, read late": (
        "in/rate",
        job(WRITE, "x = pool.snapshot(name)[name]", "(x[0] if step.number == 2 else 0)"),
    ),
    "dataset": ("in/rate", job(WRITE, f"x = {DATASET}", "float(x['rate'][0])")),
    "named snapshot": (
        "the snapshot",
        job(
            WRITE + "; pool.delete_snapshot(home); pool.create_snapshot(home, name)",
            "x = pool.open_snapshot(home)[name][0]",
        ),
    ),
    "after many others": ("in/rate", job(WRITE, MANY + "x = rate[0]")),
    "file after many others": (
        "/rate'",
        job("np.savetxt('rate', [2])", MANY + "x = np.loadtxt('rate')"),
    ),
    "length, read late": ("the length", job(APPEND, PINNED, LATE.format("len(x)"))),
    "packing of a dataset": (
        "in/rate",
        job("rate.attrs['scale_factor'] = 2", f"x = {DATASET}", "float(x['rate'][0])"),
    ),
    "file that C reads": ("/rate'", job("np.savetxt('rate', [2])", FGETC)),
    "folder": ("the listing", job(NEW_FILE, "x = len(os.listdir(home + '-in'))")),
    "pattern": ("the listing", job(NEW_FILE, "import glob; x = len(glob.glob(home + '-in/*'))")),
    "pattern, beside an output": (
        "the listing",
        job(
            NEW_FILE,
            "import glob; x = len(glob.glob(home + '-in/n*'))\n"
            "with team.repeatable(): np.save(home + '-in/a', 1)",
        ),
    ),
    "pattern of a path": (
        "the listing",
        job(NEW_FILE, "import pathlib; x = len([*pathlib.Path(home + '-in').glob('*')])"),
    ),
    "group": ("the list of", job("pool.create(name + '2', 1)", "x = len(pool.list(home + '/in'))")),
    "file that comes": ("/job", job("np.savetxt(home, [2])", IF_THERE.format("home"))),
    "file that goes": ("/rate'", job("os.remove('rate')", IF_THERE.format("'rate'"))),
    "mapped file": ("/rate'", job("np.savetxt('rate', [2])", "x = int(np.memmap('rate')[0])")),
    "file": ("/rate'", job("np.savetxt('rate', [2])", "x = np.loadtxt('rate')")),
}
SAME = {
    "control": job("pass", "x = rate[:].sum() + len(rate) + rate.attrs['scale']"),
    "another element": job("rate[1] = 5", "x = rate[0]"),
    "appended to": job("with rate.append(1) as y: y[:] = 1", "x = rate[0]"),
    "replaced by the same": job(REPLACE + "1", "x = rate[0]"),
    "another attribute": job("rate.attrs['history'] = 'a'", "x = rate.attrs['scale']"),
    "file saved again": job("np.savetxt('rate', [1])", "x = np.loadtxt('rate')"),
    "many": job("pass", MANY + "x = rate[0] + np.loadtxt('rate')"),
    "many, and then cached": job(
        "pass", "x = 1\nif not team.state: list(map(rate.attrs.get, map(str, range(300))))"
    ),
    "snapshot, read late": job(
        "pool.create(name + '2', 1)", PINNED, LATE.format("x[0] + len(x) + x.attrs['scale']")
    ),
    "name in a listing": job(
        "pass", "x = 1\nif name + '2' not in pool.list(home): pool.create(name + '2', 1)"
    ),
    "repeatable": job(WRITE, "with team.repeatable(): x = min(rate[0], 1.0)"),
    "written by the job": job("pass", "with team.repeatable(): rate[:] = 2\nx = rate[:].sum()"),
    "set if missing": job(
        "pass", "x = 1\nif 'units' not in u.attrs:\n with team.repeatable(): u.attrs['units'] = 'K'"
    ),
}


@pytest.mark.parametrize("case", CHANGED)
def test_an_input_that_has_changed_since_a_committed_step_is_named(stand_ins, pool, case):
    named, program = CHANGED[case]
    [trial] = trials(stand_ins, program)
    unbegun, *begun = trial.endings
    # With no step committed the job takes the new input, unless its own step may have changed that.
    assert bool(unbegun[0]) == case.startswith("attribute")
    refusals = trial._replace(endings=begun).refusals()
    assert len(refusals) >= len(begun) - 1  # After its last step, a job reads no snapshot again.
    assert all(named in it and "has changed since" in it for it in refusals), refusals


@pytest.mark.parametrize("case", SAME)
def test_a_job_whose_inputs_are_the_same_is_carried_on(stand_ins, pool, case):
    [trial] = trials(stand_ins, SAME[case])
    assert trial.refusals() == []
    assert "cannot be restarted" not in trial.warnings


@pytest.mark.parametrize(
    "look",
    [
        "x = home + '/made/a' in pool",
        "x = home + '/made/a' in pool.list()",
        "x = home + '/made' in pool.list_groups(home)",
        "try: x = len(pool.open(home + '/made/a').name) > 0\nexcept saltpan.NotFound: x = 0",
        "try: x = bool(pool.open_group(home + '/made'))\nexcept saltpan.NotFound: x = 0",
    ],
    ids=["in the pool", "in a listing", "in the groups", "open", "open_group"],
)
def test_a_name_that_a_step_makes_is_not_looked_up_again(stand_ins, pool, look):
    """RUN20. The step that has made it may never have committed."""
    [trial] = trials(stand_ins, adding(look, "pool.create(home + '/made/a', 1); moment()", "x"))
    assert len(trial.refusals()) == len(trial.endings)
    assert all("/made" in it for it in trial.refusals())


@pytest.mark.parametrize(
    "before",
    [
        "if home not in pool: pool.create(home, 1)",
        "for step in team.once(): pool.create(home, 1)\nassert home in pool",
        "assert 'not a//name' not in pool and home not in pool",
        "if home in pool:\n with team.repeatable(): pool.delete(home)\nassert home not in pool",
    ],
    ids=["made", "made by an earlier loop", "never made", "cleared"],
)
def test_a_job_may_make_or_clear_what_it_has_looked_up(stand_ins, pool, before):
    body = "pool.create(home, 1)" * ("delete" in before)
    assert trials(stand_ins, adding(before, body, "1"))[0].refusals() == []


LOOKS = {
    "exists": "os.path.exists(out)",
    "read if it is there": "np.load(out) if os.path.exists(out) else 0.0",
    "pathlib": "Path(out).resolve().is_file()",
    "access": "os.access(out, os.R_OK)",
    "in the working folder": "out in os.listdir()",
    "a listing of that": "sum(it == out for it in os.listdir())",
    "test": "not os.system('test -e ' + out)",
    "ls": "not os.system(f'ls {out} >/dev/null 2>&1')",
    "compiled code": "not ctypes.CDLL(None).access(out.encode(), 0)",
    "in a folder": "os.path.exists(out + '/f')",
}
OUT = "import ctypes; from pathlib import Path\nout = home + '.npy'\n"
SAVE = "np.save(out, 1)"


@pytest.mark.parametrize("look", LOOKS)
def test_a_step_may_not_make_a_file_that_was_looked_for(stand_ins, pool, look):
    """RUN21."""
    refusal = first_refusal(stand_ins, adding(f"{OUT}x = {LOOKS[look]}", SAVE, "x"))
    assert ".npy" in refusal
    assert "has looked for" in refusal


@pytest.mark.parametrize("change", ["os.remove(out)", "os.rename(out, out + '2')"])
def test_a_step_may_not_remove_a_file_that_was_looked_for(stand_ins, pool, change):
    before = f"{OUT}for step in team.once(): {SAVE}\nx = os.path.exists(out)"
    assert "has looked for" in first_refusal(stand_ins, adding(before, change, "x"))


@pytest.mark.parametrize(
    ("before", "body"),
    [
        ("Path(out).resolve(), os.path.realpath(out)", SAVE),
        ("import click; click.Path().convert(out, None, None)", SAVE),
        ("with team.repeatable(): os.path.exists(out)", SAVE),
        ("for step in team.once(): team.state['had'] = os.path.exists(out)", SAVE),
        (f"for step in team.once(): {SAVE}\nassert os.path.exists(out)", SAVE),
        ("assert 'forcing.txt' in os.listdir()", SAVE),
        ("os.path.isdir(home) or os.mkdir(home)", "np.save(f'{home}/{step.number}', 1)"),
        ("os.path.exists(out)", f"{SAVE}; os.remove(out)"),
        ("import pickle; assert pickle.loads(pickle.dumps(os.stat)) in os.supports_fd", SAVE),
    ],
)
def test_other_looks_for_files_are_let_be(stand_ins, pool, before, body):
    assert trials(stand_ins, adding(OUT + before, body, "1"))[0].refusals() == []


def test_one_rank_may_not_make_what_another_ranks_script_has_looked_for(
    stand_ins, pool, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    code = "for step in team.once(): team.rank or os.mkdir('out')"
    script = '[ "$SALTPAN_RANK" = 0 ] || [ -d out ]; exec "$@"'
    with restartable(stand_ins, 2, ["sh", "-c", script, "-", *python(code)]) as job:
        assert "has looked for" in job.communicate(timeout=120)[1]
    assert job.returncode == 1


@pytest.mark.parametrize(
    "start",
    [
        "x = not os.system(f'echo {sys.argv[2]}* | grep -q \"[*]\"')",
        "x = name + '/new' in pool; pool.create(name + '/new', 1)",
        "team.transient('workers'); x = 0; workers = multiprocessing.Pool(1)",
    ],
    ids=["a shell's pattern", "name that it makes itself", "worker"],
)
def test_a_tested_restart_shows_a_look_or_a_worker_that_matters(stand_ins, pool, tmp_path, start):
    code = f"""
        import multiprocessing
        name, calls, workers = sys.argv[1], [], None
        def count():
            calls.append(1)
            return len(calls)
        {start}
        u = pool.create(name + "/u", 2, "i8")
        for step in team.steps(2):
            Path(sys.argv[2]).write_text("restart")
            with step.transaction(u.write(step.number)) as (y,):
                y[...] = workers.apply(count) if workers else x
    """
    for name, options in ("a", []), ("b", []), ("c", ["--restart-every", 1]):
        with restartable(stand_ins, 1, [*python(code), name, tmp_path / name], *options) as job:
            job.finish()
    assert [stand_ins.command("diff", "a", it, check=False).returncode for it in "bc"] == [0, 1]


@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "control"])
def test_a_snapshot_that_another_rank_took_is_an_input(stand_ins, pool, tmp_path, is_changed):
    rate, mark = pool.create("rate", 1), tmp_path / "mark"
    code = f"""
        x = team.broadcast(None if team.rank else pool.snapshot("rate")["rate"])
        for step in team.steps(2):
            if step.number and not Path({str(mark)!r}).exists():
                sys.exit(9)
            team.rank and x[0]
    """

    def errors() -> str:
        with restartable(stand_ins, 2, python(code), "--name", f"given-{is_changed}") as job:
            return job.communicate(timeout=120)[1]

    assert "status 9" in errors()
    mark.touch()
    if is_changed:
        rate[0] = 5
    assert ("NotRepeatable" in errors()) == is_changed


def test_a_file_that_one_rank_makes_repeatably_may_differ(stand_ins, pool, tmp_path):
    code = f"""
        stamp, mark = Path({str(tmp_path)!r}, "stamp"), Path({str(tmp_path)!r}, "mark")
        with team.repeatable():
            team.rank or stamp.write_text(str(time.time()))
        team.barrier()
        stamp.read_text()
        for step in team.steps(2):
            if step.number and not mark.exists():
                sys.exit(9)
    """
    for status in 9, 0:
        with restartable(stand_ins, 2, python(code), "--name", "stamped") as job:
            errors = job.communicate(timeout=120)[1]
        assert job.returncode == status, errors
        (tmp_path / "mark").touch()


@pytest.mark.parametrize(
    ("read", "use"),
    [
        ("x = dict(rate.attrs)", "x.get('new', 1)"),
        ("x = pool.snapshot(name)[name]", "x.attrs.get('new', 1)"),
        ("x = rate.attrs.get('new', 1)", "x"),
    ],
    ids=["copied", "snapshot", "control"],
)
def test_an_attribute_that_is_added_gives_no_mixed_answer(stand_ins, pool, read, use):
    [trial] = trials(stand_ins, job("rate.attrs['new'] = 5", read, use))
    trial._replace(endings=trial.endings[1:]).refusals()


@pytest.mark.parametrize(
    "change", ["pool.delete(name); pool.create(name, 2**18)", WRITE], ids=["unwritten", "control"]
)
def test_a_snapshots_array_is_the_same_at_its_first_read(stand_ins, pool, change):
    program = job(change, "x = pool.snapshot(name)[name]", "(x[0] if step.number == 2 else 0)")
    [trial] = trials(stand_ins, program)
    trial._replace(endings=trial.endings[1:]).refusals()


@pytest.mark.parametrize(
    "where", ["if True", "for step in team.once()"], ids=["outside", "control"]
)
def test_a_file_that_libnetcdf_makes_anew_loses_no_step(stand_ins, pool, where):
    program = f"""
        import netCDF4
        {where}:
            with netCDF4.Dataset("out.nc", "w") as nc:
                nc.days = 0
        for step in team.steps(3):
            moment()
            with netCDF4.Dataset("out.nc", "a") as nc:
                nc.days += 1
        result(netCDF4.Dataset("out.nc").days)
    """
    if where == "if True":
        assert "out.nc" in first_refusal(stand_ins, program)
    else:
        assert trials(stand_ins, program)[0].refusals() == []


@pytest.mark.parametrize("saved", [2, 1], ids=["edited", "control"])
def test_what_another_program_reads_for_the_job_gives_no_mixed_answer(stand_ins, pool, saved):
    program = job(f"np.savetxt('rate', [{saved}])", "x = float(os.popen('cat rate').read())")
    [trial] = trials(stand_ins, program)
    trial._replace(endings=trial.endings[1:]).refusals()


def test_a_variable_of_the_environment_that_a_step_has_kept_gives_no_mixed_answer(stand_ins, pool):
    """KN47. The pool cannot see such a read outside the steps."""
    kept = "for step in team.once(): team.state['x'] = int(os.environ['SLURM_RESTART_COUNT'])"
    [trial] = trials(stand_ins, adding(kept, "", "team.state['x']"))
    assert trial.refusals() == []


@pytest.mark.parametrize("block", ["with team.repeatable()", "if True"], ids=["let", "control"])
def test_a_work_tree_that_git_describes_may_change(stand_ins, pool, block):
    program = f"""
git = "git -c user.name=a -c user.email=a@localhost -C " + home
if os.environ["SLURM_RESTART_COUNT"] == "0":
    os.system(f"mkdir {{home}}; echo 1 >{{home}}/notes; {{git}} init -q; {{git}} add .")
    assert not os.system(git + " commit -qm first")
else:
    os.system(f"echo 2 >{{home}}/notes")
{JOB_STARTS}{block}: assert not os.system(f"git -C {{home}} describe --always --dirty >&2")
"""
    refusals = trials(stand_ins, adding(program, "", "1"))[0].refusals()
    assert all("/notes" in it for it in refusals)
    assert bool(refusals) == (block == "if True")


def test_a_folder_that_steps_take_names_from_gives_no_mixed_answer(stand_ins, pool):
    program = adding(
        "os.system(f'mkdir {home} && cd {home} && touch 1 2 4')\n"
        f"{JOB_STARTS}queue = sorted(os.listdir(home))",
        "name = queue[step.number]; os.rename(f'{home}/{name}', f'{home}/9{name}')",
        "int(name)",
    )
    assert trials(stand_ins, program)[0].refusals()


def test_a_listing_that_steps_add_to_gives_no_mixed_answer(stand_ins, pool):
    listed = "os.makedirs(home, exist_ok=True); x = len(os.listdir(home))"
    trials(stand_ins, adding(listed, "np.save(f'{home}/{step.number}', 1)", "x"))[0].refusals()


OWN_OUTPUTS = {
    "folder that steps add to": adding(
        "os.makedirs(home, exist_ok=True); x = sum('csv' in it for it in os.listdir(home))",
        "np.save(f'{home}/{step.number}', 1)",
        "x",
    ),
    "pattern that steps add to": adding(
        "import glob; glob.glob(home + '-*.npy')", "np.save(f'{home}-{step.number}', 1)", "1"
    ),
    "group that the job adds to": job(
        "pass", "x = sum('rate' in it for it in pool.list(home)); pool.create(home + '/mean', 1)"
    ),
    "header of an output": adding(
        "import netCDF4\n"
        "for step in team.once(): netCDF4.Dataset(home, 'w').close()\n"
        "with netCDF4.Dataset(home) as given: x = len(given.groups)",
        "with netCDF4.Dataset(home, 'a') as nc: nc.last = step.number",
        "x",
    ),
}


@pytest.mark.open_bug("PRG7")
@pytest.mark.parametrize("case", OWN_OUTPUTS)
def test_a_job_may_look_at_what_it_later_adds_to(stand_ins, pool, case):
    assert trials(stand_ins, OWN_OUTPUTS[case])[0].refusals() == []


@pytest.mark.open_bug("PRG7")
@pytest.mark.parametrize("folder", ["home", "'.'"], ids=["listed", "control"])
def test_a_job_may_die_in_the_first_step_that_adds_to_a_listing(stand_ins, pool, folder):
    listed = "os.makedirs(home, exist_ok=True); os.listdir(home)"
    saved = f"if step.number == 1: np.save({folder} + '/out', 1); moment()"
    assert trials(stand_ins, adding(listed, saved, "1"))[0].refusals() == []


@pytest.mark.parametrize(
    ("read", "written", "change"),
    [
        ("glob.glob(home + '-in/*/')", "np.save(home + '-in/a', 1)", "os.mkdir(home + '-in/b')"),
        ("glob.glob(home + '-in/*')", "open(home + '-in/.a', 'w').close()", NEW_FILE),
        ("pool.list_groups(home)", "pool.create(name + 's', 1)", "pool.create_group(name + '2')"),
        (
            "pool.list(home)",
            "pool.create_group(name + str(step.number))",
            "pool.create(name + 's', 1)",
        ),
    ],
    ids=["folders", "hidden", "groups", "arrays"],
)
def test_a_name_that_a_listing_leaves_out_does_not_exempt_it(
    stand_ins, pool, read, written, change
):
    before = OTHER.format(change=change) + f"import glob; x = len({read})"
    [trial] = trials(stand_ins, adding(before, written, "x"))
    assert all(status for status, _, _ in trial.endings[1:])
    trial._replace(endings=trial.endings[1:]).refusals()


def test_a_file_that_only_an_earlier_loop_wrote_is_an_input(stand_ins, pool):
    made = "for step in team.once(): np.savetxt('rate', [1])\n"
    [trial] = trials(stand_ins, job("np.savetxt('rate', [2])", made + FGETC))
    trial._replace(endings=trial.endings[1:]).refusals()


def test_a_first_value_is_not_read_from_a_file_that_steps_save_to(stand_ins, pool):
    trials(stand_ins, job("pass", FGETC).replace("y += 1", "np.savetxt('rate', [2])"))[0].refusals()
