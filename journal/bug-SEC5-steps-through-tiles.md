# SEC5: ordinary calls with steps stopped the node

**Found by** the independent review of `817c83f`.

**How it showed.** `a[:, ::2]` or `locate`, over bytes that were written as a tile, got the node killed for memory. `a[:, ::8190]` across 4,000 columns, or a write with
steps to a vast array, took all its threads until its lease ran out.

**Cause.** The node found what a range with steps takes from a tile by walking both run by run, and listed each run in 32 bytes, outside any budget. It did so for
every tile in the range's box, even one that the steps miss, and never yielded. Before a write, `flatten` looked at every 4 MiB of the range, likewise.

**Fix.** A range and a tile's box are both products of their axes, so they are intersected axis by axis (`Grid::selected`). The result is one regular set of bytes,
or three where the box cuts through elements. `locate` only counts it. A plan leaves out the tiles that its steps miss. A read works out each fetch
when it is due, and its runs again when the bytes have come, so nothing is listed. The same goes for the fetches of a strided part that is no tile.
The gaps that are fetched with the runs count as working memory. The loops over tiles and runs yield every few milliseconds (`transaction/pacer.rs`).
`flatten` yields after each window, and leaves a range alone that has more windows than cuts to save.

**Cost.** The groups of runs are worked out twice. Fewer reads with steps of one user run at once on a small node. No format or protocol changed.

**Tests.** `test_steps_through_a_tile_do_not_kill_the_node`, `test_a_read_with_steps_across_many_tiles_does_not_stop_the_node` and
`test_a_write_with_steps_on_a_vast_array_does_not_stop_the_node`. The arithmetic is compared with a list of single bytes in
`a_range_takes_the_same_bytes_from_a_tile_as_one_by_one`, and with NumPy in `test_steps_through_tiles_read_what_numpy_reads`.
