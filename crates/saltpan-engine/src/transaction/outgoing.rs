//! All the extents that one transaction has sent, or is sending.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use saltpan_proto::share::Payer;
use saltpan_proto::{Error, Incarnation, NodeId, Result, ShardKey, TxnId};
use tokio::sync::watch;
use tokio::time::{Duration, timeout};

use super::fresh::Fresh;
use crate::node::Node;
use crate::shards::has_lapsed;

const MENDED_AT_ONCE: usize = 4;
/// How long each new extent gives way to a top-up.
const GIVE_WAY_FOR: Duration = Duration::from_millis(300);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Outgoing {
    pub node: Arc<Node>,
    pub id: TxnId,
    pub payer: Payer,
    state: Mutex<State>,
    in_flight: watch::Sender<usize>,
    topping_up: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    /// Those that were overwritten are weeded out before it grows.
    extents: Vec<Weak<Fresh>>,
    ended: bool,
    /// A commit record has been sent, so only the directory may free the shards.
    proposed: bool,
    failure: Option<Error>,
}

/// One extent on its way to its holders.
pub(super) struct InFlight(Arc<Outgoing>);

impl Drop for InFlight {
    fn drop(&mut self) {
        self.0.in_flight.send_modify(|count| *count -= 1);
    }
}

impl Outgoing {
    pub fn new(node: Arc<Node>, id: TxnId, payer: Payer) -> Arc<Self> {
        let (in_flight, topping_up) = (watch::Sender::new(0), watch::Sender::new(false));
        Arc::new(Self { node, id, payer, state: Mutex::default(), in_flight, topping_up })
    }

    /// Fails if the transaction has ended, or can no longer commit.
    pub fn check_open(&self) -> Result<()> {
        let state = self.state.lock();
        match &state.failure {
            Some(error) => Err(error.clone()),
            None if state.ended => Err(Error::BadValue("the transaction has ended".into())),
            None => Ok(()),
        }
    }

    /// Takes no more writes. True for the first caller only.
    pub fn end(&self) -> bool {
        !std::mem::replace(&mut self.state.lock().ended, true)
    }

    /// Dooms the transaction, because some of its bytes are nowhere.
    pub fn fail(&self, error: Error) -> Error {
        self.state.lock().failure.get_or_insert(error).clone()
    }

    pub fn mark_proposed(&self) {
        self.state.lock().proposed = true;
    }

    pub fn was_proposed(&self) -> bool {
        self.state.lock().proposed
    }

    pub fn enlist(self: &Arc<Self>, extent: &Arc<Fresh>) {
        let mut state = self.state.lock();
        let is_first = state.extents.is_empty();
        if is_first && !self.id.is_read_only() {
            self.node.host.spawn(top_up(Arc::downgrade(self)));
        }
        if state.extents.len() == state.extents.capacity() {
            state.extents.retain(|extent| extent.strong_count() > 0);
        }
        state.extents.push(Arc::downgrade(extent));
    }

    /// The extents that have not been wholly overwritten.
    pub fn extents(&self) -> Vec<Arc<Fresh>> {
        self.state.lock().extents.iter().filter_map(Weak::upgrade).collect()
    }

    /// Counts some that have been overwritten too.
    pub fn extent_count(&self) -> u64 {
        self.state.lock().extents.len() as u64
    }

    pub fn start_placing(self: &Arc<Self>) -> InFlight {
        self.in_flight.send_modify(|count| *count += 1);
        InFlight(self.clone())
    }

    /// Waits until every sealed extent is on its holders.
    pub async fn landed(&self) -> Result<()> {
        let _ = self.in_flight.subscribe().wait_for(|&count| count == 0).await;
        self.state.lock().failure.clone().map_or(Ok(()), Err)
    }

    /// Slows the writer while its earlier extents are being topped up. Its stores may take as long
    /// as they must, and its end call may not.
    pub async fn give_way(&self) {
        if *self.topping_up.borrow() {
            let _ = timeout(GIVE_WAY_FOR, self.topping_up.subscribe().wait_for(|&is| !is)).await;
        }
    }

    /// Replaces or reconfirms, in every extent, the holders that are in `doubt`.
    pub async fn mend(&self, doubt: &(dyn Fn(NodeId, Incarnation) -> bool + Sync)) -> Result<()> {
        let needs_it = |extent: &Arc<Fresh>| {
            extent.placed().is_some_and(|placed| {
                placed.incarnations().any(|(id, incarnation)| doubt(id, incarnation))
            })
        };
        let extents: Vec<_> = self.extents().into_iter().filter(needs_it).collect();
        let mends = stream::iter(extents).map(|extent| async move { extent.mend(doubt).await });
        mends.buffer_unordered(MENDED_AT_ONCE).try_collect().await
    }

    /// Places anew, on other nodes, these shards that their holders have lost.
    pub async fn replace_missing(&self, missing: &[(NodeId, ShardKey)]) -> Result<()> {
        let mut holders: BTreeMap<_, Vec<_>> = BTreeMap::new();
        missing
            .iter()
            .for_each(|(node, key)| holders.entry(key.name.extent).or_default().push(*node));
        let with_holders = |extent: Arc<Fresh>| Some((holders.remove(&extent.id())?, extent));
        let extents: Vec<_> = self.extents().into_iter().filter_map(with_holders).collect();
        let mends =
            stream::iter(extents).map(|(nodes, extent)| async move { extent.leave(&nodes).await });
        mends.buffer_unordered(MENDED_AT_ONCE).try_collect().await
    }
}

/// Keeps an open transaction's extents protected as holders leave, so that its end call stays short.
async fn top_up(outgoing: Weak<Outgoing>) {
    let Some(mut membership) = outgoing.upgrade().map(|outgoing| outgoing.node.roster.subscribe())
    else {
        return;
    };
    let mut unchecked = false;
    loop {
        let changed = timeout(LOOK_AGAIN_AFTER, membership.changed()).await.is_ok();
        let Some(outgoing) = outgoing.upgrade().filter(|outgoing| outgoing.check_open().is_ok())
        else {
            return;
        };
        // An extent that was in flight at the change is looked at once it has landed.
        if changed || unchecked {
            let now = membership.borrow_and_update().clone();
            outgoing.topping_up.send_replace(true);
            let mended = outgoing.mend(&|id, incarnation| has_lapsed(&now, id, incarnation)).await;
            outgoing.topping_up.send_replace(false);
            unchecked = changed || mended.is_err();
        }
    }
}
