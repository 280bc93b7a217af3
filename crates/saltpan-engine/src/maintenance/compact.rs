//! Rewriting a fragmented window of an array as few extents. The output is protected first; the
//! directory then remaps only the bytes that nobody has written meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use saltpan_codec::Grain;
use saltpan_proto::directory::{Command, Pin, Remap, Rewrite};
use saltpan_proto::share::Payer;
use saltpan_proto::{
    ArrayId, BLOCK_BYTES, Error, Grid, MAX_COMMIT_PIECES, PAGE_BYTES, Piece, Result, Series,
    SeriesId, Source, Tile, Version,
};
use saltpan_runtime::Buffer;

use crate::membership::Job;
use crate::node::Node;
use crate::shards::{
    Compressor, Discards, ExtentBuffer, FetchError, Limits, Location, Placed, Protection,
    Protector, Route, Urgency, fetch_for, finish, incarnations_of,
};
use crate::transaction::Layer;
use crate::transaction::TilePart;

const FETCHED_AT_ONCE: usize = 16;
/// Writers may be waiting for its room in the outbox. The leader hands a failed task out again.
const PATIENCE: Duration = Duration::from_millis(500);

/// Some bytes of the array, and where the first of them lies now. Written zeros lie nowhere.
type Run = (Range<u64>, Option<Arc<Location>>, u64);

pub(super) async fn compact(
    node: &Arc<Node>,
    array: ArrayId,
    scratch: bool,
    window: Range<u64>,
    rewrite: Rewrite,
) -> Result<()> {
    let low_watermark = node.pins.low_watermark();
    let read_at = low_watermark.version;
    let pinned = node.pins.pin([Pin { array, version: read_at, uid: 0 }], node.config.pid);
    drop(low_watermark);

    let Entries { grid, runs, tiles } = entries(node, array, read_at, window, rewrite).await?;
    let (protection, len) =
        (Protection::of(scratch), runs.iter().map(|(bytes, ..)| bytes.end - bytes.start).sum());
    if len == 0 {
        return Ok(());
    }
    let payer = Payer::Operator;
    let _room = node.outbox.reserve(payer, protection.bytes_in_flight(len)).await;
    let (job, id) = (Job::start_task(node).await?, node.new_series_id());
    let compress_from_bytes = node.config.compress_from_bytes();
    let limits = Limits { stored_bytes: len, plain_bytes: len, compress_from_bytes };
    let mut buffer = ExtentBuffer::new(limits, Compressor::new(Grain::default()));
    for block in pack(node, &runs, len).await?.chunks(BLOCK_BYTES as usize) {
        if buffer.append(block).count() < block.len() {
            return Err(Error::unavailable("the window does not fit one extent"));
        }
        tokio::task::yield_now().await;
    }
    // It may have to wait for the flash that the old version takes.
    drop(pinned);
    let stored = finish(node, id.extent(0), buffer);
    let (near, discards, is_needed) = (node.config.node, &Discards::default(), &|_, _| false);
    let protector = Protector {
        node,
        job: job.id(),
        payer,
        protection,
        foreseen_bytes: 0,
        near,
        shun: &[],
        waits_for_holders: true,
        may_commit: true,
        is_awaited: &|| false,
        discards,
        is_needed,
        on_no_room: &drop,
        is_called_off: &|| false,
    };
    let placed = [protector.protect(Placed::nowhere(id.extent(0), &stored), &stored.bytes).await?];

    let (pieces, tiles) = if tiles.is_empty() {
        (pieces_in(id, runs), Vec::new())
    } else {
        tiles_in(id, &grid, &tiles)
    };
    let (incarnations, series) =
        (incarnations_of(&placed), vec![Series::of(&placed.map(|placed| placed.extent))]);
    job.publish(Command::Remap(Remap {
        txn: job.id(),
        array,
        read_at,
        pieces,
        tiles,
        series,
        incarnations,
        archival: None,
    }))
    .await?;
    node.count("compacted_bytes", len);
    Ok(())
}

/// The map's new entries, once the runs lie end to end in series `id`.
fn pieces_in(id: SeriesId, runs: Vec<Run>) -> Vec<Piece> {
    let (mut pieces, mut offset) = (Vec::<Piece>::new(), 0);
    for (bytes, ..) in runs {
        let source = Source::Series { id, offset };
        offset += bytes.end - bytes.start;
        match pieces.last_mut() {
            Some(last) if last.bytes.end == bytes.start => last.bytes.end = bytes.end,
            _ => pieces.push(Piece { bytes, source }),
        }
    }
    pieces
}

/// The map's new entries, once the tiles lie end to end in series `id`.
fn tiles_in(id: SeriesId, grid: &Grid, old: &[Tile]) -> (Vec<Piece>, Vec<Tile>) {
    let (mut pieces, mut tiles, mut offset) = (Vec::new(), Vec::new(), 0);
    for tile in old {
        let tile = grid.repacked(tile, Source::Series { id, offset });
        offset += grid.len(&tile);
        match grid.as_run(&tile) {
            Some(piece) => pieces.push(piece),
            None => tiles.push(tile),
        }
    }
    pieces.sort_by_key(|piece| piece.bytes.start);
    (pieces, tiles)
}

/// What is to be rewritten.
#[derive(Default)]
struct Entries {
    grid: Grid,
    /// In the order that they will have in the new extent.
    runs: Vec<Run>,
    /// The tiles that the runs make up, if they are to stay tiles.
    tiles: Vec<Tile>,
}

async fn entries(
    node: &Node,
    array: ArrayId,
    version: Version,
    window: Range<u64>,
    rewrite: Rewrite,
) -> Result<Entries> {
    let map = node.maps.lock().private(array);
    let (mut found, mut next) = (Entries::default(), window.start);
    while next < window.end {
        let page = map.page(version, next..window.end, window.end).await?;
        found.grid.clone_from(page.grid());
        let takes_runs = !matches!(rewrite, Rewrite::TilesIn(_));
        // What is in an archive's files stays there, like a hole.
        let entries = page.entries_in(next..window.end);
        let entries: Vec<_> = entries.filter(|it| takes_runs && !it.series.is_external()).collect();
        // Only the map is rewritten, with the bytes of it that an overlay hides.
        let is_wanted = |(tile, layer): &(Tile, Layer)| match rewrite {
            _ if tile.source.is_external() => false,
            Rewrite::TilesIn(extent) => tile.source.series() == Some(extent.series()),
            rewrite => rewrite == Rewrite::All && *layer == Layer::Map,
        };
        let tiles: Vec<_> = page.tiles_in(next..window.end, None).filter(is_wanted).collect();
        if tiles.iter().any(|&(_, layer)| layer > Layer::Map) {
            // These are about to be merged into the map, which would make a rewrite void.
            return Ok(Entries::default());
        }
        let needed = tiles.iter().filter_map(|(tile, _)| tile.source.series());
        let needed = needed.chain(entries.iter().map(|entry| entry.series)).collect();
        let (mut locator, mut parts) =
            (map.locator(version, needed, (&page, 0..0, 0)).await?, Vec::new());
        for entry in entries {
            let mut rest = entry.bytes.start.max(next)..entry.bytes.end.min(window.end);
            while !rest.is_empty() {
                let offset = entry.offset + (rest.start - entry.bytes.start);
                let (location, extent) = locator.extent_at(entry.series, offset)?;
                let end = rest.end.min(rest.start + (extent.end - offset));
                found.runs.push((rest.start..end, Some(location), offset - extent.start));
                rest.start = end;
            }
        }
        let zeros = page.zeros_in(next..window.end).filter(|_| takes_runs);
        found.runs.extend(zeros.map(|bytes| (bytes, None, 0)));
        tiles.into_iter().try_for_each(|tile| locator.split_tile(page.grid(), tile, &mut parts))?;
        for TilePart { tile, location, offset, .. } in parts {
            let stays_tile = location.as_ref().map(|it| Rewrite::TilesIn(it.id())) == Some(rewrite);
            if !stays_tile && rewrite != Rewrite::All {
                continue;
            }
            let before = found.runs.len();
            let runs = page.grid().runs(&tile).take(MAX_COMMIT_PIECES.saturating_sub(before) + 1);
            let distance = page.grid().distance_in_source(&tile);
            found.runs.extend(runs.map(|Piece { bytes, .. }| {
                (bytes.clone(), location.clone(), offset + distance(bytes.start))
            }));
            if found.runs.len() > MAX_COMMIT_PIECES {
                found.runs.truncate(before);
            } else if stays_tile {
                found.tiles.push(tile);
            }
        }
        next = page.covers.end;
    }
    if found.tiles.is_empty() {
        found.runs.sort_unstable_by_key(|(bytes, ..)| bytes.start);
        // Two tiles of a page may have some of the same bytes.
        found.runs.dedup_by(|(next, _, offset), (last, ..)| {
            let repeated = last.end.clamp(next.start, next.end) - next.start;
            (next.start, *offset) = (next.start + repeated, *offset + repeated);
            next.is_empty()
        });
    }
    Ok(found)
}

/// Runs that lie close together in one extent, to be fetched as one.
struct MergedRead {
    location: Arc<Location>,
    span: Range<u64>,
    /// Where each starts in the span, its length, and where it goes in the output.
    runs: Vec<(u32, u32, usize)>,
}

impl MergedRead {
    /// A gap of under a page is fetched too. No shard is that short, so it hides no lost bytes.
    fn can_take(&self, location: &Location, source: &Range<u64>) -> bool {
        self.location.id() == location.id()
            && (self.span.end..self.span.end + PAGE_BYTES).contains(&source.start)
            && source.end - self.span.start <= BLOCK_BYTES / 4
    }
}

/// The runs of a strided write are far apart in the array, but side by side in their extent; what
/// it leaves of the bytes under it is nearly so.
fn merged_reads(runs: &[Run]) -> Vec<MergedRead> {
    let (mut placed, mut next) = (Vec::new(), 0);
    for (bytes, location, offset) in runs {
        let len = bytes.end - bytes.start;
        placed.extend(location.iter().map(|location| (location, *offset..offset + len, next)));
        next += len as usize;
    }
    placed.sort_by_key(|(location, source, _)| (location.id(), source.start));
    let mut reads = Vec::<MergedRead>::new();
    for (location, source, to) in placed {
        let len = (source.end - source.start) as u32;
        match reads.last_mut() {
            Some(last) if last.can_take(location, &source) => {
                last.span.end = source.end;
                last.runs.push(((source.start - last.span.start) as u32, len, to));
            }
            _ => reads.push(MergedRead {
                location: location.clone(),
                span: source,
                runs: vec![(0, len, to)],
            }),
        }
    }
    reads
}

async fn pack(node: &Arc<Node>, runs: &[Run], len: u64) -> Result<Buffer> {
    let reads = merged_reads(runs);
    // Made only as they are started: a fetch takes kilobytes, and a window may need 100,000.
    let fetches = stream::iter(reads).map(|read| async move {
        let route = Route::direct(Urgency::Ahead);
        (fetch_for(PATIENCE, node, &read.location, read.span.clone(), &route).await, read)
    });
    let mut fetches = fetches.buffered(FETCHED_AT_ONCE);
    let mut packed = Buffer::new(len as usize);
    packed.fill(0);
    while let Some((fetched, read)) = fetches.next().await {
        let fetched =
            fetched.and_then(|span| span.into_bytes().ok_or_else(FetchError::undecodable));
        let span = fetched.map_err(|error| Error::unavailable(format!("{error:?}")))?;
        for &(from, len, to) in &read.runs {
            packed[to..][..len as usize].copy_from_slice(&span[from as usize..][..len as usize]);
        }
    }
    Ok(packed)
}
