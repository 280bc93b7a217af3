"""`save_every`: the job's next step sees an unsaved one, and nobody else does."""

import signal
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import saltpan
from jobs.launching import failure, launched, python, report, restartable
from jobs.test_rolling_restart import NODES, restart_in_turn
from saltpan.housekeeping import back_up
from standins import wait_until

MIXING = [sys.executable, Path(__file__).with_name("mixing.py")]
# Each step adds 1 to all of a rank's rows, through a neighbour's. Step 4 waits for a file.
COUNTING = """
    u = pool.create("u", (team.size, 300_000), "i4")
    for step in team.steps(8, save_every=3):
        theirs = (team.rank + 1) % team.size
        with step.transaction(u.read(np.s_[theirs]), u.write(np.s_[team.rank])) as (x, y):
            y[:] = x + 1
        team.state["done"] = team.state.get("done", 0) + 1
        assert team.state["done"] == step.number + 1
        step.log(f"{step.number} {team.rank}")
        team.barrier()
        if team.rank == 0:
            print(step.number, step.saves, flush=True)
        if step.number == 4:
            wait_for(sys.argv[1])
"""
ASKING = """
import saltpan
from saltpan import _dataset

pool = saltpan.connect()

def append(batch):
    with pool.transaction(pool.open("d/a").append(1), batch=batch) as (row,):
        row[:] = 1

def lengths(batch):
    a, found = pool.open("d/a"), set()
    def in_step(declared):
        with pool.transaction(declared, batch=batch) as (x,):
            return len(x)
    for ask in [
        lambda: len(a),
        lambda: len(a[:]),
        lambda: in_step(a.read()),
        lambda: len(pool.snapshot("d")["d/a"]),
        lambda: len(pool.snapshot("d")["d/a"][:]),
        lambda: _dataset.read(pool.snapshot("d"), "d").variables[0].shape[0],
    ]:
        try:
            found.add(ask())
        except saltpan.NotRepeatable:
            found.add(None)
    return found

def saved_length():
    with saltpan.repeatable():
        return len(pool.open("d/a"))
"""


def hear_steps(job, count):
    return [job.hear() for _ in range(count)]


@pytest.mark.parametrize(
    ("ranks", "seed", "every"), [(1, 0, 4), (4, 1, 5), (5, 2, 100), (6, 3, "20ms"), (3, 4, 1)]
)
def test_random_steps_give_what_numpy_gives(stand_ins, pool, ranks, seed, every):
    with launched(stand_ins, ranks, [*MIXING, seed, 24, every]) as job:
        job.finish()


def test_a_program_with_no_launcher_has_unsaved_steps_too(stand_ins, pool):
    code = """
        team, a = saltpan.team(), pool.create("a", 3, "i8")
        for loop in range(2):
            saves = []
            for step in team.steps(5, save_every=2):
                with step.transaction(a.update()) as (y,):
                    y += 1
                saves.append(step.saves)
            assert saves == [False, True, False, True, True]
    """
    stand_ins.run(0, code)
    assert pool.open("a")[:].tolist() == [10] * 3


def test_outsiders_see_only_saves_and_their_writes_wait_for_one(stand_ins, pool, tmp_path):
    with launched(stand_ins, 3, [*python(COUNTING), tmp_path / "go"], "--name", "seen") as job:
        assert hear_steps(job, 5) == ["0 False", "1 False", "2 True", "3 False", "4 False"]
        u = pool.open("u")
        assert (u[:] == 3).all()
        with pytest.raises(saltpan.Unavailable), pool.transaction(u.write(np.s_[0]), timeout=0.2):
            pass
        assert stand_ins.command("job", "seen", "--log").stdout.count("\n") == 9
        seen = []

        def update():
            with u.update(np.s_[0, :1]) as y:
                seen.append(int(y[0]))

        outsider = threading.Thread(target=update)
        outsider.start()
        wait_until(lambda: "waits" in stand_ins.command("locks").stdout, "the update to wait")
        (tmp_path / "go").touch()
        job.finish()
        outsider.join()
    assert seen == [6]
    assert (u[:] == 8).all()
    lines = stand_ins.command("job", "seen", "--log").stdout.splitlines()
    assert lines == [f"{step} {rank}" for step in range(8) for rank in range(3)]


def test_unsaved_steps_reach_no_flash_and_no_log(start_pool):
    code = """
        u = pool.create("u", (team.size + 2, 1 << 18), "f4")
        own, seen = np.s_[team.rank + 1], np.s_[team.rank : team.rank + 3]
        for step in team.steps(41, save_every=100):
            if step.number in (2, 39):
                team.barrier()
                if team.rank == 0:
                    print(step.number, flush=True)
                    wait_for(f"{sys.argv[1]}/{step.number}")
                team.barrier()
            with step.transaction(u.read(seen), u.write(own)) as (x, y):
                y[:] = x.sum(axis=0) / 3 + np.random.default_rng(step.number).random(1 << 18)
    """
    stand_ins, counts = start_pool(3), []
    with launched(stand_ins, 3, [*python(code), stand_ins.dir]) as job:
        for _ in range(2):
            number = job.hear()
            counts.append([stand_ins.total(it) for it in ("extents_placed", "commits")])
            (stand_ins.dir / number).touch()
        job.finish()
    assert counts[0] == counts[1]
    assert stand_ins.total("commits") > counts[1][1] > 0
    assert stand_ins.total("unsaved_evicted_bytes") == 0


def test_steps_that_do_not_fit_in_memory_spill(start_pool):
    code = """
        u = pool.create("u", (2, 40, 1 << 20), "u4")
        def ramp(level):
            return np.arange(1 << 20, dtype="u4") * np.uint32(2654435761) + np.uint32(level)
        for step in team.steps(3, save_every=3):
            with step.transaction(u.read(1 - team.rank), u.write(team.rank)) as (x, y):
                for level in range(40):
                    y[level] = x[level] + ramp(level)
        assert all((u[team.rank, level] == 3 * ramp(level)).all() for level in range(40))
    """
    with launched(start_pool(3), 2, python(code)) as job:
        job.finish()


def test_the_jobs_own_reads_and_writes_outside_a_step_raise(stand_ins, pool):
    code = """
        a = pool.create("a", 8, "i8")
        def raises(call):
            try:
                call()
            except saltpan.NotRepeatable as error:
                return "not saved yet" in str(error)
        for step in team.steps(3, save_every=3):
            with step.transaction(a.write(np.s_[team.rank : team.rank + 1])) as (y,):
                y[:] = step.number + 1
            assert not a[2:].any()
            if step.number > 0:
                assert raises(lambda: a[1 - team.rank]) and raises(lambda: a.vindex[[0, 1]])
                with team.repeatable():
                    assert raises(lambda: a.__setitem__(0, 7))
        assert a[:2].tolist() == [3, 3]
    """
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()


def test_nothing_calls_an_unsaved_part_committed(stand_ins, pool):
    code = """
        a = pool.create("a", 8, "i8")
        for step in team.steps(2, save_every=2):
            part = step.transaction(a.write())
            with part:
                pass
            for name in part.id, step.batch:
                try:
                    sys.exit(f"{name} is {pool.outcome(name)}")
                except ValueError:
                    assert part.committed_version is None
    """
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()


def test_finish_saves_with_the_appends_in_the_order_of_their_steps(stand_ins, pool):
    code = """
        a, rows = pool.create("a", team.size, "i8"), pool.create("rows", 0, "i8")
        for step in team.steps(100, save_every="1h"):
            with step.transaction(a.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += 1
            with step.transaction(rows.append(1)) as (row,):
                row[:] = step.number
            with team.repeatable():
                assert len(rows) == 0 and not step.saves
            if (team.rank, step.number) == (1, 3):
                step.finish()
    """
    with restartable(stand_ins, 3, python(code), "--name", "finished") as job:
        job.finish()
    assert pool.open("a")[:].tolist() == [4] * 3
    assert pool.open("rows")[:].tolist() == sorted([0, 1, 2, 3] * 3)
    assert report(stand_ins, "finished")["steps"] == 4


def test_leaving_the_loop_loses_the_steps_since_the_last_save(stand_ins, pool):
    code = """
        a = pool.create("a", team.size, "i8")
        for step in team.steps(9, save_every=3):
            with step.transaction(a.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += 1
            if step.number == 4:
                break
    """
    with launched(stand_ins, 2, python(code)) as job:
        assert failure(job)[0] == 1
    with pool.open("a").update() as y:
        assert y.tolist() == [3, 3]


def test_a_view_keeps_its_step_and_a_worker_adds_parts(stand_ins, pool):
    code = """
        import multiprocessing
        u, views = pool.create("u", (team.size, 1 << 20), "i4"), []
        def work(batch, value):
            own = saltpan.connect()
            with own.transaction(own.open("u").write(np.s_[team.rank]), batch=batch) as (y,):
                y[:] = value
        for step in team.steps(5, save_every=4):
            with step.transaction(u.read()) as (x,):
                views.append(x)
            worker = multiprocessing.Process(target=work, args=(step.batch, step.number + 1))
            worker.start()
            worker.join()
        assert all((x == number).all() for number, x in enumerate(views))
        team.barrier()
    """
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()
    assert (pool.open("u")[:] == 5).all()


def test_every_way_to_read_and_write_meets_the_unsaved_steps(stand_ins, pool):
    code = """
        import pickle
        u = pool.create("u", (3000, 40), "i4")
        big = pool.create("big", (team.size, 1 << 22), "u1", fill_value=9)
        for step in team.steps(4, save_every=4):
            n = step.number
            with step.transaction(*(u.read(np.s_[:, k]) for k in range(40))) as columns:
                assert all((column == n).all() for column in columns)
            with step.transaction(big.read(1 - team.rank), big.update(team.rank)) as (x, y):
                assert (x[::5000] == 9 + n).all() and x.sum() == 9 * x.size + n * len(x[::5000])
                y[::5000] += 1
                if os.fork() == 0:
                    os._exit(int(x[5000] != 9 + n or y[5000] != 10 + n))
                assert os.wait()[1] == 0
                assert pickle.loads(pickle.dumps(x))[0] == 9 + n
            with step.transaction(u.write(np.s_[:, team.rank :: 2])) as (y,):
                y[:] = n + 1
        assert (u[:] == 4).all() and big[:].sum() == 9 * big.size + 4 * big[:, ::5000].size
    """
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()


def test_parts_take_turns_with_no_log_entry_too(stand_ins, pool):
    code = """
        a = pool.create("a", 8, "i8")
        def raises(error, *ranges):
            try:
                with step.transaction(*ranges, timeout=0.1):
                    return False
            except error:
                return True
        for step in team.steps(3, save_every=3):
            if team.rank == 0:
                with step.transaction(a.update(np.s_[:4])) as (y,):
                    y += 1
                with step.transaction(a.update(np.s_[:4])):
                    assert raises(saltpan.Deadlock, a.update(np.s_[:4]))
                    team.barrier()
                    team.barrier()
                assert raises(ValueError, a.update(np.s_[:4]), a.update(np.s_[:4]))
            else:
                team.barrier()
                assert raises(saltpan.Unavailable, a.write(np.s_[3:]))
                team.barrier()
    """
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()
    assert pool.open("a")[:].tolist() == [3] * 4 + [0] * 4


def test_a_part_of_an_ended_step_or_on_a_node_with_no_rank_is_refused(stand_ins, pool):
    code = """
        team, a = saltpan.team(), pool.create("a", 8, "i8")
        for step in team.steps(3, save_every=3):
            print(step.batch, flush=True)
            input()
    """
    job = stand_ins.start(0, code)
    first = job.hear()
    job.tell()
    for node, batch in (0, first), (1, job.hear()):
        other = stand_ins.connect(node)
        part = other.transaction(other.open("a").write(), batch=batch)
        with pytest.raises(saltpan.NotFound, match="not open on this node"), part:
            pass
    job.tell("\n")
    job.finish()


def test_a_view_of_unsaved_steps_never_shows_older_bytes_after_a_crash(start_pool):
    code = """
        team, a = saltpan.team(), pool.create("a", 1 << 26, "u1")
        for step in team.steps(2, save_every=2):
            with step.transaction(a.read(), a.write()) as (x, y):
                y[:] = 7
        print("saved", flush=True)
        input()
        print(x[1 << 25], flush=True)
    """
    stand_ins = start_pool(5)
    job = stand_ins.start(0, code)
    job.hear()
    stand_ins.kill(0)
    stand_ins.up()
    printed, _ = job.communicate("\n")
    assert (job.returncode, printed) in [(0, "7\n"), (-signal.SIGBUS, "")]


@pytest.mark.parametrize("how", ["fork", "spawn"])
def test_a_ranks_child_does_not_read_the_last_save_in_silence(stand_ins, pool, how):
    """UNS1."""
    code = f"""
        import multiprocessing
        u = pool.create("u", 8, "i8")
        read = "__import__('saltpan').connect().open('u')[0]"
        with multiprocessing.get_context({how!r}).Pool(1) as worker:
            for step in team.steps(3, save_every=2):
                try:
                    print(worker.apply(eval, [read]))
                except saltpan.NotRepeatable:
                    print("refused")
                with step.transaction(u.update()) as (y,):
                    y += 1
    """
    with launched(stand_ins, 1, python(code)) as job:
        assert job.finish().split() == ["0", "refused", "2"]


def test_nothing_depends_in_silence_on_rows_that_are_not_saved(stand_ins, pool):
    """UNS4."""
    code = """
        a = pool.create("a", 1, "i8")
        def whole():
            with step.transaction(a.read()) as (x,):
                return len(x)
        def ask(call):
            try:
                return call()
            except saltpan.NotRepeatable:
                return None
        for step in team.steps(4, save_every=2):
            lengths = {ask(lambda: len(a)), ask(whole), ask(lambda: len(a[:]))}
            assert lengths == {None if step.number % 2 else step.number + 1} and a[0] == 0
            if team.rank == 1:
                with step.transaction(a.append(1)) as (row,):
                    row[:] = 1
        assert len(a) == 5
    """
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()


def test_nor_on_rows_that_a_worker_has_appended(stand_ins, pool):
    """UNS6."""
    code = """
        import multiprocessing
        a = pool.create("a", 1, "i8")
        def append(batch):
            with pool.transaction(a.append(1), batch=batch) as (row,):
                row[:] = 1
        for step in team.steps(2, save_every=2):
            try:
                assert len(a) == step.number + 1, "a stale length"
            except saltpan.NotRepeatable:
                pass
            worker = multiprocessing.get_context("fork").Process(target=append, args=[step.batch])
            worker.start()
            worker.join()
            assert worker.exitcode == 0
    """
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()


@pytest.mark.parametrize("every", [1, 10], ids=["control", "unsaved"])
def test_clones_restores_and_diffs_do_not_take_the_last_save(stand_ins, pool, every):
    """SHA9. None of them loads the bytes that it uses."""
    code = f"""
        from saltpan.housekeeping import diff, restore_snapshot
        u = pool.open("u")
        def restored():
            pool.create_snapshot("now", "u")
            restore_snapshot(pool, "now", "u", to="restored")
            return pool.open("restored")[0]
        for step in team.steps(3, save_every={every}):
            if step.number == 2:
                for ask, saved in [
                    (lambda: len([*diff(pool, "u", "start")]), 1),
                    (lambda: pool.clone("u", "copy")[0], 2),
                    (restored, 2),
                ]:
                    try:
                        with team.repeatable():
                            answer = ask()
                    except saltpan.NotRepeatable:
                        answer = None
                    assert answer == (saved if {every} == 1 else None), answer
            with step.transaction(u.update()) as (y,):
                y += 1
    """
    pool.create("u", 2, "i8")[:] = 0
    pool.clone("u", "start")
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()


@pytest.mark.parametrize("every", [1, 10], ids=["control", "unsaved"])
def test_snapshots_truncations_and_later_backups_do_not_take_the_last_save(
    stand_ins, pool, tmp_path, every
):
    """FEA5. The commands are children of the rank."""
    code = f"""
        import subprocess
        from saltpan.housekeeping import back_up
        u, rows = pool.open("u"), pool.open("rows")
        def command(*words):
            done = subprocess.run(["saltpan", *words], capture_output=True, text=True)
            if "not saved yet" in done.stderr:
                raise saltpan.NotRepeatable(done.stderr)
            assert done.returncode == 0, done.stderr
        for step in team.steps(3, save_every={every}):
            if step.number == 2:
                with team.repeatable():
                    pool.create_snapshot("other", "other")
                    for number, call in enumerate([
                        lambda: back_up(pool, "u", "{tmp_path}/new", since="{tmp_path}/old"),
                        lambda: pool.create_snapshot("all"),
                        lambda: rows.truncate(0),
                        lambda: command("cp", "u", "copy"),
                        lambda: command("snapshot", "create", "by-command", "u"),
                    ]):
                        try:
                            call()
                            assert {every} == 1, number
                        except saltpan.NotRepeatable:
                            assert {every} > 1, number
            with step.transaction(u.update(), rows.append(1)) as (y, row):
                y += 1
                row[:] = step.number
    """
    for name in "u", "other":
        pool.create(name, 2, "i8")[:] = 100
    pool.create("rows", 0, "i8")
    back_up(pool, "u", tmp_path / "old")
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()
    assert pool.open("rows")[:].tolist() == ([2] if every == 1 else [0, 1, 2])


@pytest.mark.parametrize("every", [1, 10], ids=["control", "unsaved"])
def test_no_copy_lacks_the_rows_of_unsaved_steps(stand_ins, pool, tmp_path, every):
    """AVT4. A repeatable block may see the last save's lengths, but not keep them."""
    code = f"""
        from saltpan.housekeeping import back_up, diff
        from saltpan.transfer import export_dataset
        rows, empty = pool.open("g/rows"), pool.open("empty")
        for step in team.steps(3, save_every={every}):
            if step.number == 2:
                with team.repeatable():
                    assert len(rows) == (3 if {every} == 1 else 1)
                    pool.clone("other", "allowed")
                    for number, call in enumerate([
                        lambda: pool.clone("g/rows", "array"),
                        lambda: pool.clone("g", "group"),
                        lambda: pool.clone("empty", "filled"),
                        lambda: pool.create_snapshot("named", "g"),
                        lambda: back_up(pool, "g", "{tmp_path}/backup"),
                        lambda: export_dataset(pool, "g", "{tmp_path}/g.nc"),
                        lambda: list(diff(pool, "g/rows", "other")),
                    ]):
                        try:
                            call()
                            assert {every} == 1, number
                        except saltpan.NotRepeatable:
                            assert {every} > 1, number
            with step.transaction(rows.append(1), empty.append(1)) as (one, other):
                one[:] = other[:] = step.number
    """
    for name in "g/rows", "other":
        pool.create(name, 1, "i8")[:] = 5
    pool.create("empty", 0, "i8")
    with launched(stand_ins, 1, python(code)) as job:
        job.finish()
    if every == 1:
        assert pool.open("array")[:].tolist() == [5, 0, 1]


@pytest.mark.parametrize("restarts", [False, True], ids=["plain", "restartable"])
def test_no_process_of_the_job_is_given_such_a_length(stand_ins, pool, restarts, tmp_path):
    """UNS6. One rank's worker appends, and the other rank and both workers ask in every way."""
    (tmp_path / "asking.py").write_text(ASKING)
    code = f"""
        import multiprocessing
        sys.path.insert(0, {str(tmp_path)!r})
        from asking import append, lengths, saved_length
        team.declare_restartable()
        a = pool.create("d/a", 1, "i8")
        with team.repeatable():
            before = pool.snapshot("d")
        with multiprocessing.get_context("spawn").Pool(1) as worker:
            for step in team.steps(4, save_every=2):
                expected = {{None if step.number % 2 else step.number + 1}}
                assert lengths(step.batch) == expected == worker.apply(lengths, [step.batch])
                assert saved_length() == worker.apply(saved_length) == step.number // 2 * 2 + 1
                assert len(before["d/a"]) == len(before["d/a"][:]) == 1
                if team.rank == 1:
                    worker.apply(append, [step.batch])
        assert len(a) == 5
    """
    with (restartable if restarts else launched)(stand_ins, 2, python(code)) as job:
        job.finish()


@pytest.mark.open_bug("UNS3", raises=AssertionError)
def test_two_jobs_may_update_the_same_rows_in_another_order(stand_ins, pool):
    code = """
        team, a = saltpan.team(), pool.open("a")
        for step in team.steps(2, save_every=2):
            with step.transaction(a.update((step.number + int(sys.argv[1])) % 2)) as (y,):
                y += 1
            if step.number == 0:
                print("has one", flush=True)
                input()
    """
    a = pool.create("a", (2, 1), "i8")
    jobs = [stand_ins.start(0, code, first) for first in range(2)]
    assert [job.hear() for job in jobs] == ["has one"] * 2
    for job in jobs:
        job.tell()
    assert [failure(job)[0] for job in jobs] == [0, 0]
    assert (a[:] == 2).all()


def test_reading_a_series_takes_no_call_for_each_unsaved_step(stand_ins, pool):
    """UNS5."""
    code = """
        a = pool.create("a", (40, team.size), "i8")
        for step in team.steps(40, save_every=40):
            with step.transaction(a.read(), a.write(np.s_[step.number, team.rank])) as (x, y):
                y[...] = x.sum() % 7 + 1
    """
    before = stand_ins.total("unsaved_fetches")
    with launched(stand_ins, 2, python(code)) as job:
        job.finish()
    assert stand_ins.total("unsaved_fetches") - before <= 4 * 40


@pytest.mark.parametrize("bad", [0, -1, "0", "soon", "", "-5s", 1.5, None])
def test_a_bad_save_every_is_refused(stand_ins, bad):
    _, line = failure(stand_ins.start(0, f"saltpan.team().steps(3, save_every={bad!r})"))
    assert line.startswith("ValueError: save_every" if isinstance(bad, int | str) else "TypeError")


def test_a_loss_goes_back_to_the_last_save(start_pool, tmp_path):
    stand_ins = start_pool(5)
    with restartable(stand_ins, 5, [*python(COUNTING), tmp_path / "go"], "--name", "lost") as job:
        hear_steps(job, 5)
        stand_ins.kill(0, 3)
        assert hear_steps(job, 2) == ["3 False", "4 False"]
        assert (stand_ins.connect(1).open("u")[:] == 3).all()
        (tmp_path / "go").touch()
        job.finish()
    assert (stand_ins.connect(1).open("u")[:] == 8).all()
    lines = stand_ins.command("job", "lost", "--log").stdout.splitlines()
    assert lines == [f"{step} {rank}" for step in range(8) for rank in range(5)]


def test_a_drain_has_the_next_step_save_and_repeats_none(start_pool, tmp_path):
    code = """
        a = pool.create("a", team.size, "i8")
        for step in team.steps(10**9, save_every="1h"):
            with step.transaction(a.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += 1
                assert y[0] == step.number + 1
            if team.rank == 0 and (step.saves or step.number == 0):
                print(step.number, step.saves, flush=True)
            if Path(sys.argv[1]).exists():
                step.finish()
            time.sleep(0.02)
    """
    stand_ins = start_pool(6)
    with restartable(stand_ins, 6, [*python(code), tmp_path / "end"], "--name", "moved") as job:
        assert job.hear() == "0 False"
        stand_ins.command("drain", 4)
        saved = int(job.hear().removesuffix(" True")) + 1
        assert stand_ins.connect().open("a")[:].tolist() == [saved] * 6
        (tmp_path / "end").touch()
        assert "0 False" not in job.finish()
    told = report(stand_ins, "moved")
    assert stand_ins.connect().open("a")[:].tolist() == [told["steps"]] * 6


def test_restarts_after_every_save_change_no_answer_and_no_file(stand_ins, pool, tmp_path):
    code = """
        a = pool.create("a", team.size, "i8")
        for step in team.steps(7, save_every=3):
            with step.transaction(a.update(np.s_[team.rank : team.rank + 1])) as (y,):
                y += step.number
            with open(f"{sys.argv[1]}/{team.rank}.txt", "a") as file:
                file.write(f"{step.number}")
    """
    with restartable(stand_ins, 2, [*python(code), tmp_path], "--restart-every", 1) as job:
        job.finish()
    assert pool.open("a")[:].tolist() == [21, 21]
    assert {(tmp_path / f"{rank}.txt").read_text() for rank in range(2)} == {"0123456"}


def test_a_node_that_stops_cleanly_has_the_job_save_first(start_pool, tmp_path):
    code = """
        a = pool.create("a", team.size, "i8")
        for step in team.steps(10**9, save_every="1h"):
            with step.transaction(a.read(), a.write(np.s_[team.rank : team.rank + 1])) as (x, y):
                assert (x == step.number).all()
                y[:] = x[team.rank - 1] + 1
            if (team.rank, step.number) == (0, 1):
                print("runs", flush=True)
            if Path(sys.argv[1]).exists():
                step.finish()
            time.sleep(0.02)
    """
    stand_ins = start_pool(NODES)
    with restartable(stand_ins, 6, [*python(code), tmp_path / "end"], "--name", "rolled") as job:
        job.hear()
        slow = restart_in_turn(stand_ins)
        (tmp_path / "end").touch()
        job.finish()
    told = report(stand_ins, "rolled")
    assert told["restarts"] <= 2 * slow, told["latest_restarts"]
    assert stand_ins.connect().open("a")[:].tolist() == [told["steps"]] * 6
