# PUB12: Zarr's byte strings of varying length became text

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** With a byte above 127, the store was called damaged.

**Cause.** `fixed_width` always chose a type for text.

**Fix.** It goes by the elements that it measures.

**Test.** `tests/transfer/test_awkward_sources.py`: `test_bytes_of_varying_length_stay_bytes`.
