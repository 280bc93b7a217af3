//! Keeps a range's stores in the order sent, and reads behind the stores that they must see.
//!
//! It works like a ticket lock: each store takes a numbered *turn*, and waits for the one before.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Default)]
pub(super) struct WriteOrder {
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    issued: u64,
    finished: u64,
    /// Who waits for the end of each turn. A hundred stores may be queued, and only the next should wake.
    waiting: BTreeMap<u64, Vec<oneshot::Sender<()>>>,
    /// Turns that were taken and have not done their writing, whether or not they still can.
    unfulfilled: u64,
    /// The last unfinished turn that writes each block; under None, the whole range.
    last: HashMap<Option<u64>, u64>,
}

impl WriteOrder {
    /// The next turn to write some blocks.
    pub fn take(self: &Arc<Self>, blocks: Vec<u64>) -> WriteTurn {
        self.take_for(blocks.into_iter().map(Some).collect())
    }

    /// The next turn to write the whole range.
    pub fn take_all(self: &Arc<Self>) -> WriteTurn {
        self.take_for(vec![None])
    }

    fn take_for(self: &Arc<Self>, blocks: Vec<Option<u64>>) -> WriteTurn {
        let mut queue = self.queue.lock();
        queue.issued += 1;
        queue.unfulfilled += 1;
        let number = queue.issued;
        queue.last.extend(blocks.iter().map(|&block| (block, number)));
        WriteTurn { write_order: self.clone(), blocks, number }
    }

    /// Ready once the turns taken so far have written these blocks.
    pub fn after_writes_to(&self, blocks: &[u64]) -> impl Future<Output = ()> + use<> {
        let mut queue = self.queue.lock();
        let last = blocks
            .iter()
            .copied()
            .map(Some)
            .chain([None])
            .filter_map(|block| queue.last.get(&block))
            .max();
        let last = last.copied().unwrap_or(0);
        queue.after(last)
    }

    /// Ready once all the turns taken so far are over.
    pub fn after_all(&self) -> impl Future<Output = ()> + use<> {
        let queue = &mut *self.queue.lock();
        queue.after(queue.issued)
    }

    /// Whether they are.
    pub fn is_idle(&self) -> bool {
        let queue = self.queue.lock();
        queue.finished >= queue.issued
    }

    /// Whether every store succeeded. One that failed or was cancelled has finished, but not succeeded.
    pub fn all_fulfilled(&self) -> bool {
        self.queue.lock().unfulfilled == 0
    }
}

impl Queue {
    fn after(&mut self, number: u64) -> impl Future<Output = ()> + use<> {
        let ended = (number > self.finished).then(|| {
            let (end, ended) = oneshot::channel();
            let waiting = self.waiting.entry(number).or_default();
            if waiting.len() == waiting.capacity() {
                waiting.retain(|end| !end.is_closed());
            }
            waiting.push(end);
            ended
        });
        OptionFuture::from(ended).map(drop)
    }
}

/// Over when it is dropped. It is dropped before it has come only if its transaction is abandoned.
pub(super) struct WriteTurn {
    write_order: Arc<WriteOrder>,
    blocks: Vec<Option<u64>>,
    number: u64,
}

impl WriteTurn {
    pub async fn come(&self) {
        let earlier = self.write_order.queue.lock().after(self.number - 1);
        earlier.await;
    }

    pub fn fulfil(self) {
        self.write_order.queue.lock().unfulfilled -= 1;
    }
}

impl Drop for WriteTurn {
    fn drop(&mut self) {
        let mut queue = self.write_order.queue.lock();
        for block in &self.blocks {
            if queue.last.get(block) == Some(&self.number) {
                queue.last.remove(block);
            }
        }
        queue.finished = queue.finished.max(self.number);
        let later = queue.waiting.split_off(&(self.number + 1));
        let due = std::mem::replace(&mut queue.waiting, later);
        drop((queue, due));
    }
}
