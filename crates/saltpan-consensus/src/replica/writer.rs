//! Group commit: one write and one sync at a time, each taking all that came during the last.
//! The replica goes on meanwhile, so the leader sends entries while it syncs them.

use std::future::poll_fn;
use std::io;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use raft::prelude::Entry;
use saltpan_runtime::Tampering;

use super::log::{MemoryLog, size_in_memory};
use super::peers::Parcel;
use crate::store::{Batch, Cursor, Image, Marks, Store};

/// After an image could not be written, this many ticks pass before another is tried.
const IMAGE_RETRY_TICKS: u32 = 20;
/// Twice what a leader keeps in flight. It sends more at each heartbeat, even to flash that hangs.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// A short log of costly entries is slow to replay too, so it is also a reason for an image.
const MAX_REPLAY_TIME: Duration = Duration::from_secs(3);

/// What is waiting for a write.
#[derive(Default)]
pub(super) struct Waiting {
    /// The number of Raft's last `Ready`.
    pub ready: u64,
    /// Messages that promise something about flash.
    pub parcels: Vec<Parcel>,
}

/// What flash is known to hold.
#[derive(Clone, Copy, Default)]
pub(super) struct Durable {
    pub term: u64,
    pub commit: u64,
}

struct Write {
    future: BoxFuture<'static, io::Result<()>>,
    waiting: Waiting,
    durable: Durable,
}

/// The file that the log is not in, where the next image goes.
enum Spare {
    Idle,
    /// An image at this index is being written.
    Filling(u64, BoxFuture<'static, io::Result<Cursor>>),
    Filled(u64, Cursor),
}

pub(super) struct Writer {
    store: Store,
    tampering: BoxFuture<'static, Tampering>,
    /// Another program has written to the files, so the log must be written anew from memory.
    is_tainted: bool,
    write: Option<Write>,
    spare: Spare,
    /// The image that goes to the spare file next.
    next_image: Option<Image>,
    /// The leader's image replaces the whole log: until it is written, entries have nowhere to go.
    installing: bool,
    first_unwritten: Option<u64>,
    /// The entries that wait for the next write.
    backlog_bytes: usize,
    must_write: bool,
    image_retry_ticks: u32,
    /// How long the slow entries since the last image took to apply.
    replay_time: Duration,
    pub waiting: Waiting,
    pub durable: Durable,
}

impl Writer {
    pub fn new(store: Store, durable: Durable) -> Self {
        Self {
            tampering: store.watch(),
            is_tainted: false,
            store,
            write: None,
            spare: Spare::Idle,
            next_image: None,
            installing: false,
            first_unwritten: None,
            backlog_bytes: 0,
            must_write: false,
            image_retry_ticks: 0,
            replay_time: Duration::ZERO,
            waiting: Waiting::default(),
            durable,
        }
    }

    /// Whether all that must be on flash is.
    pub fn is_idle(&self) -> bool {
        self.write.is_none() && !self.must_write
    }

    pub fn tick(&mut self) {
        self.image_retry_ticks = self.image_retry_ticks.saturating_sub(1);
    }

    pub fn write_marks(&mut self) {
        self.must_write = true;
    }

    pub fn write_entries(&mut self, entries: &[Entry]) {
        let indexes = entries.first().map(|first| first.index).into_iter();
        self.first_unwritten = indexes.chain(self.first_unwritten).min();
        self.backlog_bytes += entries.iter().map(size_in_memory).sum::<usize>();
        self.must_write = true;
    }

    /// Whether flash has fallen so far behind that no more entries should be taken.
    pub fn is_swamped(&self) -> bool {
        self.backlog_bytes >= MAX_BACKLOG_BYTES
    }

    /// Whether the log should start again from a newer image.
    pub fn wants_image(&self) -> bool {
        let is_free = self.next_image.is_none() && matches!(self.spare, Spare::Idle);
        is_free
            && self.image_retry_ticks == 0
            && (self.is_tainted || self.store.wants_image() || self.replay_time > MAX_REPLAY_TIME)
    }

    /// Notes that an entry took this long to apply, as it will again at each restart.
    pub fn note_slow_entry(&mut self, took: Duration) {
        self.replay_time += took;
    }

    /// Takes this replica's own image. Writes go on while it is stored.
    pub fn move_to(&mut self, image: Image) {
        (self.next_image, self.replay_time) = (Some(image), Duration::ZERO);
    }

    /// Takes the leader's image.
    pub fn install(&mut self, image: Image) {
        (self.next_image, self.installing, self.must_write) = (Some(image), true, true);
    }

    /// Entries after this one must stay in memory, to follow an image into its file.
    pub fn needs_entries_after(&self) -> u64 {
        match (&self.next_image, &self.spare) {
            (Some(image), _) => image.position.index,
            (None, Spare::Filling(index, _) | Spare::Filled(index, _)) => *index,
            (None, Spare::Idle) => u64::MAX,
        }
    }

    /// Starts what can be started.
    pub fn start(&mut self, log: &MemoryLog, marks: Marks) {
        if self.write.is_some() {
            return;
        }
        self.spare = match (std::mem::replace(&mut self.spare, Spare::Idle), self.next_image.take())
        {
            (filling @ Spare::Filling(..), next_image) => {
                self.next_image = next_image;
                filling
            }
            (_, Some(image)) => {
                self.is_tainted = false;
                Spare::Filling(image.position.index, self.store.prepare(image))
            }
            (Spare::Filled(index, cursor), None) => {
                self.store.switch(cursor);
                (self.first_unwritten, self.must_write) = (Some(index + 1), true);
                self.installing = false;
                Spare::Idle
            }
            (Spare::Idle, None) => Spare::Idle,
        };
        if self.must_write && !self.installing {
            let entries = self.first_unwritten.take().map(|first| log.entries_from(first));
            self.write = Some(Write {
                future: self.store.append(&Batch::new(marks, entries.into_iter().flatten())),
                waiting: std::mem::take(&mut self.waiting),
                durable: Durable { term: marks.term, commit: marks.commit },
            });
            (self.must_write, self.backlog_bytes) = (false, 0);
        }
    }

    /// Waits for a write or an image to end, and returns what waited for it. Safe to cancel.
    pub async fn progress(&mut self) -> io::Result<Waiting> {
        poll_fn(|context| {
            if let Poll::Ready(tampering) = self.tampering.poll_unpin(context) {
                return Poll::Ready(self.handle_tampering(tampering));
            }
            if let Spare::Filling(index, future) = &mut self.spare
                && let Poll::Ready(result) = future.poll_unpin(context)
            {
                let index = *index;
                return Poll::Ready(self.filled(index, result).map(|()| Waiting::default()));
            }
            let Some(write) = &mut self.write else { return Poll::Pending };
            let result = std::task::ready!(write.future.poll_unpin(context));
            let (waiting, durable) = (std::mem::take(&mut write.waiting), write.durable);
            self.write = None;
            Poll::Ready(result.map(|()| {
                self.durable = durable;
                waiting
            }))
        })
        .await
    }

    /// Waits until nothing more can land in the files.
    pub async fn close(self) -> Store {
        if let Some(write) = self.write {
            let _ = write.future.await;
        }
        if let Spare::Filling(_, future) = self.spare {
            let _ = future.await;
        }
        self.store
    }

    fn handle_tampering(&mut self, tampering: Tampering) -> io::Result<Waiting> {
        self.tampering = self.store.watch();
        if tampering.is_loss() {
            return Err(io::Error::other(format!("a file of its log was {tampering}")));
        }
        tracing::warn!("a file of the directory's log was {tampering}; writing the log anew");
        self.is_tainted = true;
        Ok(Waiting::default())
    }

    fn filled(&mut self, index: u64, result: io::Result<Cursor>) -> io::Result<()> {
        self.spare = Spare::Idle;
        match result {
            Ok(cursor) => self.spare = Spare::Filled(index, cursor),
            Err(error) if self.installing => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "cannot write an image of the directory; its log grows");
                self.image_retry_ticks = IMAGE_RETRY_TICKS;
            }
        }
        Ok(())
    }
}
