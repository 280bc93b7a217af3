# CON1 (K1): A disk from before the pool grew destroyed the directory

**Found by** the independent review of `817c83f`.

**Seen.** The founder's disk, or two disks of a pool of three, went back to an early image and started first. They led their small directory, and the real voters deleted their logs on its word. With no power cut, the founder ran a second pool.

**Cause.** A voter set of under five resumed on nobody's word, and a node obeyed any leader's admission.

**Fix.** Such a voter waits for its seeds, and listens for the running pool. If it starts all the same, its history has another lineage: nobody obeys it, and it halts when it meets the pool. An admission from behind a known commit is ignored, and logs are set aside before they are removed. [The design](histories.md) has the rest.

**Tests.** `test_restored_disks.py`: the first three; `test_consensus.py`: `saved_data_survives_the_founders_disk_going_back_to_before_the_pool_grew`; `consensus::histories`; the simulation from seed 30,000,000.

**Cost.** Longer messages, and protocol 3. A pool of one or two nodes starts 1 s later, and not while its seeds name nodes that have never run.
