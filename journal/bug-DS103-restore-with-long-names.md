# DS103: a restore that was too large failed at its end, with advice that did not apply

**Found by** an independent tester of the operator's tools, who also met [DS97](bug-DS97-restore-of-very-many-arrays.md).

**How it showed.** A snapshot of 12,000 arrays with names of 500 bytes was restored in place. After a minute it raised "the request is over 16 MiB; split it up".

**Cause.** DS97's early check counted the commit's steps, but not its bytes. Nor can it count the conditions that are added after the copying.

**Fix.** It counts the bytes of the names too. A restore that passes it, and is still too large, gives the same advice: to restore each dataset by its name. The limit itself is DS97, which is open.

**Tests.** `tests/restores/test_restores.py`: `a_restore_whose_names_fit_no_request_says_so_before_it_copies` and `a_restore_that_is_only_just_too_large_gives_the_same_advice`.

**Cost.** None.
