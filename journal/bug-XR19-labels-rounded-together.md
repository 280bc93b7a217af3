# XR19: labels were rounded to other labels

**Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it.

**How it showed.** 20000103 and 20000105, appended to a float32 index, both became 20000104.

**Cause.** An index was allowed the rounding of any float.

**Fix.** A label of an index must move by less than 0.5. The given labels, and the last stored one, must stay distinct.

**Tests.** `tests/datasets/test_changed_values.py`: `a_label_is_not_rounded_to_another`.

**Cost.** Such writes raise.
