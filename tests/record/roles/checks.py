"""Roles that count in Fortran, wait for long, look up, end tiny views together, and heal losses."""

import json
import subprocess
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from ..client import COMMAND
from ..log import now
from ..stamps import TILED, ballast_row, whole
from .programs import C_ERRORS, C_IN_DOUBT
from .trials import Trials


class Checks(Trials):
    def fate(self, id):
        return self.persist("ask", lambda pool: pool.outcome(id))

    def fortranist(self):
        """Three programs of counter.f90 count in one array, each from its own node."""
        self.folder = Path(self.dir, "files", f"fortran-{self.life}")
        self.folder.mkdir()
        flags = subprocess.check_output([COMMAND, "flags", "--fortran"], text=True).split()
        flags.sort(key=lambda each: not each.endswith(".f90"))
        sources = sum(each.endswith(".f90") for each in flags)
        flags.insert(sources, Path(__file__).parents[1] / "counter.f90")
        subprocess.run(["gfortran", *flags, "-o", "counter"], cwd=self.folder, check=True)
        self.rounds(self.count, rest=2.0)

    def count(self, op, node, name):
        def run(via):
            command = ["timeout", "250", self.folder / "counter", self.dir, str(via), name]
            return subprocess.run(command, capture_output=True, text=True)

        self.pool(node).create(name, (4, 1 << 15), "i8")
        nodes, seen, ends = [node, self.any_node(), self.any_node()], {}, {}
        with ThreadPoolExecutor(3) as threads:
            runs = list(threads.map(run, nodes))
        for via, done in zip(nodes, runs):
            failure = done.returncode and f"{done.returncode}: {done.stderr[-300:]}"
            needs = [via] if "cannot reach" in done.stderr else None
            self.claim(op, [43, 37], "a Fortran program died", failure, 0, needs=needs)
            for word, *rest in map(str.split, done.stdout.splitlines()):
                if word == "saw":
                    seen[rest[0]] = [*map(int, rest[1:])]
                    continue
                names = dict(enumerate(["ok", *C_ERRORS])) | {C_IN_DOUBT: "InDoubt"}
                ends[rest[0]] = end = names.get(int(rest[-1]), "another error")
                self.claim(op, [43], "a Fortran call failed", end, "ok", needs="calm")
                usual = "ok", "Unavailable", "Refused", "NoSpace", "OutcomeUnknown", "InDoubt"
                self.claim(op, [43, 24], "a Fortran call failed oddly", end, *usual, needs=[via])
        for id in seen:
            if ends.get(id, "OutcomeUnknown") == "OutcomeUnknown":
                ends[id] = "ok" if self.fate(id) == "committed" else "Refused"
        torn = [each for each in seen.values() if each[0] != each[1]]
        self.claim(op, [43, 3], "a Fortran view was torn", torn, [])
        counts = sorted(seen[id][0] for id in seen if ends[id] == "ok")
        self.claim(op, [43, 4], "Fortran's updates overlapped", counts, [*range(len(counts))])
        total = self.persist("look", lambda pool: np.unique(pool.open(name)[:]).tolist())
        self.claim(op, [43, 8, 21], "Fortran's count is wrong", total, [len(counts)])

    def waiter(self):
        """Waits for a commit that another node makes up to 15 s later, whatever fails meanwhile."""
        self.rounds(self.wait_long)

    def wait_long(self, op, node, name):
        def wait():
            woke = array.wait_for_change(0, since=txn.version, timeout=120)
            return woke, now()

        def write(pool):
            pool.open(name)[0] = 1

        array = self.pool(node).create(name, (2, 8), "u1")
        with (txn := array.write(0)).copying():
            txn.write_from(np.zeros(8, "u1") + 2)
        with (txn := array.read()).copying():
            pass
        with ThreadPoolExecutor(1) as threads:
            waiting = threads.submit(wait)
            time.sleep(self.draw.uniform(0, 15))
            started = now()
            while not self.attempt("write", write):
                pass
            written = now()
        if error := waiting.exception():
            is_missed = "nothing changed" in str(error) and written < op["t0"] + 90
            self.claim(op, [27], "a long wait missed a commit", is_missed, False)
            raise error
        woke, at = waiting.result()
        self.claim(op, [27], "a wait ended before the commit", at > started, True)
        self.claim(op, [27], "a wait gave an old version", woke > txn.version, True)
        self.claim(op, [27], "a wait ended 30 s late", at - written < 30, True, needs=[node])

    def attempt(self, kind, action):
        with self.call(kind, node := self.any_node()):
            action(self.pool(node))
            return True
        time.sleep(0.3)

    def straggler(self):
        """Stages a part, and begins another after a pause of the batch's node."""
        node, name, sign = self.any_node(), f"straggler/{self.life}", Path(self.dir, "asleep")
        self.persist("make", lambda pool: pool.create(name, (2, 1), "u1"))

        def stage(row):
            pool = self.pool(node)
            with pool.transaction(pool.open(name).write(row), batch=batch).copying() as part:
                part.write_from(np.ones(1, "u1"))

        with self.call("publish", node) as (op, note), self.pool(node).batch() as batch:
            stage(0)
            sign.symlink_to(str(node))
            while sign.is_symlink() and self.running(0.1):
                pass
            try:
                stage(1)
            except self.sp.NotFound as error:
                note(missed=str(error), batch=batch.id)
        is_made = op["result"] == "ok" or op.get("outcome") == "committed"
        found = self.persist("look", lambda pool: pool.open(name)[:, 0].tolist())
        self.claim(op, [29, 21], "a paused batch appeared in part", found, [int(is_made)] * 2)

    def seeker(self):
        """Checked reads of 16 bytes on all nodes at once, at one version.

        Their rate is judged in a lull: `--roles seeker --faults none`.
        """
        self.rounds(self.seek, rest=0.1)

    def seek(self, op, node, name):
        def look_up(via):
            """In a child, whose exit status is 1 if a call fails."""
            array, found = self.sp.connect(self.dir, node=via).open(name), np.empty(2, "u8")
            places = np.random.default_rng(via).integers(0, values.size - 1, 3000).tolist()
            with array.read().copying() as txn:
                start, wrong = now(), []
                for at in places:
                    txn.read_into(found, start=at)
                    wrong += [at] * (found.tolist() != [at, at + 1])
                rate = len(places) / (now() - start)
            self.log(lookups_per_s=round(rate), node=via, t=now())
            self.claim(op, [13, 5], "a lookup found other bytes", wrong[:5], [])

        values = np.arange(4000 * 512, dtype="u8").reshape(4000, 512)
        array = self.pool(node).create(name, values.shape, "u8")
        for first in range(2):  # Neighbouring rows are in different extents.
            array[first::2] = values[first::2]
        children = [self.fork(lambda via=via: look_up(via)) for via in range(self.nodes)]
        codes = sorted({*map(self.reap, children)})
        self.claim(op, [13], "a lookup failed", codes, [0], needs="calm")

    def miniaturist(self):
        """Programs of one node end transactions of hundreds of tiny views together."""
        self.rounds(self.end_together, rest=2.0)

    def end_together(self, op, node, name):
        def write(rank):
            with self.call("miniature", node, view=True) as (own, _):
                pool = self.sp.connect(self.dir, node=node)
                array = pool.open(name)
                with pool.transaction(*(array.write((rank, n)) for n in range(300))) as views:
                    for view in views:
                        view[:4] = rank + 1
                    barrier.wait(60)
            barrier.abort()
            return own["result"] == "ok" or own.get("outcome") == "committed"

        self.pool(node).create(name, (4, 300, 1024), "u8")
        self.note(view=True)
        barrier = Gate(4)
        with ThreadPoolExecutor(4) as threads:
            made = list(threads.map(write, range(4)))
        found = self.persist("look", lambda pool: pool.open(name)[:, :, :4])
        found, wanted = [np.unique(each).tolist() for each in found], np.arange(1, 5) * made
        self.claim(op, [5, 21], "tiny views were saved in part", found, wanted[:, None].tolist())

    def translator(self):
        """Imports and exports encoded values, and moves a dataset with the command."""
        warnings.simplefilter("ignore")
        self.rounds(self.round_trip, self.move_by_command, rest=2.0)

    def round_trip(self, op, node, name):
        import xarray as xr

        from saltpan.transfer import export_dataset, import_files

        noise, paths = np.random.default_rng(op["op"]), []
        for day in range(3):
            packed = np.where(noise.random((2, 50)) < 0.2, np.nan, noise.random((2, 50)) * 100)
            variables = {"packed": (("time", "x"), packed), "flag": ("time", noise.random(2) < 0.5)}
            variables |= {"plain": (("time", "x"), packed.astype("f4"))}
            words = ["".join(noise.choice([*"ab ß海"], noise.integers(9))) for _ in range(2)]
            variables |= {"word": ("time", np.array(words, object))}
            times = np.datetime64("2020-01-01", "ns") + (day * 24 + np.array([0, 6], "m8[h]"))
            packing = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 50.0, "_FillValue": -9999}
            encoding = {"packed": packing, "time": {"units": "hours since 2020-01-01"}}
            paths.append(Path(self.dir, "files", f"encoded-{self.life}-{day}.nc"))
            xr.Dataset(variables, {"time": times}).to_netcdf(paths[-1], encoding=encoding)
        wanted = xr.concat([*map(xr.load_dataset, paths)], "time")
        import_files(self.pool(node), paths, name, along="time", jobs=1)
        with self.pool(node).snapshot(name) as fixed:
            is_same = xr.open_dataset(name, engine="saltpan", snapshot=fixed).equals(wanted)
        self.claim(op, [51], "encoded values came in wrong", is_same, True)
        paths[0].unlink()
        export_dataset(self.pool(node), name, paths[0])
        is_same = xr.load_dataset(paths[0]).equals(wanted)
        self.claim(op, [51, 50], "encoded values went out wrong", is_same, True)

    def move_by_command(self, op, node, name):
        place = lambda turn: (f"{name}/{turn}/a", f"{name}/{turn}/b")
        for each in place(0):
            self.pool(node).create(each, 1)
        seen = set()
        with ThreadPoolExecutor(1) as threads:
            moving = threads.submit(self.command, "mv", f"{name}/0", f"{name}/1")
            while not moving.done():
                seen.add(tuple(self.pool(node).list(name)))
        self.claim(op, [45], "half a `mv` was seen", sorted(seen - {place(0), place(1)}), [])
        allowed = [place(1), *[place(0)] * bool(moving.result().returncode)]
        self.claim(op, [45, 8], "`mv` left other names", self.pool(node).list(name), *allowed)

    def healer(self):
        """After the destruction: `status` names what is lost, and overwriting heals it."""
        deadline = now() + 60
        while (wrong := self.misreported_rows()) and now() < deadline:
            time.sleep(1)
        with self.call("weigh", 0) as (op, _):
            self.claim(op, [71, 62], "`status` and reads differ on lost rows", wrong, [])
        for name in TILED:
            deadline, ends = now() + 60, []
            while ends != ["ok", "ok"] and now() < deadline:
                ranges = ("write", whole(name)), ("read", None)
                ops = [self.one(self.any_node(), name, *each, secret=False) for each in ranges]
                ends = [op["result"] for op in ops]
            self.claim(ops[0], [62], "overwriting did not heal an array", ends, ["ok", "ok"])

    def misreported_rows(self):
        """The rows of the ballast that `status` calls lost and that can be read, or the reverse."""
        status, wrong = json.loads(self.saltpan("status", "--json") or "{}"), []
        lost = [bytes for name, bytes in status.get("lost", ()) if name == "ballast"]
        is_complete = sum(a["end"] - a["start"] for _, a in status.get("lost", ())) == status.get(
            "lost_bytes"
        )  # The list has a bound.
        self.log(lost=len(lost), is_complete=is_complete, t=now())
        with self.call("ballast", node := self.any_node()) as (_, note):
            array = self.pool(node).open("ballast")
            for row in range(0, len(array), 5):
                is_named = any(a["start"] < row + 1 << 20 and row << 20 < a["end"] for a in lost)
                try:
                    if not (array[row] == ballast_row(row)).all():
                        note(intact=False)
                    wrong += [row] * is_named
                except self.sp.RangeLost:
                    wrong += [row] * (is_complete and not is_named)
            return wrong
        return ["unavailable"]


class Gate(threading.Barrier):
    """A barrier that lets everybody through once one has given up."""

    def wait(self, timeout=None):
        try:
            return super().wait(timeout)
        except threading.BrokenBarrierError:
            return 0
