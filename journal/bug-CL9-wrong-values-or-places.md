# CL9: Python committed wrong values, or at the wrong place

**Found by** the independent review of `817c83f`.

**Seen.** A `start` of type `np.int32` wrapped at 4 GiB. A NumPy scalar that did not fit, or `np.ma.masked`, was stored as
garbage. After Ctrl-C in the end call, a transaction that had committed said that it had not.

**Cause.** Arithmetic in the caller's type; a cast where NumPy assigns; and a signal handler that ran between the call and the
store of its answer.

**Fix.** `operator.index`; `checked_scalar`, also for `write_from`; and `CommitResult`, which keeps the answer without a bytecode
in between, also for a batch.

**Tests.** `test_programs.py`: `a_copy_call_writes_at_*`, `a_scalar_that_numpy_*`, `a_transaction_that_ctrl_c_met_*`.
`test_files.py`: `a_masked_element_*`, `a_copy_call_does_not_wrap_*`.

**Cost.** `committed_version`, `staged_version` and `appended_at` are read-only.
