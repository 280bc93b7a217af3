# Our codec, or pco?

**Problem.** The codec is 1,100 lines of our own, where the rule is to take a library. `pco` is the best known one for numbers.

`python -m bench.compression`, frames of 64 KiB, one core of a busy AMD EPYC, best of eight ([raw](../bench/results/compression-pco.txt)). Each cell is the
ratio, and then GB/s to encode and to decode. pco is called through its Python binding, once for each frame.

| Field | pco, level 1 | pco, level 8 (its default) | Ours |
|---|---|---|---|
| Levitus temperature | 1.53; 0.15, 1.2 | 3.97; 0.08, 0.7 | 2.68; 2.4, 3.0 |
| Levitus salinity | 1.94; 0.18, 1.6 | 6.58; 0.14, 1.2 | 3.70; 3.3, 3.7 |
| Ocean atlas temperature | 1.14; 0.23, 1.5 | 2.48; 0.11, 1.4 | 2.13; 3.4, 3.6 |
| COADS sea surface temperature | 1.17; 0.26, 1.8 | 2.26; 0.14, 1.5 | 2.49; 3.2, 5.8 |
| Navy winds | 1.07; 0.26, 1.7 | 1.33; 0.05, 1.3 | 1.25; 1.8, 2.4 |
| ETOPO5 | 2.23; 0.18, 1.4 | 8.40; 0.10, 1.0 | 4.05; 0.8, 1.1 |
| The campaign's temperature, last sweep | 1.40; 0.21, 1.2 | 2.36; 0.04, 0.9 | 2.60; 3.1, 4.3 |

**We keep ours.** pco compresses three of the six real fields 1.5 to 2 times better, and the others about as well. But it encodes 8 to 36 times
more slowly on them, and every sweep encodes every byte. At 0.1 GB/s a core, keeping up with one drive would take 20 to 50 cores.

We had expected pco to win everywhere. It predicts along one axis only, and a smooth field gains much from the row before. Where it does win,
the values are probably rounded decimals or integers, which it detects. It would suit data that is imported once and kept, if flash ever becomes the limit.
