# PRV2: a restart rewound a text input that no step had read

**Found by** an independent tester (a model).

**How it showed.** A program took a header with `next(file)` before a loop, and read the rows after it. After a restart the first row was the header, and the job exited with 0. 0.4 was right.

**Cause.** Text that has been iterated over does not tell its place. The fix of [K118](bug-K118-an-open-input-started-again.md) took that for a move by the steps, and rewound the file.

**Fix.** That fix is undone, so a restart moves no input.

**Test.** `test_an_input_that_no_step_has_read_is_left_in_its_place`, in `jobs/test_followed_files.py`.
