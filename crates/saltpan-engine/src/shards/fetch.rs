//! Getting an extent's bytes back: trying until they come, or until it is certain that they cannot.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::Buffer;
use tokio::time::Instant;

use super::encoded::UNDECODABLE;
use super::frame_index::FrameIndex;
use super::peer::Failure;
use super::reader::{Reader, refresh};
use super::{Encoded, Location, Route, Urgency};
use crate::calls::{Backoff, COLLECTED, KEEP_TRYING_FOR};
use crate::node::Node;

#[derive(Debug)]
pub(crate) enum FetchError {
    /// The directory agrees that these offsets of the extent are on no live node.
    Lost(Range<u64>),
    Unavailable(String),
}

impl FetchError {
    pub fn undecodable() -> Self {
        Self::Unavailable(UNDECODABLE.into())
    }
}

/// The `bytes` of an extent, as they are stored.
pub(crate) async fn fetch(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    route: &Route<'_>,
) -> Result<Encoded, FetchError> {
    let mut retry = Retry::new(bytes.clone());
    loop {
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, route };
        match read_frames(&reader, &bytes).await {
            Ok(encoded) => return Ok(encoded),
            Err(_) => retry.after_failure(&reader).await?,
        }
    }
}

async fn read_frames(reader: &Reader<'_>, bytes: &Range<u64>) -> Result<Encoded, Failure> {
    let extent = reader.extent;
    if extent.compressed_len.is_none() {
        let mut encoded = Encoded::default();
        reader.read(bytes.clone()).await?.into_iter().for_each(|part| encoded.push_verbatim(part));
        return Ok(encoded);
    }
    let read_index = async {
        reader.node.count("frame_indexes_fetched", 1);
        let reader = Reader { route: &reader.route.for_index(), ..*reader };
        let stored = reader.read(FrameIndex::place_in(extent)).await?.concat();
        FrameIndex::parse(extent, &stored).ok_or(Failure::Absent)
    };
    let index = reader.node.frame_indexes.get(extent.id, read_index).await?;
    Ok(index.frames(bytes, reader.read(index.stored(bytes)).await?))
}

/// Decides whether a read that failed is worth another attempt.
struct Retry {
    /// The offsets in the extent that are wanted.
    bytes: Range<u64>,
    give_up: Instant,
    /// `None` until the first failure, after which it tries again at once.
    backoff: Option<Backoff>,
    /// The directory has listed the extent, so once it does not, the extent has been collected.
    was_listed: bool,
}

impl Retry {
    fn new(bytes: Range<u64>) -> Self {
        Self { bytes, give_up: Instant::now() + KEEP_TRYING_FOR, backoff: None, was_listed: false }
    }

    /// Asks where the extent is now. Fails if the bytes cannot come, or have taken too long.
    async fn after_failure(&mut self, reader: &Reader<'_>) -> Result<(), FetchError> {
        match &mut self.backoff {
            Some(backoff) => backoff.wait().await,
            None => self.backoff = Some(Backoff::new()),
        }
        let why = match refresh(reader.node, reader.location).await {
            Ok(listed) if *reader.location.extent() == *reader.extent => {
                if let Some(lost) = reader.first_lost(&self.bytes) {
                    return Err(FetchError::Lost(lost));
                }
                if !listed && (self.was_listed || reader.finds_deleted(&self.bytes).await) {
                    return Err(FetchError::Unavailable(COLLECTED.into()));
                }
                "the nodes that hold it do not answer".into()
            }
            Ok(_) => "it keeps moving".into(),
            Err(error) => error.to_string(),
        };
        if Instant::now() < self.give_up { Ok(()) } else { Err(FetchError::Unavailable(why)) }
    }
}

/// All of an extent as it is stored, in one buffer.
pub(crate) async fn fetch_whole(
    node: &Arc<Node>,
    location: &Arc<Location>,
    was_listed: bool,
) -> Result<Bytes, FetchError> {
    let extent = location.extent();
    let mut whole = Buffer::new(extent.stored_len() as usize);
    let reader = Reader { node, location, extent: &extent, route: &Route::direct(Urgency::Ahead) };
    if extent.layout.data > 1 && reader.read_stripes(&mut whole).await.is_ok() {
        return Ok(whole.freeze());
    }
    let mut rest = &mut whole[..];
    for start in (0..extent.stored_len()).step_by(2 * BLOCK_BYTES as usize) {
        let stored = start..extent.stored_len().min(start + 2 * BLOCK_BYTES);
        let mut retry = Retry { was_listed, ..Retry::new(0..extent.len) };
        let parts = loop {
            let extent = location.extent();
            let reader = Reader { extent: &extent, ..reader };
            match reader.read(stored.clone()).await {
                Ok(parts) => break parts,
                Err(_) => retry.after_failure(&reader).await?,
            }
        };
        for part in parts {
            rest.split_off_mut(..part.len()).expect("it was made to fit").copy_from_slice(&part);
        }
    }
    Ok(whole.freeze())
}
