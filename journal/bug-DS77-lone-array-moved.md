# DS77: an append moved a lone array

**Found by** an independent tester of the clients and connectors.

**How it showed.** After an append along the second axis of `run/temp`, by that name, the array was called `run/temp/temp`. `write_dataset` and `import --append` both did so.

**Cause.** The longer copy was published as a variable under the name that was given.

**Fix.** A longer copy takes the name of the array that it replaces.

**Tests.** `tests/datasets/test_given_values.py`: `an_append_to_a_lone_array_*`.

**Cost.** None.
