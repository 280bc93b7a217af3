//! Reads ahead of programs, and keeps what they are about to read.
//!
//! The kernel reads a `.npy` file only 128 KiB ahead, and a netCDF file not at all. Reads of that size would
//! each wait for the holders, and would not bring their blocks into the node's cache.

use std::collections::VecDeque;
use std::ops::{Deref, Range};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use saltpan_client::{BLOCK_BYTES, Result};

use super::file::File;
use super::windows::{Fetched, WINDOW_BYTES, Windows};

/// What is fetched at a time ahead of a program that goes through a file in order.
const CHUNK_BYTES: u64 = 4 * BLOCK_BYTES;
const CHUNKS_AHEAD: u64 = 2;
/// For the whole mount.
const MOST_CHUNKS: usize = 8;
/// Windows stand in for the page cache, so they get an eighth of the node's memory, within these bounds.
const KEPT_BYTES: (u64, u64) = (16 << 20, 2 << 30);

struct Chunk {
    file: Weak<File>,
    start: u64,
    asked_bytes: u64,
    /// Only if it is fetched as a whole.
    fetched: Option<Fetched>,
}

/// The answer to a request.
pub(super) struct Bytes(Arc<Vec<u8>>, Range<usize>);

impl Deref for Bytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0[self.1.clone()]
    }
}

pub(super) struct ReadAhead {
    /// Those that were last used, the newest first.
    chunks: Mutex<VecDeque<Chunk>>,
    windows: Mutex<Windows>,
}

impl ReadAhead {
    pub(super) fn new(node_bytes: u64) -> Self {
        let kept_bytes = (node_bytes / 8).clamp(KEPT_BYTES.0, KEPT_BYTES.1);
        Self { chunks: Mutex::default(), windows: Mutex::new(Windows::new(kept_bytes)) }
    }

    /// Those of some bytes that the file has.
    pub(super) fn read(&self, file: &Arc<File>, wanted: Range<u64>) -> Result<Bytes> {
        let wanted = wanted.start.min(file.len())..wanted.end.min(file.len());
        let (chunk, window) = (around(&wanted, CHUNK_BYTES), around(&wanted, WINDOW_BYTES));
        let is_in = |span: &Range<u64>| !wanted.is_empty() && wanted.end <= span.end;
        let take = |fetched: Fetched, span: &Range<u64>| {
            let within = (wanted.start - span.start) as usize..(wanted.end - span.start) as usize;
            Some(Bytes(fetch(&fetched, file, span.clone())?, within))
        };
        let ahead = self.note(file, chunk.start, wanted.end - wanted.start);
        let kept = ahead.filter(|_| is_in(&chunk)).and_then(|it| take(it, &chunk)).or_else(|| {
            let is_small = is_in(&window) && wanted != window;
            let (fetched, span) = is_small.then(|| self.windows.lock().having(file, &wanted))?;
            take(fetched, &span)
        });
        if let Some(bytes) = kept {
            return Ok(bytes);
        }
        let bytes = file.read(wanted)?;
        let all = 0..bytes.len();
        Ok(Bytes(bytes.into(), all))
    }

    /// Drops what is kept of files that are gone.
    pub(super) fn prune(&self) {
        self.chunks.lock().retain(|it| it.file.strong_count() > 0);
        self.windows.lock().prune();
    }

    /// Counts a request. Once a quarter of a chunk has been asked for, the next ones are read.
    fn note(&self, file: &Arc<File>, start: u64, len: u64) -> Option<Fetched> {
        let mut chunks = self.chunks.lock();
        let chunk = move_to_front(&mut chunks, file, start);
        chunk.asked_bytes += len;
        let (fetched, asked_bytes) = (chunk.fetched.clone(), chunk.asked_bytes);
        if asked_bytes >= CHUNK_BYTES {
            chunks.pop_front();
        }
        if (asked_bytes - len..asked_bytes).contains(&(CHUNK_BYTES / 4)) {
            let later = (1..=CHUNKS_AHEAD).map(|nth| start + nth * CHUNK_BYTES);
            for start in later.take_while(|&it| it < file.len()) {
                let chunk = move_to_front(&mut chunks, file, start);
                chunk.fetched.get_or_insert_with(|| fetch_behind(file, start..start + CHUNK_BYTES));
            }
        }
        fetched
    }
}

/// The span of this size in which some bytes start.
fn around(bytes: &Range<u64>, span_bytes: u64) -> Range<u64> {
    let start = bytes.start - bytes.start % span_bytes;
    start..start + span_bytes
}

fn fetch(fetched: &Fetched, file: &File, bytes: Range<u64>) -> Option<Arc<Vec<u8>>> {
    fetched.get_or_init(|| file.read(bytes).ok().map(Arc::new)).clone()
}

fn fetch_behind(file: &Arc<File>, bytes: Range<u64>) -> Fetched {
    let fetched = Fetched::default();
    let (filled, file) = (Arc::clone(&fetched), Arc::clone(file));
    // Without a thread, its first reader fetches it.
    let _ = std::thread::Builder::new().spawn(move || drop(fetch(&filled, &file, bytes)));
    fetched
}

fn move_to_front<'a>(
    spans: &'a mut VecDeque<Chunk>,
    file: &Arc<File>,
    start: u64,
) -> &'a mut Chunk {
    let known =
        spans.iter().position(|it| (it.file.as_ptr(), it.start) == (Arc::as_ptr(file), start));
    let new = || Chunk { file: Arc::downgrade(file), start, asked_bytes: 0, fetched: None };
    let span = known.and_then(|at| spans.remove(at)).unwrap_or_else(new);
    spans.truncate(MOST_CHUNKS - 1);
    spans.push_front(span);
    &mut spans[0]
}
