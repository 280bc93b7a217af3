//! Reads ahead of programs that go through a file in order.
//!
//! The kernel reads only 128 KiB ahead, and only root can raise that. Reads of that size would each wait
//! for the holders, and would not bring their blocks into the node's cache.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use saltpan_client::{BLOCK_BYTES, Result};

use super::file::File;

const CHUNK_BYTES: u64 = 4 * BLOCK_BYTES;
const CHUNKS_AHEAD: u64 = 2;
/// For the whole mount.
const MOST_CHUNKS: usize = 8;

/// None if it cannot be read whole. Each request then gets its own bytes, or its own error.
type Bytes = Arc<OnceLock<Option<Vec<u8>>>>;

struct Chunk {
    file: Weak<File>,
    start: u64,
    asked_bytes: u64,
    /// Only for a chunk that is read ahead.
    bytes: Option<Bytes>,
}

/// The chunks that were last used, the newest first.
#[derive(Default)]
pub(super) struct ReadAhead(Mutex<VecDeque<Chunk>>);

impl ReadAhead {
    /// Gives `take` those of some bytes that the file has.
    pub(super) fn read(
        &self,
        file: &Arc<File>,
        wanted: Range<u64>,
        take: impl FnOnce(Result<&[u8]>),
    ) {
        let start = wanted.start - wanted.start % CHUNK_BYTES;
        let chunk = self.note(file, start, wanted.end - wanted.start);
        let bytes = chunk.as_ref().and_then(|it| fill(it, file, start));
        match bytes
            .and_then(|it| it.get((wanted.start - start) as usize..(wanted.end - start) as usize))
        {
            Some(bytes) => take(Ok(bytes)),
            None => take(file.read(wanted).as_deref().map_err(Clone::clone)),
        }
    }

    pub(super) fn forget(&self, file: &Arc<File>) {
        self.0.lock().retain(|it| it.file.as_ptr() != Arc::as_ptr(file));
    }

    /// Counts a request. Once a quarter of a chunk has been asked for, the next ones are read.
    fn note(&self, file: &Arc<File>, start: u64, len: u64) -> Option<Bytes> {
        let mut chunks = self.0.lock();
        let chunk = move_to_front(&mut chunks, file, start);
        chunk.asked_bytes += len;
        let (bytes, asked_bytes) = (chunk.bytes.clone(), chunk.asked_bytes);
        if asked_bytes >= CHUNK_BYTES {
            chunks.pop_front();
        }
        if (asked_bytes - len..asked_bytes).contains(&(CHUNK_BYTES / 4)) {
            let later = (1..=CHUNKS_AHEAD).map(|nth| start + nth * CHUNK_BYTES);
            for start in later.take_while(|&it| it < file.len()) {
                move_to_front(&mut chunks, file, start).bytes.get_or_insert_with(|| {
                    let bytes = Bytes::default();
                    let (filled, file) = (Arc::clone(&bytes), Arc::clone(file));
                    // Without a thread, its first reader fills it.
                    let _ = std::thread::Builder::new()
                        .spawn(move || fill(&filled, &file, start).is_some());
                    bytes
                });
            }
        }
        bytes
    }
}

fn fill<'a>(bytes: &'a Bytes, file: &File, start: u64) -> Option<&'a [u8]> {
    bytes.get_or_init(|| file.read(start..start + CHUNK_BYTES).ok()).as_deref()
}

fn move_to_front<'a>(
    chunks: &'a mut VecDeque<Chunk>,
    file: &Arc<File>,
    start: u64,
) -> &'a mut Chunk {
    let known =
        chunks.iter().position(|it| (it.file.as_ptr(), it.start) == (Arc::as_ptr(file), start));
    let new = || Chunk { file: Arc::downgrade(file), start, asked_bytes: 0, bytes: None };
    let chunk = known.and_then(|at| chunks.remove(at)).unwrap_or_else(new);
    chunks.truncate(MOST_CHUNKS - 1);
    chunks.push_front(chunk);
    &mut chunks[0]
}
