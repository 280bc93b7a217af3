# SLO1: a leader that stutters could keep the lead, and never be named

**Found by** a developer (a model), from a failing test.

**How it showed.** A leader that was stopped for 190 ms in every 200 was not named within 60 s, in two full runs of the tests. Alone, the test passed 8 of 8 times.

**Cause.** In the one log that was kept, one peer found it slow once, and naming takes two within 3 s. By reading: peers are told to time it in its own answers, so their trials begin just while it runs, and can fit in its 10 ms.

**Fix.** A node whose median timer is 50 ms late, and eight times as late as the median node's, is named with no peer's word, as a very slow disk is.

**Test.** `directory::a_process_that_is_mostly_stopped_is_named_on_its_own_word_unless_all_are`, and the unchanged `faults/test_slow_nodes.py`.
