# DS45: an array that a colleague created was left out of a shared dataset

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A colleague made `d/salt` with `create`. The owner opened `d` without it, with a warning.

**Cause.** The array has its maker's primary group, so nothing showed that they are in the group that shares the dataset.

**Fix.** Before a user's first array beside another's shared ones, `Pool.create` leaves the note of [DS39](bug-DS39-colleague-of-a-closed-dataset.md) in one array of each such owner.
Trust goes one way only. Anyone can put a shared array where a user is about to make one, so making it is no consent. The colleague and third users say `owners=`.

**Tests.** In `tests/security/test_strangers.py`, `an_array_that_a_colleague_creates_*` and `a_colleagues_array_lets_no_stranger_in_*`.

**Cost.** For a user with more than one group, `create` asks the directory one more question: whether the last array that the connection made there is still its own. If not, it lists the prefix
up to the user's first array, and at most 32 pages, or about 30,000 arrays. No change can tear that listing, and a note that fails eight times is left out.

[DS46](bug-DS46-colleagues-c-array.md) does the same for C, Fortran and Rust.
