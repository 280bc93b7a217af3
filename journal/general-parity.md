# Any number of parities, with no change to a stored byte

**Problem.** Wide stripes want three parities. `reed-solomon-simd` takes any count, but its parity depends on that count: it
works in chunks of the next power of two. A `ShardName` has the number of data shards and an index, and promises that two
shards of one name hold the same bytes for ever. So shard 12 of a 12+2 and of a 12+3 cut of one extent would have had one name,
different bytes and valid checksums. After a re-cut, a reader could have decoded garbage without noticing.

| Option | Why not, or why |
|---|---|
| Put the count in the name | It changes every slot on flash and every checksum's seed. |
| A new code over GF(2^8), from ISA-L or as RAID-6's P and Q | Each extent would have to say which code it has, and both codes would stay for ever. Not built. |
| **Write down the library's matrix for two parities, and extend it** | No stored byte changes, and there is one code. |

With two parities, the library's codeword satisfies two equations: the sum of all symbols is zero, and so is their sum weighted by
their positions, read as elements in its Cantor basis. So data shard `i`, at `y = i + 2`, enters the two parities with `y + 1` and `y`.
Those are `y (y + 1) / (x + y)` for `x` = 0 and 1: two rows of a Cauchy matrix with scaled columns. Any further `x` gives another row, and every square
part stays invertible. We take `x` from 255 downwards, which keeps all coefficients in the subfield of 256 elements.

A test compares the first two rows with the library for 2 to 16 data shards, which is all that any release could write. No release
wrote a coded stripe with one parity. Another rebuilds every set of losses of 12+3, 10+4 and 16+3.

What follows from it:

- A stripe goes from k+2 to k+3 by gaining one shard.
- Decoding is the same loop as encoding, with other coefficients, and can make a lost parity shard directly. The library's decoder had a high fixed cost for each call.
- With GFNI a coefficient is three 8 × 8 bit matrices, and with AVX2 six tables, so parity is one pass over the data. From cold memory, 6+2 takes 0.085 CPU-s for each GB
  with GFNI, where a trial of the library took 0.26. The AVX2 kernel is tested, but was not timed. Other processors now make twelve multiplications
  for 6+2, which is more than the library's transform did; none was at hand.
- The field's tables and the multiplication on other processors are still the library's.
