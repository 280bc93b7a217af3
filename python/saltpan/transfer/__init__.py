"""Moving datasets between the pool and netCDF files or Zarr stores.

Values are copied raw, in tiles, by a few threads, within a small share of the node's memory.
"""

import os
import stat
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import Any

from saltpan import _staging
from saltpan.pool import Pool
from saltpan.transfer import _choosing, _formats, _replacing, _splitting
from saltpan.transfer._copying import copy_variables
from saltpan.transfer._joining import Join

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


def export_dataset(
    pool: Pool,
    name: str,
    path: str | os.PathLike[str],
    *,
    snapshot: str | None = None,
    split: tuple[str, int] | None = None,
    # Off by default, since it deletes the earlier export. It keeps that until the new one is
    # synced; there is no gain to measure. Use it to renew an export. See
    # journal/bug-DS10-export-destroys-files.md.
    overwrite: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Write the arrays under `name`, at one version, to a Zarr store (`*.zarr`) or a netCDF-4 file.

    One variable, or one subgroup, comes with the coordinates that it has from outside itself.
    With `split`, such as `("time", 12)`, each 12 steps go to a file of their own, whose number is
    put before the suffix: `ocean-0.nc`, `ocean-1.nc`. The files appear once all are synced, and
    with `overwrite` replace all those of an earlier export. Returns the arrays' names.
    """
    path, name = Path(path), name.rstrip("/")
    if not path.parent.is_dir():
        raise FileNotFoundError(f"there is no directory {str(path.parent)!r}; make it first")
    if not os.access(path.parent, os.W_OK):
        raise PermissionError(f"you cannot write in {str(path.parent)!r}; pick another directory")
    with _choosing.chosen(pool, name, snapshot) as whole:
        _formats.drop_misfit_fills(whole)
        files = {path: whole} if split is None else _splitting.split(whole, path, *split)
        find_old = partial(_find_old, path, files, is_split=bool(split), overwrite=overwrite)
        with _replacing.replacing(path, find_old) as folder:
            for file, dataset in files.items():
                built = folder / file.name
                with _formats.writing(built, dataset, is_zarr=path.suffix == ".zarr") as targets:
                    copy_variables(pool, dataset.variables, targets, jobs, progress)
                if split:
                    _splitting.mark_as_part(built)
    return [each.data.name for each in whole.variables]


def _names(given: Collection[str]) -> tuple[str, ...]:
    """A string is one name. With `in`, it would also hold every name that is a part of it."""
    return (given,) if isinstance(given, str) else tuple(given)


def _existing(path: str | os.PathLike[str]) -> Path:
    if not os.path.exists(path):
        raise FileNotFoundError(f"there is no file or directory {os.fspath(path)!r}")
    return Path(path)


def _find_old(path: Path, files: Collection[Path], *, is_split: bool, overwrite: bool) -> set[Path]:
    """What an export to these files replaces. Raises if any of that is not its to replace."""
    old = {*filter(os.path.lexists, files), *(_splitting.earlier_parts(path) if is_split else ())}
    for each in sorted(old):
        name, mode = repr(str(each)), each.lstat().st_mode
        if stat.S_ISDIR(mode):
            if not (path.suffix == ".zarr" and _formats.is_store_or_empty(each)):
                raise IsADirectoryError(f"{name} is a folder; name a file in it")
            if stray := _formats.stray_file(each):
                raise FileExistsError(f"{str(stray)!r} is no part of the store; move it out first")
        elif not stat.S_ISREG(mode):
            raise FileExistsError(f"{name} is a link, a pipe or a device; name a plain file")
        if each not in files and not _splitting.is_part(each):
            advice = "pick another path, or delete it yourself"
            raise FileExistsError(f"{name} would pass for one of the files; {advice}")
        if not overwrite:
            raise FileExistsError(f"{name} exists; pick another path, or pass --overwrite")
    return old
