//! Getting an extent's bytes back: trying until they come, or until it is certain that they cannot.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::BLOCK_BYTES;
use saltpan_proto::external::SourceFault;
use saltpan_proto::share::Payer;
use saltpan_runtime::Buffer;
use tokio::time::Instant;

use super::encoded::UNDECODABLE;
use super::frame_index::FrameIndex;
use super::peer::Failure;
use super::reader::{Reader, refresh};
use super::{Encoded, Location, Protection, Route, Urgency, handoff};
use crate::budget::Reservation;
use crate::calls::{Backoff, COLLECTED, KEEP_TRYING_FOR};
use crate::node::Node;

#[derive(Debug)]
pub(crate) enum FetchError {
    /// The directory agrees that these offsets of the extent are on no live node.
    Lost(Range<u64>),
    Unavailable(String),
    /// The extent is external, and one of its files cannot be read.
    Source(SourceFault),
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
    fetch_for(KEEP_TRYING_FOR, node, location, bytes, route).await
}

/// As [`fetch`], but it makes no new attempt after `patience`.
pub(crate) async fn fetch_for(
    patience: Duration,
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    route: &Route<'_>,
) -> Result<Encoded, FetchError> {
    if location.id().series().is_external() {
        return crate::external::read(patience, node, location, bytes).await;
    }
    let mut retry = Retry::new(bytes.clone(), patience);
    loop {
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, route };
        match read_frames(&reader, &bytes).await {
            Ok(encoded) => return Ok(encoded),
            Err(_) => retry.after_failure(&reader).await?,
        }
    }
}

/// As [`fetch`], but the bytes go into `out`. Returns their frames too, if the extent is compressed.
pub(crate) async fn fetch_into(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    route: &Route<'_>,
    out: &mut [u8],
) -> Result<Option<Encoded>, FetchError> {
    if location.extent().compressed_len.is_some() {
        let frames = fetch(node, location, bytes, route).await?;
        frames.decode(0, out).ok_or_else(FetchError::undecodable)?;
        return Ok(Some(frames));
    }
    let mut retry = Retry::new(bytes.clone(), KEEP_TRYING_FOR);
    loop {
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, route };
        match reader.read_into(bytes.clone(), out).await {
            Ok(()) => return Ok(None),
            Err(_) => retry.after_failure(&reader).await?,
        }
    }
}

/// All of a small extent as it is stored, for a reader of the `bytes` that it stands for.
pub(crate) async fn fetch_stored(
    patience: Duration,
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
) -> Result<Bytes, FetchError> {
    let (route, mut retry) = (&Route::direct(Urgency::Demand), Retry::new(bytes, patience));
    loop {
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, route };
        match read_whole(&reader).await {
            Ok(stored) => return Ok(stored),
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
    let index = frame_index(reader).await?;
    Ok(index.frames(bytes, reader.read(index.stored(bytes)).await?))
}

/// That of a compressed extent.
pub(super) async fn frame_index(reader: &Reader<'_>) -> Result<FrameIndex, Failure> {
    let extent = reader.extent;
    let read_index = async {
        reader.node.count("frame_indexes_fetched", 1);
        let reader = Reader { route: &reader.route.for_index(), ..*reader };
        let stored = reader.read(FrameIndex::place_in(extent)).await?.concat();
        FrameIndex::parse(extent, &stored).ok_or(Failure::Absent)
    };
    reader.node.frame_indexes.get(extent.id, read_index).await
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
    fn new(bytes: Range<u64>, patience: Duration) -> Self {
        Self { bytes, give_up: Instant::now() + patience, backoff: None, was_listed: false }
    }

    /// Asks where the extent is now. Fails if the bytes cannot come, or have taken too long.
    async fn after_failure(&mut self, reader: &Reader<'_>) -> Result<(), FetchError> {
        match &mut self.backoff {
            Some(backoff) => backoff.wait().await,
            None => self.backoff = Some(Backoff::new()),
        }
        let listed = refresh(reader.node, reader.location).await;
        if listed == Ok(false) {
            Box::pin(handoff::follow(reader.node, reader.location)).await;
        }
        let why = match listed {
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

/// All of an extent as it is stored, in one buffer, and the room in the outbox to place it again. While
/// it waits for a part that cannot be read, it leaves that room to others. It makes no new attempt
/// once it has waited for `patience`.
pub(crate) async fn fetch_whole(
    patience: Duration,
    node: &Arc<Node>,
    location: &Arc<Location>,
    was_listed: bool,
    (payer, protection): (Payer, Protection),
) -> Result<(Bytes, Reservation), FetchError> {
    let (route, mut retry) = (&Route::direct(Urgency::Ahead), None);
    let room_bytes = protection.bytes_in_flight(location.extent().stored_len());
    loop {
        let room = node.outbox.reserve(payer, room_bytes).await;
        let mut extent = location.extent();
        let unread = match read_whole(&Reader { node, location, extent: &extent, route }).await {
            Ok(bytes) => return Ok((bytes, room)),
            Err(unread) => unread,
        };
        drop(room);
        let retry = retry
            .get_or_insert_with(|| Retry { was_listed, ..Retry::new(0..extent.len, patience) });
        loop {
            retry.after_failure(&Reader { node, location, extent: &extent, route }).await?;
            extent = location.extent();
            let reader = Reader { node, location, extent: &extent, route };
            if reader.read(unread.clone()).await.is_ok() {
                break;
            }
        }
    }
}

/// One attempt. Fails with the first stored bytes that it could not read.
async fn read_whole(reader: &Reader<'_>) -> Result<Bytes, Range<u64>> {
    let stored_len = reader.extent.stored_len();
    let mut whole = Buffer::new(stored_len as usize);
    if reader.extent.layout.data > 1 && reader.read_stripes(&mut whole).await.is_ok() {
        return Ok(whole.freeze());
    }
    let mut rest = &mut whole[..];
    for start in (0..stored_len).step_by(2 * BLOCK_BYTES as usize) {
        let stored = start..stored_len.min(start + 2 * BLOCK_BYTES);
        for part in reader.read(stored.clone()).await.map_err(|_| stored)? {
            rest.split_off_mut(..part.len()).expect("it was made to fit").copy_from_slice(&part);
        }
    }
    Ok(whole.freeze())
}
