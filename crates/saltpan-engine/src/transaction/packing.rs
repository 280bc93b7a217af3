//! Packs the small writes of a node's ranks into shared extents.
//!
//! While many of a user's transactions on this node write small ranges of one array, each *holds* its
//! extent in memory instead of sending it. End calls that come together copy theirs into one *pack*,
//! which a job of its own places. Each still commits by its own record, which names its part of the pack.
//!
//! Only end calls join a pack, so a rank that aborts or dies earlier leaves nothing in one. Each keeps
//! its own extent until it has committed, and sends that if anything is wrong with the pack.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_proto::{Opened, TxnId, User};
use saltpan_runtime::{Gathering, Waiter};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::open_extent::{ExtentIds, Hold, OpenExtent};
use super::write_state::WriteState;
use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Compressor, Protection, planned_extent_bytes};

/// A pack waits for the extents that are still held until none has come for this long,
const QUIET: Duration = Duration::from_millis(3);
/// and no longer than this in all.
const MOST_LINGER: Duration = Duration::from_millis(100);
/// An extent that has been held this long gives its room up to its own user's writers too.
const HOLD_DESPITE_OWN_WRITERS: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// What is held is work for the end calls, which have a deadline that stores have not. So a node holds
/// only this fraction of what its end calls can send: about a fifth of a second's worth.
const HELD_DIVISOR: u64 = 16;
const LEAST_HELD_BYTES: u64 = 2 << 20;

/// An extent that waits for a pack, after where its range starts in the array.
type Offer = (u64, Arc<OpenExtent>);

/// The small ranges of one array that one user writes on this node, in one batch or in none.
struct Group {
    node: Arc<Node>,
    user: User,
    protection: Protection,
    compressor: Compressor,
    /// Each range has a reference to the one, and each extent that is held to the other.
    ranges: Arc<()>,
    holds: Arc<()>,
    /// Each with when it was opened. A task watches them while there are any.
    held: Mutex<Vec<(Instant, Weak<OpenExtent>)>>,
    arrived: Gathering<(), Offer, Arc<Job>>,
    arrival: Notify,
}

/// A range's place in its group.
pub(super) struct Member {
    group: Arc<Group>,
    start: u64,
    _counted: Arc<()>,
}

impl Member {
    /// `None` for a range that is large enough to make a stripe by itself.
    pub fn join(
        node: &Arc<Node>,
        (user, batch): (&User, Option<TxnId>),
        Opened { array, selection, .. }: &Opened,
        compressor: &Compressor,
    ) -> Option<Self> {
        if selection.len() >= node.config.least_coded_bytes {
            return None;
        }
        let group = node.pack_groups.get_or_insert((user.uid, array.id, batch), || Group {
            node: node.clone(),
            user: user.clone(),
            protection: Protection::of(array.spec.scratch),
            compressor: compressor.clone(),
            ranges: Arc::default(),
            holds: Arc::default(),
            held: Mutex::default(),
            arrived: Gathering::default(),
            arrival: Notify::new(),
        });
        Some(Self { _counted: group.ranges.clone(), group, start: selection.span().start })
    }

    /// An extent of `bytes` that is held for a pack, if the range has enough peers and the node has room.
    pub fn open_held(
        &self,
        txn: &Arc<WriteState>,
        compressor: Compressor,
        bytes: u64,
    ) -> Option<Arc<OpenExtent>> {
        let Group { node, protection, ranges, holds, held, .. } = &*self.group;
        if Arc::strong_count(ranges) <= node.config.least_packed_ranges
            || node.roster.is_short_of_flash()
            || node.stranded.excess_bytes(txn.payer) > 0
            || txn.failure().is_some()
        {
            return None;
        }
        let most_held_bytes =
            LEAST_HELD_BYTES.max(node.throughput.most_unsent_bytes.get() / HELD_DIVISOR);
        let [room, held_room] =
            node.outbox.try_hold(protection.bytes_in_flight(bytes), most_held_bytes)?;
        let hold = Hold { _room: held_room, _counted: holds.clone() };
        let extent = OpenExtent::held(txn, *protection, compressor, (bytes, room), hold);
        let mut held = held.lock();
        if held.is_empty() {
            node.host.spawn(self.group.clone().seal_when_in_the_way());
        }
        held.push((Instant::now(), Arc::downgrade(&extent)));
        Some(extent)
    }
}

impl Group {
    async fn seal_when_in_the_way(self: Arc<Self>) {
        let outbox = &self.node.outbox;
        loop {
            sleep(LOOK_EVERY).await;
            let is_wanted = outbox.is_wanted_by_others(Payer::of(&self.user));
            let is_contended = outbox.is_contended();
            let mut held = self.held.lock();
            held.retain(|(since, extent)| {
                let Some(extent) = extent.upgrade() else { return false };
                if is_wanted || (is_contended && since.elapsed() > HOLD_DESPITE_OWN_WRITERS) {
                    extent.seal();
                }
                extent.is_filling()
            });
            if held.is_empty() {
                return;
            }
        }
    }

    /// Gives the job of the pack that has taken the extent, once that is on its holders.
    async fn pack(self: &Arc<Self>, start: u64, extent: Arc<OpenExtent>) -> Option<Arc<Job>> {
        let (responder, packed) = oneshot::channel();
        if self.arrived.push((), ((start, extent), responder)) {
            self.node.host.spawn(self.clone().send_packs());
        }
        self.arrival.notify_waiters();
        packed.await.ok()
    }

    async fn send_packs(self: Arc<Self>) {
        loop {
            let give_up = Instant::now() + MOST_LINGER;
            while Arc::strong_count(&self.holds) > 1
                && Instant::now() < give_up
                && timeout(QUIET, self.arrival.notified()).await.is_ok()
            {}
            // The rest is for the index of its frames.
            let most_bytes = planned_extent_bytes(&self.node, self.protection) as usize / 64 * 63;
            match self.arrived.next_group((), most_bytes, |(_, it)| it.bytes_to_pack().len()) {
                Some(members) if members.len() > 1 => drop(self.send_pack(members).await),
                Some(_) => {}
                None => return,
            }
        }
    }

    /// Members that get no answer send their own extents.
    async fn send_pack(&self, mut members: Vec<Waiter<Offer, Arc<Job>>>) -> Option<()> {
        let job = Arc::new(Job::start_pack(&self.node, &self.user)?);
        let state = WriteState::new(self.node.clone(), job.id(), Payer::of(&self.user));
        state.mark_unattended();
        members.retain(|((_, extent), _)| extent.incarnation() == job.id().incarnation);
        members.sort_by_key(|((start, _), _)| *start);
        let contents = Vec::from_iter(members.iter().map(|((_, it), _)| it.bytes_to_pack()));
        let bytes = Some(contents.iter().map(|it| it.len() as u64).sum()).filter(|&it| it > 0)?;
        let (ids, compressor) = (ExtentIds::default(), self.compressor.clone());
        let pack =
            OpenExtent::open(&state, &ids, self.protection, compressor, (bytes, u64::MAX)).await;
        let places = Vec::from_iter(contents.into_iter().map(|bytes| {
            pack.append(&bytes).filter(|taken| taken.end - taken.start == bytes.len() as u64)
        }));
        pack.seal();
        // Each member must learn for itself that the flash is full.
        while timeout(LOOK_EVERY, state.landed()).await.is_err() {
            state.lack_of_room().into_iter().for_each(|error| state.doom(error));
        }
        state.landed().await.ok()?;
        state.mark_proposed();
        self.node.count("packs_placed", 1);
        for (((_, extent), responder), place) in members.into_iter().zip(places) {
            if let Some(place) = place {
                extent.note_packed(pack.clone(), place.start);
                drop(responder.send(job.clone()));
            }
        }
        Some(())
    }
}

/// The extents that an end call has offered for packing. Unless it [commits](Self::note_committed)
/// with them in their packs, those that views keep are sent off after this is dropped.
#[derive(Default)]
pub(super) struct Packed(Vec<(Arc<OpenExtent>, Option<Arc<Job>>)>);

impl Packed {
    /// Packs those of some ranges' extents that are held.
    pub async fn pack(&mut self, extents: Vec<(&Member, Arc<OpenExtent>)>) {
        let offered = Vec::from_iter(extents.into_iter().filter(|(_, it)| it.start_packing()));
        self.0 = offered.iter().map(|(_, extent)| (extent.clone(), None)).collect();
        let jobs = offered.into_iter().map(|(member, it)| member.group.pack(member.start, it));
        let jobs = join_all(Vec::from_iter(jobs)).await;
        self.0.iter_mut().zip(jobs).for_each(|((_, place), job)| *place = job);
        self.0
            .extract_if(.., |(_, job)| job.is_none())
            .for_each(|(extent, _)| extent.send_unpacked());
    }

    /// Sends the extents off by themselves.
    pub fn unpack(&mut self) {
        self.0.drain(..).for_each(|(extent, _)| extent.send_unpacked());
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The directory lists the packs now.
    pub fn note_committed(&mut self) {
        for (extent, job) in self.0.drain(..) {
            extent.keep_only_packed();
            job.inspect(|job| job.mark_committed());
        }
    }
}

impl Drop for Packed {
    fn drop(&mut self) {
        self.0.iter().for_each(|(extent, _)| extent.send_unpacked_if_kept());
    }
}
