"""A restarted program gives an undisturbed run's answer, or is refused with the cause."""

import textwrap

import pytest

from jobs.restarting import JOB_STARTS, trials


def loop(before: str, body: str, after: str, head: str = "step in team.steps(3)") -> str:
    lines = "".join(f"    {line}\n" for line in body.splitlines())
    return f"{before}\nfor {head}:\n    moment()\n{lines}moment()\nresult({after})"


def adding(before: str, body: str, value: str, head: str = "step in team.steps(3)") -> str:
    """Its answer is in the state, so only `value` can make that wrong."""
    body += f"\nteam.state['sum'] = team.state.get('sum', 0) + {value}"
    return loop(before, body, "team.state['sum']", head)


ARRAYS = "u, v = (pool.create(f'{home}/{it}', 2, 'f8', dims=['x']) for it in 'uv')\n"
SWEEP = "with step.transaction(u.read(), v.write()) as (x, y):\n    y[:] = x + 1\n"
GROW = "with step.transaction(u.update()) as (y,):\n    y += 1\n"
THING = "class Thing:\n    count = 0\n    def __init__(self): self.sums = np.zeros(2)\n"
ALIAS = "total = team.state['total'] = np.zeros(2)\n"
OPENED = f"""import xarray
xarray.Dataset(dict(v=("time", [1.0])), dict(time=np.zeros(1, "M8[ns]"))).to_netcdf("given.nc")
{JOB_STARTS}import xarray
given = xarray.open_dataset("given.nc")"""
JOIN = "if step.number: {a}[0] += 1\nelse: {b} = {a}"
FILES = """import netCDF4
for n in range(4):
    with netCDF4.Dataset(f"{n}.nc", "w") as nc: nc.n = 2**n
# The job starts.
import netCDF4
"""
YEARS = (
    ALIAS
    + """seen = []
def note(): seen.append(total[0])
def run(year, a):
    {before}
    for step in team.steps(2):
        moment()
        a += 1
for year in range(3):
    run(year, total)
    {between}
result([total, seen])"""
)

# Each has what its refusal must name.
REFUSED = {
    "counter": ("`day`", adding("day = 0", "day += 1", "day")),
    "swapped arrays": ("`u`", loop(ARRAYS, SWEEP + "u, v = v, u", "u[:]")),
    "one cell": ("`a`", adding("a = np.zeros((999, 999))[::2]", "a[77, 5] += 1", "a.sum()")),
    "list": ("`seen`", loop("seen = []", "seen.append(1)", "seen")),
    "read after the loop": ("`last`", loop("last = 0", "last = step.number", "last")),
    "only a step binds it": ("`last`", loop("", "last = step.number", "last")),
    "probed": ("`n`", adding("", "try: n += 1\nexcept NameError: n = 0", "n")),
    "looked up": ("`n`", adding("n = 0", "globals()['n'] += 1", "globals()['n']")),
    "new attribute": (
        "`t.n`",
        adding(THING + "t = Thing()", "t.n = getattr(t, 'n', 0) + 1", "t.n"),
    ),
    "class attribute": ("`Thing`", adding(THING, "Thing.count += 1", "Thing.count")),
    "module": ("`model.day`", adding("import model", "model.advance()", "model.day")),
    "global": ("`n`", adding("n = 0\ndef f():\n global n\n n += 1\n return n", "", "f()")),
    "closure": ("`f`", adding("f = (lambda s: lambda: s.append(1) or len(s))([])", "", "f()")),
    "generator": ("`g`", adding("g = (2**n for n in range(9))", "", "next(g)")),
    "random generator": ("`r`", adding("r = np.random.default_rng(1)", "", "r.random()")),
    "np.random": ("`numpy.random`", adding("np.random.seed(1)", "", "np.random.rand()")),
    "random": ("`random`", adding("import random as r; r.seed(1)", "", "r.random()")),
    "file": ("`f`", adding("f = open('forcing.txt')", "", "int(f.readline())")),
    "loaded, then changed": (
        "`given`",
        adding(OPENED, "given['v'].values[0] += 1", "given['v'].values[0]"),
    ),
    "mapped file": (
        "`a`",
        adding(
            "with team.repeatable(): a = np.memmap('a', mode='w+', shape=1)", "a += 1", "int(a[0])"
        ),
    ),
    "first value": (
        "`n`",
        adding("team.state['n'] = 0; n = team.state['n']", "n = team.state['n'] = n + 1", "n"),
    ),
    "seed in a step": (
        "`numpy.random`",
        adding("", "step.number or np.random.seed(1)", "np.random.rand()"),
    ),
    "future": (
        "`ahead`",
        adding(
            "import concurrent.futures as f; e = f.ThreadPoolExecutor(); ahead = e.submit(abs, 1)",
            "now, ahead = ahead.result(), e.submit(abs, step.number + 2)",
            "now",
        ),
    ),
    "cache": (
        "`f`",
        adding(ARRAYS + "import functools; f = functools.cache(lambda: u[0])", GROW, "f()"),
    ),
    "late import": ("`model.day`", adding("", "import model; model.advance()", "model.day")),
    "query": (
        "`last`",
        adding("import pandas; last = 0", "n = pandas.eval('last + 1'); last = 5", "n"),
    ),
    "read back, and used between loops": (
        "`n`",
        loop(
            "n = team.state.get('n', 0)\nfor step in team.once(): n = team.state['n'] = 1\nm = n",
            "n = team.state['n'] = n + m",
            "n",
        ),
    ),
    "opaque": (
        "`h`",
        adding("import hashlib; h = hashlib.md5()", "h.update(b'a')", "h.digest()[0]"),
    ),
    "too large": ("`a`; make", adding("a = np.zeros(2**27 + 1)", "a[5] += 1", "a[5]")),
    "enumerate": ("`enumerate`", adding("", "", "n", "n, step in enumerate(team.steps(3))")),
    "zip": ("`zip`", adding("", "", "n", "step, n in zip(team.steps(3), [1, 2, 4])")),
    "own wrapper": (
        "`n`",
        adding(
            "def counted(steps, n=0):\n for step in steps:\n  yield (n := n + 1), step",
            "",
            "k",
            "k, step in counted(team.steps(3))",
        ),
    ),
    "round several loops": (
        "`enumerate`",
        adding(
            "def months():\n for year in range(3):\n  yield from team.once()",
            "",
            "n",
            "n, step in enumerate(months())",
        ),
    ),
    "comprehension": ("a comprehension", "result([moment() for step in team.steps(3)])"),
    "sum": ("`sum`", "result(sum(moment() or 1 for step in team.steps(3)))"),
    "first step apart": (
        "several statements",
        adding(
            "steps = team.steps(3); next(steps); team.state['sum'] = 5", "", "1", "step in steps"
        ),
    ),
    "method": (
        "`self.day`",
        """
        class Model:
            day = 0
            def run(self):
                for step in team.steps(3):
                    moment()
                    self.day += 1
                return self.day
        result(Model().run())
        """,
    ),
    "caller's variable": (
        "`seen`",
        """
        def run(call):
            for step in team.once():
                call(1)
        def main():
            seen = []
            run(seen.append)
            moment()
            result(seen)
        main()
        """,
    ),
    "state is not read back": ("`n`", adding("n = 0", "n = team.state['n'] = n + 1", "n")),
    "deep name": (
        "`a`",
        loop("a = np.zeros(1); team.state['x'] = [[[[[[a]]]]]]", "a += 1", "[a, team.state['x']]"),
    ),
    "put in by a step": (
        "`a`",
        loop(
            "a = [0]\nfor step in team.once(): team.state['a'] = a", "a[0] += 1", "team.state['a']"
        ),
    ),
    "spin-up": (
        "`total`",
        loop(
            ALIAS + "for step in team.once(): pass\nfirst = total.copy()",
            "total += 1",
            "total - first",
        ),
    ),
    "years": (
        "`total`",
        """
        sums = []
        for year in range(3):
            total = team.state["total"] = np.zeros(2)
            for step in team.steps(2):
                moment()
                total += year + 1
            sums.append(total[0])
        result(sums)
        """,
    ),
    "write after finish": (
        "`step.finish()`",
        loop(ARRAYS, "step.finish()\nmoment()\nwith team.repeatable(): v[:] = 1", "v[:]"),
    ),
    "flag after finish": ("`done`", loop("done = False", "step.finish()\ndone = True", "done")),
    "else after finish": (
        "`step.finish()`",
        """
        answer = "converged"
        for step in team.steps(3):
            step.finish()
            break
        else:
            answer = "diverged"
        moment()
        result(answer)
        """,
    ),
    "snapshot": (
        "in a snapshot",
        loop(ARRAYS + "first = pool.snapshot(home)[u.name]", GROW, "u[:] - first[:]"),
    ),
    "dataset in a step": (
        "in a snapshot or dataset",
        adding(
            ARRAYS + "import xarray; first = xarray.open_dataset(home, engine='saltpan')",
            GROW,
            "float(first['u'][0])",
        ),
    ),
    "one object for two": ("`b`", adding("a, b = [0], [0]", JOIN.format(a="a", b="b"), "b[0]")),
    "one object in a dict": (
        "`d`",
        adding("d = {'a': [0], 'b': [0]}", JOIN.format(a="d['a']", b="d['b']"), "d['b'][0]"),
    ),
    "two objects for one": (
        "`a`",
        adding("a = b = np.zeros(1)", "a += step.number\nb = b.copy()", "b[0]"),
    ),
    "map over years": (
        "`total`",
        """
        total = team.state["total"] = np.zeros(1)
        def run(year):
            for step in team.steps(2):
                moment()
                total[:] += 1
            return total[0]
        result(list(map(run, range(3))))
        """,
    ),
    "function between loops": ("`total`", YEARS.format(before="", between="note()")),
    "start of the next call": ("`total`", YEARS.format(before="seen.append(a[0])", between="")),
    "attribute of an array": ("`u`", adding(ARRAYS + "u.day = 0", "u.day += 1", "u.day")),
    "attribute of the pool": ("`pool`", adding("pool.day = 0", "pool.day += 1", "pool.day")),
    **{
        f"generator {name}": (
            "`total`",
            ALIAS
            + "def starts():\n for year in range(2): yield total.copy()\n"
            + f"{head}:\n for step in team.steps(2): moment(); total += first + 1\nresult(total)",
        )
        for name, head in [
            ("called", "for first in starts()"),
            ("named", "g = starts()\nfor first in g"),
        ]
    },
    "end of a context": (
        "`total`",
        loop(
            ALIAS + "import contextlib; seen = []\n"
            "@contextlib.contextmanager\ndef phase():\n yield\n seen.append(total[0])\n"
            "with phase():\n for step in team.once(): total += 1",
            "total += 1",
            "seen",
        ),
    ),
    "attribute of the team": ("`team.day`", adding("team.day = 0", "team.day += 1", "team.day")),
    "netCDF handle": (
        "`nc`",
        adding(
            FILES + "nc = netCDF4.Dataset('0.nc')",
            "n = nc.n\nnc = netCDF4.Dataset(f'{step.number + 1}.nc')",
            "n",
        ),
    ),
    "Zarr in memory": (
        "`z`",
        loop("import zarr; z = zarr.zeros(3)", "z[step.number] = 1", "z[:]"),
    ),
    "netCDF in memory": (
        "`v`",
        loop(
            "import netCDF4; nc = netCDF4.Dataset('m', 'w', diskless=True)\n"
            "nc.createDimension('t', 3); v = nc.createVariable('v', 'f8', 't')",
            "v[step.number] = 1",
            "v[:]",
        ),
    ),
    "key that goes": (
        "'x' with `in`",
        loop(
            "for step in team.once(): team.state['x'] = 1\nhad = 'x' in team.state",
            "team.state.pop('x', 0)",
            "had",
        ),
    ),
    "count of keys": (
        "key names",
        adding("for step in team.once(): team.state['x'] = 1\nn = len(team.state)", "", "n"),
    ),
}
UNFORESEEN = ["deep name", "late import", "snapshot", "Zarr made anew"]
UNFORESEEN += ["files removed one by one", "folder that others fill", "file moved aside"]

# An undisturbed run cannot know that a restart will take another way.
OTHER_LOOPS = {
    "set-up by name": adding(
        "new = home not in pool.list_groups()\n"
        + ARRAYS
        + "if new:\n for step in team.once(): pass",
        "",
        "1",
    ),
    "set-up by key": adding(
        "if 'dt' not in team.state:\n for step in team.once(): team.state['dt'] = 1", "", "1"
    ),
    "same length": adding(
        "if not team.state.get('dt'):\n for step in team.steps(3): team.state['dt'] = 1", "", "1"
    ),
    "shrinking": adding("", "", "1", "step in team.steps(4 - team.state.get('sum', 0))"),
    "years that are left": """
        for year in [it for it in range(3) if it not in team.state]:
            for step in team.once():
                moment()
                team.state[year] = 1
        result(sorted(team.state))
        """,
    "years in a while": """
        left = [it for it in range(4) if it not in team.state]
        while left:
            year = left.pop()
            for step in team.once():
                moment()
                team.state[year] = 1
        result(sorted(team.state))
        """,
    **{
        f"years left to {name}": "def run(year):\n"
        " for step in team.once(): moment(); team.state[year] = 1\n"
        f"left = [it for it in range(4) if it not in team.state]\n{driver}\n"
        "result(sorted(team.state))"
        for name, driver in [
            ("map", "list(map(run, left))"),
            ("pop", "while left: run(left.pop())"),
        ]
    },
    "settings that are left": """
        for run in [{"rate": it / 2} for it in range(3) if it / 2 not in team.state]:
            for step in team.once():
                moment()
                team.state[run["rate"]] = 1
        result(sorted(team.state))
        """,
    "output named by a listing": loop(
        ARRAYS + "u = pool.create(f'{home}/{sum(home in it for it in pool.list())}', 1)",
        GROW,
        "u[0]",
    ),
    "early exit": """
        if "began" not in team.state:
            for step in team.steps(3):
                moment()
                team.state["began"] = step.number
        result(team.state["began"])
        """,
}

CARRIED_ON = {
    "control": loop(ARRAYS, GROW, "u[:]"),
    "temporaries": adding("i = t = 7", "t = time.time()\nfor i in range(3): pass", "1"),
    "set in a transaction": adding(ARRAYS + "top = 0", GROW + "    top = y.max()", "top"),
    "clock before the loop": loop("t = time.time()", "assert time.time() >= t", "1"),
    "declared timer": adding(
        THING + "t, busy = Thing(), 0; team.transient('busy', 't.sums')",
        "busy += time.time(); t.sums[:] = step.number",
        "t.sums[0]",
    ),
    "replaced in the state": adding("one = team.state['sum'] = np.ones(1)", "", "one"),
    "netCDF input": adding(OPENED, "", "float(given['v'].values[0] + given.isel(time=0)['v'])"),
    "all declared": adding("team.declare_restartable(); calls = []", "calls.append(1)", "1"),
    "constants": adding(
        "import logging, pathlib, re, threading\n"
        "with team.repeatable(): log = open('log', 'a')\n"
        "c = [logging.getLogger(), pathlib.Path('a'), re.compile('a'), threading.Lock(),"
        " {'a', 'b'}, np.ma.masked_less([1.0, 2], 2), np.datetime64(1, 's'),"
        " log, np.add]",
        "print(c, str(c[1]), c[5].filled(), file=c[7])",
        "1",
    ),
    "large and read-only": adding("a = np.zeros(2**27 + 1); a.flags.writeable = False", "", "a[5]"),
    "progress bar": adding("from tqdm import tqdm", "", "1", "step in tqdm(team.steps(3))"),
    "next": "steps = team.steps(3)\nwhile step := next(steps, None): moment()\nresult(1)",
    "chain": adding(
        "from itertools import chain", "", "1", "step in chain(team.once(), team.steps(2))"
    ),
    "while": """
        year = 0
        while (year := year + 1) < 3:
            started = time.time()
            for step in team.steps(2):
                moment()
                team.state[year] = time.time() >= started
        result(team.state)
        """,
    "late import": adding("", "import model", "model.day"),
    "sparse matrix": adding(
        "from scipy.sparse import csr_matrix; m = csr_matrix(np.eye(3)); m = m @ m",
        "",
        "m.has_canonical_format",
    ),
    "read back": loop("n = team.state.get('n', 0)", "n = team.state['n'] = n + 1", "n"),
    "read back as a copy": loop(
        "a = np.array(team.state.get('a', [0]))", "a += 1; team.state['a'] = a", "a"
    ),
    "names for the state": loop(
        THING
        + ALIAS
        + "t = team.state['t'] = Thing()\n"
        + "sums, half, both = t.sums, total[1:], [total]",
        "sums += 1; half += 1; both[0] += 1; t.count += 1",
        "[total, half, sums, t.count, team.state['t'].sums]",
    ),
    "classes in the state": loop(
        "import array, dataclasses, xarray\n"
        "@dataclasses.dataclass(slots=True)\nclass Slots: n: int = 0\n"
        "@dataclasses.dataclass(frozen=True)\nclass Frozen: sums: list\n"
        "class Model:\n    n = 0\n    def __call__(self): return self.n\n"
        "a, b, c, d, e, f = team.state['all'] = [xarray.DataArray([0]), xarray.Dataset({'t': 0}),"
        " Slots(), Frozen([]), Model(), array.array('d')]",
        "a += 1; b += 1; c.n += 1; d.sums.append(1); e.n += 1; f.append(1)",
        "[(int(a[0]), int(b.t), c, d, e(), f)"
        " for a, b, c, d, e, f in [(a, b, c, d, e, f), team.state['all']]]",
    ),
    "one name in two loops": loop(
        ALIAS + "def add(): total[:] += 1\nfor step in team.steps(2): add()", "add()", "total"
    ),
    "a function for each year": YEARS.format(before="", between=""),
    "calls between the years": YEARS.format(before="n = abs(year)", between="seen.append(year)"),
    "calls between two loops": loop(
        ALIAS + "def add(): total[:] += 1\nfor step in team.steps(2): add()\ntime.sleep(0)",
        "add()",
        "total",
    ),
    "a method for each year": """
        class Model:
            def __init__(self):
                self.team, self.days = team, 2
                self.total = team.state["total"] = np.zeros(1)
            def run(self, year):
                for step in self.team.steps(self.days):
                    moment()
                    self.total += year
        def main():
            model = Model()
            for year in range(3):
                model.run(year)
            result(model.total)
        main()
        """,
    "map": "def run(year):\n for step in team.steps(2): moment(); team.state[year] = 1\n"
    "list(map(run, range(2)))\nresult(team.state)",
    "views": adding(
        "a = np.ones(4); b, c = a[1:], [a]", "d = a[step.number :]", "b[0] + c[0] + d[0]"
    ),
    "read back, at first a view": loop(
        "points = np.ones(4); c = team.state.get('c', points[:2])",
        "c = team.state['c'] = c + points[2:]",
        "c",
    ),
    "members in the state": """
        members = team.state["members"] = [{"days": 0}, {"days": 0}]
        for settings in [{"rate": 1}, {"rate": 2}]:
            for step in team.steps(2):
                moment()
                members[step.number]["days"] += settings["rate"]
        result(members)
        """,
    **{
        f"start time by {name}": "import functools\ndef run(n, started):\n"
        " for step in team.steps(2): moment(); team.state[n] = time.time() > started\n"
        f"{call}\nresult(team.state)"
        for name, call in [
            ("while", "n = 0\nwhile (n := n + 1) < 3: run(n, time.time())"),
            ("table", "{'a': run}['a'](0, time.time())"),
            ("partial", "go = functools.partial(run, 0, time.time()); go()"),
        ]
    },
    "netCDF inputs with no path": adding(
        "import netCDF4\nwith netCDF4.Dataset('f.nc', 'w', format='NETCDF3_CLASSIC') as d:\n"
        " d.createDimension('t'); d.createVariable('v', 'f8', 't')[:] = [1]\n"
        f"{JOB_STARTS}import netCDF4\n"
        "given = [netCDF4.MFDataset(['f.nc']), netCDF4.Dataset('f.nc'),"
        " netCDF4.Dataset('m', memory=open('f.nc', 'rb').read())]; os.chdir('/')",
        "",
        "sum(it['v'][0] for it in given)",
    ),
    "status and settings": """
        for year in range(2):
            with team.repeatable():
                np.save("settings", year), np.save("status", 0)
            for step in team.steps(2):
                moment()
                np.save("status", np.load("settings.npy"))
        result(1)
        """,
    "stamp": adding(
        ARRAYS + "with team.repeatable(): u.attrs['at'] = time.time()\nu.attrs['at']", "", "1"
    ),
    "constant on the team": adding("team.rate = 2", "", "team.rate"),
    "handles of inputs": adding(
        FILES + "import zarr; nc, z = netCDF4.Dataset('1.nc'), zarr.ones(3)", "", "nc.n + z[0]"
    ),
    "file made in a step": loop(
        "for step in team.once(): open('rows', 'w').close()",
        "with open('rows', 'a') as f: f.write('row')",
        "open('rows').read()",
    ),
    "print after finish": adding("", "", "1").replace(
        "\nmoment", "\n    if step.number:\n        step.finish(); print(end=str()); break\nmoment"
    ),
    "finish in a function": """
        def stop(step):
            step.finish()
        def run():
            for step in team.steps(3):
                moment()
                team.state["n"] = step.number
                if step.number:
                    stop(step)
                    return
        for _ in range(2):
            run()
        moment()
        result(team.state["n"])
        """,
    "snapshot of an input": adding(
        ARRAYS + "given = pool.snapshot(home)[v.name]", GROW, "given[0]"
    ),
    "snapshot in a step": adding(
        ARRAYS + "pool.snapshot(home)", GROW, "pool.snapshot(home)[u.name][0]"
    ),
    "snapshot at the end": loop(ARRAYS, GROW, "pool.snapshot(home)[u.name][:]"),
    "dataset of an input": adding(
        ARRAYS + "import xarray; given = xarray.open_dataset(home, engine='saltpan')",
        GROW,
        "float(given['v'].isel(x=0))",
    ),
}


@pytest.mark.parametrize("case", REFUSED)
def test_what_a_restart_would_lose_is_named_in_a_warning_and_refused(stand_ins, pool, case):
    named, program = REFUSED[case]
    [trial] = trials(stand_ins, program)
    refusals = trial.refusals()
    assert refusals
    assert all(named in refusal for refusal in refusals), refusals
    assert named in trial.warnings or case in UNFORESEEN


@pytest.mark.parametrize("case", OTHER_LOOPS)
def test_a_restart_must_enter_the_same_loops(stand_ins, pool, case):
    refusals = trials(stand_ins, OTHER_LOOPS[case])[0].refusals()
    assert refusals
    assert all("each time" in refusal for refusal in refusals), refusals


@pytest.mark.parametrize("case", CARRIED_ON)
def test_a_program_that_loses_nothing_is_carried_on_from_every_step(stand_ins, pool, case):
    [trial] = trials(stand_ins, CARRIED_ON[case])
    assert trial.refusals() == []
    assert "cannot be restarted" not in trial.warnings


@pytest.mark.parametrize(
    ("key", "then"),
    [("day", ""), ("day", "moment()"), ("other", "")],
    ids=["changed", "uncommitted", "control"],
)
def test_an_attribute_that_steps_keep_up_to_date_is_not_read_again(stand_ins, pool, key, then):
    body = f"with team.repeatable(): u.attrs[{key!r}] = step.number + 1\n{then}"
    program = adding(ARRAYS + "first = u.attrs.get('day', 0)", body, "first")
    assert bool(trials(stand_ins, program)[0].refusals()) == (key == "day")


@pytest.mark.parametrize("first", ["pool.snapshot(v.name)", ""], ids=["two", "control"])
def test_a_snapshot_is_judged_by_its_own_place(stand_ins, pool, first):
    set_up = f"{ARRAYS}{first}\nfor step in team.once():\n{textwrap.indent(GROW, ' ')}"
    program = adding(set_up + "fixed = pool.snapshot(u.name)[u.name]", "", "fixed[0]")
    assert trials(stand_ins, program)[0].refusals() == []


@pytest.mark.parametrize("years", [2, 1], ids=["two", "control"])
def test_a_name_for_the_state_may_serve_a_function_for_each_year(stand_ins, pool, years):
    program = f"""
        total = team.state["total"] = np.zeros(1)
        def run_year(total):
            for step in team.steps(2):
                moment()
                total += 1
        for year in range({years}):
            run_year(total)
        result(total)
    """
    assert trials(stand_ins, program)[0].refusals() == []


@pytest.mark.open_bug("RUN7")
@pytest.mark.parametrize(
    "calls",
    ["list(map(run_year, range(2)))", "for year in range(2): run_year(year)"],
    ids=["map", "control"],
)
def test_a_name_for_the_state_may_serve_a_function_that_map_calls(stand_ins, pool, calls):
    program = f"""
        total = team.state["total"] = np.zeros(1)
        def run_year(year):
            for step in team.steps(2):
                moment()
                total[0] += 1
        {calls}
        result(total)
    """
    assert trials(stand_ins, program)[0].refusals() == []


@pytest.mark.parametrize("saved", ["1 + requeues", "1"], ids=["edited", "control"])
def test_a_file_that_is_edited_before_a_restart_gives_no_mixed_answer(stand_ins, pool, saved):
    edit = (
        f"requeues = int(os.environ['SLURM_RESTART_COUNT']); os.system(f'echo {{{saved}}} >rate')"
    )
    program = adding(f"{edit}\n{JOB_STARTS}rate = np.loadtxt('rate')", "", "rate")
    [trial] = trials(stand_ins, program)
    assert trial.refusals() == [] or saved != "1"
