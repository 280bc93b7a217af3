# Zstd chunks that were longer than their metadata said got nodes killed

**Found by** an independent tester (a model), as GRD4.

**How it showed.** A store had chunks of 1 KiB by its metadata, and files that were sound frames of 16 MB. Reading it with 32 threads killed a node, where each read should have raised `RangeLost`.

**Cause.** The streaming decoder fills its whole window, of 8 MiB, before it gives a byte. Only 3 KiB was reserved for each.

**Fix.** The decoder is driven block by block, and stopped once it has *decoded* more than the chunk's size. A chunk's reservation now includes the decoder and zstd's window.

**Cost.** Fewer large zstd chunks are decoded at once: two of 4 MiB on a stand-in, in place of four.

**Tests.** `codecs::a_zstd_frame_that_is_too_long_is_given_up_before_its_window_is_filled`.
