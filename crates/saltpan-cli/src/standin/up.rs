//! `saltpan up`.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use saltpan_node::{Archive, Config, Drives};
use saltpan_proto::directory::RESTART_GRACE;
use saltpan_proto::recovery::Resume;
use saltpan_proto::{NodeId, PoolId, Size};

use super::launch::Started;
use super::layout::{self, StandIns};
use super::{addresses, cgroup, copies, disk_shares, launch, ports, process, ready};
use crate::words::node_id;

const MAX_NODES: i64 = 4096;
/// Enough for a node with an empty disk to find the pool, unless all of them are down.
const MAX_SEEDS: usize = 16;
/// A new stand-in's settings, before it has a number and a port. Stand-ins share one disk, so a
/// copy in a flash cache would be no nearer than the original.
// So `flash_cache` is off. On separate machines it saves reading a block over the network again:
// with analyses on other nodes the campaign took 83 s with it and 99 without, in separate sets of
// runs. No gain was measured on stand-ins; set it there only to test it. See journal/full-wire.md.
const DEFAULTS: &str = r#"
id = 0
address = "127.0.0.1:1"
seeds = ["127.0.0.1:1"]
dir = ""
memory = "256MiB"
flash_cache = "0"
log = "text"
"#;

#[derive(clap::Args)]
pub struct UpArgs {
    /// How many nodes a new pool has. More than an existing pool has adds nodes to it
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=MAX_NODES))]
    nodes: Option<u32>,
    /// How many of those, the last, only run programs, and keep no shards and no vote
    #[arg(long, value_name = "N", default_value_t = 0, requires = "nodes")]
    programs_only: u32,
    /// Start only this stopped node, or put it back in service if it is drained
    #[arg(long, value_name = "K", value_parser = node_id, conflicts_with = "nodes")]
    node: Option<NodeId>,
    /// The memory that each node shares with its programs [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// The flash that each node may use [default: an equal part of the disk's free space]
    #[arg(long, value_name = "SIZE")]
    flash: Option<Size>,
    /// A folder or an S3 prefix to import from in place and to archive to, like ocean=file:///data/ocean
    #[arg(long, value_name = "NAME=URL")]
    archive: Vec<String>,
    /// Any other setting of the node's configuration file, for the nodes that this starts
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

pub fn up(dir: &Path, args: &UpArgs) -> Result<()> {
    // Bad settings are found before anything is made.
    let template = args.applied_to(&Config::parse(DEFAULTS)?)?;
    ensure!(
        args.nodes.is_none_or(|count| args.programs_only < count)
            && (!template.is_programs_only() || args.node.is_some()),
        "some nodes must keep the data; give --programs-only a number below that of --nodes"
    );
    let dir = match args.nodes {
        Some(_) => layout::make_dir(dir)?,
        None => StandIns::open(dir).and_then(|_| layout::own_dir(dir))?,
    };
    let mut locks = layout::lock(&dir)?;
    let is_new = !StandIns::exists(&dir);
    let mut pool = match args.nodes {
        Some(count) if is_new => {
            StandIns::found(&dir, grown(&dir, Vec::new(), count, &template)?, &mut locks)
                .with_context(|| format!("cannot make a pool in {}", dir.display()))?
        }
        _ => StandIns::open(&dir)?,
    };
    let no_copy = copies::exclude(&pool)?;
    let grows = args.nodes.is_some_and(|count| count as usize > pool.nodes.len())
        && pool.running().count() > 0;
    let named = if is_new { Vec::new() } else { archives_of(&pool) };
    let stopped = prepare(&mut pool, args)?;
    copies::part_from_original(&mut pool)?;
    note_unmarked_archives(&pool, &named)?;
    let mut started = start(&mut pool, stopped)?;
    drop((locks, no_copy));
    // A directory of fewer than five voters waits for this word. The layout lists the whole pool.
    let nodes = pool.nodes.iter().map(|node| node.id);
    let word = if is_new { Resume::default() } else { Resume::with_all_of(nodes) };
    let ready = ready::wait(&pool, &mut started, args.node, &word);
    ready.and(if grows { divide_disks_anew(&dir) } else { Ok(()) })
}

fn archives_of(pool: &StandIns) -> Vec<(String, Archive)> {
    let all = pool.nodes.iter().flat_map(|node| node.archives.clone());
    BTreeMap::from_iter(all.map(|it| ((it.0.clone(), it.1.url.clone()), it)))
        .into_values()
        .collect()
}

/// An empty mount point looks like a new archive, so only the operator can say that one is there.
fn note_unmarked_archives(pool: &StandIns, named: &[(String, Archive)]) -> Result<()> {
    let pool_id = pool.nodes[0].load_key()?.pool_id();
    for (name, archive) in archives_of(pool) {
        if !named.iter().any(|it| it.1.url == archive.url)
            && let Err(error) = archive.check_takes_stores(&name, pool_id)
        {
            println!("note: archive {name:?} can only be read so far: {error}");
        }
    }
    Ok(())
}

/// Running nodes follow their `flash_share` down.
fn divide_disks_anew(dir: &Path) -> Result<()> {
    let _locks = layout::lock(dir)?;
    let mut pool = StandIns::open(dir)?;
    disk_shares::divide(&mut pool.nodes);
    pool.nodes.iter().try_for_each(|node| pool.save(node))
}

/// Starts these nodes at addresses that are on record. A port may be taken at the last moment.
fn start(pool: &mut StandIns, mut starting: Vec<NodeId>) -> Result<Vec<Started>> {
    let mut started: Vec<Started> = Vec::new();
    while !starting.is_empty() {
        let stopped = addresses::record(pool, &starting)?;
        started.retain(|node| !stopped.contains(&node.id));
        starting.retain(|id| !stopped.contains(id) && started.iter().all(|node| node.id != *id));
        starting.extend(stopped);
        let more = launch::start(pool, &starting)?;
        starting = more.iter().filter(|node| node.has_changed_port()).map(|node| node.id).collect();
        started.extend(more);
    }
    Ok(started)
}

/// Writes the settings of the nodes that are to start, and says which they are.
fn prepare(pool: &mut StandIns, args: &UpArgs) -> Result<Vec<NodeId>> {
    let present = pool.nodes.len() as u32;
    let count = args.nodes.unwrap_or(present);
    ensure!(
        count >= present,
        "this pool has {present} nodes already; a bare `saltpan up` starts them, and `saltpan drain` retires one"
    );
    if let Some(id) = args.node {
        ensure!(
            id.0 < present,
            "this pool has no node {id}; add nodes with `saltpan up --nodes N`"
        );
    }
    let pool_id = pool.nodes[0].load_key()?.pool_id();
    let like = pool.nodes[0].clone();
    pool.nodes = grown(&pool.dir, std::mem::take(&mut pool.nodes), count, &like)?;
    let mut stopped = Vec::new();
    for node in pool.nodes.iter_mut().filter(|node| args.node.is_none_or(|only| only == node.id)) {
        let wanted = args.applied_to(node)?;
        if !process::is_staying(node) {
            Drives::check(node, pool_id)?;
            stopped.push(node.id);
            *node = wanted;
            node.repair_grace_s.get_or_insert(RESTART_GRACE.as_secs() as u32);
        } else {
            ensure!(
                wanted == *node,
                "node {} is running with other settings; stop it first, or leave them out",
                node.id
            );
        }
    }
    if pool.running().count() == 0 {
        disk_shares::divide(&mut pool.nodes);
    } else if count > present && like.flash.is_none() {
        // Data is spread by what the nodes offered when they joined, so new ones join with as much.
        pool.nodes[present as usize..].iter_mut().for_each(|it| it.flash_share = like.flash_share);
    }
    pool.make_subdirectories()?;
    cap_memory(pool, pool_id, &stopped);
    pool.nodes.iter().try_for_each(|node| pool.save(node))?;
    for index in stopped.iter().map(|id| id.0 as usize) {
        if ports::is_movable(&pool.nodes[index]) && ports::is_taken(&pool.nodes[index]) {
            launch::move_port(pool, index)?;
        }
    }
    Ok(stopped)
}

/// Adds nodes that are `like` another until there are `count`.
fn grown(dir: &Path, mut nodes: Vec<Config>, count: u32, like: &Config) -> Result<Vec<Config>> {
    let present = nodes.len();
    for id in present as u32..count {
        nodes.push(Config {
            address: ports::free_address(&nodes)?,
            ..layout::node_config(dir, NodeId(id), like)
        });
    }
    if nodes.len() > present {
        let seeds: Vec<_> = nodes.iter().take(MAX_SEEDS).map(|node| node.address.clone()).collect();
        nodes.iter_mut().for_each(|node| node.seeds.clone_from(&seeds));
    }
    Ok(nodes)
}

fn cap_memory(pool: &mut StandIns, pool_id: PoolId, stopped: &[NodeId]) {
    let mut failure = None;
    for node in pool.nodes.iter_mut().filter(|node| stopped.contains(&node.id)) {
        let capped = cgroup::cap(node.cgroup.as_deref(), pool_id, node.id, node.memory.0);
        node.cgroup = capped.map_err(|error| failure = Some(error)).ok();
    }
    if let Some(error) = failure {
        println!(
            "note: the kernel does not enforce the memory cap (no cgroup: {error}); nodes shrink their caches to fit it, but a program can go over"
        );
    }
}

impl UpArgs {
    fn applied_to(&self, node: &Config) -> Result<Config> {
        let among_last =
            |count| (1..count).contains(&node.id.0) && count - node.id.0 <= self.programs_only;
        let is_among_last = self.nodes.is_some_and(among_last);
        let mut node = Config {
            memory: self.memory.unwrap_or(node.memory),
            flash: self.flash.or(node.flash),
            programs_only: is_among_last.then_some(true).or(node.programs_only),
            ..node.clone()
        };
        let mut named = HashSet::new();
        for archive in &self.archive {
            let (name, url) =
                archive.split_once('=').context("write --archive as NAME=file:///path")?;
            ensure!(
                named.insert(name),
                "archive {name:?} is given twice, and takes only one folder"
            );
            if node.archives.get(name).is_none_or(|it| it.url != url) {
                node.archives.insert(name.into(), Archive::at(url));
            }
        }
        let flags = [self.memory.map(|_| "memory"), self.flash.map(|_| "flash")];
        let mut given: HashSet<_> = flags.into_iter().flatten().collect();
        for setting in &self.set {
            let key = setting.split('=').next().unwrap_or_default();
            ensure!(given.insert(key), "`{key}` is given twice, and takes only one value");
            node =
                with_setting(&node, setting).with_context(|| format!("cannot --set {setting}"))?;
        }
        node.check()?;
        Ok(node)
    }
}

fn with_setting(node: &Config, setting: &str) -> Result<Config> {
    let (key, value) = setting.split_once('=').context("write it as KEY=VALUE")?;
    ensure!(!["id", "dir", "key", "socket", "cgroup"].contains(&key), "`up` chooses that itself");
    let attempt = |value: toml::Value| {
        let mut table = toml::Table::try_from(node)?;
        let (mut inner, mut name) = (&mut table, key);
        // As in `archives.cold.region`.
        while let Some((outer, rest)) = name.split_once('.') {
            let found = inner.get_mut(outer).and_then(toml::Value::as_table_mut);
            (inner, name) = (found.with_context(|| format!("there is no table `{outer}`"))?, rest);
        }
        inner.insert(name.into(), value);
        table.try_into().map_err(|error: toml::de::Error| anyhow!("{}", error.message()))
    };
    // Strings need no quotes here, even those that look like numbers.
    match value.parse() {
        Ok(typed) => attempt(typed).or_else(|error| attempt(value.into()).map_err(|_| error)),
        Err(_) => attempt(value.into()),
    }
}
