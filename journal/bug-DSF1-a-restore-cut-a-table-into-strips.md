# DSF1: a restore cut a table into strips, and later writes got `NoSpace`

**Found by** an independent tester (a model). No release had it.

**How it showed.** A table of 100,000 × 32 floats, written whole, had zeros in alternate columns. From a backup it came back as 192 entries of the map, not 4. `a[1::10] = 7` then filled its owner's share of the directory.

**Cause.** The fix of [BAK2](bug-BAK2-partly-written-arrays-grew.md) took fill values for unwritten elements, and left them out. Each later write of a row cut all 16 strips of its slab.

**Fix.** That fix is undone. One box for each slab was tried first, but even one strip costs four times as much:

| Columns of zeros | Restored as | Directory after `a[1::10] = 7` |
|---|---|---|
| Alternate | 16 boxes a slab | `NoSpace` |
| The last four | One box a slab | 21.0 MB |
| Alternate | Whole slabs | 4.8 MB |

**Test.** `restores/test_room_to_restore.py::a_table_with_columns_of_zeros_is_not_restored_in_strips`.

**Cost.** All of BAK2 is open again. Its `strip` and `columns` cases are expected to fail, and `the_edges_of_a_field_come_back_to_the_bit` checks only values.
