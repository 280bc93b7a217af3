"""Roles that use the bucket "shaky", whose server is killed and paused. They need `--s3`."""

import os
import shutil
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import saltpan

from .tiers import COLUMNS, ROWS, Tiers

BUCKET = "shaky"
STEPS, WIDTH = 512, 2048


def noise(seed: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(0, 1 << 62, (ROWS, COLUMNS), "u8")


class Objects(Tiers):
    def __init__(self, *args: Any) -> None:
        from ...s3 import minio

        super().__init__(*args)
        warnings.simplefilter("ignore")
        self.s3 = minio.client(os.environ["RECORD_CHECK_S3"])
        self.folder = Path(self.dir, "files", f"{self.role}-{self.life}")
        self.owed = {"grazer": {144}, "porter": {145, 147, 148}}[self.role]

    @property
    def owes_a_check(self) -> bool:
        return bool(self.owed)

    def claim(self, op: dict, promises: list[int], *args: Any, **options: Any) -> None:
        super().claim(op, promises, *args, **options)
        self.owed -= {*promises}

    def ask_s3(self, verb: str, **arguments: Any) -> Any:
        """The role's own request, repeated until the server is back."""
        from botocore.exceptions import BotoCoreError, ClientError

        deadline = time.monotonic() + 120
        while True:
            try:
                answer = getattr(self.s3, verb)(Bucket=BUCKET, **arguments)
                return answer["Body"].read() if verb == "get_object" else answer
            except (BotoCoreError, ClientError):
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def keys(self, prefix: str) -> list[str]:
        listed = self.ask_s3("list_objects_v2", Prefix=f"{prefix}/")
        return [it["Key"] for it in listed.get("Contents", ())]

    def clear(self, prefix: str) -> None:
        for key in self.keys(prefix):
            self.ask_s3("delete_object", Key=key)

    def with_own_keys(self, action: Callable[[], object]) -> bool:
        """Whether a call that reaches S3 by itself succeeds. The judge wants a cause if not."""
        try:
            action()
        except OSError as error:
            self.note(own_error=str(error)[:300])
            return False
        return True

    def grazer(self) -> None:
        """Reads each chunk of a netCDF object once, so every read needs the server."""
        self.folder.mkdir()
        self.rounds(self.index_steps, rest=0.1)

    def index_steps(self, op: dict, node: int, name: str) -> None:
        import netCDF4

        from saltpan.transfer import import_files

        values = np.arange(STEPS * WIDTH, dtype="u8").reshape(STEPS, WIDTH) | op["op"] << 32
        with netCDF4.Dataset(path := self.folder / "steps.nc", "w") as file:
            file.createDimension("t", STEPS), file.createDimension("x", WIDTH)
            file.createVariable("v", "u8", ("t", "x"), zlib=True, chunksizes=(1, WIDTH))[:] = values
        self.ask_s3("put_object", Key=(key := f"grazed-{self.life}.nc"), Body=path.read_bytes())
        urls = [f"s3://{BUCKET}/{key}"]
        if not self.with_own_keys(lambda: import_files(self.pool(node), urls, name, in_place=True)):
            return
        Path(self.dir, "grazing").touch()
        for row in self.draw.sample(range(STEPS), STEPS):
            if not self.running(0.05):
                return
            with self.call("graze", node := self.any_node()) as (read, _):
                self.ring(node)
                is_same = np.array_equal(self.pool(node).open(f"{name}/v")[row], values[row])
                self.claim(read, [144], "an object gave other values", is_same, True)

    def porter(self) -> None:
        """Spoils the objects that its arrays rest on, and sends datasets out and back."""
        self.rounds(self.spoil_object, self.keep_objects, self.send_and_fetch, rest=0.3)

    def import_store(self, op: dict, node: int, name: str) -> np.ndarray | None:
        """Three plain chunks in place, and one row written over them."""
        import zarr

        from saltpan.transfer import import_files

        shutil.rmtree(self.folder, ignore_errors=True)
        self.clear(self.folder.name)
        options = {"chunks": (8, COLUMNS), "dimension_names": ("t", "x"), "compressors": None}
        values = noise(op["op"])
        zarr.open_group(self.folder, mode="w").create_array("v", data=values, **options)
        for file in filter(Path.is_file, self.folder.rglob("*")):
            key = file.relative_to(self.folder.parent)
            self.ask_s3("put_object", Key=str(key), Body=file.read_bytes())
        pool, url = self.pool(node), f"s3://{BUCKET}/{self.folder.name}"
        self.ring(node)
        if not self.with_own_keys(lambda: import_files(pool, [url], name, in_place=True)):
            return None
        pool.open(f"{name}/v")[3] = values[3] = op["op"]
        return values

    def spoil_object(self, op: dict, node: int, name: str) -> None:
        from saltpan.transfer import archive

        if (values := self.import_store(op, node, name)) is None:
            return
        prefix, is_archived = self.folder.name, self.draw.random() < 0.5
        if is_archived:
            store = archive(self.pool(node), name, to=BUCKET).url
            self.clear(prefix)
            prefix = store.removeprefix(f"s3://{BUCKET}/")
        # No node has read the last chunk of either since it was written, so none has staged it.
        key, array = f"{prefix}/v/c/2/0", self.pool(self.any_node()).open(f"{name}/v")
        is_same = np.array_equal(array[:8], values[:8])
        self.claim(op, [144], "objects gave other values", is_same, True)
        good, way = self.ask_s3("get_object", Key=key), self.draw.choice(["changed", "gone"])
        if way == "gone":
            self.ask_s3("delete_object", Key=key)
        else:
            self.ask_s3(
                "put_object", Key=key, Body=good[:999] + bytes([good[999] ^ 1]) + good[1000:]
            )
        got = self.answer(lambda: array[ROWS - 1], saltpan.RangeLost)
        right = {"changed": "SourceChanged", "gone": "RangeLost"}[way]
        self.claim(op, [145], f"an object that is {way} gave the wrong answer", got, right)
        if is_archived:
            self.ask_s3("put_object", Key=key, Body=good)
            is_same = np.array_equal(array[:], values)
            self.claim(op, [144], "an object that is back gave other values", is_same, True)

    def keep_objects(self, op: dict, node: int, name: str) -> None:
        from saltpan.transfer import stage

        if (values := self.import_store(op, node, name)) is None:
            return
        if self.draw.random() < 0.5:
            stage(self.pool(self.any_node()), name)
        stage(self.pool(node), name, keep=True)
        self.clear(self.folder.name)
        array = self.pool(self.any_node()).open(f"{name}/v")
        got = [array.external_bytes, np.array_equal(array[:], values)]
        self.claim(op, [147], "kept bytes need their objects, or have changed", got, [0, True])

    def send_and_fetch(self, op: dict, node: int, name: str) -> None:
        """What was sent reads back. What failed reads back too, or does not open."""
        from saltpan.housekeeping import back_up, restore_backup
        from saltpan.transfer import export_dataset, import_dataset

        pool, back, url = (
            self.pool(node),
            f"{name}/back",
            f"s3://{BUCKET}/sent-{self.life}/{op['op']}",
        )
        self.clear(f"sent-{self.life}")
        array = pool.create(f"{name}/out/v", (ROWS, COLUMNS), "u8")
        array.dims, array[:] = ("t", "x"), noise(op["op"])
        way = self.draw.choice(["zarr", "netcdf4", "backup"])
        if way == "backup":
            send = lambda: back_up(pool, f"{name}/out", url)
            fetch = lambda: restore_backup(pool, url, f"{name}/out", to=back)
        else:
            send = lambda: export_dataset(pool, f"{name}/out", url, format=way)
            fetch = lambda: import_dataset(pool, url, back)
        self.ring(node)
        if self.with_own_keys(send):
            is_back = self.with_own_keys(fetch)
        else:
            self.keys(f"sent-{self.life}")  # Waits for the server.
            is_back = self.answer(fetch, OSError, ValueError) == "ok"
        if not is_back:
            return self.claim(op, [50], "a failed import left names", pool.list(back), [])
        is_same = np.array_equal(pool.open(f"{back}/v")[:], noise(op["op"]))
        self.claim(op, [148], f"{way} on S3 came back with other values", is_same, True)
