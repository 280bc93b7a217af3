//! The account of the unsaved bytes that lie only in this node's memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use saltpan_runtime::{Counter, Host};
use tokio::sync::Notify;
use tokio::time::{Duration, sleep};

/// About what an extent takes besides its bytes.
const OVERHEAD_BYTES: u64 = 512;
/// So many go to flash at once.
const SPILLED_AT_ONCE: usize = 8;
/// After flash has turned some down, or while readers still have their memory.
const SPILL_PAUSE: Duration = Duration::from_millis(10);

/// Moves an extent to flash. False if that has no room.
type Spill = Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

pub(crate) struct Residents {
    state: Mutex<State>,
    is_over: Notify,
    bytes: Counter,
}

#[derive(Default)]
struct State {
    limit_bytes: u64,
    /// By age.
    spills: BTreeMap<u64, Spill>,
    count: u64,
}

/// Counts some bytes until it is dropped.
pub(crate) struct Charge {
    residents: Arc<Residents>,
    number: u64,
    bytes: u64,
}

/// Bytes that are counted for as long as anything refers to them.
struct Charged(Bytes, #[expect(dead_code, reason = "it is only dropped")] Charge);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut state = self.residents.state.lock();
        state.spills.remove(&self.number);
        self.residents.bytes.set(self.residents.bytes.get() - self.bytes);
    }
}

impl Charge {
    /// Ties it to the bytes that it was for, which `spill` can free.
    pub fn attach(self, bytes: Bytes, spill: Spill) -> Bytes {
        self.residents.state.lock().spills.insert(self.number, spill);
        Bytes::from_owner(Charged(bytes, self))
    }
}

impl Residents {
    pub fn new(host: &Host, limit_bytes: u64) -> Arc<Self> {
        let state = State { limit_bytes, ..State::default() }.into();
        Arc::new(Self {
            state,
            is_over: Notify::new(),
            bytes: host.metrics().counter("unsaved_resident_bytes"),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.get()
    }

    pub fn limit_bytes(&self) -> u64 {
        self.state.lock().limit_bytes
    }

    pub fn set_limit(&self, bytes: u64) {
        self.state.lock().limit_bytes = bytes;
        if self.bytes.get() > bytes {
            self.is_over.notify_one();
        }
    }

    /// Nothing is spilled to make room: a sweep that does not fit then keeps a steady part of its
    /// bytes here, and writes the rest to flash once. A little is left free, since the limit wavers.
    pub fn admit(self: &Arc<Self>, len: u64) -> Option<Charge> {
        let (mut state, bytes) = (self.state.lock(), len + OVERHEAD_BYTES);
        (self.bytes.get() + bytes <= state.limit_bytes - state.limit_bytes / 32).then(|| {
            self.bytes.add(bytes);
            state.count += 1;
            Charge { residents: self.clone(), number: state.count, bytes }
        })
    }

    /// Spills the newest first, since the oldest are about to be overwritten.
    pub async fn keep_within_limit(self: Arc<Self>) {
        loop {
            let newest = {
                let state = self.state.lock();
                let spills = state.spills.iter().rev().take(SPILLED_AT_ONCE);
                let spills = spills.map(|(&number, spill)| (number, spill.clone()));
                (self.bytes.get() > state.limit_bytes).then(|| Vec::from_iter(spills))
            };
            let Some(newest) = newest else {
                self.is_over.notified().await;
                continue;
            };
            let spill = |(number, spill): (u64, Spill)| {
                spill().map(move |is_done| is_done.then_some(number))
            };
            let spilled = join_all(Vec::from_iter(newest.into_iter().map(spill))).await;
            spilled
                .iter()
                .flatten()
                .for_each(|number| drop(self.state.lock().spills.remove(number)));
            if spilled.iter().all(Option::is_none) {
                sleep(SPILL_PAUSE).await;
            }
        }
    }
}
