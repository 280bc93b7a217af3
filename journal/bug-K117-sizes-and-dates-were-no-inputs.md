# K117: a file's size or date was no input

**Found by** an independent tester (a model).

**How it showed.** By the documents' own admission: a job that took the size of a file before its loop, and whose steps append to it, got the later size at a restart.

**Cause.** `stat` was taken only for the question whether a name exists.

**Fix.** In Python, a size or date is an input if the code that gets the answer names that field, as `os.path.getsize` does. In compiled code and children the call is the same for both uses, so that stays open. See [following files](following-files.md).

**Cost.** A job that only prints such a size must take it inside `team.repeatable()`.

**Tests.** `jobs/test_followed_files.py`, `test_a_size_or_date_that_steps_change_is_an_input`.
