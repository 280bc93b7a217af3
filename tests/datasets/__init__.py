"""Datasets through xarray and Dask."""
