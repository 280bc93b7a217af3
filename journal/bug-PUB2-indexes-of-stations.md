# PUB2: measurements were credited to another file's stations

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** A join of CF indexed ragged files lengthened `station`, and copied each file's indexes as they were.

**Cause.** That of [PUB1](bug-PUB1-ragged-rows-shuffled.md).

**Fix.** The same. Renumbering the indexes would be a new kind of join, so it is refused by name.

**Test.** `tests/transfer/test_cf_constructs.py`: `test_indexes_of_stations_keep_their_stations`.
