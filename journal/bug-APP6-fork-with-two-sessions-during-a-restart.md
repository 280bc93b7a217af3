# APP6: a fork during a restart killed the child, if its parent had views on two sessions

**Found by** an independent tester (a model).

**How it showed.** Eleven children died of SIGBUS in 25 clean restarts.

**Cause.** Sessions were prepared in turn, and only the one that met the restart started again. The earlier ones' connections were dead by the fork.

**Fix.** All are released, and all start again.

**Test.** `test_children_forked_during_restarts_have_the_views_of_every_connection`.
