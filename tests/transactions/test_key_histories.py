"""A key counts for just as long as its rows are there (ADT1, K120, RKD8, RKD9).

Each keyed change stores its key as a value, so the data itself is the model.
"""

import contextlib
import os
import random

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import housekeeping
from saltpan.xarray import write_dataset
from security.users import ALICE, BOB, acting, write_step
from standins import NOBODY, wait_until

PLAIN = -1


def load(pool, name, keys):
    """The guide's loop. Returns all that is stored then."""
    array = pool.open(name)
    for key in keys:
        with contextlib.suppress(saltpan.NotRepeatable), array.append(1, key=key) as row:
            row[:] = key
    return array[:].tolist()


def correct(pool, name, index, key="bias"):
    with contextlib.suppress(saltpan.NotRepeatable), pool.open(name).update(index, key=key) as it:
        it += 100
    return pool.open(name)[:].ravel().tolist()


class History:
    """Random calls on an array, or on a dataset that grows in place or by being rewritten."""

    def __init__(self, pool, folder, kind, seed):
        self.pool, self.folder, self.kind, self.random = pool, folder, kind, random.Random(seed)
        self.name, self.names, self.saved = "", map("n{}".format, range(10**6)), []
        self.made_with = 0
        """How many rows it got from a copy. A cut into those leaves their keys in doubt."""
        self.is_in_doubt = False
        self.name = next(self.names)
        self.write_anew()

    def variables(self):
        return [it.rpartition("/")[2] for it in self.pool.list(self.name)]

    def dataset(self, values, names):
        later = {"rewritten": (("y", "t"), np.array([values], "i8"))}
        plain = ("t", np.array(values, "i8"))
        return xr.Dataset({name: later.get(name, plain) for name in names})

    def stored(self):
        first, *others = (
            self.pool.open(it)[:].ravel().tolist() for it in self.pool.list(self.name)
        )
        assert all(it == first for it in others)
        return first

    def append(self, value, key):
        if self.kind == "array":
            with self.pool.open(self.name).append(1, key=key) as row:
                row[:] = value
        else:
            rows = self.dataset([value], self.variables())
            write_dataset(rows, self.name, pool=self.pool, append_dim="t", key=key)

    def offer(self, key):
        before = self.stored()
        try:
            self.append(key, key)
        except saltpan.NotRepeatable:
            assert key in before
        except ValueError:
            assert self.is_in_doubt
        else:
            assert key not in before

    def append_plainly(self):
        self.append(PLAIN, None)

    def write_anew(self):
        self.made_with, self.is_in_doubt = 0, False
        if self.kind == "array":
            with contextlib.suppress(saltpan.NotFound):
                self.pool.delete(self.name)
            self.pool.create(self.name, 1, "i8", fill_value=PLAIN)
        else:
            names = ["u", "v", *["rewritten"] * (self.kind == "rewritten")]
            write_dataset(self.dataset([PLAIN], names), self.name, pool=self.pool, mode="w")

    def truncate(self):
        if self.kind != "rewritten":
            length = self.random.randint(1, len(self.stored()))
            along = None if self.kind == "array" else "t"
            housekeeping.truncate(self.pool, self.name, length, along=along)
            self.is_in_doubt |= length < self.made_with

    def move(self):
        self.pool.move(self.name, name := next(self.names))
        self.name = name

    def clone(self):
        self.pool.clone(self.name, name := next(self.names))
        self.name, self.made_with = name, len(self.stored())

    def snapshot(self):
        self.pool.create_snapshot(name := next(self.names), self.name)
        self.saved.append((housekeeping.restore_snapshot, name, self.name, self.is_in_doubt))

    def back_up(self):
        housekeeping.back_up(self.pool, self.name, path := self.folder / next(self.names))
        self.saved.append((housekeeping.restore_backup, path, self.name, self.is_in_doubt))

    def restore(self):
        if self.saved:
            restore, source, name, self.is_in_doubt = self.random.choice(self.saved)
            self.pool.delete(self.name, recursive=True)
            restore(self.pool, source, name, to=self.name)
            self.made_with = len(self.stored())

    def move_a_variable_and_back(self):
        if self.kind != "array":
            name = self.random.choice(self.pool.list(self.name))
            self.pool.move(name, "aside"), self.pool.move("aside", name)

    def delete_a_variable(self):
        if self.kind != "array" and "u" in self.variables():
            self.pool.delete(f"{self.name}/u")

    def add_a_variable(self):
        if self.kind != "array" and "a" not in self.variables():
            write_dataset(self.dataset(self.stored(), "a"), self.name, pool=self.pool, mode="a")


@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_HISTORIES", "2"))))
@pytest.mark.parametrize("kind", ["array", "dataset", "rewritten"])
def test_a_key_is_refused_if_and_only_if_its_rows_are_there(pool, tmp_path, kind, seed):
    history = History(pool, tmp_path, kind, seed)
    calls = [history.append_plainly, history.write_anew, history.move, history.clone]
    calls += [history.snapshot, history.back_up, history.restore, history.truncate] * 2
    calls += [history.move_a_variable_and_back, history.delete_a_variable, history.add_a_variable]
    history.random.shuffle(calls)
    for call in calls:
        for key in history.random.sample(range(8), 3):
            history.offer(key)
        call()
    for key in range(8):
        history.offer(key)


@pytest.mark.parametrize("in_a_batch", [False, True], ids=["transactions", "parts"])
def test_a_loader_stores_again_just_the_rows_that_were_cut(pool, in_a_batch):
    array = pool.create("a", 0, "i8")
    for key in range(4):
        opened = pool.batch() if in_a_batch else contextlib.nullcontext()
        with opened as batch, pool.transaction(array.append(1, key=key), batch=batch) as (row,):
            row[:] = key
    for cuts in (0, 30, 1):
        for _ in range(cuts):
            array.truncate(2)
            with array.append(1):
                pass
        array.truncate(2)
        assert load(pool, "a", range(5)) == [0, 1, 2, 3, 4]


def test_a_key_of_which_a_part_was_cut_is_neither_skipped_nor_stored(pool):
    array = pool.create("a", 0, "i8")
    with array.append(4, key="k"), array.append(1):
        pass
    with array.update(key="all"):
        pass
    array.truncate(3)
    with pytest.raises(ValueError, match="truncated since"), array.append(4, key="k"):
        pass
    with array.append(2):
        pass
    with pytest.raises(ValueError, match="truncated since"), array.update(key="all"):
        pass


def test_a_key_that_was_cut_in_part_stays_in_doubt_until_its_rest_is_cut(pool):
    """TRY6: a later cut took it for one of its own."""
    array = pool.create("a", 0, "i8")
    for key in range(3):
        with array.append(4, key=key):
            pass
        array.truncate(min(len(array), 6))
    with pytest.raises(ValueError, match="truncated since"), array.append(4, key=1):
        pass
    array.truncate(4)
    assert load(pool, "a", [0, 1, 2]) == [0, 0, 0, 0, 1, 2]


def test_a_datasets_first_receipts_do_not_clear_the_doubt_about_restored_ones(pool, tmp_path):
    """TRY9: they are in the group's table, which a restore in place keeps."""
    history = History(pool, tmp_path, "dataset", 0)
    for key in range(3):
        history.offer(key)
    pool.create_snapshot("s", history.name)
    housekeeping.restore_snapshot(pool, "s")
    housekeeping.truncate(pool, history.name, 3, along="t")
    history.is_in_doubt = True
    for key in range(3):
        history.offer(key)


@pytest.mark.usefixtures("second_user")
def test_a_table_with_a_colleagues_keys_is_not_closed(stand_ins):
    """TRY7: the colleague reads it at every keyed append."""
    with acting(stand_ins, ALICE) as alice:
        alice.create("a", 0, "i8"), load(alice, "a", [0])
    with acting(stand_ins, BOB, umask=0o077) as bob:
        clone = bob.clone("a", "b")
        load(bob, "b", [1]), clone.chmod(0o666)
    with acting(stand_ins, ALICE) as alice:
        assert load(alice, "b", [0, 2]) == [0, 1, 2]


@pytest.mark.usefixtures("second_user")
@pytest.mark.filterwarnings("ignore:the keys that uid")
def test_private_keys_outlive_a_colleagues_append_that_rewrites(stand_ins):
    """TRY8: the colleague cannot read them to hand them on."""
    with acting(stand_ins, ALICE, umask=0o077) as alice:
        write_step(alice, "d")
        write_step(alice, "d", append_dim="time", key=1)
        alice.open_group("d").chmod(0o777), alice.open("d/level").chmod(0o666)
    with acting(stand_ins, BOB) as bob:
        write_step(bob, "d", append_dim="time")
    with acting(stand_ins, ALICE) as alice:
        for key in (2, 3):
            with pytest.raises(saltpan.NotRepeatable):
                write_step(alice, "d", append_dim="time", key=1)
            write_step(alice, "d", append_dim="time", key=key)


def test_an_update_counts_until_its_own_rows_are_cut(pool):
    array = pool.create("a", 4, "i8")
    correct(pool, "a", 0, "first"), correct(pool, "a", 3, "last")
    array.truncate(2)
    with array.append(2):
        pass
    correct(pool, "a", 0, "first"), correct(pool, "a", 3, "last")
    assert correct(pool, "a", 3, "last") == [100, 0, 0, 100]


@pytest.mark.parametrize("is_cloned", [False, True], ids=["original", "clone"])
@pytest.mark.parametrize(
    ("first", "repeat"),
    [(-1, -1), (np.s_[-1:], np.s_[-1:]), (np.s_[3:], np.s_[3:]), (np.s_[3:4], 5), (np.s_[1::2], 5)],
    ids=str,
)
def test_an_update_is_judged_by_the_rows_that_it_wrote(pool, first, repeat, is_cloned):
    """TRY4: the repeat may name other rows."""
    array = pool.create("a", (4, 3), "i8")
    once = sum(correct(pool, "a", first))
    for length in (4, 6):
        with array.append(2):
            pass
        array.truncate(length)
    name = pool.clone("a", "b").name if is_cloned else "a"
    assert sum(correct(pool, name, repeat)) == once


@pytest.mark.parametrize("second", ["a sum", "rows", "keyed rows"])
@pytest.mark.parametrize("cut", ["a", "b", "ab"])
def test_a_key_is_judged_by_all_arrays_of_its_transaction(pool, second, cut):
    """TRY2: they may have been cut apart."""
    a, b = pool.create("a", 0, "i8"), pool.create("b", 4 * (second == "a sum"), "i8")

    def offer(key):
        own = key if second == "keyed rows" else None
        other = b.update(key) if second == "a sum" else b.append(1, key=own)
        try:
            with pool.transaction(a.append(1, key=key), other):
                return "made"
        except (saltpan.NotRepeatable, ValueError) as error:
            return type(error).__name__

    assert [*map(offer, range(4))] == ["made"] * 4
    for name in cut:
        pool.open(name).truncate(2)
    if second == "a sum" and "b" in cut:
        with b.append(2):
            pass
    lost = "made" if cut == "ab" else "ValueError"
    assert [*map(offer, range(4))] == ["NotRepeatable"] * 2 + [lost] * 2


def test_a_new_array_in_the_transaction_does_not_put_a_key_in_doubt(pool):
    array, outcomes = pool.create("a", 0, "i8"), []
    for name in ("first", "second"):
        status = pool.create(name, 1, "i8")
        with (
            contextlib.suppress(saltpan.NotRepeatable),
            pool.transaction(array.append(1, key=1), status.write()),
        ):
            outcomes.append(name)
    assert outcomes == ["first"]


def test_a_clone_knows_every_use_of_an_updates_key(pool):
    """FLT4: the use that was gone looked better than the one that was whole."""
    array = pool.create("a", 3, "i8")
    correct(pool, "a", 2)
    array.truncate(2)
    load(pool, "a", [0, 1]), correct(pool, "a", 2), load(pool, "a", [9])
    array.truncate(4)
    pool.clone("a", "b")
    assert correct(pool, "b", 2) == [0, 0, 100, 1]


def test_an_updates_key_outlives_an_append_that_rewrites_its_array(pool):
    def step(time):
        zero = np.zeros((1, 1))
        return xr.Dataset({"temp": (("t", "y"), zero), "series": (("y", "t"), zero)}, {"t": [time]})

    write_dataset(step(0), "run", pool=pool)
    for time in (1, 2):
        correct(pool, "run/temp", 0)
        write_dataset(step(time), "run", pool=pool, append_dim="t")
    assert correct(pool, "run/temp", 0) == [100, 0, 0]


def test_each_dimension_has_its_own_keys(pool):
    """TRY16: one variable lies along both."""

    def part(days, members):
        both = ("day", "member"), np.zeros((days, members))
        return xr.Dataset({"a": ("day", [0] * days), "b": ("member", [0] * members), "t": both})

    write_dataset(part(1, 1), "d", pool=pool)
    appends = {"day": part(1, 1).drop_vars("b"), "member": part(2, 1).drop_vars("a")}
    for dim, rows in appends.items():
        write_dataset(rows, "d", pool=pool, append_dim=dim, key=1)
        with pytest.raises(saltpan.NotRepeatable):
            write_dataset(rows, "d", pool=pool, append_dim=dim, key=1)
    pool.clone("d", "copy")
    with pytest.raises(saltpan.NotRepeatable):
        write_dataset(part(1, 2).drop_vars("b"), "copy", pool=pool, append_dim="day", key=1)
    assert pool.open("copy/t").shape == (2, 2)


def test_a_rollback_forgets_the_later_keys_and_no_others(pool):
    pool.create("a", 1, "i8")
    correct(pool, "a", 0, "before")
    pool.create_snapshot("s", "a")
    correct(pool, "a", 0, "after")
    housekeeping.restore_snapshot(pool, "s")
    assert (correct(pool, "a", 0, "before"), correct(pool, "a", 0, "after")) == ([100], [200])


def test_a_snapshot_keeps_the_keys_of_a_deleted_dataset(pool):
    def append():
        with contextlib.suppress(saltpan.NotRepeatable):
            write_dataset(xr.Dataset({"v": ("t", [1])}), "run", pool=pool, append_dim="t", key=1)

    write_dataset(xr.Dataset({"v": ("t", [0])}), "run", pool=pool)
    append()
    pool.create_snapshot("s", "run")
    pool.create("witness", 0, "i8"), load(pool, "witness", [1])
    pool.delete("run", recursive=True), pool.delete("witness")
    tables = pool._connection().list_staged
    wait_until(lambda: len(tables(".staging/keys-").arrays) < 2, "the witness's receipts to go")
    housekeeping.restore_snapshot(pool, "s")
    append()
    assert pool.open("run/v")[:].tolist() == [0, 1]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
@pytest.mark.parametrize("mode", [0o666, 0o600], ids=["shared", "private"])
def test_a_users_keys_outlive_the_operators_restore(stand_ins, pool, tmp_path, mode):
    loader = """
        for key in range(3):
            try:
                with pool.open("a").append(1, key=key) as row:
                    row[:] = key
            except saltpan.NotRepeatable:
                pass
    """
    pool.create("a", 0, "i8", mode=mode).chown(NOBODY)
    stand_ins.run(0, loader, uid=NOBODY)
    housekeeping.back_up(pool, "a", tmp_path / "saved")
    housekeeping.restore_backup(pool, tmp_path / "saved", overwrite=True)
    stand_ins.run(0, loader, uid=NOBODY)
    assert pool.open("a")[:].tolist() == [0, 1, 2]
    tables = pool._connection().list_staged(".staging/keys-").arrays
    assert mode == 0o666 or not any(it.mode & 0o044 for it in tables)


def test_many_keys_outlive_a_clone(pool):
    array = pool.create("a", 0, "i8")
    with pool.transaction(*(array.append(1, key=key) for key in range(1100))).copying():
        pass
    pool.clone("a", "b")
    assert len(load(pool, "b", range(1101))) == 1101


@pytest.mark.open_bug("KEY1", raises=ValueError)
def test_a_cut_into_restored_rows_leaves_the_earlier_keys_known(pool):
    pool.create("a", 0, "i8")
    load(pool, "a", range(3))
    pool.clone("a", "b").truncate(2)
    assert load(pool, "b", range(3)) == [0, 1, 2]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
@pytest.mark.open_bug("KEY2")
def test_a_colleagues_rollback_keeps_the_keys_from_when_the_array_was_private(stand_ins, pool):
    pool.create_group("g", mode=0o777)
    array = pool.create("g/a", 0, "i8", mode=0o600)
    load(pool, "g/a", [0])
    array.chmod(0o666)
    rollback = """
        from saltpan.housekeeping import restore_snapshot
        pool.create_snapshot("s", "g/a")
        restore_snapshot(pool, "s")
    """
    stand_ins.run(0, rollback, uid=NOBODY)
    assert load(pool, "g/a", [0]) == [0]


@pytest.mark.open_bug("TRY2")
def test_a_rollback_of_one_array_of_a_keyed_transaction_doubles_nothing(pool):
    rows, total = pool.create("rows", 0, "i8"), pool.create("total", 1, "i8")
    pool.create_snapshot("s", "rows")
    for _ in range(2):
        with (
            contextlib.suppress(ValueError),
            pool.transaction(pool.open(rows.name).append(1, key=1), total.update()) as (_, count),
        ):
            count += 1
        housekeeping.restore_snapshot(pool, "s")
    assert total[0] == 1


@pytest.mark.open_bug("TRY3")
def test_a_variable_that_is_moved_to_another_dataset_keeps_its_keys(pool):
    def append(name):
        with contextlib.suppress(saltpan.NotRepeatable):
            write_dataset(xr.Dataset({"v": ("t", [1])}), name, pool=pool, append_dim="t", key=1)

    write_dataset(xr.Dataset({"v": ("t", [0])}), "old", pool=pool)
    append("old")
    pool.create_group("new"), pool.move("old/v", "new/v")
    append("new")
    assert pool.open("new/v")[:].tolist() == [0, 1]


@pytest.mark.open_bug("FLT3")
def test_a_variable_that_is_moved_in_vouches_only_for_its_own_steps(pool):
    def append(key):
        with contextlib.suppress(saltpan.NotRepeatable):
            write_dataset(xr.Dataset({"v": ("t", [key])}), "d", pool=pool, append_dim="t", key=key)

    write_dataset(xr.Dataset({"v": ("t", [0])}), "d", pool=pool)
    append(1), pool.clone("d", "kept"), append(2)
    pool.rename({"kept/v": "d/v"}, replacing=["d/v"])
    append(2)
    assert pool.open("d/v")[:].tolist() == [0, 1, 2]


@pytest.mark.open_bug("FLT9")
def test_a_key_of_two_cloned_arrays_sees_that_one_was_cut(pool):
    def offer(group):
        a, b = pool.open(f"{group}/a"), pool.open(f"{group}/b")
        try:
            with pool.transaction(a.append(1, key=1), b.append(1)):
                return "made"
        except (saltpan.NotRepeatable, ValueError) as error:
            return type(error).__name__

    pool.create("old/a", 1, "i8"), pool.create("old/b", 1, "i8")
    offer("old"), pool.clone("old", "new")
    pool.open("new/b").truncate(1)
    assert offer("new") == "ValueError"
