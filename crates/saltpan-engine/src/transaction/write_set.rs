//! What a transaction has written to one range so far, by packed offset.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use rangemap::RangeMap;
use saltpan_codec::Grain;
use saltpan_proto::{
    BLOCK_BYTES, Error, ExtentId, FRAME_BYTES, Grid, Opened, PAGE_BYTES, Piece, Result, SeriesId,
    Source, TOO_MANY_PIECES, Tile,
};

use super::compaction::Compaction;
use super::edge_copier::EdgeCopier;
use super::islands::Islands;
use super::open_extent::{ExtentIds, OpenExtent};
use super::outgoing::Outgoing;
use super::packing::Member;
use super::streams::{Stream, Streams};
use crate::config::Config;
use crate::shards::{Compressor, Encoded, Protection};

/// Zeros over another fill value cost an entry of the map for each 2 GiB, so they have a bound.
const MAX_MAPPED_ZEROS_BYTES: u64 = 1 << 47;
/// Each island cuts the copies of a tile's edges too, so with more they are left out of the commit.
const MOST_ISLANDS_WITH_EDGES: u64 = 1024;

/// Where written bytes are.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Written {
    /// The array's fill value, which is a hole in its map.
    Fill,
    /// Zeros, where the fill value is something else.
    Zeros,
    /// The byte at packed offset `p` is at `p + shift` in the extent. An extent that nothing names
    /// any more is dropped, which frees its shards.
    In { extent: Arc<OpenExtent>, shift: i64 },
}

impl Written {
    fn within(&self, id: ExtentId) -> Option<&Arc<OpenExtent>> {
        if let Self::In { extent, .. } = self {
            Some(extent).filter(|it| it.id() == id)
        } else {
            None
        }
    }
}

/// The bytes of a run that is written again.
pub(super) enum Moved {
    /// To decode and compress these would take ten times as long as their first write.
    Frames(Encoded),
    Plain(Vec<u8>),
}

impl Moved {
    pub fn of(encoded: Encoded) -> Result<Self> {
        if encoded.is_compressed_frames() {
            return Ok(Self::Frames(encoded));
        }
        Self::Frames(encoded).into_plain().map(Self::Plain)
    }

    fn into_plain(self) -> Result<Vec<u8>> {
        match self {
            Self::Frames(encoded) => {
                let mut plain = vec![0; encoded.len()];
                encoded.decode_part(0, &mut plain).map(|()| plain)
            }
            Self::Plain(plain) => Ok(plain),
        }
    }
}

pub(super) struct WriteSet {
    len: u64,
    protection: Protection,
    /// What zeros are, given the array's fill value.
    zeros: Written,
    pub compressor: Compressor,
    /// Present if its bytes may share an extent with other transactions'.
    pub packing: OnceLock<Member>,
    /// All that was written, counting overwrites.
    taken_bytes: AtomicU64,
    written: Mutex<RangeMap<u64, Written>>,
    /// Locked for a whole write, so writes keep their order.
    streams: tokio::sync::Mutex<Streams>,
    edges: Option<Box<EdgeCopier>>,
    compaction: Mutex<Compaction>,
    pub islands: Mutex<Islands>,
    /// Some of its zeros stand for bytes that only its program has.
    has_forgotten: AtomicBool,
    pub external_ids: ExtentIds,
}

impl WriteSet {
    pub fn new(opened: &Opened) -> Self {
        let protection = Protection::of(opened.array.spec.scratch);
        Self {
            len: opened.selection.len(),
            protection,
            zeros: if opened.array.spec.fill.is_zeros() { Written::Fill } else { Written::Zeros },
            compressor: Compressor::new(Grain::of(opened)),
            packing: OnceLock::new(),
            taken_bytes: AtomicU64::new(0),
            written: Mutex::default(),
            streams: tokio::sync::Mutex::default(),
            edges: EdgeCopier::new(opened),
            compaction: Mutex::default(),
            islands: Islands::new(opened).into(),
            has_forgotten: false.into(),
            external_ids: ExtentIds::default(),
        }
    }

    /// A write set of the same range that starts with what this one has now.
    pub fn fork(&self, opened: &Opened) -> Self {
        let written = self.written.lock().clone().into();
        Self { written, ..Self::for_spill(opened) }
    }

    /// A write set that is never committed, and whose bytes go to this node's flash.
    pub fn for_spill(opened: &Opened) -> Self {
        Self { protection: Protection::of(true), edges: None, ..Self::new(opened) }
    }

    /// Likewise, starting with what another process's write set had.
    pub fn restored(opened: &Opened, written: RangeMap<u64, Written>, has_forgotten: bool) -> Self {
        Self {
            written: written.into(),
            has_forgotten: has_forgotten.into(),
            ..Self::for_spill(opened)
        }
    }

    /// Forgets all that was written, and returns it.
    pub fn take_all(&self) -> RangeMap<u64, Written> {
        std::mem::take(&mut self.written.lock())
    }

    /// Points those `packed` offsets that are in `old` at another place with the same bytes.
    pub fn replace(&self, packed: Range<u64>, old: &Written, new: &Written) {
        for (run, _) in self.look_up(packed).into_iter().filter(|(_, it)| it.as_ref() == Some(old))
        {
            self.written.lock().insert(run, new.clone());
        }
    }

    /// If the runs are one whole block and it was kept compressed, says where, and gives that form.
    pub async fn write(
        &self,
        outgoing: &Arc<Outgoing>,
        runs: &[(u64, &[u8])],
        turn: impl Future<Output = ()>,
    ) -> Result<Option<(Written, Encoded)>> {
        let node = &outgoing.node;
        let in_turn = async {
            turn.await;
            self.streams.lock().await
        };
        let is_block = |bytes: &[u8]| bytes.len() as u64 == BLOCK_BYTES && !is_worth_a_hole(bytes);
        // What is held is compressed with its pack.
        let compresses = node.config.compress && !self.packing.get().is_some_and(Member::may_hold);
        let block = match runs {
            &[(offset, bytes)] if compresses && is_block(bytes) => Some((offset, bytes)),
            _ => None,
        };
        // Blocks queue in their order, and are compressed side by side meanwhile if there is room.
        let room = block.and_then(|_| node.staging.try_reserve(BLOCK_BYTES));
        let early = async { room.as_ref().and(block).map(|(_, it)| self.compressor.compress(it)) };
        let (mut streams, early) = futures::join!(in_turn, early);
        let is_written = |offset| self.written.lock().contains_key(&offset);
        let stream = streams.choose(runs, is_written, &node.thread_streams);
        self.edges.iter().for_each(|edges| edges.before_write(runs));
        let kept = match block {
            Some(block) => self.write_block(stream, outgoing, block, early).await?,
            None => self.write_runs(stream, outgoing, runs).await.map(|()| None)?,
        };
        for &(offset, bytes) in runs {
            self.islands.lock().handle_write(offset..offset + bytes.len() as u64);
        }
        if let Some(edges) = self.edges.as_ref().filter(|edges| edges.after_write(outgoing, runs)) {
            let holder = self.packing.get().filter(|member| member.is_holding());
            if holder.is_none() {
                stream.seal();
            }
            edges.send(outgoing, holder).await;
        }
        Ok(kept)
    }

    /// Writes runs that lie in an extent already.
    pub async fn adopt(&self, outgoing: &Outgoing, runs: Vec<(Range<u64>, Written)>) -> Result<()> {
        let _in_turn = self.streams.lock().await;
        outgoing.check_writable()?;
        for (run, written) in runs {
            self.islands.lock().handle_write(run.clone());
            self.taken_bytes.fetch_add(run.end - run.start, Ordering::Relaxed);
            self.written.lock().insert(run, written);
        }
        Ok(())
    }

    /// The runs that a write of some bytes is to [rewrite](Self::rewrite), so that extents can be freed,
    /// and so that no more than about `most_backward` lie in the wrong order.
    pub fn runs_to_move(&self, bytes: u64, config: &Config, most_backward: u64) -> Vec<Range<u64>> {
        let most_live_bytes = config.most_backward_runs() * BLOCK_BYTES / 8;
        self.compaction.lock().handle_write(bytes, most_live_bytes, most_backward, || self.stored())
    }

    /// Writes some runs again. No other write comes between that and their `read`. If that fails, they
    /// stay where they are.
    pub async fn rewrite(
        &self,
        outgoing: &Arc<Outgoing>,
        runs: &[Range<u64>],
        read: impl Future<Output = Result<Vec<Moved>>>,
    ) -> Result<()> {
        let mut streams = self.streams.lock().await;
        let Ok(contents) = read.await else { return Ok(()) };
        outgoing.check_writable()?;
        let rest = runs.iter().map(|run| run.start).zip(contents);
        let rest = rest.skip_while(|(offset, it)| self.try_move(&streams.moved, *offset, it));
        let rest = rest.map(|(offset, it)| Ok((offset, it.into_plain()?)));
        let Ok(rest) = rest.collect::<Result<Vec<_>>>() else { return Ok(()) };
        let runs: Vec<_> = rest.iter().map(|(offset, it)| (*offset, &it[..])).collect();
        let stream = streams.for_moved(&runs, &outgoing.node.thread_streams);
        self.write_runs(stream, outgoing, &runs).await
    }

    /// Adds frames to a stream's open extent as they are. False if that does not take them.
    fn try_move(&self, stream: &Stream, offset: u64, moved: &Moved) -> bool {
        let (Moved::Frames(frames), Some(extent)) = (moved, &stream.open) else { return false };
        let taken = extent.append_block(frames);
        taken.map(|taken| self.note_taken(offset, extent.clone(), taken)).is_some()
    }

    /// `early` is the result of compressing the block, if that has been tried.
    async fn write_block(
        &self,
        stream: &mut Stream,
        outgoing: &Arc<Outgoing>,
        (offset, bytes): (u64, &[u8]),
        early: Option<Option<Encoded>>,
    ) -> Result<Option<(Written, Encoded)>> {
        outgoing.check_writable()?;
        if !stream.open.as_ref().is_some_and(|extent| extent.is_filling()) {
            self.open_next(stream, outgoing, bytes).await?;
        }
        if let Some(block) = early.unwrap_or_else(|| self.compressor.compress(bytes)) {
            let append =
                |extent: &Arc<OpenExtent>| Some((extent.clone(), extent.append_block(&block)?));
            let mut taken = stream.open.as_ref().and_then(append);
            if taken.is_none()
                && let Some(full) = stream.open.take_if(|extent| !extent.is_empty())
            {
                full.seal();
                self.open_next(stream, outgoing, bytes).await?;
                taken = stream.open.as_ref().and_then(append);
            }
            if let Some((extent, taken)) = taken {
                return Ok(Some((self.note_taken(offset, extent, taken), block)));
            }
        }
        self.write_runs(stream, outgoing, &[(offset, bytes)]).await.map(|()| None)
    }

    async fn write_runs(
        &self,
        stream: &mut Stream,
        outgoing: &Arc<Outgoing>,
        runs: &[(u64, &[u8])],
    ) -> Result<()> {
        outgoing.check_writable()?;
        for &(mut offset, mut bytes) in runs {
            if is_worth_a_hole(bytes) {
                self.written.lock().insert(offset..offset + bytes.len() as u64, self.zeros.clone());
                continue;
            }
            while !bytes.is_empty() {
                let Some((extent, taken)) = stream
                    .open
                    .as_ref()
                    .and_then(|extent| Some((extent.clone(), extent.append(bytes)?)))
                else {
                    self.open_next(stream, outgoing, bytes).await?;
                    continue;
                };
                let len = taken.end - taken.start;
                self.note_taken(offset, extent, taken);
                (offset, bytes) = (offset + len, &bytes[len as usize..]);
            }
        }
        Ok(())
    }

    async fn open_next(
        &self,
        stream: &mut Stream,
        outgoing: &Arc<Outgoing>,
        next: &[u8],
    ) -> Result<()> {
        let for_strips = stream.is_for_strips;
        stream.open = None;
        if let Some(edges) = self.edges.as_ref().filter(|edges| !for_strips && edges.has_enough()) {
            edges.send(outgoing, None).await;
        }
        let compressor = if for_strips { self.compressor.off() } else { self.compressor.clone() };
        let most = (self.likely_rest(next), stream.size_next_extent(&outgoing.node.thread_streams));
        let open = async {
            // Only a range's first extent is held, so that one which is written over and over sends the rest.
            let member =
                self.packing.get().filter(|_| self.taken_bytes.load(Ordering::Relaxed) == 0);
            let held = member.map(|it| it.open_held(outgoing, compressor.clone(), self.len));
            match OptionFuture::from(held).await.flatten() {
                Some(held) => held,
                None => {
                    OpenExtent::open(outgoing, &stream.ids, self.protection, compressor, most).await
                }
            }
        };
        stream.open = Some(outgoing.add(open).await);
        outgoing.check_writable()
    }

    /// The bytes from `offset` on are now those that an extent has `taken`.
    fn note_taken(&self, offset: u64, extent: Arc<OpenExtent>, taken: Range<u64>) -> Written {
        let (len, shift) = (taken.end - taken.start, taken.start as i64 - offset as i64);
        let written = Written::In { extent, shift };
        self.written.lock().insert(offset..offset + len, written.clone());
        self.taken_bytes.fetch_add(len, Ordering::Relaxed);
        written
    }

    /// The `packed` offsets are now all of an extent that is placed already.
    pub fn map_whole(&self, packed: Range<u64>, extent: Arc<OpenExtent>) {
        self.note_taken(packed.start, extent, 0..packed.end - packed.start);
    }

    /// How much more is likely to come, starting with `next`. Sizing the last extent to this sends
    /// it off as soon as the range is complete.
    fn likely_rest(&self, next: &[u8]) -> u64 {
        let rest = self.len.saturating_sub(self.taken_bytes.load(Ordering::Relaxed));
        if rest < next.len() as u64 { self.len } else { rest }
    }

    /// Writes the fill value wherever nothing has been written.
    pub fn clear(&self) {
        let mut written = self.written.lock();
        for gap in written.gaps(&(0..self.len)).collect::<Vec<_>>() {
            written.insert(gap, Written::Fill);
        }
    }

    /// An island takes a third of the memory of a run.
    pub fn runs(&self) -> u64 {
        let runs = self.written.lock().len() as u64;
        runs + self.islands.lock().len() / 3
    }

    /// The first run within `packed` that is in a stranded extent.
    pub fn next_stranded(&self, packed: Range<u64>) -> Option<Range<u64>> {
        let written = self.written.lock();
        let is_stranded =
            |it: &Written| matches!(it, Written::In { extent, .. } if extent.is_stranded());
        let mut runs = written.overlapping(&packed).filter(|_| !packed.is_empty());
        let (run, _) = runs.find(|(_, it)| is_stranded(it))?;
        Some(run.start.max(packed.start)..run.end.min(packed.end))
    }

    /// Forgets the bytes within `packed` that are in stranded extents, which frees those in the end.
    pub fn forget_stranded(&self, packed: Range<u64>) {
        while let Some(run) = self.next_stranded(packed.clone()) {
            self.has_forgotten.store(true, Ordering::Relaxed);
            self.written.lock().insert(run, self.zeros.clone());
        }
    }

    pub fn names(&self, extent: ExtentId) -> bool {
        self.written.lock().iter().any(|(_, it)| it.within(extent).is_some())
    }

    /// Lets go of an extent. The bytes that were in it can no longer be read.
    pub fn lose(&self, id: ExtentId) {
        let mut written = self.written.lock();
        let runs =
            written.iter().filter_map(|(run, it)| Some((run.clone(), it.within(id)?.clone())));
        let mut lost = None;
        for (run, extent) in Vec::from_iter(runs) {
            let extent = lost.get_or_insert_with(|| extent.as_lost()).clone();
            written.insert(run, Written::In { extent, shift: 0 });
        }
    }

    pub fn has_forgotten(&self) -> bool {
        self.has_forgotten.load(Ordering::Relaxed)
    }

    /// Waits for the writes under way, and sends the last extent off.
    pub async fn finish(&self) {
        self.streams.lock().await.seal();
    }

    pub fn stored_runs(&self, packed: Range<u64>) -> Vec<Range<u64>> {
        let is_stored =
            |(_, written): &(_, Option<Written>)| matches!(written, Some(Written::In { .. }));
        self.look_up(packed).into_iter().filter(is_stored).map(|(run, _)| run).collect()
    }

    /// Cuts `packed` into runs, each with where it was written, if it was.
    pub fn look_up(&self, packed: Range<u64>) -> Vec<(Range<u64>, Option<Written>)> {
        let (mut runs, mut next) = (Vec::new(), packed.start);
        if packed.is_empty() {
            return runs;
        }
        for (bytes, written) in self.written.lock().overlapping(&packed) {
            if next < bytes.start {
                runs.push((next..bytes.start, None));
            }
            let run = next.max(bytes.start)..bytes.end.min(packed.end);
            next = run.end;
            runs.push((run, Some(written.clone())));
        }
        if next < packed.end {
            runs.push((next..packed.end, None));
        }
        runs
    }

    /// The extents that hold what was written, some more than once.
    pub fn extents(&self) -> Vec<Arc<OpenExtent>> {
        let of_edges = self.edges.iter().flat_map(|edges| edges.extents());
        self.stored().into_iter().map(|(_, extent)| extent).chain(of_edges).collect()
    }

    /// The runs that are stored, each with its extent.
    fn stored(&self) -> Vec<(Range<u64>, Arc<OpenExtent>)> {
        let with_extent = |(run, written): (&Range<u64>, &Written)| match written {
            Written::In { extent, .. } => Some((run.clone(), extent.clone())),
            Written::Fill | Written::Zeros => None,
        };
        self.written.lock().iter().filter_map(with_extent).collect()
    }

    /// Everything written, by array offset. `start_of` says where in its series each of its
    /// [extents](Self::extents) starts. Fails rather than make more than `most` pieces and tiles.
    pub fn pieces(
        &self,
        opened: &Opened,
        start_of: impl Fn(&Arc<OpenExtent>) -> Source,
        least_tile_runs: u64,
        most: usize,
    ) -> Result<(Vec<Piece>, Vec<Tile>)> {
        let Opened { array, selection, .. } = opened;
        let (grid, mut zeros_left) = (Grid::of(&array.spec), MAX_MAPPED_ZEROS_BYTES);
        let is_small = selection.run_count() < least_tile_runs && selection.len() < FRAME_BYTES;
        let whole = grid
            .tile_of(selection, Source::Hole)
            .filter(|_| !selection.is_contiguous() && !is_small);
        let (mut pieces, mut tiles) = (Vec::new(), Vec::new());
        let mut push = |packed: Range<u64>, source: Source| {
            let tile =
                whole.as_ref().and_then(|it| grid.clip(it, &selection.span_of(packed.clone())));
            if let Some(tile) = tile.filter(|tile| grid.as_run(tile).is_none()) {
                tiles.push(grid.repacked(&tile, source));
            } else {
                let mut source = source;
                for bytes in selection.runs_of(packed).take(most.saturating_add(1)) {
                    let next = source.advanced_by(bytes.end - bytes.start);
                    pieces.push(Piece { bytes, source: std::mem::replace(&mut source, next) });
                }
            }
            let fits = pieces.len() + tiles.len() <= most;
            if fits { Ok(()) } else { Err(Error::bad_value(TOO_MANY_PIECES)) }
        };
        let piece_of = |(packed, written): (&Range<u64>, &Written)| {
            let source = match written {
                Written::Fill => Source::Hole,
                Written::Zeros => Source::Series { id: SeriesId::ZEROS, offset: 0 },
                Written::In { extent, shift } => {
                    start_of(extent).advanced_by(packed.start.wrapping_add_signed(*shift))
                }
            };
            Piece { bytes: packed.clone(), source }
        };
        let written = Piece::joined(self.written.lock().iter().map(piece_of).collect());
        for Piece { bytes: packed, source } in written {
            match source {
                Source::Series { id: id @ SeriesId::ZEROS, .. } => {
                    let left = zeros_left.checked_sub(packed.end - packed.start);
                    zeros_left = left.ok_or_else(|| too_many_zeros(&array.spec.name))?;
                    // Shifted, so that the zeros of contiguous ranges continue each other.
                    let shift = selection.span().start;
                    for Piece { bytes, source } in
                        Piece::in_virtual(id, packed.start + shift..packed.end + shift)
                    {
                        push(bytes.start - shift..bytes.end - shift, source)?;
                    }
                }
                source => push(packed, source)?,
            }
        }
        let is_scattered = self.islands.lock().len() > MOST_ISLANDS_WITH_EDGES;
        if let Some(edges) = self.edges.as_ref().filter(|_| !is_scattered) {
            tiles = edges.divide(tiles, start_of);
            tiles.retain(|tile| grid.as_run(tile).map(|run| pieces.push(run)).is_none());
            pieces.sort_by_key(|piece| piece.bytes.start);
        }
        Ok((pieces, tiles))
    }

    /// About how many pieces and tiles [`Self::pieces`] gives at most.
    pub fn most_pieces(&self, Opened { array, selection, .. }: &Opened) -> u64 {
        let (written, runs) = (self.written.lock(), selection.run_count());
        if runs <= 1 || Grid::of(&array.spec).tile_of(selection, Source::Hole).is_some() {
            return written.len() as u64;
        }
        let bytes: u64 = written.iter().map(|(packed, _)| packed.end - packed.start).sum();
        written.len() as u64 + bytes / (selection.len() / runs).max(1)
    }
}

fn too_many_zeros(array: &str) -> Error {
    Error::refused(format!(
        "it writes over 128 TiB of zeros to {array:?}, which has another fill value; declare less"
    ))
}

/// Shorter runs of zeros cost less on flash than as entries of the map.
fn is_worth_a_hole(bytes: &[u8]) -> bool {
    const ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
    bytes.len() >= ZEROS.len() && bytes.chunks(ZEROS.len()).all(|page| page == &ZEROS[..page.len()])
}
