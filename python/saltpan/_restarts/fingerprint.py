"""Digests of Python objects, which are equal in two processes if the contents are.

Pickles are not: they depend on the order of sets, and on which equal strings are one object.
"""

import copyreg
import functools
import gc
import io
import marshal
import secrets
import threading
import types
import warnings
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, MappingView
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._memory import process_limit_bytes
from saltpan._native import hash_bytes
from saltpan._node import Node, Pin
from saltpan._restarts.files import is_open_to_write
from saltpan._restarts.handles import UnseenError, contents_of, holds_nothing, is_future, is_within
from saltpan.transaction import Transaction

UNKNOWN = -1
"""The digest of what cannot be seen, or is too large. It counts as changed."""

MAX_BYTES = 1 << 30
_OBJECT_BYTES = 4096
"""A visit to an object counts as much as this."""
_SMALL_BYTES = 1 << 16
_MAX_LOCKED_BYTES = 1 << 28
"""A larger array that is read-only is believed to stay so, since to hash it would take too long."""

_SCALARS = frozenset([type(None), type(...), bool, int, float, complex, str, bytes])
_CACHED: type = type(functools.cache(len))
_OWN_ATTRIBUTES = frozenset(["dtype", "id", "name", "ndim", "node", "scratch"])
_FILE_LIBRARIES = ("h5netcdf", "h5py", "netCDF4")

_identities: dict[int, tuple[weakref.ref[Any], int]] = {}


@dataclass
class _Unloaded:
    """A lazy array of xarray's, with its digest, and the one that it has once it is only loaded."""

    holder: Any
    source: Any
    digest: int
    loaded: int | None = None


_unloaded: dict[int, _Unloaded] = {}


def forget_lazy_arrays() -> None:
    """Let go of those that have been seen. Digests from before must not be compared with later."""
    _unloaded.clear()


class Fingerprints:
    """Digests objects at one moment. All that it digests may take `MAX_BYTES` together."""

    def __init__(
        self,
        is_own: Callable[[str], bool],
        in_state: Collection[int] = (),
        *,
        skips_elements: bool = False,
    ) -> None:
        """`is_own` tells the program's modules from libraries. `in_state` is from `reach`."""
        self._is_own, self._in_state, self._skips_elements = is_own, in_state, skips_elements
        self._is_written = functools.cache(is_open_to_write)
        self._room_bytes = MAX_BYTES
        self._array_room_bytes = process_limit_bytes() // 4
        """More may have spilled, and would be read back from the pool at every step."""
        self._most_locked_bytes = min(_MAX_LOCKED_BYTES, process_limit_bytes() // 16)
        self._arrays: dict[int, tuple[Any, int]] = {}
        self._seen: dict[int, tuple[Any, int]] = {}
        """With the objects, so that no id is used again."""
        self._shared, self._hides_state = 0, False

    def of(self, value: Any, *, hides_state: bool = False) -> tuple[int, int]:
        """Its digest, and how many of its changeable parts are in the state.

        With `hides_state`, such parts count by their identity, and not by their contents.
        """
        self._seen, self._shared, self._hides_state = {}, 0, hides_state
        room_bytes = self._room_bytes
        try:
            return self._digest(value), self._shared
        except Exception:  # An object's own methods may raise anything.
            self._room_bytes = room_bytes
            return UNKNOWN, 0

    def reach(self, value: Any) -> dict[int, Any]:
        """The objects in it that can be changed in place, by their ids."""
        self.of(value)
        return {id(it): it for it in self.visited() if _is_changeable(it)}

    def visited(self) -> list[Any]:
        """The objects in the value that was digested last."""
        return [it for it, _ in self._seen.values()]

    def _spend(self, size_bytes: int) -> None:
        self._room_bytes -= size_bytes
        if self._room_bytes < 0:
            raise UnseenError

    def _hash(self, plain: Any) -> int:
        # Later versions of the format refer back to objects that occur twice.
        data = marshal.dumps(plain, 2)
        self._spend(len(data))
        return hash_bytes(data, 0)

    def _digest(self, value: Any) -> int:
        self._spend(_OBJECT_BYTES)
        kind = type(value)
        if kind in _SCALARS:
            return self._hash(value)
        if seen := self._seen.get(id(value)):
            return seen[1]
        owner = _owner(value) if issubclass(kind, np.ndarray) else value
        if id(value) in self._in_state or id(owner) in self._in_state:
            self._shared += 1
            if self._hides_state:
                return id(value)
        self._seen[id(value)] = value, 0
        digest = self._hash((kind.__name__, self._contents(value, kind)))
        self._seen[id(value)] = value, digest
        return digest

    def _each(self, values: Iterable[Any]) -> Any:
        values = list(values)
        self._spend(len(values) * _OBJECT_BYTES // 32)
        if _SCALARS.issuperset(map(type, values)):
            return values
        return tuple(map(self._digest, values))

    def _contents(self, value: Any, kind: type) -> Any:
        """Plain data that stand for it."""
        if kind in (list, tuple):
            return self._each(value)
        if kind in (dict, types.MappingProxyType):
            return self._each(value), self._each(value.values())
        if kind in (set, frozenset):
            return sorted(map(self._digest, value))
        if kind is types.FunctionType:
            return self._function(value)
        if issubclass(kind, types.ModuleType):
            return value.__name__
        if issubclass(kind, type):
            return self._class(value)
        if issubclass(kind, np.ndarray):
            extra = None if kind is np.memmap else getattr(value, "__dict__", None)
            # A masked array sets its default fill value when it is first asked for it.
            fill = value.fill_value if issubclass(kind, np.ma.MaskedArray) and value.ndim else None
            return self._array(value), self._each([fill, extra])
        if issubclass(kind, np.generic) and not value.dtype.hasobject:
            return value.dtype.str, value.tobytes()
        if kind in (bytearray, memoryview):
            return self._array(np.asarray(value))
        if issubclass(kind, Node):
            return value.name, value.version, *self._added(value)
        if kind.__module__ == "saltpan.pool":
            return self._added(value) or None
        if issubclass(kind, Pin):
            return value.version
        if issubclass(kind, Transaction):
            return self._each(value._ranges)
        if is_future(value) and not self._is_own(kind.__module__):  # It has one result.
            return _identity(value)
        if kind is _CACHED and self._is_own(value.__module__):
            return value.cache_info().misses, self._digest(value.__wrapped__)
        if issubclass(kind, threading.local):
            return self._digest(vars(value))
        if issubclass(kind, property | weakref.ref):
            return None
        if contents := contents_of(value):
            return self._digest(contents(value))
        return self._other(value, kind)

    def _added(self, value: Any) -> tuple[int, ...]:
        """The digests of the attributes that the program has set on a pool, an array or a group."""
        added = (it for it in vars(value).items() if not it[0].startswith("_"))
        return tuple(self._digest(it) for it in added if it[0] not in _OWN_ATTRIBUTES)

    def _other(self, value: Any, kind: type) -> Any:
        if issubclass(kind, MappingView):
            return self._each(value)
        if kind in (staticmethod, classmethod):
            return self._digest(value.__func__)
        if kind is types.GeneratorType:
            return self._generator(value)
        if issubclass(kind, io.IOBase) and not issubclass(kind, io.StringIO | io.BytesIO):
            return _position(value)
        if (library := kind.__module__.partition(".")[0]) in _FILE_LIBRARIES:
            return self._open_file(value, library)
        if library == "zarr":
            return self._zarr(value)
        if kind.__module__.startswith("dask.") and hasattr(kind, "__dask_graph__"):
            return str(value.__dask_tokenize__())  # Computing it changes its graph.
        if kind.__module__.startswith("pandas") and hasattr(kind, "asi8"):
            return str(value.dtype), self._array(value.asi8)  # A pickle of times has their caches.
        with warnings.catch_warnings(action="ignore"):
            reduce = copyreg.dispatch_table.get(kind)
            parts: Any = reduce(value) if reduce else value.__reduce_ex__(4)
        if isinstance(parts, str):
            return parts
        if kind.__module__.startswith("xarray.core.") and isinstance(parts[2], tuple):
            return self._xarray(value, parts[2][-1])
        if kind.__module__.startswith("scipy.sparse.") and isinstance(parts[2], dict):
            return self._digest({k: v for k, v in parts[2].items() if not k.startswith("_has_")})
        items = [list(it or ()) for it in parts[3:5]]
        # The program's own class may leave attributes out of pickles, and an iterator its place.
        has_more = self._is_own(kind.__module__) or hasattr(kind, "__next__")
        own = object.__getstate__(value) if has_more else None
        return self._each([*parts[:3], *items, own])

    def _open_file(self, handle: Any, library: str) -> Any:
        """Which part of which file it is. A crash may lose what has been written through it."""
        if library == "netCDF4":
            return self._netcdf(handle)
        part = getattr(getattr(handle, "_root", None), "_h5file", handle)
        if not (hasattr(type(part), "file") and part):
            return None
        if part.file.mode != "r":
            raise UnseenError
        return part.file.filename, handle.name

    def _netcdf(self, handle: Any) -> Any:
        if type(handle).__name__ == "MFDataset":
            return list(map(str, handle._files))
        group = root = handle.group() if hasattr(type(handle), "group") else handle
        if not hasattr(type(group), "isopen"):
            return None
        while root.parent is not None:
            root = root.parent
        if not root.isopen():
            return None
        if is_written := self._is_written(root.filepath()):
            raise UnseenError
        in_memory = _netcdf_contents(root) if is_written is None else ()
        return root.filepath(), group.path, handle.name, self._each(in_memory)

    def _zarr(self, value: Any) -> Any:
        """Where it is stored, and for a store in memory, all that it holds."""
        own = getattr(value, "__dict__", {})
        names = "store_path", "store", "_store", "path", "root", "_store_dict", "_data"
        return self._each(own.get(name) for name in ("_async_array", "_async_group", *names))

    def _xarray(self, value: Any, slots: dict[str, Any]) -> Any:
        """Mere reads make an xarray object fill in its empty dicts, and load its values."""
        slots = {k: v for k, v in slots.items() if v is not None and (type(v) is not dict or v)}
        slots.pop("_cache", None)
        digest = self._digest(slots)
        if type(value).__name__ != "MemoryCachedArray":
            return digest
        if isinstance(value.array, np.ndarray) or "Numpy" in type(value.array).__name__:
            lazy = _unloaded.get(id(value))
            if lazy and lazy.loaded is None:
                fresh = type(value)(lazy.source)
                fresh.get_duck_array()
                lazy.loaded = Fingerprints(self._is_own).of({"array": fresh.array})[0]
            return lazy.digest if lazy and digest == lazy.loaded else digest
        _unloaded[id(value)] = _Unloaded(value, value.array, digest)
        return digest

    def _function(self, function: types.FunctionType) -> Any:
        name, cells = function.__qualname__, function.__closure__ or ()
        if "<locals>" not in name and not self._is_own(function.__module__):
            return name
        parts = [function.__defaults__, function.__kwdefaults__, function.__dict__ or None]
        parts += map(_cell_contents, cells)
        return name, "<lambda>" in name and function.__code__.co_code, self._each(parts)

    def _class(self, kind: type) -> Any:
        if not self._is_own(kind.__module__):
            return kind.__qualname__
        members = {k: v for k, v in vars(kind).items() if not k.startswith(("__", "_abc_"))}
        return kind.__qualname__, self._each([members, *kind.__bases__])

    def _generator(self, generator: Any) -> Any:
        frame = generator.gi_frame
        if (
            frame is None
            or generator.gi_running
            or frame.f_globals.get("__name__") == "saltpan.teams"
        ):
            return None
        # Only the collector sees the iterators of its open `for` statements.
        held = gc.get_referents(generator)
        parts = (it for it in held if not isinstance(it, types.CodeType | types.FrameType))
        return frame.f_lasti, self._each(map(_cell_contents, parts))

    def _array(self, array: NDArray[Any]) -> Any:
        if self._skips_elements and not array.dtype.hasobject:
            return None
        if id(array) not in self._arrays:
            self._arrays[id(array)] = array, self._elements(array)
        return array.shape, array.dtype.str, self._arrays[id(array)][1]

    def _elements(self, array: NDArray[Any]) -> int:
        owner = _owner(array)
        memory = getattr(owner.base, "obj", owner.base)
        plain = array.view(np.ndarray)
        plain = plain[(*(slice(None if stride else 1) for stride in plain.strides), ...)]
        is_locked = not (array.flags.writeable or owner.flags.writeable)
        # A program may unlock an array only to change it.
        is_fixed = is_locked and (plain.dtype.hasobject or _is_constant(memory))
        most_bytes = _SMALL_BYTES if is_fixed else self._most_locked_bytes
        is_in_pool = is_within(type(memory).__module__, "saltpan")
        if is_in_pool or (is_locked and plain.nbytes > most_bytes):
            start = array.__array_interface__["data"][0] - owner.__array_interface__["data"][0]
            return self._hash((_identity(owner), start, array.strides))
        if not is_locked:
            if plain.nbytes > self._array_room_bytes:
                raise UnseenError
            self._spend(plain.nbytes)
            self._array_room_bytes -= plain.nbytes
        if plain.dtype.hasobject:
            return self._hash(self._each(plain.flat))
        digest, plain = 0, plain.T if plain.flags.fnc else plain
        pieces: Iterable[Any] = [plain]
        if not plain.flags.c_contiguous:
            pieces = np.nditer(plain, ["external_loop", "buffered"], buffersize=_SMALL_BYTES)
        for piece in pieces:
            digest = hash_bytes(piece.ravel().view(np.uint8).data, digest)
        return digest


def _netcdf_contents(group: Any) -> Iterator[Any]:
    yield group.path, {name: len(it) for name, it in group.dimensions.items()}
    for holder in group, *group.variables.values():
        yield holder.name, {name: holder.getncattr(name) for name in holder.ncattrs()}
    yield from (it[...] for it in group.variables.values())
    for subgroup in group.groups.values():
        yield from _netcdf_contents(subgroup)


def _cell_contents(cell: Any) -> Any:
    try:
        return cell.cell_contents if isinstance(cell, types.CellType) else cell
    except ValueError:
        return ...


def shared_memory(value: Any) -> Any:
    """What a change of this object in place would change. None if it cannot hold results."""
    if isinstance(value, np.ndarray):
        return _owner(value) if _owner(value).flags.writeable else None
    library = type(value).__module__.partition(".")[0]
    is_handle = holds_nothing(value) or library in ("saltpan", *_FILE_LIBRARIES)
    is_constant = type(value) in _SCALARS or isinstance(value, np.ufunc)
    return value if _is_changeable(value) and not (is_handle or is_constant) else None


def _is_changeable(value: Any) -> bool:
    hashing: object = type(value).__hash__
    is_code = isinstance(value, type | types.FunctionType | types.ModuleType)
    return hashing in (None, object.__hash__) and not is_code


def _is_constant(memory: Any) -> bool:
    """Whether an array over this object can never be made writable."""
    try:
        return memoryview(memory).readonly
    except TypeError:
        return False


def _owner(array: NDArray[Any]) -> NDArray[Any]:
    while isinstance(array.base, np.ndarray):
        array = array.base
    return array


def _identity(value: Any) -> int:
    """A number that no other object gets, in any process."""
    key, identities = id(value), _identities
    if key not in identities:
        identities[key] = weakref.ref(value, lambda _: identities.pop(key)), secrets.randbits(64)
    return identities[key][1]


def _position(file: Any) -> int | None:
    """How far a file has been read or written, if a restart would open it at its start again."""
    if not file.closed and file.seekable() and file.writable():
        file.flush()  # What a committed step has written must outlive the process.
    if not file.closed and not file.seekable() and file.readable():
        raise UnseenError  # A pipe has a position, but does not tell it.
    if file.closed or not file.seekable() or "a" in str(getattr(file, "mode", "")):
        return None
    return None if getattr(file, "name", "") in ("<stdout>", "<stderr>") else int(file.tell())
