"""xarray's own tests of a backend, run against the pool."""

import asyncio
import contextlib
import itertools
import os

import pytest
import xarray as xr
from xarray.tests import test_backends as theirs

from saltpan.xarray import SaltpanStore, write_dataset

_numbers = itertools.count()


@pytest.fixture(params=["s", "ms", "us", "ns"])
def time_unit(request):
    return request.param


@pytest.fixture(params=[False, True], ids=["numpy", "dask"])
def use_dask(request):
    return request.param


class TestBackend(theirs.CFEncodedBase):
    file_format = "NETCDF4"  # Only so that the tests of unsigned types are not skipped.

    @pytest.fixture(autouse=True)
    def _connect(self, pool):
        self.pool = pool

    @contextlib.contextmanager
    def create_store(self):
        yield SaltpanStore(self.pool, f"store-{next(_numbers)}")

    def save(self, dataset, path, mode="w", **options):
        return write_dataset(dataset, os.path.basename(path), mode=mode, pool=self.pool, **options)

    def open(self, path, **options):
        return xr.open_dataset(os.path.basename(path), engine="saltpan", pool=self.pool, **options)

    if hasattr(theirs.CFEncodedBase, "test_load_async"):

        def test_load_async(self):
            asyncio.run(super().test_load_async())
