# How is saltpan installed, and where is it read about?

**The wheel** has five things that Cargo builds: the extension, the preloaded library, `libsaltpan` and two commands. `maturin --zig` packs one
crate, so we kept setuptools-rust and gave it Zig as its compiler and linker, aimed at glibc 2.28. `auditwheel` accepts the result, of 11 MB, as manylinux_2_28.
It has not run on RHEL 8 itself. `make wheel` takes 20 minutes of processor time, so it is a step of a release and not of CI.

Thinking of that glibc found a bug in waiting. The preloaded library had just gained a wrapper of `arc4random_buf`, which glibc has only from 2.36.
Before that, libbsd has it, and a Python module that loads libbsd would have been sent to a null pointer. The wrapper is gone.

**`saltpan flags`, not pkg-config**, since a wheel cannot know its own path. It names the Fortran module's sources, because a compiled
module suits one compiler only.

**Debian's pip** refuses to install outside a virtual environment. The README now makes one, and pip 23.0 then builds and installs all extras.

**The README's example made the array that the guide's makes**, so a newcomer who followed both met `AlreadyExists`. Each had been tested
on a pool of its own. They now run one after the other on one.

**The site** is MkDocs Material, with mkdocstrings, which reads the docstrings without importing the extension. The documents link to source
files, and there is no public repository to point those links at. So a hook of 70 lines turns each linked file into a page, and the same
Markdown serves both the repository and the site.

**Advisories.** `cargo audit` still has [not been run](staying-on-raft.md). We read the RustSec database by hand, in a copy that reaches October 2026 or later, for
11 of the 354 locked crates: those that parse what others send. `postcard`, `roaring` and `raft` have no entry. The newest entries of `tokio`, `bytes`,
`lz4_flex` and `pyo3` are fixed in the versions that we lock. Those of `hyper`, `ring` and `snow` date from 2025 or before, and we did not open them.
`protobuf` has the one that we knew.
