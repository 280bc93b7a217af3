# TRY15: a restart forgot a figure's colour limits

**Found by** an independent tester (a model).

**How it showed.** Steps called `set_clim` on an image from before the loop, and a restart forgot that in silence.

**Cause.** A figure's digest (SCI5) did not follow an artist to its norm.

**Fix.** It does.

**Cost.** None.

**Tests.** `jobs/test_handles.py`, the case `limits`.
