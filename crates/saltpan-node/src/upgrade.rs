//! `saltpan upgrade` on the directories of stopped nodes. [`saltpan_upgrade`] does the converting.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::{Disk, Metrics};
use saltpan_upgrade::{Checkpoint, Evidence, Format, Mark, Plan, Replica, Stage};
use tokio::runtime::{Builder, Runtime};

use crate::config::Config;
use crate::flash_dir::{FlashDir, REPLICA};
use crate::mark;
use crate::offline::check_is_own;

/// An upgrade that has changed nothing yet. It holds its nodes' directories.
pub struct Upgrade {
    replicas: Vec<Replica<Marked>>,
    plan: Plan,
    runtime: Runtime,
}

struct Marked {
    dir: FlashDir,
    pool: PoolId,
    node: NodeId,
    stage: Stage,
}

impl Upgrade {
    /// Plans it for these nodes, with copies of other nodes' checkpoints. None if no node needs it.
    pub fn plan(nodes: &[Config], copies: &[PathBuf]) -> Result<Option<Self>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (mut evidence, mut marks) = (Evidence::default(), Vec::new());
        for node in nodes {
            match open(node).with_context(|| cannot_upgrade(node.dir.first()))? {
                Some(mark) => marks.push(mark),
                None => _ = evidence.empty.insert(node.id),
            }
        }
        let Some(format) = marks.iter().filter_map(Marked::old_format).max() else {
            return Ok(None);
        };
        let mut replicas = Vec::new();
        // What a node has kept from an earlier upgrade than this one says nothing of its last log.
        for mark in marks.into_iter().filter(|it| it.stage != Stage::Done || it.has_kept(format)) {
            let context = cannot_upgrade(mark.dir.path());
            replicas
                .extend(runtime.block_on(survey(mark, format, &mut evidence)).context(context)?);
        }
        for path in copies {
            let copy = read_copy(path).with_context(|| format!("cannot use {}", path.display()))?;
            // One list of files may be given on every machine, and so have this node's own.
            if nodes.iter().all(|node| node.id != copy.node) {
                evidence.checkpoints.push(copy);
            }
        }
        let pool = replicas[0].mark.pool;
        let ids = BTreeSet::from_iter(replicas.iter().map(|it| it.mark.node));
        let plan = Plan::new(pool, &ids, &evidence).context("nothing was changed")?;
        Ok(Some(Self { replicas, plan, runtime }))
    }

    /// Writes a stopped node's checkpoint to a new file, for the upgrade of other nodes.
    pub fn save_checkpoint(node: &Config, to: &Path) -> Result<()> {
        const NOTHING: &str = "it has no directory of an earlier format";
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let read = || {
            let mark = open(node)?.context(NOTHING)?;
            let kept = [Format::V9, Format::V7].into_iter().find(|&it| mark.has_kept(it));
            let format = mark.old_format().or(kept).context(NOTHING)?;
            runtime.block_on(mark.into_replica()?.checkpoint(format))?.context(NOTHING)
        };
        let file = read().with_context(|| format!("cannot read {}", node.dir.first().display()))?;
        // It has every user's names and attributes.
        let created = File::options().write(true).create_new(true).mode(0o600).open(to);
        (created.and_then(|mut it| it.write_all(&file)))
            .with_context(|| format!("cannot write {}", to.display()))
    }

    /// The folders in which the nodes keep their old files.
    pub fn kept_folders(&self) -> BTreeSet<&'static str> {
        self.replicas
            .iter()
            .filter_map(|it| it.mark.old_format())
            .map(Format::kept_folder)
            .collect()
    }

    /// The nodes that it converts.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.replicas.iter().map(|it| it.mark.node).collect()
    }

    /// What to tell the operator, a line each.
    pub fn lines(&self) -> &[String] {
        &self.plan.lines
    }

    /// Fails if it would change what some reader gets of a group, other than those `accepted`.
    pub fn check_readers(&self, accepted: &[String]) -> Result<()> {
        self.plan.check_readers(accepted).context("nothing was changed")
    }

    /// It may be cut off anywhere, and planned and carried out again.
    pub fn carry_out(mut self) -> Result<()> {
        self.replicas.iter_mut().try_for_each(|replica| {
            let convert = async {
                replica.mark.disown_earlier_copy()?;
                replica.convert(&self.plan).await
            };
            self.runtime.block_on(convert).with_context(|| {
                let dir = replica.mark.dir.path().display();
                format!("the upgrade of {dir} has stopped; run it again once this is put right")
            })
        })
    }
}

fn cannot_upgrade(dir: &Path) -> String {
    format!("cannot upgrade {}", dir.display())
}

/// None if the node's directory is empty or absent.
fn open(config: &Config) -> Result<Option<Marked>> {
    let (pool, node) = (config.load_key()?.pool_id(), config.id);
    let found = FlashDir::open_at_any_stage(config.dir.first(), pool, node)?;
    Ok(found.and_then(|(dir, stage)| Some(Marked { dir, pool, node, stage: stage? })))
}

/// Adds what a node's directory shows to `evidence`, for an upgrade from `format`. Returns it if it is
/// still to be converted.
async fn survey(
    mark: Marked,
    format: Format,
    evidence: &mut Evidence,
) -> Result<Option<Replica<Marked>>> {
    let (node, stage, replica) = (mark.node, mark.stage, mark.into_replica()?);
    let file = replica.checkpoint(format).await;
    match (file.and_then(|it| it.as_deref().map(Checkpoint::parse).transpose()), stage) {
        (Ok(Some(checkpoint)), _) => evidence.checkpoints.push(checkpoint),
        // A node that is done no longer needs its old files, whatever has become of them.
        (Err(_), Stage::Done) => {}
        (Ok(None), _) => _ = evidence.empty.insert(node),
        (Err(error), _) => return Err(error),
    }
    Ok((stage != Stage::Done).then_some(replica))
}

fn read_copy(path: &Path) -> Result<Checkpoint> {
    Checkpoint::parse(&fs::read(path)?)
}

fn has_files(path: &Path) -> bool {
    fs::read_dir(path).is_ok_and(|mut files| files.next().is_some())
}

impl Marked {
    fn into_replica(self) -> Result<Replica<Self>> {
        check_is_own(self.dir.path())?;
        if let Stage::Old(format) = self.stage {
            ensure!(
                !self.has_kept(format) || has_files(&self.dir.path().join(REPLICA)),
                "{REPLICA}/ is empty, and {}/ is not; move that back, or out of the way",
                format.kept_folder()
            );
        }
        let live = self.dir.disk(REPLICA, &Metrics::default())?;
        Ok(Replica { live, owner: (self.pool, self.node), mark: self })
    }

    fn old_format(&self) -> Option<Format> {
        let (Stage::Old(format) | Stage::Converting(format)) = self.stage else { return None };
        Some(format)
    }

    fn kept_path(&self, format: Format) -> PathBuf {
        self.dir.path().join(format.kept_folder())
    }

    fn has_kept(&self, format: Format) -> bool {
        has_files(&self.kept_path(format))
    }

    /// A copy that is about to be made anew must not pass for whole meanwhile.
    fn disown_earlier_copy(&self) -> Result<()> {
        if let Stage::Old(format) = self.stage {
            mark::remove(&self.kept_path(format))?;
        }
        Ok(())
    }
}

impl Mark for Marked {
    fn stage(&self) -> Stage {
        self.stage
    }

    fn set(&mut self, stage: Stage) -> Result<()> {
        if let Stage::Old(format) = self.stage {
            // With this, the kept folder is all that it takes to go back.
            mark::write(&self.kept_path(format), self.pool, self.node, self.stage)?;
        }
        mark::write(self.dir.path(), self.pool, self.node, stage)?;
        self.stage = stage;
        Ok(())
    }

    fn kept(&self, format: Format) -> Result<Arc<dyn Disk>> {
        self.dir.disk(format.kept_folder(), &Metrics::default())
    }
}
