//! Beginning: take the locks, learn the version, pin it.

use std::sync::Arc;

use saltpan_proto::directory::{
    Answer, Applied, BeginQuery, Begun, Command, LockOwner, LockRequest, NodeState, Pin, Query,
};
use saltpan_proto::{
    Access, ArrayId, ArrayInfo, ArraySpec, Declared, Error, Index, Intent, Opened, Result,
    Selection, User, Version,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::begin_queue::ask_at;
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

pub(crate) async fn begin(
    node: &Arc<Node>,
    request: BeginRequest,
    leave_queue_at: Option<Instant>,
) -> Result<Transaction> {
    let any = |test: fn(&Intent) -> bool| request.ranges.iter().any(|range| test(&range.intent));
    let writes = any(Intent::writes);
    if writes && request.at.is_some() {
        return Err(Error::BadValue("an old version can only be read".into()));
    }
    if writes && is_leaving(node).await {
        let why =
            format!("node {} is being drained; run the program on another node", node.config.node);
        return Err(Error::Unavailable(why));
    }
    let pins_at = |version, needs_it: fn(&Intent) -> bool| {
        let ranges = request.ranges.iter().filter(|range| needs_it(&range.intent));
        let arrays = ranges.map(move |range| Pin { array: range.array, version });
        node.pins.pin(arrays, request.owner.pid)
    };
    let mut begun = None;
    let (job, at, _floor) = if any(Intent::locks) {
        let grant = retry(|| lock(node, &request, leave_queue_at)).await?.ok_or_else(|| {
            Error::Unavailable("timed out waiting for locks that another transaction holds; `saltpan top` shows which".into())
        })?;
        begun = grant.begun;
        (Some(grant.job), Some(grant.version), grant.floor)
    } else if writes {
        (Some(Job::start(node, &request.user).await?), None, node.pins.floor())
    } else {
        Job::wait_for_service(node).await?;
        (None, request.at, node.pins.floor())
    };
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

    let id = job.as_ref().map_or_else(|| node.lease.next_read_only_id(node.config.node), Job::id);
    let ranges = (begun.ranges.iter().zip(request.ranges).zip(maps))
        .map(|((opened, declared), map)| OpenRange::new(opened.clone(), declared.intent, map))
        .collect();
    Ok(Transaction {
        node: node.clone(),
        id,
        version: begun.version,
        user: request.user,
        pid: request.owner.pid,
        opened: begun.ranges,
        ranges,
        pins: vec![pins].into(),
        outgoing: Outgoing::new(node.clone(), id),
        job,
    })
}

pub(crate) fn begin_spill(node: &Arc<Node>, bytes: u64) -> Result<Transaction> {
    let spec = ArraySpec {
        name: "(a temporary)".into(),
        shape: vec![bytes],
        dtype: "|u1".into(),
        item_bytes: 1,
        scratch: true,
        attrs: String::new(),
    };
    spec.check()?;
    let array = ArrayInfo { id: ArrayId(0), spec, access: Access { owner: 0, group: 0, mode: 0 } };
    let opened = Opened { array, selection: Selection::contiguous(0..bytes), shape: vec![bytes] };
    let id = node.lease.next_read_only_id(node.config.node);
    Ok(Transaction {
        node: node.clone(),
        id,
        version: Version(0),
        user: User { uid: 0, gids: Vec::new(), operator: false },
        pid: 0,
        ranges: vec![OpenRange::new(opened.clone(), Intent::Write(Index::default()), None)],
        opened: vec![opened],
        pins: Vec::new().into(),
        outgoing: Outgoing::new(node.clone(), id),
        job: None,
    })
}

impl OpenRange {
    fn new(opened: Opened, intent: Intent, map: Option<Arc<ArrayMap>>) -> Self {
        Self { draft: Draft::new(&opened), opened: Arc::new(opened), intent, map }
    }
}

/// The directory is asked before a program is sent away, since the drain may just have been undone.
async fn is_leaving(node: &Node) -> bool {
    let as_last_heard = || {
        let membership = node.roster.membership();
        let own = membership.members.get(&node.config.node);
        own.is_some_and(|member| matches!(member.state, NodeState::Draining | NodeState::Drained))
    };
    as_last_heard() && (refresh_membership(node).await.is_err() || as_last_heard())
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

/// Locks that are held.
struct Grant {
    job: Job,
    /// At which they were got.
    version: Version,
    /// Under that version.
    floor: Floor,
    /// The ranges at that version, if the directory has said already.
    begun: Option<Begun>,
}

/// `None` if the request was still in the queue at `leave_queue_at`.
async fn lock(
    node: &Arc<Node>,
    request: &BeginRequest,
    leave_queue_at: Option<Instant>,
) -> Result<Option<Grant>> {
    let job = Job::start_locking(node, &request.user, request.owner).await?;
    let mut floor = node.pins.floor();
    let lock = LockRequest {
        txn: job.id(),
        user: request.user.clone(),
        owner: request.owner,
        ranges: request.ranges.clone(),
    };
    match node.submit(Command::Lock(lock)).await? {
        Applied::Granted(version) => return Ok(Some(Grant { job, version, floor, begun: None })),
        Applied::Begun(begun) => {
            return Ok(Some(Grant { job, version: begun.version, floor, begun: Some(begun) }));
        }
        Applied::Queued => {}
        other => return Err(unexpected(other)),
    }
    // The floor moves up with each answer, so that a long wait does not hold up collection.
    loop {
        let next = node.pins.floor();
        let watch = node.control.watch(Query::Granted { txn: job.id() }, next.version, PATIENCE);
        let answer = match leave_queue_at {
            Some(deadline) => timeout_at(deadline, watch).await,
            None => Ok(watch.await),
        };
        let Ok(answer) = answer else { return Ok(None) };
        match answer? {
            Answer::Granted(version) => {
                return Ok(Some(Grant { job, version, floor, begun: None }));
            }
            Answer::Pending => floor = next,
            other => return Err(unexpected(other)),
        }
    }
}

/// Asks the directory about the ranges, and finds the cached maps of those that will be read.
async fn resolve(
    node: &Node,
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
    let mut begun = match at {
        None => node.begins.ask(query).await?,
        Some(version) => ask_at(node, query, version).await?,
    };
    let mut cache = node.maps.lock();
    let maps = (request
        .ranges
        .iter()
        .zip(&begun.map_versions)
        .zip(std::mem::take(&mut begun.first_pages)))
    .map(|((range, &map_version), page)| {
        range.intent.reads().then(|| cache.adopt(range.array, map_version, page))
    })
    .collect();
    Ok((begun, maps))
}
