//! Getting an extent's bytes back: trying until they come, or until it is certain that they cannot.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::Buffer;
use tokio::time::{Instant, sleep};

use super::reader::Reader;
use super::{FetchError, Fetched, Location, Urgency};
use crate::node::{Node, RETRY_PAUSE};

/// A read that fails kills a program with an open view. So while the holders may yet answer, it
/// outlasts a partition or a restart of the pool.
pub(crate) const KEEP_TRYING_FOR: Duration = Duration::from_secs(60);

const COLLECTED: &str =
    "its version is gone, because this node was out of touch with the pool for too long";

/// The `bytes` of an extent.
pub(crate) async fn fetch(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    urgency: Urgency,
) -> Result<Fetched, FetchError> {
    let parts = fetch_stored(node, location, bytes.clone(), urgency).await?;
    let extent = location.extent();
    Ok(Fetched::new(parts, extent.slot_bytes, extent.len, bytes))
}

/// The stored bytes behind the `bytes` of an extent, in parts.
async fn fetch_stored(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    urgency: Urgency,
) -> Result<Vec<Bytes>, FetchError> {
    let give_up = Instant::now() + KEEP_TRYING_FOR;
    let mut refreshed = false;
    loop {
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, urgency };
        if let Ok(parts) = reader.read(bytes.clone()).await {
            return Ok(parts);
        }
        if refreshed {
            sleep(RETRY_PAUSE).await;
        }
        refreshed = true;
        let why = match location.refresh(node).await {
            Ok(listed) if location.extent() == extent => {
                if let Some(lost) = reader.first_lost(&bytes) {
                    return Err(FetchError::Lost(lost));
                }
                if !listed && reader.finds_deleted(&bytes).await {
                    return Err(FetchError::Unavailable(COLLECTED.into()));
                }
                "the nodes that hold it do not answer".into()
            }
            Ok(_) => "it keeps moving".into(),
            Err(error) => error.to_string(),
        };
        if Instant::now() >= give_up {
            return Err(FetchError::Unavailable(why));
        }
    }
}

/// All of an extent as it is stored, in one buffer.
pub(crate) async fn fetch_whole(
    node: &Arc<Node>,
    location: &Arc<Location>,
) -> Result<Bytes, FetchError> {
    let extent = location.extent();
    let mut whole = Buffer::new(extent.stored_len() as usize);
    let reader = Reader { node, location, extent: &extent, urgency: Urgency::Ahead };
    if extent.layout.data > 1 && reader.read_stripes(&mut whole).await.is_ok() {
        return Ok(whole.freeze());
    }
    let mut rest = &mut whole[..];
    for start in (0..extent.len).step_by(2 * BLOCK_BYTES as usize) {
        let bytes = start..extent.len.min(start + 2 * BLOCK_BYTES);
        for part in fetch_stored(node, location, bytes, Urgency::Ahead).await? {
            rest.split_off_mut(..part.len()).expect("it was made to fit").copy_from_slice(&part);
        }
    }
    Ok(whole.freeze())
}
