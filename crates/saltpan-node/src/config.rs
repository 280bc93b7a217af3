//! A node's configuration file. `deploy/node.toml` is an example.

use std::collections::BTreeMap;
use std::fs;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use saltpan_engine::LayoutPolicy;
use saltpan_net::PoolKey;
use saltpan_proto::recovery::{check_address, check_socket_address};
use saltpan_proto::{NodeId, PAGE_BYTES, Size};
use serde::{Deserialize, Serialize};

use crate::archives::{self, Archive};
use crate::dirs::Dirs;

const MIN_MEMORY: Size = Size(64 << 20);
const MIN_FLASH: Size = Size(8 << 20);
const MEMORY_PER_THREAD: Size = Size(64 << 20);
const MAX_THREADS: usize = 256;

/// How the log on standard error is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// One JSON object on each line.
    Json,
    /// For people, with fields as `name=value`.
    Text,
}

/// Everything that a node is told. Relative paths start from the file's own directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's number, unique in the pool. Of two processes with one id, the one at the address
    /// on record goes on. The other exits with status 17, which the shipped unit does not restart.
    pub id: NodeId,
    /// The `host:port` at which other nodes reach it. It is part of the node's identity, and
    /// changes only by `saltpan move-node` or `renumber`, so use a stable host name. Keep the port
    /// below 1024, or any user can take it while the node is down.
    pub address: String,
    /// The `host:port` to bind, if that is not `address`.
    pub listen: Option<String>,
    /// The addresses of a few nodes. Any one that runs is enough to find the pool. Name four or
    /// more, so that an old or empty disk finds it while some are down.
    pub seeds: Vec<String>,
    /// Nodes that may fail together, such as a rack's, share a domain. By default each has its own.
    ///
    /// From three domains on, data with two shards in one domain is under-protected, and repair
    /// spreads it, though not onto a domain that is 85% full. With three, each holds a whole copy.
    pub domain: Option<String>,
    /// The directory that holds all that it keeps on flash, or one on each of its drives.
    ///
    /// Each must be empty or this node's. A node whose directory is deleted or replaced stops. Each
    /// shard is whole on one drive, and shards are not moved between drives to level them. The node
    /// stops using a drive whose probes fail for 3 s, or that is not mounted, and repair replaces
    /// those shards. One slow drive makes the whole node count as slow.
    ///
    /// Under systemd, name each further drive's mount in the unit's `After=`.
    ///
    /// The first also holds the replica of the range directory. If it fails, the node cannot vote
    /// or start again until that drive is replaced, or taken out of the list. Drives may be added,
    /// removed and reordered, but the one with the newest replica must be first. Removing one is a
    /// loss that repair must make good.
    ///
    /// Shards leave room for the replica, which is the least of: twice the memory that the node
    /// gives the directory; four fifths of the first drive; and what `flash` leaves of 95% of all
    /// drives, but at least 5% of them. The directory may grow to half of the smallest node's room.
    /// A drive that is gone still counts here, until the file `drive-sizes` is deleted.
    pub dir: Dirs,
    /// The pool's key, which must not be readable by every user. By default `/etc/saltpan/key`.
    #[serde(default = "default_key")]
    pub key: PathBuf,
    /// Where programs attach. By default `/run/saltpan/node.sock`.
    #[serde(default = "default_socket")]
    pub socket: PathBuf,
    /// The budget for the node and what it lends to its programs: at least 64MiB. Nodes may differ.
    /// The range directory may take a quarter of the smallest node's.
    pub memory: Size,
    /// How much flash it may use, on all its drives together. By default nine tenths of their file
    /// systems. Repair keeps a tenth of it, and small writes a reserve of 2 to 4%.
    pub flash: Option<Size>,
    /// Its part of a disk that it shares with other nodes: the most that `flash` is by default.
    /// `saltpan up` sets it.
    pub flash_share: Option<Size>,
    /// The most of `flash` that goes to copies of other nodes' shards, for sweeps that read them
    /// again. It reserves nothing. By default four times `memory`, up to an eighth of `flash`; on
    /// stand-ins, 0.
    pub flash_cache: Option<Size>,
    /// Whether it only keeps the range directory: it holds no shards, runs no programs, and is preferred as a voter.
    ///
    /// With five or more such nodes, only they vote, and the directory may take half of the
    /// smallest one's memory. Put them in different failure domains. A node that has held shards
    /// refuses to start with this until it is drained. Off by default.
    // Off by default: it takes a machine away from programs and storage. It keeps their load off the
    // voters, and lets the directory outgrow the other nodes' memory; no gain in speed was measured. Set
    // it on five or more nodes of a pool of thousands, or for a large catalog. See journal/directory-only-nodes.md.
    pub directory_only: Option<bool>,
    /// Whether it only runs programs, and keeps no shards and no vote. A member that may have either
    /// keeps them until it is drained.
    ///
    /// To convert a node, set this, restart it, drain it, and restart it again. Its `dir` then
    /// takes only spills and caches. Off by default.
    // Off by default: the pool gets none of its flash, and all its reads cross the network. It lets a
    // machine come and go without repair or alarm; there is no gain in speed. Set it on login and
    // notebook machines. See journal/programs-only-nodes.md.
    pub programs_only: Option<bool>,
    /// A memory cgroup that the node shares with its programs. It is only ever read.
    // Off by default: only the site can put the node and its programs in one cgroup. It lets the
    // node go by the kernel's own count instead of adding up resident sizes; that gain was not
    // measured. Set it when the kernel enforces a cap on them. See journal/memory-budget.md.
    pub cgroup: Option<PathBuf>,
    /// The `host:port` at which to serve Prometheus metrics, with no password. While that port is
    /// in use, the node runs without it, and keeps trying.
    // Off by default: the page is open to anyone who reaches the port. It gives Prometheus what its
    // alerts need; no gain or cost was measured. Set it wherever the pool is monitored. See
    // journal/job-reports.md and journal/bug-SEC35-the-port-of-the-metrics.md.
    pub metrics: Option<String>,
    /// Threads that move and code data. By default one for each 64 MiB, from 2 to 64, and no more than the cores.
    pub data_threads: Option<NonZeroUsize>,
    /// How its writers protect their extents: `auto`, which is the default, `local`, `striped` or
    /// `copies`. See `docs/design.md`.
    pub layout: Option<LayoutPolicy>,
    /// The most data shards in a Reed–Solomon stripe with two parities. By default 6. With 1,
    /// everything is kept as three copies.
    pub data_shards: Option<u8>,
    /// Whether stripes of full width are cut 12+3, where fifteen failure domains can take them.
    /// By default they are, unless `data_shards` is set.
    ///
    /// They survive three losses and take 6% less flash, but repair reads twice as much for each
    /// lost byte. If every node has this, older stripes are cut anew in the background.
    pub wide_stripes: Option<bool>,
    /// Whether to compress data that shrinks by an eighth or more, on flash and in a crowded cache.
    /// On by default. Every node can read either kind.
    pub compress: Option<bool>,
    /// The size of a full extent's shards. By default from 1 to 10 MiB, by `memory`. Under 1 MiB is
    /// only for scale models.
    pub shard_size: Option<Size>,
    /// The stored size from which an extent is cut into a stripe, which as 6+2 takes 1.33 times its
    /// size, where copies take three times. By default it is 512 KiB, because a smaller extent's cost lies
    /// in the number of writes, and a stripe needs more of them. Lower it only for a scale model whose
    /// data shrinks so much that it would have no stripes. See `journal/repair-share.md`.
    pub coded_from: Option<Size>,
    /// How much the background scrub reads each second. By default enough for a pass a day, and at
    /// least 16 MiB, but it leaves a busy drive half of its time. It keeps its place across
    /// restarts.
    pub scrub_rate: Option<Size>,
    /// The seconds that the scrub rests before each pass. By default 300.
    pub scrub_rest_s: Option<NonZeroU32>,
    /// The seconds for which repair waits for a node that is away, while data still has a loss to
    /// spare. By default 600, and 10 on stand-ins. Make it longer than a reboot. The pool goes by
    /// the least of its running nodes.
    pub repair_grace_s: Option<u32>,
    /// The seconds after a rebuild of the directory for which no shard from before it is deleted.
    /// By default a day.
    pub rebuild_hold_s: Option<u32>,
    /// The format of the log on standard error: `json`, which is the default, or `text`.
    /// `SALTPAN_LOG=debug` gives more.
    pub log: Option<LogFormat>,
    /// The folders and S3 prefixes whose files may be imported in place, by name. Every node needs the same names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub archives: BTreeMap<String, Archive>,
}

fn default_key() -> PathBuf {
    "/etc/saltpan/key".into()
}

fn default_socket() -> PathBuf {
    saltpan_proto::local::SYSTEM_SOCKET.into()
}

impl Config {
    /// Reads and checks a file, and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let config = Self::parse(&fs::read_to_string(path)?)?;
            anyhow::Ok(
                config.relative_to(&std::path::absolute(path)?.with_file_name("").canonicalize()?),
            )
        };
        load().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    /// Reads and checks TOML.
    pub fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text).map_err(|error| match error.span() {
            Some(span) if !span.is_empty() => {
                let line = text[..span.start].matches('\n').count() + 1;
                anyhow!("line {line}: {}", error.message())
            }
            _ => anyhow!("{}", error.message()),
        })?;
        config.check()?;
        Ok(config)
    }

    /// `base` is canonical, so a leading `..` can be resolved without looking.
    fn relative_to(mut self, base: &Path) -> Self {
        for path in self.paths_mut() {
            *path = match (path.strip_prefix(".."), base.parent()) {
                (Ok(rest), Some(parent)) => parent.join(rest),
                _ => base.join(&path),
            };
        }
        self
    }

    /// The paths that may be written as relative ones.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.dir.all_mut().iter_mut().chain([&mut self.key, &mut self.socket])
    }

    /// Turns down settings that no node can run with.
    pub fn check(&self) -> Result<()> {
        self.check_addresses()?;
        self.dir.check()?;
        ensure!(
            self.runs_programs() || !self.is_programs_only(),
            "`directory_only` and `programs_only` exclude each other; keep one"
        );
        archives::places(&self.archives)?;
        self.check_amounts()
    }

    fn check_addresses(&self) -> Result<()> {
        for address in self.seeds.iter().chain(&self.listen).chain(&self.metrics) {
            check_socket_address(address)?;
        }
        check_address(&self.address)?;
        ensure!(!self.seeds.is_empty(), "`seeds` is empty; list the addresses of a few nodes");
        Ok(())
    }

    fn check_amounts(&self) -> Result<()> {
        ensure!(
            self.memory >= MIN_MEMORY,
            "{} of memory is too little; give at least {MIN_MEMORY}",
            self.memory
        );
        if let Some(flash) = self.flash {
            ensure!(
                flash >= MIN_FLASH,
                "{flash} of flash is too little; give at least {MIN_FLASH}"
            );
            ensure!(
                self.flash_cache < Some(flash),
                "`flash_cache` is a part of `flash`; make it smaller"
            );
        }
        ensure!(self.data_threads() <= MAX_THREADS, "`data_threads` may be at most {MAX_THREADS}");
        ensure!(
            self.data_shards.is_none_or(|shards| (1..=16).contains(&shards)),
            "`data_shards` must be from 1 to 16"
        );
        ensure!(
            self.shard_size.is_none_or(|Size(bytes)| {
                (1..=16 << 20).contains(&bytes) && bytes.is_multiple_of(PAGE_BYTES)
            }),
            "`shard_size` must be a multiple of 4KiB, and at most 16MiB"
        );
        ensure!(
            self.coded_from.is_none_or(|it| it.0 >= 8 << 10),
            "`coded_from` must be at least 8KiB"
        );
        ensure!(self.scrub_rate != Some(Size(0)), "`scrub_rate` must be more than 0");
        Ok(())
    }

    /// Reads the pool's key.
    pub fn load_key(&self) -> Result<PoolKey> {
        PoolKey::load(&self.key).with_context(|| {
            let advice = match self.key.try_exists() {
                Ok(false) => {
                    " (copy it from another node, or found a new pool with `saltpan init`)"
                }
                _ => "",
            };
            format!("cannot use the key {}{advice}", self.key.display())
        })
    }

    /// The address to bind.
    pub fn listen_address(&self) -> &str {
        self.listen.as_ref().unwrap_or(&self.address)
    }

    /// Whether programs may run on it, which they may not if it only keeps the directory.
    pub fn runs_programs(&self) -> bool {
        self.directory_only != Some(true)
    }

    /// Whether it asks to keep no shards and no vote.
    pub fn is_programs_only(&self) -> bool {
        self.programs_only == Some(true)
    }

    pub(crate) fn data_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(2, usize::from);
        let by_memory = (self.memory.0 / MEMORY_PER_THREAD.0) as usize;
        self.data_threads.map_or(by_memory.min(cores).clamp(2, 64), usize::from)
    }

    pub(crate) fn consensus(&self, key: &PoolKey) -> saltpan_consensus::Config {
        saltpan_consensus::Config {
            pool: key.pool_id(),
            node: self.id,
            address: self.address.clone(),
            seeds: self.seeds.clone(),
            memory_bytes: self.memory.0,
        }
    }
}
