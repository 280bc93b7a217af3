# DIR31: on a busy machine a node can miss its share of the promised lookups (open)

**Found by** an independent checker, with the record checker's seed 10211.

**How it shows.** A node made 972 lookups a second, where its 512th of 500,000 is 977. Other pools ran on the machine, but it waited little for cores. Every lookup gave the right bytes.

**Cause.** Not known. On a quieter machine the same code made 1,897, and d637109 made 1,822.

**Why it is open.** It is a matter of speed, and no fix was tried.

**Test.** `tests/benchmarks/test_lookup_rate.py` is that run, and is expected to fail. It did so only that once.
