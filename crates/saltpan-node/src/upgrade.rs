//! `saltpan upgrade` on the directories of stopped nodes. [`saltpan_upgrade`] does the converting.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::{Disk, Metrics};
use saltpan_upgrade::{Checkpoint, Evidence, Mark, Plan, Replica, Stage};
use tokio::runtime::{Builder, Runtime};

use crate::config::Config;
use crate::flash_dir::{FlashDir, KEPT, REPLICA};
use crate::mark;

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
        let (mut evidence, mut replicas) = (Evidence::default(), Vec::new());
        for node in nodes {
            let replica = runtime.block_on(survey(node, &mut evidence));
            replicas.extend(
                replica
                    .with_context(|| format!("cannot upgrade {}", node.dir.first().display()))?,
            );
        }
        for path in copies {
            let copy = read_copy(path).with_context(|| format!("cannot use {}", path.display()))?;
            // One list of files may be given on every machine, and so have this node's own.
            if nodes.iter().all(|node| node.id != copy.node) {
                evidence.checkpoints.push(copy);
            }
        }
        let Some(pool) = replicas.first().map(|it| it.mark.pool) else { return Ok(None) };
        let ids = BTreeSet::from_iter(replicas.iter().map(|it| it.mark.node));
        let plan = Plan::new(pool, &ids, &evidence).context("nothing was changed")?;
        Ok(Some(Self { replicas, plan, runtime }))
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

/// Adds what a node's directory shows to `evidence`, and returns it if it is still to be converted.
async fn survey(config: &Config, evidence: &mut Evidence) -> Result<Option<Replica<Marked>>> {
    let (pool, node) = (config.load_key()?.pool_id(), config.id);
    let found = FlashDir::open_at_any_stage(config.dir.first(), pool, node)?;
    let Some((dir, Some(stage))) = found else {
        evidence.empty.insert(node);
        return Ok(None);
    };
    let (has_kept, owner) = (has_files(&dir.path().join(KEPT)), fs::metadata(dir.path())?.uid());
    if stage == Stage::Done && !has_kept {
        return Ok(None);
    }
    ensure!(
        owner == geteuid().as_raw(),
        "it belongs to user {owner}, who could not open the new files; run this as that user"
    );
    ensure!(
        stage != Stage::Old || !has_kept || has_files(&dir.path().join(REPLICA)),
        "{REPLICA}/ is empty, and {KEPT}/ is not; move that back, or out of the way"
    );
    let live = dir.disk(REPLICA, &Metrics::default())?;
    let replica = Replica { live, mark: Marked { dir, pool, node, stage } };
    match (replica.checkpoint().await, stage) {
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
    /// A copy that is about to be made anew must not pass for whole meanwhile.
    fn disown_earlier_copy(&self) -> Result<()> {
        if self.stage == Stage::Old {
            mark::remove(&self.dir.path().join(KEPT))?;
        }
        Ok(())
    }
}

impl Mark for Marked {
    fn stage(&self) -> Stage {
        self.stage
    }

    fn set(&mut self, stage: Stage) -> Result<()> {
        if self.stage == Stage::Old {
            // With this, the kept folder is all that it takes to go back.
            mark::write(&self.dir.path().join(KEPT), self.pool, self.node, Stage::Old)?;
        }
        mark::write(self.dir.path(), self.pool, self.node, stage)?;
        self.stage = stage;
        Ok(())
    }

    fn kept(&self) -> Result<Arc<dyn Disk>> {
        self.dir.disk(KEPT, &Metrics::default())
    }
}
