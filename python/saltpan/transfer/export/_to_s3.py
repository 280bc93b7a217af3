"""Exporting to S3. A store's chunks go straight there. A netCDF file is built in `$TMPDIR`."""

import re
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

from saltpan import _s3
from saltpan._dataset import Dataset
from saltpan._s3 import S3Path
from saltpan.transfer.export._tiles import Copier

Build = Callable[[Mapping[Path, Dataset], Copier, Path], None]


def check_free(path: S3Path, *, is_store: bool, is_split: bool, overwrite: bool) -> None:
    """Raises unless an export may go there. Only a single object can be replaced in one step."""
    if not path.key and (is_split or not is_store):
        raise ValueError(f"{str(path)!r} is a bucket; name a file in it")
    if is_split:
        numbered = re.compile(rf"{re.escape(path.stem)}-\d+{re.escape(Path(path.name).suffix)}")
        taken: Collection[str] = [*filter(numbered.fullmatch, path.parent.names(f"{path.stem}-"))]
    else:
        taken = [path.name] * path.exists()
    if not taken:
        return
    first = path.parent / min(taken) if is_split else path
    if not (is_store or is_split) and path.head():
        if not overwrite:
            raise FileExistsError(f"{str(path)!r} exists; pick another path, or pass --overwrite")
    elif overwrite:
        raise FileExistsError(
            f"{str(first)!r} exists, and S3 cannot replace several objects at once, so a failure "
            "would lose both exports; pick another path, or delete the old one"
        )
    else:
        _s3.check_free(first)


def write_files(
    files: Mapping[S3Path, Dataset],
    build: Build,
    copier: Copier,
    check: Callable[[], None],
    *,
    overwrite: bool,
) -> None:
    """The first of a series arrives last, so a series that has it is whole.

    `check` raises if what is there must stay. It is called before each upload.
    """
    for path in sorted(files, reverse=True):
        with _s3.scratch_folder() as folder:
            (scratch := folder / "scratch").mkdir()
            build({(file := folder / "file"): files[path]}, copier, scratch)
            check()
            _s3.put_file(file, path, is_new=not overwrite)


def write_stores(stores: Mapping[S3Path, Dataset], copier: Copier) -> None:
    """In the same order."""
    from saltpan.transfer.export import _zarr

    for path in sorted(stores, reverse=True):
        with _s3.new_prefix(path) as prefix:
            _zarr.write_to_s3(prefix, stores[path], copier)
