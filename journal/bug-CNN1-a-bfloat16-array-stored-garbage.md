# CNN1: an array of bfloat16 stored garbage

**Found by** an independent tester (a model).

**How it showed.** `pool.create(..., ml_dtypes.bfloat16)` made an array of raw bytes, and assigning 1.5, 2 and 3 stored zeros. With fields over an integer, 1 became 65537.

**Cause.** Such a type's description is that of raw bytes, and nothing checked that it gave the type back.

**Fix.** `encode_dtype` decodes what it has made, and refuses a type that does not come back. That covers attributes and fields too. Keeping such types by name would need their package in every reader, and is a feature.

**Tests.** `tests/datasets/test_foreign_types.py`.
