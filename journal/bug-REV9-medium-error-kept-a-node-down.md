# REV9: a second drive's medium error kept its node from starting

**Found by** an independent tester (a model), on `bfc7fe74`.

**How it showed.** With ENODATA injected on the second drive's folder, the node exited, and took its sound drive out of the pool too.

**Cause.** Six errors counted as a drive's failure. The block layer has more.

**Fix.** Every error counts as one, except those of a wrong path, missing rights or a limit. Those may be on all nodes at once, and going on would report intact data as lost.

**Test.** `node::every_error_of_the_block_layer_is_a_drive_failure`.

**Cost.** None.
