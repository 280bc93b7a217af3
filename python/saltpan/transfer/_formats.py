"""Choosing between netCDF and Zarr. Each library is optional, and takes memory once imported."""

from contextlib import AbstractContextManager
from importlib import import_module
from pathlib import Path
from typing import Any

from saltpan._dataset import Dataset


def reading(path: Path) -> AbstractContextManager[Dataset]:
    """The dataset in a netCDF file, or in a Zarr store's directory."""
    opened: AbstractContextManager[Dataset] = _library(is_zarr=path.is_dir()).reading(path)
    return opened


def writing(path: Path, dataset: Dataset, *, is_zarr: bool) -> AbstractContextManager[list[Any]]:
    """A new file or store laid out for a dataset, and where each variable's values go."""
    opened: AbstractContextManager[list[Any]] = _library(is_zarr=is_zarr).writing(path, dataset)
    return opened


def _library(*, is_zarr: bool) -> Any:
    return import_module("saltpan.transfer._zarr" if is_zarr else "saltpan.transfer._netcdf")
