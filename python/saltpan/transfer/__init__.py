"""Moving datasets between the pool and netCDF files or Zarr stores.

Values are copied raw, in tiles, by a few threads, within a small share of the node's memory.
"""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from saltpan import _dataset, _staging
from saltpan.pool import Pool
from saltpan.transfer._copying import copy_variables

__all__ = ["export_dataset", "import_dataset"]


def import_dataset(
    pool: Pool, path: str | os.PathLike[str], name: str, *, jobs: int = 4, progress: bool = False
) -> list[str]:
    """Load a netCDF file or a Zarr store, each variable as the array `name/variable`.

    The arrays appear together once all are complete, or not at all. Returns their names.
    """
    path = Path(path)
    if not path.exists():
        raise FileNotFoundError(f"there is no file or directory {str(path)!r}")
    with (
        _format(is_zarr=path.is_dir()).reading(path) as dataset,
        _staging.staged(pool, name, dataset) as arrays,
    ):
        copy_variables(pool, dataset.variables, arrays, jobs, progress)
    return [f"{name.rstrip('/')}/{variable.path}" for variable in dataset.variables]


def export_dataset(
    pool: Pool,
    name: str,
    path: str | os.PathLike[str],
    *,
    snapshot: str | None = None,
    overwrite: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Write the arrays under `name`, at one version, to a Zarr store (`*.zarr`) or a netCDF-4 file.

    `path` appears once it is complete, or not at all. Returns the arrays' names.
    """
    path, name = Path(path), name.rstrip("/")
    if path.exists() and not overwrite:
        raise FileExistsError(f"{str(path)!r} exists; pick another path, or pass --overwrite")
    if not path.parent.is_dir():
        raise FileNotFoundError(f"there is no directory {str(path.parent)!r}; make it first")
    if not os.access(path.parent, os.W_OK):
        raise PermissionError(f"you cannot write in {str(path.parent)!r}; pick another directory")
    with pool.snapshot(name) if snapshot is None else pool.open_snapshot(snapshot) as fixed:
        arrays = fixed.under(name)
        dataset = _dataset.from_arrays(name, arrays)
        with (
            _replacing(path) as partial,
            _format(is_zarr=path.suffix == ".zarr").writing(partial, dataset) as targets,
        ):
            copy_variables(pool, dataset.variables, targets, jobs, progress)
    return [array.name for array in arrays]


def _format(*, is_zarr: bool) -> Any:
    # Each library is optional, and takes memory that the other format can use.
    if is_zarr:
        from saltpan.transfer import _zarr

        return _zarr
    from saltpan.transfer import _netcdf

    return _netcdf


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
