# K2: rewriting in place took flash without bound

**Found by** the independent review of `817c83f`.

**How it showed.** Each pass of an elimination over a view, or over a spilled array, added the array's size to flash. A matrix of 200 MiB died of SIGBUS
in its sixth pass, on 2 GiB of flash.

**Cause.** An open transaction freed an extent only once all of it had been overwritten, so one live page kept 6 MiB.

**Fix.** Once a range holds over three times its live bytes, the live runs of its emptiest extents are written again. [open-compaction](open-compaction.md) has the design.

**Cost.** A write may also move about its own size, so such a pass can take up to twice the traffic.

**Tests.** `test_passes_over_a_shrinking_part_of_an_array_take_bounded_flash` and `test_200_mib_that_are_rewritten_in_place_fit_in_2_gib_of_flash`.
