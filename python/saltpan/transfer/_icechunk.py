"""Reading one snapshot of an Icechunk repository that is in a folder."""

import contextlib
from collections.abc import Collection, Iterator
from pathlib import Path

import icechunk

from saltpan._dataset import Dataset
from saltpan.transfer import _zarr


@contextlib.contextmanager
def reading(path: Path, drop: Collection[str], snapshot: str) -> Iterator[Dataset]:
    """The dataset in the snapshot of this id."""
    repository = _open(path)
    session = repository.readonly_session(snapshot_id=snapshot)
    # A repository could name any file or server, which its reader would then open.
    if repository.config.virtual_chunk_containers and (
        others := session.all_virtual_chunk_locations()
    ):
        raise OSError(
            f"{str(path)!r} has virtual chunks, whose values are in other files, such as "
            f"{min(others)!r}; import those files"
        )
    with _zarr.reading_store(session.store, path, None, drop) as dataset:
        yield dataset


def snapshot_id(path: Path, revision: str | None) -> str:
    """That of a branch, a tag or a snapshot. The default is the branch `main`."""
    repository, name = _open(path), revision or "main"
    branches, tags = repository.list_branches(), repository.list_tags()
    found = {repository.lookup_branch(name)} if name in branches else set()
    found |= {repository.lookup_tag(name)} if name in tags else set()
    with contextlib.suppress(icechunk.IcechunkError, ValueError):
        found = found or {repository.lookup_snapshot(name).id}
    if len(found) != 1:
        problem = "both a branch and a tag" if found else "no branch, tag or snapshot"
        choices = ", ".join(sorted(found or branches | tags))
        raise ValueError(
            f"{str(path)!r} has {problem} {name!r}; give `--revision` one of {choices}"
        )
    return found.pop()


def _open(path: Path) -> icechunk.Repository:
    icechunk.set_logs_filter("error")  # It warns that a folder is unsafe for concurrent commits.
    try:
        return icechunk.Repository.open(icechunk.local_filesystem_storage(str(path)))
    except icechunk.IcechunkError as error:
        raise OSError(
            f"Icechunk {icechunk.__version__} cannot open {str(path)!r}; if a later release wrote "
            f"it, install that: {str(error).strip().splitlines()[0]}"
        ) from None
    finally:
        icechunk.set_logs_filter(None)
