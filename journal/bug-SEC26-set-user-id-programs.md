# SEC26: a set-user-ID program ran its caller's library

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A set-user-ID or set-group-ID program that used libsaltpan loaded whatever `SALTPAN_PRELOAD` named, with its own rights.

**Cause.** The loader ignores `LD_PRELOAD` in such a program, but the client read its own variables regardless.

**Fix.** There it ignores `SALTPAN_PRELOAD`, and `SALTPAN_SOCKET`, `SALTPAN_POOL` and `SALTPAN_NODE`, which would let the caller play its node.

**Cost.** Such a program, or one with file capabilities, reaches stand-ins only through `saltpan_connect_to`.

**Test.** `test_a_set_group_id_program_loads_nothing_that_its_caller_names`.
