# XR34: HDF5 types that netCDF lacks crashed an import, or were left out

**Found by** an independent tester (a model), as a lead.

**How it showed.** Float16 and long double gave SIGSEGV or SIGABRT. Array types, records with a float16, and a float16 `scale_factor` vanished, with exit code 0.

**Cause.** libnetcdf takes the first for strings, and passes over the others.

**Fix.** HDF5's own list of datasets is compared with libnetcdf's. What that would misread is refused by name. Attributes of such types that change no value are still passed over.

**Tests.** `tests/transfer/test_foreign_sources.py`.

**Cost.** A few more calls into HDF5 for each variable.
