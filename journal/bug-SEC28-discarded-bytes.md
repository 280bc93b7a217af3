# SEC28: `MSG_TRUNC` put old bytes into a view

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** Under `saltpan exec`, `recv` from TCP into a view with `MSG_TRUNC` filled it with what an earlier call had moved, which may have been private.

**Cause.** TCP counts such bytes and does not copy them. The preloaded library copied that many back from its staging buffer.

**Fix.** Such a call goes straight to the kernel. So does one on Multipath TCP, whose test runs only where the kernel has that.

**Cost.** One more system call for a receive into a view with that flag.

**Test.** `test_bytes_that_tcp_discards_do_not_put_old_ones_into_a_view`.
