# DS121: copying a variable's attributes replaced its dataset's, and renamed its axes (partly open)

**Found by** an independent tester of the Python package.

**How it showed.** After `model.attrs.update(obs.attrs)`, the model's dataset had the other's global attributes, and `t(x, y)` had become `t(y, x)`.
Putting a saved copy of a variable's attributes back erased a `doi` that its dataset had gained since.

**Cause.** `attrs` shows the two reserved attributes, and an edit stored whatever was given under their names.

**Fix.** An edit ignores a given `_SALTPAN`, unless the array has none ([DS134](bug-DS134-converted-array-by-array.md)). An `update` or an assignment of `attrs` names axes only if they have no names, and warns if it was given others. An assignment to `attrs["_ARRAY_DIMENSIONS"]` still renames them.

**Tests.** `tests/datasets/test_given_values.py`: `putting_attributes_back_keeps_*`, `copying_attributes_keeps_*` and `axes_can_be_named_through_the_attributes`.

**Cost.** A program that renamed axes with `update` must assign to the key. A loop that assigns every key of another array's attributes cannot be told from that, and renames them too:
`copying_attributes_one_by_one_keeps_the_axes` is expected to fail. To refuse that assignment, or to hide the key, would leave no way to rename an axis.
`pool.create(attrs=other.attrs)` is as it was: the new array has the other's axes and carries its dataset's attributes, by which a dataset can be copied array by array.
