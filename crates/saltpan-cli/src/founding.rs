//! The two ways in which a directory starts without a quorum's word: `init` and `rebuild-directory`.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use saltpan_net::PoolKey;
use saltpan_node::{Config, Drives, Inspection};
use saltpan_proto::NodeId;
use saltpan_proto::recovery::Accepted;

use crate::standin::{StandIns, own_dir};
use crate::table;
use crate::target::Target;
use crate::words::{list, node_id};

const PEER_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RebuildArgs {
    /// On real machines: this stopped node's configuration. Compare all survivors before --yes
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Rebuild, giving up what only the lost voters had. Without it, only show what survives
    #[arg(long)]
    // Off by default, since a rebuild can give up confirmed commits. It brings back a pool that has
    // lost its directory's majority; there is no gain to measure. Use it only when those voters are
    // gone for good, and every node is stopped. See journal/histories.md.
    yes: bool,
    /// Once the survivors run again: let the rebuild go on without these members, which are destroyed
    #[arg(long, value_name = "K", value_parser = node_id, num_args = 1.., value_delimiter = ',')]
    #[arg(conflicts_with_all = ["config", "yes"])]
    accept: Vec<NodeId>,
}

/// The key is the pool, so a pool cannot be founded twice: a second `init` either finds the key and
/// stops, or makes another pool, which none of the first one's nodes or disks will accept.
pub fn init(path: &Path) -> Result<()> {
    let (config, key) = (Config::load(path)?, PoolKey::generate());
    let key_path = config.key.display();
    ensure!(
        !config.key.exists(),
        "{key_path} exists, so its pool has been founded; just start the node"
    );
    Drives::check(&config, key.pool_id())?;
    key.save(&config.key).with_context(|| format!("cannot write the key {key_path}"))?;
    if let Err(error) = saltpan_node::found(&config) {
        std::fs::remove_file(&config.key)?;
        return Err(error);
    }
    println!(
        "founded pool {}. Copy {key_path} to every other machine, start all the nodes, and then run \
         `saltpan resume` once",
        key.pool_id()
    );
    Ok(())
}

pub fn rebuild(target: &Target, args: &RebuildArgs) -> Result<()> {
    if !args.accept.is_empty() {
        return accept(target, &args.accept);
    }
    let nodes = match &args.config {
        Some(path) => vec![Config::load(path)?],
        None => {
            let pool = StandIns::open(target.dir()?)?;
            own_dir(&pool.dir)?;
            ensure!(
                pool.running().next().is_none(),
                "nodes are running; stop them with `saltpan down` first"
            );
            pool.nodes
        }
    };
    let survivors: Vec<_> = nodes
        .iter()
        .filter(|node| node.dir.first().exists())
        .map(|node| {
            Ok((node, saltpan_node::inspect(node).with_context(|| format!("node {}", node.id))?))
        })
        .collect::<Result<_>>()?;
    let headings = [">NODE", ">TERM", ">LOG ENDS AT", "INTACT", ">NEWEST COMMIT SEEN"];
    table::print(&headings, survivors.iter().map(|(node, found)| row(node, found)))?;
    let (best, found) = survivors
        .iter()
        .filter(|(_, found)| found.last.is_some())
        .max_by_key(|(_, found)| (found.last, found.intact))
        .context("no copy of the directory is here; find the disk of a former voter")?;
    let seen = survivors.iter().map(|(_, found)| found.newest_commit_seen).max();
    if let Some(seen) = seen.filter(|&seen| Some(seen) > found.last) {
        println!(
            "commits up to version {} were seen, and node {} lacks the last of them",
            seen.index, best.id
        );
    }
    ensure!(
        args.yes,
        "nothing was changed: to go on from node {}, giving up any commit that only lost voters had, add --yes",
        best.id
    );
    if args.config.is_some() {
        ensure_others_are_stopped(best, found)?;
    }
    println!("node {}: {}.", best.id, saltpan_node::rebuild(best)?);
    println!(
        "Start every node that is left, then see `saltpan status`. Node {} rebuilds the directory \
         once each member answers or has been named as destroyed, unless the old one can go on.",
        best.id
    );
    Ok(())
}

fn accept(target: &Target, destroyed: &[NodeId]) -> Result<()> {
    match target.connect()?.accept_rebuild(destroyed.to_vec())? {
        Accepted::NotNeeded => println!("the directory runs by itself; nothing was changed"),
        Accepted::Rebuilt => println!(
            "the directory has been rebuilt without {}; see `saltpan status` for what is lost or in doubt",
            list("member", destroyed)
        ),
    }
    Ok(())
}

/// One that turns the key down runs too: this node may have missed a rotation.
fn ensure_others_are_stopped(node: &Config, found: &Inspection) -> Result<()> {
    let key = node.load_key()?;
    let addresses: BTreeSet<_> = found.addresses.iter().chain(&node.seeds).collect();
    let probes = join_all(addresses.into_iter().map(async |address| {
        match tokio::time::timeout(PEER_WITHIN, saltpan_net::probe(address, &key)).await.ok()? {
            Ok(()) => Some(address.clone()),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                Some(format!("{address} (which does not take this node's key)"))
            }
            Err(_) => None,
        }
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let running: Vec<_> = runtime.block_on(probes).into_iter().flatten().collect();
    ensure!(
        running.is_empty(),
        "nothing was changed: nodes are running at {}. See `saltpan status` there: the pool may be \
         well, and only this node cut off. If it is not, stop every node first",
        running.join(", ")
    );
    Ok(())
}

fn row(node: &Config, found: &Inspection) -> Vec<String> {
    let [term, end, intact] = match found.last {
        Some(last) => [
            last.term.to_string(),
            last.index.to_string(),
            if found.intact { "yes" } else { "no" }.into(),
        ],
        None => ["-"; 3].map(String::from),
    };
    vec![node.id.to_string(), term, end, intact, found.newest_commit_seen.index.to_string()]
}
