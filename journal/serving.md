# How is a dataset served over HTTP so that no client reads a wrong value?

Zarr over HTTP has two ways to be wrong in silence. A client fetches each chunk by itself, so it can mix versions. And it reads a missing key as fill values, so any failure that looks like a 404 is data.

## Versions

| Option | |
|---|---|
| One URL, and ETags | zarr-python sends no condition with a chunk. |
| One URL that redirects each key to the newest version | Each key is redirected by itself, so that is the mix again. |
| The pool's version number in the URL, pinned on demand | Anyone could guess older numbers, and a rebuilt directory may reuse one. |
| **A number and 64 random bits, given out with a pin** | An id that this process has not given is expired, whatever its number. |

`latest` pins again, and gives the old id if the metadata and each array's last change are the same, by the mount's rule. So polling it keeps nothing more, and commits to other datasets do not change the URL.
The present version costs no flash, so it never expires: the printed URL still works the next morning.

## Never 404

Leaving out unwritten chunks would save bytes, but a client could then not tell them from a key that it had mangled. So every chunk exists, and an unknown key gives 400 unless its last part is a name of Zarr's metadata.

Names were the surprise. zarr-python joins a name to the URL without encoding it. `a?b/c/0` then asks for `a`, and `a%41/c/0` for the chunk of *another array*, `aA`. The server cannot tell, so such names are served with underscores.
Leaving them out, as the mount does, was the other option; it would refuse data that can be served.

tensorstore repeats a request after 500, 502, 503 and 504. That suits a node that restarts, and not a version that has expired, so what lasts has 590 to 592. aiohttp's error shows the reason phrase and not the body, so the phrase says what happened.

## One URL for two formats

Their keys differ, and uncompressed chunks are the same bytes. A URL for each would avoid zarr-python's warning that both exist, but then a client that knows only format 2 could not open the printed one. `--zarr-format` serves one.

zarr-python writes and reads a bare `NaN` in attributes, and tensorstore takes only strict JSON. Each reads other documents: tensorstore an array's own, and xarray the consolidated one. So each gets what it can read.

## Bounds and speed

A chunk is one run of the array, of at most 2 MiB, and one transaction at the pinned version. That begin is what makes a `chmod` reach readers, so the server has no cache of its own.
A fixed set of buffers bounds memory, reads and threads at once. hyper is told to use `writev`, since it could otherwise copy each chunk into a buffer that every connection keeps.

Dropping the oldest connection without a token when the server is full, as a node does, would reset honest readers that arrive in a burst. They wait in the kernel's backlog instead, and a stranger gets 3 s.

| `bench/serve.py`, 32 quiet cores, three runs | Aim | Measured |
|---|---|---|
| Eight readers, from the node's cache | 1 GB/s | 2.1 to 3.5; 1.6 to 1.7 with TLS |
| Eight readers, the first time | 1 GB/s | 0.56 to 1.78. The first run missed it with every client, and TLS missed it in all three (0.93 to 0.99). |
| A cached chunk of 2.08 MB | 5 ms | 3.0 to 3.3, and 4.3 to 5.4 at the 99th percentile; 4.5 to 5.3 with TLS |

The server takes 0.8 to 1.3 CPU-s for each GB, and 1.3 to 1.5 with TLS. It copies a chunk twice, from the node's slot and into the socket. Sending from a view would save one copy, but a lost byte would then be a SIGBUS after a 200. It was not tried.
At a load of 78 on the same number of cores, 256 MiB went at 0.9 to 1.1 GB/s from the cache, and 0.4 to 0.7 the first time. Nothing was measured over a real network.
