//! A transaction, from begin to end.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, Weak};
use std::time::{Duration, Instant};

use rangemap::RangeSet;
use saltpan_proto::archiving;
use saltpan_proto::external::{ChunkTable, Sample, Staged};
use saltpan_proto::local::{BlockGrid, Call, ReadRange, Reply, ToNode};

use crate::complaints::Complaint;
use crate::connection::Connection;
use crate::guard::guard;
use crate::interrupt::{WaitLimit, running_time};
use crate::link::Renewable;
use crate::per_process::ProcessOwned;
use crate::read_ahead::ReadAhead;
use crate::remote::{Remote, RemoteRange};
use crate::renewal::{Begun, Renewals};
use crate::restart_wait::is_final;
use crate::session::Session;
use crate::view::interleaved;
use crate::view_spec::{InitialBytes, ViewSpec};
use crate::wire::unexpected;
use crate::{
    ArrayId, Committed, Declared, Error, ErrorKind, Hints, Intent, NodeId, Opened, Result,
    Revision, TxnId, Version, View, copy, forecast, lock, small_reads,
};

/// An end call is promised to take under 10 s. The rest is for a busy machine to wake the caller.
const END_LIMIT: Duration = Duration::from_millis(9_600);
/// What is kept of that for the commit itself, once the views are flushed.
const COMMIT_RESERVE: Duration = Duration::from_millis(1_500);
/// What a batch keeps of it for the commit, if it has to wait for its node first.
const BATCH_COMMIT_RESERVE: Duration = Duration::from_secs(3);
/// The node must answer this much sooner, so that a sure refusal is not taken for a lost contact.
const ANSWER_MARGIN: Duration = Duration::from_millis(300);
/// How long an abort holds on to its locks to save what surviving views hold.
const ABORT_FLUSH_LIMIT: Duration = Duration::from_secs(2);
/// How long a node that is back has to come into service, before renewing is left to the next call.
pub(crate) const RENEW_WITHIN: Duration = Duration::from_secs(300);
/// So much of a transaction's small writable views is in memory from the start, however slow the node.
const LEAST_RESIDENT_BYTES: u64 = 96 << 20;
/// A transaction may have this much in writable private copies without asking, and asks for as much more.
const COPIES_STEP_BYTES: u64 = 4 << 20;
/// An assignment of no more than this travels in the same packet as its commit.
const WITH_COMMIT_BYTES: u64 = 64 << 10;

/// Some ranges, seen at one version and changed together or not at all.
///
/// Ranges are numbered in the order declared, and their bytes by *packed* offset: as they lie in
/// the range's view. Dropping an open transaction aborts it.
pub struct Transaction {
    id: TxnId,
    version: Version,
    opened: Vec<Opened>,
    /// It is an assignment: once its range has been written, the next call is the commit.
    pub(crate) is_assignment: bool,
    open: ProcessOwned<Mutex<Option<Arc<Open>>>>,
}

/// What the end call lets go of. The node's transaction is dropped before the connection.
struct Open {
    ranges: Vec<OpenRange>,
    /// A batch has no ranges, but does have something to commit. This is its id, and its thread.
    batch: Option<(TxnId, u64)>,
    version: Version,
    renewals: Renewals,
    /// Up to which range reading together has been considered, and the bytes that nobody has taken yet.
    read_early: Mutex<(usize, BTreeMap<usize, Vec<u8>>)>,
    read_ahead: ReadAhead,
    /// The size of its writable views that were in memory from the start.
    resident_bytes: AtomicU64,
    copies: Mutex<Copies>,
    remote: Arc<Remote>,
    session: Arc<Session>,
}

/// A transaction's writable views that are private copies.
#[derive(Default)]
struct Copies {
    bytes: u64,
    /// What the node has granted for them, beyond the first step.
    reserved_bytes: u64,
    /// It is not asked again, since each view would wait for the answer.
    is_declined: bool,
}

struct OpenRange {
    remote: RemoteRange,
    array: ArrayId,
    intent: Intent,
    hints: Hints,
    /// Whether unwritten bytes have a value that the range does not show: their old one.
    has_hidden_bytes: bool,
    /// Copy calls hold this shared, so that a view is never made halfway through one.
    view: RwLock<Option<View>>,
    /// The bytes of a write-only range that copy calls have written.
    copied_to: Mutex<RangeSet<u64>>,
}

impl OpenRange {
    fn view(&self) -> RwLockReadGuard<'_, Option<View>> {
        self.view.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Unwritten bytes of a write-only range keep a value that was never fetched, and that the user
    /// may have no right to read. The fill value in their place would be wrong data.
    fn check_readable(&self, bytes: Range<u64>) -> Result<()> {
        if self.has_hidden_bytes && lock(&self.copied_to).gaps(&bytes).next().is_some() {
            let problem = "a write range cannot be read where it has not been written; use update";
            return Err(Error::bad_value(problem));
        }
        Ok(())
    }
}

impl Transaction {
    pub(crate) fn new(
        through: (&Connection, &Arc<Session>),
        remote: Arc<Remote>,
        (id, version): (TxnId, Version),
        declared: &[(Declared, Hints)],
        opened: Vec<Opened>,
    ) -> Self {
        let range = |(position, ((declared, hints), opened)): (u32, (&(Declared, _), &Opened))| {
            let grid = BlockGrid::of(&opened.selection);
            OpenRange {
                remote: RemoteRange { txn: Arc::clone(&remote), id, position, grid },
                array: declared.array,
                intent: declared.intent.clone(),
                hints: *hints,
                has_hidden_bytes: matches!(declared.intent, Intent::Write(_)),
                view: RwLock::default(),
                copied_to: Mutex::default(),
            }
        };
        let ranges = (0..).zip(declared.iter().zip(&opened)).map(range).collect();
        let open = Open::new(through, remote, version, ranges, None);
        Self {
            id,
            version,
            opened,
            is_assignment: false,
            open: ProcessOwned::new(Mutex::new(Some(open))),
        }
    }

    /// A batch that this `thread` has opened.
    pub(crate) fn of_batch(
        through: (&Connection, &Arc<Session>),
        remote: Arc<Remote>,
        (id, version): (TxnId, Version),
        thread: u64,
    ) -> Self {
        let open = Open::new(through, remote, version, Vec::new(), Some((id, thread)));
        Self {
            id,
            version,
            opened: Vec::new(),
            is_assignment: false,
            open: ProcessOwned::new(Mutex::new(Some(open))),
        }
    }

    /// Its name in the pool, for [`Pool::outcome`](crate::Pool::outcome).
    pub fn id(&self) -> TxnId {
        self.id
    }

    /// The version that it sees.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Its ranges, resolved at that version.
    pub fn ranges(&self) -> &[Opened] {
        &self.opened
    }

    /// Copies many small runs of a read range out, with few calls to the node.
    pub fn gather(&self, range: usize, lattice: crate::Lattice<'_>, out: &mut [u8]) -> Result<()> {
        let open = self.open()?;
        let range = open.range(range, 0, 0)?;
        if range.intent.writes() {
            return Err(Error::bad_value("only a read range can be gathered from"));
        }
        open.reading(range, |remote, _| crate::gather::read(remote, lattice, out))
            .inspect_err(|error| Complaint::Read.make_about(error))
    }

    /// Copies bytes of a range out, the transaction's own writes included. Of a write-only
    /// range, only what has been written can be read.
    pub fn read_into(&self, range: usize, packed_offset: u64, out: &mut [u8]) -> Result<()> {
        let open = self.open()?;
        let range = open.range(range, packed_offset, out.len())?;
        let read = match &*range.view() {
            Some(view) if range.intent.writes() => view.read(packed_offset, out),
            _ if range.intent.writes() => {
                range.check_readable(packed_offset..packed_offset + out.len() as u64)?;
                open.reading(range, |remote, _| copy::read(remote, packed_offset, out))
            }
            _ => open.copy_read_only(range, packed_offset, out),
        };
        read.inspect_err(|error| Complaint::Read.make_about(error))
    }

    /// The nodes that hold a range's committed bytes, each with about how many, the most first. A
    /// program on such a node reads them from its own flash. Parity does not count, and copies do.
    pub fn locate(&self, range: usize) -> Result<Vec<(NodeId, u64)>> {
        let open = self.open()?;
        open.reading(open.range(range, 0, 0)?, |range, _| Self::holders_of(range))
    }

    fn holders_of(range: &RemoteRange) -> Result<Vec<(NodeId, u64)>> {
        let (mut totals, mut from) = (BTreeMap::new(), 0);
        while from < range.grid.len {
            let call = Call::Locate { range: range.name(), from };
            match range.txn.link.call(call, WaitLimit::interruptible(None))? {
                Reply::Located { held_bytes, until } if until > from => {
                    for (node, bytes) in held_bytes {
                        *totals.entry(node).or_default() += bytes;
                    }
                    from = until;
                }
                other => return Err(unexpected(&other)),
            }
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|&(_, bytes)| Reverse(bytes));
        Ok(totals)
    }

    /// Points a range's bytes from `start` on at chunks of files. The range must have no view.
    #[doc(hidden)]
    pub fn write_external(
        &self,
        range: usize,
        start: u64,
        table: ChunkTable,
        sample: Option<Sample>,
    ) -> Result<()> {
        let open = self.open()?;
        let range = open.range(range, start, 0)?;
        if range.view().is_some() {
            return Err(Error::bad_value("a range that has a view cannot be pointed at files"));
        }
        let call =
            Call::StoreExternal { range: range.remote.name(), start, table: table.into(), sample };
        match open.remote.link.call(call, WaitLimit::interruptible(None))? {
            Reply::Done => Ok(()),
            Reply::Doomed(error) => Err(error).inspect_err(|error| open.remote.fail(error)),
            other => Err(unexpected(&other)),
        }
    }

    /// Counts the committed bytes that lie in files, among some of a range's. If it `fetches`, the
    /// nodes also decode them and keep them on flash. With paths `under`, it only counts what lies there.
    #[doc(hidden)]
    pub fn stage(
        &self,
        range: usize,
        packed: Range<u64>,
        fetches: bool,
        under: &[String],
    ) -> Result<Staged> {
        let open = self.open()?;
        open.reading(open.range(range, packed.end, 0)?, |range, _| {
            let (mut all, mut from) = (Staged::default(), packed.start);
            while from < packed.end {
                let call = Call::Stage {
                    range: range.name(),
                    packed: from..packed.end,
                    fetches,
                    under: under.into(),
                };
                match range.txn.link.call(call, WaitLimit::interruptible(None))? {
                    Reply::Staged { staged, until } if until > from => {
                        (all, from) = (all + staged, until)
                    }
                    other => return Err(unexpected(&other)),
                }
            }
            Ok(all)
        })
    }

    /// See [`Call::ExternalMask`].
    #[doc(hidden)]
    pub fn external_mask(&self, range: usize, packed: Range<u64>) -> Result<Vec<u8>> {
        let open = self.open()?;
        open.reading(open.range(range, packed.end, 0)?, |range, _| {
            let call = Call::ExternalMask { range: range.name(), packed: packed.clone() };
            match range.txn.link.call(call, WaitLimit::interruptible(None))? {
                Reply::Mask(mask) => Ok(mask.into()),
                other => Err(unexpected(&other)),
            }
        })
    }

    /// Takes a step in sending its arrays to an archive.
    #[doc(hidden)]
    pub fn archive(&self, step: archiving::Step) -> Result<archiving::Progress> {
        let open = self.open()?;
        let call = Call::Archive { txn: open.remote.handle, step };
        match open.remote.link.call(call, WaitLimit::interruptible(None))? {
            Reply::Archiving(progress) => Ok(progress),
            other => Err(unexpected(&other)),
        }
    }

    /// Says that the next copies into a range are `len` bytes like the `sample`, which is 32 frames of
    /// them. Gives whether a sample is of use, which an empty one can ask.
    #[doc(hidden)]
    pub fn foresee(&self, range: usize, len: u64, sample: &[u8]) -> Result<bool> {
        let open = self.open()?;
        open.range(range, 0, 0)?;
        forecast::announce_by_sample(&open.remote, &self.opened[range], len, sample)
            .inspect_err(|error| open.remote.fail(error))
    }

    /// Copies bytes into a range. The range's other bytes keep their value.
    pub fn write_from(&self, range: usize, packed_offset: u64, bytes: &[u8]) -> Result<()> {
        self.copy_in(range, packed_offset, bytes)
            .inspect_err(|error| Complaint::Call.make_about(error))
    }

    fn copy_in(&self, range: usize, packed_offset: u64, bytes: &[u8]) -> Result<()> {
        let open = self.open()?;
        let (position, range) = (range, open.range(range, packed_offset, bytes.len())?);
        if !range.intent.writes() {
            let problem = "this range was declared for reading; declare it with write or update";
            return Err(Error::bad_value(problem));
        }
        forecast::announce(&open.remote, &self.opened[position], bytes)
            .inspect_err(|error| open.remote.fail(error))?;
        let view = range.view();
        // Now that the lock is held, an end call that has not started will notice this one.
        self.open()?;
        match &*view {
            Some(view) => {
                view.write(packed_offset, bytes).inspect_err(|error| open.remote.fail(error))
            }
            None => {
                if !range.intent.reads() && !bytes.is_empty() {
                    let end = packed_offset + bytes.len() as u64;
                    lock(&range.copied_to).insert(packed_offset..end);
                }
                let all = 0..range.remote.grid.len;
                if self.is_assignment
                    && bytes.len() as u64 == all.end
                    && all.end <= WITH_COMMIT_BYTES
                {
                    return copy::write_behind(&range.remote, bytes, &[all])
                        .inspect_err(|error| open.remote.fail(error));
                }
                copy::write(&range.remote, packed_offset, bytes)
            }
        }
    }

    /// The flat view of a range; the same one each time. Taking the view of a write-only range
    /// writes all of it: whatever is not stored to becomes the array's fill value.
    pub fn view(&self, range: usize) -> Result<View> {
        let open = self.open()?;
        let (position, opened, range) = (range, self.opened.get(range), open.range(range, 0, 0)?);
        if let Some(view) = &*range.view() {
            return Ok(view.clone());
        }
        let mut bytes = self.read_with_others(&open, position);
        // Each view of a write-only range queues a call.
        open.remote.catch_up(WaitLimit::interruptible(None))?;
        let mut place = range.view.write().unwrap_or_else(PoisonError::into_inner);
        self.open()?;
        if let Some(view) = &*place {
            return Ok(view.clone());
        }
        let untouched = !range.intent.reads() && lock(&range.copied_to).is_empty();
        let on_demand = !open.may_be_resident(range)?;
        let view = open.reading(range, |remote, session| {
            let spec = ViewSpec {
                range: remote.clone(),
                reads: open.begun(range).map(|it| it.reads),
                opened: opened.cloned(),
                writable: range.intent.writes(),
                initial: if untouched { InitialBytes::Blank } else { InitialBytes::Node },
                hints: range.hints,
                bytes: bytes.take(),
            };
            View::open(session, spec, on_demand)
        })?;
        if range.has_hidden_bytes {
            open.remote.write_behind(Call::Clear { range: range.remote.name() }, ());
        }
        Ok(place.insert(view).clone())
    }

    /// Gives a write-only range the fill value as its view would, but takes no addresses.
    #[doc(hidden)]
    pub fn clear(&self, range: usize) -> Result<()> {
        let open = self.open()?;
        let range = open.range(range, 0, 0)?;
        if range.has_hidden_bytes {
            open.remote.write_behind(Call::Clear { range: range.remote.name() }, ());
        }
        Ok(())
    }

    /// The bytes of a small read range, if they are best read together with the next ranges'. If that
    /// fails, it is read alone, and so fails only for its own bytes.
    fn read_with_others(&self, open: &Open, position: usize) -> Option<Vec<u8>> {
        let mut early = lock(&open.read_early);
        // They would be read at a version, and none has unsaved steps.
        if position >= early.0 && !self.id.is_unsaved() {
            let is_read = |&(at, _): &(usize, _)| !open.ranges[at].intent.writes();
            let next = (position..).zip(&self.opened[position..]).take_while(is_read);
            let (read, until) = interleaved::read(&open.session.link, self.version, next);
            *early = (until.max(position + 1), read);
        }
        early.1.remove(&position)
    }

    /// Ends the transaction and saves its writes, or fails, within 10 s. Only
    /// [`OutcomeUnknown`](saltpan_proto::ErrorKind::OutcomeUnknown) leaves it open whether they were saved. Views that are kept stay
    /// readable, and can no longer be written.
    pub fn commit(&self) -> Result<Committed> {
        self.commit_revised(None)
    }

    /// [`Self::commit`], with a revision that happens with it or refuses it.
    pub fn commit_revised(&self, revision: Option<Revision>) -> Result<Committed> {
        let id = self.id;
        let revision = guard().admit_commit(id, revision)?;
        let result = self.send_commit(revision).map_err(|error| guard().explain_commit(id, error));
        guard().handle_end(id);
        result
    }

    fn send_commit(&self, revision: Option<Revision>) -> Result<Committed> {
        let deadline = running_time() + END_LIMIT;
        let open = self.end()?.ok_or_else(ended)?;
        if !open.writes() && revision.is_none() {
            open.end_reading();
            return Ok(Committed { version: self.version, appended_at: Vec::new() });
        }
        let remote = open.remote_to_end(deadline - BATCH_COMMIT_RESERVE).map_err(as_refusal)?;
        let (link, txn) = (&remote.link, remote.handle);
        let received = open.end_receives();
        let flushed = open.freeze_views(deadline - COMMIT_RESERVE, |_| true);
        if let Err(error) = received.and(flushed).and_then(|()| remote.check()) {
            let (_, freed) = link.ask(Call::GiveUp { txn });
            let _ = link.wait(&freed, WaitLimit::until(deadline));
            return Err(as_refusal(error));
        }
        let within = deadline.saturating_duration_since(running_time() + ANSWER_MARGIN);
        let within_ms = within.as_millis() as u64;
        let (_, answer) = link.ask(match revision {
            Some(mut revision) => {
                crate::umask::apply_umask(&mut revision);
                Call::CommitRevised { txn, within_ms, revision: revision.into() }
            }
            None => Call::Commit { txn, within_ms },
        });
        match link.verdict(&answer, WaitLimit::until(deadline)) {
            Some(Ok(Reply::Committed(committed))) => Ok(committed),
            Some(Err(error)) => Err(error),
            _ => Err(Error::outcome_unknown(self.id)),
        }
    }

    /// Ends the transaction and discards its writes. Views that are kept stay readable, with what
    /// they held. Aborting a transaction that has ended does nothing.
    pub fn abort(&self) -> Result<()> {
        guard().handle_end(self.id);
        let start = running_time();
        let Some(open) = self.end()? else { return Ok(()) };
        if !open.writes() {
            open.end_reading();
            return Ok(());
        }
        let _ = open.end_receives();
        // A view that cannot be flushed keeps what it can in memory, and is loud about the rest.
        let _ = open.freeze_views(start + ABORT_FLUSH_LIMIT, View::is_shared);
        // A batch that nobody adopts is refused by the pool.
        let Ok(remote) = open.remote_to_end(start + ABORT_FLUSH_LIMIT) else { return Ok(()) };
        let link = &remote.link;
        let (_, answer) = link.ask(Call::Abort { txn: remote.handle });
        match link.wait(&answer, WaitLimit::until(start + END_LIMIT)) {
            Ok(Ok(reply)) if reply != Reply::Done => Err(unexpected(&reply)),
            // With or without an answer it can never commit, and a lost node's locks are freed.
            _ => Ok(()),
        }
    }

    fn open(&self) -> Result<Arc<Open>> {
        lock(self.open.get()?).clone().ok_or_else(ended)
    }

    fn end(&self) -> Result<Option<Arc<Open>>> {
        Ok(lock(self.open.get()?).take())
    }
}

impl Renewable for Open {
    fn try_renew(&self) -> bool {
        // A pager claims its views' ranges itself.
        let is_paged = |range: &OpenRange| {
            range.view.try_read().is_ok_and(|view| view.as_ref().is_some_and(View::is_paged))
        };
        let ranges = self.ranges.iter().filter(|it| !is_paged(it)).filter_map(|it| self.begun(it));
        let ranges = Vec::from_iter(ranges);
        if ranges.is_empty() && self.batch.is_none() {
            return true;
        }
        let Ok(session) = self.renewals.connection.session() else { return false };
        let wait_limit = WaitLimit::until(running_time() + RENEW_WITHIN);
        let batch = self.batch.and_then(|it| self.renewals.batch(&session, it, wait_limit).err());
        let claimed = self.renewals.ranges(&session, &ranges, wait_limit);
        let claimed = claimed.unwrap_or_else(|error| vec![Err(error)]);
        claimed.into_iter().filter_map(Result::err).chain(batch).all(|refusal| is_final(&refusal))
    }
}

impl Open {
    fn new(
        (connection, session): (&Connection, &Arc<Session>),
        remote: Arc<Remote>,
        version: Version,
        ranges: Vec<OpenRange>,
        batch: Option<(TxnId, u64)>,
    ) -> Arc<Self> {
        let open = Arc::new_cyclic(|own: &Weak<Self>| Self {
            ranges,
            batch,
            version,
            renewals: Renewals::new(connection.clone(), own.clone()),
            read_early: Mutex::default(),
            read_ahead: ReadAhead::default(),
            resident_bytes: AtomicU64::new(0),
            copies: Mutex::default(),
            remote,
            session: Arc::clone(session),
        });
        if batch.is_some() || open.ranges.iter().any(|range| !range.intent.writes()) {
            session.link.renew_after_restart(Arc::<Self>::downgrade(&open));
        }
        open
    }

    /// Nothing for a range that writes.
    fn begun<'a>(&self, range: &'a OpenRange) -> Option<Begun<'a>> {
        let Intent::Read(index) = &range.intent else { return None };
        let reads = ReadRange { array: range.array, index: index.clone(), version: self.version };
        Some(Begun { remote: &range.remote, hints: range.hints, reads })
    }

    /// Reads from a range. One that is only read waits for a node that restarts, and is read again.
    fn reading<T>(
        &self,
        range: &OpenRange,
        mut read: impl FnMut(&RemoteRange, &Arc<Session>) -> Result<T>,
    ) -> Result<T> {
        let link = &self.session.link;
        let checked = if range.intent.writes() { Ok(()) } else { link.check() };
        checked.and_then(|()| read(&range.remote, &self.session)).or_else(|error| {
            let begun = self.begun(range).filter(|_| link.is_silence(&error));
            self.renewals.read(&begun.ok_or(error)?, read)
        })
    }

    fn copy_read_only(&self, range: &OpenRange, start: u64, out: &mut [u8]) -> Result<()> {
        let alike = |most| {
            let from_last = &self.ranges[range.remote.position as usize - 1..];
            let is_alike = |it: &&OpenRange| {
                it.intent == range.intent && it.remote.grid.len == range.remote.grid.len
            };
            from_last.iter().take(most + 1).take_while(is_alike).count().saturating_sub(1)
        };
        if out.len() as u64 == range.remote.grid.len
            && let Some(bytes) = self.read_ahead.take(&range.remote, alike)?
        {
            out.copy_from_slice(&bytes);
            return Ok(());
        }
        self.reading(range, |remote, _| small_reads::read(remote, start, out))
    }

    /// What an end call goes to. A batch waits until `deadline` for a node that is restarting.
    fn remote_to_end(&self, deadline: Instant) -> Result<Arc<Remote>> {
        let Some(batch) = self.batch.filter(|_| self.session.link.is_broken()) else {
            return Ok(Arc::clone(&self.remote));
        };
        let wait_limit = WaitLimit::until(deadline);
        self.renewals.batch(&self.renewals.connection.await_session(wait_limit)?, batch, wait_limit)
    }

    fn range(&self, position: usize, packed_offset: u64, bytes: usize) -> Result<&OpenRange> {
        let range = self.ranges.get(position).ok_or_else(|| {
            let count = self.ranges.len();
            Error::bad_index(format!("there is no range {position}: the transaction has {count}"))
        })?;
        let len = range.remote.grid.len;
        match packed_offset.checked_add(bytes as u64) {
            Some(end) if end <= len => Ok(range),
            _ => Err(Error::bad_index(format!(
                "{bytes} bytes at offset {packed_offset} do not fit in a range of {len} bytes"
            ))),
        }
    }

    /// Counts a small view that is about to be opened, unless such have half of what an end call can
    /// send. Stores to a private copy cannot be sent any sooner.
    fn may_be_resident(&self, range: &OpenRange) -> Result<bool> {
        let grid = range.remote.grid;
        if !range.intent.writes() || !View::is_small(grid) {
            return Ok(true);
        }
        let most_bytes = match self.session.link.memory.most_unsent_bytes.load(Ordering::Relaxed) {
            u64::MAX => LEAST_RESIDENT_BYTES,
            known_bytes => LEAST_RESIDENT_BYTES.max(known_bytes / 2),
        };
        let add = |bytes| Some(bytes + grid.len).filter(|&sum| sum <= most_bytes);
        let fits = self.resident_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add);
        Ok(fits.is_ok() && (!View::is_tiny(grid) || self.reserve_copy(grid.len)?))
    }

    /// Counts a private copy, if the node could send it beside those of its other transactions.
    fn reserve_copy(&self, bytes: u64) -> Result<bool> {
        let (link, mut copies) = (&self.session.link, lock(&self.copies));
        if copies.is_declined {
            return Ok(false);
        }
        if copies.bytes + bytes > COPIES_STEP_BYTES + copies.reserved_bytes {
            let (_, answer) = link.ask(Call::ReserveCopies { bytes: COPIES_STEP_BYTES });
            // A call that is interrupted may yet be granted, and must then be given back.
            copies.reserved_bytes += COPIES_STEP_BYTES;
            if link.wait(&answer, WaitLimit::interruptible(None))? != Ok(Reply::Done) {
                copies.reserved_bytes -= COPIES_STEP_BYTES;
                copies.is_declined = true;
                link.memory.crowded_copies_bytes.fetch_add(copies.bytes, Ordering::Relaxed);
                return Ok(false);
            }
        }
        copies.bytes += bytes;
        Ok(true)
    }

    /// MPI receives into a copy, which reaches a view only when a wrapper sees the request complete.
    fn end_receives(&self) -> Result<()> {
        let views = self.ranges.iter().filter_map(|range| range.view.try_read().ok());
        if views.filter(|view| view.as_ref().is_some_and(View::end_receives)).count() > 0 {
            let remedy = "MPI was still receiving into one of its views; complete the request \
                first, by a call that was looked up after the program connected";
            return Err(Error::refused(remedy));
        }
        Ok(())
    }

    fn writes(&self) -> bool {
        self.batch.is_some() || self.ranges.iter().any(|range| range.intent.writes())
    }

    /// There is nothing to save and nothing to wait for. Unless a view lives on, the node hears of
    /// the end by being told to forget the transaction.
    fn end_reading(&self) {
        let mut outlived = false;
        for range in &self.ranges {
            if let Ok(view) = range.view.try_read()
                && let Some(view) = view.as_ref().filter(|view| view.is_shared())
            {
                drop(view.freeze());
                outlived = true;
            }
        }
        if outlived {
            let within_ms = END_LIMIT.as_millis() as u64;
            self.session.link.queue(Call::Commit { txn: self.remote.handle, within_ms }, drop);
            self.session.link.flush();
        }
    }

    /// Makes the chosen views read-only, all at once, and waits until the node has their writes.
    fn freeze_views(&self, deadline: Instant, chosen: impl Fn(&View) -> bool) -> Result<()> {
        let mut outcome = Ok(());
        let mut flushes = Vec::new();
        for range in &self.ranges {
            let busy = range.intent.writes() && range.view.try_write().is_err();
            if busy {
                let problem = "another thread was still using the transaction when it ended";
                outcome = Err(Error::refused(problem));
            }
            if let Ok(view) = range.view.try_read() {
                flushes.extend(view.iter().filter(|view| chosen(view)).map(View::freeze));
            }
            outcome = outcome.and_then(|()| self.remote.catch_up(WaitLimit::until(deadline)));
        }
        // It cannot commit, and a pager that has reached the next process goes on saving by itself.
        if self.batch.is_none() {
            self.session.link.check()?;
        }
        flushes.into_iter().try_for_each(|flush| flush?.wait(deadline)).and(outcome)
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        let (link, copies) = (&self.session.link, lock(&self.copies));
        if copies.reserved_bytes > 0 {
            link.tell(&ToNode::ReleaseCopies { bytes: copies.reserved_bytes });
        }
        if copies.is_declined {
            link.memory.crowded_copies_bytes.fetch_sub(copies.bytes, Ordering::Relaxed);
        }
        if let Some((id, _)) = self.batch.filter(|_| link.is_broken()) {
            crate::cut_off::note(link, id);
        }
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        let _ = self.abort();
    }
}

impl std::fmt::Debug for Transaction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Transaction({} at version {})", self.id, self.version)
    }
}

fn ended() -> Error {
    Error::bad_value("the transaction has ended; begin another")
}

/// The error for a commit that was never sent.
fn as_refusal(error: Error) -> Error {
    match error {
        Error { kind: ErrorKind::Refused, reason: None, .. }
        | Error { kind: ErrorKind::NoSpace, reason: None, .. }
        | Error { kind: ErrorKind::Unavailable, reason: None, .. } => error,
        other => Error::refused(other.to_string()),
    }
}
