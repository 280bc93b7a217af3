# CL35: the copy that MPI was given could itself be a spill

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Under `saltpan exec`, with memory short and over 8 MiB of small arrays, MPI was given spilled memory for a halo of 256 KiB. A network card or a single copy may miss such pages.

**Cause.** Copies of under 512 KiB come from `malloc`, which was taken never to spill so little. It spills from 128 KiB on.

**Fix.** `preload/staging.rs` keeps them on the heap.

**Test.** `test_the_copy_of_a_small_halo_does_not_spill`.

**Cost.** These copies are not counted in the process's claim on its node, as larger ones are not.
