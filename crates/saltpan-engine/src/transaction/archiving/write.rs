//! Writing a part's chunks to a store, and having each read back.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use saltpan_proto::external::{
    Chunk, ChunkFormat, ChunkTable, Codec, Content, Fingerprint, SourceFault, SourceFile, Span,
    StoredChunk,
};
use saltpan_proto::{BLOCK_BYTES, Error, Piece, Result, SeriesId, Source};

use super::{Archiving, Planned, Swap, ZARR};
use crate::external::read_back;
use crate::external::store::checksum;
use crate::node::Node;
use crate::shards::Urgency;
use crate::transaction::Transaction;

const CHUNKS_AT_ONCE: usize = 8;

/// A store's folder.
pub(super) struct Folder {
    pub node: Arc<Node>,
    pub archive: String,
    pub archive_inode: u64,
    pub path: String,
}

impl Folder {
    /// Writes a file that has no codec, and has it read back.
    pub async fn put_checked(&self, name: &str, bytes: Bytes) -> Result<StoredChunk> {
        let file = self.put(name, (checksum(&bytes), bytes.len()), bytes, Vec::new()).await?;
        self.check(file).await
    }

    async fn put(
        &self,
        name: &str,
        (xxh3, decoded_len): ([u64; 2], usize),
        stored: Bytes,
        codecs: Vec<Codec>,
    ) -> Result<StoredChunk> {
        let (path, size) = (format!("{}/{name}", self.path), stored.len() as u64);
        self.node.external.archives()?.put(&self.archive, &path, stored).await?;
        self.node.count("archive_written_bytes", size);
        let file = SourceFile {
            archive: self.archive.clone(),
            path,
            fingerprint: Fingerprint::Checksum { size, xxh3 },
            archive_inode: self.archive_inode,
        };
        Ok(StoredChunk { file, bytes: 0..size, codecs, decoded_bytes: decoded_len as u64 })
    }

    async fn check(&self, file: StoredChunk) -> Result<StoredChunk> {
        read_back(&self.node, file.clone()).await.map_err(|fault| self.not_kept(fault))?;
        Ok(file)
    }

    /// It is no `RangeLost`, since the pool still has the bytes.
    pub fn not_kept(&self, fault: SourceFault) -> Error {
        let (SourceFault::Changed(why) | SourceFault::Lost(why) | SourceFault::Unavailable(why)) =
            fault;
        Error::unavailable(format!(
            "what was written to archive {:?} cannot be read back, so it stays on flash; check that \
             every node sees the same storage there ({why})",
            self.archive
        ))
    }
}

pub(super) async fn write_part(
    store: &Archiving,
    txn: &Transaction,
    range: usize,
    chunks: Range<u64>,
    id: SeriesId,
) -> Result<Swap> {
    let write = |number| write_chunk(store, txn, range, number);
    let written: Vec<_> =
        stream::iter(chunks.clone()).map(write).buffered(CHUNKS_AT_ONCE).try_collect().await?;
    let (files, formats, grid) = (Vec::new(), Vec::new(), &store.arrays[range].grid);
    let mut table =
        ChunkTable { shape: vec![0], item_bytes: 1, files, formats, chunks: Vec::new() };
    let mut pieces = Vec::new();
    for (number, stored) in chunks.zip(written).filter_map(|(number, it)| Some((number, it?))) {
        let (bytes, offset, file) =
            (grid.bytes_of(number), table.shape[0], table.files.len() as u32);
        let content = Content::Stored { file, offset: 0, len: stored.bytes.end, format: 0 };
        table.chunks.push(Chunk { spans: vec![Span(offset, bytes.end - bytes.start, 0)], content });
        table.shape[0] += bytes.end - bytes.start;
        table.formats = vec![ChunkFormat { shape: vec![grid.chunk_bytes], codecs: stored.codecs }];
        table.files.push(stored.file);
        pieces.push(Piece { bytes, source: Source::Series { id, offset } });
    }
    Ok(Swap { table, pieces })
}

/// One that has never been written gets no file, which Zarr too reads as the fill value.
async fn write_chunk(
    store: &Archiving,
    txn: &Transaction,
    range: usize,
    number: u64,
) -> Result<Option<StoredChunk>> {
    let (node, Planned { member, grid, .. }) = (store.node(), &store.arrays[range]);
    let (bytes, room) =
        (grid.bytes_of(number), node.external.encoding.reserve(2 * grid.chunk_bytes).await);
    if txn.plan_within(range, bytes.clone(), 4).await?.is_some_and(|it| it.is_unwritten()) {
        return Ok(None);
    }
    let mut values = vec![0; grid.chunk_bytes as usize];
    let blocks = values[..(bytes.end - bytes.start) as usize].chunks_mut(BLOCK_BYTES as usize);
    for (start, out) in bytes.step_by(BLOCK_BYTES as usize).zip(blocks) {
        let plan = txn.plan(range, start..start + out.len() as u64).await?;
        txn.read(&plan, out, Urgency::Ahead).await?;
    }
    let (sum, item_bytes) =
        ((checksum(&values), values.len()), txn.opened[range].array.spec.item_bytes);
    let (stored, codecs) = node.external.archives()?.encode(values.into(), item_bytes).await?;
    let name = format!("{ZARR}/{}/{}", member.path, grid.key_of(number));
    let file = store.folder.put(&name, sum, stored, codecs).await?;
    drop(room);
    store.folder.check(file).await.map(Some)
}
