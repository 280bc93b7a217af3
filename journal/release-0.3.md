# Release 0.3: does it install, upgrade and run as its documents say?

**The problem.** The suite runs as root, in the checkout, on a build for this machine. A user has a wheel, the documents, no privilege and perhaps an old pool.
Each trial below closes one of those gaps. All ran on one virtual machine of 32 AMD EPYC cores that was busy with other work, so the times are upper bounds.

## The demo

It killed two nodes *and its own job*, and started the job again. That showed neither `saltpan run` nor a drain.

| Option | Verdict |
|---|---|
| Two campaigns, one with `--kill-two --team` and one with `--drain-one` | Two pools and two reports, and no one job meets both faults. |
| A program of its own | A second copy of the campaign's reference and checks. |
| **Let the campaign take both flags** | Chosen. The kill comes after a third of the sweeps, and the drain after two thirds. |

Sixteen ranks go from eight nodes to six, and then to five. It takes 20 s, and every answer matches plain memory to the bit.

## Installing

| Way | Commit | Result |
|---|---|---|
| `make demo` in a fresh clone, with no privilege | `bfd071ea` | The build took 30 minutes of processor time, and the demo 27 s. Only `target/` stayed: no pool, process or temporary file. |
| `pip install git+file://...` | `bfd071ea` | `saltpan demo` was right, with the clone deleted. |
| `make wheel`, for the first time with `aws-lc-sys` and `fuser` | `abc56c0c` | It needed no change: 21 MB, which `auditwheel` passes as manylinux_2_28, in 5 min 24 s and 37 minutes of processor time. Its demo was right with no privilege, outside the checkout. |

## The documents, as a new user

A user with no privilege, no cgroup and no entry in the user database ran these on the wheel, with the newest versions of its dependencies.

| Trial | Result |
|---|---|
| The snippets of the README, the guide (with its data loader), the tutorial, the page on jobs and the page on many files | All ran, and their assertions held. |
| Export in three formats, `backup --since`, and a restore | They ran, and CDO found the classic file equal to the netCDF-4 one. `restore --backup DIR --to NEW` with no dataset named gives `NEW/ocean`, which the runbook now says. |
| 100,000 profiles of the Levitus file, by `vindex` and through xarray | Both right. `vindex` took 0.2 s. |
| `saltpan mount` | **Not tried without privilege**: `/dev/fuse` had mode 600. The error names that cause. As root, `ncdump`, CDO, NCO, R and `numpy.load` read it. |
| `1b35f8d7`'s README, guide, tutorial, pages on many files and slow jobs, and its five examples | They ran unchanged. |

## Upgrades

| Format | Tested before | Added |
|---|---|---|
| 1 (`baf96ba`) | Only that it is refused untouched | Ten exports made by that commit are imported, and compared with what its pool held. |
| 2 (`8be4673`) | No pool of it | The same, and its refusal. |
| 3 (`817c83f`), 7.1 (`1b35f8d7`) | Stopped and killed pools of six nodes, and backups | A pool of sixteen in format 7.1, whose 6+2 stripes are cut anew as 12+3. All nodes are killed meanwhile, or the leader and another are destroyed. |

No fault of the product showed. The last test took three wrong guesses to write:

- **Polling `locate` saw no widening in 90 s.** It had happened after 10. A node keeps the holders that it has seen until it must read from them, so `locate` is a hint, as the guide now says. The test asks a node that has not used the arrays.
- **A kill upon `repaired_bytes` came too late.** All 128 MiB were cut anew between two calls of `status`, in two runs of three. The test now watches the shard files grow. In the runs that were inspected, the kill then came with new shards on flash and none yet in the map.
- **`healthy` does not mean fifteen shards.** A 12+3 stripe that lacks one still survives two losses, so one run found eleven data holders after its wait. The test now waits for the exact number of bytes.
