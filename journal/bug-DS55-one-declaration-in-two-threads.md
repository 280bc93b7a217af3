# DS55: a thread committed another's transaction in place of its own

**Found by** an independent tester of the clients and connectors.

**How it showed.** Two threads entered one `log.append(1)`. One returned as committed, although its rows were thrown away.

**Cause.** The test for being open came before the begin's round trip, and the assignment after it.

**Fix.** The test is repeated with the assignment, in a batch too. The loser aborts what it began, and raises.

**Tests.** `tests/transactions/test_shared_declarations.py`.

**Cost.** None.
