//! Carrying out a plan: fetch its parts side by side, and put them in order.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use saltpan_proto::external::SourceFault::{Changed, Lost};
use saltpan_proto::planted::Bug;
use saltpan_proto::{
    BLOCK_BYTES, Error, ErrorKind, FRAME_BYTES, Grid, Result, Selection, SeriesId,
};
use saltpan_runtime::Buffer;

use super::Layer;
use super::pacer::Pacer;
use super::plan::{Origin, Part, Plan};
use super::shared_reads::SharedReads;
use super::thin_reads::{self, Picks, Read, Reads};
use super::tile_parts::{BRIDGED_GAP_BYTES, Crossing, Runs, TilePart, TileWindow};
use crate::external;
use crate::node::Node;
use crate::shards::{Encoded, FetchError, Location, Route, fetch, fetch_into, picking};

/// A plan of more parts is decoded as they come, since each may bring a frame for a few bytes.
const MOST_UNDECODED_PARTS: usize = 8;
/// A plan of more parts has such short ones that it fetches whole windows of their extents.
const MOST_LONE_PARTS: usize = 2048;
const MOST_FETCHES: usize = 32;
const MOST_FETCHED_BYTES: u64 = 4 * BLOCK_BYTES;

/// One fetch: some `bytes` of a part's extent, which hold its `packed` offsets.
pub(super) struct PartRead<'a> {
    pub plan: &'a Plan,
    pub part: &'a Part,
    pub packed: Range<u64>,
    pub bytes: Range<u64>,
}

/// How one of a plan's [`Reads`] has ended.
enum Arrival<'a> {
    Fetched(PartRead<'a>, Result<Encoded, FetchError>),
    Picked(Vec<(&'a Part, Range<u64>)>, Option<Bytes>),
    Opened(Vec<Option<picking::Pickable>>),
}

pub(super) fn is_scattered(plan: &Plan) -> bool {
    plan.parts.len() > MOST_UNDECODED_PARTS
        || plan.parts.iter().any(|part| part.strided)
        || !plan.tiles.is_empty()
}

/// About the most memory that reading a plan takes, if that can be far more than its length.
pub(super) fn working_bytes(plan: &Plan) -> Option<u64> {
    let fetched_bytes = |part: &Part| match plan.range.selection.span_of(part.packed.clone()) {
        span if part.strided => (span.end - span.start).clamp(FRAME_BYTES, MOST_FETCHED_BYTES),
        _ => FRAME_BYTES,
    };
    let at_once = plan.parts.iter().take(MOST_FETCHES).map(fetched_bytes);
    let of_tiles = plan.tiles.iter().take(MOST_FETCHES).map(|part| &part.tile.span);
    // With steps, the gaps between the runs are fetched too.
    let has_gaps = !plan.tiles.is_empty() && plan.has_steps();
    let most_bytes = if has_gaps { MOST_FETCHED_BYTES } else { plan.len().max(FRAME_BYTES) };
    let at_once =
        at_once.chain(of_tiles.map(|span| (span.end - span.start).clamp(FRAME_BYTES, most_bytes)));
    is_scattered(plan).then(|| at_once.sum::<u64>().min(MOST_FETCHED_BYTES))
}

/// [`read_into`] if there is a place for the bytes, and otherwise [`read`].
pub(super) async fn carry_out(
    node: &Arc<Node>,
    plan: &Plan,
    route: &Route<'_>,
    out: Option<&mut [u8]>,
) -> Result<Encoded> {
    match out {
        Some(out) => read_into(node, plan, route, out).await,
        None => read(node, plan, route).await,
    }
}

/// A plan's bytes: as they are stored if its parts are few and contiguous, and otherwise verbatim.
pub(super) async fn read(node: &Arc<Node>, plan: &Plan, route: &Route<'_>) -> Result<Encoded> {
    match read_layers(node, plan, route).await {
        // What is lost may lie under an upper layer.
        Err(Error { kind: ErrorKind::RangeLost(_), .. })
            if plan.tiles.iter().any(|part| part.layer > Layer::Map) =>
        {
            Box::pin(async { read_layers(node, &plan.without_hidden().await, route).await }).await
        }
        read => read,
    }
}

/// Fills `out` with a plan's bytes. Returns their frames too if they were all stored compressed and
/// contiguous, and otherwise nothing.
async fn read_into(
    node: &Arc<Node>,
    plan: &Plan,
    route: &Route<'_>,
    mut out: &mut [u8],
) -> Result<Encoded> {
    // Programs can see `out`, so the overwritten bytes under an upper layer must never be in it.
    if plan.tiles.iter().any(|part| part.layer > Layer::Map) {
        Box::pin(read(node, plan, route)).await?.decode_part(0, out)?;
        return Ok(Encoded::default());
    }
    if is_scattered(plan) || plan.has_unwritten() {
        Box::pin(assemble_layers(node, plan, out, route)).await?;
        return Ok(Encoded::default());
    }
    let (windows, mut filled) = (Vec::from_iter(part_windows(plan)), plan.packed.start);
    let mut take = |end: u64| {
        let len = end - std::mem::replace(&mut filled, end);
        out.split_off_mut(..len as usize).expect("it is as long as the plan")
    };
    let fetches = Vec::from_iter(windows.iter().map(|window| {
        take(window.packed.start).fill(0);
        let fetch = fetch_window_into(node, window, route, take(window.packed.end));
        fetch.map_err(|error| explain(plan, window, error))
    }));
    take(plan.packed.end).fill(0);
    let frames = Option::from_iter(try_join_all(fetches).await?);
    Ok(frames.map(|frames| join(plan, &windows, frames)).unwrap_or_default())
}

async fn read_layers(node: &Arc<Node>, plan: &Plan, route: &Route<'_>) -> Result<Encoded> {
    if is_scattered(plan) || plan.has_unwritten() {
        let mut plain = Buffer::new(plan.len() as usize);
        assemble_layers(node, plan, &mut plain, route).await?;
        return Ok(Encoded::verbatim(plain.freeze()));
    }
    let windows: Vec<_> = part_windows(plan).collect();
    let fetches = windows.iter().map(async |window| {
        let fetched = fetch_window(node, window, route).await;
        fetched.map_err(|error| explain(plan, window, error))
    });
    Ok(join(plan, &windows, try_join_all(Vec::from_iter(fetches)).await?))
}

/// What was `fetched` for each window, with zeros between them.
fn join(plan: &Plan, windows: &[PartRead], fetched: Vec<Encoded>) -> Encoded {
    let mut encoded = Encoded::default();
    for (window, fetched) in windows.iter().zip(fetched) {
        encoded.push_zeros((window.packed.start - plan.packed.start) as usize - encoded.len());
        encoded.append(fetched);
    }
    encoded.push_zeros(plan.len() as usize - encoded.len());
    encoded
}

async fn assemble_layers(
    node: &Arc<Node>,
    plan: &Plan,
    out: &mut [u8],
    route: &Route<'_>,
) -> Result<()> {
    assemble(node, plan, out, route).await?;
    for layer in Layer::ALL {
        let tiles = plan.tiles.iter().filter(|part| part.layer == layer).collect();
        add_tiles(node, plan, tiles, out, route).await?;
    }
    Ok(())
}

/// Decodes each part into its place in `out`, with a bounded number under way.
async fn assemble(node: &Arc<Node>, plan: &Plan, out: &mut [u8], route: &Route<'_>) -> Result<()> {
    let mut filled = 0;
    for part in &plan.parts {
        out[filled..(part.packed.start - plan.packed.start) as usize].fill(0);
        filled = (part.packed.end - plan.packed.start) as usize;
    }
    out[filled..].fill(0);
    plan.paint_unwritten(out);

    let _windows = shared_reads(node, plan);
    let (mut untried, mut pacer) = (Reads::of(node, plan, route), Pacer::default());
    let (mut reads, mut fetching_bytes) = (FuturesUnordered::new(), 0);
    let place = |packed: &Range<u64>| {
        (packed.start - plan.packed.start) as usize..(packed.end - plan.packed.start) as usize
    };
    loop {
        while reads.len() < MOST_FETCHES
            && fetching_bytes < MOST_FETCHED_BYTES
            && let Some(read) = untried.next()
        {
            let held_bytes = read.held_bytes(node.config.node);
            fetching_bytes += held_bytes;
            reads.push(arrival(node, read, route).map(move |it| (it, held_bytes)));
        }
        let Some((arrival, held_bytes)) = reads.next().await else { return Ok(()) };
        fetching_bytes -= held_bytes;
        match arrival {
            Arrival::Fetched(window, fetched) => {
                let out = &mut out[place(&window.packed)];
                let copied = fetched.and_then(|fetched| scatter(plan, &window, fetched, out));
                copied.map_err(|error| explain(plan, &window, error))?;
                pacer.count_frames(held_bytes.div_ceil(FRAME_BYTES)).await;
            }
            Arrival::Opened(opened) => untried.add_opened(opened),
            Arrival::Picked(places, None) => untried.fetch_instead(places),
            Arrival::Picked(places, Some(mut picked)) => {
                places.iter().for_each(|(_, packed)| picked.copy_to_slice(&mut out[place(packed)]));
                pacer.count_frames(places.len() as u64).await;
            }
        }
    }
}

async fn arrival<'a>(node: &Arc<Node>, read: Read<'a>, route: &Route<'_>) -> Arrival<'a> {
    match read {
        Read::Fetch(window) => {
            let fetched = fetch_window(node, &window, route).await;
            Arrival::Fetched(window, fetched)
        }
        Read::Open(parts) => Arrival::Opened(thin_reads::open(node, parts, route).boxed().await),
        Read::Picks(Picks { holder, picks, places }) => {
            let len = places.iter().map(|(_, it)| (it.end - it.start) as usize).sum();
            Arrival::Picked(places, picking::request(node, (holder, picks), len, route).await)
        }
    }
}

/// Puts the bytes of some of the plan's tiles into `out`, with a bounded number of fetches under way.
async fn add_tiles(
    node: &Arc<Node>,
    plan: &Plan,
    tiles: Vec<&TilePart>,
    out: &mut [u8],
    route: &Route<'_>,
) -> Result<()> {
    let (grid, selection) = (Grid::of(&plan.range.array.spec), &plan.range.selection);
    let place = |packed: Range<u64>| {
        (packed.start - plan.packed.start) as usize..(packed.end - plan.packed.start) as usize
    };
    let mut pacer = Pacer::default();
    for part in tiles.iter().filter(|part| part.location.is_none()) {
        pacer.count_tile().await;
        let is_fill = part.tile.source.series() == Some(SeriesId::FILL);
        for crossing in part.crossings(&grid, selection) {
            for runs in crossing.runs() {
                runs.each().for_each(|(_, packed)| match is_fill {
                    true => plan.paint_fill(&packed, out),
                    false => out[place(packed)].fill(0),
                });
                pacer.count_group(runs.count()).await;
            }
        }
    }
    let mut untried = tile_windows(&tiles, &grid, selection);
    let (mut fetches, mut fetching_bytes) = (FuturesUnordered::new(), 0);
    loop {
        while fetches.len() < MOST_FETCHES
            && fetching_bytes < MOST_FETCHED_BYTES
            && let Some((location, window)) = untried.next()
        {
            fetching_bytes += window.bytes.end - window.bytes.start;
            fetches.push(async move {
                let bytes = window.bytes.clone();
                let fetched = match fetch_committed(node, plan, location, bytes, route).await {
                    Err(FetchError::Source(Changed(_) | Lost(_))) => {
                        fetch_tile_runs(node, location, &window).await
                    }
                    fetched => fetched,
                };
                (fetched, window)
            });
        }
        let Some((fetched, window)) = fetches.next().await else { return Ok(()) };
        fetching_bytes -= window.bytes.end - window.bytes.start;
        let fetched = fetched.and_then(|it| it.into_bytes().ok_or_else(FetchError::undecodable));
        let fetched = fetched.map_err(|error| explain_tile(plan, &window, error))?;
        pacer.count_tile().await;
        for runs in window.wanted.runs() {
            runs.each().for_each(|(offset, packed)| {
                let out = &mut out[place(packed)];
                out.copy_from_slice(
                    &fetched[(offset - window.bytes.start) as usize..][..out.len()],
                );
            });
            pacer.count_group(runs.count()).await;
        }
    }
}

/// A window's bad file may give only the bytes between its runs.
fn fetch_tile_runs<'a>(
    node: &'a Arc<Node>,
    location: &'a Arc<Location>,
    window: &'a TileWindow<'_>,
) -> BoxFuture<'a, Result<Encoded, FetchError>> {
    let runs = window.wanted.runs().flat_map(Runs::each);
    let runs = runs.map(|(offset, packed)| offset..offset + (packed.end - packed.start));
    external::read_runs(node, location, window.bytes.clone(), runs).boxed()
}

/// The same for a strided part.
fn fetch_strided_runs<'a>(
    node: &'a Arc<Node>,
    location: &'a Arc<Location>,
    window: &'a PartRead<'_>,
) -> BoxFuture<'a, Result<Encoded, FetchError>> {
    let shifted = |offset: u64| offset.wrapping_add_signed(window.part.shift);
    let runs = window.plan.range.selection.runs_of(window.packed.clone());
    let runs = runs.map(move |run| shifted(run.start)..shifted(run.end));
    external::read_runs(node, location, window.bytes.clone(), runs).boxed()
}

/// The fetches for those of the `tiles` that are stored.
fn tile_windows<'a>(
    tiles: &'a [&'a TilePart],
    grid: &'a Grid,
    range: &'a Selection,
) -> impl Iterator<Item = (&'a Arc<Location>, TileWindow<'a>)> + Send {
    let stored = tiles.iter().filter_map(|part| Some((part, part.location.as_ref()?)));
    stored.flat_map(|(part, location)| {
        let windows = part.crossings(grid, range).into_iter().flat_map(Crossing::windows);
        windows.map(move |window| (location, window))
    })
}

fn part_windows(plan: &Plan) -> impl Iterator<Item = PartRead<'_>> + Send {
    plan.parts.iter().flat_map(|part| windows_within(plan, part, part.packed.clone()))
}

/// A strided part may need a fetch for each of its runs, so they are found as they are needed.
pub(super) fn windows_within<'a>(
    plan: &'a Plan,
    part: &'a Part,
    mut rest: Range<u64>,
) -> impl Iterator<Item = PartRead<'a>> {
    let in_extent = |bytes: Range<u64>| {
        bytes.start.wrapping_add_signed(part.shift)..bytes.end.wrapping_add_signed(part.shift)
    };
    std::iter::from_fn(move || {
        let mut runs = plan.range.selection.runs_of(rest.clone()).map(in_extent);
        let first = runs.next()?;
        let mut bytes = if part.strided { first } else { in_extent(rest.clone()) };
        let mut packed = rest.start..rest.start + (bytes.end - bytes.start);
        // It takes no run from the array's next block, which may be cached when this one is not.
        let next_block =
            bytes.start + BLOCK_BYTES - plan.range.selection.array_offset(rest.start) % BLOCK_BYTES;
        while packed.end < rest.end
            && let Some(run) = runs.next()
            && run.start - bytes.end <= BRIDGED_GAP_BYTES
            && run.end - bytes.start <= BLOCK_BYTES
            && run.start < next_block
        {
            (packed.end, bytes.end) = (packed.end + (run.end - run.start), run.end);
        }
        rest.start = packed.end;
        Some(PartRead { plan, part, packed, bytes })
    })
}

fn shared_reads(node: &Node, plan: &Plan) -> Option<Arc<SharedReads>> {
    let is_dense = plan.parts.len() > MOST_LONE_PARTS && plan.range.selection.is_contiguous();
    plan.shared_reads.upgrade().or_else(|| is_dense.then(|| node.maps.lock().shared_reads()))
}

async fn fetch_committed(
    node: &Arc<Node>,
    plan: &Plan,
    location: &Arc<Location>,
    bytes: Range<u64>,
    route: &Route<'_>,
) -> Result<Encoded, FetchError> {
    if let Some(shared) = shared_reads(node, plan)
        && let Some(found) = shared.get(node, location, bytes.clone(), (route, plan.len())).await
    {
        return Ok(found);
    }
    fetch(node, location, bytes, route).boxed().await
}

async fn fetch_window(
    node: &Arc<Node>,
    window: &PartRead<'_>,
    route: &Route<'_>,
) -> Result<Encoded, FetchError> {
    if let Some(cached) = window.plan.find_cached(window.part, window.packed.start, &window.bytes) {
        route.note_from_memory(window.packed.end - window.packed.start, window.plan.len());
        return Ok(cached);
    }
    let fetched = match &window.part.origin {
        Origin::Committed(location) => {
            match fetch_committed(node, window.plan, location, window.bytes.clone(), route).await {
                Err(FetchError::Source(Changed(_) | Lost(_))) if window.part.strided => {
                    fetch_strided_runs(node, location, window).await
                }
                fetched => fetched,
            }
        }
        Origin::Own(extent) => extent.read(window.bytes.clone(), route).await,
        Origin::Unsaved(underlay) => underlay.fetch(window.bytes.clone()).await,
    };
    if Bug::ZerosForLost.is_planted() && matches!(fetched, Err(FetchError::Lost(_))) {
        return Ok(Encoded::verbatim(vec![0; window.bytes.clone().count()].into()));
    }
    fetched
}

async fn fetch_window_into(
    node: &Arc<Node>,
    window: &PartRead<'_>,
    route: &Route<'_>,
    out: &mut [u8],
) -> Result<Option<Encoded>, FetchError> {
    if let Origin::Committed(location) = &window.part.origin
        && !Bug::ZerosForLost.is_planted()
    {
        return fetch_into(node, location, window.bytes.clone(), route, out).await;
    }
    let fetched = Box::pin(fetch_window(node, window, route)).await?;
    fetched.decode(0, out).ok_or_else(FetchError::undecodable)?;
    Ok(Some(fetched))
}

/// Copies a window's selected bytes out of all that was `fetched` for it.
fn scatter(
    plan: &Plan,
    window: &PartRead,
    fetched: Encoded,
    out: &mut [u8],
) -> Result<(), FetchError> {
    if !window.part.strided {
        return fetched.decode(0, out).ok_or_else(FetchError::undecodable);
    }
    let place =
        |offset: u64| (offset.wrapping_add_signed(window.part.shift) - window.bytes.start) as usize;
    let runs = plan.range.selection.runs_of(window.packed.clone());
    fetched
        .gather(runs.map(|run| place(run.start)..place(run.end)), out)
        .ok_or_else(FetchError::undecodable)
}

fn explain(plan: &Plan, window: &PartRead, error: FetchError) -> Error {
    let (array, selection) = (plan.range.array.spec.name.clone(), &plan.range.selection);
    match error {
        FetchError::Lost(lost) => {
            let back = |offset: u64| offset.wrapping_add_signed(-window.part.shift);
            let lost = back(lost.start)..back(lost.end);
            Error::range_lost(
                array,
                if window.part.strided { lost } else { selection.span_of(lost) },
            )
        }
        FetchError::Source(fault) => {
            fault.of_array(array, selection.span_of(window.packed.clone()))
        }
        FetchError::Unavailable(why) => {
            let bytes = selection.span_of(window.packed.clone());
            Error::unavailable(format!("bytes {bytes:?} of array {array:?} cannot be read: {why}"))
        }
    }
}

fn explain_tile(plan: &Plan, window: &TileWindow, error: FetchError) -> Error {
    let array = plan.range.array.spec.name.clone();
    let first_within = |offsets: &Range<u64>| {
        window.wanted.runs().flat_map(Runs::each).find_map(|(offset, packed)| {
            let at = |edge: u64| packed.end.min(packed.start + edge.saturating_sub(offset));
            let part = Some(at(offsets.start)..at(offsets.end)).filter(|part| !part.is_empty());
            part.map(|part| plan.range.selection.span_of(part))
        })
    };
    let first = first_within(&window.bytes).unwrap_or_default();
    match error {
        FetchError::Lost(lost) => Error::range_lost(array, first_within(&lost).unwrap_or(first)),
        FetchError::Source(fault) => fault.of_array(array, first),
        FetchError::Unavailable(why) => {
            Error::unavailable(format!("bytes {first:?} of array {array:?} cannot be read: {why}"))
        }
    }
}
