# APP8: Dask workers retried without end once their chunks spilled

**Found by** an independent tester (a model).

**How it showed.** Without `saltpan exec` or kernel faults, `(x + x.T - x.mean()).sum()` over 618 MiB on a node of 1 GiB gave neither a result nor an error. The workers logged "Bad address".

**Cause.** Connecting lets NumPy's large arrays spill, Dask's chunks and receive buffers among them. A library that is loaded late led only reads to its wrappers ([CNX4](bug-CNX4-short-fortran-record.md)), so `send` and `recv` failed on a missing page. Dask takes that for a lost peer, and tries again.

**Fix.** The library also leads `write`, `pwrite`, `writev`, `pwritev`, `send`, `sendto`, `sendmsg`, `recv`, `recvfrom`, `recvmsg` and `recvmmsg` to the wrappers that it already had. The writes are there because Dask puts chunks on disk too. Any other library that sends a NumPy array gains likewise. Turning spills off in workers would have got them killed for memory instead.

**Left.** The wrappers of `sendmmsg` and the fortified `__recv_chk` work by calling other wrappers, which a library that is loaded late does not reach, so they are not led there. Nor are writes that another preloaded library has taken. These fail loudly, as before.

**Tests.** `tests/views/test_without_exec.py`. A view of 3 MiB and a spill of 8 MiB did not show the bug.

**Cost.** Each such call is first looked for among the program's views, as under `saltpan exec`. One that is given a view or a spill copies it through a buffer, even with kernel faults. That was not measured.
