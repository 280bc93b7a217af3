# CL36: a datagram of over 1 MiB was split when sent from a view, and cut when received into one

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** On a local socket whose buffer had been raised, one message arrived as two. A receive dropped all after the first mebibyte.

**Cause.** `preload/bounce.rs` moved a mebibyte at a time, which it took to be more than any datagram.

**Fix.** On a socket that is no stream, a longer buffer passes in pieces of 8 MiB, which is more than the kernel allocates for one. `__recvfrom_chk` is wrapped too.

**Test.** `test_a_large_datagram_stays_whole`.

**Cost.** One `getsockopt` for each call that moves over 1 MiB of a view.
