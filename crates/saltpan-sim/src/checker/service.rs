//! Calls fail, and take long, only when the promises allow it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use saltpan_proto::{Error, ErrorKind, Outcome, Version};

use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::history::{Excuse, History, Moment, Step, Txn};
use crate::{Promise, Violation};

const BOUND: Duration = Duration::from_secs(10);

pub fn check_errors(history: &History) -> Result<(), Violation> {
    for txn in &history.transactions {
        if let Some((returned, Err(error))) = &txn.begun {
            check_error(history, txn, returned.at, error)?;
        }
        for step in &txn.steps {
            let Step::Read { range, returned, result: Err(error), .. } = step else { continue };
            // What a transaction wrote itself is not saved until it has committed.
            let tile = txn.tiles[*range];
            let is_saved = tile.purpose == Purpose::Read || !txn.has_written(*range);
            if is_saved && tile.array != Array::Scratch {
                check_error(history, txn, returned.at, error)?;
            }
        }
        check_sees_staged_rows(history, txn)?;
        check_not_written_in_vain(history, txn)?;
        if let Some((returned, Err(error))) = &txn.commit_returned
            && !(matches!(error, Error { kind: ErrorKind::BadValue, reason: None, .. })
                && (may_miss_staged_rows(history, txn, *returned)
                    || may_append_missed_rows(history, txn, *returned)))
            && !matches!(
                error.kind,
                ErrorKind::Refused
                    | ErrorKind::NoSpace
                    | ErrorKind::Unavailable
                    | ErrorKind::OutcomeUnknown(_)
            )
        {
            return Promise::Bounded.broken(format!("{} ended with {error:?}", txn.describe()));
        }
    }
    Ok(())
}

/// The other parts of a part's batch that append to the array of one of its `tiles`.
fn appenders_beside<'a>(
    history: &'a History,
    part: &'a Txn,
    tiles: impl Fn(&&Tile) -> bool,
) -> impl Iterator<Item = &'a Txn> {
    part.tiles.iter().filter(|_| part.batch.is_some()).filter(tiles).flat_map(move |tile| {
        let appends =
            |it: &Tile| (it.array, it.purpose) == (tile.array, Purpose::Append) && it.rows.stop > 0;
        let others = history
            .transactions
            .iter()
            .filter(move |it| it.batch == part.batch && it.called != part.called);
        others.filter(move |it| it.tiles.iter().any(appends))
    })
}

/// How many rows an array has at a version.
fn rows_at(history: &History, array: Array, version: Version) -> usize {
    let is_visible = |txn: &&Txn| {
        let publisher = txn.batch.map_or(*txn, |at| &history.transactions[at]);
        txn.committed().and(publisher.committed()).is_some_and(|it| it.version <= version)
    };
    let tiles = history.transactions.iter().filter(is_visible).flat_map(|it| &it.tiles);
    let appends = tiles.filter(|it| (it.array, it.purpose) == (array, Purpose::Append));
    array.first_rows(history.nodes) + appends.map(|it| it.rows.stop).sum::<usize>()
}

/// Whether a part's locked range reaches past the end of an array to which its batch may have appended `by` then.
fn may_miss_staged_rows(history: &History, part: &Txn, by: Moment) -> bool {
    let Some(begun) = part.begun() else { return false };
    let is_open = |it: &&Tile| {
        matches!(it.purpose, Purpose::Write | Purpose::Update)
            && it.rows.stop > rows_at(history, it.array, begun.write_version)
    };
    appenders_beside(history, part, is_open)
        .any(|it| it.told() != Some(Outcome::Refused) && it.commit_called.is_some_and(|at| at < by))
}

/// The other parts that append to an array of which a part has locked only rows beyond the end.
fn appenders_of_missed_rows<'a>(
    history: &'a History,
    part: &'a Txn,
) -> impl Iterator<Item = &'a Txn> {
    let lens = part.begun().map_or(&[][..], |it| &it.lens);
    let is_missed = move |it: &&Tile| {
        let own = || part.tiles.iter().zip(lens).filter(|(tile, _)| tile.array == it.array);
        own().any(|(tile, &len)| {
            len == 0 && matches!(tile.purpose, Purpose::Write | Purpose::Update)
        }) && own().all(|(tile, _)| tile.purpose != Purpose::Append)
    };
    appenders_beside(history, part, is_missed)
}

/// Whether a part appends rows that another part, which may have been staged `by` then, has missed.
fn may_append_missed_rows(history: &History, part: &Txn, by: Moment) -> bool {
    let may_be_staged = |it: &&Txn| {
        it.commit_called.is_some_and(|at| at < by) && it.told() != Some(Outcome::Refused)
    };
    let others = history.transactions.iter().filter(|it| it.batch == part.batch);
    let mut appenders =
        others.filter(may_be_staged).flat_map(|it| appenders_of_missed_rows(history, it));
    appenders.any(|it| std::ptr::eq(it, part))
}

/// A batch that has staged both must not commit.
fn check_not_written_in_vain(history: &History, part: &Txn) -> Result<(), Violation> {
    let batch = part.batch.and_then(|at| history.transactions[at].committed());
    if batch.and(part.committed()).is_some()
        && appenders_of_missed_rows(history, part).any(|it| it.committed().is_some())
    {
        return Promise::Visible
            .broken(format!("{} wrote rows before their append", part.describe()));
    }
    Ok(())
}

/// A part that updates every row cannot come after one that has appended rows, which it does not see.
fn check_sees_staged_rows(history: &History, part: &Txn) -> Result<(), Violation> {
    let Some(staged) = part.committed() else { return Ok(()) };
    let updates_all = |it: &&Tile| it.purpose == Purpose::Update && it.rows.stop == Slice::ALL.stop;
    let is_earlier = |it: &&Txn| it.committed().is_some_and(|it| it.version < staged.version);
    appenders_beside(history, part, updates_all).find(is_earlier).map_or(Ok(()), |missed| {
        Promise::Serialized.broken(format!(
            "{} missed the rows of {}",
            part.describe(),
            missed.describe()
        ))
    })
}

/// Losing two other nodes never harms a running program, unless it uses scratch arrays.
fn check_error(
    history: &History,
    txn: &Txn,
    returned: Duration,
    error: &Error,
) -> Result<(), Violation> {
    let is_disturbed = |excuse| {
        matches!(excuse, Excuse::Outage | Excuse::Ruin) || excuse == Excuse::Victim(txn.node)
    };
    // A second begin at an old version relies on a pin that its node may have lost before the call.
    let relies_on_pin = txn.at.is_some() && txn.batch.is_none();
    let since = if relies_on_pin { Duration::ZERO } else { txn.called.at };
    let batch = txn.batch.filter(|_| txn.begun().is_none()).map(|at| &history.transactions[at]);
    let uses_scratch = txn.tiles.iter().any(|tile| tile.array == Array::Scratch);
    let after_any_fault = || history.is_excused(Duration::ZERO..returned, |_| true);
    let (is_allowed, promise) = match error {
        Error { kind: ErrorKind::RangeLost(lost), name: Some(array), .. }
            if txn.begun().is_none() && !declares_any(txn, array, lost) =>
        {
            (false, Promise::Progress)
        }
        Error { kind: ErrorKind::RangeLost(_), name: Some(array), .. }
            if *array == Array::Scratch.name() =>
        {
            (after_any_fault(), Promise::Saved)
        }
        Error { kind: ErrorKind::RangeLost(_), .. } => {
            (history.is_excused(since..returned, is_disturbed), Promise::Saved)
        }
        Error { kind: ErrorKind::Unavailable, .. } if uses_scratch && txn.begun().is_none() => {
            (after_any_fault(), Promise::Progress)
        }
        Error { kind: ErrorKind::Unavailable, .. } => {
            (history.is_excused(since..returned, is_disturbed), Promise::Progress)
        }
        // A batch holds the locks of its parts while it waits for more, as a thread may.
        Error { kind: ErrorKind::Deadlock, .. } => (batch.is_some(), Promise::Progress),
        Error { kind: ErrorKind::NotFound, .. } => {
            (batch.is_some_and(|batch| may_have_ended(batch, returned)), Promise::Progress)
        }
        _ => (false, Promise::Progress),
    };
    if is_allowed {
        Ok(())
    } else {
        promise.broken(format!("{} got {error:?} at {returned:.3?}", txn.describe()))
    }
}

/// Whether a transaction reads any of these bytes of an array.
fn declares_any(txn: &Txn, array: &str, bytes: &Range<u64>) -> bool {
    let (start, end) = (bytes.start as usize, bytes.end as usize);
    let reading =
        txn.tiles.iter().filter(|it| matches!(it.purpose, Purpose::Read | Purpose::Update));
    let of_array = reading.filter(|it| it.array.name() == array);
    let mut runs = of_array.flat_map(|it| it.runs(end.next_multiple_of(it.array.row_bytes())));
    runs.any(|run| run.start < end && start < run.end)
}

/// A batch that commits was open until its end call.
fn may_have_ended(batch: &Txn, by: Duration) -> bool {
    batch.committed().is_none() || batch.commit_called.is_some_and(|called| called.at <= by)
}

pub fn check_delays(history: &History) -> Result<(), Violation> {
    for txn in &history.transactions {
        if let (Some(called), Some((returned, _))) = (txn.commit_called, &txn.commit_returned)
            && returned.at - called.at > BOUND
            && !history
                .is_excused(called.at..returned.at, |excuse| excuse == Excuse::Frozen(txn.node))
        {
            let took = returned.at - called.at;
            return Promise::Bounded
                .broken(format!("the end call of {} took {took:.3?}", txn.describe()));
        }
    }
    let Stall { length, node, since } = longest_stall(history);
    tracing::info!(target: "sim", "the longest stall: node {node}, {length:.3?} from {since:.3?}");
    if length > BOUND {
        return Promise::Progress.broken(format!(
            "node {node} was well, but could not commit for {length:.3?} from {since:.3?}"
        ));
    }
    Ok(())
}

/// A time in which a node with no excuse tried in vain to commit.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stall {
    pub length: Duration,
    node: usize,
    since: Duration,
}

pub fn longest_stall(history: &History) -> Stall {
    let mut trying_since = BTreeMap::new();
    let mut stalls: Vec<(usize, Range<Duration>)> = Vec::new();
    let is_pulse = |txn: &&Txn| txn.is_pulse() && txn.called.at < history.load.end;
    for txn in history.transactions.iter().filter(is_pulse) {
        let since = *trying_since.entry(txn.node).or_insert(txn.called.at);
        // A commit of no bytes would show nothing about the way to flash.
        let has_bytes = txn.begun().is_some_and(|begun| begun.lens[0] > 0);
        if has_bytes && let Some((returned, Ok(_))) = &txn.commit_returned {
            trying_since.remove(&txn.node);
            stalls.push((txn.node, since..returned.at));
        }
    }
    stalls.extend(trying_since.into_iter().map(|(node, since)| (node, since..history.load.end)));
    let unexcused = stalls.into_iter().flat_map(|(node, stall)| {
        let applies = |excuse| excuse == Excuse::Outage || excuse == Excuse::Victim(node);
        let excuses = history
            .disturbances
            .iter()
            .filter(|other| applies(other.kind) && !other.time.is_empty());
        let excused: RangeSet<_> = excuses.map(|other| other.time.clone()).collect();
        let as_stall =
            |gap: Range<_>| Stall { length: gap.end - gap.start, node, since: gap.start };
        excused.gaps(&stall).map(as_stall).collect::<Vec<_>>()
    });
    unexcused.max().unwrap_or_default()
}
