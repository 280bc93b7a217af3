"""Roles whose arrays rest on archives: files that are read in place, and `saltpan archive`.

Only the `referrer` uses the archive "flaky", whose files it spoils and which it takes away.
"""

import contextlib
import os
import shutil
import subprocess
import threading
import warnings
from pathlib import Path

import numpy as np

import saltpan

from ..client import COMMAND
from ..stamps import TILED
from .trials import Trials

ROWS, COLUMNS = 24, 1 << 16  # Three chunks of a store.


class Tiers(Trials):
    owes_a_check = False
    """However slow the machine, a role goes on until it has made its last check once."""

    def running(self, rest: float = 0.0) -> bool:
        return super().running(rest) or self.owes_a_check

    def cold_or(self, bucket: str) -> str:
        return bucket if "RECORD_CHECK_S3" in os.environ and self.draw.random() < 0.8 else "cold"

    def freezer(self) -> None:
        """Archives the arrays that the others write and read. The judge knows nothing of that."""
        from saltpan.transfer import archive

        while self.running(2):
            with self.call("freeze", node := self.any_node()) as (_, note):
                self.ring(node)
                pool, name = self.pool(node), self.draw.choice([*TILED, "log", "wide"])
                note(name=name, to=(to := self.cold_or("steady")))
                if pool.open(name).written_bytes:
                    note(archived_bytes=archive(pool, name, to=to).archived_bytes)

    def librarian(self) -> None:
        """Archives an array while it writes its rows, and kills some of those commands."""
        from saltpan.transfer import archive

        name, allowed = f"library-{self.life}", [{1} for _ in range(ROWS)]

        def fill(pool: saltpan.Pool) -> None:
            with contextlib.suppress(saltpan.AlreadyExists):
                pool.create(name, (ROWS, COLUMNS), "u8")
            pool.open(name)[:] = 1

        def write(done: threading.Event) -> None:
            while not done.wait(self.draw.random() / 20):
                with self.call("shelve", node := self.any_node(), name=name) as (op, _):
                    row, value = self.draw.randrange(ROWS), op["op"] * self.draw.randrange(2)
                    allowed[row].add(value)
                    self.pool(node).open(name)[row] = value
                    allowed[row] = {value}

        self.owes_a_check = True
        self.persist("ensure", fill)
        while self.running(0.5):
            writer = threading.Thread(target=write, args=[done := threading.Event()], daemon=True)
            writer.start()
            to = self.cold_or("shaky")
            with self.call("archive", node := self.any_node(), name=name, to=to):
                self.ring(node)
                if self.draw.random() < 0.25:
                    self.archive_until_killed(node, name, to)
                elif self.pool(node).open(name).written_bytes:
                    archive(self.pool(node), name, to=to)
            done.set(), writer.join()
            with self.call("consult", node := self.any_node()) as (op, _):
                seen = [{*np.unique(row).tolist()} for row in self.pool(node).open(name)[:]]
                wrong = [n for n, it in enumerate(seen) if len(it) > 1 or not it <= allowed[n]]
                self.claim(op, [140], "archiving changed rows", wrong, [])
                self.owes_a_check = False

    def archive_until_killed(self, node: int, name: str, to: str) -> None:
        """It is killed a little after its store appears."""
        root = Path(self.dir, to if to == "cold" else f"s3-{to}/objects/{to}")
        stores = lambda: {*root.glob(".saltpan-*/*")}
        env = os.environ | {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock"}
        before, words = stores(), [COMMAND, "archive", name, "--to", to]
        with subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL) as command:
            while command.poll() is None and stores() <= before and self.running(0.02):
                pass
            self.running(0.2)
            command.kill()

    def referrer(self) -> None:
        """Imports a Zarr store in place, may archive that, and then spoils what it rests on."""
        warnings.simplefilter("ignore")
        self.root, self.away = Path(self.dir, "flaky"), Path(self.dir, "flaky.away")
        self.owes_a_check = True
        self.rounds(self.read_in_place, rest=0.3)

    def read_in_place(self, op: dict, node: int, name: str) -> None:
        import zarr

        from saltpan.transfer import archive, import_files

        if self.away.exists():
            self.away.rename(self.root)
        shutil.rmtree(source := self.root / "run.zarr", ignore_errors=True)
        values = np.random.default_rng(op["op"]).integers(0, 1 << 62, (ROWS, COLUMNS), "u8")
        options = {"chunks": (8, COLUMNS), "dimension_names": ("t", "x")}
        zarr.open_group(source, mode="w").create_array("v", data=values, **options)
        import_files(pool := self.pool(node), [source], name, in_place=True)
        pool.open(f"{name}/v")[3] = values[3] = op["op"]
        if self.draw.random() < 0.5:
            store = Path(archive(pool, name, to="flaky").url)
            shutil.rmtree(source)
            source = store
        # No node has read the last chunk of either since it was written, so none has staged it.
        chunk, array = source / "v/c/2/0", self.pool(self.any_node()).open(f"{name}/v")
        self.claim(
            op, [141], "files gave other values", np.array_equal(array[:8], values[:8]), True
        )
        good, way = chunk.read_bytes(), self.draw.choice(["changed", "gone", "away"])
        if way == "away":
            self.root.rename(self.away)
        else:
            chunk.unlink()
            if way == "changed":
                chunk.write_bytes(good[:999] + bytes([good[999] ^ 1]) + good[1000:])
        try:
            # An `Unavailable` that is not the archive's is judged as any other call's.
            errors = (saltpan.RangeLost, *[saltpan.Unavailable] * (way == "away"))
            got = self.answer(lambda: array[ROWS - 1], *errors)
        finally:
            if way == "away":
                self.away.rename(self.root)
        right = {"changed": "SourceChanged", "gone": "RangeLost", "away": "Unavailable"}[way]
        self.claim(op, [142], f"a file that is {way} gave the wrong answer", got, right)
        self.owes_a_check = False
        if way == "away":
            is_same = np.array_equal(array[:], values)
            self.claim(op, [141], "an archive that is back gave other values", is_same, True)
