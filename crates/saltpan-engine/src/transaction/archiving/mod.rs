//! Sending a transaction's arrays to an archive: an export, a check and a swap.
//!
//! Nothing in the pool changes until the whole store is written and has been read back. From then on each
//! part is swapped by a record of its own, which changes no value. So it may stop at any point. The store
//! is kept while its *writer*, a job that never commits, is open, and after that while anything maps it.

mod heal;
mod swap;
mod write;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_proto::archiving::{Member, Progress};
use saltpan_proto::directory::Command;
use saltpan_proto::external::{ChunkTable, StoredChunk, most_chunk_bytes, private_folder};
use saltpan_proto::{ArrayInfo, Error, Intent, Piece, Result, schema};
use saltpan_runtime::ArchiveRoot;
use serde::{Deserialize, Serialize};

pub(crate) use self::heal::heal_store;
use self::write::Folder;
use super::{OpenRange, Role, Transaction};
use crate::external::store::{ChunkGrid, MOST_PARTS, PART_CHUNKS, RECORDED, StoreName};
use crate::membership::Job;
use crate::node::Node;

const ZARR: &str = "data.zarr";
const MOST_PATH_BYTES: usize = 2048;

/// A store that is being written and swapped in. Each call takes the transaction that opened it.
pub struct Archiving {
    writer: Job,
    name: StoreName,
    folder: Folder,
    url: String,
    /// One for each range.
    arrays: Vec<Planned>,
    state: Mutex<State>,
}

struct Planned {
    member: Member,
    grid: ChunkGrid,
    /// The numbers of its parts in the store.
    parts: Range<u32>,
}

#[derive(Default)]
struct State {
    /// How many parts have been started, and how many are whole. After a failure they never meet.
    started: u32,
    checked: u32,
    /// The root of the Zarr store is written, which comes last.
    is_whole: bool,
    unswapped: VecDeque<Checked>,
}

/// A part whose chunks have been read back.
struct Checked {
    part: u32,
    /// The file that has its [`Swap`]. In memory, those of a large store would take too much.
    file: StoredChunk,
}

/// What it takes to swap one part.
#[derive(Serialize, Deserialize)]
struct Swap {
    table: ChunkTable,
    /// One for each chunk.
    pieces: Vec<Piece>,
}

impl Archiving {
    /// Names a new store for a transaction that reads some arrays whole, in chunks of up to `chunk_bytes`.
    pub async fn open(
        txn: &Transaction,
        archive: String,
        members: Vec<Member>,
        chunk_bytes: u64,
    ) -> Result<Self> {
        let node = &txn.node;
        let arrays = plan(txn, members, chunk_bytes)?;
        let ArchiveRoot { url, archive_inode } =
            node.external.archives()?.prepare(&txn.user, &archive).await?;
        let writer = Job::start_catalog_change(node, &txn.user).await?;
        let parts = arrays.last().map_or(0, |it| it.parts.end).max(1);
        let name =
            StoreName { owner: txn.user.uid, writer: writer.id(), parts, seed: node.host.random() };
        let path = format!("{}/{name}", private_folder(node.control.pool()));
        let url = format!("{}/{path}/{ZARR}", url.trim_end_matches('/'));
        let folder = Folder { node: node.clone(), archive, archive_inode, path };
        // It also shows at once whether this node can write there, and another can read it.
        let names = txn.opened.iter().map(|it| format!("{:?}\n", it.array.spec.name));
        let note = format!("Version {} of:\n{}", txn.version, String::from_iter(names.take(100)));
        folder.put_checked("source.txt", note.into()).await?;
        node.submit(Command::RecordStore { writer: name.writer, seed: name.seed }).await?;
        folder.put_checked(&format!("{RECORDED}/name"), name.to_string().into()).await?;
        Ok(Self { writer, name, folder, url, arrays, state: Mutex::default() })
    }

    /// The answer to the step that opened it.
    pub fn opened(&self) -> Progress {
        let chunk_shapes = self.arrays.iter().map(|it| it.grid.shape.clone()).collect();
        Progress::Opened { url: self.url.clone(), chunk_shapes }
    }

    /// Writes and checks the next part.
    pub async fn write(&self, txn: &Transaction) -> Result<Progress> {
        self.check_writer()?;
        let part = {
            let started = &mut self.state.lock().started;
            if *started == self.part_count() {
                return Ok(Progress::Finished);
            }
            std::mem::replace(started, *started + 1)
        };
        let (range, chunks) = self.chunks_of(part);
        let swap = write::write_part(self, txn, range, chunks, self.name.series(part)).await?;
        let mut checked = None;
        if self.arrays[range].member.is_swapped && !swap.pieces.is_empty() {
            let encoded = schema::encode(&swap);
            let file = self.folder.put_checked(&heal::table_path(part, &encoded), encoded).await?;
            checked = Some(Checked { part, file });
        }
        let state = &mut *self.state.lock();
        state.checked += 1;
        state.unswapped.extend(checked);
        Ok(self.advanced_by(part))
    }

    /// Writes the metadata of a group or an array. The pool never reads it.
    pub async fn describe(&self, path: &str, metadata: String) -> Result<Progress> {
        if self.state.lock().checked < self.part_count() {
            return Err(Error::bad_value("a store is described once all its chunks are written"));
        }
        let file = match path {
            "" => format!("{ZARR}/zarr.json"),
            path => format!("{ZARR}/{}/zarr.json", check_path(path)?),
        };
        self.folder.put_checked(&file, Bytes::from(metadata)).await?;
        self.state.lock().is_whole |= path.is_empty();
        Ok(Progress::Finished)
    }

    /// Swaps the next part.
    pub async fn swap(&self, txn: &Transaction) -> Result<Progress> {
        let next = match &mut *self.state.lock() {
            State { is_whole: true, unswapped, .. } => unswapped.pop_front(),
            _ => return Err(Error::bad_value("a store is swapped in once it is whole")),
        };
        let Some(checked) = next else { return Ok(Progress::Finished) };
        let array = txn.opened[self.chunks_of(checked.part).0].array.id;
        swap::swap_part(self, &checked, array, txn.version).await?;
        Ok(self.advanced_by(checked.part))
    }

    fn part_count(&self) -> u32 {
        self.arrays.last().map_or(0, |it| it.parts.end)
    }

    /// A part's range, and the numbers of its chunks there.
    fn chunks_of(&self, part: u32) -> (usize, Range<u64>) {
        let range = self.arrays.partition_point(|it| it.parts.end <= part);
        let Planned { grid, parts, .. } = &self.arrays[range];
        let first = u64::from(part - parts.start) * PART_CHUNKS;
        (range, first..grid.count().min(first + PART_CHUNKS))
    }

    fn advanced_by(&self, part: u32) -> Progress {
        let (range, chunks) = self.chunks_of(part);
        let [first, last] =
            [chunks.start, chunks.end - 1].map(|it| self.arrays[range].grid.bytes_of(it));
        Progress::Advanced { bytes: last.end - first.start }
    }

    /// Spares work that could not be swapped in. The directory has the last word.
    fn check_writer(&self) -> Result<()> {
        match self.writer.has_lapsed() {
            true => Err(Error::refused("its node has lost its lease; archive it again")),
            false => Ok(()),
        }
    }

    fn node(&self) -> &Arc<Node> {
        &self.folder.node
    }
}

fn plan(txn: &Transaction, members: Vec<Member>, chunk_bytes: u64) -> Result<Vec<Planned>> {
    let is_whole = |it: &OpenRange| {
        matches!(it.intent, Intent::Read(_))
            && it.opened.selection.len() == it.opened.array.spec.bytes()
    };
    let paths = members.iter().map(|it| check_path(&it.path)).collect::<Result<BTreeSet<_>>>()?;
    if txn.role != Role::Alone
        || txn.sees_unsaved_steps()
        || !txn.ranges.iter().all(is_whole)
        || [members.len(), paths.len()] != [txn.ranges.len(); 2]
    {
        return Err(Error::bad_value(
            "to archive takes a transaction outside any batch or step, which reads whole arrays, and \
             a path of its own for each",
        ));
    }
    let (mut arrays, mut first) = (Vec::new(), 0);
    for (member, opened) in members.into_iter().zip(&txn.opened) {
        let ArrayInfo { spec, access, .. } = &opened.array;
        let (name, grid) = (&spec.name, ChunkGrid::new(spec, chunk_bytes));
        let end = u64::from(first) + grid.count().div_ceil(PART_CHUNKS);
        if member.is_swapped && access.owner != txn.user.uid {
            return Err(Error::permission_denied(format!(
                "only its owner may archive array {name:?}"
            )));
        } else if member.is_swapped && spec.scratch {
            return Err(Error::bad_value(format!(
                "{name:?} is a scratch array; copy it to a saved one"
            )));
        } else if grid.chunk_bytes > most_chunk_bytes(txn.node.config.memory_bytes) {
            return Err(Error::bad_value(format!(
                "an element of {name:?} is too large for a chunk"
            )));
        } else if end > MOST_PARTS.into() {
            return Err(Error::bad_value(format!(
                "with {name:?} the store would have over {} chunks; archive fewer arrays at once",
                u64::from(MOST_PARTS) * PART_CHUNKS
            )));
        }
        arrays.push(Planned { member, grid, parts: first..end as u32 });
        first = end as u32;
    }
    Ok(arrays)
}

/// It comes from a program, and must not lead out of the store.
fn check_path(path: &str) -> Result<&str> {
    let is_plain = |part| !matches!(part, "" | "." | "..");
    if path.len() <= MOST_PATH_BYTES && path.split('/').all(is_plain) && !path.contains('\0') {
        return Ok(path);
    }
    Err(Error::bad_value(format!("{path:.100} cannot be a path in a Zarr store")))
}
