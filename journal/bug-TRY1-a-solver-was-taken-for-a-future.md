# TRY1: a solver was taken for a future

**Found by** an independent tester (a model).

**How it showed.** A restart forgot a `scipy.integrate.ode`, and the job succeeded with the values of its first two steps twice. Release 0.4 had refused it.

**Cause.** The fix of SCI7 knew `multiprocessing`'s results by a method `successful`, which the solver has too. Futures were known by a method's name in the same way.

**Fix.** Futures are named by class, as all else that is exempt.

**Cost.** None.

**Tests.** `jobs/test_handles.py`, the cases `solver` and `like a future`.
