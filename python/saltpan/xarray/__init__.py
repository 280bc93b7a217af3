"""The xarray backend, `engine="saltpan"`, and the way back into the pool.

ds = xarray.open_dataset("ocean", engine="saltpan", chunks={"time": 1})
saltpan.xarray.write_dataset(ds - ds.mean("time"), "anomaly")

**Dask's workers.** A worker whose node has lost only some links closes once a call fails, which
takes a read about a minute. The last worker stays, and waits as any program does. If the node
restarts, indexing and the tasks of `write_dataset` run again, but a task's own open `write` raises.
`dask.array.store(result, array, lock=False)` commits each chunk by itself.

**Tasks that run again.** Dask repeats a task if its worker or its result is lost, or for
`retries=`. A repeat can skip on `NotRepeatable`, and go on, if its changes have keys, or the labels
that they had before. A change that may be new raises `ValueError` instead, since its labels may
come from a clock. A thread counts for every task that its worker is running. A worker that has
imported saltpan marks its programs by `DASK_CLIENT_NAME`; one that loses the mark, as by `ssh` or
`env -i`, is known only while it descends from that worker.

**Tasks that are given up.** One that freezes just after the scheduler has answered it may wake
later. Then:

- An assignment, a `write`, an `update` or a region has held its locks, so later writers have
  waited, and their values stay. `saltpan unlock` refuses it.
- A deletion, truncation, move, restore, purge, `mode="w"`, or change of attributes or permissions
  is refused if what it would destroy has changed.
- An append, or a batch's commit, is refused if a task of that cluster has made one since.
- A new array, group or snapshot is made.

A task that is still wanted tries five times, and then raises `Refused`, so delete or replace in the
client whatever others keep writing. On a healthy worker a task runs to its end even if it is
cancelled, though those of `write_dataset` then send no commit.
"""

from __future__ import annotations

import contextlib
import copy
import os
import sys
from collections.abc import Hashable, Iterable, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any

import xarray as xr

from saltpan import _locks
from saltpan._failover import outliving_its_node
from saltpan._reruns import at_most_once
from saltpan._revision import Gate, Revision
from saltpan.errors import Conflict
from saltpan.pool import Pool
from saltpan.xarray._backend import SaltpanBackendEntrypoint, group_name, to_pool
from saltpan.xarray._receipt import Written
from saltpan.xarray._store import Mode, Region, SaltpanStore
from saltpan.xarray._writer import End, Writer

if TYPE_CHECKING:
    from saltpan.xarray._turns import Turn

__all__ = ["SaltpanBackendEntrypoint", "SaltpanStore", "write_dataset", "write_datatree"]

_APPEND_TRIES = 5


def write_dataset(
    dataset: xr.Dataset | xr.DataArray,
    name: str,
    *,
    mode: Mode | None = None,
    group: str | None = None,
    encoding: Mapping[Hashable, Mapping[str, Any]] | None = None,
    append_dim: Hashable | None = None,
    region: Region | None = None,
    unlimited_dims: Iterable[Hashable] | None = None,
    compute: bool = True,
    # Off by default, since readers see fill values until the regions are written. It lets many jobs
    # fill one dataset or append; the gain was not measured. Use it for one that is too large for
    # one call. See journal/bug-DS25-template-reads-as-zero.md.
    template: bool = False,
    key: str | int | None = None,
    # It lets an axis have a label twice, and spares reading the stored ones; that was not measured.
    # It is off since a call that runs again then doubles its rows. Use it for labels that repeat,
    # such as hours of the day, with a `key`. See journal/repeats-by-labels-and-keys.md.
    allow_repeats: bool = False,
    pool: Pool | str | os.PathLike[str] | None = None,
) -> Any:
    """Write a dataset into the pool, each variable as the array `name/variable`.

    The arguments mean what they do in `Dataset.to_zarr`. Unlike there, regions and chunks need no
    alignment, any number of writers may work at once, and `ValueError` is raised for values that
    would not read back as they were given, or whose coordinates are not the stored ones.

    The write is one commit: new variables, attributes, and changes to stored variables, appended
    rows included, appear together or not at all. Appends to one dataset take turns.

    Only attributes that CF defines, and that both sides have, are compared. A new variable is
    rounded to whole numbers only if this call's `encoding` asks for that. A ragged array's counts
    and its samples need an append each. A write that changes stored values, and also names or
    attributes, can have about 60,000 separate pieces.

    A variable that is rewritten or replaced keeps its permissions, but a colleague's replacement is
    theirs. A new one is readable by nobody to whom the dataset's others are closed. Programs must
    open a rewritten variable again. After `template`, integers with no `_FillValue` read as 0 until
    they are written.

    A delayed write of stored variables is one task, which locks their regions. That of new
    variables has a task for each chunk. Those are hidden until the commit, and count against your
    quota. The chunks of a failed computation go when the next ends or needs the room, or after an
    idle day. From 23 hours after the call, a delayed write raises if it could double or revert
    anything.

    Args:
        dataset: What to write. A `DataArray` becomes a variable of its name, with its coordinates.
        name: Where to write it, such as "ocean".
        mode: "w-" needs a free name, and "w" replaces what is there. "a" adds variables and
            overwrites those that exist, "a-" with `append_dim` leaves alone those that lack that
            dimension (coordinates must still match), and "r+" only overwrites values. The default
            is "a" with `append_dim`, "r+" with `region`, and otherwise "w-".
        group: A path under `name` to write at.
        encoding: How to encode new variables, by their names.
        append_dim: The dimension to add to. A variable of which it is not the first is rewritten.
            If a label of its index is stored already, the append raises `NotRepeatable`.
        region: The part to overwrite, such as `{"time": slice(10, 20)}`. "auto", for the whole
            mapping or in place of a slice, finds it by the coordinates.
        unlimited_dims: The dimensions that an export to netCDF is to make unlimited.
        compute: If false, Dask arrays are left to the result, and read as their fill value until
            then. An append is left to it whole, so that a task that fails leaves no rows behind.
            Such appends land in the order of their calls, and one that is overtaken raises. One
            with no Dask arrays is made at once, unless an earlier one is waiting.
        template: Never write the Dask arrays, and only make room for them, in an append too. They
            read as their fill value until regions of them are written. With either, values that are
            stored already stay, at their old labels, until they are overwritten.
        key: A name for an append, which raises `NotRepeatable` if you have made one with that key.
            Without an index, a delayed append needs one, as does one in a subtask of Dask.
        allow_repeats: Append even if the labels are stored already, or if Dask may do it twice.
        pool: A `Pool`, or a stand-in pool's directory.

    Returns:
        If `compute` is false, a `dask.delayed` that writes the Dask arrays.
    """
    if isinstance(dataset, xr.DataArray) and dataset.name is None:
        raise ValueError("the DataArray has no name; give it one with `.rename('temp')`")
    given = dataset.to_dataset() if isinstance(dataset, xr.DataArray) else dataset
    connection, root, name = to_pool(pool), group_name(name, None), group_name(name, group)

    def plan() -> Writer:
        store = SaltpanStore(
            connection, name, mode, append_dim, region, key=key, allow_repeats=allow_repeats
        )
        writer = Writer(connection, name, store.mode, root)
        store.add(given, encoding, writer, unlimited_dims)
        return writer

    is_checked = key is None and not allow_repeats

    def write(
        *,
        compute: bool,
        gate: Gate = contextlib.nullcontext,
        turn: Turn | None = None,
        ends: Mapping[str, End] | None = None,
    ) -> Any:
        with Revision(connection, gate) as revision, contextlib.ExitStack() as stack:
            if append_dim is not None:
                stack.enter_context(_locks.append_lock(connection, name, revision))
                # A delayed one has its receipt.
                revision.is_repeat_harmless = ends is not None or not is_checked
            if turn is not None:
                turn.take()
                revision.leave_receipt(turn.receipt.name)
            for tries_left in reversed(range(_APPEND_TRIES)):
                writer = plan()
                revision.is_anonymous = not writer.has_new_labels
                try:
                    with revision.attempt():
                        if ends:
                            writer.follow(ends, revision)
                        rest = writer.commit(revision, compute=compute, template=template)
                    break
                except Conflict as error:
                    # The directory cannot tell a new `history` from new `units`, so this does.
                    grows_in_place = append_dim is not None and not writer.is_rewrite
                    if not (grows_in_place and error.reason == "changed" and tries_left):
                        raise
                    writer.labels.check(Revision(connection), connection, name)
        if turn is not None:
            turn.place.has_landed = True
        return rest

    def append_once(turn: Turn, ends: Mapping[str, End], _inputs: object, gate: Gate) -> None:
        @contextlib.contextmanager
        def in_turn() -> Iterator[None]:
            with gate():
                turn.check_is_next()
                yield

        with outliving_its_node():
            turn.wait()
            turn.receipt.once(
                lambda: write(compute=True, gate=in_turn, turn=turn, ends=ends),
                lambda: plan().ends() == ends,
            )

    if append_dim is not None and not (compute or template):
        from saltpan.xarray import _computation, _turns

        turn = _turns.Turn(connection, name, append_dim)
        if turn.is_behind or any(each.chunks for each in given.variables.values()):
            given, encoding = _detached(given), copy.deepcopy(encoding)
            planned = plan()  # Raises now what can be known now.
            if is_checked and not planned.has_new_labels:
                raise ValueError(
                    f"{append_dim!r} has no labels, and a delayed append may land although its "
                    "computation has failed, so a second try could double the rows; give it a "
                    "`key=` that names them, or `allow_repeats=True`"
                )
            if is_checked:  # A task that is run again may make one with other labels.
                with at_most_once(connection, None, has_labels=True):
                    pass
            inputs = _computation.Inputs(it.data for it in given.variables.values() if it.chunks)
            ends = planned.ends()
            turn.receipt.written = [
                Written(f"{name}/{at}", it.id, it.origin) for at, it in ends.items()
            ]
            return turn.delay(partial(append_once, turn, ends, inputs))
    elif append_dim is not None and "saltpan.xarray._turns" in sys.modules:
        from saltpan.xarray import _turns  # Another thread may be half way through importing it.

        turn = _turns.Turn(connection, name, append_dim)
        if turn.shares_a_dim:  # It goes ahead of delayed appends, which must not land behind it.
            turn.queue_up()
            write(compute=not template, turn=turn)
            return None
    rest = write(compute=compute and not template)
    return None if template else rest


def write_datatree(
    tree: xr.DataTree,
    name: str,
    *,
    mode: Mode | None = None,
    encoding: Mapping[str, Mapping[Hashable, Mapping[str, Any]]] | None = None,
    compute: bool = True,
    pool: Pool | str | os.PathLike[str] | None = None,
) -> Any:
    """Write every group of a tree at once, like `write_dataset`. `encoding` is by group."""
    if unknown := set(encoding or ()) - set(tree.groups):
        raise ValueError(f"unexpected encoding group name(s) provided: {unknown}")
    writer = Writer(to_pool(pool), group_name(name, None), mode or "w-")
    for path, node in tree.subtree_with_keys:
        store = SaltpanStore(writer.pool, group_name(name, path), mode)
        own, below = node.to_dataset(inherit=node is tree), _variables_below(node)
        # A stored group may have its own copy of an index that the tree has only further up.
        used = {dim for each in (*own.variables.values(), *below.values()) for dim in each.dims}
        copies = (used & node.indexes.keys() & store.get_variables().keys()) - own.variables.keys()
        own = own.assign_coords({dim: node.dataset[dim].variable for dim in copies})
        store.add(own, (encoding or {}).get(node.path), writer, below=below)
    return writer.commit(Revision(writer.pool), compute=compute)


def _detached(dataset: xr.Dataset) -> xr.Dataset:
    """A copy that stays as it is when the caller reuses the dataset, its buffers or its file."""
    dataset = dataset.copy(deep=False)
    for variable in dataset.variables.values():
        if variable.chunks is None:
            variable.load()
    return dataset.copy(deep=True)


def _variables_below(node: xr.DataTree) -> dict[Hashable, xr.Variable]:
    return {
        f"{each.relative_to(node)}/{name}": variable
        for each in node.descendants
        for name, variable in each.to_dataset(inherit=False).variables.items()
    }
