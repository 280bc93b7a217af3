# A test that waited for another test's pin

`test_a_copy_of_a_pin_works_on_another_node_for_its_holder_alone` once "waited 60 s for the pin to go" in a full run, and passed 72 of 72 times alone.
Either a pin can leak, or the test saw another test's.

It waited until `status` named no process at all among the holders of old versions, in a pool that all tests of its worker share.

| Run | Result |
|---|---|
| After a test that keeps a snapshot of another array in a global | The same failure, with the same words. |
| The same, looking only at versions made since the test began, 60 times | All passed. No pin of the test's own stayed. |

So an earlier test's snapshot is enough, such as one in a cycle of references that Python has yet to collect. Which test it was in that run is not known.
The test now looks only at its own versions, and first waits until its pin shows, so that it cannot pass by looking in the wrong place.
