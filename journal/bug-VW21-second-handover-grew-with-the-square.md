# VW21: a second clean restart got the node killed

**Found by** a developer (a model), while measuring [VW3](bug-VW3-claims-cost-twice-as-much.md).

**How it showed.** Four programs had 2,000 views each. At its second clean stop a node of 512 MiB ended with no handover, and on one of 256 MiB a program was killed.

**Cause.** A transaction held one pin for each range. A range that has come back, or a forked child's, shares them all, and each saved them all: 16 million here.

**Fix.** A transaction holds each pin once, and a range that only reads saves just the pins of its own arrays. That second handover now has 975 kB.

**Test.** `test_a_second_handover_is_about_as_small_as_the_first`.

**Limit.** A range that writes still saves all its transaction's pins, since its bytes may lie in a staging array that it does not name. That matters only if one transaction has paged views that write thousands of different arrays.
