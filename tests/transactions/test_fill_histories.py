"""Random histories of an array with a fill value, against NumPy."""

import random

import numpy as np
import pytest

from saltpan.housekeeping import back_up, restore_backup, restore_snapshot, truncate

_KINDS = {
    "f4": (np.nan, [0, 7, np.nan], (40, 24, 300)),
    "S3": (b"abc", [b"", b"x", b"abc"], (6, 8, 25_001)),
    "S4099": (b"\0land", [b"", b"sea"], (12, 6, 7)),
}


class _History:
    def __init__(self, pools, dtype, seed, folder):
        self.pools, self.folder, self.random = pools, folder, random.Random(seed)
        self.fill, self.values, shape = _KINDS[dtype]
        self.due, self.kept = np.full(shape, self.fill, dtype), {}
        pools[0].create("a", shape, dtype, fill_value=self.fill)

    def open(self):
        return self.random.choice(self.pools).open("a")

    def box(self, shape, steps=(1, 1, 1, 2, 3)):
        def part(length):
            start, stop = sorted(self.random.sample(range(length + 1), 2))
            some = slice(start, stop, self.random.choice(steps))
            return self.random.choice([slice(None), some])

        return (*map(part, shape[:-1]), slice(part(shape[-1]).start, None))

    def store(self, view, due):
        assert view.tobytes() == due.tobytes()
        for _ in range(self.random.randrange(3)):
            part = self.box(view.shape)
            view[part] = due[part] = self.random.choice(self.values)

    def replace(self, pool, index, batch=None):
        with pool.transaction(pool.open("a").write(index), batch=batch) as (view,):
            self.due[index] = self.fill
            self.store(view, self.due[index])

    def write(self):
        self.replace(self.random.choice(self.pools), self.box(self.due.shape))

    def update(self):
        index = self.box(self.due.shape)
        with self.open().update(index) as view:
            self.store(view, self.due[index])

    def copy_rows(self):
        array = self.open()
        for row in range(0, len(self.due), self.random.choice([1, 2])):
            array[row] = self.due[row] = self.random.choice(self.values)

    def append(self):
        rows = np.full((2, *self.due.shape[1:]), self.fill, self.due.dtype)
        with self.open().append(2) as view:
            self.store(view, rows)
        self.due = np.concatenate([self.due, rows])

    def shorten(self):
        self.due = self.due[: max(len(self.due) - 3, 2)]
        truncate(self.pools[0], "a", len(self.due))

    def write_in_batch(self):
        pool = self.pools[0]
        with pool.batch() as batch:
            for _ in range(3):
                self.replace(pool, self.box(self.due.shape), batch)
            index = self.box(self.due.shape)
            with pool.transaction(pool.open("a").update(index), batch=batch) as (view,):
                self.store(view, self.due[index])

    def write_beside_another(self):
        """Such tiles may go into the map's overlay, which a snapshot then keeps."""
        with self.pools[1].open("a").update(np.s_[:, -1:, 1:]):
            for _ in range(2):
                columns = self.random.randrange(1, self.due.shape[1])
                self.replace(self.pools[0], np.s_[:, :columns, 2:-1])
            self.keep()

    def keep(self):
        name = f"kept{len(self.kept)}"
        self.pools[0].create_snapshot(name, "a")
        self.kept[name] = self.due.copy()

    def restore(self):
        if self.kept:
            name = self.random.choice([*self.kept])
            self.due = self.kept[name].copy()
            if (folder := self.folder / name).exists() or self.random.random() < 0.6:
                restore_snapshot(self.pools[0], name)
            else:
                back_up(self.pools[0], "a", folder, snapshot=name)
                restore_backup(self.pools[0], folder, overwrite=True)

    def check(self):
        array, index = self.open(), self.box(self.due.shape)
        assert array[index].tobytes() == self.due[index].tobytes()
        with array.read() as view:
            assert view.tobytes() == self.due.tobytes()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("dtype", _KINDS)
def test_zeros_and_the_fill_value_stay_apart(stand_ins, pool, tmp_path, dtype, seed):
    history = _History([pool, stand_ins.connect(1)], dtype, seed, tmp_path)
    steps = ["write", "write", "update", "copy_rows", "append", "shorten", "write_in_batch"]
    steps += ["write_beside_another", "keep", "restore", "restore"]
    for step in history.random.choices(steps, k=20):
        print(step)
        getattr(history, step)()
        history.check()
    for name, due in history.kept.items():
        assert pool.open_snapshot(name)["a"][:].tobytes() == due.tobytes()
