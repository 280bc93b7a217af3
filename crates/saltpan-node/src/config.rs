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
    /// The node's number, unique in the pool.
    pub id: NodeId,
    /// The `host:port` at which other nodes reach it.
    pub address: String,
    /// The `host:port` to bind, if that is not `address`.
    pub listen: Option<String>,
    /// The addresses of a few nodes. Any one that runs is enough to find the pool.
    pub seeds: Vec<String>,
    /// Nodes that may fail together, such as a rack's, share a domain. By default each has its own.
    pub domain: Option<String>,
    /// The directory that holds all that it keeps on flash, or one on each of its drives.
    pub dir: Dirs,
    /// The pool's key.
    #[serde(default = "default_key")]
    pub key: PathBuf,
    /// Where programs attach.
    #[serde(default = "default_socket")]
    pub socket: PathBuf,
    /// The budget for the node and what it lends to its programs.
    pub memory: Size,
    /// How much flash it may use. By default nine tenths of its file systems.
    pub flash: Option<Size>,
    /// Its part of a disk that it shares with other nodes: the most that `flash` is by default.
    /// `saltpan up` sets it.
    pub flash_share: Option<Size>,
    /// The most of `flash` that goes to copies of other nodes' shards, for sweeps that read them again.
    pub flash_cache: Option<Size>,
    /// Whether it only keeps the range directory: it holds no shards, runs no programs, and is preferred as a voter.
    // Off by default: it takes a machine away from programs and storage. It keeps their load off the
    // voters, and lets the directory outgrow the other nodes' memory; no gain in speed was measured. Set
    // it on five or more nodes of a pool of thousands, or for a large catalog. See journal/directory-only-nodes.md.
    pub directory_only: Option<bool>,
    /// Whether it only runs programs, and keeps no shards and no vote. A member that may have either
    /// keeps them until it is drained.
    // Off by default: the pool gets none of its flash, and all its reads cross the network. It lets a
    // machine come and go without repair or alarm; there is no gain in speed. Set it on login and
    // notebook machines. See journal/programs-only-nodes.md.
    pub programs_only: Option<bool>,
    /// A memory cgroup that the node shares with its programs. It is only ever read.
    // Off by default: only the site can put the node and its programs in one cgroup. It lets the
    // node go by the kernel's own count instead of adding up resident sizes; that gain was not
    // measured. Set it when the kernel enforces a cap on them. See journal/memory-budget.md.
    pub cgroup: Option<PathBuf>,
    /// The `host:port` at which to serve Prometheus metrics.
    // Off by default: the page is open to anyone who reaches the port. It gives Prometheus what its
    // alerts need; no gain or cost was measured. Set it wherever the pool is monitored. See
    // journal/job-reports.md and journal/bug-SEC35-the-port-of-the-metrics.md.
    pub metrics: Option<String>,
    /// Threads that move and code data. By default one for each 64 MiB, from 2 to 64, and no more than the cores.
    pub data_threads: Option<NonZeroUsize>,
    /// How its writers protect their extents: `auto`, `local`, `striped` or `copies`.
    pub layout: Option<LayoutPolicy>,
    /// The most data shards in a Reed–Solomon stripe. With 1, everything is kept as three copies.
    pub data_shards: Option<u8>,
    /// Whether stripes of full width are cut 12+3, where fifteen failure domains can take them.
    /// By default they are, unless `data_shards` is set.
    pub wide_stripes: Option<bool>,
    /// Whether to compress data that shrinks, on flash and in a crowded cache.
    pub compress: Option<bool>,
    /// The size of a full extent's shards.
    pub shard_size: Option<Size>,
    /// The stored size from which an extent is cut into a stripe, which as 6+2 takes 1.33 times its
    /// size, where copies take three times. By default it is 512 KiB, because a smaller extent's cost lies
    /// in the number of writes, and a stripe needs more of them. Lower it only for a scale model whose
    /// data shrinks so much that it would have no stripes. See `journal/repair-share.md`.
    pub coded_from: Option<Size>,
    /// How much the background scrub reads each second. By default enough for a pass a day, and at least 16 MiB.
    pub scrub_rate: Option<Size>,
    /// The seconds that the scrub rests before each pass.
    pub scrub_rest_s: Option<NonZeroU32>,
    /// The seconds for which repair waits for a node that is away, while data still has a loss to spare.
    pub repair_grace_s: Option<u32>,
    /// The seconds after a rebuild of the directory for which no shard from before it is deleted.
    pub rebuild_hold_s: Option<u32>,
    /// The log's format. JSON by default.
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
        }
    }
}
