# K15: a silent node's bytes were given up for a write that could not fit anyway

**Found by** the developers or the testers of their fixes, after the review of `817c83f`; which of them was not recorded.

**How it showed.** A node was paused, and another program assigned 400 MiB in a pool with room for 100. That raised `NoSpace`, and the paused node's reader died of SIGBUS.

**Cause.** A node told the leader only that a write was short of flash. It did not know how much more was to come, or how well that would compress.

**Fix.** The program knows, if it has the values in hand. While a node is down, a copy of 16 MiB or more compresses 32 of its frames, counts the largest eight as nothing, and tells its
node the result. The node's heartbeat says what that would take in the widest stripes. The leader releases nothing for a write that needs more than the free flash of the nodes in service and all that a release would free.

**What no code can know.** A view's stores have not been made yet, and neither have a program's later copy calls. Take two programs that have stored the same bytes when the flash runs out:
one will store a page more and fit, and the other a terabyte. Nothing tells them apart. The first is promised the room, so both get it. The declared range says nothing, since most of it may stay as it is, or be zeros.
Those cases are K20, which is open. An assignment that casts its values, or whose values are not contiguous, is many copy calls too, but has all its values in hand. It is sampled as a whole before the first.
A dataset's variables are not: their slabs may have yet to be computed.

**Cost.** One more call to its own node for each copy or assignment of 16 MiB or more, and 2 MiB of compression while a node is down. Both protocols have a new number: there is a new call, and the heartbeat has figures in place of a flag.

**Tests.** `test_a_write_that_cannot_fit_in_any_case_costs_a_paused_node_nothing`, `all_is_kept_for_a_silent_node_if_the_write_that_is_short_of_flash_cannot_fit` and `the_figure_is_under_what_is_stored_wherever_the_noise_lies`.
`test_a_write_that_needs_the_flash_gets_what_is_kept_for_a_silent_node` is the other side.
