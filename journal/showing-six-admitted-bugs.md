# Tests for six bugs that had none

A developer (a model) tried to make each show at `ee219fba`, on 32 cores at a load of 60 to 330. None was fixed. All but KN26 depend on the machine, so only `make test-rare` runs them.

| Id | Test | What it showed | What did not show it |
|---|---|---|---|
| KN18 | `security/test_hostile_rarely.py` | `raw-crossing-tiles`, seed 4, on four cores: pauses of up to 1.23 s. Neither probe was late, but the nodes waited 0.6 s for a core. | `tiles`, likewise: 0.72 s |
| KN19 | The same file | **Nothing.** The test is the last attempt, and has never been seen to fail. | `raw-locations` mixed with four attacks that take memory, seed 5011, for 100 s: no node over 188 MiB of 256. The first run cannot be replayed, since the attacks have changed. |
| KN22 | `benchmarks/test_lookup_rate.py` | 66,000 lookups a second on 16 stand-ins | |
| KN23 | `faults/test_starved_machine.py` | 1,000 writers end together, on one core with five nodes and 30 busy loops: 14 s, in one run of two. With three nodes frozen too, 23 s. The time includes each thread's waits for the core and for Python's lock. | 200 writers, with the loops in the test's own session: at most 9.5 s |
| KN25 | The same file | Twelve nodes, their writers and 20 busy loops on one core: four of the five voters were named within 20 s. With 32 nodes on two cores and no loops, all five were, and no other node. | Twelve nodes without the loops. In simulation, one node whose own programs fill its link. |
| KN26 | `engine::a_program_that_moves_no_data_does_not_slow_repair` | In simulated time, a repair of 0.5 s takes 14 s beside a program that begins a read of one byte ten times a second. | |

In both runs of KN25 no node had a fault, but the voters have more to do on the same share of a core, so their answers may really be late.
KN26 is the [budget of one task for each source](repair-pacing.md), which any begin anywhere sets off.
