"""Roles whose result depends on one version of several things: saved copies, and running totals."""

import json
import os
import shutil
import time
import warnings
from pathlib import Path

import numpy as np

from ..client import Client, Handle
from ..log import now
from ..stamps import whole


class Copies(Client):
    def exporter(self):
        """Exports datasets and backs them up beside their writers, and reads the files."""
        from saltpan.housekeeping import back_up
        from saltpan.transfer import export_dataset

        warnings.simplefilter("ignore")
        path = Path(self.dir, "files", f"saved-{self.life}")
        while self.running(0.1):
            node, name = self.any_node(), self.draw.choice(self.datasets)
            save, load = self.draw.choice([(back_up, load_backup), (export_dataset, load_export)])
            with self.call("save", node, name=name, way=save.__name__) as (op, note):
                note(tq=now())
                save(pool := Watched(self.pool(node), note), name, path)
                arrays = load(path, name)
                note(variables=sorted(arrays), lengths=sorted({*map(steps, arrays.values())}))
                for v in {"u", "v"} & arrays.keys():
                    h = pool.handles[f"{name}/{v}"]
                    values = h.turn(arrays[v])
                    self.saw(op, h, whole(h.family, len(values)), values, "read", all=True)
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)

    def totaller(self):
        """Appends a row that names the last one, which it updates. Others append meanwhile."""
        while self.running(0.05):
            node = self.any_node()
            with self.call("total", node, updates=self.number == 0) as (op, note):
                pool = self.pool(node)
                totals = pool.open("totals")
                ranges = [totals.append(1), *[totals.update(np.s_[-1:])] * (self.number == 0)]
                with pool.transaction(*ranges, timeout=20).copying() as txn:
                    last = np.zeros((1, 2), "u8")
                    if self.number == 0:
                        txn.read_into(last, range=1)
                        time.sleep(self.draw.random() * 0.1)
                    txn.write_from(np.array([[op["op"], last[0, 0]]], "u8"), range=0)
                row = txn.appended_at[0]
                note(follows=int(last[0, 0]), row=row)
            if op.get("follows"):
                with self.call("total check", node, follows=op["follows"], row=row) as (_, note):
                    note(previous=int(totals[row - 1, 0]))


class Watched:
    """A pool that notes the version of the snapshot that an export or a backup takes."""

    def __init__(self, pool, note):
        self.pool, self.note, self.handles = pool, note, {}

    def __getattr__(self, name):
        return getattr(self.pool, name)

    def snapshot(self, name):
        return self.watch(name, self.pool.snapshot(name))

    def _snapshot(self, name, is_wanted):
        return self.watch(name, self.pool._snapshot(name, is_wanted))

    def _pin(self, name, *choice):
        return self.watch(name, self.pool._pin(name, *choice))

    def watch(self, name, fixed):
        self.note(tb=now(), version=fixed.version)
        self.handles = {n: Handle(fixed[n], n) for n in (f"{name}/u", f"{name}/v") if n in fixed}
        return fixed


def steps(values):
    """The length in time of a variable, whichever axis that is."""
    return values.size // (6 * 16) if values.ndim == 3 else values.size


def load_backup(path, name):
    entries = json.loads((path / "manifest.json").read_text())["arrays"]
    entries = [each for each in entries if each["owner"] == os.geteuid()]  # It has others' too.
    return {each["name"].removeprefix(f"{name}/"): np.load(path / each["file"]) for each in entries}


def load_export(path, name):
    import xarray as xr

    with xr.open_dataset(path, engine="netcdf4", decode_cf=False) as data:
        return {each: data[each].values for each in data.variables}
