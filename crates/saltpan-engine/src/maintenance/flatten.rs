//! Rewriting tiles as runs, ahead of a write with steps.
//!
//! Each run of `a[:, ::2]` cuts every tile that it crosses, so over a tiled array the map would grow by
//! runs times tiles. Compaction would rewrite those fragments afterwards. Doing it first spares the
//! directory from ever holding them.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use saltpan_proto::directory::{Pin, Rewrite};
use saltpan_proto::{Grid, Opened, Result, Source, Version};

use super::compact::compact;
use crate::node::Node;
use crate::transaction::ArrayMap;

const WINDOW_BYTES: u64 = 4 << 20;
const WINDOWS_AT_ONCE: usize = 3;
/// The number of cuts is estimated from this many runs. Fewer runs than this are left to cut.
const SAMPLED_RUNS: u64 = 16;
/// More cuts than this would take a good part of an end call's time.
const MAX_CUTS: u64 = 256 << 10;
/// Nor may they take much of the directory's memory, at about a kilobyte each.
const DIRECTORY_BYTES_PER_CUT: u64 = 8 << 10;

/// Flattens the windows that a range with steps crosses, if its runs would cut too many tiles.
pub(crate) async fn flatten(node: &Arc<Node>, range: &Opened) -> Result<()> {
    let (Opened { array, selection, .. }, low_watermark) = (range, node.pins.low_watermark());
    let version = low_watermark.version;
    let pinned = node.pins.pin([Pin { array: array.id, version, uid: 0 }], node.config.pid);
    drop(low_watermark);
    let (map, step) = (node.maps.lock().private(array.id), selection.len() / SAMPLED_RUNS);
    let mut cuts = 0;
    for sample in 0..SAMPLED_RUNS {
        let Some(run) = selection.runs_of(sample * step..selection.len()).next() else { continue };
        cuts += tiles_in(&map, version, run, selection.span().end).await?;
    }
    let most_cuts = MAX_CUTS.min(node.config.directory_bytes / DIRECTORY_BYTES_PER_CUT);
    // A vast range may have far more windows to look at than it has cuts to save.
    let cuts = cuts * selection.run_count() / SAMPLED_RUNS;
    if cuts <= most_cuts || selection.len() / WINDOW_BYTES > cuts.min(MAX_CUTS) {
        return Ok(());
    }
    let (mut windows, mut rest) = (Vec::new(), selection.span());
    while let Some((_, run)) = selection.first_run_within(rest.clone()) {
        rest.start = rest.end.min(run.start + WINDOW_BYTES);
        let window = selection.span_of(selection.packed_within(run.start..rest.start));
        // With the gap before the next run, if that is near, or each gap would keep its tiles.
        let is_dense = selection.touches(rest.start..rest.start + WINDOW_BYTES);
        let window = window.start..if is_dense { rest.start } else { window.end };
        if tiles_in(&map, version, window.clone(), rest.end).await? > 0 {
            windows.push(window);
        }
        tokio::task::yield_now().await;
    }
    drop(pinned);
    let rewrite = |window| compact(node, array.id, array.spec.scratch, window, Rewrite::All);
    let mut rewrites = stream::iter(windows).map(rewrite).buffer_unordered(WINDOWS_AT_ONCE);
    let mut result = Ok(());
    while let Some(next) = rewrites.next().await {
        result = result.and(next);
    }
    result
}

/// Whether a range has runs enough for [`flatten`] to be worth a look at the map.
pub(crate) fn has_many_runs(range: &Opened) -> bool {
    let grid = || Grid::of(&range.array.spec);
    range.selection.run_count() >= SAMPLED_RUNS
        && grid().tile_of(&range.selection, Source::Hole).is_none()
}

async fn tiles_in(map: &ArrayMap, version: Version, bytes: Range<u64>, end: u64) -> Result<u64> {
    let page = map.page(version, bytes.start..end, end).await?;
    Ok(page.tiles_in(bytes, None).count() as u64)
}
