"""The pool, as seen through one node."""

from __future__ import annotations

import builtins
import contextlib
import json
import operator
import os
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, Literal, SupportsIndex

import numpy as np
from numpy.typing import DTypeLike, NDArray

from saltpan import _access, _dask, _encoding, _html, _native, _purge
from saltpan._client import Client
from saltpan._fencing import unless_given_up
from saltpan._node import Pin
from saltpan._restarts.listings import note_lookup, note_names
from saltpan._revision import STAGING_PREFIX as STAGING_PREFIX
from saltpan._revision import Revision
from saltpan._unsaved import Missed
from saltpan.account import Account
from saltpan.array import Array, check_names_no_axes, checked_dims
from saltpan.batch import Batch, id_of
from saltpan.doubt import Doubt
from saltpan.errors import Error, NotFound, OutcomeUnknown, Unavailable
from saltpan.group import Group
from saltpan.snapshot import Snapshot
from saltpan.transaction import Transaction

_Choose = Callable[[_native.Listing], Iterable[_native.ArrayInfo]]

_connected: weakref.WeakValueDictionary[str, Pool] = weakref.WeakValueDictionary()
"""A connection of this process to each pool, by id, for unpickled arrays to share."""
_attached: dict[str, Pool] = {}
"""Connections made for unpickled arrays. They are kept, or each Dask task would make its own."""


def connect(dir: str | os.PathLike[str] | None = None, node: int | None = None) -> Pool:
    """Connect to the node that this program is attached to.

    This fails at once if the node is away. Later calls wait for it, until `SALTPAN_RESTART_WAIT`
    seconds after it went, and then raise `Unavailable`; a load from a view waits as long, and then
    gets SIGBUS. A transaction's end call does not wait. A program returns only to a node of its own
    release.

    A stop by SIGTERM or SIGINT is clean: commits under way get 3 s, and spilled arrays and written
    views go to flash. After a crash, or if the flash has no room, those keep only the pages that
    the program has in memory. The pool keeps the versions that an absent node's programs read for
    five minutes, or 75 s if its process is known to have ended. It does not repair them meanwhile.
    No view survives a rebuild of the directory.

    Whoever runs the pool that a program is pointed to is its operator. The node learns the
    program's user and groups as it connects. A set-user-id program takes no node from the
    environment.

    Args:
        dir: The directory of a stand-in pool, to connect to that instead.
        node: Which of its stand-ins. The default is any that answers.
    """
    if node is not None:
        if not 0 <= operator.index(node) < 2**32:
            raise ValueError(f"there is no node {node}: nodes are numbered from 0")
        dir = dir or os.environ.get("SALTPAN_POOL")
        if not dir:
            raise ValueError(
                "say which pool the node is in: pass its directory, or set SALTPAN_POOL"
            )
    pool = Pool(None if dir is None else os.path.abspath(dir), node)
    _connected[pool.id] = pool
    _dask.follow_threads()
    _dask.keep_within_memory_limit()
    return pool


class Pool(Client):
    """A connection to the pool, from `connect`. Threads may share it.

    After a fork, or a restart of its node, it connects again when it is next used. A pickled copy
    attaches to the node of the process that unpickles it.

    Attributes:
        id: The pool's identity.
    """

    def create(
        self,
        name: str,
        shape: SupportsIndex | Iterable[SupportsIndex] | None = None,
        dtype: DTypeLike | None = None,
        *,
        like: Array | None = None,
        # Off by default: one node's loss loses the array. It writes a quarter less to flash, and
        # does not sync; the gain in time was not measured by itself. Use it for data that can be
        # recomputed. No journal entry covers it; see the layouts in docs/design.md.
        scratch: bool = False,
        fill_value: Any = None,
        attrs: Mapping[str, Any] | None = None,
        dims: Sequence[str] | None = None,
        mode: int | None = None,
    ) -> Array:
        """Make an array. It takes no room until it is written.

        Args:
            name: Parts separated by `/`, such as "ocean/temp". Missing groups are made.
            shape: Axis 0 may start empty, and grow by `Array.append`.
            dtype: Any NumPy dtype of a fixed size. The default is "f8".
            like: An array whose shape, dtype, fill value, attributes and names of axes are the
                defaults. Its values and permissions are not taken.
            scratch: Keep one copy only, for data that can be recomputed. Its loss is loud.
            fill_value: What elements read as until they are written. The default is the attribute
                `_FillValue`, if the dtype can hold that, or else zero.
            attrs: Its first attributes.
            dims: The names of its axes, for xarray and for export.
            mode: Who may read and write it. The default is 0o666 less the umask, as for a file,
                and no more than its group's. In a shared group it is that group's, but a umask
                that keeps others from reading still does.
        """
        check_names_no_axes(attrs or {}, {})
        given = {"fill_value": fill_value, "attrs": attrs, "dims": dims}
        if like is not None:
            shape, dtype, defaults = _like(like, shape, dtype, attrs)
            given = defaults | {key: value for key, value in given.items() if value is not None}
        elif shape is None:
            raise TypeError("an array needs a `shape`, or another that it is `like`")
        _dask.check_not_given_up()
        if _checked_name(name).count("/") == 1:  # A deeper hidden name needs a stage that exists.
            _native.check_not_staged(name)
        return self._create(name, shape, dtype, scratch=scratch, mode=mode, **given)

    def _create(
        self,
        name: str,
        shape: Any,
        dtype: DTypeLike | None,
        *,
        scratch: bool = False,
        fill_value: Any = None,
        attrs: Mapping[str, Any] | None = None,
        dims: Sequence[str] | None = None,
        storage: Mapping[str, Any] | None = None,
        mode: int | None = None,
    ) -> Array:
        # NumPy's own rules: "S" means "S1", and the axes of "(3,)f4" join the shape.
        sample = np.empty(0, dtype)
        lengths = [*_checked_shape(shape), *sample.shape[1:]]
        spec = {
            "dims": checked_dims(dims, len(lengths)),
            "name": _checked_name(name),
            "shape": lengths,
            "dtype": _encoding.encode_dtype(sample.dtype),
            "item_bytes": sample.itemsize,
            "scratch": bool(scratch),
            "attrs": _encoding.encode_attrs(attrs or {}),
            "fill": [*_encoding.encode_fill(fill_value, attrs or {}, sample.dtype)],
            "storage": _encoding.encode_attrs(storage) if storage else "",
        }
        mode = None if mode is None else _access.checked_mode(mode)
        return Array(self, self._connection().create(json.dumps(spec), mode))

    def create_group(
        self,
        name: str,
        *,
        attrs: Mapping[str, Any] | None = None,
        mode: int | None = None,
        exist_ok: bool = False,
    ) -> Group:
        """Make an empty group, and the missing ones above it.

        Args:
            name: Parts separated by `/`, such as "runs/control".
            attrs: Its first attributes.
            mode: Who may add and remove its children. The default is as for an array, from 0o777.
                0o1777 makes a folder in which everyone may keep their own.
            exist_ok: If there is such a group, return it as it is.
        """
        mode = None if mode is None else _access.checked_mode(mode, Group._MOST_MODE)
        texts = _encoding.encode_attrs(attrs or {}), "{}"
        _dask.check_not_given_up()
        info = self._connection().create_group(_checked_name(name), *texts, mode, bool(exist_ok))
        return Group(self, info)

    def open(self, name: str) -> Array:
        """The array of this name."""
        note_lookup(self._connection(), name)
        return Array(self, self._connection().open(name))

    def open_group(self, name: str) -> Group:
        """The group of this name."""
        name = _checked_name(name).rstrip("/")
        note_lookup(self._connection(), name)
        return Group(self, self._connection().open_group(name))

    def list(self, prefix: str = "") -> builtins.list[str]:
        """The sorted names of the array `prefix`, or of the arrays under it; by default, of all."""
        names = [info.name for info in self._arrays(prefix, with_attrs=False)]
        return note_names(self._connection(), prefix, names)

    def list_groups(self, prefix: str = "") -> builtins.list[str]:
        """The sorted names of the group `prefix` and of the groups under it; by default, of all."""
        names = [info.name for info in self._tree(prefix, with_attrs=False).groups]
        return note_names(self._connection(), prefix, names)

    def delete(self, name: str, *, recursive: bool = False) -> None:
        """Delete an array or an empty group. Open views and snapshots stay readable.

        With `recursive`, delete a group and all that is under it, in one atomic change.
        """
        revision = Revision(self)
        revision.delete(_checked_name(name), recursive=bool(recursive))
        revision.commit()

    def rename(
        self,
        names: Mapping[str, str],
        replacing: Iterable[str] = (),
        unchanged_since: int | None = None,
    ) -> None:
        """Rename arrays, each key to its value, in one atomic change.

        The same change deletes the arrays in `replacing`. With `unchanged_since`, it raises
        `Unavailable` instead if one of those was written, or changed otherwise, after that version.
        """
        revision = Revision(self)
        for old in map(_checked_name, [replacing] if isinstance(replacing, str) else replacing):
            if unchanged_since is not None:
                revision.expect_unchanged(old, unchanged_since)
            revision.delete(old)
        revision.rename({_checked_name(old): _lasting_name(new) for old, new in names.items()})
        revision.commit()

    def move(self, source: str, target: str) -> None:
        """Rename an array, or a group with all that is under it, in one atomic change."""
        names = _checked_name(source), _checked_name(target)
        unless_given_up(self, lambda since: self._connection().move(*names, since))

    def clone(self, source: str, name: str) -> Array | Group:
        """Copy an array, or a group with all that is under it, at one version and in one commit.

        The copy shares its source's bytes, so it takes no flash until one of the two is written.
        Anyone who may read the source can make one, and owns it. It is no more open than the source
        or the umask allows. Scratch arrays are really copied, into arrays that are protected.

        Its time depends on the source's map, and not on its size: over a second from about 300,000
        pieces or 1,000 arrays. `saltpan cp --help` says what it costs in quota.
        """
        from saltpan.housekeeping._clone import clone  # That package is built on this module.

        _dask.check_not_given_up()
        return clone(self, _checked_name(source), _checked_name(name))

    def chmod(self, name: str, mode: int) -> None:
        """Change who may read and write an array or a group. A group's children keep theirs."""
        self._open_either(name).chmod(mode)

    def chown(
        self, name: str, owner: int | str | None = None, group: int | str | None = None
    ) -> None:
        """Change the owner of an array or a group, as only an operator may, or its Unix group.

        The next write then closes old versions that were not public to all whom the pool cannot
        show to pass both the old permissions and the new.
        """
        self._open_either(name).chown(owner, group)

    def _open_either(self, name: str) -> Array | Group:
        try:
            return self.open(name)
        except NotFound as error:
            if error.reason != "is_group":
                raise
        return self.open_group(name)

    def purge(
        self,
        name: str,
        *more: str,
        # It lets a purge succeed beside colleagues' snapshots of other deleted arrays; there is no
        # gain to measure. It is off since one may be an earlier form of this array. Use it once you
        # have read the error's list, and none is. See journal/rights-follow-ids.md.
        leave_others: bool = False,
    ) -> None:
        """Remove arrays from other users' snapshots, and close their old versions to them.

        This is for their owner, after overwriting or deleting bytes that should not have been
        shared. A name may be that of a deleted array. Views that are already open stay readable.

        Raises:
            Error: With the reason "incomplete", if the arrays are purged but another user's
                snapshot or program holds a deleted array that may be an earlier form of one. It
                names those, and the command that removes them. `leave_others` accepts them.
        """
        names = [name, *more]
        for done, each in enumerate(names):
            try:
                self._destroy("Purge", each)
            except Error as error:
                if more:
                    progress = f"{done} of {len(names)} steps are done. Of the next: {error}"
                    error.args = (progress, *error.args[1:])
                raise
        if not leave_others:
            _purge.check_nothing_left(self, names)

    def _destroy(self, kind: str, name: str) -> None:
        change = partial(self._change, kind, name=_checked_name(name))
        unless_given_up(self, lambda since: change(unchanged_since=since))

    def transaction(
        self,
        *ranges: Transaction[Any],
        timeout: float | None = None,
        batch: Batch | str | None = None,
    ) -> Transaction[tuple[NDArray[Any], ...]]:
        """Join ranges into one atomic transaction, which gives a tuple of their views.

            with pool.transaction(u.read(), v.write(np.s_[lo:hi])) as (x, y): ...

        All are seen at one version, and their locks are taken together. `timeout` is the seconds to
        wait for those before raising `Unavailable`; the shortest one given anywhere counts.

        With `batch`, a `Batch` or its id, the transaction is a part of that batch. So it is if
        one of the `ranges` is.

        Locks are granted in the order asked for, except that a request which only other waiters
        block overtakes them after a delay. Ctrl-C ends any wait. An overloaded directory makes a
        begin wait its turn, for up to ten minutes. Each range takes 2 KiB of your share of the
        node's memory, and each separate run that is written 4 KiB at the commit; a `batch` of
        several transactions has no such limit.
        """
        for each in ranges:
            if not isinstance(each, Transaction):
                raise TypeError(
                    f"expected ranges such as array.read(), not {type(each).__name__}",
                )
            if each._pool.id != self.id:
                raise ValueError("all the arrays of a transaction must be in its pool")
        timeouts = [timeout, *(each._timeout for each in ranges)]
        shortest = min((seconds for seconds in timeouts if seconds is not None), default=None)
        declared = [one for each in ranges for one in each._ranges]
        batches = {id_of(batch, self), *(each._batch for each in ranges)} - {None}
        if len(batches) > 1:
            raise ValueError("a transaction can be a part of only one batch")
        return Transaction(self, declared, shortest, single=False, batch=next(iter(batches), None))

    def batch(self) -> Batch:
        """One commit for the transactions of many processes. Give it to `with`."""
        return Batch(self)

    def outcome(self, id: str) -> Literal["committed", "refused"]:
        """The final word on a transaction, for at least a day.

        Asking refuses one that is still open, which only its own user or an operator may do.
        It raises `NotFound` for one that was given up when the directory was rebuilt, and
        `OutcomeUnknown` for one that is among the `doubts`.

        A read-only transaction counts as committed. A staged part counts so while its batch is
        open, and then shares the batch's outcome. A part of an unsaved step raises `ValueError`.
        """
        return self._connection().outcome(id)

    def doubts(self) -> builtins.list[Doubt]:
        """The changes that a rebuild of the directory has left in doubt, whoever made them."""
        return [Doubt(**fields) for fields in json.loads(self._connection().doubts())]

    def keep(self, doubt: int) -> None:
        """Let a change in doubt stand, given its id. Its transactions are then committed."""
        self._settle(doubt, "Committed")

    def undo(self, doubt: int) -> None:
        """Take back a change that is in doubt, given its id. Its transactions are then refused.

        An array whose bytes come back is a new one, as after a restore: open it again.
        """
        self._settle(doubt, "Refused")

    def _settle(self, doubt: int, outcome: str) -> None:
        change = {"Settle": {"doubt": operator.index(doubt), "outcome": outcome}}
        self._connection().change(json.dumps(change))

    def snapshot(self, prefix: str = "") -> Snapshot:
        """Fix all that is at `prefix` at its newest version, while the result is kept.

        It must fit your share of the node: about 98,000 arrays at 256 MiB, and 390,000 from 1 GiB
        up. For more, use `create_snapshot`.
        """
        return self._pin(prefix, _all_arrays)

    def _snapshot(self, prefix: str, is_wanted: Callable[[_native.ArrayInfo], bool]) -> Snapshot:
        """It has all the groups, but only the wanted arrays. The others need not be readable."""
        return self._pin(prefix, lambda listing: filter(is_wanted, listing.arrays))

    def _pin(
        self, name: str, choose: _Choose, reach: Literal["under", "around"] = "under"
    ) -> Snapshot:
        """A snapshot of the groups in a listing, and of the arrays that `choose` takes from that.

        "around" adds the groups above `name` in its dataset, and their own arrays. `choose` may be
        called more than once. It must not go by lengths, which are exact only in the result.
        """

        def positions(choose: _Choose, listing: _native.Listing) -> builtins.list[int]:
            chosen = {each.id for each in choose(listing)}
            return [at for at, each in enumerate(listing.arrays) if each.id in chosen]

        name = name.rstrip("/")
        # Without a chooser, nothing between the listing and the pin waits for the GIL.
        chooser = None if choose is _all_arrays else partial(positions, choose)
        return self._pinned(name, *self._connection().pin_tree(name, reach == "around", chooser))

    def _pin_in_directory(self, name: str) -> Snapshot:
        """As `snapshot`, but a passing named snapshot holds the version too. That takes commits."""
        return self._pinned(name, *self._connection().pin_in_directory(name))

    def _pinned(self, name: str, listing: _native.Listing, held: _native.Pin) -> Snapshot:
        if not (listing.arrays or listing.groups):
            raise NotFound(f"there are no arrays under {name!r}; see `saltpan ls`")
        pin = Pin(listing.version, held, Missed.now(self._connection()))
        return Snapshot(self, None, pin, listing)

    def create_snapshot(self, name: str, prefix: str = "") -> Snapshot:
        """Keep the newest version of all that is at `prefix` until the snapshot is deleted."""
        _dask.check_not_given_up()
        id = self._change("CreateSnapshot", name=_checked_name(name), prefix=prefix.rstrip("/"))
        try:
            return self.open_snapshot(name)
        except Unavailable as error:  # Which would say that nothing had changed.
            message = f"contact was lost once snapshot {name!r} was made; open it when it is back"
            raise OutcomeUnknown(message, id) from error

    def open_snapshot(self, name: str) -> Snapshot:
        """The snapshot of this name."""
        listing = self._connection().open_snapshot(_checked_name(name))
        return Snapshot(self, name, Pin(listing.version), listing)

    def list_snapshots(self) -> builtins.list[str]:
        """The names of all snapshots."""
        return [name for name, _ in self._connection().snapshot_owners()]

    def delete_snapshot(self, name: str) -> None:
        """Let a snapshot's version go."""
        self._destroy("DeleteSnapshot", name)

    def account(self) -> Account:
        """What this connection has cost so far: hits by tier, time stalled, prefetch wasted."""
        return Account(self._connection().account())

    def __contains__(self, name: str) -> bool:
        """Whether an array has this name."""
        try:
            self.open(name)
        except (NotFound, ValueError):  # No array has a name that is not valid.
            return False
        return True

    def __reduce__(self) -> tuple[Any, ...]:
        dir = self._dir or os.environ.get("SALTPAN_POOL")
        return _attach, (self.id, dir and os.path.abspath(dir))

    def __repr__(self) -> str:
        return f"<saltpan.Pool {self.id} through node {self.node}>"

    def _repr_html_(self) -> str:
        title = f"{self.id} through node {self.node}"
        return _html.listing("saltpan.Pool", title, self._arrays("", with_attrs=False))

    def _arrays(self, prefix: str, *, with_attrs: bool = True) -> builtins.list[_native.ArrayInfo]:
        return [*self._connection().list(prefix.rstrip("/"), with_attrs)]

    def _tree(self, prefix: str, *, with_attrs: bool = True) -> _native.Listing:
        return self._connection().list_tree(prefix.rstrip("/"), with_attrs)


class _Unattached(Pool):
    """A pickled pool that has not connected as it was loaded. Each use looks for a connection."""

    def __init__(self, id: str, dir: str | None) -> None:
        self.id, self._dir = id, dir

    @property
    def node(self) -> int:
        return _reach(self.id, self._dir).node

    def _connection(self) -> _native.Connection:
        return _reach(self.id, self._dir)._connection()

    def __repr__(self) -> str:
        return f"<saltpan.Pool {self.id}>"


def _all_arrays(listing: _native.Listing) -> list[_native.ArrayInfo]:
    return listing.arrays


def _attach(id: str, dir: str | None) -> Pool:
    """What a pickled pool becomes in this process."""
    _dask.follow_threads()
    _dask.keep_within_memory_limit()
    # A scheduler only passes it on, and its machine need have no node.
    if id not in _connected and _dask.is_in_a_scheduler():
        return _Unattached(id, dir)
    try:
        return _reach(id, dir)
    except Unavailable:
        # A Dask worker unpickles outside its tasks, and after an error there they wait for ever.
        if not _dask.has_a_worker():
            raise
        return _Unattached(id, dir)


def _reach(id: str, dir: str | None) -> Pool:
    """The connection through which this process reaches a pool that was pickled."""
    if (known := _connected.get(id)) is not None:
        return known
    problem = "this process is attached to another pool"
    for place in dict.fromkeys((None, dir)):
        try:
            pool = connect(place)
        except Error as error:
            problem = str(error)
            continue
        if pool.id == id:
            return _attached.setdefault(id, pool)
    raise Unavailable(f"cannot reach pool {id}: {problem}")


def _like(
    model: Array, shape: Any, dtype: DTypeLike | None, attrs: Mapping[str, Any] | None
) -> tuple[Any, DTypeLike, dict[str, Any]]:
    """The shape and dtype of an array like another, and what else of that one's still applies."""
    if not isinstance(model, Array):
        raise TypeError(f"`like` is an array of a pool, not {type(model).__name__}")
    info = model._describe()
    shape = info.shape if shape is None else _checked_shape(shape)
    sample = np.empty(0, model.dtype if dtype is None else dtype)
    defaults: dict[str, Any] = {"attrs": _encoding.decode_attrs(info.attrs)}
    if len(shape) + sample.ndim - 1 == model.ndim:
        defaults["dims"] = info.dims
    if (shape, sample.dtype) == (info.shape, model.dtype):
        defaults["storage"] = _encoding.decode_attrs(info.storage)
    if info.fill and "_FillValue" not in (attrs or {}):
        with contextlib.suppress(TypeError, ValueError):  # The new dtype may not hold it.
            _encoding.encode_element(model.fill_value, sample.dtype)
            defaults["fill_value"] = model.fill_value
    return shape, model.dtype if dtype is None else dtype, defaults


def _checked_name(name: object) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a name is a string such as 'ocean/temp', not {type(name).__name__}")
    return name


def _lasting_name(name: object) -> str:
    _native.check_not_staged(checked := _checked_name(name))
    return checked


def _checked_shape(shape: Any) -> list[int]:
    lengths = [operator.index(length) for length in (shape if np.iterable(shape) else [shape])]
    if any(length < 0 for length in lengths):
        raise ValueError("negative dimensions are not allowed")
    if any(length >= 2**63 for length in lengths):
        raise ValueError(f"shape {tuple(lengths)} is too large")
    return lengths
