# PUB4: an append took another projection, direction or flags

**Found by** an independent tester (a model).

**How it showed.** A step whose `flag_meanings` were "ice sea" was read by the stored "sea ice".

**Cause.** Only `units` and `calendar` were compared.

**Fix.** All of `_cf.MEANING` is, and an enum's labels: [what labels a value](what-labels-a-value.md).

**Tests.** `tests/datasets/test_meanings.py`: `added_values_need_the_meaning_*`, `an_appended_enum_*`.

**Cost.** Such writes raise.
