"""Moving cold arrays to an archive, as a Zarr store that their bytes then rest on.

The node writes, checks and swaps the chunks: see crates/saltpan-proto/src/archiving.rs. This side
chooses the arrays, and describes them in Zarr's terms.
"""

import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any, NamedTuple

from tqdm import tqdm

from saltpan._dataset import Variable
from saltpan.pool import Pool
from saltpan.transfer import _choosing, _formats
from saltpan.transfer.in_place.release import last_look, releasing


class Archived(NamedTuple):
    """The store's path or URL, the arrays' bytes that rest on it now, and those still on flash.

    The last are those written meanwhile. Coordinates and scalars are not counted.
    """

    url: str
    archived_bytes: int
    left_bytes: int


def archive(
    pool: Pool,
    name: str,
    *,
    to: str,
    # Off by default, since a success is taken to mean that the old files can go. There is no gain
    # to measure. Use it if the files stay. See journal/last-copies.md.
    leave_others: bool = False,
    jobs: int = 4,
    progress: bool = False,
) -> Archived:
    """Write an array or a dataset to an archive as Zarr, read that back, and free the flash.

    Names, rights and values stay, and reads fetch from the archive. Others may go on writing, and
    what they write stays on flash. So do a group's coordinates, scalars and scratch arrays, and
    all that snapshots and copies keep. If the call is interrupted, nothing is lost: make it again.

    Args:
        pool: Where the arrays are.
        name: An array or a group. The caller must own the arrays.
        to: The name that the operator has given the archive.
        leave_others: Go on even if snapshots, clones or other arrays need the files that these
            were imported from in place.
        jobs: How many parts of up to 256 MiB to write at once.
        progress: Show progress bars.

    Raises:
        ValueError: Something else needs those files too. Nothing has been changed.
        Unavailable: Because of a change meanwhile, some bytes may still rest on other files.
    """
    if jobs < 1:
        raise ValueError(f"jobs must be 1 or more, not {jobs}")
    with releasing(pool, name := name.rstrip("/"), leave_others=leave_others):
        return _archive(pool, name, to, jobs, progress)


def _archive(pool: Pool, name: str, to: str, jobs: int, progress: bool) -> Archived:
    from saltpan.transfer.archiving import _metadata  # Zarr is optional.

    with _choosing.chosen(pool, name, None, None) as (_, dataset):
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
    sent = {it.data._id for it in leaving.values()}
    now, archived_bytes = last_look(pool, name, sent, opened["url"])
    left_bytes = sum(it.written_bytes - it.external_bytes for it in now if it.id in sent)
    return Archived(opened["url"], archived_bytes, left_bytes)


def _leaves_flash(variable: Variable, name: str) -> bool:
    """To open a dataset reads its coordinates, so those that are on flash stay there."""
    is_label = not variable.shape or variable.dims == (variable.name,)
    stays = variable.scratch or (is_label and not variable.data.external_bytes)
    is_inside = variable.data.name.startswith(f"{name}/".lstrip("/"))
    return variable.data.name == name or (is_inside and not stays)


def _repeat(take: Callable[[str], Any], step: str, advance: Callable[[int], Any]) -> None:
    while (progress := take(step)) != "Finished":
        advance(progress["Advanced"]["bytes"])
