//! This node's large writes, as they take turns with all others at flash that has no room for them all.
//!
//! A write claims what it is expected to put on flash, and starts once the leader has given the node that
//! much credit (see `directory/scheduler/flash_turns.rs`). In a pool with room, the credit is there already.
//! Waiting is never a reason to refuse a write, and a turn is no promise of room.
//!
//! Once a write has been refused with the flash to itself, those as large are *hopeless* until room comes.
//! They start without turns, since they may yet be sparse or compress, but do not hold each other up for long.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::directory::{FlashClaims, FlashGrant, LockOwner};
use saltpan_proto::{ArrayId, Layout, TxnId};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// A smaller write holds room only for the moment of its end call.
const LEAST_DECLARED_BYTES: u64 = 1 << 20;
/// A write loses its turn after this long without progress. So long a silence of the leader ends a wait.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// It also does if it falls behind the pace at which it would be done in this time.
const LONGEST_TURN: Duration = Duration::from_secs(60);
/// How long a hopeless write waits for room. An earlier attempt's garbage is freed in that time.
const HOPELESS_WAIT: Duration = Duration::from_secs(2);
/// Likewise beside other large writes, whose stores may stand behind its extents.
const HOPELESS_WAIT_IN_COMPANY: Duration = Duration::from_millis(500);
const MOST_ARRAYS_REMEMBERED: usize = 256;

pub(crate) struct FlashTurns(Mutex<State>);

struct State {
    grant: FlashGrant,
    granted_at: Instant,
    /// The oldest first.
    waiting: VecDeque<(TxnId, Claim, oneshot::Sender<()>)>,
    writing: BTreeMap<TxnId, Claim>,
    /// The flash that each array's last write took, for each byte that it had declared.
    ratios: BTreeMap<ArrayId, f64>,
    /// See [`FlashClaims::refused_bytes`].
    refused_bytes: Option<u64>,
}

struct Claim {
    owner: LockOwner,
    array: ArrayId,
    declared_bytes: u64,
    /// Of flash, as are the `placed_bytes`.
    expected_bytes: u64,
    placed_bytes: u64,
    written_bytes: u64,
    started_at: Instant,
    active_at: Instant,
    /// It has passed the queue, and the leader does not hear of it.
    has_passed: bool,
    /// It has passed for that reason.
    is_hopeless: bool,
    /// Another large write has been under way beside it.
    had_company: bool,
    has_lacked_room: bool,
}

impl Claim {
    fn has_stalled(&self) -> bool {
        let done = (self.written_bytes as f64 / self.declared_bytes as f64).min(1.0);
        self.active_at.elapsed() > STALLED_AFTER
            || self.started_at.elapsed() > STALLED_AFTER + LONGEST_TURN.mul_f64(done)
    }
}

impl State {
    fn is_hopeless(&self, claim: &Claim) -> bool {
        self.grant.hopeless_bytes.is_some_and(|bytes| claim.expected_bytes >= bytes)
    }

    fn note_company(&mut self) {
        let is_large = |it: &&Claim| !it.has_passed || it.is_hopeless && !it.has_stalled();
        let large = self.writing.values().filter(is_large);
        if self.grant.do_others_write || large.count() > 1 {
            self.writing.values_mut().for_each(|it| it.had_company = true);
        }
    }

    fn start_the_hopeless(&mut self) {
        let now = Instant::now();
        for (txn, claim, started) in std::mem::take(&mut self.waiting) {
            if self.is_hopeless(&claim) {
                let claim = Claim { has_passed: true, is_hopeless: true, ..claim };
                self.writing.insert(txn, Claim { started_at: now, active_at: now, ..claim });
                let _ = started.send(());
            } else {
                self.waiting.push_back((txn, claim, started));
            }
        }
    }

    fn start_those_that_may(&mut self) {
        if self.grant.hopeless_bytes.is_some() {
            self.start_the_hopeless();
        }
        let (credit_bytes, now) = (&mut self.grant.credit_bytes, Instant::now());
        while self.waiting.front().is_some_and(|(_, it, _)| it.expected_bytes <= *credit_bytes)
            && let Some((txn, claim, started)) = self.waiting.pop_front()
        {
            *credit_bytes -= claim.expected_bytes;
            self.writing.insert(txn, Claim { started_at: now, active_at: now, ..claim });
            let _ = started.send(());
        }
    }
}

impl FlashTurns {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            grant: FlashGrant { most_bytes: u64::MAX, ..FlashGrant::default() },
            granted_at: Instant::now(),
            waiting: VecDeque::new(),
            writing: BTreeMap::new(),
            ratios: BTreeMap::new(),
            refused_bytes: None,
        }))
    }

    /// Waits until a write may start, or at most `until` then. Calls `on_wait` if it must ask the leader.
    /// An array's first write is expected to take what its `layout` does, and at least what 6+2 stripes do.
    /// The caller must [end](Self::end) the turn, also if it drops this future.
    pub async fn take(
        &self,
        (txn, owner): (TxnId, LockOwner),
        (array, declared_bytes): (ArrayId, u64),
        layout: impl FnOnce() -> Option<Layout>,
        until: Option<Instant>,
        on_wait: impl FnOnce(),
    ) {
        if declared_bytes < LEAST_DECLARED_BYTES {
            return;
        }
        let overhead = layout().map_or(0.0, |it| it.width() as f64 / f64::from(it.data));
        let first_ratio = overhead.max(4.0 / 3.0);
        let (started, mut start) = oneshot::channel();
        {
            let (mut state, now) = (self.0.lock(), Instant::now());
            let ratio = state.ratios.get(&array).copied().unwrap_or(first_ratio);
            let expected_bytes = (declared_bytes as f64 * ratio) as u64 + 1;
            // So much could never fit, so the write is sparse or will fail. Either way, nobody is to wait for it.
            if expected_bytes / 4 > state.grant.most_bytes {
                return;
            }
            let claim = Claim {
                owner,
                array,
                declared_bytes,
                expected_bytes,
                placed_bytes: 0,
                written_bytes: 0,
                started_at: now,
                active_at: now,
                has_passed: false,
                is_hopeless: false,
                had_company: false,
                has_lacked_room: false,
            };
            if !state.waiting.is_empty() || expected_bytes > state.grant.credit_bytes {
                let passed = state.writing.values().filter(|it| it.has_passed && !it.is_hopeless);
                let passed_bytes: u64 = passed.map(|it| it.expected_bytes).sum();
                let has_passed = passed_bytes + expected_bytes <= state.grant.passing_bytes;
                // A thread that has a turn would be waiting for itself.
                if has_passed || state.writing.values().any(|it| it.owner == owner) {
                    state.writing.insert(txn, Claim { has_passed, ..claim });
                    return;
                }
            }
            state.waiting.push_back((txn, claim, started));
            state.start_those_that_may();
        }
        if start.try_recv().is_ok() {
            return;
        }
        on_wait();
        loop {
            let silent_at = self.0.lock().granted_at + STALLED_AFTER;
            let give_up_at = until.map_or(silent_at, |until| until.min(silent_at));
            if give_up_at <= Instant::now() {
                return self.0.lock().waiting.retain(|it| it.0 != txn);
            } else if timeout_at(give_up_at, &mut start).await.is_ok() {
                return;
            }
        }
    }

    /// The program has stored some bytes.
    pub fn note_written(&self, txn: TxnId, bytes: u64) {
        if let Some(claim) = self.0.lock().writing.get_mut(&txn) {
            (claim.written_bytes, claim.active_at) = (claim.written_bytes + bytes, Instant::now());
        }
    }

    /// A write that waits for room keeps its turn, unless that room may be kept by the views of those behind it.
    pub fn note_no_room(&self, txn: TxnId) {
        let State { grant, writing, .. } = &mut *self.0.lock();
        if let Some(claim) = writing.get_mut(&txn) {
            claim.has_lacked_room = true;
            if !grant.do_views_keep_flash {
                claim.active_at = Instant::now();
            }
        }
    }

    /// Whether a write that has lacked room `since` then is to wait no longer. That takes a later word from
    /// the leader, so that a slow heartbeat cannot hide a deletion.
    pub fn should_give_up(&self, txn: TxnId, since: Instant) -> bool {
        let state = self.0.lock();
        state.writing.get(&txn).is_some_and(|it| {
            let wait = if it.had_company { HOPELESS_WAIT_IN_COMPANY } else { HOPELESS_WAIT };
            it.is_hopeless && state.is_hopeless(it) && state.granted_at >= since + wait
        })
    }

    /// A write has been refused for lack of space.
    pub fn note_refused(&self, txn: TxnId) {
        let State { writing, refused_bytes, .. } = &mut *self.0.lock();
        let was_alone = |it: &&Claim| it.has_lacked_room && !it.has_passed && !it.had_company;
        if let Some(claim) = writing.get(&txn).filter(was_alone) {
            *refused_bytes = Some(claim.expected_bytes);
        }
    }

    /// Holders have taken some bytes, which their own reports count from now on.
    pub fn note_placed(&self, txn: TxnId, bytes: u64) {
        if let Some(claim) = self.0.lock().writing.get_mut(&txn) {
            (claim.placed_bytes, claim.active_at) = (claim.placed_bytes + bytes, Instant::now());
        }
    }

    pub fn end(&self, txn: TxnId, has_committed: bool) {
        let mut state = self.0.lock();
        state.waiting.retain(|it| it.0 != txn);
        let claim = state.writing.remove(&txn);
        // A write that was packed has placed nothing itself.
        if let Some(claim) = claim.filter(|it| has_committed && it.placed_bytes > 0) {
            if state.ratios.len() == MOST_ARRAYS_REMEMBERED {
                state.ratios.pop_first();
            }
            let ratio = claim.placed_bytes as f64 / claim.declared_bytes as f64;
            state.ratios.insert(claim.array, ratio.min(3.0));
        }
    }

    /// For a heartbeat, with the `room_bytes` of this node's flash.
    pub fn report(&self, room_bytes: u64) -> FlashClaims {
        let mut state = self.0.lock();
        // A hopeless write has no turn to lose, and often stands still behind the others' extents.
        let stalled = state.writing.extract_if(.., |_, it| !it.is_hopeless && it.has_stalled());
        let has_stalled = stalled.filter(|(_, claim)| !claim.has_passed).count() > 0;
        let refused_bytes = state.refused_bytes.take();
        let in_turn = state.writing.values().filter(|it| !it.has_passed);
        let left = |it: &Claim| it.expected_bytes.saturating_sub(it.placed_bytes).max(1);
        let mut waiting = state.waiting.iter().map(|(_, claim, _)| claim.expected_bytes).peekable();
        FlashClaims {
            room_bytes,
            claimed_bytes: in_turn.map(left).fold(0, u64::saturating_add),
            first_waiting_bytes: waiting.peek().copied().unwrap_or(0),
            waiting_bytes: waiting.fold(0, u64::saturating_add),
            has_stalled,
            refused_bytes,
        }
    }

    pub fn handle_grant(&self, grant: FlashGrant) {
        let mut state = self.0.lock();
        (state.grant, state.granted_at) = (grant, Instant::now());
        state.note_company();
        state.start_those_that_may();
    }

    /// See [`FlashGrant::is_repair_due`].
    pub fn is_repair_due(&self) -> bool {
        self.0.lock().grant.is_repair_due
    }

    /// [`FlashGrant::most_bytes`], if the leader has said so `since` then.
    pub fn most_bytes(&self, since: Instant) -> Option<u64> {
        let state = self.0.lock();
        (state.granted_at > since).then_some(state.grant.most_bytes)
    }
}
