"""Reading a Zarr store from a zip, as sites with a quota of files keep them."""

import contextlib
import zipfile
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from zarr.storage import ZipStore

from saltpan._dataset import Dataset
from saltpan.transfer import _zarr
from saltpan.transfer._kinds import is_zarr_root


@contextlib.contextmanager
def reading(path: Path, drop: Collection[str]) -> Iterator[Dataset]:
    """The dataset in a zip of a store's contents, or of its folder."""
    with contextlib.ExitStack() as stack:
        try:
            archive = stack.enter_context(zipfile.ZipFile(path))
        except zipfile.BadZipFile:
            raise OSError(f"{str(path)!r} is a truncated or damaged zip; copy it again") from None
        if odd := next((each for each in archive.namelist() if "\\" in each), None):
            raise OSError(
                f"{str(path)!r} has paths with backslashes, such as {odd}, which Zarr would pass "
                "over; unpack it first, as `unzip` can"
            )
        root = _root(zipfile.Path(archive), path)
        store = ZipStore(path, mode="r")
        store._sync_open()
        stack.callback(store.close)
        # A store that is one array gives the variable its name.
        shown = path / root.at if root.at else path.with_name(path.name.removesuffix(".zip"))
        yield stack.enter_context(_zarr.reading_store(store, shown, root, drop, root.at))


def _root(folder: Any, path: Path) -> Any:
    while not is_zarr_root(folder):
        inner = [each for each in folder.iterdir() if each.is_dir() and each.name != "__MACOSX"]
        if len(inner) != 1:
            raise OSError(f"{str(path)!r} is a zip, but not of one Zarr store; unpack it first")
        (folder,) = inner
    return folder
