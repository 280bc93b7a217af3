"""Moving datasets between the pool and netCDF files or Zarr stores.

Values are copied raw, in tiles, by a few threads, within a small share of the node's memory.
"""

import os
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

from saltpan import _staging
from saltpan.pool import Pool
from saltpan.transfer import _formats
from saltpan.transfer._copying import copy_variables
from saltpan.transfer._joining import Join
from saltpan.transfer.export import export_dataset

__all__ = ["export_dataset", "import_dataset", "import_files"]


def import_dataset(
    pool: Pool,
    path: str | os.PathLike[str],
    name: str,
    *,
    drop: Collection[str] = (),
    attrs: Mapping[str, Mapping[str, Any]] | None = None,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Load a netCDF file or a Zarr store, each variable as the array `name/variable`.

    The arrays appear together once all are complete, or not at all. Returns their names.
    The other arguments are those of `import_files`.
    """
    name = name.rstrip("/")
    _staging.check_free(pool, name)
    reader, path = _formats.Reader(_names(drop), attrs or {}), _existing(path)
    with _staging.stage(pool, name) as stage:
        with reader.open(path) as dataset:
            arrays = stage.create(dataset)
            copy_variables(pool, dataset.variables, arrays, jobs, progress, is_to_pool=True)
        stage.publish_new(arrays)
    return [f"{name}/{variable.path}" for variable in dataset.variables]


def import_files(
    pool: Pool,
    paths: Iterable[str | os.PathLike[str]],
    name: str,
    *,
    along: str,
    # Off by default, so that a name in use is an error. Use it to add later files to a dataset
    # without loading it all again; the gain was not measured. See journal/joining-files.md.
    append: bool = False,
    start: int | None = None,
    drop: Collection[str] = (),
    attrs: Mapping[str, Mapping[str, Any]] | None = None,
    # The next three let an import go on that would be refused; there is no gain to measure. They
    # are off since `recode` rewrites the dataset, `lossy` changes values, and `allow_repeats` hides
    # a file that is given twice. Use one when an error names it, and you accept that. See
    # journal/read-back-rule.md.
    recode: Collection[str] = (),
    lossy: Collection[str] = (),
    allow_repeats: bool = False,
    executor: Executor | None = None,
    # Off by default, since one process must check and publish. It spreads the copying over
    # machines; that gain was not measured. Use it in all but one of the processes that make the
    # same call. See journal/joining-files.md.
    helper: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Load many netCDF files or Zarr stores as one dataset, joined in the order given.

    The files may differ in length, time units, packing, fill value and valid range. Every value
    reads back as its file gave it, or an error names the file and a remedy. The result appears
    whole, or not at all. If the call is interrupted, making it again within a day resumes it.

    Args:
        pool: Where to load them.
        paths: The files.
        name: Each variable becomes the array `name/variable`.
        along: The dimension to join along.
        append: Add them to the end of the dataset that has that name.
        start: With `append`, the length that the dataset must have. Give it to append files that
            another process has appended within the last day.
        drop: Variables to leave out.
        attrs: Attributes to read in place of the files' own, such as `{"temp": {"units": "K"}}`.
            `None` takes one away.
        recode: With `append`, stored variables to rewrite in a type that holds the files too.
        lossy: Variables whose values may be rounded, or become missing.
        allow_repeats: Take a time, or another label of the dimension, more than once.
        executor: Processes to check and copy the files, such as Dask's `client.get_executor()`.
        helper: Only copy files for another process, on any node, that makes the same call.
        jobs: How many tiles to copy at once.
        progress: Show progress bars.

    Returns:
        The names of the arrays that were made or lengthened; none for a helper.
    """
    files = [_existing(each).absolute() for each in paths]
    reader, name = _formats.Reader(_names(drop), attrs or {}), name.rstrip("/")
    recode, lossy = _names(recode), _names(lossy)
    if start is not None and not append:
        raise ValueError("`--start` says where an append is to start, so it needs `--append`")
    join = Join(pool, files, name, along, reader, append, recode, lossy, allow_repeats, jobs, start)
    if not join.paths:
        raise ValueError("name at least one file to import")
    if helper:
        join.help(executor)
        return []
    return join.lead(executor, progress)


def _names(given: Collection[str]) -> tuple[str, ...]:
    """A string is one name. With `in`, it would also hold every name that is a part of it."""
    return (given,) if isinstance(given, str) else tuple(given)


def _existing(path: str | os.PathLike[str]) -> Path:
    if not os.path.exists(path):
        raise FileNotFoundError(f"there is no file or directory {os.fspath(path)!r}")
    return Path(path)
