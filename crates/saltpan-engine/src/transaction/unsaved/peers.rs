//! What the nodes of a job ask each other between two saves, and both sides of those calls.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use saltpan_consensus::on_behalf_of;
use saltpan_proto::{BLOCK_BYTES, Error, NodeId, Result, Selection, TxnId};
use saltpan_runtime::{Handler, Lane, Message, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::UnsavedSteps;
use super::interval::Interval;
use super::layer::{Known, Layer, LayerInfo};
use super::region::Region;
use super::waits::Wait;
use crate::calls::{Backoff, KEEP_TRYING_FOR, SMALL_BYTES, unpack};
use crate::node::Node;

/// A hold is renewed this often, and ends if it has not been for so long.
const RENEW_EVERY: Duration = Duration::from_secs(5);
const HOLD_FOR: Duration = Duration::from_secs(60);
/// For how long a view that has outlived its interval tries to reach a layer.
const LATE_READ_WITHIN: Duration = Duration::from_secs(8);
/// Each node hears of a new interval by itself, so a call may come a little sooner.
const SHORT_PAUSE: Duration = Duration::from_millis(1);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// To the batch's node: the caller is about to write these. Answered by `Rivals`.
    Claim { batch: TxnId, caller: NodeId, regions: Vec<Region> },
    /// Gives up the claims that meet these, once no part has them open. Answered by `Layers`.
    Yield { batch: TxnId, step: u64, regions: Vec<Region>, wait: Option<Duration> },
    /// Places, renews or ends a hold. Answered by `Done`.
    Hold(HoldTerms),
    /// Answered by `Runs`, whose bytes are the body.
    Read { layers: Vec<u64>, selection: Selection, packed: Range<u64> },
    /// To the batch's node: a begin is still waiting. Answered by `Done` or `Deadlock`.
    Wait { batch: TxnId, wait: Wait },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    /// The other nodes that have claimed any of those bytes.
    Rivals(BTreeSet<NodeId>),
    /// Those of that step which meet the regions.
    Layers(Vec<LayerInfo>),
    Done,
    /// Those of each layer.
    Runs(Vec<Vec<Range<u64>>>),
    /// The node does not have the interval, or not yet.
    NoInterval,
    /// That wait would never end.
    Deadlock,
}

/// This node's intervals and layers, as other nodes and its own programs find them.
#[derive(Default)]
pub(crate) struct Catalog {
    entries: Mutex<Entries>,
    /// The intervals of the node's last process, until their teams take them.
    pub(super) handed_over: Mutex<Vec<UnsavedSteps>>,
}

#[derive(Default)]
struct Entries {
    intervals: Vec<Weak<Interval>>,
    /// With their users.
    layers: BTreeMap<u64, (u32, Weak<Layer>)>,
    /// The dead entries of `layers` are weeded out when it has this many.
    weed_at: usize,
    holds: BTreeMap<u64, Held>,
    is_expiring_holds: bool,
}

/// A [`Hold`], on the node that has its layers.
struct Held {
    renewed: Instant,
    uid: u32,
    terms: HoldTerms,
    _layers: Vec<Arc<Layer>>,
}

impl Catalog {
    pub(super) fn intervals(&self) -> Vec<Arc<Interval>> {
        self.entries.lock().intervals.iter().filter_map(Weak::upgrade).collect()
    }

    /// The holds of other nodes, each with its user.
    pub(super) fn holds(&self) -> Vec<(u32, HoldTerms)> {
        self.entries.lock().holds.values().map(|it| (it.uid, it.terms.clone())).collect()
    }

    pub(super) fn add_interval(&self, interval: &Arc<Interval>) {
        let intervals = &mut self.entries.lock().intervals;
        intervals.retain(|it| it.strong_count() > 0);
        intervals.push(Arc::downgrade(interval));
    }

    pub(super) fn find(
        &self,
        uid: u32,
        is_it: impl Fn(&Interval) -> bool,
    ) -> Option<Arc<Interval>> {
        self.intervals()
            .into_iter()
            .find(|it| it.peers.uid == uid && it.peers.is_open() && is_it(it))
    }

    pub(super) fn add_layer(&self, id: u64, uid: u32, layer: &Arc<Layer>) {
        let mut entries = self.entries.lock();
        if entries.layers.len() >= entries.weed_at {
            entries.layers.retain(|_, (_, layer)| layer.strong_count() > 0);
            entries.weed_at = 64 + 2 * entries.layers.len();
        }
        entries.layers.insert(id, (uid, Arc::downgrade(layer)));
    }

    pub(super) fn layer(&self, uid: u32, id: u64) -> Option<Arc<Layer>> {
        self.entries.lock().layers.get(&id).filter(|it| it.0 == uid)?.1.upgrade()
    }
}

/// How one interval on this node calls the others.
#[derive(Clone)]
pub(super) struct Peers {
    pub node: Arc<Node>,
    pub uid: u32,
    is_open: Arc<AtomicBool>,
}

impl Peers {
    pub fn new(node: Arc<Node>, uid: u32) -> Self {
        Self { node, uid, is_open: Arc::new(true.into()) }
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::SeqCst)
    }

    pub fn close(&self) {
        self.is_open.store(false, Ordering::SeqCst);
    }

    /// Tries for as long as the job goes on, which it does not if the node is lost.
    pub async fn call(&self, to: NodeId, lane: Lane, request: &Request) -> Result<(Reply, Bytes)> {
        let patience = if self.is_open() { Duration::ZERO } else { LATE_READ_WITHIN };
        let (mut failed_at, mut backoff) = (None, Backoff::new());
        for attempt in 0.. {
            let answer = self.call_once(to, lane, request).await;
            let is_early = matches!(answer, Some(Ok((Reply::NoInterval, _))));
            if let Some(answer) = answer.filter(|_| !is_early) {
                return answer;
            }
            let limit = if self.is_open() { KEEP_TRYING_FOR } else { patience };
            if failed_at.get_or_insert_with(Instant::now).elapsed() >= limit {
                break;
            }
            if is_early && attempt < 20 { sleep(SHORT_PAUSE).await } else { backoff.wait().await }
        }
        Err(Error::unavailable(format!(
            "node {to}, which has some of the job's unsaved steps, does not answer"
        )))
    }

    async fn call_once(
        &self,
        to: NodeId,
        lane: Lane,
        request: &Request,
    ) -> Option<Result<(Reply, Bytes)>> {
        let (address, request) =
            (self.node.roster.address(to)?, Message::new(&(to, self.uid, request)));
        let call = self.node.network.call(&address, lane, Service::Unsaved, request);
        let answer = on_behalf_of(self.uid, call).await.ok()?;
        Some(answer.decode::<Result<Reply>>().ok()?.map(|reply| (reply, answer.body)))
    }

    /// The holds for those of the `layers` that are on other nodes. Those nodes have yet to be told.
    pub fn holds_for<'a>(&self, layers: impl Iterator<Item = &'a Known>) -> Arc<[Hold]> {
        let mut by_node = BTreeMap::<_, BTreeSet<_>>::new();
        for Known { info, .. } in layers.filter(|it| it.own.is_none()) {
            by_node.entry(info.node).or_default().insert(info.id);
        }
        let hold = |(at, ids)| {
            let terms = HoldTerms { at, id: self.node.host.random(), layers: Vec::from_iter(ids) };
            Hold { terms, alive: OnceLock::new() }
        };
        by_node.into_iter().map(hold).collect()
    }

    /// Tells those nodes now.
    pub async fn place(&self, holds: &[Hold]) -> Result<()> {
        let place = |hold: &Hold| {
            let terms = hold.start(self).clone();
            async move { self.call(terms.at, Lane::Urgent, &Request::Hold(terms)).await }
        };
        try_join_all(Vec::from_iter(holds.iter().map(place))).await.map(drop)
    }
}

/// Keeps some layers on another node until it is dropped, from when that node is told.
///
/// No node drops an earlier step's layer before the present step has ended. So a hold on such layers goes
/// with the round that ends the step, and only if some view still needs it then.
pub(super) struct Hold {
    terms: HoldTerms,
    alive: OnceLock<oneshot::Sender<()>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct HoldTerms {
    pub at: NodeId,
    id: u64,
    /// With none, the hold has ended.
    pub layers: Vec<u64>,
}

impl Hold {
    /// From now on it is renewed, and ended when it is dropped. Gives what its node must be told.
    pub fn start(&self, peers: &Peers) -> &HoldTerms {
        self.alive.get_or_init(|| {
            let ((alive, mut dropped), terms, caller) =
                (oneshot::channel(), self.terms.clone(), peers.clone());
            peers.node.host.spawn(async move {
                while timeout(RENEW_EVERY, &mut dropped).await.is_err() {
                    caller.call_once(terms.at, Lane::Urgent, &Request::Hold(terms.clone())).await;
                }
                let end = Request::Hold(HoldTerms { layers: Vec::new(), ..terms });
                caller.call_once(terms.at, Lane::Urgent, &end).await;
            });
            alive
        });
        &self.terms
    }
}

/// Places, renews or ends a hold on this node's layers. An end is remembered, since it may come first.
pub(super) fn keep(node: &Arc<Node>, uid: u32, terms: HoldTerms) -> Result<()> {
    let layers =
        Result::<Vec<_>>::from_iter(terms.layers.iter().map(|&id| own_layer(node, uid, id)))?;
    let mut entries = node.unsaved.entries.lock();
    if entries.holds.get(&terms.id).is_none_or(|it| !it.terms.layers.is_empty()) {
        entries
            .holds
            .insert(terms.id, Held { renewed: Instant::now(), uid, terms, _layers: layers });
    }
    if !std::mem::replace(&mut entries.is_expiring_holds, true) {
        node.host.spawn(expire_holds(node.clone()));
    }
    Ok(())
}

fn own_layer(node: &Node, uid: u32, id: u64) -> Result<Arc<Layer>> {
    node.unsaved.layer(uid, id).ok_or_else(|| {
        let node = node.config.node;
        Error::unavailable(format!("node {node} no longer has the unsaved step that wrote them"))
    })
}

/// What a layer on another node has of some packed offsets.
pub(super) struct Patch {
    runs: Vec<Range<u64>>,
    bytes: Bytes,
}

impl Patch {
    pub fn each(self, take: &mut impl FnMut(u64, &[u8])) {
        let mut rest = &self.bytes[..];
        for run in self.runs {
            let bytes = rest.split_off(..(run.end - run.start) as usize);
            bytes.into_iter().for_each(|bytes| take(run.start, bytes));
        }
    }
}

/// Asks one node for some of its `layers`, which have at most so many of those bytes in all.
pub(super) async fn read(
    peers: &Peers,
    (node, layers, most_bytes): (NodeId, Vec<u64>, u64),
    (selection, packed): (&Selection, Range<u64>),
) -> Result<Vec<Patch>> {
    let (lane, count) =
        (if most_bytes <= SMALL_BYTES { Lane::Urgent } else { Lane::Read }, layers.len());
    let request = Request::Read { layers, selection: selection.clone(), packed };
    let (reply, mut bytes) = peers.call(node, lane, &request).await?;
    peers.node.count("unsaved_fetches", 1);
    peers.node.count("unsaved_fetched_bytes", bytes.len() as u64);
    let patch = |runs: Vec<Range<u64>>| {
        let len = runs.iter().map(|it| (it.end - it.start) as usize).sum();
        (len <= bytes.len()).then(|| Patch { runs, bytes: bytes.split_to(len) })
    };
    let patches =
        Option::<Vec<_>>::from_iter(unpack!(reply, Reply::Runs(it) => it)?.into_iter().map(patch));
    patches
        .filter(|it| it.len() == count)
        .ok_or_else(|| Error::unavailable("unsaved bytes are missing"))
}

/// Answers [`Service::Unsaved`].
pub(crate) struct Server(pub Arc<Node>);

impl Handler for Server {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        let answer = async move {
            let own = self.0.config.node;
            let (_, uid, request) =
                request.decode::<(NodeId, _, _)>().ok().filter(|it| it.0 == own)?;
            let mut body = Vec::new();
            let reply = self.answer(uid, request, &mut body).await;
            Some(Message::with_body(&reply, body.into()))
        };
        answer.map(Option::unwrap_or_default).boxed()
    }
}

impl Server {
    async fn answer(&self, uid: u32, request: Request, body: &mut Vec<u8>) -> Result<Reply> {
        let node = &self.0;
        let interval = |batch| node.unsaved.find(uid, |it| it.batch == batch);
        match request {
            Request::Claim { batch, caller, regions } => Ok(interval(batch)
                .and_then(|it| it.register(caller, &regions))
                .map_or(Reply::NoInterval, Reply::Rivals)),
            Request::Yield { batch, step, regions, wait } => match interval(batch) {
                Some(interval) => match interval.give_way(step, &regions, wait).await {
                    // The node's next process may have it.
                    _ if !interval.peers.is_open() => Ok(Reply::NoInterval),
                    layers => layers.map(Reply::Layers),
                },
                None => Ok(Reply::NoInterval),
            },
            Request::Wait { batch, wait } => Ok(match interval(batch) {
                Some(it) if it.state.lock().waits.report(wait, Instant::now()) => Reply::Deadlock,
                Some(_) => Reply::Done,
                None => Reply::NoInterval,
            }),
            Request::Hold(terms) => keep(node, uid, terms).map(|()| Reply::Done),
            Request::Read { layers, selection, packed } => {
                let most_bytes = (packed.end - packed.start).saturating_mul(layers.len() as u64);
                let _room = node.serving.reserve(most_bytes.min(BLOCK_BYTES)).await;
                let mut all = Vec::new();
                for id in layers {
                    let (layer, mut runs) = (own_layer(node, uid, id)?, Vec::<Range<u64>>::new());
                    let take = &mut |offset, bytes: &[u8]| {
                        let end = offset + bytes.len() as u64;
                        match runs.last_mut().filter(|last| last.end == offset) {
                            Some(last) => last.end = end,
                            None => runs.push(offset..end),
                        }
                        body.extend_from_slice(bytes);
                    };
                    layer.read(node, (&selection, packed.clone()), take).await?;
                    all.push(runs);
                }
                Ok(Reply::Runs(all))
            }
        }
    }
}

async fn expire_holds(node: Arc<Node>) {
    loop {
        sleep(RENEW_EVERY).await;
        let mut entries = node.unsaved.entries.lock();
        entries.holds.retain(|_, it| it.renewed.elapsed() < HOLD_FOR);
        if entries.holds.is_empty() {
            return entries.is_expiring_holds = false;
        }
    }
}
