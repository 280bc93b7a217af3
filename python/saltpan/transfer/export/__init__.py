"""Writing a dataset, at one version, to netCDF files or Zarr stores."""

import os
import stat
from collections.abc import Collection, Mapping
from functools import partial
from pathlib import Path
from typing import Literal, get_args

from tqdm import tqdm

from saltpan import _crew
from saltpan._dataset import Dataset
from saltpan._s3 import S3Path, located
from saltpan.pool import Pool
from saltpan.transfer import _choosing, _formats, _positions
from saltpan.transfer.export import _helping, _replacing, _sources, _splitting, _subset, _to_s3
from saltpan.transfer.export._tiles import Copier

Format = Literal["netcdf4", "classic", "zarr"]


def export_dataset(
    pool: Pool,
    name: str,
    path: str | os.PathLike[str],
    *,
    snapshot: str | None = None,
    format: Format | None = None,
    variables: Collection[str] | None = None,
    ranges: Mapping[str, slice] | None = None,
    chunks: Mapping[str, int] | None = None,
    compress: int | None = None,
    split: tuple[str, int] | None = None,
    # Off by default, since it deletes the earlier export. It keeps that until the new one is
    # synced; there is no gain to measure. Use it to renew an export. See
    # journal/bug-DS10-export-destroys-files.md.
    overwrite: bool = False,
    # Off by default, since one process must publish. It spreads the work over machines. Use it in
    # all but one of the processes that make the same call. See journal/parallel-export.md.
    helper: bool = False,
    jobs: int | None = None,
    progress: bool = False,
) -> list[str]:
    """Write the arrays under `name`, at one version, to a netCDF file or a Zarr store.

    Variables and subgroups come with the coordinates that they have from outside themselves. The
    files appear once all are synced. It raises `PermissionDenied` if such a coordinate is closed to
    some who may change the variable that names it, unless `variables` has it.

    Args:
        pool: Where the arrays are.
        name: A dataset, or one subgroup or variable of it.
        path: The file or store to make, which may be `s3://BUCKET/KEY`.
        snapshot: A named snapshot to export, in place of the newest version.
        format: The default is "zarr" for `*.zarr`, and otherwise "netcdf4".
        variables: Only these, by their paths from `name`.
        ranges: Only these positions of some dimensions, such as `{"time": slice(0, 12)}`.
        chunks: The length of a chunk along some dimensions. It is whole along the others.
        compress: A level from 0, for none, to 9: of zlib in netCDF-4, and of Zstandard in Zarr.
        split: With `("time", 12)`, each 12 steps go to a file of their own, whose number is put
            before the suffix: `ocean-0.nc`, `ocean-1.nc`.
        overwrite: Replace all the files of an earlier export, unless the pool reads them in place.
        helper: Only work for another process, on any node, that makes the same call.
        jobs: How many threads to use. The default is one for each core, as memory allows.
        progress: Show a progress bar.

    Returns:
        The arrays' names; none for a helper.
    """
    target, name, jobs = located(path), name.rstrip("/"), _crew.checked_jobs(pool, jobs)
    path = Path(target.name) if isinstance(target, S3Path) else target
    format = _checked_format(path, format, is_encoded=bool(chunks or compress))
    if not isinstance(target, S3Path):
        _check_folder(path.parent)
    elif helper:
        raise _crew.NoLeader(is_on_s3=True)
    else:
        is_store = format == "zarr"
        _to_s3.check_free(target, is_store=is_store, is_split=bool(split), overwrite=overwrite)
    if variables is not None:
        variables = [variables] if isinstance(variables, str) else sorted(variables)
    command = pool.id, name, path.name, snapshot, format, variables, ranges, chunks, compress, split
    choose = partial(_choosing.chosen, pool, name, snapshot, variables, is_passed_on=True)
    if helper:
        _helping.help_with(path, command, jobs, choose, is_split=bool(split), overwrite=overwrite)
        return []
    with choose() as (fixed, chosen):
        for variable in chosen.variables:
            variable.data._check_has_all_rows()
        _formats.drop_misfit_fills(chosen)
        if format != "netcdf4":
            _formats.enums_as_flags(chosen)
        _subset.check_ranges(chosen, ranges or {})
        whole = _subset.narrowed(_subset.windowed(chosen), ranges or {})
        whole = _subset.stored_as(whole, chunks or {}, compress)
        files = {path: whole} if split is None else _splitting.split(whole, path, *split)
        _positions.check_cut(chosen, next(iter(files.values())))

        def find_old() -> set[Path]:
            old = _find_old(path, files, format, is_split=bool(split), overwrite=overwrite)
            _sources.check_unused(pool, old)
            return old

        total = sum(each.nbytes for dataset in files.values() for each in dataset.variables)
        names = [each.data.name for each in chosen.variables]
        room_bytes = pool._connection().memory_bytes // 16
        counting = partial(
            tqdm, total=total, unit="B", unit_scale=True, unit_divisor=1024, disable=not progress
        )
        if isinstance(target, S3Path):
            replaced = [target] if overwrite and not split else []
            (check := partial(_sources.check_unused, pool, replaced))()
            placed = {target.parent / it.name if split else target: files[it] for it in files}
            with counting() as bar:
                copier = Copier(_crew.Crew(jobs), room_bytes, bar.update)
                if format == "zarr":
                    _to_s3.write_stores(placed, copier)
                else:
                    build = partial(_write, format)
                    _to_s3.write_files(placed, build, copier, check, overwrite=bool(replaced))
            return names
        with _replacing.replacing(path, find_old) as folder, counting() as bar:
            built = {folder.absolute() / file.name: dataset for file, dataset in files.items()}
            with _crew.leading(folder, command, jobs) as leader:
                _write(format, built, Copier(leader, room_bytes, bar.update), leader.folder)
            for file in built if split else ():
                _splitting.mark_as_part(file)
            _helping.mark(min(built), command, fixed)
    return names


def _write(format: Format, files: Mapping[Path, Dataset], copier: Copier, scratch: Path) -> None:
    """Each library is optional, and takes memory once it is imported."""
    if format == "netcdf4":
        from saltpan.transfer.export import _netcdf

        _netcdf.write(files, copier, scratch)
    elif format == "zarr":
        from saltpan.transfer.export import _zarr

        _zarr.write(files, copier, scratch)
    else:
        from saltpan.transfer.export import _classic

        for file, dataset in files.items():
            _classic.write(file, dataset, copier)


def _checked_format(path: Path, format: Format | None, *, is_encoded: bool) -> Format:
    if format not in (None, *get_args(Format)):
        raise ValueError(f"the format is one of {', '.join(get_args(Format))}, not {format!r}")
    if format == "classic" and is_encoded:
        raise ValueError("classic netCDF has no chunks or compression; choose another format")
    return format or ("zarr" if path.suffix == ".zarr" else "netcdf4")


def _check_folder(folder: Path) -> None:
    if not folder.is_dir():
        raise FileNotFoundError(f"there is no directory {str(folder)!r}; make it first")
    if not os.access(folder, os.W_OK):
        raise PermissionError(f"you cannot write in {str(folder)!r}; pick another directory")


def _find_old(
    path: Path, files: Collection[Path], format: Format, *, is_split: bool, overwrite: bool
) -> set[Path]:
    """What an export to these files replaces. Raises if any of that is not its to replace."""
    old = {*filter(os.path.lexists, files), *(_splitting.earlier_parts(path) if is_split else ())}
    for each in sorted(old):
        name, mode = repr(str(each)), each.lstat().st_mode
        if stat.S_ISDIR(mode):
            if not (format == "zarr" and _formats.is_store_or_empty(each)):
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
