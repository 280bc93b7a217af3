//! Moves a listed shard to a new place.

use std::sync::Arc;

use crate::config::Durability;
use crate::error::Result;
use crate::partial::PartialPut;
use crate::reader::Held;
use crate::shared::Shared;
use crate::writer::{admit, store};

const REWRITE_STEP_BYTES: usize = 1 << 20;

/// Writes a listed shard to a new place. If it is deleted meanwhile, it stays deleted. A large one goes
/// in parts, since a small node has no memory for all of it.
pub async fn rewrite(shared: &Arc<Shared>, held: &Held<'_>) -> Result<()> {
    let (key, len) = (held.key(), held.len());
    if len <= REWRITE_STEP_BYTES {
        let shard = held.read(0..len).await?;
        admit(shared, key, len)?;
        return store(shared, key, shard, Durability::Synced, |is_listed| is_listed).await;
    }
    let mut next = Some(PartialPut::start_rewrite(shared.clone(), key, len).await?);
    while let Some(put) = next {
        let start = put.written_bytes() as usize;
        next = put.append(held.read(start..len.min(start + REWRITE_STEP_BYTES)).await?).await?;
    }
    Ok(())
}
