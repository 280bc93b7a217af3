# OPT5: `status` said `healthy` while a full failure domain refused all writes

**Found by** an independent tester (a model).

**How it shows.** With racks of three, three and one nodes, every write gets `NoSpace` at 37% of the flash. No problem, note or alert says so.

**Cause.** The pool's flash was the sum of the nodes'. Each extent needs three domains, so one domain can take at most a third of the whole.

**Fix.** `Membership::usable_flash_bytes` is that bound. Users' shares go by it (`Gate::UsableFlash`), so the first user is named at the limit and the next still has room. `status` notes flash that cannot be filled, and `SaltpanFlashNearlyFull` also compares the shards with it.

**Cost.** None in a pool of even domains. It is an upper bound: wide stripes fill a small domain sooner, and are then cut narrower.

**Tests.** In the directory, `shares::opt5_*`; `status::diagnosis::tests` in the CLI.
