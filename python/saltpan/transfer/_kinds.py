"""What kind of thing a path is, and what to do about one that cannot be imported."""

import enum
import os
from pathlib import Path


class Kind(enum.Enum):
    """Each is the name of the module that reads it."""

    NETCDF = "_netcdf"
    ZARR = "_zarr"
    ZIPPED_ZARR = "_zipped_zarr"
    ICECHUNK = "_icechunk"


_UNPACK = "unpack it first"
_FOREIGN = {
    (0, b"\x1f\x8b"): f"is compressed with gzip; {_UNPACK}",
    (0, b"BZh"): f"is compressed with bzip2; {_UNPACK}",
    (0, b"\xfd7zXZ"): f"is compressed with xz; {_UNPACK}",
    (0, b"\x28\xb5\x2f\xfd"): f"is compressed with zstd; {_UNPACK}",
    (257, b"ustar"): f"is a tar archive; {_UNPACK}",
    (0, b"GRIB"): "is a GRIB file; convert it first, as `cdo -f nc4 copy` does",
    (0, b"\x0e\x03\x13\x01"): "is an HDF4 file; convert it first, as `h4tonccf_nc4` does",
    (0, b"version https://git-lfs"): "is a Git LFS pointer; fetch the file with `git lfs pull`",
    (0, b"<"): "is HTML or XML, such as a server's error page; download the file again",
}
_ZARR_ROOTS = ("zarr.json", ".zgroup", ".zarray")


def of(path: Path) -> Kind:
    """Whatever is none of the others is left to the netCDF library."""
    if path.is_dir():
        has_refs = (path / "refs").is_dir() or (path / "repo").is_file()
        is_repository = has_refs and (path / "snapshots").is_dir() and not is_zarr_root(path)
        return Kind.ICECHUNK if is_repository else Kind.ZARR
    return Kind.ZIPPED_ZARR if _head(path).startswith(b"PK\x03\x04") else Kind.NETCDF


def is_zarr_root(folder: Path) -> bool:
    """Whether it has the metadata of a group or an array."""
    return any((folder / name).exists() for name in _ZARR_ROOTS)


def is_hdf5(path: Path) -> bool:
    """Whether it is in the format of netCDF-4."""
    return _head(path).startswith(b"\x89HDF")


def is_classic(path: Path) -> bool:
    """Whether it is in one of the formats of netCDF-3."""
    return _head(path).startswith(b"CDF")


def is_source(path: Path) -> bool:
    """Whether it looks like something that can be imported."""
    if path.is_dir():
        return is_zarr_root(path) or of(path) == Kind.ICECHUNK
    return _head(path).startswith((b"CDF", b"\x89HDF", b"PK\x03\x04"))


def what_else(path: Path) -> str | None:
    """Why a library has failed to open it, with a remedy, if it is plainly something else."""
    if not os.access(path, os.R_OK, effective_ids=True):
        return "may not be read by you; ask its owner for permission"
    if path.is_dir():
        if not is_zarr_root(path) and any(path.glob("*.nc*")):
            return f"is a folder of netCDF files; name those, as in '{path}/*.nc*'"
        return None
    if not (head := _head(path)):
        return "is empty; copy it again, or leave it out"
    return next((why for (at, magic), why in _FOREIGN.items() if head.startswith(magic, at)), None)


def _head(path: Path) -> bytes:
    if not (path.is_file() and os.access(path, os.R_OK, effective_ids=True)):
        return b"?"
    with open(path, "rb", buffering=0) as file:
        return file.read(512)
