# When every node reads one fresh range

**Problem.** A job ends, and all 512 nodes read its result. Its extents have a few holders. If every
reader went to them, 32 MiB spread over one copyset would make each holder send 64 times its size, and
with three copies 170 times (on paper).

## Options

Only the last was built; the others were turned down on paper.

- *More copies of hot extents.* They come too late for a crowd that reads once, and the directory
  would have to learn what is hot.
- *A fixed tree over the members.* It asks nodes for blocks that they never wanted, and a dead node
  cuts off its branch.
- *The holder refers a reader to an earlier reader.* **Chosen.** It serves the first two itself, and
  refers two more to each reader after that. The tree has only nodes that want the block, in the order
  in which they came, so no two wait for each other. Blocks never change, so a relayed one cannot be
  stale. If the earlier reader has let it go, or is dead, the later one falls back to the holder.

The price is one more small round trip before a block is fetched from another node.

## Measured

`saltpan bench hot`: 32 MiB, every byte checked on every node. Machines of two cores, one run each; the
512 nodes shared 234 machines. Raw: [`scale-hot.txt`](../bench/results/scale-hot.txt).

| Nodes | Most that one node sent ÷ size | Read from flash for others ÷ size | Until all had it |
|---|---|---|---|
| 8 | 1.6 | 2.0 | 0.5 s |
| 32 | 2.0 | 2.0 | 1.1 s |
| 128 | 2.0 | 2.0 | 1.4 s |
| 512 | 2.0 | 2.0 | 3.3 s |

The aim was "a few times its size". The time grows with the depth of the tree, and at 512 also with
the sharing of machines.

**What it does not cover.** A holder remembers a block for 5 to 10 s, and a few thousand blocks at most.
Readers that are further apart than that each go to the holder. Many *small* extents that all nodes read
are another matter: see the meetings in [scaling](scaling.md).
