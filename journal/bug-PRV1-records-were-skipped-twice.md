# PRV1: a restart moved an input under a program that skips to its record

**Found by** an independent tester (a model).

**How it showed.** A program counted the records that it had read, and read on to each step's. With restarts it committed 10 11 12 16 17 18 25 26 for 10 to 17, and exited with 0. So it went in C, and with a relative seek. 0.4 was right.

**Cause.** The fix of [K118](bug-K118-an-open-input-started-again.md) moved the stream to where the committed steps had left it, while the program's count began at 0.

**Fix.** That fix is undone, so a restart moves no input.

**Tests.** `test_a_step_that_finds_its_own_record_gets_it` and `test_a_stream_of_c_gives_each_step_its_record`, in `jobs/test_followed_files.py`.
