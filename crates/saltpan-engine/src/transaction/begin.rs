//! Beginning: take the locks, learn the version, pin it.

use std::sync::Arc;

use saltpan_proto::directory::{
    Answer, Applied, BeginQuery, Begun, Command, LockOwner, LockRequest, NodeState, Pin, Query,
};
use saltpan_proto::share::Payer;
use saltpan_proto::{
    Access, ArrayId, ArrayInfo, ArraySpec, Declared, Error, Index, Intent, Opened, Result,
    Selection, TxnId, User, Version, check_ranges,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::begin_queue::{ask_at, ask_in_batch};
use super::outgoing::Outgoing;
use super::{ArrayMap, Draft, OpenRange, Transaction};
use crate::membership::{Floor, Job, refresh_membership};
use crate::node::{Node, PATIENCE, RETRY_PAUSE, unexpected};

/// What a program asks for at begin.
#[derive(Clone, Debug)]
pub struct BeginRequest {
    /// Who asks.
    pub user: User,
    /// Which thread, for finding deadlocks.
    pub owner: LockOwner,
    /// The ranges and their intents.
    pub ranges: Vec<Declared>,
    /// For a read-only transaction: a version that a snapshot or another reader still pins.
    pub at: Option<Version>,
}

impl BeginRequest {
    fn any(&self, test: fn(&Intent) -> bool) -> bool {
        self.ranges.iter().any(|range| test(&range.intent))
    }
}

/// What a transaction holds before it looks at its ranges.
struct Footing {
    /// Absent if it only reads.
    job: Option<Job>,
    /// The version that it must see: the one at which it got its locks, or the one that it named.
    /// Otherwise it sees the newest.
    at: Option<Version>,
    /// Holds the version until it is pinned, unless that is a named, older one.
    floor: Floor,
    /// The ranges at that version, if the directory has said already.
    begun: Option<Begun>,
}

pub(crate) async fn begin(
    node: &Arc<Node>,
    request: BeginRequest,
    leave_queue_at: Option<Instant>,
) -> Result<Transaction> {
    check_allowed(node, &request).await?;
    let uid = request.user.uid;
    let pins_at = |version, needs_it: fn(&Intent) -> bool| {
        let ranges = request.ranges.iter().filter(|range| needs_it(&range.intent));
        let arrays = ranges.map(move |range| Pin { array: range.array, version, uid });
        node.pins.pin(arrays, request.owner.pid)
    };
    let Footing { job, at, floor: _floor, begun } =
        find_footing(node, &request, leave_queue_at).await?;
    // A floor does not hold a version that is older than itself.
    let _early = at.map(|version| pins_at(version, |_| true));
    let (begun, maps) = match begun {
        Some(begun) => (begun, vec![None; request.ranges.len()]),
        None => retry(|| resolve(node, &request, at)).await?,
    };
    // A writer that held the old version could be waiting for the room that it takes.
    let pins = pins_at(begun.version, Intent::reads);
    node.pins.observe(begun.version);
    node.count("begins", 1);

    let id = job.as_ref().map_or_else(|| read_only_id(node), Job::id);
    let ranges = (begun.ranges.iter().zip(request.ranges).zip(maps))
        .map(|((opened, declared), map)| OpenRange::new(opened.clone(), declared.intent, map))
        .collect();
    Ok(Transaction {
        node: node.clone(),
        id,
        version: begun.version,
        outgoing: Outgoing::new(node.clone(), id, Payer::of(&request.user)),
        user: request.user,
        pid: request.owner.pid,
        opened: begun.ranges,
        ranges,
        pins: vec![pins].into(),
        job,
    })
}

pub(crate) fn begin_spill(node: &Arc<Node>, user: &User, bytes: u64) -> Result<Transaction> {
    let spec = ArraySpec {
        name: "(a temporary)".into(),
        shape: vec![bytes],
        dtype: "|u1".into(),
        item_bytes: 1,
        scratch: true,
        attrs: String::new(),
        fill: Default::default(),
    };
    spec.check()?;
    let array = ArrayInfo { id: ArrayId(0), spec, access: Access { owner: 0, group: 0, mode: 0 } };
    let opened = Opened { array, selection: Selection::contiguous(0..bytes), shape: vec![bytes] };
    let id = read_only_id(node);
    Ok(Transaction {
        node: node.clone(),
        id,
        version: Version(0),
        user: user.clone(),
        pid: 0,
        ranges: vec![OpenRange::new(opened.clone(), Intent::Write(Index::default()), None)],
        opened: vec![opened],
        pins: Vec::new().into(),
        outgoing: Outgoing::new(node.clone(), id, Payer::of(user)),
        job: None,
    })
}

impl Transaction {
    /// A transaction over one of this one's ranges, as it is now. Neither sees what the other writes
    /// later. Like a temporary, it holds no locks and is never committed.
    pub fn fork(&self, range: usize) -> Result<Self> {
        let OpenRange { opened, intent, map, draft } = self.range(range, &(0..0))?;
        let range = OpenRange {
            opened: opened.clone(),
            intent: intent.clone(),
            map: map.clone(),
            draft: draft.fork(opened),
        };
        let id = read_only_id(&self.node);
        Ok(Self {
            node: self.node.clone(),
            id,
            version: self.version,
            user: self.user.clone(),
            pid: self.pid,
            opened: vec![Opened::clone(opened)],
            ranges: vec![range],
            pins: self.pins.lock().clone().into(),
            outgoing: Outgoing::new(self.node.clone(), id, self.outgoing.payer),
            job: None,
        })
    }
}

impl OpenRange {
    fn new(opened: Opened, intent: Intent, map: Option<Arc<ArrayMap>>) -> Self {
        Self { draft: Draft::new(&opened), opened: Arc::new(opened), intent, map }
    }
}

fn read_only_id(node: &Node) -> TxnId {
    node.ids.next_read_only(node.config.node, node.lease.life())
}

async fn check_allowed(node: &Node, request: &BeginRequest) -> Result<()> {
    check_ranges(request.ranges.iter())?;
    let writes = request.any(Intent::writes);
    if writes && request.at.is_some() {
        return Err(Error::BadValue("an old version can only be read".into()));
    }
    if writes && is_leaving(node).await {
        let why =
            format!("node {} is being drained; run the program on another node", node.config.node);
        return Err(Error::Unavailable(why));
    }
    Ok(())
}

/// The directory is asked before a program is sent away, since the drain may just have been undone.
async fn is_leaving(node: &Node) -> bool {
    let as_last_heard = || {
        matches!(
            node.roster.state(node.config.node),
            Some(NodeState::Draining | NodeState::Drained)
        )
    };
    as_last_heard() && (refresh_membership(node).await.is_err() || as_last_heard())
}

async fn find_footing(
    node: &Arc<Node>,
    request: &BeginRequest,
    leave_queue_at: Option<Instant>,
) -> Result<Footing> {
    const TIMED_OUT: &str =
        "timed out waiting for locks that another transaction holds; `saltpan top` shows which";
    if request.any(Intent::locks) {
        let _place = node.waiting.enter(request.user.uid)?;
        let locked = retry(|| lock(node, request, leave_queue_at)).await?;
        return locked.ok_or_else(|| Error::Unavailable(TIMED_OUT.into()));
    }
    let job = if request.any(Intent::writes) {
        Some(Job::start_writer(node, &request.user).await?)
    } else {
        Job::wait_for_service(node).await?;
        None
    };
    Ok(Footing { job, at: request.at, floor: node.pins.floor(), begun: None })
}

/// Rides out what passes by itself: a failover, a holder that is joining, this node's own rejoin.
async fn retry<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(Error::Unavailable(why) | Error::Refused(why)) if Instant::now() >= give_up => {
                return Err(Error::Unavailable(why));
            }
            Err(Error::Unavailable(_) | Error::Refused(_)) => sleep(RETRY_PAUSE).await,
            result => return result,
        }
    }
}

/// `None` if the request was still in the queue at `leave_queue_at`.
async fn lock(
    node: &Arc<Node>,
    request: &BeginRequest,
    leave_queue_at: Option<Instant>,
) -> Result<Option<Footing>> {
    let job = Job::start_locking(node, &request.user, request.owner).await?;
    let (txn, mut floor) = (job.id(), node.pins.floor());
    let granted = |version, floor, begun| {
        Ok(Some(Footing { job: Some(job), at: Some(version), floor, begun }))
    };
    let BeginRequest { user, owner, ranges, .. } = request.clone();
    match node.submit(Command::Lock(LockRequest { txn, user, owner, ranges })).await? {
        Applied::Granted(version) => return granted(version, floor, None),
        Applied::Begun(begun) => return granted(begun.version, floor, Some(begun)),
        Applied::Queued => {}
        other => return Err(unexpected(other)),
    }
    // The floor moves up with each answer, so that a long wait does not hold up collection.
    loop {
        let next = node.pins.floor();
        let watch = node.control.watch(Query::Granted { txn }, next.version, PATIENCE);
        let answer = match leave_queue_at {
            Some(deadline) => timeout_at(deadline, watch).await,
            None => Ok(watch.await),
        };
        let Ok(answer) = answer else { return Ok(None) };
        match answer? {
            Answer::Granted(version) => return granted(version, floor, None),
            Answer::Pending => floor = next,
            other => return Err(unexpected(other)),
        }
    }
}

/// Asks the directory about the ranges, and finds the cached maps of those that will be read.
async fn resolve(
    node: &Arc<Node>,
    request: &BeginRequest,
    at: Option<Version>,
) -> Result<(Begun, Vec<Option<Arc<ArrayMap>>>)> {
    let ranges = {
        let maps = node.maps.lock();
        request
            .ranges
            .iter()
            .map(|range| (range.clone(), maps.cached_version(range.array)))
            .collect()
    };
    let query = BeginQuery { user: request.user.clone(), ranges, at };
    // A voter that lags may not have heard of a `chmod` that has returned. So only a transaction
    // whose lock request was checked, as it was logged, may ask one.
    let mut begun = match at.filter(|_| request.at.is_none()) {
        None => ask_in_batch(node, query).await?,
        Some(granted) => ask_at(node, query, granted).await?,
    };
    let mut cache = node.maps.lock();
    let first_pages = std::mem::take(&mut begun.first_pages);
    let maps = (request.ranges.iter().zip(&begun.map_versions).zip(first_pages))
        .map(|((range, &map_version), page)| {
            range.intent.reads().then(|| cache.adopt(range.array, map_version, page))
        })
        .collect();
    Ok((begun, maps))
}
