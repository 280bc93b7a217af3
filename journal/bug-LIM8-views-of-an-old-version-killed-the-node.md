# 190 kept views of an old version killed their node

**Found by** an independent tester (a model), as LIM8.

**How it showed.** One thread kept views of a snapshot whose array had 32,768 pieces. Each cost the node 1.2 MiB, and it was killed within 10 s.

**Cause.** That of [DRC3](bug-DRC3-readers-of-a-snapshot-killed-their-node.md).

**Fix.** The same.

**Cost.** None.

**Tests.** `limits/test_memory_slopes.py::test_what_a_load_keeps_takes_only_what_it_is_charged`, case `ranges_of_an_old_version`, and the property test of `MapBudget`.
