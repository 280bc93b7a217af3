# PUB13: a list of files with a blank line was refused

**Found by** an independent tester (a model), at `bfc7fe74`.

**How it showed.** So was one with trailing spaces, or a byte order mark.

**Cause.** argparse makes an argument of each line as it is.

**Fix.** A line that names no file as it stands is trimmed, and an empty one is left out.

**Test.** `tests/transfer/test_awkward_sources.py`: `test_a_list_of_files_is_read_as_editors_save_it`.
