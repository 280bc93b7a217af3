# Fewer bytes: a Rice code, and no cleverer prediction

**Problem.** Nearly all that the campaign waits for grows with the stored bytes: with compression off it takes about three times as long.
A study in NumPy promised 7 to 24% from prediction along three axes with a Rice code, at an unknown speed. A gain that shows only on the campaign's field does not count.

## The options, in bits for each value

`bench/predictors.py` gives these, frame by frame, without the mask for land. Each is packed in groups of 32, and after the slash Rice coded.
The model output is from the `iris-sample-data` package, and Levitus from `ferret-datasets`. The tracer is stirred by synthetic eddies for 1,500 steps.

| | Shipped predictors | Differences up to order 4 | Fitted filter across rows | … and along them |
|---|--:|--:|--:|--:|
| Campaign T, sweep 6 | 17.7/16.9 | 17.7/16.9 | 17.1/16.4 | 16.8/15.9 |
| Campaign T, sweep 15 | 14.6/13.7 | 14.5/13.6 | 13.5/12.7 | 13.2/12.2 |
| Campaign T, sweep 30 | 12.3/11.3 | 11.4/10.2 | 11.1/9.9 | 10.8/9.8 |
| Campaign S, sweep 15 | 8.4/7.7 | 8.1/7.4 | 7.3/6.7 | 6.8/6.1 |
| Stirred tracer | 16.4/15.2 | 16.4/15.2 | 16.0/14.8 | 15.6/14.4 |
| Model's potential temperature | 11.3/10.4 | 11.2/10.2 | 11.1/10.1 | 11.0/9.9 |
| Model's air temperature | 17.7/16.3 | 17.7/16.3 | 17.8/16.3 | 17.7/16.3 |
| NEMO's surface temperature | 17.5/16.4 | 17.5/16.4 | 18.4/17.1 | 18.4/17.0 |
| Levitus T | 19.4/18.2 | 19.4/18.2 | 20.6/19.3 | 20.6/19.3 |

- **The Rice code saves about a bit everywhere, and more on real fields than on the campaign's.** It was built.
- **Fitted filters** were my favourite: from the spectrum of diffused noise I expected 5 bits. They give 1 to 1.6 on the campaign, and at most 0.5 on real output. Not built.
- **The third axis** lies 512 KiB away, outside the frame, so a random read would have to decode other frames. In the earlier study it added 0.2 bits to the Rice code on Levitus T, and 1 on its salinity, against 2 on the campaign. Not built.

## Making it fast

In a plain Rice code each value's place depends on the one before. Here the low bits are packed as before, and the unary quotients of a whole frame are stored in layers:
a bit for each that is above zero, then a bit for each of those that is above one, and so on. The bits are the same, but a layer is one compare and one byte compress for 64 values.
I also weighed `pext` on eight quotients at a time. It limits a quotient to 7, which cost 0.1 to 0.4 bits on real fields, and is slow on processors before Zen 3.

A group of zeros has no quotients, so constants shrink as before. The search takes the code only where it saves a thirty-second. Words of 64 bits would save one bit in about 45, and stay packed.

## Measured

`cargo run --release -p saltpan-codec --example codec_speed FILE ROW_BYTES`, with the mask for land:

| Ratio | Before | After |
|---|--:|--:|
| Campaign T, sweeps 1, 6, 15, 30 | 1.54, 1.81, 2.20, 2.60 | 1.54, 1.90, 2.33, 2.81 |
| Campaign S, the same | 2.11, 2.77, 3.82, 5.36 | 2.20, 2.90, 4.12, 5.96 |
| Levitus T; S | 2.68; 3.70 | 2.86; 4.04 |
| Ocean atlas; COADS; OSTIA | 2.13; 2.49; 2.67 | 2.28; 2.64; 2.86 |
| Model's potential and air temperature; NEMO | 2.82; 1.81; 1.91 | 3.08; 1.96; 2.03 |

| GB/s of one core, to encode and decode, on a busy machine | Packed | Rice coded |
|---|--:|--:|
| AVX-512, campaign T at sweep 6 | 8.1 and 19.9 | 5.8 and 12.8 |
| AVX2, a mix of three sweeps, six runs | 4.6 to 5.0 and 7.7 to 8.1 | 3.2 to 4.5 and 3.8 to 5.0 |

The first AVX2 encoder made only 2.0. Finding the widths of 16 groups before packing any, and a store that no longer waited for a load, took it to about 3. Layers of 32 values at a time, from 8, took it to 4.

## In the campaign

Three runs of 30 sweeps on a quiet machine without AVX-512, each beside the same build without the code ([raw](../bench/results/campaign-0.4.txt)). The host took much of the first round.

| | Packed | Rice coded |
|---|--:|--:|
| Seconds | 66.9, 50.0, 45.2 | 70.9, 46.8, 51.3 |
| The machine's CPU-s | 926, 842, 834 | 975, 876, 867 |

**It gains no time there that these runs can show, and costs 4 to 5% more processor time.** I had expected about 4% less time. It stays for the flash and the wire that it saves on real fields.
With AVX-512 it is cheaper, but the campaign was not timed so. K-means is now [bound by decoding](passing-blocks.md), so a faster AVX2 decoder is the next thing to try.
