//! Commit and abort. A commit is proposed only once every extent is *protected*: enough holders for
//! `Layout::is_protected` have answered their puts, which they do after the fsync (see `shards/holder.rs`),
//! and have answered again since the end call began (see `live_holders.rs`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltpan_proto::directory::{
    Answer, Applied, ArrayWrite, Command, Commit, NodeState, Pin, Query, Revised, SeenLength,
    Stage, Unpublished,
};
use saltpan_proto::planted::Bug;
use saltpan_proto::share::Limit;
use saltpan_proto::{
    ArrayId, Committed, Error, ErrorKind, Incarnation, Intent, MAX_COMMIT_PIECES, NodeId, Outcome,
    Reason, Result, Revision, Series, Source, TxnId, Version,
};
use saltpan_runtime::{Caller, Counter, PooledPermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::cohort::Peer;
use super::deferred_lock::{DeferredLock, await_grant};
use super::live_holders::{await_protected, call, replace_silent, unheard};
use super::open_extent::OpenExtent;
use super::packing::{Member, Packed};
use super::staged::{PIECES_PER_TILE, place_appends, split, weight_in_pieces};
use super::{Role, Transaction};
use crate::calls::{Backoff, unexpected};
use crate::membership::roll_call::Moment;
use crate::membership::{Job, LowWatermark, Pinned, refresh_membership};
use crate::node::{DIRECTORY_TIMEOUT, Node, UNTIL_STOPPED};
use crate::shards::incarnations_of;

/// The end of the time allowed is kept for getting the directory's last word.
const LAST_WORD: Duration = Duration::from_millis(700);
/// An abort waits this long for its locks to be freed; after that they are freed in the background.
const ABORT_WITHIN: Duration = Duration::from_secs(5);
/// The pause before a record for which the directory had no room is sent again.
pub(super) const CROWDED_PAUSE: Duration = Duration::from_millis(400);
const LOOK_AT_LEASE_EVERY: Duration = Duration::from_millis(20);
/// An end call may list so many pieces without taking room.
const FREE_PIECES: u64 = 256;
/// About what a piece takes, in its record and in the copies that are on their way.
const PIECE_BYTES: u64 = 96;

pub(super) async fn commit(
    txn: &Transaction,
    revision: Option<Revision>,
    within: Duration,
) -> Result<Committed> {
    let (deadline, called_at) = (Instant::now() + within, txn.node.roster.roll_call.now());
    let _committing = txn.outgoing.start_committing();
    if let Some(Err(error)) = revision.as_ref().map(|it| check_revision(txn, it)) {
        abort(txn).await;
        return Err(error);
    } else if !txn.outgoing.end() {
        return Err(Error::bad_value("the transaction has already ended"));
    }
    let Some(job) = &txn.job else {
        return Ok(Committed { version: txn.version, appended_at: Vec::new() });
    };
    job.note_ending();
    let revised = revision
        .map(|revision| Revised { revision, fresh_id: ArrayId(txn.node.host.random()) }.into());
    let mut held = Held {
        txn,
        called_at,
        low_watermark: None,
        staged: None,
        sent: Sent::Whole,
        is_costly: false,
        is_crowded: false,
        packed: Packed::default(),
        peer: txn.peer.lock().take(),
        revised,
    };
    let stop_at = deadline - LAST_WORD.min(within / 2);
    let work = txn.hasten(stop_at, protect_and_publish(txn, job, &mut held, stop_at));
    // If the gate drops it, the directory has the last word, as it does after a timeout.
    let published = {
        let work = std::pin::pin!(work);
        timeout_at(stop_at, txn.node.host.heap().gated_in_place(work)).await
    };
    let too_slow =
        || Error::refused("it could not be saved in time; see `saltpan status`, and run it again");
    let why_late = || txn.outgoing.failure().or_else(|| txn.outgoing.lack_of_room());
    let why_late = || why_late().or_else(|| held.is_crowded.then(no_directory_memory));
    let committed = match published.unwrap_or_else(|_| Err(why_late().unwrap_or_else(too_slow))) {
        Ok(committed) => committed,
        Err(error) => {
            txn.pins.lock().extend(held.staged.take());
            give_up(txn, job, error, &held, deadline).await?
        }
    };
    job.mark_committed();
    held.packed.note_committed();
    txn.outgoing.note_outcome(Outcome::Committed);
    if txn.is_lock_deferred() {
        txn.node.recent_arrays.note(&txn.opened[0].array);
    }
    txn.pins.lock().push(pin_written(txn, batch_of(txn), committed.version));
    held.low_watermark = None;
    if let Some(staged) = held.staged.take() {
        keep_if_lapsed(txn, staged, committed.version);
    }
    txn.node.pins.observe(committed.version);
    txn.node.count("commits", 1);
    Ok(committed)
}

fn check_revision(txn: &Transaction, revision: &Revision) -> Result<()> {
    if txn.job.is_none() || txn.is_lock_deferred() || matches!(txn.role, Role::Part(..)) {
        let problem =
            "only a batch, or a writer that holds its locks and is no part, takes a revision";
        return Err(Error::bad_value(problem));
    }
    revision.check()
}

/// What keeps a transaction's extents from being collected while it ends.
struct Held<'a> {
    txn: &'a Transaction,
    /// When the end call began.
    called_at: Moment,
    /// A view that outlives the transaction goes on reading its extents, at the commit's version. This
    /// is taken only once they are protected, which may have to wait for a collection.
    low_watermark: Option<LowWatermark>,
    /// The records of a large transaction that have been staged so far.
    staged: Option<Pinned>,
    sent: Sent,
    /// The directory has found its one record too costly, so it is staged in small ones.
    is_costly: bool,
    /// The last answer was that the directory has no memory for it.
    is_crowded: bool,
    packed: Packed,
    /// Only its first record is offered for a joint one.
    peer: Option<Peer>,
    /// Goes with the last record.
    revised: Option<Box<Revised>>,
}

/// How far a transaction has got with its records.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sent {
    /// At most one that has all its writes.
    Whole,
    /// Some that it stages for itself.
    Staging,
    /// All of those, and each has been answered.
    Publish,
}

impl Sent {
    fn after(self, command: &Command, txn: TxnId) -> Self {
        match command {
            Command::Stage(stage) if stage.batch == txn => Self::Staging,
            Command::Publish { .. } | Command::PublishRevised { .. } => Self::Publish,
            _ => self,
        }
    }
}

/// An end call may fail or be dropped although a record has landed. The directory then lists its extents,
/// and only a pin keeps them for the views and forks.
impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.txn.pins.lock().extend(self.staged.take());
        let may_have_landed = match self.sent {
            // A part that has been staged is refused along with its batch.
            Sent::Whole if batch_of(self.txn).is_some() => true,
            Sent::Whole => self.txn.outgoing.outcome() != Some(Outcome::Refused),
            Sent::Staging => true,
            Sent::Publish => false,
        };
        if let Some(low_watermark) = self.low_watermark.take().filter(|_| may_have_landed) {
            pin_what_landed(self.txn, low_watermark);
        }
    }
}

/// Keeps the `low_watermark` until the directory has said what to pin instead, or no view is left.
fn pin_what_landed(txn: &Transaction, low_watermark: LowWatermark) {
    let (node, pins) = (txn.node.clone(), Arc::downgrade(&txn.pins));
    let (id, uid, pid, since) = (txn.id, txn.user.uid, txn.pid, low_watermark.version);
    let written = BTreeSet::from_iter(written_arrays(txn, batch_of(txn)));
    let staged = BTreeSet::from_iter(written_arrays(txn, Some(id)));
    let is_part = batch_of(txn).is_some();
    let find = async move |node: &Node| {
        // Nothing lands once this has been answered, even if only with the news that it is forgotten.
        let last_word = node.control.submit(Command::Refuse { txn: id }, DIRECTORY_TIMEOUT).await;
        let arrays = match last_word.ok()? {
            Ok(Applied::Outcome(Outcome::Refused)) if !is_part => staged.iter().copied().collect(),
            Ok(Applied::Outcome(Outcome::Committed)) => written.iter().copied().collect(),
            // A refused part may have been staged in its batch, before that was refused.
            Ok(Applied::Outcome(Outcome::Refused))
            | Err(Error { kind: ErrorKind::NotFound, reason: None, .. }) => {
                written.union(&staged).copied().collect()
            }
            _ => return None,
        };
        match node.ask(Query::Landed { txn: id, arrays, since }).await {
            Ok(Answer::Landed(versions)) => Some(versions),
            _ => None,
        }
    };
    txn.node.host.spawn(async move {
        let mut backoff = Backoff::new();
        while pins.strong_count() > 0 {
            if let Some((versions, pins)) = find(&node).await.zip(pins.upgrade()) {
                let found =
                    versions.into_iter().map(|(array, version)| Pin { array, version, uid });
                pins.lock().push(node.pins.pin(found, pid));
                break;
            }
            backoff.wait().await;
        }
        drop(low_watermark);
    });
}

fn batch_of(txn: &Transaction) -> Option<TxnId> {
    if let Role::Part(batch, _) = txn.role { Some(batch) } else { None }
}

/// The arrays that a transaction has written, or else their staging arrays in `batch`.
fn written_arrays(txn: &Transaction, batch: Option<TxnId>) -> impl Iterator<Item = ArrayId> {
    txn.ranges.iter().filter(|range| range.intent.writes()).map(move |range| {
        let (target, appends) = (range.opened.array.id, !range.intent.locks());
        batch.map_or(target, |batch| ArrayId::staging(batch, target, appends))
    })
}

fn pin_written(txn: &Transaction, batch: Option<TxnId>, version: Version) -> Pinned {
    let pins = written_arrays(txn, batch).map(|array| Pin { array, version, uid: txn.user.uid });
    txn.node.pins.pin(pins, txn.pid)
}

/// Publishing goes on although the node loses its lease, and nothing then keeps the commit's `version`
/// for it. So the `staged` records stay pinned, unless the node hears that it still had the lease.
fn keep_if_lapsed(txn: &Transaction, staged: Pinned, version: Version) {
    let (node, pins, incarnation) =
        (txn.node.clone(), Arc::downgrade(&txn.pins), txn.id.incarnation);
    txn.node.host.spawn(async move {
        while let Some(pins) = pins.upgrade() {
            // In this order, or it could be the version of the next incarnation.
            let held_at = Version(node.lease.held_at.load(Ordering::SeqCst));
            if node.lease.incarnation() != Some(incarnation) {
                return pins.lock().push(staged);
            } else if held_at >= version {
                return;
            }
            drop(pins);
            sleep(LOOK_AT_LEASE_EVERY).await;
        }
    });
}

pub(super) async fn abort(txn: &Transaction) {
    if let (true, Some(job)) = (txn.outgoing.end(), &txn.job) {
        if txn.node.control.submit(Command::Refuse { txn: txn.id }, ABORT_WITHIN).await.is_err() {
            job.refuse_in_background();
        }
        job.mark_ended();
    }
}

/// Aborts without waiting for anything. From now on its thread's next begin waits for the locks to be
/// freed, and so does the result.
pub(super) fn abort_now(txn: &Transaction) -> impl Future<Output = ()> + use<> {
    let job = txn.job.clone();
    if let (true, Some(job)) = (txn.outgoing.end(), &job) {
        job.refuse_in_background();
    }
    async move {
        if let Some(job) = job {
            let _ = timeout(ABORT_WITHIN, job.released()).await;
        }
    }
}

/// Whether one of these incarnations is known to be over.
async fn has_any_ended(node: &Node, incarnations: &[(NodeId, Incarnation)]) -> bool {
    let _ = refresh_membership(node).await;
    let membership = node.roster.membership();
    incarnations.iter().any(|&(id, incarnation)| {
        membership.members.get(&id).is_some_and(|it| {
            it.incarnation > incarnation
                || (it.incarnation == incarnation && it.state == NodeState::Down)
        })
    })
}

async fn protect(txn: &Transaction, job: &Job, held: &mut Held<'_>) -> Result<()> {
    if job.has_surrendered() {
        return Err(Error::refused(
            "its node could not reach the bytes that it read, and let its locks go; run it again",
        ));
    }
    let finish = async {
        for range in &txn.ranges {
            range.write_set.finish().await;
        }
    };
    // In this order, or the extents that are held would be sent off too.
    futures::join!(held.packed.pack(packable(txn)), finish);
    // The holders of the earlier extents are called while the last ones are on their way.
    if !job.has_lapsed() {
        futures::try_join!(txn.outgoing.landed(), replace_silent(&txn.outgoing, held.called_at))?;
    }
    txn.outgoing.landed().await?;
    if !job.has_lapsed() {
        // The directory takes holders that share a failure domain, so it is for the writer to spread them.
        while held.packed.has_unspread_pack() {
            txn.node.count("commits_unpacked", 1);
            Box::pin(held.packed.replace()).await;
            txn.outgoing.landed().await?;
        }
        Box::pin(txn.outgoing.repair(&|_, _| false)).await?;
    }
    let batch = matches!(txn.role, Role::Batch).then_some(txn.id);
    let revision = held.revised.as_ref().map(|it| &it.revision);
    match Unpublished::of(batch, revision).filter(|_| !job.has_lapsed()) {
        Some(earlier) => Box::pin(await_protected(&txn.node, &earlier, held.called_at)).await,
        None => Ok(()),
    }
}

/// Leaves the transaction's extents and packs only on holders that have answered during its end call.
async fn hear_holders(txn: &Transaction, held: &mut Held<'_>) -> Result<()> {
    let (node, since) = (&txn.node, held.called_at);
    while let holders = unheard(node, held.packed.packs(), since)
        && !holders.is_empty()
    {
        Box::pin(call(node, holders, since)).await;
        let silent = unheard(node, held.packed.packs(), since);
        if !silent.is_empty() {
            silent.keys().for_each(|&holder| node.roster.suspect(holder, node.host.now()));
            node.count("commits_unpacked", 1);
            Box::pin(held.packed.replace()).await;
            txn.outgoing.landed().await?;
        }
    }
    replace_silent(&txn.outgoing, since).await
}

async fn protect_and_publish(
    txn: &Transaction,
    job: &Job,
    held: &mut Held<'_>,
    stop_at: Instant,
) -> Result<Committed> {
    protect(txn, job, held).await?;
    let (mut unsent, mut staged_records, mut room) = (VecDeque::new(), 0, None);
    loop {
        if job.has_lapsed() && !Bug::NoFencing.is_planted() {
            return Err(Error::refused(
                "its node was out of touch with the pool for too long, and lost its locks",
            ));
        }
        if unsent.is_empty() {
            if room.is_none() {
                room = room_for_records(txn).await;
            }
            hear_holders(txn, held).await?;
            unsent = commands(txn, held)?.into_iter().skip(staged_records).collect();
            // A transaction could not give its packs up once it had staged some records.
            if unsent.len() > 1 && unpack(txn, held).await? {
                unsent = commands(txn, held)?.into();
            }
        }
        let command = unsent.pop_front().ok_or_else(|| unexpected("too many staged records"))?;
        let vouched = match &command {
            Command::Commit(commit)
            | Command::CommitRevised { commit, .. }
            | Command::Stage(Stage { commit, .. }) => {
                held.packed.note_named(&commit.series);
                commit.incarnations.clone()
            }
            _ => Vec::new(),
        };
        let is_first_in_doubt = held.low_watermark.is_none();
        held.low_watermark.get_or_insert_with(|| txn.node.pins.low_watermark());
        let next_low_watermark = Some(txn.node.pins.low_watermark());
        txn.outgoing.mark_proposed();
        held.sent = held.sent.after(&command, txn.id);
        let command = match (command, txn.deferred_lock.clone()) {
            (Command::Commit(commit), Some(DeferredLock { request, rows })) => {
                Command::LockAndCommit { request, rows, commit }
            }
            (command, _) => command,
        };
        if let Command::Commit(commit) | Command::Stage(Stage { commit, .. }) = &command
            && let Some(peer) = held.peer.take().filter(|_| held.sent == Sent::Whole)
            && let Some(committed) = peer.commit(commit, &txn.opened).await
        {
            return Ok(committed);
        }
        let answer = txn.node.control.submit(command, UNTIL_STOPPED).await;
        held.is_crowded = matches!(answer, Ok(Ok(Applied::Crowded)));
        match answer {
            Ok(Ok(Applied::Committed(committed))) if staged_records > 0 => {
                return with_own_appends(txn, committed);
            }
            Ok(Ok(Applied::Committed(committed))) => return Ok(committed),
            Ok(Ok(Applied::Staged(version))) => {
                held.staged = Some(pin_written(txn, Some(txn.id), version));
                (held.low_watermark, staged_records) = (next_low_watermark, staged_records + 1);
            }
            Ok(Ok(Applied::StaleHolders(_) | Applied::MissingShards(_)))
                if !held.packed.is_empty() =>
            {
                txn.node.count("commits_unpacked", 1);
                held.packed.replace().await;
                txn.outgoing.landed().await?;
                unsent.clear();
            }
            Ok(Ok(Applied::StaleHolders(stale))) if stale.is_empty() => {
                add_spares(txn).await?;
                unsent.clear();
            }
            Ok(Ok(Applied::StaleHolders(stale))) => {
                txn.node.count("commits_topped_up", 1);
                if is_first_in_doubt && Box::pin(has_any_ended(&txn.node, &vouched)).await {
                    // No late copy of this record can land, and the top-up may need a collection.
                    drop((held.low_watermark.take(), next_low_watermark));
                }
                let doubt =
                    |id, incarnation| stale.contains(&id) && vouched.contains(&(id, incarnation));
                txn.outgoing.repair(&doubt).await?;
                unsent.clear();
            }
            Ok(Ok(Applied::MissingShards(missing))) => {
                txn.node.count("commits_topped_up", 1);
                txn.outgoing.replace_missing(&missing).await?;
                unsent.clear();
            }
            Ok(Ok(Applied::Queued)) => await_grant(&txn.node, txn.id, txn.user.uid).await?,
            Ok(Ok(Applied::TooCostly)) if !held.is_costly => held.is_costly = true,
            Ok(Ok(answer @ (Applied::Crowded | Applied::AwaitsCollection(_)))) => {
                // The low watermark moves up, or it would hold up the collection that makes the room.
                held.low_watermark = next_low_watermark;
                txn.node.lease.note_unsent(txn.id, unsent.iter().map(entries_in).sum());
                (unsent, room) = (VecDeque::new(), None);
                wait_for_room(txn, answer, stop_at).await?;
            }
            Ok(Ok(other)) => return Err(unexpected(other)),
            Ok(Err(error)) => return Err(error),
            Err(silence) => return Err(Error::refused(silence.why)),
        }
    }
}

/// Waits for the memory that its records will take. A write with steps has many pieces for each run that
/// its transaction is charged for, and all the ranks of a job end together.
async fn room_for_records(txn: &Transaction) -> Option<PooledPermit> {
    let ranges = txn.ranges.iter().filter(|range| range.intent.writes());
    let pieces = ranges.map(|it| it.write_set.most_pieces(&it.opened)).fold(0, u64::saturating_add);
    (pieces > FREE_PIECES).then_some(())?;
    let bytes = pieces.min(txn.node.config.transaction_pieces() as u64) * PIECE_BYTES;
    Some(Box::pin(txn.node.recording.take(txn.outgoing.payer, bytes)).await)
}

/// About how many entries a record adds to its staging arrays.
fn entries_in(command: &Command) -> u64 {
    let Command::Stage(Stage { commit, .. }) = command else { return 0 };
    commit.writes.iter().flat_map(ArrayWrite::sources).filter_map(|it| it.series()).count() as u64
}

/// The ranges that may share packs, each with its extents.
fn packable(txn: &Transaction) -> Vec<(&Member, Vec<Arc<OpenExtent>>)> {
    let write_sets = txn.ranges.iter().map(|range| &range.write_set);
    write_sets.filter_map(|it| Some((it.packing.get()?, it.extents()))).collect()
}

/// Protects by themselves the extents that are in packs. Says whether there were any.
async fn unpack(txn: &Transaction, held: &mut Held<'_>) -> Result<bool> {
    if held.packed.is_empty() {
        return Ok(false);
    }
    txn.node.count("commits_unpacked", 1);
    held.packed.unpack();
    txn.outgoing.landed().await.map(|()| true)
}

/// The directory wants more spares than the extents have: they were placed when the pool, as far as
/// this node had heard, had under three nodes.
async fn add_spares(txn: &Transaction) -> Result<()> {
    refresh_membership(&txn.node).await?;
    if !txn.outgoing.extents().iter().any(|extent| extent.lacks_spares()) {
        return Err(Error::refused("the pool's nodes changed while it was open; run it again"));
    }
    txn.node.count("commits_topped_up", 1);
    txn.outgoing.repair(&|_, _| false).await
}

/// Holds the writer back, which also gives compaction the quiet that it waits for.
async fn wait_for_room(txn: &Transaction, answer: Applied, stop_at: Instant) -> Result<()> {
    txn.node.count("commits_held_back", 1);
    if Instant::now() + 2 * CROWDED_PAUSE >= stop_at {
        if let Applied::AwaitsCollection(refusal) = answer {
            return Err(refusal);
        }
        let (node, unknown) = (&txn.node, Counter::default());
        node.refusals.note(txn.user.uid, Limit::DirectoryMemory, &unknown, node.host.now());
        return Err(no_directory_memory());
    }
    sleep(CROWDED_PAUSE).await;
    Ok(())
}

fn no_directory_memory() -> Error {
    Error::no_space(
        "this owner's arrays are in more pieces than the directory has memory for; write longer runs, \
         delete arrays or snapshots, or give every node more memory",
    )
}

/// Makes a refusal final. A record that was sent may still land, and then only the directory can
/// say which came first.
async fn give_up(
    txn: &Transaction,
    job: &Job,
    error: Error,
    held: &Held<'_>,
    deadline: Instant,
) -> Result<Committed> {
    txn.node.count("commits_failed", 1);
    let refusal = match error {
        Error { kind: ErrorKind::Unavailable, reason: None, message: why, .. }
        | Error { kind: ErrorKind::NotFound, reason: None, message: why, .. }
        | Error { reason: Some(Reason::NoBatch), message: why, .. } => Error::refused(why),
        error => error,
    };
    let left = || deadline.saturating_duration_since(Instant::now());
    // These must not queue behind the user's other commits, which may be why it is late.
    let submit = |it| Caller::of_this_task().waiting().run(txn.node.control.submit(it, left()));
    let last_word = submit(Command::Refuse { txn: txn.id }).await;
    if last_word.is_err() {
        job.refuse_in_background();
    }
    job.mark_ended();
    if let Ok(Ok(Applied::Outcome(outcome))) = last_word {
        txn.outgoing.note_outcome(outcome);
    }
    match last_word {
        Ok(Ok(Applied::Outcome(Outcome::Refused))) => Err(refusal),
        _ if !txn.outgoing.was_proposed() => Err(refusal),
        // Sending a record that has landed again only fetches its result.
        Ok(Ok(Applied::Outcome(Outcome::Committed))) => {
            let mut commands = commands(txn, held)?;
            let last = commands.pop().ok_or(Error::outcome_unknown(txn.id))?;
            match submit(last).await {
                Ok(Ok(Applied::Committed(committed))) if !commands.is_empty() => {
                    with_own_appends(txn, committed)
                }
                Ok(Ok(Applied::Committed(committed))) => Ok(committed),
                _ => Err(Error::outcome_unknown(txn.id)),
            }
        }
        _ => Err(Error::outcome_unknown(txn.id)),
    }
}

/// What to log, in order. The last one commits.
fn commands(txn: &Transaction, held: &Held) -> Result<Vec<Command>> {
    let (config, is_costly) = (&txn.node.config, held.is_costly);
    let publish = match held.revised.clone() {
        Some(revised) => Command::PublishRevised { txn: txn.id, revised },
        None => Command::Publish { txn: txn.id },
    };
    Ok(match txn.role {
        Role::Batch => vec![publish],
        Role::Part(batch, _) => {
            let commit = record(txn, MAX_COMMIT_PIECES)?;
            vec![Command::Stage(Stage { commit, batch, number: 0, continues_append: false })]
        }
        Role::Alone | Role::Unsaved => {
            let commit = record(txn, config.transaction_pieces())?;
            let pieces: usize = commit
                .writes
                .iter()
                .map(|write| write.pieces.len() + PIECES_PER_TILE * write.tiles.len())
                .sum();
            if pieces + commit.series.iter().map(weight_in_pieces).sum::<usize>()
                <= config.record_pieces
                && !is_costly
            {
                return Ok(vec![match held.revised.clone() {
                    Some(revised) => Command::CommitRevised { commit, revised },
                    None => Command::Commit(commit),
                }]);
            }
            let records =
                split(commit, config.record_pieces.div_ceil(if is_costly { 64 } else { 8 }));
            records.into_iter().map(Command::Stage).chain([publish]).collect()
        }
    })
}

/// Publishing places the appends to each array as one. The program wants the place of each.
fn with_own_appends(txn: &Transaction, committed: Committed) -> Result<Committed> {
    let appends = txn.ranges.iter().filter_map(|range| match range.intent {
        Intent::Append(rows) => Some((range.opened.array.id, rows)),
        _ => None,
    });
    let appended_at = place_appends(&appends.collect::<Vec<_>>(), &committed.appended_at);
    Ok(Committed { appended_at: appended_at.ok_or(Error::outcome_unknown(txn.id))?, ..committed })
}

fn record(txn: &Transaction, mut pieces_left: usize) -> Result<Commit> {
    let extents = txn.ranges.iter().flat_map(|range| range.write_set.extents());
    let extents = extents.map(|extent| extent.home().0);
    let extents: BTreeMap<_, _> = extents.map(|extent| (extent.id(), extent)).collect();
    let placed: Option<Vec<_>> = extents.values().map(|extent| extent.placed()).collect();
    let placed = placed.ok_or_else(|| Error::refused("a write was cut short"))?;
    let incarnations = incarnations_of(&placed);
    let extents: Vec<_> = placed.into_iter().map(|placed| placed.extent).collect();
    let series = extents.chunk_by(|a, b| a.id.series() == b.id.series()).map(Series::of);
    let mut series: BTreeMap<_, _> = series.map(|series| (series.id, series)).collect();
    let start_of = |extent: &Arc<OpenExtent>| {
        let (home, offset) = extent.home();
        let (id, number) = (home.id().series(), home.id().number());
        Source::Series { id, offset: series[&id].bytes_of(number).start + offset }
    };
    let writes: Vec<_> = (txn.ranges.iter().filter(|range| range.intent.writes()))
        .map(|range| {
            let (pieces, tiles) = range.write_set.pieces(
                &range.opened,
                start_of,
                txn.node.config.least_tile_runs,
                pieces_left,
            )?;
            pieces_left = pieces_left.saturating_sub(pieces.len() + tiles.len());
            Ok(ArrayWrite {
                array: range.opened.array.id,
                appended_rows: if let Intent::Append(rows) = range.intent {
                    Some(rows)
                } else {
                    None
                },
                pieces,
                tiles,
            })
        })
        .collect::<Result<_>>()?;
    let sources = writes.iter().flat_map(ArrayWrite::sources);
    let named: BTreeSet<_> = sources.filter_map(Source::series).collect();
    series.retain(|id, _| named.contains(id));
    let series = series.into_values().collect();
    let (user, lengths) = (txn.user.clone(), seen_lengths(txn, &writes));
    Ok(Commit { txn: txn.id, user, writes, series, incarnations, lengths })
}

/// The lengths on which it depends. A `write` range that was only locked has touched no row. But one that
/// has no rows at this length may have been stored to in vain.
fn seen_lengths(txn: &Transaction, writes: &[ArrayWrite]) -> Vec<SeenLength> {
    let ranges = txn.ranges.iter().filter(|range| range.intent.writes());
    let appends = writes.iter().filter(|it| it.appended_rows.is_some());
    let appended = BTreeSet::from_iter(appends.map(|it| it.array));
    let seen = ranges.zip(writes).filter_map(|(range, write)| {
        let index = match &range.intent {
            Intent::Update(index) => index,
            Intent::Write(index) if !write.is_empty() || range.opened.shape.first() == Some(&0) => {
                index
            }
            _ => return None,
        };
        let seen = SeenLength::of(write.array, &range.opened.array.spec.shape, index)?;
        // It has a range of its own for the rows beyond the end.
        let is_exceeded = seen.is_exceeded && !appended.contains(&write.array);
        Some(SeenLength { is_exceeded, ..seen })
    });
    seen.collect()
}
