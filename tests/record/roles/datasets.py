"""Roles that append to arrays and datasets."""

import os
import warnings
from pathlib import Path

import numpy as np

from ..client import USERS, Client, create
from ..log import now
from ..stamps import FAMILIES, TILED, ballast_row, index, random_box, span, stamp, whole


def import_at_end(pool, file, name):
    """The writers' times come in no order. If another has appended meanwhile, it starts later."""
    from saltpan.transfer import import_files

    how, start = {"along": "time", "by": "order", "append": True, "jobs": 1}, None
    while start != (start := len(pool.open(f"{name}/time"))):
        try:
            return import_files(pool, [file], name, start=start, **how)
        except ValueError as error:
            refusal = error
    raise refusal


class Datasets(Client):
    def appender(self):
        """The first element of a row is never overwritten, so it shows where each append went."""
        draw, lengths = self.draw, {"log": 2, "wide": 1}
        while self.running(0.06):
            node, luck = self.home if draw.random() < 0.8 else self.any_node(), draw.random()
            name = draw.choice(["log"] * 7 + ["wide"])
            if luck < 0.6:
                rows = {name: draw.randint(1, 3)} | {"log": draw.randint(1, 3)}
                plan = lambda: [(self.open(node, each), "append", n) for each, n in rows.items()]
                op = self.transact(node, plan, view=draw.random() < 0.2, abort=draw.random() < 0.03)
                lengths |= dict(zip(rows, op.get("at", ())))
            elif luck < 0.95:
                box = random_box(draw, (min(lengths[name], 20), *FAMILIES[name].shape[1:]), False)
                back = max(0, lengths[name] - 20)
                box[0] = [box[0][0] + back, box[0][1] + back, 1]
                box[-1] = [max(1, box[-1][0]), max(2, box[-1][1]), 1]
                self.scribble(node, lambda: (self.open(node, name), box))
            else:
                self.one(self.any_node(), name if luck < 0.96 else "log", "read", None)

    def dataset(self, name, call, box, appended):
        import xarray as xr

        dims = ("y", "time", "x") if name == "casts" else ("time", "y", "x")
        turn = (lambda v: v.swapaxes(0, 1)) if name == "casts" else (lambda v: v)
        data = {v: (dims, turn(stamp(f"{name}/{v}", call, box, appended)).copy()) for v in "uv"}
        times = {"time": call * 8 + np.arange(box[0][1])} if appended else {}
        return xr.Dataset(data, times)

    def forecaster(self):
        """Appends to datasets, through xarray and by importing files, and writes regions."""
        from saltpan.xarray import write_dataset

        warnings.simplefilter("ignore")
        draw, file = self.draw, Path(self.dir, "files", f"{self.life}.nc")
        while self.running(0.3):
            node, name = (
                self.home if draw.random() < 0.5 else self.any_node(),
                draw.choice(self.datasets),
            )
            way = draw.choice(["xarray", "xarray", "dask", "import", "region", "dask region"])
            with self.call("dataset", node, way=way, name=name) as (op, note):
                pool, is_append = self.pool(node), "region" not in way
                box = whole(f"{name}/u", draw.randint(1, 3))
                if not is_append:
                    box = self.dataset_box(pool.open(f"{name}/time").shape[0])
                data = self.dataset(name, op["op"], box, is_append)
                data = data.chunk({"time": 1, "y": 3}) if "dask" in way else data
                if is_append and draw.random() < 0.5:
                    data.attrs["history"] = f"appended by {op['op']}"
                if way == "import":
                    data.to_netcdf(file)
                how = "append" if is_append else "stamp"
                note(effects=[[f"{name}/{v}", how, box] for v in "uv"], te=now())
                self.ring(node)
                if way == "import":
                    import_at_end(pool, file, name)
                elif is_append:
                    write_dataset(data, name, append_dim="time", pool=pool)
                else:
                    write_dataset(
                        data, name, region=dict(zip(["time", "y", "x"], index(box))), pool=pool
                    )

    def dataset_box(self, rows):
        box = random_box(self.draw, (rows, 6, 16), steps=False)
        box[0] = span(self.draw, rows, 3)
        box[2] = [max(1, box[2][0]), max(2, box[2][1]), 1]
        return box

    def corrector(self):
        """Writes to the datasets' arrays directly, and reads them through xarray."""
        draw = self.draw
        while self.running(0.08):
            node, name = self.any_node(), draw.choice(self.datasets)

            def plan():
                h = self.open(node, f"{name}/{draw.choice('uv')}", fresh=True)
                return h, self.dataset_box(h.array.shape[h.swapped])

            self.scribble(node, plan) if draw.random() < 0.6 else self.read_dataset(node, name)

    def founder(self):
        from saltpan.xarray import write_dataset

        pool = self.pool(0)
        for name in [
            *TILED,
            "log",
            "wide",
            "shelf/a",
            "shelf/b",
            "vault0",
            "vault1",
            "scratch",
            "slow",
            "rake",
            "attic",
        ]:
            create(pool, name, name.split("/")[0])
        ballast = pool.create("ballast", (int(os.environ["RECORD_CHECK_BALLAST"]), 1 << 17), "u8")
        for first in range(0, len(ballast), 12):
            with pool.transaction(ballast.write(np.s_[first : first + 12])).copying() as txn:
                for row in range(txn.shapes[0][0]):
                    txn.write_from(ballast_row(first + row), start=row << 17)
        pool.create("room", 2 << 20, "u1", mode=0o666)
        pool.create("totals", (1, 2), "u8", fill_value=1, mode=0o666)
        for node in range(self.nodes):
            create(pool, f"probe/{node}", "probe")
        for number, uid in enumerate(USERS):
            pool.chmod(f"vault{number}", 0o600)
            if not os.environ.get("RECORD_CHECK_ONE_USER"):
                pool.chown(f"vault{number}", uid, uid)
        for name in ("days", "casts"):
            with self.call("dataset", 0, way="first", name=name) as (op, note):
                box = whole(f"{name}/u")
                note(effects=[[f"{name}/{v}", "append", box] for v in "uv"], te=now())
                write_dataset(self.dataset(name, op["op"], box, True), name, pool=pool)
            assert op["result"] == "ok", op
