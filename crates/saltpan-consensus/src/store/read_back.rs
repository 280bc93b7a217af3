//! Reads back what has been written to the log, to see whether another program has written over it.
//!
//! A file's modification time shows that only between the node's own writes, and a busy log has few such
//! gaps. A copy of an older file lacks the newest writes, or the last that was read back, or the first.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_runtime::File;
use xxhash_rust::xxh3::xxh3_64;

use super::{READ_STEP_BYTES, read_twice};

/// Writes that come faster than they can be read back go unread beyond this many.
const MAX_UNREAD: usize = 16 << 10;

/// One finished write.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Written {
    offset: u64,
    len: usize,
    digest: u64,
}

impl Written {
    pub fn of(offset: u64, bytes: &[u8]) -> Self {
        Self { offset, len: bytes.len(), digest: xxh3_64(bytes) }
    }
}

/// The writes of the generation in use.
#[derive(Clone, Default)]
pub(super) struct ReadBack(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    file: usize,
    generation: u64,
    /// The head of its snapshot, and then the last write that has been read back.
    landmarks: [Written; 2],
    unread: VecDeque<Written>,
}

impl ReadBack {
    pub fn switch(&self, file: usize, generation: u64, head: Written) {
        *self.0.lock() = State { file, generation, landmarks: [head; 2], unread: VecDeque::new() };
    }

    /// Writes come in the order of their offsets.
    pub fn note(&self, write: Written) {
        let unread = &mut self.0.lock().unread;
        if unread.len() == MAX_UNREAD {
            unread.pop_front();
        }
        unread.push_back(write);
    }

    /// Whether the file lacks any of the writes since the last call. An idle log is not read.
    pub async fn finds_damage(&self, files: &[Arc<dyn File>; 2]) -> bool {
        let (file, generation, landmarks, unread) = {
            let state = &mut *self.0.lock();
            let Some(&last) = state.unread.back() else { return false };
            let landmarks = state.landmarks;
            state.landmarks[1] = last;
            (
                &*files[state.file],
                state.generation,
                landmarks,
                Vec::from(std::mem::take(&mut state.unread)),
            )
        };
        let step_of = |it: &Written| it.offset / READ_STEP_BYTES as u64;
        for writes in landmarks.chunks(1).chain(unread.chunk_by(|a, b| step_of(a) == step_of(b))) {
            if !has_all(file, writes).await {
                // After a switch, the next snapshot goes to that file.
                return self.0.lock().generation == generation;
            }
        }
        false
    }
}

/// A read that fails, or comes out otherwise each time, shows nothing.
async fn has_all(file: &dyn File, writes: &[Written]) -> bool {
    let (start, last) = (writes[0].offset, writes[writes.len() - 1]);
    let len = (last.offset - start) as usize + last.len;
    let is_whole = |read: &[u8]| {
        let part = |it: &Written| read.get((it.offset - start) as usize..)?.get(..it.len);
        writes.iter().all(|it| part(it).map(xxh3_64) == Some(it.digest))
    };
    match file.read_at(start, len).await {
        Ok(read) if !is_whole(&read) => {
            read_twice(file, start, len).await.ok().is_none_or(|it| is_whole(&it))
        }
        _ => true,
    }
}
