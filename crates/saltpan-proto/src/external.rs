//! External extents: bytes of an array that stay in the files of an archive.
//!
//! Such an extent is an ordinary one in another encoding. Its stored bytes, which are protected,
//! repaired and collected like any others, are a [`ChunkTable`]. To decode it is to read the files.

use std::fmt;
use std::ops::{Add, Range};

use serde::{Deserialize, Serialize};

use crate::array::MAX_AXES;
use crate::{Error, NodeId, PoolId, Reason, Result};

/// The most bytes that one table stands for.
pub const MAX_TABLE_SPAN_BYTES: u64 = 1 << 31;
/// The most chunks in one table. A node reads a table whole.
pub const MAX_TABLE_CHUNKS: usize = 16_384;
/// The most that a table may take, as it is stored.
pub const MAX_TABLE_BYTES: u64 = 2 << 20;
/// The most bytes in a [`Sample`].
pub const MAX_SAMPLE_BYTES: usize = 64 << 10;
/// The most paths that one call asks about.
pub const MAX_PATHS_OF_CALL: usize = 256;
/// The most bytes of which one call says, one by one, whether they lie in files.
pub const MAX_MASKED_BYTES: u64 = 2 << 20;
const PRIVATE_PREFIX: &str = ".saltpan-";
const MAX_CODECS: usize = 8;
const MAX_PATH_BYTES: usize = 4096;

/// The largest chunk, stored or decoded, that a node with so much memory reads.
pub fn most_chunk_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 8).min(1 << 30)
}

/// Changes whenever a file's bytes or permissions do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `stat` and of S3")]
pub enum Fingerprint {
    /// That of a file in a folder. The device is left out, since it differs between machines.
    Stat { inode: u64, size: u64, mtime_ns: i64, ctime_ns: i64 },
    /// That of a chunk which the pool has archived: the size of its file, and the XXH3-128 of its decoded
    /// bytes. It may be the only copy, so it outlasts a `chmod` or a move to another disk.
    Checksum { size: u64, xxh3: [u64; 2] },
    /// That of an object on S3. The tag has no quotes.
    ETag { etag: String, size: u64 },
}

impl Fingerprint {
    /// The file's size.
    pub fn size(&self) -> u64 {
        let (Self::Stat { size, .. } | Self::Checksum { size, .. } | Self::ETag { size, .. }) =
            *self;
        size
    }

    fn text_bytes(&self) -> usize {
        if let Self::ETag { etag, .. } = self { etag.len() } else { 0 }
    }
}

/// The folder, at the top of an archive, that has a pool's stores. Only its nodes may enter it.
pub fn private_folder(pool: PoolId) -> String {
    format!("{PRIVATE_PREFIX}{pool}")
}

/// Whether a path leads through the [private folder](private_folder) of any pool.
pub fn is_private(path: &str) -> bool {
    from_private_folder(path).is_some()
}

/// The end of a path, from the [private folder](private_folder) of any pool on.
pub fn from_private_folder(path: &str) -> Option<&str> {
    let is_folder = |part: &str| {
        // A file system may ignore case.
        let part = part.to_ascii_lowercase();
        let id = part.strip_prefix(PRIVATE_PREFIX);
        id.is_some_and(|id| id.len() == 16 && id.bytes().all(|it| it.is_ascii_hexdigit()))
    };
    let starts = [0].into_iter().chain(path.match_indices('/').map(|it| it.0 + 1));
    starts.map(|start| &path[start..]).find(|rest| rest.split('/').next().is_some_and(is_folder))
}

/// A file as it was when it was indexed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceFile {
    /// The name of its archive. A program leaves this to its node.
    #[serde(default)]
    pub archive: String,
    /// From a program, an absolute path with no link in it, or an `s3://` URL. In a stored table, the
    /// rest of that after the archive's folder.
    pub path: String,
    /// From before it was indexed.
    pub fingerprint: Fingerprint,
    /// That of the archive's folder, or a mark of the last mount point between that and the file. It
    /// tells a file that is gone from one that is not mounted. A program leaves this to its node too.
    #[serde(default)]
    pub archive_inode: u64,
}

/// One step from a chunk's stored bytes towards its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    /// Deflate in a zlib stream, as in HDF5.
    Zlib,
    /// Deflate in a gzip stream.
    Gzip,
    /// Zstandard frames.
    Zstd,
    /// A frame of Blosc 1.
    Blosc,
    /// All first bytes of elements of this size, then all second ones, and so on.
    Shuffle(u32),
    /// Words of this size are in the other byte order.
    Swap(u32),
    /// HDF5's checksum follows the bytes.
    Fletcher32,
    /// Zarr's checksum follows the bytes.
    Crc32c,
}

/// What many chunks have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkFormat {
    /// A decoded chunk's lengths. Its elements are in C order.
    pub shape: Vec<u64>,
    /// In the order of decoding.
    pub codecs: Vec<Codec>,
}

/// Where a chunk's values are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Content {
    /// In these bytes of a file. `file` and `format` are places in the table's lists.
    Stored { file: u32, offset: u64, len: u64, format: u32 },
    /// Nowhere: it had not been written when it was indexed, and every element is this one.
    Fill(Vec<u8>),
}

/// Along one axis: the first index in the table's box that a chunk gives, how many it gives, and the
/// index in the chunk of that first one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span(pub u64, pub u64, pub u64);

/// The part of a table's box that one chunk gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// One for each axis.
    pub spans: Vec<Span>,
    /// Its values.
    pub content: Content,
}

/// The chunks that make up a box of elements. The extent's bytes are that box in C order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkTable {
    /// The box's lengths.
    pub shape: Vec<u64>,
    /// The size of an element.
    pub item_bytes: u64,
    /// The files that its chunks name.
    pub files: Vec<SourceFile>,
    /// The formats that its chunks name.
    pub formats: Vec<ChunkFormat>,
    /// Every element is in one of them. So a chunk that an indexer has missed is an error, and no hole.
    pub chunks: Vec<Chunk>,
}

/// Some of a table's bytes as the file's own library reads them. A node that reads others refuses the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// Where they start in the table's box.
    pub offset: u64,
    /// The bytes.
    pub bytes: Vec<u8>,
}

/// All that it takes to read and decode one chunk. Equal ones have equal values, for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredChunk {
    /// Its file.
    pub file: SourceFile,
    /// Its place there.
    pub bytes: Range<u64>,
    /// In the order of decoding.
    pub codecs: Vec<Codec>,
    /// Its size once it is decoded.
    pub decoded_bytes: u64,
}

/// Bytes that lie side by side both in a table's box and in a decoded chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// Where they start in the box,
    pub in_table: u64,
    /// and in the chunk.
    pub in_chunk: u64,
    /// How many they are.
    pub len: u64,
}

/// How much of some range lies in files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    /// All that does.
    pub external_bytes: u64,
    /// What of that needs no file to be read just now.
    pub staged_bytes: u64,
}

impl Add for Staged {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            external_bytes: self.external_bytes + other.external_bytes,
            staged_bytes: self.staged_bytes + other.staged_bytes,
        }
    }
}

/// What rests on some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependent {
    /// One of the arrays that have mapped them, by its last name.
    pub array: String,
    /// Whether the newest version of some array does. If not, only snapshots and readers do.
    pub is_live: bool,
    /// Whether an array under the name that was asked about has mapped them.
    #[serde(default)]
    pub is_of_name: bool,
    /// If a name was asked about, something else that needs them. Readers do not count.
    #[serde(default)]
    pub other: Option<Keeper>,
}

/// An array that rests on some files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Keeper {
    /// The named snapshot in which it does, if it is not the newest version.
    pub snapshot: Option<String>,
    /// Its last name.
    pub array: String,
}

/// Why a chunk cannot be read. Each has a sentence that names the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceFault {
    /// The file is not what was indexed.
    Changed(String),
    /// The file is gone, or the chunk is damaged.
    Lost(String),
    /// The archive does not answer.
    Unavailable(String),
}

impl SourceFault {
    /// That of an archived chunk whose `file` no longer has the bytes that the pool wrote.
    pub fn altered(file: &impl fmt::Debug) -> Self {
        Self::Changed(format!(
            "{file:?} does not have the bytes that the pool archived; restore it from a backup of \
             the archive"
        ))
    }

    /// The same fault, saying where it was met.
    pub fn on_node(mut self, node: NodeId) -> Self {
        let (Self::Changed(why) | Self::Lost(why) | Self::Unavailable(why)) = &mut self;
        why.insert_str(0, &format!("on node {node}, "));
        self
    }

    /// The error for a reader of these `bytes` of an array.
    pub fn of_array(self, array: String, bytes: Range<u64>) -> Error {
        let (Self::Changed(why) | Self::Lost(why) | Self::Unavailable(why)) = &self;
        let message = format!("bytes {bytes:?} of array {array:?} cannot be read: {why}");
        let reason = match self {
            Self::Changed(_) => Reason::SourceChanged,
            Self::Lost(_) => Reason::SourceLost,
            Self::Unavailable(_) => return Error::unavailable(message),
        };
        Error { message, reason: Some(reason), ..Error::range_lost(array, bytes) }
    }
}

impl ChunkTable {
    /// How many bytes it stands for. It must have passed its [check](Self::check).
    pub fn span_bytes(&self) -> u64 {
        self.shape.iter().product::<u64>() * self.item_bytes
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> u64 {
        let each_chunk = size_of::<Chunk>() + 32 + self.shape.len() * size_of::<Span>();
        let text_bytes = |it: &SourceFile| it.path.len() + it.fingerprint.text_bytes();
        let files = self.files.iter().map(|it| size_of::<SourceFile>() + 32 + text_bytes(it));
        (256 + self.chunks.len() * each_chunk + files.sum::<usize>()) as u64
    }

    /// Turns down a table that is out of shape, or has a chunk of over `most_chunk_bytes`. The other
    /// methods assume that it passed.
    pub fn check(&self, most_chunk_bytes: u64) -> Result<()> {
        let size_of = |shape: &[u64]| {
            let bytes = shape.iter().try_fold(self.item_bytes, |all, &it| all.checked_mul(it));
            bytes.filter(|&bytes| bytes > 0 && shape.len() == self.shape.len())
        };
        let is_format = |it: &ChunkFormat| {
            let is_word = |it: &Codec| !matches!(it, Codec::Shuffle(0) | Codec::Swap(0));
            size_of(&it.shape).is_some_and(|bytes| bytes <= most_chunk_bytes)
                && it.codecs.len() <= MAX_CODECS
                && it.codecs.iter().all(is_word)
        };
        let problem = if !(1..=MAX_AXES).contains(&self.shape.len())
            || size_of(&self.shape).is_none_or(|bytes| bytes > MAX_TABLE_SPAN_BYTES)
        {
            "its box is empty or too large"
        } else if self.chunks.len() > MAX_TABLE_CHUNKS
            || self.files.len().max(self.formats.len()) > self.chunks.len()
        {
            "it has too many entries"
        } else if self
            .files
            .iter()
            .any(|it| it.path.len() + it.fingerprint.text_bytes() > MAX_PATH_BYTES)
        {
            "a path is too long"
        } else if !self.formats.iter().all(is_format) {
            "a chunk is too large for this node, or its format is impossible"
        } else if !self.chunks.iter().all(|it| self.is_sound(it, most_chunk_bytes)) {
            "a chunk lies outside its box or its file"
        } else if self.chunks.iter().map(Chunk::elements).sum::<u64>() * self.item_bytes
            != self.span_bytes()
        {
            "its chunks do not make up its box"
        } else {
            return Ok(());
        };
        Err(Error::bad_value(format!("bad table of chunks: {problem}")))
    }

    fn is_sound(&self, chunk: &Chunk, most_chunk_bytes: u64) -> bool {
        let ends_by = |start: u64, len: u64, end: u64| len > 0 && len <= end && start <= end - len;
        let mut in_box = chunk.spans.iter().zip(&self.shape);
        chunk.spans.len() == self.shape.len()
            && in_box.all(|(&Span(start, len, _), &end)| ends_by(start, len, end))
            && match &chunk.content {
                Content::Fill(element) => element.len() as u64 == self.item_bytes,
                &Content::Stored { file, offset, len, format } => {
                    let found =
                        self.files.get(file as usize).zip(self.formats.get(format as usize));
                    found.is_some_and(|(file, format)| {
                        let mut in_chunk = chunk.spans.iter().zip(&format.shape);
                        // Noise grows a little when it is compressed.
                        len <= most_chunk_bytes + most_chunk_bytes / 8
                            && ends_by(offset, len, file.fingerprint.size())
                            && in_chunk.all(|(&Span(_, len, skip), &end)| ends_by(skip, len, end))
                    })
                }
            }
    }

    /// How to read one of its chunks, unless that is in no file.
    pub fn stored(&self, chunk: &Chunk) -> Option<StoredChunk> {
        let Content::Stored { file, offset, len, format } = chunk.content else { return None };
        let ChunkFormat { shape, codecs } = &self.formats[format as usize];
        Some(StoredChunk {
            file: self.files[file as usize].clone(),
            bytes: offset..offset + len,
            codecs: codecs.clone(),
            decoded_bytes: shape.iter().product::<u64>() * self.item_bytes,
        })
    }

    /// Visits the runs that a chunk gives of the `wanted` bytes. They ascend, in the box and in the chunk.
    pub fn runs(&self, chunk: &Chunk, wanted: &Range<u64>, visit: &mut impl FnMut(Run)) {
        let row_bytes = self.shape[1..].iter().product::<u64>() * self.item_bytes;
        let Span(start, len, _) = chunk.spans[0];
        if wanted.end <= start * row_bytes || (start + len) * row_bytes <= wanted.start {
            return;
        }
        let lengths = match chunk.content {
            Content::Stored { format, .. } => &self.formats[format as usize].shape,
            Content::Fill(_) => &self.shape,
        };
        let (mut axes, mut steps) = (Vec::new(), [self.item_bytes; 2]);
        for ((&span, &of_table), &of_chunk) in
            chunk.spans.iter().zip(&self.shape).zip(lengths).rev()
        {
            // An axis that is whole in both is a part of the runs along the one before it.
            let is_whole = axes.is_empty() && [of_table, of_chunk] == [span.1; 2];
            if !is_whole {
                let is_fill = matches!(chunk.content, Content::Fill(_));
                axes.push((Span(span.0, span.1, if is_fill { 0 } else { span.2 }), steps));
            }
            steps = [steps[0] * of_table, steps[1] * of_chunk];
        }
        if axes.is_empty() {
            axes.push((Span(0, 1, 0), steps));
        }
        walk(&axes, [0, 0], wanted, visit);
    }
}

/// `axes` has the innermost first, each with the bytes of a step in the table and in the chunk.
fn walk(axes: &[(Span, [u64; 2])], at: [u64; 2], wanted: &Range<u64>, visit: &mut impl FnMut(Run)) {
    let Some((&(Span(start, len, skip), steps), inner)) = axes.split_last() else { return };
    let place = |index: u64| [at[0] + index * steps[0], at[1] + (index - start + skip) * steps[1]];
    if inner.is_empty() {
        let [first, in_chunk] = place(start);
        let (from, to) = (first.max(wanted.start), wanted.end.min(first + len * steps[0]));
        if from < to {
            visit(Run { in_table: from, in_chunk: in_chunk + (from - first), len: to - from });
        }
        return;
    }
    let first = start.max(wanted.start.saturating_sub(at[0]) / steps[0]);
    let end = (start + len).min(wanted.end.saturating_sub(at[0]).div_ceil(steps[0]));
    (first..end).for_each(|index| walk(inner, place(index), wanted, visit));
}

impl Chunk {
    fn elements(&self) -> u64 {
        self.spans.iter().map(|it| it.1).product()
    }
}
