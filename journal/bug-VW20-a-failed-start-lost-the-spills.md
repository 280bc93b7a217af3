# VW20: a start that failed lost every spill

**Found by** a developer (a model), from reading `parting.rs`.

**How it showed.** A node was stopped cleanly, started once with a wrong `cgroup`, and then started rightly. Its program died of SIGBUS on a spilled array.

**Cause.** The handover was deleted as it was read, before steps that can fail.

**Fix.** It is deleted only when the gateway can no longer fail to start, which is still before any program is served. Until then the ranges are not dropped either, since that deletes their shards.

**Test.** `test_a_start_that_fails_loses_no_spill`.

**Cost.** None. A process that ends uncleanly once it has begun to serve is a crash, and loses spills as before.
