# OPT10: `hold` let one rack of two be switched off, and its data could not be read

**Found by** an independent tester (a model).

**How it shows.** Eight nodes in two racks. `hold --domain` succeeds, and with that rack stopped half of an array raises `RangeLost`. Nothing had said so.

**Cause.** Shards are kept apart only among three failure domains or more. `hold` checked nothing.

**Fix.** `hold` is refused if the votes or any saved extent could not do without its nodes, whether they are a domain or a list. The directory answers from its index of copysets. `hold --all` stays, for stopping the whole pool.
`status` has a note for each domain that the data would not survive. It is still `healthy`, as a pool of under five nodes is: it survives any two nodes, and a state that never ends would leave nothing to wait for between reboots.

**Cost.** A hold of many nodes that are to be rebooted in turn must now be `--all`, or be given in turn. The question about shards is behind `Gate::HoldCheck`.

**Tests.** In the engine, `reboots::opt10_*`; `status::diagnosis::tests` in the CLI.
