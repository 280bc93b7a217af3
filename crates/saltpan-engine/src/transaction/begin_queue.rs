//! One question to the directory for all of a user's begins that are waiting on this node.
//!
//! A begin never joins a question that is already under way: its version must be confirmed by a
//! quorum after the begin was called. Users do not share questions, so none waits for another's.
//! Neighbours are asked for as one [hull](super::begin_hull).

use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_consensus::{Freshness, on_behalf_of};
use saltpan_proto::directory::{Answer, BeginQuery, Begun, MAX_JOINT_TXNS, Query};
use saltpan_proto::planted::Bug;
use saltpan_proto::{Declared, Error, Result, Version};
use saltpan_runtime::Gathering;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::begin_hull::{Hull, hulls};
use super::begin_query::Resolved;
use super::linger::LOOK_SOON;
use crate::calls::unexpected;
use crate::node::{IN_ITS_TURN, Node};

/// So many ranges are looked through for neighbours at a time.
const MAX_GATHERED_RANGES: usize = 8192;
/// A begin or a hull with more ranges than this is asked for alone.
const MAX_QUESTION_RANGES: usize = 1024;
/// A follower answers for hulls that stand for this many times the least size of a cohort, in ranges.
const MORE_RANGES_FOR_FOLLOWER: usize = 4;

/// A question waits for other ranks for at most so many times [`LOOK_SOON`].
const MOST_LOOKS: usize = 30;
/// After ranks have begun together, so many begins that are alone in the queue wait once.
const LONE_WAITS: u8 = 3;

/// The locks of some transactions.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    /// When they got them.
    pub version: Version,
    /// How many of this node's transactions did.
    pub peers: usize,
}

/// A user, and the version of the begins' locks if they have any.
type Key = (u32, Option<Version>);

struct Waiting {
    query: BeginQuery,
    may_share: bool,
}

#[derive(Clone)]
enum Reply {
    Own(Arc<Resolved>),
    OfHull(Arc<Resolved>),
    /// Its hull has failed, perhaps for bytes that it does not read.
    AskAlone,
    Failed(Error),
}

/// Bounded by the calls that the node's programs may have in flight.
#[derive(Default)]
pub(crate) struct BeginQueue {
    waiting: Gathering<Key, Waiting, Reply>,
    /// The last user whose ranks began together, and how many more lone begins of theirs wait for others.
    expected: Mutex<(u32, u8)>,
}

/// Resolves a begin's ranges. Without a `grant`, that is with the newest permissions, and at the newest
/// version unless it names one. With one, any voter that has reached its version can do it.
pub(super) async fn ask(
    node: &Arc<Node>,
    (declared, query): (&[Declared], impl Fn() -> BeginQuery),
    grant: Option<Grant>,
) -> Result<Resolved> {
    let mut may_share = true;
    loop {
        let (waiting, (responder, reply)) =
            (Waiting { query: query(), may_share }, oneshot::channel());
        let key @ (uid, _) = (waiting.query.user.uid, grant.map(|it| it.version));
        if node.begins.waiting.push(key, (waiting, responder)) {
            let peers = grant.map_or(1, |it| it.peers);
            node.host.spawn(on_behalf_of(uid, send_questions(node.clone(), key, peers)));
        }
        match reply.await.map_err(|_| unexpected("too few answers"))? {
            Reply::Own(resolved) => return Ok(Arc::unwrap_or_clone(resolved)),
            Reply::OfHull(hull) => return hull.narrowed(declared.iter().map(|it| &it.intent)),
            Reply::AskAlone => may_share = false,
            Reply::Failed(error) => return Err(error),
        }
    }
}

type Responders = Vec<Option<oneshot::Sender<Reply>>>;

async fn send_questions(node: Arc<Node>, key: Key, peers: usize) {
    let queue = &node.begins.waiting;
    // The others of a joint grant have been woken already.
    if queue.len(key) < peers {
        sleep(LOOK_SOON).await;
    }
    let weigh = |it: &Waiting| it.query.ranges.len().max(1);
    loop {
        if key.1.is_none() {
            await_other_ranks(&node, key).await;
        }
        let Some(group) = queue.next_group(key, MAX_GATHERED_RANGES, weigh) else { return };
        let (sharing, alone): (Vec<_>, Vec<_>) = group.into_iter().partition(|it| it.0.may_share);
        let (queries, mut responders): (Vec<_>, Responders) =
            sharing.into_iter().map(|(it, responder)| (it.query, Some(responder))).unzip();
        let mut unasked = hulls(queries);
        for (Waiting { query, .. }, responder) in alone {
            unasked.push(Hull::of(responders.len(), query));
            responders.push(Some(responder));
        }
        while !unasked.is_empty() {
            let question = take_question(&mut unasked);
            if let Err(error) = answer(&node, key, question, &mut responders).await {
                // Those that came meanwhile have watched the same silence, and decide for
                // themselves whether to try again.
                let later = queue.take_all(key).into_iter().map(|(_, responder)| responder);
                let all = responders.into_iter().flatten().chain(later);
                all.for_each(|it| drop(it.send(Reply::Failed(error.clone()))));
                break;
            }
        }
    }
}

/// Waits while begins of several ranges each keep coming, as when a job's ranks read a step back. They
/// would otherwise make a question for each round trip, and each with the same mosaics in its answer.
async fn await_other_ranks(node: &Node, key: Key) {
    let (queue, least_ranges) = (&node.begins.waiting, node.config.least_packed_ranges / 2);
    let count = || queue.count(key, |it| it.may_share && it.query.ranges.len() >= least_ranges);
    let mut last = match &mut *node.begins.expected.lock() {
        (uid, waits_left @ 1..) if *uid == key.0 && count() == 1 => {
            *waits_left -= 1;
            0
        }
        _ => 1,
    };
    for _ in 0..MOST_LOOKS {
        let arrived = count();
        if arrived <= std::mem::replace(&mut last, arrived) || arrived >= MAX_JOINT_TXNS {
            return;
        }
        sleep(LOOK_SOON).await;
    }
}

fn take_question(unasked: &mut Vec<Hull>) -> Vec<Hull> {
    let mut ranges = 0;
    let fitting = unasked.iter().take_while(|hull| {
        ranges += hull.query.ranges.len().max(1);
        ranges <= MAX_QUESTION_RANGES
    });
    let count = fitting.count().max(1);
    unasked.drain(..count).collect()
}

/// Asks one question, and replies to its members unless it fails as a whole.
async fn answer(
    node: &Node,
    key: Key,
    hulls: Vec<Hull>,
    responders: &mut Responders,
) -> Result<()> {
    let answers = ask_directory(node, key, &hulls).await?;
    // Only one of the begins is told of each change.
    let changes = answers.iter().flatten().flat_map(|begun| &begun.map_changes);
    changes.for_each(|changes| node.maps.lock().advance(changes));
    for (hull, answer) in hulls.iter().zip(answers) {
        let reply = reply_to(node, hull, answer);
        if Bug::LateBegin.is_planted() {
            reply_to_later(node, key, hull, &reply);
        }
        let members = hull.members.iter().filter_map(|&place| responders[place].take());
        let replies = std::iter::repeat_n(reply, hull.members.len());
        members.zip(replies).for_each(|(member, reply)| drop(member.send(reply)));
    }
    Ok(())
}

async fn ask_directory(
    node: &Node,
    (uid, granted): Key,
    hulls: &[Hull],
) -> Result<Vec<Result<Begun>>> {
    let freshness = match granted {
        Some(version) => Freshness::AtLeast(version),
        None if Bug::StaleBegin.is_planted() => Freshness::AtLeast(node.pins.newest_known()),
        None if Bug::StaleRights.is_planted() => {
            let named: Option<Vec<_>> = hulls.iter().map(|hull| hull.query.at).collect();
            named.into_iter().flatten().max().map_or(Freshness::Newest, Freshness::AtLeast)
        }
        None => Freshness::Newest,
    };
    node.count("begin_batches", granted.is_none().into());
    let shared = hulls.iter().filter(|hull| hull.members.len() > 1);
    let ranges: usize = shared.map(|hull| hull.members.len() * hull.query.ranges.len()).sum();
    let question = Query::Begin(hulls.iter().map(|hull| hull.query.clone()).collect());
    let answer = if ranges >= MORE_RANGES_FOR_FOLLOWER * node.config.least_packed_ranges {
        node.count("begin_batches_for_followers", 1);
        *node.begins.expected.lock() = (uid, LONE_WAITS);
        Box::pin(node.control.ask_follower(question, freshness, IN_ITS_TURN)).await?
    } else {
        node.control.ask(question, freshness, IN_ITS_TURN).await?
    };
    match answer {
        Answer::Begin(answers) => Ok(answers),
        other => Err(unexpected(other)),
    }
}

fn reply_to(node: &Node, hull: &Hull, answer: Result<Begun>) -> Reply {
    let adopt = |begun| {
        node.count("begins_shared", hull.members.len() as u64 - 1);
        Arc::new(Resolved::adopt(node, begun, hull.query.ranges.iter().map(|(range, _)| range)))
    };
    match answer {
        Ok(begun) if !hull.is_wider => Reply::Own(adopt(begun)),
        Ok(begun) if begun.unchecked.is_empty() && !begun.lacks_boxed_page => {
            Reply::OfHull(adopt(begun))
        }
        Err(error) if !hull.is_wider || Bug::SharedLoss.is_planted() => Reply::Failed(error),
        _ => {
            node.count("hulls_given_up", 1);
            Reply::AskAlone
        }
    }
}

/// See [`Bug::LateBegin`].
fn reply_to_later(node: &Node, key: Key, hull: &Hull, reply: &Reply) {
    let (Reply::Own(resolved) | Reply::OfHull(resolved)) = reply else { return };
    for (waiting, responder) in node.begins.waiting.take_all(key) {
        match hull.covers(&waiting.query) {
            true => drop(responder.send(Reply::OfHull(resolved.clone()))),
            false => drop(node.begins.waiting.push(key, (waiting, responder))),
        }
    }
}
