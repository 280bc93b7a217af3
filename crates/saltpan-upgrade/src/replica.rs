//! Replaces one node's files, in an order that may be cut off anywhere and repeated.
//!
//! The old files are copied and checked first. Then the mark keeps both releases from starting, and
//! from there on the copy is the source. The new mark comes last.

use std::sync::Arc;

use anyhow::{Context, Result};
use saltpan_consensus::implant::{self, copy_file};
use saltpan_runtime::Disk;

use crate::{Checkpoint, Plan};

/// How far a node's upgrade has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The last release can still run it.
    Old,
    /// No release can, and its old files are whole in the kept folder.
    Converting,
    /// This release can run it.
    Done,
}

/// Where a node's [`Stage`] is recorded.
pub trait Mark {
    /// What was last set.
    fn stage(&self) -> Stage;
    /// A power cut leaves the old stage or the new one, and the new one once this has returned.
    fn set(&mut self, stage: Stage) -> Result<()>;
    /// The folder that keeps the old files. It is made if need be.
    fn kept(&self) -> Result<Arc<dyn Disk>>;
}

/// One stopped node's copy of the directory.
pub struct Replica<M> {
    /// The folder that a running node uses.
    pub live: Arc<dyn Disk>,
    /// Says which folder has the old files.
    pub mark: M,
}

impl<M: Mark> Replica<M> {
    /// What it had at its last stop under the old release. None if that was nothing. Changes nothing.
    pub async fn checkpoint(&self) -> Result<Option<Checkpoint>> {
        match self.mark.stage() {
            Stage::Old => Checkpoint::read(&*self.live).await,
            Stage::Converting | Stage::Done => Checkpoint::read(&*self.mark.kept()?).await,
        }
    }

    /// Takes it to [`Stage::Done`].
    pub async fn convert(&mut self, plan: &Plan) -> Result<()> {
        if self.mark.stage() == Stage::Done {
            return Ok(());
        }
        let kept = self.mark.kept()?;
        if self.mark.stage() == Stage::Old {
            clear(&*kept).await?;
            for name in self.live.list().await? {
                copy_file((&*self.live, &name), (&*kept, &name)).await?;
            }
        }
        let checkpoint = Checkpoint::read(&*kept).await.context("the copy of its old files")?;
        self.mark.set(Stage::Converting)?;
        clear(&*self.live).await?;
        if let Some(old) = &checkpoint {
            implant::write(&*self.live, old.pool, &old.watermark, plan.log_for(old)).await?;
        }
        self.mark.set(Stage::Done)
    }
}

async fn clear(disk: &dyn Disk) -> std::io::Result<()> {
    for name in disk.list().await? {
        disk.remove(&name).await?;
    }
    disk.sync().await
}
