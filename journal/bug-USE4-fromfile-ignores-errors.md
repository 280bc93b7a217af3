# USE4: `np.fromfile` gives values for a mounted file's lost bytes (fixed)

**Found by** an independent tester (a model).

**How it shows.** With no `count`, it returns an array of full length and no error, for lost bytes or after the mount has ended.

**Cause.** The mount fails the read, and NumPy 2.4.6 returns its uninitialised buffer. It does the same for an ordinary file whose read fails, as an unaligned one does under `O_DIRECT`. With a `count` the result is short, and `np.load` raises.

| Option | Why not |
|---|---|
| `SIGBUS` for a failed read, as for `.nc` files | The mount cannot tell this reader from `np.load` or `cp`, which would die where they now report an error. |
| Refuse to open a file that has lost bytes | `.npy` files are the way to read what is left of such an array. |

Both were taken in the end: see [one rule for the mount](one-rule-for-the-mount.md).
