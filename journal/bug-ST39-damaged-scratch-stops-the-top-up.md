# ST39: damaged scratch bytes cost an aborted transaction its other view

**Found by** an independent tester of the fix to [ST37](bug-ST37-lost-scratch-stops-the-top-up.md).

**How it showed.** A transaction writes a scratch array and a saved one, and is aborted. Its node is drained, which sends the scratch bytes to others, and one disk damages those alone.
That node and two more are drained together. `drain` says that each can be switched off, and they are. The saved array's view then cannot be read, in 4 of 4 runs, while `status` says `healthy`.
One reader died of SIGBUS after two minutes, where about one is promised. The others were ended while they waited, one after over 160 s. Without the damage the view is read. No committed data is lost.

Drained and switched off one at a time, the nodes left the view whole, but the second and third drains took a minute each, and not a second.

**Cause.** `Outgoing::keep_readable` ended at its first failure, and let drains pass if that extent was lost. It sorts extents by their holders' states, so a damaged one counts as readable,
and the saved extents after it were not moved.

**Fix.** The top-up goes on past an extent that cannot be read although its holders are there. Once those have gone too, it does not try that extent again, so no later drain waits for it.
Nor does such an extent count as one that a drain would cost its bytes.

**Test.** `test_storage.py::test_damaged_scratch_bytes_do_not_cost_an_aborted_transaction_its_other_view`.

**Cost.** A drain waits until each such extent has been tried, and not only the first. A damaged one fails at once. One whose holder keeps its lease while its disk fails or hangs took a minute, four at a time: that was [ST42](bug-ST42-a-failing-disk-holds-drains-up.md).
