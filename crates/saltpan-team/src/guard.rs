//! Keeps a job from changing the pool in ways that a restart would repeat, and keeps the ranks of an
//! earlier attempt from changing it at all. Every begin, commit and change of the process passes here.
//!
//! In a restartable job that holds for every process, from its start. One that has not joined the team,
//! a *worker*, commits nothing of what it reads, so it may read only while its rank's step is open.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use saltpan_client::guard::{Guard, is_exempt};
use saltpan_proto::team::{Leave, Note, Standing, TeamCall};

use crate::fence::Fence;
use crate::inputs::Aspect;
use crate::rules::rules;
use crate::targets::Use;
use crate::{environment, file_log, inputs, overtaking, pins, targets};
use saltpan_client::process::PerProcess;
use saltpan_client::rank::Seat;
use saltpan_client::{
    ArrayId, ArraySpec, BeginOptions, CatalogChange, Declared, Error, ErrorKind, Expected, Hints,
    Intent, Pool, PoolId, Reason, Result, Revision, Transaction, TxnId, Version, lock,
};

// This is atomic, so that a forked child inherits it and no lock.
static HAS_TEAM: AtomicBool = AtomicBool::new(false);
/// That of a job that claimed its own record.
static FENCE: OnceLock<Fence> = OnceLock::new();

#[derive(Clone, Copy, PartialEq, Eq)]
enum Writer {
    PartOfStep,
    Fenced(Fence),
}

#[derive(Default)]
struct Local {
    writers: HashMap<TxnId, Writer>,
    /// Those that a worker has opened itself.
    batches: HashSet<TxnId>,
    /// The batches that were opened between two saves, each with the step that was open.
    between_saves: HashMap<TxnId, TxnId>,
    seat: Option<Arc<Seat>>,
}

fn local() -> MutexGuard<'static, Local> {
    static LOCAL: PerProcess<Mutex<Local>> = PerProcess::new();
    lock(LOCAL.get(|_| true, Mutex::default))
}

/// That of an unsaved step is its sequence, which names it.
fn digest(batch: TxnId) -> u64 {
    let hash = || BuildHasherDefault::<DefaultHasher>::new().hash_one(batch) >> 1 | 1;
    if batch.is_unsaved() { batch.sequence } else { hash() }
}

fn is_rank() -> bool {
    rules().rank_pid.load(SeqCst) == std::process::id()
}

fn is_worker() -> bool {
    may_restart() && !is_rank()
}

/// A digest of the batch of the step that this process, or its rank, has open. Zero if there is none.
fn open_step() -> u64 {
    match is_worker() {
        true => file_log::shown().map_or(0, |it| it.step.load(SeqCst)),
        false => rules().step.load(SeqCst),
    }
}

fn unsaved_step() -> Option<TxnId> {
    Some(TxnId::of_unsaved_step(open_step())).filter(|it| it.is_unsaved())
}

/// Whether this process, or its rank, has a step open between two saves.
pub fn is_between_saves() -> bool {
    unsaved_step().is_some()
}

fn is_of_step(batch: TxnId) -> bool {
    // A worker on another machine cannot see its rank. There, any batch that it is given will do.
    let is_apart = || file_log::shown().is_none_or(|it| it.pid.load(SeqCst) == 0);
    digest(batch) == open_step() || is_worker() && is_apart() && !local().batches.contains(&batch)
}

/// A forked child is not in its parent's blocks.
fn repeatable_depth() -> u32 {
    let is_own = rules().repeatable_pid.load(SeqCst) == std::process::id();
    if is_own { rules().repeatable_depth.load(SeqCst) } else { 0 }
}

fn is_repeatable() -> bool {
    let is_rank_in_block = || file_log::shown().is_some_and(|it| it.is_repeatable.load(SeqCst));
    repeatable_depth() > 0 || is_worker() && (is_rank_in_block() || environment::is_repeatable())
}

/// Lets a rank's workers see its rules.
fn show() {
    if let Some(shown) = file_log::shown().filter(|_| is_rank()) {
        shown.step.store(rules().step.load(SeqCst), SeqCst);
        shown.is_repeatable.store(repeatable_depth() > 0, SeqCst);
    }
}

fn change_depth(by: i32) {
    let (rules, pid) = (rules(), std::process::id());
    if rules.repeatable_pid.swap(pid, SeqCst) != pid {
        rules.repeatable_depth.store(0, SeqCst);
    }
    let _ = rules.repeatable_depth.fetch_update(SeqCst, SeqCst, |it| it.checked_add_signed(by));
    show();
    file_log::mark_repeatable(by > 0);
}

/// Until [`end_repeatable`], the program vouches that its changes do no harm if they are made twice,
/// and that its reads may see later steps then. It applies to all threads, and in a rank to all its
/// workers. It may be nested.
pub fn begin_repeatable() {
    change_depth(1);
}

/// Ends the latest [`begin_repeatable`].
pub fn end_repeatable() {
    change_depth(-1);
}

pub(crate) fn note_team(seat: Option<Arc<Seat>>) {
    local().seat = seat;
    HAS_TEAM.store(true, SeqCst);
    if rules().rank_pid.swap(std::process::id(), SeqCst) != std::process::id() {
        file_log::claim();
    }
    show();
}

/// From now on, changes outside a step are refused. Fails if there has been one.
pub(crate) fn start_steps() -> Result<()> {
    rules().uses_steps.store(true, SeqCst);
    match rules().has_changed_outside.load(SeqCst) {
        true => Err(not_repeatable("this program changed the pool before its first step")),
        false => Ok(()),
    }
}

pub(crate) fn set_step(batch: Option<TxnId>) {
    rules().step.store(batch.map_or(0, digest), SeqCst);
    show();
}

/// Whether a transaction of the step has yet to end. The step would commit without its writes.
pub(crate) fn has_open_part() -> bool {
    local().writers.values().any(|&writer| writer == Writer::PartOfStep)
}

fn not_repeatable(what: &str) -> Error {
    Reason::NotRepeatable.error(format!(
        "{what}, and a restart of the job would do that again; use a step's own transaction, as in \
         `team.once()`, or `team.repeatable()` if doing it twice does no harm"
    ))
}

fn not_joined(what: &str) -> Error {
    Reason::NotRepeatable.error(format!(
        "{what}, in a process of a restartable job that has not joined the team; in a rank, call \
         `saltpan.team()` first; in another process, use `step.batch` or a named snapshot, or else \
         `saltpan.repeatable()` or SALTPAN_REPEATABLE=1 if doing it again later does no harm"
    ))
}

fn admit(what: &str) -> Result<()> {
    if !is_exempt() && !is_repeatable() {
        let problem = || format!("this {what} is no part of a step");
        if is_worker() {
            return Err(not_joined(&problem()));
        }
        if may_restart() || is_rank() && rules().uses_steps.load(SeqCst) {
            return Err(not_repeatable(&problem()));
        }
        rules().has_changed_outside.store(true, SeqCst);
    }
    Ok(())
}

/// Fails if a restart of the job that has started this launcher would launch another job again.
pub fn admit_launch() -> Result<()> {
    environment::fence().filter(|_| may_restart()).map_or(Ok(()), |_| admit("`saltpan run`"))
}

/// The program reads the newest of something. Fails in a worker, unless a step is open.
pub fn admit_read(what: &str) -> Result<()> {
    match is_worker() && watches_reads(None) {
        true => Err(not_joined(&format!("{what} is read outside the steps"))),
        false => Ok(()),
    }
}

fn may_restart() -> bool {
    static MAY_RESTART: PerProcess<bool> = PerProcess::new();
    *MAY_RESTART.get(|_| true, environment::may_restart)
}

/// Whether a restart could repeat a read that is made now, with no leave to see newer values. A
/// version from before this attempt was chosen by the program, which chooses it again.
fn watches_reads(at: Option<Version>) -> bool {
    may_restart()
        && open_step() == 0
        && !is_repeatable()
        && !is_exempt()
        && at.zip(any_fence()).is_none_or(|(at, fence)| at >= fence.version)
}

/// The program is given an array's length: the newest, or that at a version, for whose snapshot
/// [`note_pin`] may have given a place. Fails if a restart has made it a later one.
pub fn admit_length_read(
    (array, name): (ArrayId, &str),
    rows: u64,
    (at, place): (Option<Version>, Option<u64>),
) -> Result<()> {
    let what = || format!("the length of the array {name:?}");
    if at.is_none() && may_restart() {
        admit_read(&what())?;
    }
    if let Some(place) = watched_pin(place)? {
        pins::note_read(place, array, name, &[pins::WHOLE])?;
        match place == overtaking::loops() {
            true => inputs::note_value(what(), rows, array.0),
            false => inputs::check_value(place, (name, Aspect::Length), &what(), (rows, array.0))?,
        }
    }
    if watches_reads(at) {
        overtaking::note_length_read(array, name)?;
        if at.is_none() {
            inputs::note_value(what(), rows, array.0);
        }
    }
    Ok(())
}

/// The program looks up an attribute, which has this text or none. Fails if a step has changed it
/// since the first run did so. If it comes from a snapshot, [`note_pin`] may have given that a place.
pub fn admit_attribute_read(
    (owner, name): (ArrayId, &str),
    key: &str,
    value: Option<&str>,
    place: Option<u64>,
) -> Result<()> {
    let what = format!("the attribute {key} of {name:?}");
    let value = inputs::digest(&(name, key, value));
    if let Some(place) = watched_pin(place)?.filter(|&place| place != overtaking::loops()) {
        inputs::check_value(place, (name, Aspect::Attributes), &what, (value, value))?;
    } else if watches_reads(None) {
        admit_read(&what)?;
        overtaking::note_attribute_read(owner, key)?;
        inputs::note_attribute(what, value);
    }
    Ok(())
}

/// The program has changed an attribute.
pub fn note_attribute_change((owner, name): (ArrayId, &str), key: &str, value: Option<&str>) {
    if open_step() != 0 {
        overtaking::note_attribute_change(owner, key);
    } else if may_restart() {
        inputs::note_own_change(inputs::digest(&(name, key, value)), overtaking::loops());
        inputs::note_own_change(inputs::any_attribute_of(name), overtaking::loops());
    }
}

/// Whether a restart must give the same answer to a read that is made now.
pub fn watches_inputs() -> bool {
    watches_reads(None)
}

/// Since its last loop, the program has read something outside the pool. `what` are the words for it.
pub fn note_input(what: &str, digest: u64) {
    inputs::note_value(what.into(), digest, inputs::digest(&what));
}

/// The program has itself made such an input, by a change that it has called repeatable.
pub fn note_own_input(what: &str) {
    inputs::note_own_change(inputs::digest(&what), overtaking::loops());
}

/// The program has taken a nameless snapshot. Gives its place, if reads through it are to be watched.
/// The version does not tell that: a restart skips steps, so it may pin one version in several places.
pub fn note_pin(version: Version) -> Option<u64> {
    watches_reads(None).then(|| {
        inputs::note_pin(version);
        overtaking::loops()
    })
}

/// The program has begun to read through a snapshot that has a place. Fails if a restart has given
/// that snapshot other bytes there.
pub fn admit_pinned_read(
    pool: &Pool,
    place: Option<u64>,
    ranges: &[(Declared, Hints)],
    txn: &Transaction,
) -> Result<()> {
    let Some(place) = watched_pin(place)? else { return Ok(()) };
    for (position, ((range, _), opened)) in ranges.iter().zip(txn.ranges()).enumerate() {
        let Intent::Read(index) = &range.intent else { continue };
        let spans = overtaking::spans_read(&range.intent, opened);
        pins::note_read(place, opened.array.id, &opened.array.spec.name, &spans)?;
        match place == overtaking::loops() {
            true => inputs::note_range(txn, position, index),
            false => inputs::check_range(pool, place, (txn, position), index).map_err(report)?,
        }
    }
    Ok(())
}

/// The place of a snapshot that is read, unless the read has leave to see newer values.
fn watched_pin(place: Option<u64>) -> Result<Option<u64>> {
    match place.filter(|_| !is_repeatable()) {
        Some(_) if is_worker() => {
            Err(not_joined("a nameless snapshot or a dataset from outside the steps is read"))
        }
        place => Ok(place),
    }
}

/// The program looks up a key of its state that a step has set, or that has no value. Fails if a
/// restart has made that a later one. Gives whether the key's next change must be noted.
pub fn admit_key_read(key: &str, is_set: bool) -> Result<bool> {
    if watches_reads(None) {
        overtaking::note_key_read(key, is_set).map(|()| true)
    } else {
        Ok(false)
    }
}

fn any_fence() -> Option<Fence> {
    static INHERITED: PerProcess<Option<Fence>> = PerProcess::new();
    FENCE.get().copied().or(*INHERITED.get(|_| true, environment::fence))
}

fn fence(pool: PoolId) -> Option<Fence> {
    any_fence().filter(|fence| fence.pool == pool && !is_exempt())
}

pub(crate) fn set_fence(fence: Fence) {
    FENCE.get_or_init(|| fence);
}

/// Runs a begin call.
fn begin(
    pool: &Pool,
    ranges: &[(Declared, Hints)],
    options: BeginOptions,
    call: &dyn Fn(BeginOptions) -> Result<Transaction>,
) -> Result<Transaction> {
    let writes = ranges.iter().any(|(range, _)| range.intent.writes());
    if options.batch.is_some_and(is_of_step) {
        let txn = call(options).map_err(explain)?;
        local().writers.extend(writes.then_some((txn.id(), Writer::PartOfStep)));
        for ((range, _), opened) in ranges.iter().zip(txn.ranges()) {
            let range = Use::of(opened, overtaking::span_changed(&range.intent, opened));
            match is_worker() {
                true => file_log::note_work(&range),
                false => note_part(&range).map_err(|it| Reason::NotRepeatable.error(it))?,
            }
        }
        return Ok(txn);
    }
    if let Some(batch) = options.batch.filter(|_| ranges.iter().any(|it| !it.0.intent.writes())) {
        check_version_is_whole(batch)?;
    }
    if !writes {
        if options.at.is_none() {
            admit_read("an array")?;
        }
        let txn = call(options).map_err(report)?;
        if watches_reads(options.at) {
            for (position, ((range, _), opened)) in ranges.iter().zip(txn.ranges()).enumerate() {
                if let (None, Intent::Read(index)) = (options.at, &range.intent) {
                    let range = Use::of(opened, None);
                    targets::note_use(&range).map_err(|it| Reason::NotRepeatable.error(it))?;
                    inputs::note_range(&txn, position, index);
                }
                overtaking::note_range_read(&range.intent, opened)?;
            }
        }
        return Ok(txn);
    }
    admit("write")?;
    let is_fenced = options.batch.is_none() && fence(pool.id()).is_some();
    let may_defer_lock = options.may_defer_lock && !is_fenced;
    let txn = call(BeginOptions { may_defer_lock, ..options }).map_err(report)?;
    if is_fenced {
        fence_in(pool.id(), txn.id());
    }
    if may_restart() && !is_exempt() {
        for ((range, _), opened) in ranges.iter().zip(txn.ranges()) {
            if open_step() != 0 {
                let span = overtaking::span_changed(&range.intent, opened);
                overtaking::note_change_in_step(opened.array.id, span);
            } else if range.intent.writes() {
                inputs::note_own_change(opened.array.id.0, overtaking::loops());
            }
        }
    }
    Ok(txn)
}

/// The version of a batch that was opened between two saves lacks the unsaved steps. The node refuses the
/// reads that would miss them, but it may have forgotten them once that step has ended.
fn check_version_is_whole(batch: TxnId) -> Result<()> {
    match local().between_saves.get(&batch) {
        Some(&step) if Some(step) != unsaved_step() => Err(Reason::NotRepeatable.error(
            "this batch was opened in an earlier step of a loop with `save_every`, and its version \
             may lack steps that were not saved yet; end it in the step that opens it",
        )),
        _ => Ok(()),
    }
}

/// A range is part of the open step. Fails with why a restart may not use it.
fn note_part(range: &Use) -> Result<(), String> {
    targets::note_use(range)
        .map(|()| overtaking::note_change_in_step(range.id, range.changes.clone()))
}

/// In a rank whose log has been read: its workers' parts count as its own.
pub(crate) fn note_workers_parts() -> Result<(), String> {
    file_log::take_work().iter().try_for_each(note_part)
}

/// Makes the commit of a transaction or a batch conditional on the job's record.
fn fence_in(pool: PoolId, id: TxnId) {
    if is_worker() {
        local().batches.insert(id);
    }
    if let Some(fence) = fence(pool) {
        local().writers.insert(id, Writer::Fenced(fence));
    }
}

fn writer(id: TxnId) -> Option<Writer> {
    is_job().then(|| local().writers.get(&id).copied()).flatten()
}

/// Guards this process, in case it is part of a job. Every front door calls it before it uses a pool.
pub fn guard_process() {
    saltpan_client::set_guard(&JobGuard, begin);
}

struct JobGuard;

impl Guard for JobGuard {
    fn handle_preload(&self) {
        file_log::follow_files();
    }

    fn handle_batch(&self, pool: PoolId, id: TxnId) {
        fence_in(pool, id);
        local()
            .between_saves
            .extend(unsaved_step().filter(|_| !is_exempt()).map(|step| (id, step)));
    }

    fn admit_commit(&self, id: TxnId, mut revision: Option<Revision>) -> Result<Option<Revision>> {
        if revision.as_ref().is_some_and(|it| !only_makes(it)) {
            admit("change to the catalog")?;
        }
        if let Some(Writer::Fenced(fence)) = writer(id) {
            revision.get_or_insert_default().expected.push(fence.condition());
        }
        Ok(revision)
    }

    fn explain_commit(&self, id: TxnId, error: Error) -> Error {
        if writer(id) == Some(Writer::PartOfStep) { explain(error) } else { report(error) }
    }

    fn handle_end(&self, id: TxnId) {
        if is_job() || may_restart() {
            let mut local = local();
            local.writers.remove(&id);
            local.batches.remove(&id);
            local.between_saves.remove(&id);
        }
    }

    fn admit_change(&self, pool: PoolId, change: &CatalogChange) -> Result<Vec<Expected>> {
        if !matches!(change, CatalogChange::Revise { revision, lengths } if only_makes(revision) && lengths.is_empty())
        {
            admit("change to the catalog")?;
        }
        Ok(Vec::from_iter(fence(pool).map(Fence::condition)))
    }

    fn explain(&self, error: Error) -> Error {
        report(error)
    }

    fn standing(&self) -> Standing {
        let has_leave = is_repeatable() || !is_rank() && environment::is_repeatable();
        let leave = if has_leave { Leave::Lengths } else { Leave::Nothing };
        Standing { step: unsaved_step(), is_rank: is_rank(), leave }
    }

    fn is_job(&self) -> bool {
        is_job()
    }

    fn is_as_asked(&self, found: &ArraySpec, asked: &ArraySpec) -> bool {
        is_as_asked(found, asked)
    }
}

fn only_makes(revision: &Revision) -> bool {
    !revision.has_edits() && revision.moved_bytes.is_empty()
}

/// Whether all ranks, and all attempts, may make the same array or group.
pub(crate) fn is_job() -> bool {
    HAS_TEAM.load(SeqCst) || any_fence().is_some()
}

/// Whether an array that exists is the one that a job asks for. Its steps may have appended to it,
/// and repeatable changes may have given it other attributes.
pub(crate) fn is_as_asked(found: &ArraySpec, asked: &ArraySpec) -> bool {
    let is_restart = any_fence().is_some_and(|fence| fence.is_restart);
    let mut found = found.clone();
    if let (Some(rows), Some(&asked_rows)) = (found.shape.first_mut(), asked.shape.first())
        && (is_restart || asked_rows == 0)
    {
        *rows = asked_rows.min(*rows);
    }
    if is_restart || asked.attrs == "{}" {
        found.attrs.clone_from(&asked.attrs);
    }
    if is_restart || asked.dims.is_none() {
        found.dims.clone_from(&asked.dims);
    }
    found == *asked
}

/// Tells the launcher if a call outside the steps has failed for want of contact.
pub(crate) fn report(error: Error) -> Error {
    if matches!(
        error,
        Error { kind: ErrorKind::Unavailable, reason: None, .. }
            | Error { kind: ErrorKind::Refused, reason: None, .. }
            | Error { kind: ErrorKind::OutcomeUnknown(_), .. }
    ) && is_job()
    {
        explain(error.clone());
    }
    Fence::explain(error)
}

/// Tells the launcher if the pool has failed a call of a step. If the team is broken, that is why.
pub(crate) fn explain(error: Error) -> Error {
    let may_pass = error.reason == Some(Reason::NoBatch)
        || matches!(
            error.kind,
            ErrorKind::Unavailable | ErrorKind::Refused | ErrorKind::OutcomeUnknown(_)
        );
    let seat = local().seat.clone().filter(|_| may_pass);
    match seat {
        _ if error.reason == Some(Reason::TeamBroken) => error,
        Some(seat) => seat.call(&TeamCall::Note(Note::Disturbed)).err().unwrap_or(error),
        None => error,
    }
}
