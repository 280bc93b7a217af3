# Rotating the key without stopping the pool

**The problem.** The pool's id was a hash of its key, and every file on flash names the id. So the only answer to a leaked key
was to export 60 TB into a new pool.

**The choice.** The key's file now also states the id, and may hold two secrets. The handshake is unchanged: Noise NNpsk0's first
message is authenticated by the secret, so a listener tries each of its own on those 48 bytes, and a dialler that is turned away
dials again with its older one. Nodes read the file every second. A connection remembers its secret, and is closed when the file
no longer has it; otherwise a thief who was already connected would stay for ever.

| Other ways | Why not |
|---|---|
| Send the new key through the directory's log | No copying, but whoever has the old key, the reason for rotating, would be sent the new one. |
| Three steps: accept, dial, retire | It saves the second dial, for one more round of copying to 512 machines, which is where mistakes are made. |
| Certificates and TLS | Each node could be revoked alone. But it needs an authority to run, and nodes trust each other wholly anyway. |
| Reload on SIGHUP | One more step on every machine. Forgetting it on one would show only at retirement. |

**What could go wrong.** A node may read a file that is half copied. The id is its last line, so every shorter file is either
no key or another pool's, and both are ignored and reported; a test tries each length. Retiring before a node has the new secret would
shut it out, so `key retire` first compares each node's fingerprint. While the first file is on its way, second dials count as
rejected connections on the nodes that lack it.
