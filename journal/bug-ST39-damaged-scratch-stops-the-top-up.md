# ST39: damaged scratch bytes cost an aborted transaction its other view (open)

**Found by** an independent tester of the fix to [ST37](bug-ST37-lost-scratch-stops-the-top-up.md).

**How it shows.** A transaction writes a scratch array and a saved one, and is aborted. Its node is drained, which sends the scratch bytes to others, and one disk damages those alone.
That node and two more are drained together. `drain` says that each can be switched off, and they are. The saved array's view then cannot be read, in 4 of 4 runs, while `status` says `healthy`.
One reader died of SIGBUS after two minutes, where about one is promised. The others were ended while they waited, one after over 160 s. Without the damage the view is read. No committed data is lost.

Drained and switched off one at a time, the nodes left the view whole, but the second and third drains took a minute each, and not a second.

**Cause.** `Outgoing::keep_readable` ends at its first failure, and lets drains pass if that extent is lost. It sorts extents by their holders' states, so a damaged one counts as readable,
and the saved extents after it are not moved.

**Why it is open.** It was found late, and no fix was tried. The top-up should go on past a lost extent, and remember it so as not to wait for it again.

**Test.** `test_storage.py::test_damaged_scratch_bytes_do_not_cost_an_aborted_transaction_its_other_view`, which is expected to fail.
