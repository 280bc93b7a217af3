//! Having holders pick a few bytes out of each of many frames. See journal/thin-selections.md.
//!
//! A point's series wants four bytes of every frame. Fetching those frames would move a thousand times as
//! much, and decode it all on one thread. So each holder decodes its own, and sends only what is wanted.
//! Nothing depends on it: whatever is not picked is fetched as usual.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::{BLOCK_BYTES, Extent, FRAME_BYTES, NodeId, ShardName};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::frame_index::FrameIndex;
use super::peer::{self, DISK_WITHIN, Failure, ShardPart};
use super::reader::Reader;
use super::{Encoded, Location, Route, fetch};
use crate::node::Node;

/// One request takes a holder about as long as the read of a block does.
pub(crate) const MOST_PICKS: usize = 32;
const MOST_STORED_BYTES: u64 = MOST_PICKS as u64 * FRAME_BYTES;

/// Some runs of one frame.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Pick {
    shard: ShardName,
    /// In that shard: all of a compressed frame, or else from the first wanted byte to the last.
    stored: Range<u64>,
    /// What those bytes decode to, if they are compressed.
    frame_len: Option<u32>,
    /// In what they stand for. They ascend.
    runs: Vec<Runs>,
}

/// Evenly spaced runs of one length.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Runs {
    start: u32,
    len: u32,
    count: u32,
    stride: u32,
}

impl Runs {
    fn each(self) -> impl Iterator<Item = Range<usize>> {
        let start = move |it| self.start as usize + it * self.stride as usize;
        (0..self.count as usize).map(move |it| start(it)..start(it) + self.len as usize)
    }
}

impl Pick {
    pub fn stored_bytes(&self) -> u64 {
        self.stored.end.saturating_sub(self.stored.start)
    }

    /// How many bytes it picks. `None` unless its runs ascend within a frame.
    fn checked_len(&self) -> Option<usize> {
        let plain_bytes = self.frame_len.map_or(self.stored_bytes(), u64::from);
        let is_a_frame =
            plain_bytes <= FRAME_BYTES && (1..=plain_bytes).contains(&self.stored_bytes());
        let (mut end, mut len) = (0, 0);
        for run in self.runs.iter().flat_map(|it| it.each()) {
            if !is_a_frame || run.is_empty() || run.start < end || run.end as u64 > plain_bytes {
                return None;
            }
            (end, len) = (run.end, len + run.len());
        }
        (len > 0).then_some(len)
    }

    fn take_from(&self, stored: Bytes, out: &mut [u8]) -> Option<()> {
        let mut frame = Encoded::default();
        match self.frame_len {
            Some(len) => frame.push_frame(0..len as usize, len as usize, stored),
            None => frame.push_verbatim(stored),
        }
        frame.gather(self.runs.iter().flat_map(|it| it.each()), out)
    }
}

/// An extent whose frames can be found without waiting.
pub(crate) struct Pickable {
    location: Arc<Location>,
    extent: Arc<Extent>,
    index: Option<FrameIndex>,
}

impl Pickable {
    pub async fn open(
        node: &Arc<Node>,
        location: &Arc<Location>,
        route: &Route<'_>,
    ) -> Option<Self> {
        if location.id().series().is_external() {
            return None;
        }
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, route };
        let index = match extent.compressed_len {
            Some(_) => Some(fetch::frame_index(&reader).await.ok()?),
            None => None,
        };
        Some(Self { location: location.clone(), extent, index })
    }

    /// Who is to pick some runs of the extent, which lie in `bytes` of one frame. Each of their `groups` has
    /// a first run, a count and a stride. `None` if the frame lies in two shards, or its holder is in doubt.
    pub fn pick(
        &self,
        (node, route): (&Arc<Node>, &Route<'_>),
        bytes: &Range<u64>,
        groups: impl Iterator<Item = (Range<u64>, u64, u64)>,
    ) -> Option<(NodeId, Pick)> {
        let stored = self.index.as_ref().map_or(bytes.clone(), |it| it.stored(bytes));
        let reader = Reader { node, location: &self.location, extent: &self.extent, route };
        let (holder, (shard, stored)) = reader.sole_part(stored)?;
        let frame = bytes.start / FRAME_BYTES;
        let frame_len = self.index.as_ref().and_then(|it| it.len_if_compressed(frame));
        let first = if frame_len.is_some() { frame * FRAME_BYTES } else { bytes.start };
        let runs = groups.map(|(run, count, stride)| Runs {
            start: (run.start - first) as u32,
            len: (run.end - run.start) as u32,
            count: count as u32,
            stride: if count > 1 { stride as u32 } else { 0 },
        });
        Some((holder, Pick { shard, stored, frame_len, runs: runs.collect() }))
    }
}

/// The `len` bytes of some picks, end to end. `None` if the holder does not give them all.
pub(crate) async fn request(
    node: &Arc<Node>,
    (holder, picks): (NodeId, Vec<Pick>),
    len: usize,
    route: &Route<'_>,
) -> Option<Bytes> {
    let is_own = holder == node.config.node;
    let picked = if is_own {
        pick_own(node, picks).await
    } else {
        peer::pick(node, holder, picks).await.ok()
    };
    let picked = picked.filter(|it| it.len() == len)?;
    route.note_source(|sources| sources.has_picked |= !is_own);
    node.count("picked_bytes", len as u64);
    Some(picked)
}

/// In a task of its own, so that several threads decode. It takes nothing of the holder's budget, which
/// must never wait on this node's own readers.
async fn pick_own(node: &Arc<Node>, picks: Vec<Pick>) -> Option<Bytes> {
    let ((mut done, picked), shared) = (oneshot::channel(), node.clone());
    node.host.spawn(async move {
        tokio::select! {
            biased;
            () = done.closed() => {}
            picked = carry_out(&shared, picks) => drop(done.send(picked)),
        }
    });
    let picked = timeout(DISK_WITHIN, picked);
    node.roster.slow_nodes.unless_found(node.config.node, picked).await?.ok()?.ok()?.ok()
}

/// The holder's side.
pub(super) async fn answer(node: &Node, picks: Vec<Pick>) -> Result<Bytes, Failure> {
    let stored_bytes = picks.iter().map(Pick::stored_bytes).fold(0, u64::saturating_add);
    let _room = node.serving.reserve(stored_bytes.min(MOST_STORED_BYTES)).await;
    let picked = carry_out(node, picks).await?;
    node.count("shards_served_bytes", picked.len() as u64);
    Ok(picked)
}

async fn carry_out(node: &Node, picks: Vec<Pick>) -> Result<Bytes, Failure> {
    let lens = Option::<Vec<_>>::from_iter(picks.iter().map(Pick::checked_len));
    let lens = lens.filter(|it| it.len() <= MOST_PICKS).ok_or(Failure::Absent)?;
    let mut parts = Vec::<ShardPart>::new();
    // For each pick, its part and where it starts in that.
    let mut places = Vec::new();
    for Pick { shard, stored, .. } in &picks {
        let joins = |(name, last): &&mut ShardPart| {
            name == shard && last.end == stored.start && stored.end - last.start <= BLOCK_BYTES
        };
        match parts.last_mut().filter(joins) {
            Some((_, last)) => last.end = stored.end,
            None => parts.push((*shard, stored.clone())),
        }
        places.push((parts.len() - 1, (stored.start - parts[parts.len() - 1].1.start) as usize));
    }
    let parts = Result::<Vec<_>, _>::from_iter(peer::read_own(node, parts).await)?;
    let mut picked = vec![0; lens.iter().sum()];
    let mut rest = &mut picked[..];
    for ((pick, len), (part, start)) in picks.iter().zip(lens).zip(places) {
        let stored = parts[part].slice(start..start + pick.stored_bytes() as usize);
        let out = rest.split_off_mut(..len).expect("it is as long as all picks");
        pick.take_from(stored, out).ok_or(Failure::Absent)?;
    }
    Ok(picked.into())
}

#[cfg(test)]
mod tests {
    use saltpan_proto::ExtentId;

    use super::*;

    fn pick(stored: Range<u64>, runs: &[[u32; 4]]) -> Pick {
        let shard = ShardName { extent: ExtentId(1), data: 1, index: 0 };
        let runs =
            runs.iter().map(|&[start, len, count, stride]| Runs { start, len, count, stride });
        Pick { shard, stored, frame_len: None, runs: runs.collect() }
    }

    #[test]
    fn runs_are_picked_end_to_end() {
        let pick = pick(0..40, &[[1, 1, 1, 0], [4, 2, 3, 5], [39, 1, 1, 0]]);
        assert_eq!(pick.checked_len(), Some(8));
        let mut out = [0; 8];
        pick.take_from(Bytes::from_iter(0..40), &mut out).unwrap();
        assert_eq!(out, [1, 4, 5, 9, 10, 14, 15, 39]);
    }

    #[test]
    fn runs_outside_a_frame_or_out_of_order_are_refused() {
        let bad: [&[_]; 5] = [
            &[[39, 2, 1, 0]],
            &[[8, 4, 1, 0], [10, 3, 1, 0]],
            &[[0, 4, 2, 3]],
            &[[0, 0, u32::MAX, 0]],
            &[],
        ];
        assert!(bad.iter().all(|runs| pick(0..40, runs).checked_len().is_none()));
        assert_eq!(pick(0..FRAME_BYTES + 1, &[[0, 1, 1, 0]]).checked_len(), None);
    }
}
