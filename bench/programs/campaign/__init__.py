"""The campaign's three analyses as a scientist writes them: in plain NumPy, and for Dask + Zarr."""
