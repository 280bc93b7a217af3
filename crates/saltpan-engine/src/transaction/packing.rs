//! Packs the writes of a node's ranks into shared extents.
//!
//! While many of a user's transactions on this node write short ranges of one array, each *holds* its
//! extent in memory instead of sending it. Those are copied into one *pack*, which a job of its own
//! places. Each rank still commits by its own record, which names its part of the pack.
//!
//! A pack is made once it would be full, once every rank has written its range, or once an end call has
//! waited a little. Each rank keeps its own extent until it has committed. So a pack is never topped
//! up: if anything is wrong with it, its ranks make another, and after that they send their own.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_proto::{BLOCK_BYTES, Opened, Series, TxnId, User};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::linger::{LOOK_SOON, Linger};
use super::open_extent::{ExtentIds, OpenExtent};
use super::write_state::WriteState;
use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Compressor, Protection, planned_extent_bytes};

/// An extent that has been held this long, and is in no pack, gives its room up to its own user's writers too.
const HOLD_DESPITE_OWN_WRITERS: Duration = Duration::from_secs(5);
/// A store that finds no room to hold its extent waits this long for the packs that are on their way.
const WAIT_FOR_PACKS: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// End calls may have to send all that is held, and they have a deadline that stores have not. So a node
/// holds only this fraction of what its end calls can send.
const HELD_DIVISOR: u64 = 2;
const LEAST_HELD_BYTES: u64 = 2 << 20;
/// A range is packed only if a full extent takes this many like it.
const LEAST_RANGES_PER_PACK: u64 = 3;
/// One that would make a stripe by itself gains less, so it is packed only among this many times the ranks.
const MORE_PEERS_FOR_STRIPES: usize = 4;

struct Pack {
    extent: Arc<OpenExtent>,
    job: Job,
    /// The directory has turned down a record that named it.
    is_unusable: AtomicBool,
}

/// Where the bytes of a held extent have got to.
#[derive(Clone)]
enum Place {
    Waiting,
    Sending,
    /// At these offsets.
    In(Arc<Pack>, Range<u64>),
    /// In no pack, for good.
    Alone,
}

struct Held {
    extent: Weak<OpenExtent>,
    /// Where its range starts in the array.
    start: u64,
    most_bytes: u64,
    since: Instant,
    place: watch::Sender<Place>,
}

impl Held {
    /// Its size, once it takes no more bytes.
    fn final_len(&self) -> Option<u64> {
        self.extent.upgrade()?.len_to_pack()
    }
}

/// The short ranges of one array that one user writes on this node, in one batch or in none.
struct Group {
    node: Arc<Node>,
    user: User,
    protection: Protection,
    compressor: Compressor,
    /// Each range has a reference to the first, each that has yet to be written to the second, and each
    /// pack on its way to the third.
    ranges: Arc<()>,
    unwritten: Arc<()>,
    sending: Arc<()>,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// A task watches them while there are any.
    all: Vec<Arc<Held>>,
    /// Those for the next pack, and the sum of their `most_bytes`.
    waiting: Vec<Arc<Held>>,
    waiting_bytes: u64,
    /// Present once an end call waits for that.
    awaited: Option<Linger>,
}

/// A range's place in its group.
pub(super) struct Member {
    group: Arc<Group>,
    start: u64,
    least_ranges: usize,
    /// Its extent, and those of its edges.
    held: Mutex<Vec<Arc<Held>>>,
    unwritten: Mutex<Option<Arc<()>>>,
    counted: Mutex<Option<Arc<()>>>,
}

impl Member {
    /// `None` for a range that makes a large extent by itself.
    pub fn join(
        node: &Arc<Node>,
        (user, batch): (&User, Option<TxnId>),
        Opened { array, selection, .. }: &Opened,
        compressor: &Compressor,
    ) -> Option<Self> {
        let (config, len) = (&node.config, selection.len());
        let makes_stripe = len >= config.least_coded_bytes;
        if makes_stripe && len > config.extent_bytes(config.data_shards) / LEAST_RANGES_PER_PACK {
            return None;
        }
        let group = node.pack_groups.get_or_insert((user.uid, array.id, batch), || Group {
            node: node.clone(),
            user: user.clone(),
            protection: Protection::of(array.spec.scratch),
            compressor: compressor.clone(),
            ranges: Arc::default(),
            unwritten: Arc::default(),
            sending: Arc::default(),
            state: Mutex::default(),
            changed: Notify::new(),
        });
        let factor = if makes_stripe { MORE_PEERS_FOR_STRIPES } else { 1 };
        Some(Self {
            start: selection.span().start,
            least_ranges: config.least_packed_ranges * factor,
            held: Mutex::default(),
            unwritten: Some(group.unwritten.clone()).into(),
            counted: Some(group.ranges.clone()).into(),
            group,
        })
    }

    fn is_among_many(&self) -> bool {
        Arc::strong_count(&self.group.ranges) > self.least_ranges
    }

    /// Whether its extent is held.
    pub fn is_holding(&self) -> bool {
        let extent = self.held.lock().first().and_then(|it| it.extent.upgrade());
        extent.is_some_and(|it| it.is_filling())
    }

    /// Whether it is, or is likely to be.
    pub fn may_hold(&self) -> bool {
        (self.unwritten.lock().is_some() && self.is_among_many()) || self.is_holding()
    }

    /// An extent of `bytes` that is held for a pack, if the range has enough peers and the node has room.
    pub async fn open_held(
        &self,
        txn: &Arc<WriteState>,
        compressor: Compressor,
        bytes: u64,
    ) -> Option<Arc<OpenExtent>> {
        let (try_open, give_up) =
            (|| self.try_open(txn, compressor.clone(), bytes), Instant::now() + WAIT_FOR_PACKS);
        let mut extent = try_open();
        // A pack that lands may show that the node can send more than was thought.
        while extent.is_none() && self.group.has_pack_coming() && Instant::now() < give_up {
            sleep(8 * LOOK_SOON).await;
            extent = try_open();
        }
        let extent = extent.inspect(|extent| {
            let (extent, place) = (Arc::downgrade(extent), watch::Sender::new(Place::Waiting));
            let held =
                Held { extent, start: self.start, most_bytes: bytes, since: Instant::now(), place };
            let held = Arc::new(held);
            self.held.lock().push(held.clone());
            self.group.add(held);
        });
        self.note_written();
        extent
    }

    fn try_open(
        &self,
        txn: &Arc<WriteState>,
        compressor: Compressor,
        bytes: u64,
    ) -> Option<Arc<OpenExtent>> {
        let Group { node, protection, .. } = &*self.group;
        if !self.is_among_many()
            || node.roster.is_short_of_flash()
            || node.stranded.excess_bytes(txn.payer) > 0
            || txn.failure().is_some()
        {
            return None;
        }
        let most_held_bytes =
            LEAST_HELD_BYTES.max(node.throughput.most_unsent_bytes.get() / HELD_DIVISOR);
        let (room, hold) =
            node.outbox.try_hold(protection.bytes_in_flight(bytes), most_held_bytes)?;
        Some(OpenExtent::held(txn, *protection, compressor, (bytes, room), hold))
    }

    fn note_written(&self) {
        if self.unwritten.lock().take().is_some() {
            self.group.changed.notify_one();
        }
    }
}

impl Group {
    fn add(self: &Arc<Self>, held: Arc<Held>) {
        let mut state = self.state.lock();
        if state.all.is_empty() {
            self.node.host.spawn(self.clone().watch());
        }
        state.all.push(held.clone());
        state.add_waiting(held);
    }

    /// Whether a pack is on its way, or a full one is being written.
    fn has_pack_coming(&self) -> bool {
        let state = self.state.lock();
        let is_recent = |held: &Arc<Held>| held.since.elapsed() < WAIT_FOR_PACKS / 4;
        Arc::strong_count(&self.sending) > 1
            || (state.waiting_bytes > self.pack_bytes() && state.all.last().is_some_and(is_recent))
    }

    /// The rest of a full extent is for the index of its frames.
    fn pack_bytes(&self) -> u64 {
        planned_extent_bytes(&self.node, self.protection) / 64 * 63
    }

    /// Waits until an extent whose end call has come is in a usable pack, or will be in none.
    async fn place_of(&self, held: &Arc<Held>) -> Option<(Arc<Pack>, u64)> {
        let mut place = held.place.subscribe();
        {
            let mut state = self.state.lock();
            if is_in_unusable_pack(held) {
                state.reopen_unusable();
            }
            if matches!(*place.borrow(), Place::Waiting) {
                state.awaited.get_or_insert_with(Linger::start).note_arrival();
                self.changed.notify_one();
            }
        }
        let settled = place.wait_for(|it| matches!(it, Place::In(..) | Place::Alone)).await;
        let Place::In(pack, Range { start, end }) = settled.ok()?.clone() else { return None };
        // An extent only grows, so a copy of the same length has all of it.
        (held.final_len() == Some(end - start)).then_some((pack, start))
    }

    async fn watch(self: Arc<Self>) {
        let (mut pause, mut next_look, mut pack_bytes) = (LOOK_SOON, Instant::now(), 0);
        loop {
            let has_changed = timeout(pause, self.changed.notified()).await.is_ok();
            let mut state = self.state.lock();
            if Instant::now() >= next_look {
                next_look = Instant::now() + LOOK_EVERY;
                pack_bytes = self.pack_bytes();
                self.seal_those_in_the_way(&mut state);
                if state.all.is_empty() {
                    return *state = State::default();
                }
            }
            for members in self.due_packs(&mut state, pack_bytes) {
                self.node.host.spawn(self.clone().send(members, self.sending.clone()));
            }
            let is_busy = has_changed || state.awaited.is_some();
            pause = if is_busy { LOOK_SOON } else { LOOK_EVERY.min(2 * pause) };
        }
    }

    /// Also forgets those that are no longer held.
    fn seal_those_in_the_way(&self, state: &mut State) {
        let outbox = &self.node.outbox;
        let is_wanted = outbox.is_wanted_by_others(Payer::of(&self.user));
        let (is_contended, now) = (outbox.is_contended(), Instant::now());
        state.all.retain(|held| {
            let is_late = now > held.since + HOLD_DESPITE_OWN_WRITERS
                && matches!(*held.place.borrow(), Place::Waiting);
            let extent = held.extent.upgrade();
            if (is_wanted && now >= held.since + LOOK_EVERY) || (is_contended && is_late) {
                extent.iter().for_each(OpenExtent::seal);
            }
            let is_held = extent.is_some_and(|it| it.is_held());
            if !is_held {
                held.place.send_replace(Place::Alone);
            }
            is_held
        });
        state.forget_settled();
    }

    /// The members of the packs to send now, each with its size.
    fn due_packs(&self, state: &mut State, pack_bytes: u64) -> Vec<Vec<(Arc<Held>, u64)>> {
        let has_lingered = |linger: Linger| linger.is_over(state.waiting.len());
        // Those that come while a pack is on its way make the next, so packs grow with the load.
        let is_overdue =
            state.awaited.is_some_and(has_lingered) && Arc::strong_count(&self.sending) == 1;
        let is_complete = || {
            Arc::strong_count(&self.unwritten) == 1
                && (state.waiting.len() > 1 || state.awaited.is_some())
                && state.waiting.iter().all(|it| it.final_len().is_some())
        };
        let takes_all = is_overdue || is_complete();
        if !takes_all && state.waiting_bytes <= pack_bytes {
            return Vec::new();
        }
        state.waiting.sort_by_key(|held| held.start);
        let (mut packs, mut last, mut last_bytes) = (Vec::new(), Vec::new(), 0);
        for (held, len) in state.waiting.iter().filter_map(|it| Some((it.clone(), it.final_len()?)))
        {
            if last_bytes + len > pack_bytes && !last.is_empty() {
                packs.push(std::mem::take(&mut last));
                last_bytes = 0;
            }
            last.push((held, len));
            last_bytes += len;
        }
        if takes_all {
            packs.extend(Some(last).filter(|it| !it.is_empty()));
            state.awaited = None;
        }
        packs.iter().flatten().for_each(|(held, _)| drop(held.place.send_replace(Place::Sending)));
        state.forget_settled();
        packs
    }

    async fn send(self: Arc<Self>, members: Vec<(Arc<Held>, u64)>, _counted: Arc<()>) {
        let placed = if members.len() > 1 { self.place(&members).await } else { None };
        let (pack, offsets) = placed.map_or((None, Vec::new()), |(pack, all)| (Some(pack), all));
        for (number, (held, _)) in members.iter().enumerate() {
            let place = pack.clone().zip(offsets.get(number).cloned().flatten());
            held.place.send_replace(place.map_or(Place::Alone, |(it, at)| Place::In(it, at)));
        }
    }

    /// Gives the pack once it is on its holders, and where each member lies in it.
    async fn place(
        &self,
        members: &[(Arc<Held>, u64)],
    ) -> Option<(Arc<Pack>, Vec<Option<Range<u64>>>)> {
        let bytes = Some(members.iter().map(|(_, len)| len).sum()).filter(|&it| it > 0)?;
        let job = Job::start_pack(&self.node, &self.user)?;
        let state = WriteState::new(self.node.clone(), job.id(), Payer::of(&self.user));
        state.mark_unattended();
        let (ids, compressor) = (ExtentIds::default(), self.compressor.clone());
        let extent =
            OpenExtent::open(&state, &ids, self.protection, compressor, (bytes, u64::MAX)).await;
        let mut offsets = Vec::new();
        for (held, _) in members {
            let own = held.extent.upgrade().filter(|it| it.incarnation() == job.id().incarnation);
            offsets.push(match own.and_then(|it| it.bytes_to_pack()) {
                Some(bytes) => append_whole(&extent, &bytes).await,
                None => None,
            });
        }
        extent.seal();
        // Each member must learn for itself that the flash is full.
        while timeout(LOOK_EVERY, state.landed()).await.is_err() {
            state.lack_of_room().into_iter().for_each(|error| state.doom(error));
        }
        state.landed().await.ok()?;
        state.mark_proposed();
        self.node.count("packs_placed", 1);
        Some((Arc::new(Pack { extent, job, is_unusable: false.into() }), offsets))
    }
}

/// Says where the bytes lie in the pack, if it has taken them all.
async fn append_whole(pack: &Arc<OpenExtent>, bytes: &[u8]) -> Option<Range<u64>> {
    let mut start = None;
    for block in bytes.chunks(BLOCK_BYTES as usize) {
        let taken = pack.append(block).filter(|it| it.end - it.start == block.len() as u64)?;
        start.get_or_insert(taken.start);
        // It compresses them.
        if taken.start / BLOCK_BYTES < taken.end / BLOCK_BYTES {
            tokio::task::yield_now().await;
        }
    }
    start.map(|start| start..start + bytes.len() as u64)
}

fn is_in_unusable_pack(held: &Held) -> bool {
    matches!(&*held.place.borrow(), Place::In(pack, _) if pack.is_unusable.load(Ordering::Relaxed))
}

impl State {
    fn add_waiting(&mut self, held: Arc<Held>) {
        self.awaited.iter_mut().for_each(Linger::note_arrival);
        self.waiting_bytes += held.most_bytes;
        self.waiting.push(held);
    }

    fn forget_settled(&mut self) {
        self.waiting.retain(|held| matches!(*held.place.borrow(), Place::Waiting));
        self.waiting_bytes = self.waiting.iter().map(|held| held.most_bytes).sum();
    }

    fn reopen_unusable(&mut self) {
        for held in Vec::from_iter(self.all.iter().filter(|it| is_in_unusable_pack(it)).cloned()) {
            held.place.send_replace(Place::Waiting);
            self.add_waiting(held);
        }
    }
}

/// An extent that an end call has offered for packing.
struct Offer {
    group: Arc<Group>,
    held: Arc<Held>,
    extent: Arc<OpenExtent>,
    pack: Option<Arc<Pack>>,
}

/// The offers of an end call. Unless it [commits](Self::note_committed) with them in their packs, those
/// that views keep are sent off after this is dropped.
#[derive(Default)]
pub(super) struct Packed {
    offers: Vec<Offer>,
    /// The packs that the directory lists once the transaction has committed.
    named: Vec<Arc<Pack>>,
    has_repacked: bool,
}

impl Packed {
    /// Packs those extents that are held, of some ranges that each come with the extents that they need.
    pub async fn pack(&mut self, ranges: Vec<(&Member, Vec<Arc<OpenExtent>>)>) {
        for (member, extents) in &ranges {
            for held in std::mem::take(&mut *member.held.lock()) {
                let extent = held.extent.upgrade().filter(|it| extents.contains(it));
                if let Some(extent) = extent.filter(|it| it.start_packing()) {
                    self.offers.push(Offer {
                        group: member.group.clone(),
                        held,
                        extent,
                        pack: None,
                    });
                }
            }
            member.note_written();
        }
        self.await_packs().await;
        ranges.iter().for_each(|(member, _)| drop(member.counted.lock().take()));
    }

    async fn await_packs(&mut self) {
        let places = self.offers.iter().map(|offer| offer.group.place_of(&offer.held));
        let places = join_all(Vec::from_iter(places)).await;
        for (offer, place) in self.offers.iter_mut().zip(places) {
            place.iter().for_each(|(pack, at)| offer.extent.note_packed(pack.extent.clone(), *at));
            offer.pack = place.map(|(pack, _)| pack);
        }
        self.offers.extract_if(.., |it| it.pack.is_none()).for_each(|it| it.extent.send_unpacked());
    }

    /// When a pack cannot be committed: puts the extents into new packs, or sends them off
    /// by themselves if that has been tried.
    pub async fn replace(&mut self) {
        // The first record may yet land, so from now on it is not known which packs are listed.
        self.named.clear();
        if std::mem::replace(&mut self.has_repacked, true) {
            return self.unpack();
        }
        let packs = self.offers.iter().filter_map(|offer| offer.pack.as_ref());
        packs.for_each(|pack| pack.is_unusable.store(true, Ordering::Relaxed));
        self.await_packs().await;
    }

    /// Sends the extents off by themselves.
    pub fn unpack(&mut self) {
        self.offers.drain(..).for_each(|offer| offer.extent.send_unpacked());
    }

    /// Whether a pack was placed before the pool had its present failure domains, or its third node.
    pub fn has_unspread_pack(&self) -> bool {
        self.packs().any(OpenExtent::is_unspread)
    }

    pub fn packs(&self) -> impl Iterator<Item = &OpenExtent> {
        self.offers.iter().flat_map(|offer| &offer.pack).map(|pack| &*pack.extent)
    }

    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }

    /// A record with these series is about to be sent.
    pub fn note_named(&mut self, all: &[Series]) {
        let packs = self.offers.iter().filter_map(|offer| offer.pack.clone());
        let is_named = |pack: &Arc<Pack>| all.iter().any(|it| it.id == pack.extent.id().series());
        self.named = packs.filter(|pack| !self.has_repacked && is_named(pack)).collect();
    }

    /// The job of any other pack is closed when its last member lets go of it.
    pub fn note_committed(&mut self) {
        self.offers.drain(..).for_each(|offer| offer.extent.keep_only_packed());
        self.named.drain(..).for_each(|pack| pack.job.mark_committed());
    }
}

impl Drop for Packed {
    fn drop(&mut self) {
        self.offers.iter().for_each(|offer| offer.extent.send_unpacked_if_kept());
    }
}
