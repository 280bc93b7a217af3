# The `.deb`, the `.rpm` and the dashboard

**Problem.** Installing took seven commands on each machine, and left out the preloaded library and the library for C. Operators install everything else from packages.

| Option | Verdict |
|---|---|
| nfpm: one description for both | Neither Debian 12 nor our copy of conda-forge has it. |
| `cargo-deb` and `cargo-generate-rpm` | Not tried. Each would be compiled in CI, and would package a build for this machine's glibc, which RHEL 8 cannot run. |
| debhelper and a source RPM | They would compile everything twice more, for the same reason in vain. |
| **`dpkg-deb` and `rpmbuild`, on one tree taken from the wheel** | Built. The wheel already runs on glibc 2.28, and both tools work out the dependencies from the binaries. Both packages take 10 CPU-s, and 30 MB each. |

The libraries keep pip's layout under `/usr/lib/saltpan`, so the command has one way to find them. The Python package is not included: users install that into their own environments.
The user and the folders come from `sysusers.d` and `tmpfiles.d`, so that one pair of scripts serves both packages.

Debian's habit is to restart a service when its package is upgraded. Configuration management would then restart 512 nodes at once, so these packages never do.

**Tested.** The emulated guest installs the `.deb`, runs a Slurm job on it, installs it again and purges it. The `.rpm` is unpacked by `rpm`, and a C program is linked against it. **No RPM-based system has run it.**
A real Prometheus answers each of the dashboard's queries. **No Grafana has loaded it,** since none could be had.
