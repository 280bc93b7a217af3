//! The incarnation that this node believes it is in. Nothing is safe because of that belief: the directory
//! checks the incarnation named in every commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use saltpan_proto::directory::{FlashNeed, LockOwner, ProgramNeeds};
use saltpan_proto::{Incarnation, TxnId};
use tokio::sync::{Notify, watch};

const HURRY_FOR: Duration = Duration::from_millis(500);
const SHORT_OF_FLASH_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Claims {
    under_way: AtomicU32,
    has_ended_one: AtomicBool,
}

impl Claims {
    /// Keep the result until the claim is granted or refused.
    pub fn start(&self) -> impl Drop {
        struct Claim<'a>(&'a Claims);
        impl Drop for Claim<'_> {
            fn drop(&mut self) {
                self.0.has_ended_one.store(true, Ordering::SeqCst);
                self.0.under_way.fetch_sub(1, Ordering::SeqCst);
            }
        }
        self.under_way.fetch_add(1, Ordering::SeqCst);
        Claim(self)
    }

    /// Whether any has been under way since the last call.
    pub fn poll_active(&self) -> bool {
        self.under_way.load(Ordering::SeqCst) > 0
            || self.has_ended_one.swap(false, Ordering::SeqCst)
    }
}

#[derive(Default)]
pub(crate) struct Lease {
    /// Set once the node has reported what it holds, and cleared when it learns that its incarnation ended.
    incarnation: watch::Sender<Option<Incarnation>>,
    /// When that incarnation entered service.
    pub in_service_since: parking_lot::Mutex<Duration>,
    /// Its peers cannot open connections to it, so it wants no lease.
    pub is_undiallable: AtomicBool,
    /// As the leader last said.
    pub is_full_speed: AtomicBool,
    /// How many jobs that could commit are open.
    pub open_writers: AtomicU32,
    /// As of the last answer to a heartbeat.
    pub spare_directory_bytes: AtomicU64,
    /// The latest version at which a leader has found that this node had its lease.
    pub held_at: AtomicU64,
    /// By user, how many batches in a row have waited for repacking in vain, and when the last did.
    pub vain_waits: parking_lot::Mutex<BTreeMap<u32, (u32, tokio::time::Instant)>>,
    /// The write transactions whose shards a view may still read. Ids sort by incarnation.
    pub writers: parking_lot::Mutex<BTreeSet<TxnId>>,
    /// The batches of earlier processes that this one has taken over.
    pub adopted_batches: parking_lot::Mutex<BTreeSet<TxnId>>,
    /// The openers of those, each with the name under which the directory has its batch's locks.
    pub former_names: parking_lot::Mutex<BTreeMap<LockOwner, LockOwner>>,
    /// An earlier process left no handover, and its programs have not had time to return.
    pub awaits_programs: AtomicBool,
    /// Programs' calls for something that an earlier process had.
    pub claims: Claims,
    /// This process has left the next one views of shards on other nodes that were not committed.
    pub has_handed_over_writes: AtomicBool,
    /// The threads whose last locks are being freed in the background, once for each job.
    pub releasing: watch::Sender<Vec<LockOwner>>,
    /// The jobs that may hold locks and whose end calls have come, each after its thread.
    pub ending: parking_lot::Mutex<BTreeSet<(LockOwner, u64)>>,
    /// There is news for the leader.
    pub news: Notify,
    /// A begin is waiting for its pins to be reported.
    pub new_pins: Notify,
    /// The transactions that have lately found no room, each with until when that counts.
    flash_needs: parking_lot::Mutex<BTreeMap<TxnId, (Duration, FlashNeed)>>,
    /// See [`ProgramNeeds::unsent_entries`].
    unsent_entries: parking_lot::Mutex<BTreeMap<TxnId, u64>>,
    /// Until when heartbeats come quickly, whatever the leader says.
    hurry_until: parking_lot::Mutex<Duration>,
}

impl Lease {
    pub fn incarnation(&self) -> Option<Incarnation> {
        *self.incarnation.borrow()
    }

    /// The name under which a thread asks for locks. A cycle is found only if it has but one.
    pub fn name_of(&self, owner: LockOwner) -> LockOwner {
        self.former_names.lock().get(&owner).copied().unwrap_or(owner)
    }

    pub fn set_incarnation(&self, incarnation: Option<Incarnation>) {
        self.incarnation.send_replace(incarnation);
    }

    /// Notes that a large write has begun. Its writer has probably just left an old version to
    /// collect, which takes three heartbeats from every node; a quick writer must not outrun that.
    /// A long write does not keep this up, since every node's haste costs the leader's machine.
    pub fn expect_garbage(&self, now: Duration) {
        let until = std::mem::replace(&mut *self.hurry_until.lock(), now + HURRY_FOR);
        if now >= until {
            self.news.notify_one();
        }
    }

    pub fn expects_garbage(&self, now: Duration) -> bool {
        now < *self.hurry_until.lock()
    }

    /// What each open writer could add to the directory, if those of all nodes did at once.
    pub fn directory_bytes_per_writer(&self) -> u64 {
        let writers = self.open_writers.load(Ordering::Relaxed).max(1);
        self.spare_directory_bytes.load(Ordering::Relaxed) / u64::from(writers)
    }

    /// Notes what a commit has yet to send after the record that waits, so that the leader gives nothing
    /// up for one that cannot fit.
    pub fn note_unsent(&self, txn: TxnId, entries: u64) {
        self.unsent_entries.lock().insert(txn, entries);
    }

    pub fn program_needs(&self, are_reading: bool) -> ProgramNeeds {
        let mut unsent = self.unsent_entries.lock();
        unsent.retain(|txn, entries| *entries > 0 && self.writers.lock().contains(txn));
        ProgramNeeds {
            unsent_entries: Vec::from_iter(unsent.clone()),
            are_reading,
            have_uncommitted_writes: self.has_handed_over_writes.load(Ordering::SeqCst),
            are_awaited: self.awaits_programs.load(Ordering::SeqCst),
            adopted_batches: self.adopted_batches.lock().iter().copied().collect(),
        }
    }

    pub fn has_writers_before(&self, incarnation: Incarnation) -> bool {
        self.writers.lock().first().is_some_and(|txn| txn.incarnation < incarnation)
    }

    /// Notes that a write finds no room, so that the leader frees what it keeps for silent nodes.
    pub fn note_short_of_flash(&self, now: Duration, txn: TxnId, need: FlashNeed) {
        if self.flash_needs.lock().insert(txn, (now + SHORT_OF_FLASH_FOR, need)).is_none() {
            self.news.notify_one();
        }
    }

    pub fn flash_need(&self, now: Duration) -> Option<FlashNeed> {
        let mut needs = self.flash_needs.lock();
        needs.retain(|_, &mut (until, _)| now < until);
        needs.values().map(|&(_, need)| need).reduce(|a, b| FlashNeed {
            shard_bytes: a.shard_bytes.min(b.shard_bytes),
            total_bytes: a.total_bytes.min(b.total_bytes),
        })
    }

    /// Waits until the node is in service.
    pub async fn ready(&self) -> Incarnation {
        let mut incarnation = self.incarnation.subscribe();
        let current =
            incarnation.wait_for(Option::is_some).await.ok().and_then(|incarnation| *incarnation);
        current.expect("the sender outlives this call")
    }
}
