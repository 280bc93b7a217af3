# CL61: with two copies of the client, `madvise` left a spill's old bytes

**Found by** an independent tester of the clients and connectors.

**How it showed.** In a Python program whose extension in C had connected first, `MADV_DONTNEED` on spilled memory returned 0 and cleared nothing, under `saltpan exec`.

**Cause.** Python's module and `libsaltpan` each have a copy of the client. The preloaded library took spans from both, but asked only the first to discard or pin pages. That one took
an address for the nearest of its own views below it.

**Fix.** The preloaded library asks every copy that has connected, and each acts only within its own views.

**Test.** `test_dropped_pages_of_a_spill_are_zeros_after_an_extension_has_connected`, in `tests/security/test_libraries.py`. Pins go the same way, and have no test of their own.

**Cost.** A process with over 16 copies of the client is stopped with a message.
