# SEC13: `ls` printed a user's terminal escapes, and locks behind the first 1,000 could not be broken

**Found by** the independent review of `817c83f`.

**How it showed.** A dtype with control characters forged rows in an operator's `saltpan ls`. And beside one job of 1,024 ranks, `saltpan locks NAME`
showed nothing, and `unlock` said that the transaction held no lock.

**Cause.** A dtype was stored and printed as it came. Both commands read the list of locks in the pool's status, which is cut at 1,000.

**Fix.** A dtype may have no control characters, and no table prints any. The directory gives its locks in pages, and both commands go through them all.

**Cost.** One more call, and one more query.

**Tests.** `test_ls_prints_no_control_characters_from_a_dtype`, `test_an_operator_can_find_and_break_any_lock` and
`test_every_lock_is_listed_once_however_many_pages_they_take`.
