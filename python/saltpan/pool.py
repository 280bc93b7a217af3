"""The pool, as seen through one node."""

from __future__ import annotations

import builtins
import contextlib
import itertools
import json
import operator
import os
import secrets
import time
import warnings
import weakref
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, Literal, SupportsIndex

import numpy as np
from numpy.typing import DTypeLike, NDArray

from saltpan import _dask, _encoding, _html, _native, _owners
from saltpan._client import Client
from saltpan.account import Account
from saltpan.array import DIMENSIONS_KEY, Array, Pin, checked_mode, unless_given_up
from saltpan.batch import Batch, id_of
from saltpan.errors import Error, NoSpace, NotFound, OutcomeUnknown, PermissionDenied, Unavailable
from saltpan.snapshot import Snapshot
from saltpan.transaction import Transaction

STAGING_PREFIX = ".staging"
"""Where datasets are built until they are complete. `Pool.list` leaves out what is there."""

_SNAPSHOT_TIMEOUT_S = 60
_SNAPSHOT_ATTEMPTS = 8
_PINNED_AT_ONCE = 2048
_TORN = "keep changing to be listed"
"""In the error of crates/saltpan-client/src/listing.rs."""
_PASSING_PREFIX = ".passing"
"""Of the named snapshots that last only until their version is pinned."""
_PASSING_S = 600
"""One that is older was left by a program that died."""

_connected: weakref.WeakValueDictionary[str, Pool] = weakref.WeakValueDictionary()
"""A connection of this process to each pool, by id, for unpickled arrays to share."""
_attached: dict[str, Pool] = {}
"""Connections made for unpickled arrays. They are kept, or each Dask task would make its own."""


def connect(dir: str | os.PathLike[str] | None = None, node: int | None = None) -> Pool:
    """Connect to the node that this program is attached to.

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
        shape: SupportsIndex | Iterable[SupportsIndex],
        dtype: DTypeLike = "f8",
        *,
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
            name: Parts separated by `/`, such as "ocean/temp".
            shape: Axis 0 may start empty, and grow by `Array.append`.
            dtype: Any NumPy dtype of a fixed size.
            scratch: Keep one copy only, for data that can be recomputed. Its loss is loud.
            fill_value: What elements read as until they are written. The default is the attribute
                `_FillValue`, if the dtype can hold that, or else zero.
            attrs: Its first attributes.
            dims: The names of its axes, for xarray and for export.
            mode: Who may read and write it. The default is 0o666 less the umask, as for a file.
        """
        # NumPy's own rules: "S" means "S1", and the axes of "(3,)f4" join the shape.
        sample = np.empty(0, dtype)
        lengths = [*_checked_shape(shape), *sample.shape[1:]]
        if dims is not None:
            if isinstance(dims, str) or len(dims) != len(lengths):
                raise ValueError(f"dims must be a name for each of the {len(lengths)} axes")
            attrs = {**(attrs or {}), DIMENSIONS_KEY: list(dims)}
        spec = {
            "name": _checked_name(name),
            "shape": lengths,
            "dtype": _encoding.encode_dtype(sample.dtype),
            "item_bytes": sample.itemsize,
            "scratch": bool(scratch),
            "attrs": _encoding.encode_attrs(attrs or {}),
            "fill": [*_encoding.encode_fill(fill_value, attrs or {}, sample.dtype)],
        }
        mode = None if mode is None else checked_mode(mode)
        return Array(self, self._connection().create(json.dumps(spec), mode))

    def open(self, name: str) -> Array:
        """The array of this name."""
        return Array(self, self._connection().open(name))

    def list(self, prefix: str = "") -> builtins.list[str]:
        """The sorted names of the array `prefix` and of the arrays under it; by default, of all."""
        return [info.name for info in self._arrays(prefix, with_attrs=False)]

    def delete(self, name: str) -> None:
        """Delete an array. Open views and snapshots of it stay readable."""

        def destroy(since: int | None) -> None:
            if since is None:
                self._change("Delete", name=name)
            else:
                self._change("Rename", names=[], replacing=[name], unchanged_since=since)

        if _checked_name(name).startswith(f"{STAGING_PREFIX}/"):
            destroy(None)  # A write that was given up still clears its hidden arrays away.
        else:
            unless_given_up(self, name, destroy)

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
        pairs = [[*map(_checked_name, pair)] for pair in names.items()]
        olds = [*map(_checked_name, [replacing] if isinstance(replacing, str) else replacing)]

        def change(since: int | None) -> None:
            self._change("Rename", names=pairs, replacing=olds, unchanged_since=since)

        if olds and unchanged_since is None:
            unless_given_up(self, olds[0], change)
        else:
            _dask.check_not_given_up()
            change(unchanged_since)

    def move(self, source: str, target: str) -> None:
        """Rename an array, or a dataset: all the arrays under `source`, in one atomic change.

        Arrays that strangers have put among your own stay, with a warning.
        """
        _dask.check_not_given_up()
        if left := self._connection().move_arrays(_checked_name(source), _checked_name(target)):
            warnings.warn(f"{left[0]!r} is another user's, and stays", stacklevel=2)

    def chmod(self, name: str, mode: int) -> None:
        """Change who may read and write an array."""
        self.open(name).chmod(mode)

    def chown(
        self, name: str, owner: int | str | None = None, group: int | str | None = None
    ) -> None:
        """Change an array's owner, which only an operator may do, or its group."""
        self.open(name).chown(owner, group)

    def purge(self, name: str) -> None:
        """Remove an array from other users' snapshots, and close its old versions to them.

        This is for its owner, after overwriting or deleting bytes that should not have been shared.
        The name may be that of a deleted array. Views that are already open stay readable.
        """
        _dask.check_not_given_up()
        self._change("Purge", name=_checked_name(name))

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
        It raises `NotFound` for one that was given up when the directory was rebuilt.
        """
        return self._connection().outcome(id)

    def snapshot(self, prefix: str = "") -> Snapshot:
        """Fix the arrays under `prefix` at their newest version, while the result is kept."""
        return self._snapshot(prefix, None)

    def _snapshot(self, prefix: str, owners: Collection[int] | None) -> Snapshot:
        connection, deadline = self._connection(), time.monotonic() + _SNAPSHOT_TIMEOUT_S
        stamp = connection.stamp(prefix)
        for attempt in itertools.count(1):
            listed, fixed = self._arrays_unless_torn(prefix), None
            with contextlib.suppress(NotFound):  # One was deleted, which the stamp will show.
                fixed = self._pin_readable(prefix, _owners.only(owners, listed or ()))
            before, stamp = stamp, connection.stamp(prefix)
            if stamp == before and listed is not None:
                break
            if listed is None or attempt % _SNAPSHOT_ATTEMPTS == 0:
                with contextlib.suppress(NoSpace):
                    fixed = self._snapshot_through_log(prefix, owners)
                    break
            if time.monotonic() > deadline:
                raise Unavailable(f"names or attributes under {prefix!r} keep changing; try later")
        if fixed is None:
            raise NotFound(f"there are no arrays under {prefix!r}; see `saltpan ls`")
        return fixed

    def _arrays_unless_torn(self, prefix: str) -> Sequence[_native.ArrayInfo] | None:
        try:
            return self._arrays(prefix)
        except Unavailable as error:
            if _TORN not in str(error):
                raise
            return None

    def _pin(self, listed: Sequence[_native.ArrayInfo], at: int | None = None) -> Snapshot | None:
        if not listed:
            return None
        ranges = [Array(self, info)._nothing() for info in listed]
        transaction = self._connection().begin(ranges, at, None)
        pin = Pin(transaction.version, [transaction])
        return Snapshot(self, None, pin, transaction.describe([*listed]))

    def _pin_readable(
        self, prefix: str, listed: Sequence[_native.ArrayInfo], at: int | None = None
    ) -> Snapshot | None:
        """Strangers' arrays that are closed, or too many, do not keep a user from their own."""
        try:
            return self._pin(listed, at)
        except (PermissionDenied, Unavailable, ValueError) as error:
            if isinstance(error, Unavailable) and len(listed) <= _PINNED_AT_ONCE:
                raise
            strangers = _owners.strangers(self, listed)
            if prefix.strip("/") and strangers and not _owners.is_operator(self):
                _owners.warn_of(strangers)
                return self._pin_readable(prefix, _owners.without_strangers(self, listed), at)
            if isinstance(error, PermissionDenied):
                raise
        return self._pin_many(listed, at)

    def _pin_many(self, listed: Sequence[_native.ArrayInfo], at: int | None) -> Snapshot:
        """They are too many for one transaction. A batch keeps its version of any number."""
        connection, described = self._connection(), []
        kept = [connection.batch()] if at is None else []
        version = kept[0].version if at is None else at
        with contextlib.ExitStack() as on_error:
            on_error.callback(kept.clear)  # A traceback would keep them.
            for start in range(0, len(listed), _PINNED_AT_ONCE):
                part = [*listed[start : start + _PINNED_AT_ONCE]]
                ranges = [Array(self, info)._nothing() for info in part]
                kept.append(connection.begin(ranges, version, None))
                described += kept[-1].describe(part)
                if at is None:
                    kept.pop()
            on_error.pop_all()
        return Snapshot(self, None, Pin(version, kept), described)

    def _snapshot_through_log(self, prefix: str, owners: Collection[int] | None) -> Snapshot | None:
        """A named snapshot is made in one log entry, so no other change can hold it up."""
        start = f"{_PASSING_PREFIX}/{os.geteuid()}/"
        for old in self.list_snapshots():
            with contextlib.suppress(NotFound, PermissionDenied, ValueError):
                if old.startswith(start) and int(old.split("/")[2]) < time.time() - _PASSING_S:
                    self.delete_snapshot(old)
        name = f"{start}{int(time.time())}/{secrets.token_hex(8)}"
        try:
            self._change("CreateSnapshot", name=name, prefix=prefix.rstrip("/"))
            version, listed = self._connection().open_snapshot(name)
            fixed = self._pin_readable(prefix, _owners.only(owners, listed), version)
        except OutcomeUnknown as error:
            raise Unavailable(f"contact was lost while {prefix!r} was opened; try again") from error
        except NotFound:
            listed, fixed = [], None
        finally:
            with contextlib.suppress(Error):
                self.delete_snapshot(name)
        if not _owners.is_operator(self):
            self._check_readable(prefix, owners, listed)
        return fixed

    def _check_readable(
        self, prefix: str, owners: Collection[int] | None, readable: Sequence[_native.ArrayInfo]
    ) -> None:
        """A named snapshot lacks what its maker may not read, where a nameless one raises."""
        known = {info.id for info in readable}
        rest = [it for it in self._arrays(prefix, with_attrs=False) if it.id not in known]
        infos = _owners.only(owners, [*readable, *rest])
        for info in _owners.without_strangers(self, infos) if prefix.strip("/") else infos:
            if info.id not in known:
                with contextlib.suppress(NotFound):
                    self._pin([info])

    def create_snapshot(self, name: str, prefix: str = "") -> Snapshot:
        """Keep the newest version of the arrays under `prefix` until the snapshot is deleted."""
        id = self._change("CreateSnapshot", name=_checked_name(name), prefix=prefix.rstrip("/"))
        try:
            return self.open_snapshot(name)
        except Unavailable as error:  # Which would say that nothing had changed.
            message = f"contact was lost once snapshot {name!r} was made; open it when it is back"
            raise OutcomeUnknown(message, id) from error

    def open_snapshot(self, name: str) -> Snapshot:
        """The snapshot of this name."""
        version, arrays = self._connection().open_snapshot(_checked_name(name))
        return Snapshot(self, name, Pin(version), arrays)

    def list_snapshots(self) -> builtins.list[str]:
        """The names of all snapshots."""
        return self._connection().snapshot_names()

    def delete_snapshot(self, name: str) -> None:
        """Let a snapshot's version go."""
        if not _checked_name(name).startswith(f"{_PASSING_PREFIX}/"):
            _dask.check_not_given_up()
        self._change("DeleteSnapshot", name=name)

    def account(self) -> Account:
        """What this connection has cost so far: hits by tier, time stalled, prefetch wasted."""
        return Account(self._connection().account())

    def __contains__(self, name: str) -> bool:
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
        listed = self._connection().list(prefix.rstrip("/"), with_attrs)
        return [info for info in listed if prefix or not info.name.startswith(f"{STAGING_PREFIX}/")]


class _Unattached(Pool):
    """A pickled pool that could not be reached when it was loaded. Each use tries again."""

    def __init__(self, id: str, dir: str | None) -> None:
        self.id, self._dir = id, dir

    @property
    def node(self) -> int:
        return _reach(self.id, self._dir).node

    def _connection(self) -> _native.Connection:
        return _reach(self.id, self._dir)._connection()

    def _is_reachable(self) -> bool:
        try:
            return _reach(self.id, self._dir)._is_reachable()
        except Error:
            return False

    def __repr__(self) -> str:
        return f"<saltpan.Pool {self.id}>"


def _attach(id: str, dir: str | None) -> Pool:
    """What a pickled pool becomes in this process."""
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


def _checked_name(name: object) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a name is a string such as 'ocean/temp', not {type(name).__name__}")
    return name


def _checked_shape(shape: Any) -> list[int]:
    lengths = [operator.index(length) for length in (shape if np.iterable(shape) else [shape])]
    if any(length < 0 for length in lengths):
        raise ValueError("negative dimensions are not allowed")
    if any(length >= 2**63 for length in lengths):
        raise ValueError(f"shape {tuple(lengths)} is too large")
    return lengths
