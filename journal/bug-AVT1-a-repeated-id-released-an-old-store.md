# AVT1: a store that was the only copy was deleted once its writer's id was drawn again

**Found by** an independent tester (a model).

**How it showed.** After two rebuilds from one log, a new archiving got the same writer id as a store that had been kept. Its record released both.

**Cause.** The directory knew a store by its writer's id, which is unique only within one history of the log.

**Fix.** The record also has the store's random seed.

**Test.** `directory::stores::a_record_releases_no_other_store_whose_writer_had_the_same_id`.
