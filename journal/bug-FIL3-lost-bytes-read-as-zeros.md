# FIL3: lost bytes read as zeros through the mount

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With one node dead under a scratch array, netCDF4, NCO and CDO read the lost steps, and sound values beside them, as zeros with no error.

**Cause.** The page cache turns an error on a later page into a short read, which libnetcdf pads with zeros.

**Fix.** A `.nc` file bypasses the page cache, and is opened only if all of it can be read. A read that fails later sends its program `SIGBUS`. See [whole reads](whole-reads.md).

**Test.** `transfer/test_mount_failures.py`.

**Cost.** One lost variable closes its group's `.nc` file; the `.npy` files stay. Reading a `.nc` file a second time is no faster than the first. Before Linux 6.6 it has no shared mappings.
