"""`saltpan serve`: datasets as Zarr over HTTP."""
