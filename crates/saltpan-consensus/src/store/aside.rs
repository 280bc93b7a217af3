//! Copies of logs that a node has given up. No node reads them, but an operator can put one back.

use saltpan_proto::PoolId;
use saltpan_runtime::Disk;

use super::{FILES, READ_STEP_BYTES, StoreError, read_twice, recover};
use crate::Position;

/// Why a log is given up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Aside {
    /// The directory has all that it has.
    Retired,
    /// It is of another history, and may be the last copy of that.
    Replaced,
}

impl Aside {
    /// How its files' names begin, and how many are kept.
    fn prefix_and_limit(self) -> (&'static str, usize) {
        match self {
            Self::Retired => ("directory-retired-", 1),
            Self::Replaced => ("directory-replaced-", 3),
        }
    }
}

/// Copies the log, if there is one, to a file that is named for its last entry.
pub(crate) async fn set_aside(disk: &dyn Disk, pool: PoolId, why: Aside) -> Result<(), StoreError> {
    let recovered = recover(disk, pool).await?;
    let last = recovered.contents.map(|contents| contents.last()).filter(|last| last.index > 0);
    let Some(Position { term, index }) = last else { return Ok(()) };
    let (prefix, most) = why.prefix_and_limit();
    let name = format!("{prefix}{term:020}-{index:020}");
    if let Err(error) = copy_file((disk, FILES[recovered.file]), (disk, &name)).await {
        let _ = disk.remove(&name).await;
        return Err(error.into());
    }
    tracing::info!("set this node's copy of the directory aside, as {name}");
    let mut others = disk.list().await?;
    others.retain(|other| other.starts_with(prefix) && *other != name);
    for old in others.iter().rev().skip(most - 1) {
        disk.remove(old).await?;
    }
    Ok(())
}

/// Makes a new file, durably, with the same pages. Runs of zeros take no flash.
pub async fn copy_file(
    from: (&dyn Disk, &str),
    (disk, to): (&dyn Disk, &str),
) -> std::io::Result<()> {
    let (from, to) = (from.0.open(from.1).await?, disk.open(to).await?);
    let size_bytes = from.size().await?;
    for offset in (0..size_bytes).step_by(READ_STEP_BYTES) {
        let len = READ_STEP_BYTES.min((size_bytes - offset) as usize);
        let part = read_twice(&*from, offset, len).await?;
        if part.iter().any(|&byte| byte != 0) || offset + len as u64 == size_bytes {
            to.write_at(offset, vec![part]).await?;
        }
    }
    to.sync().await?;
    disk.sync().await
}
