# LBL2: a repeated task appended twice through new tasks (partly open)

**Found by** an independent tester (a model).

**How it showed.** It made a delayed append itself, or had a subtask append.

**Cause.** The repeat's delayed write has a new receipt, and its subtask a new record.

**Fix.** Making a delayed append in a task counts as a commit. A subtask still appends again: Dask does not record which task submitted it, and no fix has been tried.

**Tests.** `tests/datasets/test_rerun_tasks.py`: `a_retry_is_refused_*[delayed]`, and `a_retry_does_not_repeat_the_append_of_its_subtask`, which is expected to fail.

**Cost.** The repeat is refused even if the first delayed append was never computed.
