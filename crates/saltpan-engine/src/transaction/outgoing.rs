//! All the extents that one transaction has sent, or is sending.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use saltpan_proto::directory::{Applied, Command, Membership, NodeState};
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Incarnation, NodeId, Result, ShardKey, TxnId, Version};
use tokio::sync::watch;
use tokio::time::{Duration, Instant, timeout};

use super::open_extent::OpenExtent;
use super::write_state::WriteState;
use crate::calls::{KEEP_TRYING_FOR, unpack};
use crate::membership::open_writes::OpenWrite;
use crate::node::Node;
use crate::shards::{Placed, has_lapsed};

const REPAIRED_AT_ONCE: usize = 4;
/// While a transaction may commit, its holders share the work: about two extents each, in a wide stripe.
const MOST_SHARED_OUT: usize = 32;
/// How long each new extent gives way to a top-up.
const GIVE_WAY_FOR: Duration = Duration::from_millis(300);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How much time one top-up may lose, in all, on holders that it has already waited for in vain.
const ASK_AGAIN_FOR: Duration = Duration::from_secs(20);

pub(super) struct Outgoing {
    state: Arc<WriteState>,
    /// Those that were overwritten are weeded out before it grows.
    extents: Mutex<Vec<Weak<OpenExtent>>>,
    topping_up: watch::Sender<bool>,
    /// It cannot commit, its top-up has failed, and the drains that began by this version need not wait.
    given_up_for: Mutex<Version>,
    /// It cannot commit, and these hold an extent that it has waited for in vain.
    waited_for: Mutex<BTreeSet<NodeId>>,
}

impl Deref for Outgoing {
    type Target = Arc<WriteState>;

    fn deref(&self) -> &Self::Target {
        &self.state
    }
}

impl Outgoing {
    pub fn new(node: Arc<Node>, id: TxnId, payer: Payer) -> Arc<Self> {
        let state = WriteState::new(node, id, payer);
        Arc::new(Self {
            state,
            extents: Mutex::default(),
            topping_up: watch::Sender::new(false),
            given_up_for: Mutex::default(),
            waited_for: Mutex::default(),
        })
    }

    /// Adds the extent that `open` makes. The writer is slowed while its earlier ones are being topped
    /// up: its stores may take as long as they must, and its end call may not.
    pub async fn add(
        self: &Arc<Self>,
        open: impl Future<Output = Arc<OpenExtent>>,
    ) -> Arc<OpenExtent> {
        if *self.topping_up.borrow() {
            let _ = timeout(GIVE_WAY_FOR, self.topping_up.subscribe().wait_for(|&is| !is)).await;
        }
        self.look_after(open.await)
    }

    /// Has an extent topped up as its holders leave, and has drains wait for that.
    pub fn look_after(self: &Arc<Self>, extent: Arc<OpenExtent>) -> Arc<OpenExtent> {
        let mut extents = self.extents.lock();
        if extents.is_empty() && !self.id.is_read_only() {
            self.node.open_writes.insert(Arc::<Self>::downgrade(self));
            self.node.host.spawn(top_up(Arc::downgrade(self)));
        }
        if extents.len() == extents.capacity() {
            extents.retain(|extent| extent.strong_count() > 0);
        }
        extents.push(Arc::downgrade(&extent));
        extent
    }

    /// The extents that have not been wholly overwritten.
    pub fn extents(&self) -> Vec<Arc<OpenExtent>> {
        self.extents.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn has_extents(&self) -> bool {
        self.extents.lock().iter().any(|extent| extent.strong_count() > 0)
    }

    /// Counts some that have been overwritten too.
    pub fn extent_count(&self) -> u64 {
        self.extents.lock().len() as u64
    }

    /// Replaces or reconfirms, in every extent, the holders that are in `doubt`. Also spreads those
    /// that were placed before the pool had its present failure domains, or its third node.
    pub async fn repair(&self, doubt: &(dyn Fn(NodeId, Incarnation) -> bool + Sync)) -> Result<()> {
        let needs_it = |extent: &Arc<OpenExtent>| {
            extent.is_unspread()
                || extent.placed().is_some_and(|placed| {
                    placed.incarnations().any(|(id, incarnation)| doubt(id, incarnation))
                })
        };
        let extents: Vec<_> = self.extents().into_iter().filter(needs_it).collect();
        let repairs = stream::iter(extents).map(|extent| async move { extent.repair(doubt).await });
        repairs.buffer_unordered(self.shared_out()).try_collect().await
    }

    /// Gives up, in every extent that is to be saved, the holders that are `silent`.
    pub async fn go_round(&self, silent: &(dyn Fn(NodeId) -> bool + Sync)) -> Result<()> {
        let extents = Vec::from_iter(self.extents().into_iter().filter(|it| it.is_saved()));
        let repairs = stream::iter(extents).map(|it| async move { it.go_round(silent).await });
        repairs.buffer_unordered(self.shared_out()).try_collect().await
    }

    /// Gives the stripes that are protected but lack a shard that one back, so that another loss costs nothing.
    async fn restore(&self) {
        let lacks_shard = |it: &Arc<OpenExtent>| it.placed().is_some_and(|it| !it.is_full());
        let extents = self.extents().into_iter().filter(lacks_shard);
        let extents = Vec::from_iter(extents.map(|it| Arc::downgrade(&it)));
        let restore = |extent: Weak<OpenExtent>| async move {
            if let Some(extent) = extent.upgrade() {
                extent.restore().await;
            }
        };
        stream::iter(extents).for_each_concurrent(self.shared_out() / 2, restore).await;
    }

    fn shared_out(&self) -> usize {
        (2 * self.node.roster.membership().members.len()).clamp(REPAIRED_AT_ONCE, MOST_SHARED_OUT)
    }

    /// Places anew, on other nodes, these shards that their holders have lost.
    pub async fn replace_missing(&self, missing: &[(NodeId, ShardKey)]) -> Result<()> {
        let mut holders: BTreeMap<_, Vec<_>> = BTreeMap::new();
        missing
            .iter()
            .for_each(|(node, key)| holders.entry(key.name.extent).or_default().push(*node));
        let with_holders = |extent: Arc<OpenExtent>| Some((holders.remove(&extent.id())?, extent));
        let extents: Vec<_> = self.extents().into_iter().filter_map(with_holders).collect();
        let repairs =
            stream::iter(extents).map(|(nodes, extent)| async move { extent.leave(&nodes).await });
        repairs.buffer_unordered(REPAIRED_AT_ONCE).try_collect().await
    }

    /// Replaces the holders that have left, for the views of a transaction that cannot commit. Such a
    /// view may be kept for days, so a failure holds a drain up only if that would cost it bytes.
    async fn keep_readable(&self, now: &Membership) -> Result<()> {
        if self.is_in_doubt() {
            let last_word = self.node.submit(Command::Refuse { txn: self.id }).await?;
            unpack!(last_word, Applied::Outcome(outcome) => self.note_outcome(outcome))?;
        }
        if self.has_committed() {
            return Ok(());
        }
        let doubt = &|id, incarnation| has_lapsed(now, id, incarnation);
        let needs_it = |extent: &Arc<OpenExtent>| {
            extent.placed().is_some_and(|it| it.incarnations().any(|(id, since)| doubt(id, since)))
        };
        let leaving = leaving(now);
        let is_there = |id| serves(now, id) || leaving.contains(&id);
        let is_readable = |extent: &Weak<OpenExtent>| {
            let placed = extent.upgrade().and_then(|extent| extent.placed());
            placed.is_some_and(|placed| placed.extent.spares(is_there) >= 0)
        };
        // Weak, so that the work ends when the view is dropped.
        let extents = self.extents().into_iter().filter(needs_it).map(|it| Arc::downgrade(&it));
        let (mut readable, lost): (Vec<_>, Vec<_>) = extents.partition(is_readable);
        let has_failed =
            |extent: &Weak<OpenExtent>| extent.upgrade().is_some_and(|it| it.is_lost());
        readable.sort_by_cached_key(has_failed);
        let unread = Vec::from_iter(self.extents().into_iter().filter(|it| it.is_lost()));
        self.waited_for.lock().retain(|&id| unread.iter().any(|it| it.lies_on_any(&[id])));
        drop(unread);
        let (is_there, wasted) = (&is_there, &Mutex::default());
        let repair = |extent: Weak<OpenExtent>| async move {
            let Some(extent) = extent.upgrade() else { return Ok(()) };
            self.keep_extent_readable(&extent, now, is_there, wasted).await
        };
        // A disk may have damaged one whose holders are there. That says nothing about the others.
        let mut has_lost_any = false;
        let mut repairs = stream::iter(readable).map(repair).buffer_unordered(REPAIRED_AT_ONCE);
        while let Some(repaired) = repairs.next().await {
            match repaired {
                Ok(()) => {}
                Err((_, true)) => has_lost_any = true,
                Err((error, false)) => return self.give_up_unless_needed(error, now),
            }
        }
        // Each of the rest may take a minute to fail, so only one does, and none does so twice.
        let (failed, untried): (Vec<_>, Vec<_>) = lost.into_iter().partition(has_failed);
        let repairs = stream::iter(untried).map(repair).buffer_unordered(REPAIRED_AT_ONCE);
        match repairs.try_collect().await {
            Err((error, false)) => return self.give_up_unless_needed(error, now),
            Ok(()) if !has_lost_any && failed.is_empty() => {}
            _ => *self.given_up_for.lock() = now.changed,
        }
        Ok(())
    }

    /// Tops one extent up. A failure also says whether it could not be read.
    ///
    /// A disk that fails is waited for once. The other extents that need it get one attempt each, since
    /// it may still give those, and none once such attempts have `wasted` too much time.
    async fn keep_extent_readable(
        &self,
        extent: &OpenExtent,
        now: &Membership,
        is_there: &(dyn Fn(NodeId) -> bool + Sync),
        wasted: &Mutex<Duration>,
    ) -> Result<(), (Error, bool)> {
        let Some(placed) = extent.placed() else { return Ok(()) };
        let waited_for = Vec::from_iter(self.waited_for.lock().iter().copied());
        let is_doubtful = extent.lies_on_any(&waited_for)
            && placed.extent.spares(|id| is_there(id) && !waited_for.contains(&id)) < 0;
        if is_doubtful && *wasted.lock() >= ASK_AGAIN_FOR {
            return Err((Error::unavailable("the nodes that hold it do not answer"), true));
        }
        let patience = if is_doubtful { Duration::ZERO } else { KEEP_TRYING_FOR };
        let began = Instant::now();
        let repaired = extent.repair_for(patience, |id, since| has_lapsed(now, id, since)).await;
        let Err(error) = repaired else { return Ok(()) };
        if extent.is_lost() && is_doubtful {
            *wasted.lock() += began.elapsed();
        } else if extent.is_lost() && began.elapsed() >= KEEP_TRYING_FOR {
            // If too many of its holders have left, the failure says nothing about the rest.
            let is_suspect = |&id: &NodeId| placed.extent.spares(is_there) >= 0 || !is_there(id);
            let holders = placed.incarnations().map(|(id, _)| id);
            self.waited_for.lock().extend(holders.filter(is_suspect));
        }
        Err((error, extent.is_lost()))
    }

    /// After a top-up that could not place an extent: lets drains pass, unless that would cost bytes.
    fn give_up_unless_needed(&self, error: Error, now: &Membership) -> Result<()> {
        if self.needs_any(&leaving(now), now) {
            return Err(error);
        }
        *self.given_up_for.lock() = now.changed;
        Ok(())
    }

    /// Whether some extent can be read only with the help of these nodes.
    fn needs_any(&self, nodes: &[NodeId], now: &Membership) -> bool {
        let serves = |id| serves(now, id);
        let extents =
            self.extents().into_iter().filter(|it| it.lies_on_any(nodes) && !it.is_lost());
        extents.filter_map(|it| it.placed()).any(|Placed { extent, .. }| {
            extent.spares(|id| serves(id) || nodes.contains(&id)) >= 0
                && extent.spares(|id| serves(id) && !nodes.contains(&id)) < 0
        })
    }
}

fn serves(membership: &Membership, id: NodeId) -> bool {
    membership.members.get(&id).is_some_and(|member| member.state.serves())
}

/// A drain outlasts an incarnation, so a node that is joining may have one under way.
fn leaving(membership: &Membership) -> Vec<NodeId> {
    let may_leave = |state| matches!(state, NodeState::Draining | NodeState::Joining);
    let leaving = membership.members.iter().filter(|(_, member)| may_leave(member.state));
    leaving.map(|(&id, _)| id).collect()
}

impl OpenWrite for Outgoing {
    fn topped_up_for(&self, membership: &Membership) -> Version {
        let leaving = leaving(membership);
        if leaving.is_empty() || self.has_committed() {
            return membership.changed;
        }
        // In this order, since a placement ends only after its extent lists its holders.
        let oldest = self.oldest_placement().unwrap_or(membership.changed);
        let is_behind = self.extents().iter().any(|it| it.lies_on_any(&leaving));
        let given_up_for = membership.changed.min(*self.given_up_for.lock());
        if is_behind { given_up_for } else { oldest.max(given_up_for) }
    }

    fn lacks_holders(&self, membership: &Membership) -> bool {
        let has_gone = |(id, since): (NodeId, Incarnation)| {
            membership
                .members
                .get(&id)
                .is_some_and(|it| !it.state.serves() || it.incarnation > since)
        };
        let lacks_any = |extent: &Arc<OpenExtent>| {
            !extent.is_lost() && extent.placed().is_some_and(|it| it.incarnations().any(has_gone))
        };
        let is_given_up = *self.given_up_for.lock() >= membership.changed;
        !self.has_committed() && !is_given_up && self.extents().iter().any(lacks_any)
    }
}

/// Keeps a transaction's extents protected as holders leave: while it is open, so that its end call
/// stays short, and afterwards, unless it has committed, for its views.
async fn top_up(outgoing: Weak<Outgoing>) {
    let Some(mut membership) = outgoing.upgrade().map(|outgoing| outgoing.node.roster.subscribe())
    else {
        return;
    };
    let mut unchecked = false;
    loop {
        let changed = timeout(LOOK_AGAIN_AFTER, membership.changed()).await.is_ok();
        let Some(outgoing) = outgoing.upgrade().filter(|outgoing| !outgoing.has_committed()) else {
            return;
        };
        if outgoing.is_committing() {
            unchecked |= changed;
        } else if changed || unchecked {
            let now = membership.borrow_and_update().clone();
            let repaired = if outgoing.may_yet_commit() {
                outgoing.topping_up.send_replace(true);
                let repaired =
                    outgoing.repair(&|id, incarnation| has_lapsed(&now, id, incarnation)).await;
                outgoing.topping_up.send_replace(false);
                repaired
            } else {
                outgoing.keep_readable(&now).await
            };
            // An extent that was in flight at the change is looked at once it has landed.
            unchecked = changed
                || repaired.is_err()
                || outgoing.topped_up_for(&now) < now.changed
                || outgoing.lacks_holders(&now);
            if repaired.is_ok() && outgoing.may_yet_commit() {
                let mut later = membership.clone();
                tokio::select! {
                    biased;
                    () = outgoing.until_ended() => {}
                    () = outgoing.until_doomed() => {}
                    _ = later.changed() => {}
                    () = outgoing.restore() => {}
                }
            }
        }
    }
}
