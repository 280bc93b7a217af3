"""Random commands on datasets in place. After each, all files that it has declared free are gone.

Everything that is left must still read, from its files and not from a cache.
"""

import os
import random
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from archives.sources import field
from saltpan.transfer import archive, export_dataset, import_files, stage
from saltpan.transfer.export import _sources
from saltpan.transfer.in_place.staging import is_stale


@dataclass(frozen=True)
class Held:
    """The values of `NAME/v`, and the file that each of its steps rests on, if any."""

    name: str
    values: np.ndarray
    steps: tuple[Path | None, ...]

    @property
    def files(self) -> set[Path]:
        return {*filter(None, self.steps)}


class Model:
    def __init__(self, pool, folder, seed):
        self.pool, self.folder, self.draw = pool, folder, random.Random(seed)
        self.live: dict[str, Held] = {}
        self.snapshots: dict[str, Held] = {}
        self.files: dict[Path, tuple[int, np.ndarray]] = {}
        self.count = 0

    def fresh(self, kind):
        self.count += 1
        return f"{kind}{self.count}"

    def file_for(self, step):
        """An old one, or a new one that has a second hard link."""
        if (old := [it for it in self.files if self.files[it][0] == step]) and self.coin():
            return self.draw.choice(old)
        path, values = self.folder / f"{self.fresh('f')}.nc", field(self.count, (1, 50))
        xr.Dataset({"v": (("time", "x"), values)}, {"time": [step]}).to_netcdf(path)
        os.link(path, path.with_suffix(".link"))
        self.files[path] = step, values
        return path

    def coin(self):
        return self.draw.random() < 0.5

    def load(self, _):
        path, name = self.file_for(0), self.fresh("d")
        import_files(self.pool, [path], name, along="time", in_place=True)
        self.live[name] = Held(name, self.files[path][1], (path,))

    def append(self, it):
        path = self.file_for(len(it.steps))
        import_files(self.pool, [path], it.name, along="time", in_place=True, append=True)
        values = np.concatenate([it.values, self.files[path][1]])
        self.live[it.name] = Held(it.name, values, (*it.steps, path))

    def write(self, it):
        values, step = it.values.copy(), self.draw.randrange(len(it.steps))
        self.pool.open(f"{it.name}/v")[step, 5:9] = values[step, 5:9] = -self.count
        self.live[it.name] = replace(it, values=values)

    def clone(self, it):
        self.pool.clone(it.name, name := self.fresh("d"))
        self.live[name] = replace(it, name=name)

    def rename(self, it):
        self.pool.rename({it.name: (name := self.fresh("d"))})
        self.live[name] = replace(self.live.pop(it.name), name=name)

    def snapshot(self, it):
        self.pool.create_snapshot(name := self.fresh("s"), it.name)
        self.snapshots[name] = it

    def delete(self, it):
        if self.snapshots and self.coin():
            self.pool.delete_snapshot(self.snapshots.popitem()[0])
        else:
            self.pool.delete(self.live.pop(it.name).name, recursive=True)

    def needed(self, but_for=None):
        live = (it for name, it in self.live.items() if name != but_for)
        return {path for it in (*live, *self.snapshots.values()) for path in it.files}

    def release(self, it):
        options = {"leave_others": self.draw.random() < 0.25}
        try:
            if self.coin():
                stage(self.pool, it.name, keep=True, **options)
            else:
                archive(self.pool, it.name, to="files", **options)
        except ValueError as error:
            assert "also needed by" in str(error)  # noqa: PT017
            assert self.needed(but_for=it.name), "nothing else rests on any file"
            return
        self.live[it.name] = replace(it, steps=(None,) * len(it.steps))
        for path in () if options["leave_others"] else it.files:
            path.unlink()
            del self.files[path]

    def export(self, it):
        if not (needed := sorted(self.needed())):
            return
        target = self.draw.choice(needed).with_suffix(self.draw.choice([".nc", ".link"]))
        with pytest.raises(FileExistsError, match="read in place"):
            export_dataset(self.pool, it.name, target, overwrite=True)

    def check(self):
        arrays = [(self.pool.open(f"{it.name}/v"), it) for it in self.live.values()]
        for name, it in self.snapshots.items():
            arrays.append((self.pool.open_snapshot(name)[f"{it.name}/v"], it))
        for array, it in arrays:
            assert not is_stale(array), it.name
            np.testing.assert_array_equal(array[...], it.values)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_HISTORIES", 4))))
def test_no_command_frees_a_file_that_something_needs(pool, folder, monkeypatch, seed):
    monkeypatch.setattr(_sources, "_COLLECTED_WITHIN_S", 0)
    model = Model(pool, folder, seed)
    commands = [model.load, model.append, model.write, model.clone, model.rename, model.snapshot]
    commands += [model.export, *[model.delete] * 2, *[model.release] * 4]
    for _ in range(40):
        live = [*model.live.values()]
        command = model.draw.choice(commands) if live else model.load
        print(command.__name__, (it := model.draw.choice(live or [None])) and it.name)
        command(it)
        model.check()
