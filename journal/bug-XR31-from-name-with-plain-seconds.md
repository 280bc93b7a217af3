# XR31: with `--from-name`, steps in plain seconds were stored twice

**Found by** an independent tester (a model), as a lead.

**How it showed.** The steps that a restart repeated were joined again, with at most a warning.

**Cause.** Beside names, every coordinate with no date was taken to count within its file.

**Fix.** That holds only if all files start at the same number.

**Tests.** `tests/transfer/test_restart_labels.py`.

**Cost.** Counts that start again at other numbers, as 0 in the first file and 1 in the others, need `--allow-repeats`.
