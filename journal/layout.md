# Three copies, or Reed–Solomon

**Problem.** Every sweep of the stencil saves the whole field, and three copies write three bytes for each. Reed–Solomon
6+2 survives the same two losses for 1.33. It costs locality, since seven in eight of a node's reads are then remote;
processor time; and a read of six shards in place of each one that is lost.

Both are built, as one mechanism: a layout is *k* data shards and two spares, and with *k* = 1 the spares are copies. So the
loser was never removed. It is `data_shards = 1`, it serves small extents and small pools, and one fault suite covers both.
The code is systematic, so a healthy read touches one shard and decodes nothing.

## Measured

`saltpan bench campaign --set data_shards=1` and `=6`, alternately, in seconds. Raw figures are in
`bench/results/`: `campaign-steps.txt`, `yardsticks/earlier/other-rows.txt` and `layout-eight-machines.txt`.

| | Three copies | 6+2 |
|---|---|---|
| One machine, 4 sweeps, before compression (`2780f66`) | 77.4, 79.5, 85.6 | **45.5, 36.2, 35.5** |
| … of which the analyses | 10.1, 12.9, 10.8 | 15.1, 11.5, 11.5 |
| … the worst barrier wait ÷ its sweep | 0.19, 0.30, 0.14 | 0.09, 0.09, 0.08 |
| One machine, 8 sweeps, release 0.1 | 25.0, 22.9, 26.3 | **18.9, 18.1, 17.8** |
| … with two nodes killed, until repair is over | 28.7, 28.4, 29.3 | **23.0, 23.4, 24.1** |
| … repaired then, GiB | 0.3, 0.3, 0.4 | 1.6, 1.7, 1.8 |
| Eight machines of two cores, 5 sweeps, before the compressed cache (`acc07f2`) | **24.8, 26.0, 28.1** | 30.2, 30.6, 30.6 |
| … of which the analyses | 2.2, 2.2, 2.1 | 9.3, 9.6, 9.6 |
| … flash on each node, GiB | 3.7 to 6.1 | 2.4 to 2.5 |
| The same on release 0.1 | **27.0, 27.5, 28.4** | 30.9, 29.5, 32.9 |

I had expected coding to win everywhere, because it also sends less while writing: 1.17 bytes for each, against 2. **On separate
machines it lost.** Their network was slow and their disks fast, and with copies each rank reads back what it wrote from its own
flash. Disposable copies on local flash were meant to cure that. They cut k-means's sweep from 1.37 to 0.87 s, but the whole
campaign took 31.9 to 33.4 s, no better.

**Small commits** are the same under both. Below 512 KiB an extent is always three copies: eight syncs would cost more than the
bytes. Between that and 1.5 MiB it has fewer data shards.

## The choice

6+2 is the default. It takes 44% of the flash, which for 60 TB and two versions is 160 TB against 360 TB, and wears flash as much
less. Copies win only while a reader runs where its writer did; a job that reads another job's results, on any other set of
nodes, reads remotely under both. A site with a slow network and flash to spare should set `data_shards = 1`.
