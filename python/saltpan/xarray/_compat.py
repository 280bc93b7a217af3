"""What differs in the older releases of xarray that pyproject.toml allows."""

import contextlib
from typing import Any

import xarray as xr
from packaging.version import Version
from xarray.backends import api

_XARRAY = Version(xr.__version__)


def decoding_times(use_cftime: bool | None, unit: Any) -> dict[str, Any]:
    """The arguments with which xarray decodes times to this resolution."""
    if Version("2025.1.2") > _XARRAY:  # It has only nanoseconds.
        return {"use_cftime": use_cftime}
    return {"decode_times": xr.coders.CFDatetimeCoder(use_cftime, unit)}


def allow_names_that_are_no_files() -> None:
    """Backport a fix of xarray 2026.7, without which `chunks=` raises `FileNotFoundError`.

    Earlier releases take every name for a file's, and ask for its modification time.
    """
    if Version("2026.7") <= _XARRAY:
        return
    of_a_file = api._get_mtime

    def get_mtime(filename_or_obj: Any) -> Any:
        with contextlib.suppress(OSError):
            return of_a_file(filename_or_obj)  # type: ignore[no-untyped-call]
        return None

    api._get_mtime = get_mtime
