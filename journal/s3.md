# S3

## The problem

Much of the institute's data is on S3, and cold results should go there. Nodes had to read objects as they read files, and the commands had to take `s3://` wherever they take a path.
The importer is built on paths: libnetcdf and HDF5 open only those, and the export publishes by renaming a folder. None of the options below was timed, since the only server at hand was on loopback.

## Nodes

`object_store` signs, retries and parses. Its HTTP client is replaced by a thin one, for three reasons that were found by reading its source:

| By default | Why that is wrong here | Now |
|---|---|---|
| It follows redirects, and takes a proxy from the environment. | A node would reach a host that the operator never named. | Neither. |
| An error has the server's whole answer. | A refusal may repeat the key's id and the signed headers, and errors go to users and logs. | Only the status and S3's code get past the transport. |
| Without keys it asks the machine's metadata service. | The same as the first. | It always gets a provider. Without a file, requests are unsigned. |

Every 404 is `NotFound` to the library. But a wrong bucket, or a proxy with no server behind it, gives one too, and "lost" tells a user to give the data up. So only `NoSuchKey` is a loss.

Keys are in a file of their own, since users may read a node's configuration. TLS is rustls on aws-lc-rs, which the nodes link already, so the wheel needs no OpenSSL.

## The commands' library

| Option | For | Against |
|---|---|---|
| `obstore`, or `object_store` through the native module | The nodes' library. | It does not read `~/.aws`, where users have their keys. The importer forks, and a Tokio runtime does not survive that. |
| `s3fs` | Zarr knows it. | It has an event loop and a cache of listings, and Zarr takes its `FileNotFoundError` for an unwritten chunk. |
| **boto3** | Every way to give credentials works. A client is remade after a fork. | Its import takes memory in each process, so fewer fit beside a stand-in. |

## Reading netCDF

| Option | Against |
|---|---|
| Download each file | An import opens a file at least twice, and a large one once for each task. An import in place would fetch all 60 TB to index it. |
| libnetcdf's `#mode=bytes` with a signed URL | A URL is signed for GET or for HEAD, and it needs both. It has no `If-Match`, and the checks that call HDF5 directly need a path. |
| A private FUSE mount | Right by construction, but many compute nodes and containers have no FUSE, and a kill leaves the mount. |
| h5py for everything | A second reader, with other dimensions, attributes and filters than the local one. |
| **A sparse local copy** | What is not fetched reads as zeros. |

So the rule is turned round: everything is fetched except what is known to be values of a large numeric variable. h5py finds those, since it can read from any object. Values are fetched just before libnetcdf reads
them, by the list of chunks that an import in place gives the nodes, and their room is then given back. A variable without such a list is fetched whole. Both libraries buffer around a read of values that are not in chunks,
and would serve zeros from that buffer later, so such reads fetch a margin. The tests compare imports from S3 and from a folder, with nothing fetched ahead.

Of an uncompressed file of 320 MiB, an import in place fetched 16 MiB in 11 requests for netCDF-4, and 17 MiB in 90 for classic; that includes the chunk that is compared as a sample.
A copying import fetched 322 and 341 MiB. All ran inside a stand-in of 256 MiB.

A Zarr store is read through one listing. A key that the listing has is never fill. Each task opens its store anew, so a process keeps the listing for the run of one import; the leader lists again before it publishes.

## Writing

S3 has no rename. To copy from a hidden prefix would double the traffic and still take many steps. So the order of the objects is the commit: chunks, then metadata from the inside out; arrays, then the manifest.

- An overwrite of a store is refused. It would have to delete the old one first, and the local export promises that a failure keeps it.
- Leftovers are never deleted by another run. A stale chunk would read as a value where the new export has none, so they cannot stay; and nothing tells a killed writer from a slow one.
- A failed run deletes what it wrote, but not once it has begun with the metadata: a request that timed out may still land, and would then crown a store without chunks.
- boto3 repeats a conditional PUT whose answer was lost, and is then refused by its own object. So each upload has a random mark, by which it knows its own.
