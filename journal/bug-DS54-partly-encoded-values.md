# DS54: partly encoded values were stored as others

**Found by** an independent tester of the clients and connectors.

**How it showed.** Values that had only some of the stored variable's coding attributes read back as others: a missing value as -999, 280 K as 550 K, and 15 January as 20 February.

**Cause.** The attributes that the values lacked were applied to them, although the steps have an order. The check by reading back used the same attributes, so it agreed.

**Fix.** A given mark becomes a missing value before packing. Half a packing raises, and so does a packed number that would become the fill value. Numbers with no `calendar` count as standard ones.

**Tests.** `tests/datasets/test_given_values.py`: `partly_encoded_values_*`, `packed_numbers_without_a_fill_value_*`.

**Cost.** Such writes raise `ValueError`, and must be decoded first.
