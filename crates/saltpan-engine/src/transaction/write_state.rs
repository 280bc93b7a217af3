//! What a transaction shares with the extents that it writes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, ErrorKind, ExtentId, Outcome, Result, Size, TxnId, Version};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::node::Node;

/// An extent that waits for flash tries again within this long.
const NO_ROOM_FOR: Duration = Duration::from_secs(1);
/// By then, what the leader says of the flash allows for all that was deleted before.
const LEADER_KNOWS_WITHIN: Duration = Duration::from_millis(200);

/// The forks of a range, as a stranded extent that they have inherited knows them.
pub(super) trait Heirs: Send + Sync {
    /// Fails the forks that alone have the extent, so that their programs take its bytes back.
    /// False if its writer still has it.
    fn recall(&self, extent: ExtentId, error: &Error) -> bool;

    /// Takes the extent from the forks, unless its writer still has it. Their reads of it then fail.
    fn disinherit(&self, extent: ExtentId);
}

pub(super) struct WriteState {
    pub node: Arc<Node>,
    pub id: TxnId,
    pub payer: Payer,
    /// Only one of its extents waits for the user's turn, so that their other commits need not wait for all.
    pub first_in_line: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    in_flight: watch::Sender<usize>,
    is_doomed: watch::Sender<bool>,
    has_ended: watch::Sender<bool>,
    /// Its failure, once one of its extents is stranded.
    stranded: watch::Sender<Option<Error>>,
}

#[derive(Default)]
struct State {
    ended: bool,
    /// A commit record has been sent, so only the directory may free the shards.
    proposed: bool,
    /// What became of that record, once that is known.
    outcome: Option<Outcome>,
    /// Why it can no longer commit. Its writes then go to this node's flash, for its views to read.
    failure: Option<Error>,
    /// They cannot go there either.
    refuses_writes: bool,
    /// No program would take its extents back.
    is_unattended: bool,
    /// Only a temporary or a fork has one.
    family: Option<Arc<dyn Heirs>>,
    /// Those of its ranges that write and have been forked, by position.
    forked: BTreeMap<usize, Arc<dyn Heirs>>,
    /// How many end calls are under way.
    committing: u32,
    /// For each placement under way, the version of the membership when it began.
    placing: Vec<Version>,
    /// The most that its program has said that it is about to store, once compressed.
    foreseen_bytes: u64,
    /// When an extent last had to wait for flash, and why.
    no_room: Option<(Duration, Error)>,
    /// Since when they have had to, without a break.
    no_room_since: Option<Instant>,
    /// What its extents take of the pool's flash, apart from those that were overwritten.
    placed_bytes: u64,
}

/// Counts an extent's flash for its transaction.
pub(super) struct OnFlash(Arc<WriteState>, u64);

impl Drop for OnFlash {
    fn drop(&mut self) {
        self.0.state.lock().placed_bytes -= self.1;
    }
}

/// An end call that is under way.
pub(super) struct Committing<'a>(&'a WriteState);

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        self.0.state.lock().committing -= 1;
    }
}

/// A placement or a top-up, until its extent lists the holders that it has chosen.
pub(super) struct Placement<'a>(&'a WriteState, Version);

impl Drop for Placement<'_> {
    fn drop(&mut self) {
        let placing = &mut self.0.state.lock().placing;
        placing.iter().position(|&it| it == self.1).map(|at| placing.swap_remove(at));
    }
}

/// One extent on its way to its holders.
pub(super) struct InFlight(Arc<WriteState>);

impl Drop for InFlight {
    fn drop(&mut self) {
        self.0.in_flight.send_modify(|count| *count -= 1);
    }
}

impl WriteState {
    pub fn new(node: Arc<Node>, id: TxnId, payer: Payer) -> Arc<Self> {
        Arc::new(Self {
            node,
            id,
            payer,
            first_in_line: tokio::sync::Mutex::default(),
            state: Mutex::default(),
            in_flight: watch::Sender::new(0),
            is_doomed: watch::Sender::new(false),
            has_ended: watch::Sender::new(false),
            stranded: watch::Sender::new(None),
        })
    }

    /// An extent must wait for flash, which would end in `error`. If no wait could help, that is now.
    pub fn note_no_room(&self, error: Error) {
        self.node.flash_turns.note_no_room(self.id);
        let is_first = self.lack_of_room().is_none();
        let mut state = self.state.lock();
        let since = state.no_room_since.filter(|_| !is_first).unwrap_or_else(Instant::now);
        (state.no_room, state.no_room_since) =
            (Some((self.node.host.now(), error.clone())), Some(since));
        // Holders turn a write down a little before it has all that the leader counts.
        let least_bytes = state.foreseen_bytes.max(state.placed_bytes + state.placed_bytes / 8);
        drop(state);
        let most_bytes = self.node.flash_turns.most_bytes(since + LEADER_KNOWS_WITHIN);
        if let Some(most_bytes) = most_bytes.filter(|&most_bytes| least_bytes > most_bytes) {
            self.doom(Error::no_space(format!(
                "too few nodes have free flash: this write is too large for the {} that the pool has \
                 left; delete arrays or snapshots, write less at a time, or add nodes",
                Size(most_bytes)
            )));
        } else if self.node.flash_turns.should_give_up(self.id, since) {
            self.doom(error);
        }
    }

    /// An extent has been placed for the first time, and takes `bytes` of flash until the result is dropped.
    pub fn note_placed(self: &Arc<Self>, bytes: u64) -> OnFlash {
        self.node.flash_turns.note_placed(self.id, bytes);
        self.state.lock().placed_bytes += bytes;
        OnFlash(self.clone(), bytes)
    }

    /// Why an extent is waiting for flash, if one is.
    pub fn lack_of_room(&self) -> Option<Error> {
        let (noted, error) = self.state.lock().no_room.clone()?;
        (self.node.host.now() < noted + NO_ROOM_FOR).then_some(error)
    }

    /// Fails if the transaction has ended, or can no longer commit.
    pub fn check_open(&self) -> Result<()> {
        let state = self.state.lock();
        match &state.failure {
            Some(error) => Err(error.clone()),
            None if state.ended => Err(Error::bad_value("the transaction has ended")),
            None => Ok(()),
        }
    }

    /// Fails if the transaction has ended, or a write has failed.
    pub fn check_writable(&self) -> Result<()> {
        let is_writable = {
            let state = self.state.lock();
            !state.ended && !state.refuses_writes
        };
        if is_writable { Ok(()) } else { self.check_open() }
    }

    /// Takes no more writes. True for the first caller only.
    pub fn end(&self) -> bool {
        let is_first = !std::mem::replace(&mut self.state.lock().ended, true);
        self.has_ended.send_replace(true);
        is_first
    }

    pub async fn until_ended(&self) {
        let _ = self.has_ended.subscribe().wait_for(|&has| has).await;
    }

    /// Must come before [`Self::end`].
    pub fn start_committing(&self) -> Committing<'_> {
        self.state.lock().committing += 1;
        Committing(self)
    }

    pub fn may_yet_commit(&self) -> bool {
        let has_lease = self.node.lease.incarnation() == Some(self.id.incarnation);
        let state = self.state.lock();
        has_lease && state.failure.is_none() && (!state.ended || state.committing > 0)
    }

    pub fn is_committing(&self) -> bool {
        self.state.lock().committing > 0
    }

    pub fn note_outcome(&self, outcome: Outcome) {
        self.state.lock().outcome = Some(outcome);
    }

    pub fn outcome(&self) -> Option<Outcome> {
        self.state.lock().outcome
    }

    /// From then on the directory lists its shards, and has them repaired and drained.
    pub fn has_committed(&self) -> bool {
        self.state.lock().outcome == Some(Outcome::Committed)
    }

    /// Whether a record has been sent, and may or may not have committed it.
    pub fn is_in_doubt(&self) -> bool {
        let state = self.state.lock();
        state.proposed && state.outcome.is_none()
    }

    /// Must come before any holder is chosen.
    pub fn note_placement(&self) -> Placement<'_> {
        let known = self.node.roster.membership().changed;
        self.state.lock().placing.push(known);
        Placement(self, known)
    }

    /// The oldest membership by which a placement under way may have chosen its holders.
    pub fn oldest_placement(&self) -> Option<Version> {
        self.state.lock().placing.iter().min().copied()
    }

    /// Keeps the transaction from committing, because some of its bytes cannot be protected.
    pub fn doom(&self, error: Error) {
        if error.kind == ErrorKind::NoSpace && !*self.is_doomed.borrow() {
            self.node.flash_turns.note_refused(self.id);
        }
        self.state.lock().failure.get_or_insert(error);
        self.is_doomed.send_replace(true);
    }

    /// Also ready once the transaction and its extents are gone.
    pub fn until_doomed(&self) -> impl Future<Output = ()> + use<> {
        let mut is_doomed = self.is_doomed.subscribe();
        async move { drop(is_doomed.wait_for(|&is| is).await) }
    }

    pub fn mark_unattended(&self) {
        self.state.lock().is_unattended = true;
    }

    /// Whether an extent that no flash takes is kept in memory.
    pub fn may_strand(&self) -> bool {
        !self.state.lock().is_unattended
    }

    pub fn note_family(&self, family: Arc<dyn Heirs>) {
        self.state.lock().family = Some(family);
    }

    pub fn family(&self) -> Option<Arc<dyn Heirs>> {
        self.state.lock().family.clone()
    }

    pub fn note_forked(&self, position: usize, family: Arc<dyn Heirs>) {
        self.state.lock().forked.insert(position, family);
    }

    pub fn forked(&self) -> Vec<Arc<dyn Heirs>> {
        self.state.lock().forked.values().cloned().collect()
    }

    pub fn note_stranded(&self, error: Error) {
        self.stranded.send_replace(Some(error));
    }

    /// `None` once the transaction and its extents are gone.
    pub fn until_stranded(&self) -> impl Future<Output = Option<Error>> + use<> {
        let mut stranded = self.stranded.subscribe();
        async move { stranded.wait_for(Option::is_some).await.ok()?.clone() }
    }

    /// Dooms it, and fails its later writes, because some of its bytes are on no flash.
    pub fn fail(&self, error: Error) -> Error {
        let failure = {
            let mut state = self.state.lock();
            state.refuses_writes = true;
            state.failure.get_or_insert(error).clone()
        };
        self.doom(failure.clone());
        failure
    }

    /// Why it is doomed, if it is.
    pub fn failure(&self) -> Option<Error> {
        self.state.lock().failure.clone()
    }

    pub fn foresee(&self, stored_bytes: u64) {
        let mut state = self.state.lock();
        state.foreseen_bytes = state.foreseen_bytes.max(stored_bytes);
    }

    pub fn foreseen_bytes(&self) -> u64 {
        self.state.lock().foreseen_bytes
    }

    pub fn mark_proposed(&self) {
        self.state.lock().proposed = true;
    }

    pub fn was_proposed(&self) -> bool {
        self.state.lock().proposed
    }

    pub fn start_placing(self: &Arc<Self>) -> InFlight {
        self.in_flight.send_modify(|count| *count += 1);
        InFlight(self.clone())
    }

    /// Waits until every sealed extent is on its holders.
    pub async fn landed(&self) -> Result<()> {
        let _ = self.in_flight.subscribe().wait_for(|&count| count == 0).await;
        self.failure().map_or(Ok(()), Err)
    }
}
