# LED2: a `write` of `[-1:]` or `[:]` and an append had no serial order

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** A write of 5 to the last row of `[0]` was open while 100 was appended. Readers saw `[0, 100]`, and then `[5, 100]`.

**Cause.** The fix of [DIR13](bug-DIR13-update-beside-an-append.md) took only `update` ranges to depend on a length.

**Fix.** A `write` range does too, if anything was stored in it. Nobody sees `a[i] = x` open, so that runs again while the length keeps changing, for up to 5 s.

**Tests.** In `transactions/test_serial_order.py`, `a_write_that_is_open_at_the_end_is_refused_beside_an_append` and `an_assignment_that_appends_cross_is_made_again`.

**Cost.** `a.write()` or `a.write(np.s_[:, 3])` is refused whenever an append to `a` commits while it is open. `np.s_[:len(a)]` never is.
