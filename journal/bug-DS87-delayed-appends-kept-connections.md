# DS87: each dataset with a delayed append kept a connection

**Found by** an independent tester of [DS84](bug-DS84-append-ahead-of-a-delayed-one.md)'s fix, which caused it.

**How it showed.** A loop that connected anew for each dataset, as a call with no `Pool` does, kept four more open files after each delayed append.

**Cause.** A thread remembered its last turn at each dataset, and with it that turn's `Pool`.

**Fix.** It remembers only the turn's place in its queue.

**Test.** `tests/datasets/test_given_values.py`: `a_delayed_append_that_is_done_with_*`.

**Cost.** None.
