"""What the check of variables cannot see into counts as changed, unless it can hold no result."""

import pytest

from jobs.restarting import trials
from jobs.test_variables import adding

THREADS = "import concurrent.futures as f, multiprocessing.pool as p\n"
SQLITE = "import sqlite3; db = sqlite3.connect(':memory:'); db.execute('create table t(v)')\n"
AXES = "from matplotlib.figure import Figure; x = Figure().subplots()\n"
NETCDF = "import netCDF4; x = netCDF4.Dataset('m', 'w', diskless=True)\n"
LOCKED = "x = np.zeros({}); x.flags.writeable = False"
UNLOCKING = "x.flags.writeable = True; x[5] += 1; x.flags.writeable = False"
WINDOW = "from mpi4py import MPI; w = MPI.Win.Allocate_shared(8, 8, comm=MPI.COMM_SELF)\n"
WINDOW += "w.tomemory()[:] = bytes(8)\n"

# Steps pass something on in `x`.
REFUSED = {
    # SCI7.
    "map": adding(THREADS + "x = f.ThreadPoolExecutor().map(abs, range(9))", "", "next(x)"),
    "imap": adding(THREADS + "x = p.ThreadPool(1).imap(abs, range(9))", "", "next(x)"),
    "as_completed": adding(
        THREADS + "e = f.ThreadPoolExecutor(1)\n"
        "x = f.as_completed([e.submit(abs, 1) for _ in range(3)]); e.shutdown()",
        "",
        "len([*zip([0], x)]) + (step.number == 2 and len([*x]))",
    ),
    "apply_async": adding(
        THREADS + "e = p.ThreadPool(1); x = e.apply_async(abs, [1])",
        "n, x = x.get(), e.apply_async(abs, [step.number + 2])",
        "n",
    ),
    "bar": adding("from tqdm import tqdm; x = iter(tqdm(range(9)))", "", "next(x)"),
    "bar of an iterator": adding(
        "from tqdm import tqdm; x = tqdm(iter(range(9)))", "", "next(iter(x))"
    ),
    "cursor": adding(SQLITE + "x = db.execute('values (1), (2), (4), (8)')", "", "next(x)[0]"),
    # TRY1.
    "solver": adding(
        "from scipy.integrate import ode\n"
        "x = ode(lambda t, y: -y).set_integrator('dopri5').set_initial_value([1.0])",
        "x.integrate(x.t + 1)",
        "x.t",
    ),
    "like a future": adding(
        "class Run:\n n = 0\n def add_done_callback(self): pass\nx = [Run()]",
        "x[0].n += 1",
        "x[0].n",
    ),
    # SCI5.
    "table": adding(SQLITE + "x = db", "x.execute('insert into t values (1)')", "x.total_changes"),
    "curves": adding(AXES, "x.plot([1])", "len(x.lines)"),
    # TRY15.
    "limits": adding(
        AXES + "x = x.imshow([[0]], vmax=1)", "x.set_clim(0, x.norm.vmax + 1)", "x.norm.vmax"
    ),
    "points": adding(
        AXES + "[x] = x.plot([])", "x.set_ydata([*x.get_ydata(), 1])", "len(x.get_ydata())"
    ),
    "shared array": adding(
        WINDOW + "x = np.ndarray(1, 'f8', w.tomemory()); del w", "x += 1", "x[0]"
    ),
    "window": adding(WINDOW + "x = w", "x.tomemory()[0] += 1", "x.tomemory()[0]"),
    "event": adding("import threading; x = threading.Event()", "n = x.is_set(); x.set()", "n"),
    # SCI6.
    "locked": adding(LOCKED.format(2**16), UNLOCKING, "x[5]"),
    "attribute": adding(NETCDF + "x.n = 0", "x.n += 1", "x.n"),
    "subgroup": adding(NETCDF + "x.createGroup('g').n = 0", "x['g'].n += 1", "x['g'].n"),
}

CARRIED_ON = {
    "bars": adding(
        "from tqdm import tqdm; bar, count = tqdm(team.steps(3)), tqdm(total=3)",
        "bar.set_description(str(step.number)); count.update()",
        "1",
        "step in bar",
    ),
    "logging": adding(
        "import logging; log, to = logging.getLogger('a'), logging.StreamHandler()\n"
        "log.addHandler(to); log = logging.LoggerAdapter(log, {})",
        "log.warning('a'); to.flush()",
        "1",
    ),
    "MPI": adding(
        WINDOW + "comm = MPI.COMM_SELF.Create_cart([1]); status, op = MPI.Status(), MPI.SUM\n"
        "table = np.ndarray(1, 'f8', w.tomemory())",
        "n = comm.sendrecv(1, 0, status=status); w.Fence()",
        "comm.allreduce(n, op) + table[0]",
    ),
    "threads": adding(
        THREADS + "e, many = f.ThreadPoolExecutor(), p.ThreadPool(1); one = e.submit(abs, 1)",
        "",
        "sum(e.map(abs, [1])) + sum(many.imap(abs, [1])) + one.result()",
    ),
    "queries": adding(
        SQLITE + "db.execute('insert into t values (2)'); cursor = db.cursor()",
        "",
        "cursor.execute('select v from t').fetchone()[0]",
    ),
    "figure for the end": adding(AXES, "", "1") + "\nx.plot([1])",
    "a figure in each step": adding(
        "import io, matplotlib as m, matplotlib.figure\n"
        "colours, norm = m.colormaps['gray'], m.colors.Normalize(0, 1)\n"
        "ticks = m.ticker.MaxNLocator(3)",
        "x = m.figure.Figure(dpi=9).subplots(); x.imshow([[0]], colours, norm)\n"
        "x.xaxis.set_major_locator(ticks); x.figure.savefig(io.BytesIO())",
        "1",
    ),
    # TRY5.
    "in place": adding(
        "from mpi4py.MPI import COMM_SELF, IN_PLACE",
        "COMM_SELF.Allreduce(IN_PLACE, np.ones(1))",
        "1",
    ),
    "listener": adding(
        "import logging, logging.handlers as h, queue; log = logging.getLogger('a')\n"
        "held = h.MemoryHandler(99); ear = h.QueueListener(queue.Queue(), held)\n"
        "log.addHandler(h.QueueHandler(ear.queue)); log.addHandler(held); ear.start()",
        "log.warning('a')",
        "1",
    )
    + "\near.stop(); held.close()",
    "colour bar": adding(
        "import matplotlib as m, matplotlib.figure\n"
        "colours = m.cm.ScalarMappable(m.colors.Normalize(0, 1))",
        "x = m.figure.Figure().subplots(); x.figure.colorbar(colours, ax=x)",
        "1",
    ),
    "semaphore": adding(
        "import asyncio; loop, limit = asyncio.new_event_loop(), asyncio.Semaphore(1)\n"
        "async def get():\n async with limit: await asyncio.sleep(0)\n"
        "async def both(): await asyncio.gather(get(), get())",
        "loop.run_until_complete(both())",
        "1",
    ),
    "compiled": adding("import numba; twice = numba.njit(lambda n: 2 * n)", "", "twice(1)"),
    "locked": adding(LOCKED.format(2**16), "", "x[5]"),
    # SCI4. Each trial restarts twice.
    "late imports that share": adding(
        "with team.repeatable():\n open('grid.py', 'w').write('D = [1]')\n"
        " open('heat.py', 'w').write('from grid import D')",
        "import heat",
        "heat.D[0]",
    ),
}


@pytest.mark.parametrize("case", REFUSED)
def test_what_may_hold_a_result_is_named_in_a_warning_and_refused(stand_ins, pool, case):
    [trial] = trials(stand_ins, REFUSED[case])
    refusals = trial.refusals()
    assert refusals
    assert all("`x`" in it and "team.transient" in it for it in refusals), refusals
    assert "`x`" in trial.warnings


@pytest.mark.parametrize("case", CARRIED_ON)
def test_what_holds_no_result_is_carried_on(stand_ins, pool, case):
    [trial] = trials(stand_ins, CARRIED_ON[case])
    assert trial.refusals() == []
    assert "cannot be restarted" not in trial.warnings


@pytest.mark.open_bug("SCI6", raises=AssertionError)
def test_a_very_large_array_that_steps_unlock_is_refused(stand_ins, pool):
    assert trials(stand_ins, adding(LOCKED.format(2**25 + 1), UNLOCKING, "x[5]"))[0].refusals()
