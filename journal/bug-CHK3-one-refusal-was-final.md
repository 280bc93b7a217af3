# CHK3: a view was lost because a holder was away when it was claimed

**Found by** an independent tester (a model).

**How it showed.** The reader's node came back from a crash before the holder of its scratch array. The program later died of SIGBUS, in a healthy pool.

**Cause.** The claim raised `RangeLost`, which the pager took as final. `try_renew` dropped the errors of ranges with no view and of batches. And a snapshot that could never be renewed kept all behind it from their turn.

**Fix.** One function says which refusals are final (`restart_wait::is_final`), and the node gives its own a type, `Reason::NotKept`. Every other claim is repeated, each on its own.

**Tests.** `tests/faults/test_claims_without_a_holder.py`.

**Cost.** A range with bytes that stay lost is claimed every 3 s for as long as its program has it, and keeps old versions for up to 5 minutes after a crash. Its other bytes cannot be read through that view meanwhile.
