# RKD9: a dataset's keys went with its first variable

**Found by** an independent tester (a model).

**How it showed.** After `mv` or `rm` of the first variable, a keyed append was stored twice. ADT2 is a second sighting.

**Cause.** The first variable's origin was hashed into each receipt, as its scope.

**Fix.** [One rule](receipts-follow-their-rows.md) replaces the cases. The first keyed append notes that scope in every variable that it lengthens, in its own commit. So the receipts of 0.4 still count.

**Tests.** `tests/transactions/test_key_histories.py`, the kinds `dataset` and `rewritten`.
