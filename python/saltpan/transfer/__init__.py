"""Moving datasets between the pool and netCDF files or Zarr stores.

Values are copied raw, in tiles, by a few threads, within a small share of the node's memory.

Each function is also a command, whose `--help` has the finer rules: `saltpan import --help`.
"""

import os
from collections.abc import Collection, Iterable, Mapping, Sequence
from concurrent.futures import Executor
from typing import Any, Literal

from saltpan import _staging
from saltpan._advice import command, option
from saltpan._s3 import Location, S3Path, located
from saltpan.errors import AlreadyExists
from saltpan.pool import Pool
from saltpan.transfer import _decomposition, _formats, _room
from saltpan.transfer._copying import copy_variables
from saltpan.transfer._editing import Naming
from saltpan.transfer._joining import Join
from saltpan.transfer._rules import Rules
from saltpan.transfer.archiving import Archived, archive
from saltpan.transfer.export import export_dataset
from saltpan.transfer.in_place import check_kinds
from saltpan.transfer.in_place.staging import Staged, stage

__all__ = [
    "Archived",
    "Staged",
    "archive",
    "export_dataset",
    "import_dataset",
    "import_files",
    "stage",
]


def import_dataset(
    pool: Pool,
    path: str | os.PathLike[str],
    name: str,
    *,
    drop: Collection[str] = (),
    rename: Mapping[str, str] | None = None,
    attrs: Mapping[str, Mapping[str, Any]] | None = None,
    revision: str | None = None,
    room_check: bool = True,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Load a netCDF file, a Zarr store (also in a zip) or an Icechunk repository.

    Each variable becomes the array `name/variable`. The arrays appear together once all are
    complete, or not at all. Returns their names. The other arguments are those of `import_files`.
    """
    name = name.rstrip("/")
    _check_free(pool, name)
    reader = _formats.Reader(_names(drop), rename or {}, attrs or {}, revision=revision)
    source = _existing(path)
    listed = reader.fingerprint(source) if isinstance(source, S3Path) else None
    with _staging.stage(pool, name) as hidden:
        with reader.open(source) as dataset:
            reader.check_used({each.path: each.dims for each in dataset.variables})
            _decomposition.of(dataset).warn_if_a_tile(str(source))
            if room_check:
                _room.check_variables(pool, name, dataset.variables)
            arrays = hidden.create(dataset)
            copy_variables(
                pool, dataset.variables, arrays, jobs, progress, is_to_pool=True, file=source
            )
        if listed:
            reader.check_unchanged(source, listed)
        hidden.publish_new(arrays)
    return [f"{name}/{variable.path}" for variable in dataset.variables]


def import_files(
    pool: Pool,
    paths: Iterable[str | os.PathLike[str]],
    name: str,
    *,
    along: str | Sequence[str] = (),
    by: str | Mapping[str, str] | None = None,
    from_name: Mapping[str, str] | None = None,
    name_format: Mapping[str, str] | None = None,
    # Off by default, so that a name in use is an error. Use it to add later files to a dataset
    # without loading it all again; the gain was not measured. See journal/joining-files.md.
    append: bool = False,
    start: int | None = None,
    # Off by default, since the arrays then depend on the files, which must lie under an archive and
    # never change. It needs no flash, and no time to copy. Use it for what the pool cannot hold, or
    # reads only in part. See journal/external-extents.md.
    in_place: bool = False,
    drop: Collection[str] = (),
    rename: Mapping[str, str] | None = None,
    attrs: Mapping[str, Mapping[str, Any]] | None = None,
    stack: Collection[str] = (),
    # The next five let an import go on that would be refused; there is no gain to measure. They are
    # off since `recode` rewrites the dataset, `lossy` and `overlap` give up values, `allow_repeats`
    # hides a file that is given twice, and `allow_gaps` one that is missing. Use one when an error
    # names it, and you accept that. See journal/read-back-rule.md and journal/files-as-boxes.md.
    recode: Collection[str] = (),
    lossy: Collection[str] = (),
    overlap: Literal["first", "last"] | None = None,
    allow_repeats: bool = False,
    allow_gaps: bool = False,
    revision: str | None = None,
    room_check: bool = True,
    executor: Executor | None = None,
    # Off by default, since one process must check and publish. It spreads the copying over
    # machines; that gain was not measured. Use it in all but one of the processes that make the
    # same call. See journal/joining-files.md.
    helper: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> list[str]:
    """Load many files as one dataset: steps in time, a model's tiles, variables, an ensemble.

    The files may differ in length, time units, packing, fill value and valid range. Every value
    reads back as its file gave it, or an error names the file and a remedy. The result appears
    whole, or not at all. If the call is interrupted, making it again within a day resumes it.

    Args:
        pool: Where to load them.
        paths: netCDF files, Zarr stores (also in zips) or Icechunk repositories. A file or a
            store may be `s3://BUCKET/KEY`, which is read with your own credentials.
        name: Each variable becomes the array `name/variable`.
        along: The dimension to join along, or several. One that the files lack is made. Tiles of
            FMS, MOM, NEMO and ROMS say where they lie, so their dimensions need not be named.
        by: What tells one step from another, if not the dimension's coordinate: a variable, such
            as "Times"; one with a format of `strptime`, such as "date:%d/%m/%Y"; or "order", if
            the files just follow each other. With several dimensions, a mapping from those.
        from_name: For some of those dimensions, a regular expression that finds each file's place
            in its path, such as `{"member": "run([0-9]+)/"}`.
        name_format: For some of those, the format of `strptime` in which that is a date.
        append: Add their steps to the end of the dataset that has that name, along the first
            dimension named, and add the variables that it lacks.
        start: With `append`, the length that the dataset must have. An append by order needs it,
            since nothing else would show a repeat.
        in_place: Copy only coordinates and an index. Values are fetched from the files, which lie
            under an archive, when they are read. What cannot be is copied, with a warning.
        drop: Variables to leave out, by the names that they have in the files.
        rename: New names for variables and dimensions, such as `{"nav_lat": "nav_lat_u"}`.
        attrs: Attributes to read in place of the files' own, such as `{"temp": {"units": "K"}}`.
            `None` takes one away. The global ones are those of `""`.
        stack: Variables that are to get the dimensions of `along`, though the files' lack them.
        recode: With `append`, stored variables to rewrite in a type that holds the files too.
        lossy: Variables whose values may be rounded, or become missing. Of one that all files
            should have alike, such as a grid, one file's is then taken for all.
        overlap: Which file counts, in the order given, where two give the same step, or different
            values for the same cell. A stored dataset is the first.
        allow_repeats: Like `by="order"`, for the dimension that an append would lengthen.
        allow_gaps: Let what no file gives read as missing.
        revision: The branch, tag or snapshot of an Icechunk repository, if not `main`.
        room_check: Raise `NoSpace` before copying if the quota or the flash is too small.
        executor: Processes to check and copy the files, such as Dask's `client.get_executor()`.
        helper: Only copy files for another process, on any node, that makes the same call.
        jobs: How many tiles to copy at once.
        progress: Show progress bars.

    Returns:
        The names of the arrays that were made or changed; none for a helper.
    """
    files = [it if isinstance(it, S3Path) else it.absolute() for it in map(_existing, paths)]
    name = name.rstrip("/")
    if not files:
        raise ValueError("name at least one file to import")
    if in_place:
        check_kinds(files)
    dims = _names(along)
    if isinstance(by, str) and len(dims) != 1:
        remedy = f"write {option('--by', f'{dims[0]}={by}')}" if dims else "add `--along`"
        raise ValueError(f"{option('--by', by)} does not say which dimension it is for; {remedy}")
    keys = {dims[0]: by} if isinstance(by, str) else by or {}
    drop, stack, recode, lossy = (tuple(sorted(_names(it))) for it in (drop, stack, recode, lossy))
    rules = Rules(
        *(dims, keys, from_name or {}, name_format or {}, append, start),
        *(stack, recode, lossy, overlap, allow_repeats, allow_gaps),
    )
    labelled = {dim: _naming(pool, name, files, dim, rules) for dim in dims}
    reader = _formats.Reader(drop, rename or {}, attrs or {}, labelled, revision)
    join = Join(pool, files, name, reader, rules, jobs, room_check, in_place)
    if helper:
        join.help(executor)
        return []
    if not append:
        _check_free(pool, name)
    return join.lead(executor, progress)


def _naming(
    pool: Pool, name: str, files: Sequence[Location], dim: str, rules: Rules
) -> Naming | None:
    if (naming := rules.naming(dim)) is None:
        return None
    is_stored = rules.append and f"{name}/{dim}" in pool
    return naming.among(map(str, files), pool.open(f"{name}/{dim}").dtype if is_stored else None)


def _check_free(pool: Pool, name: str) -> None:
    try:
        _staging.check_free(pool, name)
    except AlreadyExists:
        raise AlreadyExists(
            f"{name!r} exists; pick another name, add steps or variables to it with `--append`, or "
            f"run {command('saltpan rm -r', name)}"
        ) from None


def _names(given: Collection[str]) -> tuple[str, ...]:
    """A string is one name. With `in`, it would also hold every name that is a part of it."""
    return (given,) if isinstance(given, str) else tuple(given)


def _existing(path: str | os.PathLike[str]) -> Location:
    """What is on S3 is looked for later, by several processes."""
    if not isinstance(found := located(path), S3Path) and not os.path.exists(path):
        raise FileNotFoundError(f"there is no file or directory {os.fspath(path)!r}")
    return found
