//! From some bytes of an external extent to the parts of chunks that have them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use saltpan_proto::external::{
    Chunk, ChunkTable, Content, Run, Sample, SourceFault, SourceFile, Staged, StoredChunk,
};
use saltpan_proto::{BLOCK_BYTES, Error, Fill, Reason, Result};
use saltpan_runtime::Buffer;

use super::damage;
use super::staging::{self, PIECE_BYTES, Purpose};
use super::tables::table_of;
use crate::calls::KEEP_TRYING_FOR;
use crate::node::Node;
use crate::shards::{Encoded, FetchError, Location};

const WINDOWS_AT_ONCE: usize = 32;
/// For each node that `stage` keeps busy.
const CHUNKS_AT_ONCE: usize = 4;

/// Some bytes of a decoded chunk, for one request.
struct Window {
    /// The chunk's place in its table.
    chunk: usize,
    in_chunk: Range<u64>,
    /// From the first of them that is wanted to the last, in the table's box.
    in_table: Range<u64>,
}

/// The `bytes` of an external extent. The future is boxed, since every fetch would contain it.
pub(crate) fn read<'a>(
    patience: Duration,
    node: &'a Arc<Node>,
    location: &'a Arc<Location>,
    bytes: Range<u64>,
) -> BoxFuture<'a, Result<Encoded, FetchError>> {
    Box::pin(async move {
        let table = table_of(patience, node, location, &bytes).await?;
        let part = |chunk, bytes| staging::read(node, chunk, bytes).boxed();
        let read = assemble(&table, &bytes, windows(&table, &bytes), part).await;
        let read = read.inspect_err(|fault| damage::suspect(node, location, bytes.clone(), fault));
        read.map(Encoded::verbatim).map_err(FetchError::Source)
    })
}

/// As [`read`], for a caller that wants only some `runs` of the bytes. It reads no chunk that gives none of
/// those, so a bad one does not fail its neighbours. What lies between the runs is undefined.
pub(crate) async fn read_runs(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    runs: impl Iterator<Item = Range<u64>>,
) -> Result<Encoded, FetchError> {
    let place =
        |run: Range<u64>| (run.start - bytes.start) as usize..(run.end - bytes.start) as usize;
    let mut is_wanted = vec![false; (bytes.end - bytes.start) as usize];
    runs.for_each(|run| is_wanted[place(run)].fill(true));
    let table = table_of(KEEP_TRYING_FOR, node, location, &bytes).await?;
    let mut needed = windows(&table, &bytes);
    needed.retain(|window| {
        let mut is_needed = false;
        table.runs(&table.chunks[window.chunk], &window.in_table, &mut |it| {
            is_needed |= is_wanted[place(it.in_table..it.in_table + it.len)].contains(&true);
        });
        is_needed
    });
    drop(is_wanted);
    let part = |chunk, bytes| staging::read(node, chunk, bytes).boxed();
    let read = assemble(&table, &bytes, needed, part).await;
    read.map(Encoded::verbatim).map_err(FetchError::Source)
}

/// Has the chunks of these `bytes` of an extent decoded and kept on flash.
pub(crate) async fn stage(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    purpose: Purpose,
) -> Result<Staged, FetchError> {
    let (table, bytes) = (&*table_of(KEEP_TRYING_FOR, node, location, &bytes).await?, &bytes);
    let stage = |number: usize| async move {
        let (chunk, mut len) = (&table.chunks[number], 0);
        table.runs(chunk, bytes, &mut |run| len += run.len);
        let is_kept = match table.stored(chunk).filter(|_| len > 0) {
            Some(stored) => {
                let kept = staging::keep(node, stored, purpose).await;
                kept.inspect_err(|fault| damage::suspect(node, location, bytes.clone(), fault))
                    .map_err(FetchError::Source)?
            }
            None => true,
        };
        Ok(Staged { external_bytes: len, staged_bytes: if is_kept { len } else { 0 } })
    };
    let at_once = CHUNKS_AT_ONCE * node.roster.membership().members.len().max(1);
    let each = stream::iter(0..table.chunks.len()).map(stage).buffer_unordered(at_once);
    each.try_fold(Staged::default(), |all, it| async move { Ok(all + it) }).await
}

/// How many of these `bytes` of an extent lie in some files or folders, each given by archive and path.
pub(crate) async fn bytes_under(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    places: &BTreeSet<(String, String)>,
) -> Result<u64, FetchError> {
    let table = table_of(KEEP_TRYING_FOR, node, location, &bytes).await?;
    let is_under = Vec::from_iter(table.files.iter().map(|it| is_under(it, places)));
    let mut len = 0;
    for chunk in &table.chunks {
        if matches!(chunk.content, Content::Stored { file, .. } if is_under[file as usize]) {
            table.runs(chunk, &bytes, &mut |run| len += run.len);
        }
    }
    Ok(len)
}

/// Whether a file is one of some `places`, or lies in one.
pub(super) fn is_under(file: &SourceFile, places: &BTreeSet<(String, String)>) -> bool {
    let SourceFile { archive, path, .. } = file;
    let mut ends = path.match_indices('/').map(|it| it.0).chain([0, path.len()]);
    ends.any(|end| places.contains(&(archive.clone(), path[..end].into())))
}

/// Checks that this node reads a new table's files as their own library does. Nothing is cached, so a
/// first read finds a file as it is then.
pub(crate) async fn check_sample(node: &Node, table: &ChunkTable, sample: &Sample) -> Result<()> {
    let bytes = sample.offset..sample.offset + sample.bytes.len() as u64;
    let part = |chunk, Range { start, end }| {
        async move {
            let (decoded, _room) = staging::decode(node, &chunk).await?;
            Ok(Bytes::copy_from_slice(&decoded[start as usize..end as usize]))
        }
        .boxed()
    };
    match assemble(table, &bytes, windows(table, &bytes), part).await {
        Ok(read) if read == sample.bytes => Ok(()),
        Ok(_) => {
            Err(Reason::NotInPlace.error("the node reads other values than the file's library"))
        }
        Err(SourceFault::Lost(why)) => Err(Reason::NotInPlace.error(why)),
        Err(SourceFault::Changed(why)) => Err(Error::bad_value(why)),
        Err(SourceFault::Unavailable(why)) => Err(Error::unavailable(why)),
    }
}

/// Puts the `wanted` bytes of a table together, from what `part` gives for each of their `windows`.
async fn assemble<'a>(
    table: &ChunkTable,
    wanted: &Range<u64>,
    windows: Vec<Window>,
    part: impl Fn(StoredChunk, Range<u64>) -> BoxFuture<'a, Result<Bytes, SourceFault>>,
) -> Result<Bytes, SourceFault> {
    let len = wanted.end - wanted.start;
    let fetch = |window: &Window| {
        let chunk = table.stored(&table.chunks[window.chunk]).expect("a fill has no window");
        part(chunk, window.in_chunk.clone())
    };
    if let [only] = &windows[..]
        && only.in_table == *wanted
        && is_one_run(table, &table.chunks[only.chunk], wanted)
    {
        return fetch(only).await;
    }
    // A user's table may give some bytes twice and others never, and a new buffer is not blank.
    let mut out = Buffer::new(len as usize);
    out.fill(0);
    let place = |run: Run| {
        let start = (run.in_table - wanted.start) as usize;
        start..start + run.len as usize
    };
    for chunk in &table.chunks {
        if let Content::Fill(element) = &chunk.content {
            let fill = Fill::from(element.clone());
            let mut paint =
                |it: Run| fill.paint(table.item_bytes, it.in_table, &mut out[place(it)]);
            table.runs(chunk, wanted, &mut paint);
        }
    }
    let numbered = |number: usize| fetch(&windows[number]).map(move |it| (number, it));
    let mut fetches =
        stream::iter(0..windows.len()).map(numbered).buffer_unordered(WINDOWS_AT_ONCE);
    while let Some((number, fetched)) = fetches.next().await {
        let (Window { chunk, in_chunk, in_table }, fetched) = (&windows[number], fetched?);
        table.runs(&table.chunks[*chunk], in_table, &mut |run| {
            let from = &fetched[(run.in_chunk - in_chunk.start) as usize..];
            out[place(run)].copy_from_slice(&from[..run.len as usize]);
        });
    }
    Ok(out.freeze())
}

fn is_one_run(table: &ChunkTable, chunk: &Chunk, wanted: &Range<u64>) -> bool {
    let mut count = 0;
    table.runs(chunk, wanted, &mut |_| count += 1);
    count == 1
}

/// What a chunk gives of some bytes in C order is nearly one run of its own. So a window has little that
/// is not wanted, whatever the chunks' shape. None is longer than a block, or lies in two pieces.
fn windows(table: &ChunkTable, wanted: &Range<u64>) -> Vec<Window> {
    let mut windows = Vec::<Window>::new();
    let end_from =
        |start: u64| (start + BLOCK_BYTES).min((start + 1).next_multiple_of(PIECE_BYTES));
    let is_stored = |(_, it): &(usize, &Chunk)| matches!(it.content, Content::Stored { .. });
    for (number, chunk) in table.chunks.iter().enumerate().filter(is_stored) {
        table.runs(chunk, wanted, &mut |Run { mut in_table, mut in_chunk, mut len }| {
            while len > 0 {
                let has_room =
                    |it: &Window| it.chunk == number && in_chunk < end_from(it.in_chunk.start);
                if !windows.last().is_some_and(has_room) {
                    let (in_chunk, in_table) = (in_chunk..in_chunk, in_table..in_table);
                    windows.push(Window { chunk: number, in_chunk, in_table });
                }
                let window = windows.last_mut().expect("there is one by now");
                let taken = len.min(end_from(window.in_chunk.start) - in_chunk);
                (in_table, in_chunk, len) = (in_table + taken, in_chunk + taken, len - taken);
                (window.in_table.end, window.in_chunk.end) = (in_table, in_chunk);
            }
        });
    }
    windows
}
