# SEC23: one edit to attributes got the directory's node killed

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A revision of 1 MB, which any user can send, gave a long text to each of 900 empty arrays. The node of a stand-in pool was lost.

**Cause.** The directory built and kept all the new texts, up to 1 GiB, before it checked their owner's share. Each voter does the same.

**Fix.** It weighs them one at a time, and keeps them only once they are known to fit.

**Tests.** In `tests/datasets/test_repeats.py`, `attributes_that_do_not_fit_are_turned_down_before_they_are_built`.

**Cost.** Each text is copied twice.
