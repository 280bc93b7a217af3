"""Checking that files make one dataset, and working out all that an import of them will write."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from saltpan._advice import option
from saltpan._dataset import Dataset
from saltpan._s3 import Location
from saltpan.transfer import _fitting, _gaps, _layout, _overlaps, _tasks, in_place
from saltpan.transfer._appending import Append, changed_paths
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._formats import Reader
from saltpan.transfer._overlaps import MapFunction
from saltpan.transfer._tasks import Task


@dataclass
class Plan:
    """The arrays to stage, the tasks that fill them, and how they then join a stored dataset."""

    layout: Dataset
    tasks: list[Task]
    append: Append | None
    appended_in_place: Sequence[Task] = ()


def check(
    arrangement: Arrangement,
    inputs: Sequence[Location | Dataset],
    reader: Reader,
    mapper: MapFunction,
) -> None:
    """Raises `ValueError` if the sources do not fit together, and warns of what may be a mistake.

    `inputs` has the path of each source, or the stored dataset itself.
    """
    sources = arrangement.sources
    if stored := arrangement.stored:
        for dim, axis in arrangement.axes.items():
            if dim != arrangement.lead and stored.sizes.get(dim, axis.length) != axis.length:
                raise ValueError(
                    f"the files have {axis.show(axis.length - 1, sources)}, which {stored.source} "
                    "lacks, and an append lengthens only one dimension; give "
                    f"{option('--along', dim)} first"
                )
    _overlaps.check(arrangement, reader, inputs, mapper)
    _gaps.check(arrangement)
    _fitting.warn_of_descriptions(sources, arrangement.holders)
    if not any(axis.is_tiled for axis in arrangement.axes.values()):
        sources[-1].tile.warn_if_a_tile(sources[-1].source)
    for axis in arrangement.axes.values():
        _gaps.warn_of_jumps(sources, axis)


def plan(
    arrangement: Arrangement,
    inputs: Sequence[Location | Dataset],
    reader: Reader,
    mapper: MapFunction,
    is_in_place: bool = False,
) -> Plan:
    """That of sources which have passed the `check`."""
    paths, models = changed_paths(arrangement), {}
    families = {id(arrangement.cover_of[path]): path for path in paths}.values()
    for number in {0, *(_layout.model_of(arrangement, path) for path in families)}:
        if isinstance(given := inputs[number], Dataset):
            models[number] = given
        else:
            with reader.open(given, arrangement.sources[number].fingerprint) as models[number]:
                pass  # Only its description is needed.
    layout = _layout.joined_layout(arrangement, models, paths)
    append = Append(arrangement, models[0], layout) if arrangement.stored else None
    if append:
        in_place.check_kept_steps(arrangement, models[0])
        append.widen_valid_ranges(arrangement, mapper)
    staying = in_place.choose(arrangement, layout) if is_in_place else set()
    tasks = _tasks.cut(arrangement, layout, staying)
    if not (append and (appended := append.leave_in_place(staying))):
        return Plan(layout, tasks, append)
    # Here staged bytes would reach a stored array as a copy, so the append's commit indexes these.
    early = [replace(it, writes=[w for w in it.writes if w.path not in appended]) for it in tasks]
    late = [replace(it, writes=[w for w in it.writes if w.path in appended]) for it in tasks]
    return Plan(layout, early, append, late)
