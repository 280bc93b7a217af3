"""Moving datasets between the pool and netCDF files or Zarr stores.

Values are copied raw, in tiles, by a few threads, within a small share of the node's memory.
"""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import Executor
from pathlib import Path

from saltpan import _dataset, _staging
from saltpan.pool import Pool
from saltpan.transfer import _formats, _splitting
from saltpan.transfer._copying import copy_variables
from saltpan.transfer._joining import Join

__all__ = ["export_dataset", "import_dataset", "import_files"]


def import_dataset(
    pool: Pool, path: str | os.PathLike[str], name: str, *, jobs: int = 4, progress: bool = False
) -> list[str]:
    """Load a netCDF file or a Zarr store, each variable as the array `name/variable`.

    The arrays appear together once all are complete, or not at all. Returns their names.
    """
    with (
        _formats.reading(_existing(path)) as dataset,
        _staging.staged(pool, name, dataset) as arrays,
    ):
        copy_variables(pool, dataset.variables, arrays, jobs, progress, is_to_pool=True)
    return [f"{name.rstrip('/')}/{variable.path}" for variable in dataset.variables]


def import_files(
    pool: Pool,
    paths: Iterable[str | os.PathLike[str]],
    name: str,
    *,
    along: str,
    append: bool = False,
    drop: Collection[str] = (),
    executor: Executor | None = None,
    helper: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Load many netCDF files or Zarr stores as one dataset, joined in the order given.

    The files may differ in length, time units, packing and fill value. One that is damaged, does
    not fit the others or repeats a time raises an error that names it. The result appears whole, or
    not at all. If the call is interrupted, making it again within a day resumes it.

    Args:
        pool: Where to load them.
        paths: The files.
        name: Each variable becomes the array `name/variable`.
        along: The dimension to join along.
        append: Add them to the end of the dataset that has that name.
        drop: Variables to leave out.
        executor: Processes to check and copy the files, such as Dask's `client.get_executor()`.
        helper: Only copy files for another process, on any node, that makes the same call.
        jobs: How many tiles to copy at once.
        progress: Show progress bars.

    Returns:
        The names of the arrays that were made or lengthened; none for a helper.
    """
    join = Join(
        pool,
        [_existing(each).absolute() for each in paths],
        name.rstrip("/"),
        along,
        append,
        drop,
        jobs,
    )
    if not join.paths:
        raise ValueError("name at least one file to import")
    if helper:
        join.help()
        return []
    return join.lead(executor, progress)


def export_dataset(
    pool: Pool,
    name: str,
    path: str | os.PathLike[str],
    *,
    snapshot: str | None = None,
    split: tuple[str, int] | None = None,
    overwrite: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Write the arrays under `name`, at one version, to a Zarr store (`*.zarr`) or a netCDF-4 file.

    With `split`, such as `("time", 12)`, each 12 steps go to a file of their own, whose number is
    put before the suffix: `ocean-0.nc`, `ocean-1.nc`. A file appears once it is complete, or not at
    all. Returns the arrays' names.
    """
    path, name = Path(path), name.rstrip("/")
    if not path.parent.is_dir():
        raise FileNotFoundError(f"there is no directory {str(path.parent)!r}; make it first")
    if not os.access(path.parent, os.W_OK):
        raise PermissionError(f"you cannot write in {str(path.parent)!r}; pick another directory")
    with pool.snapshot(name) if snapshot is None else pool.open_snapshot(snapshot) as fixed:
        arrays = fixed.under(name)
        whole = _dataset.from_arrays(name, arrays)
        files = {path: whole} if split is None else _splitting.split(whole, path, *split)
        if not overwrite and (taken := next(filter(Path.exists, files), None)):
            raise FileExistsError(f"{str(taken)!r} exists; pick another path, or pass --overwrite")
        for file, dataset in files.items():
            with (
                _replacing(file) as partial,
                _formats.writing(partial, dataset, is_zarr=path.suffix == ".zarr") as targets,
            ):
                copy_variables(pool, dataset.variables, targets, jobs, progress)
    return [array.name for array in arrays]


def _existing(path: str | os.PathLike[str]) -> Path:
    if not os.path.exists(path):
        raise FileNotFoundError(f"there is no file or directory {os.fspath(path)!r}")
    return Path(path)


@contextlib.contextmanager
def _replacing(path: Path) -> Iterator[Path]:
    """Give a hidden path to build at. If the block succeeds, that takes the place of `path`."""
    workshop = Path(tempfile.mkdtemp(prefix=f".{path.name}.", suffix=".partial", dir=path.parent))
    new, old = workshop / "new", workshop / "old"
    try:
        yield new
        # A directory cannot be replaced in one step.
        if path.suffix == ".zarr" and path.exists():
            path.rename(old)
        new.replace(path)
    finally:
        if old.exists() and not path.exists():
            old.rename(path)
        shutil.rmtree(workshop)
