//! What a rank has read outside its steps. A restart must find the same, whoever may have changed it.
//!
//! The code between two loops is a *stretch*, numbered by the loops before it. Each step commits what
//! the rank has seen so far. When a restart reaches a loop that has committed a step, it compares what
//! it has seen in the stretch before. A read through a snapshot belongs to the stretch in which that was
//! taken, and is compared when it is made.
//!
//! A step changes attributes at once, even if it never commits. So the attributes that a stretch has read
//! are also saved before the loop's first step, in its [`Opening`].

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use saltpan_proto::codec;
use saltpan_proto::local::BlockGrid;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::pins;
use saltpan_client::guard::exempt;
use saltpan_client::process::PerProcess;
use saltpan_client::{
    ArrayId, Error, Expected, Index, Pool, Reason, Result, Revision, Transaction, Version, lock,
};

/// So many inputs are kept one by one. The others share a digest.
const MAX_LISTED: usize = 256;
/// So many more are kept by short digests, and so many of the arrays and groups of snapshots.
const MAX_BRIEF: usize = 2048;
const MAX_PINNED: usize = 1024;
/// A stretch's reads of one array are compared by their bytes up to these limits, and else by version.
const MAX_READS: usize = 256;
const MAX_HASHED_BYTES: u64 = 16 << 20;
/// Release 0.4 hashed no more than this, in one piece.
const PIECE_BYTES: u64 = 1 << 20;
/// Beyond so many ranges, they count as the whole array.
const MAX_RANGES: usize = 16_384;
/// For each of the two lists of an [`Opening`].
const MAX_IN_OPENING: usize = 3000;
/// These name the entries that have the first version which a stretch has read, and has pinned.
const ANY_ARRAY: &str = "an array";
const ANY_SNAPSHOT: &str = "a snapshot";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Seen {
    /// A value's digest, or an array's id.
    digest: u64,
    /// When an array was first read.
    version: Option<Version>,
    /// The digests of the ranges that were read, and of their bytes.
    contents: Option<(u64, u64)>,
}

/// What the checkpoint keeps for each rank.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inputs {
    listed: BTreeMap<u64, Seen>,
    /// The first stretch that has others, the sum of their digests, and their oldest version.
    rest: Option<(u64, Seen)>,
}

/// An array or a group of a nameless snapshot that the program holds.
pub struct Pinned {
    /// The stretch in which the snapshot was taken.
    pub place: u64,
    /// Its name.
    pub name: String,
    /// Its id, its length, and digests of its attributes and of those that give its values their meaning.
    pub aspects: [u64; 4],
}

/// In the order of [`Pinned::aspects`].
#[derive(Clone, Copy)]
pub(crate) enum Aspect {
    Id,
    Length,
    Attributes,
    Meaning,
}

/// The aspects of what snapshots have, by name and stretch. `None` has the sums of all, if some are left out.
type Descriptions = BTreeMap<Option<u32>, [u32; 4]>;

/// What the checkpoint keeps for each rank, beside its [`Inputs`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Details {
    /// Inputs that are not listed. Unless this is empty or full, it has them all.
    brief: BTreeMap<u64, u32>,
    /// As the first attempt had them. No step may have used them yet.
    pinned: Descriptions,
}

/// What the record keeps of all ranks, from before the first step of the latest loop.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Opening {
    /// The attributes that the stretch before that loop has read, with their values.
    attributes: BTreeMap<u64, u64>,
    /// What the job changes outside its steps, with the first stretch that does. The program has
    /// said that such a change may be repeated.
    changes: BTreeMap<u64, u64>,
}

impl Opening {
    /// This process's part, since the last call.
    pub fn take() -> Self {
        std::mem::take(&mut local().unreported)
    }

    /// That of the next loop, given the ranks' parts. `None` if they have nothing to save.
    pub fn followed_by<'a>(&self, parts: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let mut next = Self { changes: self.changes.clone(), ..Self::default() };
        for part in parts {
            part.attributes.iter().for_each(|(&key, &it)| add(&mut next.attributes, key, it));
            part.changes.iter().for_each(|(&key, &it)| add(&mut next.changes, key, it));
        }
        (!next.attributes.is_empty() || next.changes != self.changes).then_some(next)
    }

    fn explains(&self, change: u64, stretch: u64) -> bool {
        self.changes.get(&change).is_some_and(|&first| first <= stretch)
    }
}

fn add(list: &mut BTreeMap<u64, u64>, key: u64, value: u64) {
    if list.len() < MAX_IN_OPENING {
        list.entry(key).or_insert(value);
    }
}

/// One input of one stretch.
#[derive(Default)]
struct Input {
    seen: Seen,
    /// The change of the job's own that would explain a difference.
    change: u64,
    is_attribute: bool,
    /// The ranges of an array by their digests, each with that of its bytes.
    ranges: BTreeMap<u64, (Index, Option<u64>)>,
    last_change: Version,
    reads: usize,
    read_bytes: u64,
}

#[derive(Default)]
struct Local {
    /// Those of the present stretch, by the words for them.
    pending: BTreeMap<String, Input>,
    inputs: Inputs,
    details: Details,
    /// Whether the earlier attempts have kept each of their inputs apart.
    has_all_apart: bool,
    /// As this process has them.
    pinned: Descriptions,
    next_pinned: Vec<Pinned>,
    /// This process's own sum of the inputs that are not listed.
    rest: u64,
    /// That of the earlier attempts.
    opening: Opening,
    unreported: Opening,
    /// How many stretches were followed by a step of an earlier attempt.
    repeated: u64,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

pub(crate) fn digest(value: &impl Serialize) -> u64 {
    XxHash3_128::oneshot(&codec::encode(value)) as u64
}

fn advice(what: &str) -> String {
    format!(
        "the job cannot be restarted, because it reads {what} outside its steps, and that has changed \
         since; read it inside `team.repeatable()` if the newest value will do, or else in a step, such \
         as `team.once()`, that keeps what you need in `team.state` or in an array"
    )
}

pub(crate) fn restore(inputs: Inputs, details: Details, opening: Opening) {
    let mut local = local();
    local.has_all_apart = inputs.rest.is_none() || (1..MAX_BRIEF).contains(&details.brief.len());
    (local.inputs, local.details, local.opening) = (inputs, details, opening);
}

/// What to commit.
pub(crate) fn recorded() -> (Inputs, Details) {
    let local = local();
    (local.inputs.clone(), local.details.clone())
}

/// The program is about to enter a loop, and holds these.
pub fn set_pinned(all: Vec<Pinned>) {
    local().next_pinned = all;
}

/// Stands for a change to any attribute of an array or a group.
pub(crate) fn any_attribute_of(name: &str) -> u64 {
    digest(&("attributes", name))
}

/// The job makes a change outside its steps: to an array, given its id, or to a value.
pub(crate) fn note_own_change(change: u64, stretch: u64) {
    add(&mut local().unreported.changes, change, stretch);
}

/// A value is read outside the steps. The last read counts, as a program may wait for an input.
pub(crate) fn note_value(what: String, digest: u64, change: u64) {
    let seen = Seen { digest, ..Seen::default() };
    local().pending.insert(what, Input { seen, change, ..Input::default() });
}

/// Likewise. `value` stands for the attribute with its value.
pub(crate) fn note_attribute(what: String, value: u64) {
    let (seen, is_attribute) = (Seen { digest: value, ..Seen::default() }, true);
    local().pending.insert(what, Input { seen, change: value, is_attribute, ..Input::default() });
}

/// A snapshot is taken outside the steps.
pub(crate) fn note_pin(version: Version) {
    note_version(ANY_SNAPSHOT, version);
}

fn note_version(what: &str, version: Version) {
    local().pending.entry(what.into()).or_default().seen.version.get_or_insert(version);
}

/// A range of a transaction is read outside the steps.
pub(crate) fn note_range(txn: &Transaction, position: usize, index: &Index) {
    note_version(ANY_ARRAY, txn.version());
    let (what, first) = Input::of_array(txn, position);
    let len = BlockGrid::of(&txn.ranges()[position].selection).len;
    let is_small = {
        let mut local = local();
        let has_room = local.pending.len() < MAX_LISTED;
        let input = local.pending.entry(what.clone()).or_insert(first);
        (input.reads, input.read_bytes) = (input.reads + 1, input.read_bytes.saturating_add(len));
        has_room && input.reads <= MAX_READS && input.read_bytes <= MAX_HASHED_BYTES
    };
    let hash = || {
        let (mut piece, mut digest) = (Vec::new(), 0);
        for at in (0..len.max(1)).step_by(PIECE_BYTES as usize) {
            piece.resize((len - at).min(PIECE_BYTES) as usize, 0);
            // The program's own read meets the same error.
            txn.read_into(position, at, &mut piece).ok()?;
            digest = XxHash3_128::oneshot_with_seed(digest, &piece) as u64;
        }
        Some(digest)
    };
    let bytes = is_small.then(hash).flatten();
    if let Some(input) = local().pending.get_mut(&what) {
        let index = if input.ranges.len() < MAX_RANGES { index.clone() } else { Index::default() };
        input.ranges.insert(digest(&index), (index, bytes));
        input.last_change = txn.ranges()[position].last_change;
    }
}

/// A range is read through a snapshot of an earlier stretch.
pub(crate) fn check_range(
    pool: &Pool,
    stretch: u64,
    (txn, position): (&Transaction, usize),
    index: &Index,
) -> Result<()> {
    let (what, mut input) = Input::of_array(txn, position);
    input.ranges.insert(0, (index.clone(), None));
    let (key, is_repeated) = (digest(&(&what, stretch)), stretch < local().repeated);
    let name = &txn.ranges()[position].array.spec.name;
    let is_other = |aspect| local().is_pinned_otherwise(stretch, (name, aspect), input.change);
    if is_repeated
        && (is_other(Aspect::Id)
            || is_other(Aspect::Meaning)
            || input.has_changed(pool, (key, ANY_SNAPSHOT), stretch)?)
    {
        return Err(Reason::NotRepeatable.error(advice(&what)));
    }
    // The version to compare with stays that of the first attempt's snapshot.
    local().list(key, Seen { version: None, ..input.seen });
    Ok(())
}

/// A value is read through such a snapshot.
pub(crate) fn check_value(
    stretch: u64,
    of: (&str, Aspect),
    what: &str,
    (value, change): (u64, u64),
) -> Result<()> {
    let (key, mut local) = (digest(&(what, stretch)), local());
    let is_other = match local.inputs.listed.get(&key) {
        Some(then) => then.digest != value,
        None => local.is_pinned_otherwise(stretch, of, change),
    };
    if is_other && stretch < local.repeated && !local.opening.explains(change, stretch) {
        return Err(Reason::NotRepeatable.error(advice(what)));
    }
    local.list(key, Seen { digest: value, ..Seen::default() });
    Ok(())
}

/// The program has reached the loop after a stretch. If it `is_repeated`, gives why the job may not go on.
pub(crate) fn end_stretch(
    pool: &Pool,
    stretch: u64,
    (is_repeated, is_behind): (bool, bool),
) -> Result<Option<String>> {
    local().describe_pinned(is_repeated, is_behind);
    let pending = std::mem::take(&mut local().pending);
    for (what, mut input) in pending {
        let key = digest(&(&what, stretch));
        let bytes = Option::<Vec<_>>::from_iter(input.ranges.values().map(|it| it.1));
        let ranges = digest(&Vec::from_iter(input.ranges.keys()));
        input.seen.contents = bytes.filter(|it| !it.is_empty()).map(|it| (ranges, digest(&it)));
        if is_repeated && input.has_changed(pool, (key, ANY_ARRAY), stretch)? {
            return Ok(Some(advice(&what)));
        }
        let mut local = local();
        if input.is_attribute && !is_repeated {
            let is_own = |value| local.opening.explains(value, stretch);
            let other = local.opening.attributes.get(&key).filter(|&&it| it != input.change);
            if other.is_some_and(|&it| !is_own(it) && !is_own(input.change)) {
                return Ok(Some(advice(&what)));
            }
            add(&mut local.unreported.attributes, key, input.change);
        }
        let is_other =
            local.details.brief.get(&key).is_some_and(|&it| it != input.seen.digest as u32);
        if is_repeated && is_other && !local.opening.explains(input.change, stretch) {
            return Ok(Some(advice(&what)));
        }
        local.keep(key, input.seen, stretch);
    }
    let Local { inputs, rest, repeated, has_all_apart, .. } = &mut *local();
    *repeated += u64::from(is_repeated);
    if let Some((_, seen)) = inputs.rest.as_mut().filter(|_| !is_behind) {
        if is_repeated && !*has_all_apart && seen.digest != *rest {
            return Ok(Some(advice("one of many arrays, attributes or files")));
        }
        seen.digest = *rest;
    }
    Ok(None)
}

fn is_only_appended(pool: &Pool, id: ArrayId, since: Version) -> Result<bool> {
    let expected = vec![Expected { id, overwrite: Some(since), ..Expected::default() }];
    let revision = Some(Revision { expected, ..Revision::default() });
    match exempt(|| Transaction::from(pool.batch()?).commit_revised(revision)) {
        Err(Error { reason: Some(Reason::Conflict(_)), .. }) => Ok(false),
        held => held.map(|_| true),
    }
}

fn pinned_key(name: &str, stretch: u64) -> Option<u32> {
    Some(digest(&(name, stretch)) as u32)
}

impl Local {
    /// Takes in `next_pinned`. What an earlier attempt has described stays as it was then.
    fn describe_pinned(&mut self, is_repeated: bool, is_behind: bool) {
        self.pinned.clear();
        for Pinned { place, name, aspects } in std::mem::take(&mut self.next_pinned) {
            let key = pinned_key(&name, place);
            self.pinned.insert(key, aspects.map(|it| digest(&it) as u32));
        }
        if self.pinned.len() > MAX_PINNED {
            let sum = |at: usize| self.pinned.values().fold(0, |sum, it| it[at].wrapping_add(sum));
            self.pinned.insert(None, std::array::from_fn(sum));
        }
        // While it skips loops, a restart has yet to take the later snapshots.
        if is_behind {
            return;
        }
        let mut first = std::mem::take(&mut self.details.pinned);
        if !is_repeated {
            first.remove(&None);
        }
        let kept = self.pinned.iter().take(MAX_PINNED);
        self.details.pinned =
            kept.map(|(key, now)| (*key, *first.get(key).unwrap_or(now))).collect();
    }

    /// Whether a snapshot has something else than the first attempt's had, by no change of the job's own.
    fn is_pinned_otherwise(
        &self,
        stretch: u64,
        (name, aspect): (&str, Aspect),
        change: u64,
    ) -> bool {
        let change = match aspect {
            Aspect::Id | Aspect::Length => change,
            Aspect::Attributes | Aspect::Meaning => any_attribute_of(name),
        };
        let both = |key| self.details.pinned.get(&key).zip(self.pinned.get(&key));
        let found = both(pinned_key(name, stretch)).or_else(|| both(None));
        found.is_some_and(|(then, now)| then[aspect as usize] != now[aspect as usize])
            && !self.opening.explains(change, stretch)
    }

    /// False if there is no room.
    fn list(&mut self, key: u64, seen: Seen) -> bool {
        let listed = &mut self.inputs.listed;
        if listed.len() < MAX_LISTED {
            listed.entry(key).or_insert(seen);
        }
        listed.contains_key(&key)
    }

    fn keep(&mut self, key: u64, seen: Seen, stretch: u64) {
        if !self.list(key, seen) {
            if self.details.brief.len() < MAX_BRIEF {
                self.details.brief.entry(key).or_insert(seen.digest as u32);
            }
            let (first, rest) = self.inputs.rest.get_or_insert((stretch, Seen::default()));
            if stretch >= *first {
                rest.version = rest.version.or(seen.version);
                self.rest = self.rest.wrapping_add(digest(&(key, seen.digest)));
            }
        }
    }
}

impl Input {
    fn of_array(txn: &Transaction, position: usize) -> (String, Self) {
        let opened = &txn.ranges()[position];
        let (id, last_change) = (opened.array.id.0, opened.last_change);
        let seen = Seen { digest: id, version: Some(txn.version()), contents: None };
        let what = format!("the array {:?}", opened.array.spec.name);
        (what, Self { seen, change: id, last_change, ..Self::default() })
    }

    /// Whether it may differ from what an earlier attempt saw, or would have seen, in this stretch.
    fn has_changed(&self, pool: &Pool, (key, any): (u64, &str), stretch: u64) -> Result<bool> {
        let (now, array) = (self.seen, ArrayId(self.seen.digest));
        let (since, is_shared) = {
            let Local { inputs, opening, .. } = &*local();
            let then = inputs.listed.get(&key);
            let mut changes = then.map(|it| it.digest).into_iter().chain([self.change]);
            if changes.any(|change| opening.explains(change, stretch)) {
                return Ok(false);
            }
            match then.and_then(|it| it.contents).zip(now.contents) {
                Some((then, now)) if then.0 == now.0 => return Ok(then.1 != now.1),
                _ if then.is_some_and(|it| it.digest != now.digest) => return Ok(true),
                _ => {}
            }
            let rest = inputs.rest.as_ref().filter(|it| it.0 <= stretch).map(|it| &it.1);
            let any = inputs.listed.get(&digest(&(any, stretch)));
            let own = [then, any].into_iter().find_map(|it| it?.version);
            (own.or(rest.and_then(|it| it.version)), own.is_none())
        };
        let is_newer = |&since: &Version| self.last_change > since && now.version > Some(since);
        let Some(since) = since.filter(is_newer) else { return Ok(false) };
        // A read that the job's own steps have overtaken is refused elsewhere, so any write here is
        // another's. But a wait also ends at an append, and a version that many inputs share may be older
        // than the steps before this read.
        let is_of_steps = pins::steps_have_changed(array);
        if is_of_steps && (is_shared || is_only_appended(pool, array, since)?) {
            return Ok(false);
        }
        for (index, _) in self.ranges.values() {
            match pool.wait_for_change(array, index.clone(), since, Some(Duration::ZERO)) {
                Err(error) if error.reason == Some(Reason::NoChange) => {}
                Err(error) if error.reason == Some(Reason::Forgotten) => return Ok(true),
                changed => return changed.map(|_| true),
            }
        }
        Ok(false)
    }
}
