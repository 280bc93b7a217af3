//! Replaces one node's files, in an order that may be cut off anywhere and repeated.
//!
//! The old files are copied and checked first. Then the mark keeps both releases from starting, and
//! from there on the copy is the source. The new mark comes last.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use saltpan_consensus::implant::{self, copy_file};
use saltpan_proto::{NodeId, PoolId};
use saltpan_runtime::Disk;

use crate::{Checkpoint, Format, Plan};

/// How far a node's upgrade has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The release of this format can still run it.
    Old(Format),
    /// No release can, and its old files are whole in the kept folder.
    Converting(Format),
    /// This release can run it.
    Done,
}

/// Where a node's [`Stage`] is recorded.
pub trait Mark {
    /// What was last set.
    fn stage(&self) -> Stage;
    /// A power cut leaves the old stage or the new one, and the new one once this has returned.
    fn set(&mut self, stage: Stage) -> Result<()>;
    /// The folder that keeps the old files of this format. It is made if need be.
    fn kept(&self, format: Format) -> Result<Arc<dyn Disk>>;
}

/// One stopped node's copy of the directory.
pub struct Replica<M> {
    /// The folder that a running node uses.
    pub live: Arc<dyn Disk>,
    /// Says which folder has the old files.
    pub mark: M,
    /// Whose they are.
    pub owner: (PoolId, NodeId),
}

impl<M: Mark> Replica<M> {
    /// The file of its [`Checkpoint`] at its last stop in the format that it has, or else in
    /// `kept_format`. None if it had nothing. Changes nothing.
    pub async fn checkpoint(&self, kept_format: Format) -> Result<Option<Bytes>> {
        let (disk, format) = match self.mark.stage() {
            Stage::Old(format) => (self.live.clone(), format),
            Stage::Converting(format) => (self.mark.kept(format)?, format),
            Stage::Done => (self.mark.kept(kept_format)?, kept_format),
        };
        Checkpoint::file_of(&*disk, format, self.owner).await
    }

    /// Takes it to [`Stage::Done`].
    pub async fn convert(&mut self, plan: &Plan) -> Result<()> {
        let (Stage::Old(format) | Stage::Converting(format)) = self.mark.stage() else {
            return Ok(());
        };
        let kept = self.mark.kept(format)?;
        if self.mark.stage() == Stage::Old(format) {
            clear(&*kept).await?;
            for name in self.live.list().await? {
                copy_file((&*self.live, &name), (&*kept, &name)).await?;
            }
        }
        let file = Checkpoint::file_of(&*kept, format, self.owner).await;
        let checkpoint = file.and_then(|it| it.as_deref().map(Checkpoint::parse).transpose());
        let checkpoint = checkpoint.context("the copy of its old files")?;
        self.mark.set(Stage::Converting(format))?;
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
