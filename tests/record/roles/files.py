"""Roles that import, restore and change small datasets whose values they know."""

import contextlib
import os
import shutil
import signal
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from ..log import now
from .trials import Trials


def steps(first, stop, width=64):
    import xarray as xr

    values = np.arange(first * width, stop * width, dtype="i4").reshape(-1, width) + 1
    return xr.Dataset({"a": (("time", "x"), values), "b": (("time", "x"), -values)})


def contents(pool, name):
    """The values of `steps` under a name, as a first and a last step. None if there are none."""
    names = pool.list(name)
    if names != [f"{name}/a", f"{name}/b"]:
        return names or None
    with pool.snapshot(name) as fixed:
        a, b = (fixed[each][:] for each in names)
    first = int(a[0, 0] - 1) // a.shape[1]
    wanted = steps(first, first + len(a), a.shape[1])
    is_right = np.array_equal(a, wanted.a) and np.array_equal(b, wanted.b)
    return [first, first + len(a)] if is_right else f"other values, in {len(a)} steps"


class Files(Trials):
    def importer(self):
        """Kills imports and runs them again, and changes their sources under them."""
        warnings.simplefilter("ignore")
        self.folder = Path(self.dir, "files", f"sources-{self.life}")
        self.folder.mkdir()
        self.rounds(self.resume, self.append_again, self.change_source, self.abandon, rest=2.0)

    def save(self, data, file):
        data.to_netcdf(path := self.folder / file, format="NETCDF3_64BIT")
        return path

    def join(self, node, paths, name, **options):
        from saltpan.transfer import import_files

        import_files(self.pool(node), paths, name, along="time", by="order", jobs=1, **options)

    def kill_when(self, action, is_time):
        """Runs `action` in a child, and kills that at the first moment at which it `is_time`."""
        child = self.fork(action)
        try:
            while not os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                if is_time():
                    break
                time.sleep(0.002)
        finally:
            os.kill(child, signal.SIGKILL)
            code = self.reap(child)
        return code == -signal.SIGKILL

    def resume(self, op, node, name):
        paths = [self.save(steps(n, n + 1), f"{n}.nc") for n in range(40)]
        moment = now() + self.draw.random() * 2
        self.kill_when(lambda: self.join(node, paths, name), lambda: now() > moment)
        found = contents(self.pool(node), name)
        self.claim(op, [50, 51], "a killed import left a part", found, None, [0, 40])
        if found is None:
            self.answer(lambda: self.join(node, paths, name), self.sp.AlreadyExists)
            found = contents(self.pool(node), name)
            self.claim(op, [56, 51, 49], "a resumed import is wrong", found, [0, 40])

    def append_again(self, op, node, name):
        """It is killed just after its commit. The files have no times that would show a repeat."""
        first, *more = (self.save(steps(n, n + 1), f"{n}.nc") for n in range(3))
        self.join(node, [first], name)
        append = lambda: self.join(node, more, name, append=True, start=1)
        if self.kill_when(append, lambda: len(self.pool(node).open(f"{name}/a")) > 1):
            self.answer(append, ValueError)
            found = contents(self.pool(node), name)
            self.claim(op, [56, 52], "an append that was run again is wrong", found, [0, 3])

    def change_source(self, op, node, name):
        from saltpan.transfer import import_dataset

        path, pool = self.save(steps(0, 64, 1 << 14), "one.nc"), self.pool(node)
        before, half = pool.list(".staging"), path.stat().st_size // 2
        with ThreadPoolExecutor(1) as threads:
            importing = threads.submit(import_dataset, pool, path, name, jobs=1)
            while not importing.done() and not {*pool.list(".staging")} - {*before}:
                pass
            os.truncate(path, half)
        self.answer(importing.result, OSError, ValueError)
        found, whole = contents(pool, name), [[0, 64]] * (not importing.exception())
        self.claim(op, [51], "a source that changed came in wrong", found, *whole or [None])

    def abandon(self, op, node, name):
        """The import is known in `.staging` by the width of its arrays."""
        from saltpan.transfer import import_dataset

        width, pool = 10_000 + op["op"] % 1000, self.pool(node)
        path = self.save(steps(0, 64, width), "one.nc")

        def is_staged():
            listed = pool._arrays(".staging", with_attrs=False)
            return any(list(each.shape) == [64, width] for each in listed)

        if self.kill_when(lambda: import_dataset(pool, path, name, jobs=1), is_staged):
            deadline = now() + 90
            while is_staged() and now() < deadline:
                time.sleep(0.5)
            self.claim(op, [49], "a dead import was kept", is_staged(), False, needs=[node])

    def curator(self):
        """Restores damaged backups, moves datasets, and writes what cannot be stored as it is."""
        warnings.simplefilter("ignore")
        self.rounds(self.restore_damaged, self.move, self.write_amiss)

    def restore_damaged(self, op, node, name):
        from saltpan.housekeeping import back_up, restore_backup

        def describe(array):
            return [array[:].tolist(), str(array.dtype), dict(array.attrs), array.mode]

        pool, path = self.pool(node), Path(self.dir, "files", f"backup-{op['op']}")
        old = pool.create(f"{name}/old/a", 64, "i4", attrs={"offset": "1234567890" * 20})
        old[:] = range(64)
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, path, ignore_errors=True)
            back_up(pool, f"{name}/old", path)
            file = self.draw.choice(sorted(path.iterdir()))
            damaged = bytearray(file.read_bytes())
            damaged[self.draw.randrange(len(damaged))] ^= 1 << self.draw.randrange(3)
            file.write_bytes(damaged)
            restore = lambda: restore_backup(pool, path, f"{name}/old", to=f"{name}/new")
            end = self.answer(restore, OSError, ValueError, self.sp.NotFound)
        found = [describe(pool.open(each)) for each in pool.list(f"{name}/new")]
        self.claim(op, [48], "a damaged backup came back", found, [describe(old)] * (end == "ok"))

    def move(self, op, node, name):
        from saltpan.xarray import write_dataset

        def move():
            for turn in range(6):
                self.pool(node).move(f"{name}/{turn}", f"{name}/{turn + 1}")

        write_dataset(steps(0, 2), f"{name}/0", pool=self.pool(node))
        other, seen = self.pool(self.any_node()), set()
        with ThreadPoolExecutor(1) as threads:
            moving = threads.submit(move)
            while not moving.done():
                with other.snapshot(name) as fixed:
                    seen |= {tuple(fixed), tuple(other.list(name))}
        places = [(f"{name}/{turn}/a", f"{name}/{turn}/b") for turn in range(7)]
        self.claim(op, [45], "half a move was seen", sorted(seen - {*places}), [])
        moving.result()

    def write_amiss(self, op, node, name):
        import xarray as xr

        from saltpan.xarray import write_dataset

        def step(depth=5.0, x=(1, 2), packed=1.0, count=1, word="ab", units="K"):
            variables = {"packed": (("time", "x"), [[packed] * 2], {"units": units})}
            variables |= {"count": ("time", [count]), "word": ("time", [word])}
            return xr.Dataset(variables, {"depth": depth, "x": list(x)})

        pool, packing = self.pool(node), {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}
        write_dataset(step(), name, pool=pool, encoding={"packed": packing})
        changes = {"depth": 6.0, "x": (2, 1), "packed": 1e9, "count": 0.5, "word": "abc"}
        for key, value in (changes | {"units": "degC"}).items():
            append = lambda: write_dataset(step(**{key: value}), name, append_dim="time", pool=pool)
            end = self.answer(append, ValueError)
            self.claim(op, [55], f"an append with another {key} passed", end, "ValueError")
        with pool.snapshot(name) as fixed:
            is_same = xr.open_dataset(name, engine="saltpan", snapshot=fixed).equals(step())
        self.claim(op, [55, 21], "a write that was turned down changed something", is_same, True)
