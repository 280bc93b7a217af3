# DS34: changes checked an array, and then acted on its name

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** `chmod`, `chown`, `truncate` and attributes could change another array that had taken the name. `restore --to` deleted one that was made after its check.

**Cause.** The check and the change were two steps.

**Fix.** Each is a [revision](one-commit.md) that names ids, as are `mv` and `rm`. A restore that may not overwrite replaces nothing.

**Tests.** In `tests/datasets/test_late_changes.py`, `a_change_to_an_array_spares_one_that_has_taken_its_name`, `a_truncation_spares_a_dataset_that_has_taken_the_name` and `a_restore_under_a_new_name_replaces_nothing`.

**Cost.** See [one commit](one-commit.md#what-it-cost).

**Also.** An edit names the text that it replaces, so two that crossed on empty attributes, which a Rust program can leave, joined their texts. Empty ones now become `{}` first.
Test: `test_repeats.py::edits_to_empty_attributes_that_cross_are_both_kept`.
