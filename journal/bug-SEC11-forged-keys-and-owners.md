# SEC11: forged cache keys and lock owners

**Found by** the independent review of `817c83f`.

**How it showed.** A chosen fill value made the unwritten NaNs of another user's private array read as numbers. And a user with no rights could pose as
two of another's threads, whose begin then raised `Deadlock`.

**Cause.** Both the key of a cached block and the owner of a lock were XXH3 hashes, with no secret, of something that a user chooses. XXH3 is easy to invert.

**Fix.** A block's key is 128 bits of a SHA-256, over an encoding that gives every list its length. A lock's owner is a SipHash, under a key that only
its node's process has, of the user, the program and the thread. The user is part of it since a connection can outlive its pid.

The other hashes without a secret either check bytes against damage, choose a placement, or name a scan for the eviction policy, where a collision
changes no value. The frames of the directory's log were the exception, SEC1.

**Cost.** A SHA-256 of some hundred bytes for each block. One thread that connects as two users no longer gets `Deadlock` from waiting for itself.

**Tests.** `test_another_users_fill_value_does_not_show_in_an_array` and `test_another_user_cannot_make_a_writer_raise_deadlock`. Each forges the old hash,
so neither can show that the new one is sound. `a_user_who_has_kept_a_connection_does_not_own_the_locks_of_its_pids_next_program` covers the pid.
