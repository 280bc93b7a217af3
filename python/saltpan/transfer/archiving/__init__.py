"""Moving cold arrays to an archive, as a Zarr store that their bytes then rest on.

The node writes, checks and swaps the chunks: see crates/saltpan-proto/src/archiving.rs. This side
chooses the arrays, and describes them in Zarr's terms.
"""

import json
import os
from collections.abc import Callable, Set
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any, NamedTuple

from tqdm import tqdm

from saltpan._dataset import Variable
from saltpan.array import Array
from saltpan.errors import NotFound, Unavailable
from saltpan.pool import Pool
from saltpan.transfer import _choosing, _formats
from saltpan.transfer.in_place.staging import resting_bytes


class Archived(NamedTuple):
    """The store's path or URL, the arrays' bytes that rest on it now, and those still on flash.

    The last are those written meanwhile. Coordinates and scalars are not counted.
    """

    url: str
    archived_bytes: int
    left_bytes: int


def archive(pool: Pool, name: str, *, to: str, jobs: int = 4, progress: bool = False) -> Archived:
    """Write an array or a dataset to an archive as Zarr, read that back, and free the flash.

    Names, rights and values stay, and reads fetch from the archive. Others may go on writing, and
    what they write stays on flash. So do a group's coordinates, scalars and scratch arrays, and
    all that snapshots and copies keep. If the call is interrupted, nothing is lost: make it again.

    Args:
        pool: Where the arrays are.
        name: An array or a group. The caller must own the arrays.
        to: The name that the operator has given the archive.
        jobs: How many parts of up to 256 MiB to write at once.
        progress: Show progress bars.

    Raises:
        Unavailable: Because of a change meanwhile, some bytes may still rest on other files.
    """
    from saltpan.transfer.archiving import _metadata  # Zarr is optional.

    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    with _choosing.chosen(pool, name := name.rstrip("/"), None, None) as (_, dataset):
        variables = dataset.variables
        leaving = {it.data.name: it for it in variables if _leaves_flash(it, name)}
        if not any(it.data.written_bytes for it in leaving.values()):
            raise ValueError(f"{name!r} has no written bytes to archive, beside any coordinates")
        _metadata.check_paths(dataset)
        _formats.drop_misfit_fills(dataset)
        _formats.enums_as_flags(dataset)
        members = [{"path": it.path, "is_swapped": it.data.name in leaving} for it in variables]
        reading = pool.transaction(*(it.data.read() for it in variables))
        # The transaction ends first, which stops the threads' calls.
        with ThreadPoolExecutor(jobs) as threads, reading.copying():
            native = reading._opened().native

            def take(step: Any) -> Any:
                return json.loads(native.archive(json.dumps(step)))

            def repeat(step: str, what: str, total: int) -> None:
                units: dict[str, Any] = {"unit": "B", "unit_scale": True, "unit_divisor": 1024}
                with tqdm(desc=what, total=total, disable=not progress, **units) as bar:
                    runs = [threads.submit(_repeat, take, step, bar.update) for _ in range(jobs)]
                    for run in as_completed(runs):
                        run.result()

            opened = take({"Open": {"archive": to, "members": members}})["Opened"]
            *inner, root = (
                {"Describe": {"path": path, "metadata": text}}
                for path, text in _metadata.describe(dataset, opened["chunk_shapes"])
            )
            repeat("Write", "writing", sum(it.nbytes for it in variables))
            [*threads.map(take, inner)]
            take(root)
            repeat("Swap", "freeing", sum(it.nbytes for it in leaving.values()))
    archived_bytes, left_bytes = _count(
        pool, name, {it.data._id for it in leaving.values()}, opened["url"]
    )
    return Archived(opened["url"], archived_bytes, left_bytes)


def _count(pool: Pool, name: str, sent: Set[int], url: str) -> tuple[int, int]:
    """The bytes under a name that rest on a store, and those of the `sent` arrays still on flash.

    A success says that nothing under the name needs another file, so it raises unless that is sure.
    """
    place = os.path.realpath(url) if os.path.isabs(url) else url
    advice = "keep their old files and stores, and archive it again"
    moved = Unavailable(
        f"arrays of {name!r} were moved or deleted while they were archived, so they cannot be "
        f"checked; {advice} by its present name"
    )
    now, total, strays = pool._tree(name, with_attrs=False).arrays, 0, {}
    if sent - {it.id for it in now}:
        raise moved
    for info in (it for it in now if it.external_bytes):
        try:
            external, archived = resting_bytes(Array(pool, info), [], [place])
        except NotFound as error:
            raise moved from error
        total += archived
        if external > archived:
            strays[info.name] = external - archived
    if strays:
        raise Unavailable(
            f"{sum(strays.values()):,} bytes of {', '.join(map(repr, strays)):.500} still rest on "
            f"other files or stores, since they changed while they were archived; {advice}"
        )
    return total, sum(it.written_bytes - it.external_bytes for it in now if it.id in sent)


def _leaves_flash(variable: Variable, name: str) -> bool:
    """To open a dataset reads its coordinates, so those that are on flash stay there."""
    is_label = not variable.shape or variable.dims == (variable.name,)
    stays = variable.scratch or (is_label and not variable.data.external_bytes)
    is_inside = variable.data.name.startswith(f"{name}/".lstrip("/"))
    return variable.data.name == name or (is_inside and not stays)


def _repeat(take: Callable[[str], Any], step: str, advance: Callable[[int], Any]) -> None:
    while (progress := take(step)) != "Finished":
        advance(progress["Advanced"]["bytes"])
