"""Holding the bytes of a Zarr store to what the format itself says of them.

Zarr takes an empty or a short shard for unwritten chunks, and Blosc reads past the end of a short
frame. Copies, and the samples of an import in place, all read through here.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any

import zarr
from numcodecs import Blosc  # type: ignore[import-untyped]
from zarr.abc.codec import BytesBytesCodec
from zarr.abc.store import RangeByteRequest, Store
from zarr.codecs import ShardingCodec
from zarr.storage import WrapperStore

from saltpan.transfer import _nczarr
from saltpan.transfer._formats import ZARR_CHUNK

FRAME_CHECK = "saltpan.blosc_frame"
"""The name of a codec that follows Blosc in a `checked` array of format 3, and changes no byte."""
_BLOSC_HEADER_BYTES = 16


class CheckedStore(WrapperStore[Store]):
    """A store that is read."""

    def __init__(self, store: Store, files: Any = None) -> None:
        """`files` is the folder at the store's top, of whatever kind, if it has one."""
        super().__init__(store)
        self._files = files

    def __str__(self) -> str:
        return str(self._store)

    @property
    def inner(self) -> Any:
        """The store that has the bytes."""
        return self._store

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        found, name = await self._store.get(key, prototype, byte_range), key.rpartition("/")[2]
        if found is None:
            if self._files and ZARR_CHUNK.fullmatch(name) and (self._files / key).is_dir():
                raise OSError(f"{key!r} is a folder, and no chunk")
        elif not len(found):
            raise OSError(f"{key!r} is empty, or cut short")
        elif isinstance(byte_range, RangeByteRequest):
            if len(found) < byte_range.end - byte_range.start:
                raise OSError(f"{key!r} is cut short")
        elif name in (".zarray", ".zattrs"):
            text, is_shuffled = found.to_bytes(), True
            if name == ".zarray" and _nczarr.is_doubtful(text):
                is_shuffled = await self._is_of_libnetcdf(key, prototype)
            return prototype.buffer.from_bytes(_nczarr.mended(name, text, is_shuffled=is_shuffled))
        return found

    async def _is_of_libnetcdf(self, key: str, prototype: Any) -> bool:
        """Who wrote the chunks of a `.zarray` that is Zarr's, as it is once an attribute is set."""

        async def has(at: str, mark: bytes) -> bool:
            found = await self._store.get(at, prototype)
            return found is not None and mark in found.to_bytes().lower()

        if await has(key.removesuffix(".zarray") + ".zattrs", b'"_nczarr_'):
            return True
        if await has(".zattrs", b",nczarr="):
            raise OSError(
                f"{key!r} has a shuffle of size 0, which libnetcdf and Zarr read differently, and "
                "both have written to this store; set its `elementsize` to the size of the type if "
                "libnetcdf wrote the values, and to 1 if Zarr did"
            )
        return False


def checked(array: Any) -> Any:
    """The same array, which raises for a Blosc frame that is shorter than its header says."""
    metadata = array.metadata
    if metadata.zarr_format == 3:
        if (codecs := (*_with_checks(metadata.codecs),)) == metadata.codecs:
            return array
        metadata = replace(metadata, codecs=codecs)
    else:
        filters = metadata.filters and (*map(_with_check, metadata.filters),)
        compressor = _with_check(metadata.compressor)
        if not any(isinstance(it, _CheckedBlosc) for it in (*(filters or ()), compressor)):
            return array
        metadata = replace(metadata, filters=filters, compressor=compressor)
    return zarr.Array(zarr.AsyncArray(metadata, array.store_path))


def _with_checks(codecs: Iterable[Any]) -> Iterator[Any]:
    for codec in codecs:
        if isinstance(codec, ShardingCodec):
            yield replace(codec, codecs=(*_with_checks(codec.codecs),))
            continue
        yield codec
        if codec.to_dict()["name"].removeprefix("numcodecs.") == "blosc":
            yield _FrameCheck()


def _check_frame(frame: Any) -> None:
    data = memoryview(frame).cast("B")
    stated = int.from_bytes(data[12:_BLOSC_HEADER_BYTES], "little")
    if len(data) < max(stated, _BLOSC_HEADER_BYTES):
        raise OSError(f"a chunk in Blosc is cut short, at {len(data):,} bytes")


def _with_check(codec: Any) -> Any:
    if not isinstance(codec, Blosc):
        return codec
    return _CheckedBlosc.from_config({k: v for k, v in codec.get_config().items() if k != "id"})


class _CheckedBlosc(Blosc):  # type: ignore[misc]
    def decode(self, buf: Any, out: Any = None) -> Any:
        _check_frame(buf)
        return super().decode(buf, out)


@dataclass(frozen=True)
class _FrameCheck(BytesBytesCodec):
    is_fixed_size = True

    def to_dict(self) -> dict[str, Any]:
        return {"name": FRAME_CHECK}

    def compute_encoded_size(self, input_byte_length: int, chunk_spec: Any) -> int:
        return input_byte_length

    async def _decode_single(self, chunk_data: Any, chunk_spec: Any) -> Any:
        _check_frame(chunk_data.as_numpy_array())
        return chunk_data
