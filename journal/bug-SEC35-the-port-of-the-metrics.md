# SEC35: a user who took the port of the metrics kept a node from starting

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A user bound the port of `metrics` while the node was down. The node then exited at every start.

**Cause.** Any failure to bind that port was fatal, although the pool does not need it.

**Fix.** If the port is in use, the node logs that, starts, and tries again every 1.5 s. Other failures still stop it.

**Cost.** A port that is in use by mistake shows in the log and as a failed scrape, and no longer as a failed start. Whoever has the port can give Prometheus a page of their own, as before.

**Test.** `test_a_user_who_takes_the_port_of_the_metrics_does_not_keep_a_node_from_starting`.
