# COR3: a drain counted a node without a drive as a failure domain

**Found by** an independent tester (a model).

**How it showed.** The drain left two usable domains, and every commit was `Refused`.

**Cause.** The check did not know of failed drives. And writers did without a third domain only if no node outside the other two was draining, so a loss after a drain had begun did the same.

**Fix.** The check asks each node whether it has a drive, and turns the drain down. Putting that in heartbeats was tried, and came too late for a drain just after the failure. If the loss comes later, new bytes are copied within the two domains, as they are without a drain. The draining node still keeps its old copies.

**Tests.** `tests/faults/test_drain_beside_a_dead_drive.py`; `commits_go_on_if_a_third_domain_is_lost_during_a_drain` in `tests/operations/test_what_is_safe.py`.

**Cost.** A new refusal of such a drain.
