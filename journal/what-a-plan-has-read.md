# What a plan has read is a condition of its commit

## The problem

A write encodes its values by the stored attributes, and may commit hours later. Only lengths and labels were conditions.

## Options

| Option | Result |
|---|---|
| Expect each array's `entry` at the plan's version | No look-up. But a `chmod` or a new `history` between the call and `compute()` would refuse a delayed write for good, and a new variable's entry changes as it is published. |
| A condition on chosen attributes, in the directory | The directory does not read attributes, and the log's format would change. |
| **Compare again, and expect `entry` at the version before that** | Chosen. Only a change of meaning refuses, or any change of the entry in the moment before the commit of an append or a new variable. An overwrite needs no such condition: a conversion waits for its locks. |

`SaltpanStore._check_meaning` is the one place where a given variable meets a stored one, and it records the array in `Labels`. Every commit of a write, delayed or not, calls `Labels.check`.

Arrays are looked up by name. A delayed write follows a dataset that was moved, so a name that is gone costs one listing of the pool.

An attribute that is *added* is no change, since writing first and annotating afterwards gives the same. That does not hold for packing, marks, limits and the calendar, whose absence has a meaning.
