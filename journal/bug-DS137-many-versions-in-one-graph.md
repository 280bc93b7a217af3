# DS137: a graph over many datasets held a Dask client's event loop up

**Found by** an independent tester of [DS123](bug-DS123-persist-lets-the-version-go.md)'s fix, which had caused it.

**How it showed.** Dropping a persisted year of daily datasets froze the client for about a minute, where it had taken 6 s. No value was wrong.

**Cause.** Each version that was kept had its own wait, which went through all of the graph's futures.

**Fix.** The versions of one graph share one wait.

**Test.** `test_the_versions_of_one_graph_share_one_wait`, in `tests/datasets/test_dask_clusters.py`. The case that was reported was run again.

**Cost.** None.
