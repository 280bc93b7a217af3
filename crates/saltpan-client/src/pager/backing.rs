//! What a view's batches share: its addresses, and what the node has of its bytes.
//!
//! An *offset* counts from the start of the view's first block, so blocks and pages lie at
//! multiples of their size.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rangemap::RangeSet;
use saltpan_paging::{Diagnosis, Runs, ViewId, ViewInfo, ViewKind};
use saltpan_proto::local::{BlockGrid, Call, HUGE_PAGE_BYTES, ReadRange, Reply, ToNode};
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES, Size};

use super::event::Event;
use super::origin::Origin;
use super::overflow::Overflow;
use crate::blank::Blank;
use crate::complaints::Complaint;
use crate::link::Link;
use crate::memory::{Memory, Slot};
use crate::remote::{Remote, RemoteRange};
use crate::trap::Span;
use crate::view_spec::{InitialBytes, ViewSpec};
use crate::{
    Error, ErrorKind, Hints, Opened, Result, background, lock, mapping, restart_wait, system_error,
};

/// The offsets that a view's span covers: whole pages.
pub(super) fn pages_of(grid: BlockGrid) -> Range<u64> {
    grid.lead / PAGE_BYTES * PAGE_BYTES..(grid.lead + grid.len).next_multiple_of(PAGE_BYTES)
}

/// How some runs lie in a slot.
#[derive(Clone, Copy)]
pub(super) enum InSlot {
    /// As in their block.
    InPlace,
    /// If there is `leisure`, the node may join them to their neighbours.
    EndToEnd { leisure: bool },
}

impl InSlot {
    /// Each run, with where it starts in the slot.
    fn places(self, runs: &Runs) -> impl Iterator<Item = (Range<u64>, Range<usize>)> {
        runs.iter().scan(0, move |end, run| {
            let start = if let Self::InPlace = self { run.start % BLOCK_BYTES } else { *end };
            *end = start + (run.end - run.start);
            Some((run.clone(), start as usize..*end as usize))
        })
    }
}

/// A store that is under way.
struct Store {
    /// Its offsets, in order.
    runs: Runs,
    slot: Arc<Slot>,
    in_slot: InSlot,
    /// The id of its call, once it has been sent.
    call: Option<u64>,
    /// No answer will come. It waits for the node's next process.
    is_parked: bool,
}

impl Store {
    /// Copies its bytes to a slot of `memory`, if they are in an earlier connection's.
    fn move_to(&mut self, memory: &Arc<Memory>) -> Result<()> {
        if !self.slot.is_of(memory) {
            let mut slot = memory.take_slot()?;
            for (_, place) in self.in_slot.places(&self.runs) {
                // SAFETY: no node has either slot, and the program can write neither.
                unsafe {
                    slot.bytes()[place.clone()].copy_from_slice(&self.slot.shared_bytes()[place])
                };
            }
            self.slot = slot.into();
        }
        Ok(())
    }
}

pub(super) struct Backing {
    pub(super) span: Span,
    pub(super) range: RemoteRange,
    /// What the program's threads know of `range`.
    origin: Arc<Mutex<Origin>>,
    reads: Option<ReadRange>,
    /// How often the node's present process has refused to give the range back.
    failed_claims: u32,
    /// When it is to be asked again.
    pub(super) next_claim_at: Option<Instant>,
    pub(super) view: ViewId,
    opened: Option<Opened>,
    pub(super) hints: Hints,
    /// The least that it can be given. Without write-protection, a piece could lose a store.
    grain_bytes: u64,
    events: Sender<Event>,
    /// What it holds where nothing has been written, from its first byte on.
    blank: Blank,
    /// The offsets that may not be blank at the node.
    at_node: RangeSet<u64>,
    /// By their numbers.
    storing: BTreeMap<u64, Store>,
    /// How many there have ever been.
    pub(super) stores_sent: u64,
    /// It has its parent process's stores too.
    pub(super) is_inherited: bool,
    /// The offsets whose writes had to be thrown away, for `store_failure`.
    discarded: RangeSet<u64>,
    store_failure: Option<Error>,
    /// Why some of a spill could not be saved for the latest fork.
    pub(super) read_failure: Option<Error>,
    /// What the node would not take.
    overflow: Overflow,
}

impl Backing {
    pub(super) fn new(
        (view, events): (ViewId, Sender<Event>),
        span: Span,
        spec: ViewSpec,
        origin: Arc<Mutex<Origin>>,
    ) -> Self {
        let ViewSpec { range, reads, opened, initial, hints, .. } = spec;
        let at_node =
            (initial == InitialBytes::Node).then(|| pages_of(range.grid)).into_iter().collect();
        let grain_bytes = if span.takes_copies() { PAGE_BYTES } else { BLOCK_BYTES };
        let (storing, discarded, store_failure) = Default::default();
        Self {
            span,
            range,
            origin,
            reads,
            failed_claims: 0,
            next_claim_at: None,
            view,
            blank: Blank::of(opened.as_ref()),
            opened,
            hints,
            grain_bytes,
            events,
            at_node,
            storing,
            stores_sent: 0,
            is_inherited: false,
            discarded,
            store_failure,
            read_failure: None,
            overflow: Overflow::default(),
        }
    }

    pub(super) fn info(&self) -> ViewInfo {
        let inner = |bytes: &mut u64, &len: &u64| {
            *bytes /= len.max(1);
            Some(*bytes)
        };
        let shape = self.opened.iter().flat_map(|opened| &opened.shape);
        let kind = match (self.is_writable(), &self.opened) {
            (false, _) => ViewKind::ReadOnly,
            (true, Some(_)) => ViewKind::Committed,
            (true, None) => ViewKind::Temporary,
        };
        let strides = shape.scan(self.range.grid.len, inner).collect();
        ViewInfo {
            offsets: self.pages(),
            first_byte: self.range.grid.lead,
            strides,
            hints: self.hints,
            kind,
            grain_bytes: self.grain_bytes,
            huge_page_lead: Some(self.huge_page_lead()),
            content: self
                .opened
                .as_ref()
                .filter(|_| self.range.grid.len > 0)
                .map(|it| [it.array.id.0, it.last_change.0, it.selection.array_offset(0)]),
        }
    }

    fn huge_page_lead(&self) -> u64 {
        (self.span.addresses().start as u64 - self.pages().start) % HUGE_PAGE_BYTES
    }

    /// Some offsets, rounded out to the huge pages that they may lie in.
    pub(super) fn huge_pages_of(&self, offsets: &Range<u64>) -> Range<u64> {
        let lead = self.huge_page_lead();
        offsets.start.saturating_sub((lead + offsets.start) % HUGE_PAGE_BYTES)
            ..(lead + offsets.end).next_multiple_of(HUGE_PAGE_BYTES) - lead
    }

    pub(super) fn link(&self) -> &Link {
        &self.range.txn.link
    }

    pub(super) fn is_writable(&self) -> bool {
        self.span.is_writable()
    }

    pub(super) fn is_temporary(&self) -> bool {
        self.opened.is_none()
    }

    pub(super) fn pages(&self) -> Range<u64> {
        pages_of(self.range.grid)
    }

    /// A block's offsets, as far as the view has them.
    pub(super) fn block(&self, block: u64) -> Range<u64> {
        let pages = self.pages();
        (block * BLOCK_BYTES).max(pages.start)..((block + 1) * BLOCK_BYTES).min(pages.end)
    }

    pub(super) fn offset_of(&self, address: usize) -> u64 {
        self.pages().start + (address - self.span.addresses().start) as u64
    }

    pub(super) fn addresses(&self, offsets: &Range<u64>) -> Range<usize> {
        let first = self.pages().start;
        let address = |offset: u64| self.span.addresses().start + (offset - first) as usize;
        address(offsets.start)..address(offsets.end)
    }

    /// The range's own bytes among some offsets, as the node counts them.
    pub(super) fn packed(&self, offsets: &Range<u64>) -> Range<u64> {
        let BlockGrid { lead, len } = self.range.grid;
        offsets.start.saturating_sub(lead)..offsets.end.saturating_sub(lead).min(len)
    }

    /// What it holds from an offset on, unless that [is at the node](Self::is_at_node).
    pub(super) fn blank_from(&self, offset: u64) -> Blank {
        self.blank.shifted(offset as i64 - self.range.grid.lead as i64)
    }

    pub(super) fn is_at_node(&self, offsets: &Range<u64>) -> bool {
        self.at_node.overlaps(offsets)
    }

    /// Where in a block's slot the range's own bytes are.
    pub(super) fn in_slot(&self, block: &Range<u64>) -> Range<usize> {
        let packed = self.packed(block);
        let start = self.range.grid.locate(packed.start).1 as usize;
        start..start + (packed.end - packed.start) as usize
    }

    /// The least that is fetched for some offsets.
    pub(super) fn grains_of(&self, offsets: &Range<u64>) -> Range<u64> {
        offsets.start - offsets.start % self.grain_bytes
            ..offsets.end.next_multiple_of(self.grain_bytes)
    }

    /// Copies a run that is installed, and says whether it could.
    pub(super) fn read_in_place(&mut self, run: &Range<u64>, out: &mut [u8]) -> bool {
        let start = self.addresses(run).start;
        let Some(pages) = self.span.spill() else {
            // SAFETY: the run's pages are present, and it is as long as `out`.
            unsafe { out.as_mut_ptr().copy_from(mapping::pointer(start).cast(), out.len()) };
            return true;
        };
        let read = pages.read_in_place(start, out);
        let fail = |error| self.read_failure = Some(system_error("read its pinned pages", error));
        read.map_err(fail).is_ok()
    }

    /// Sends the node some runs of a slot, as it counts them, unless there are none.
    pub(super) fn store(&mut self, packed: Runs, slot: Arc<Slot>, in_slot: InSlot) {
        if packed.is_empty() {
            return;
        }
        let store =
            Store { runs: self.offsets(&packed), slot, in_slot, call: None, is_parked: true };
        self.at_node.extend(store.runs.iter().cloned());
        self.stores_sent += 1;
        self.send(self.stores_sent, store, packed);
    }

    /// Sends a store, or parks it if the node has gone.
    fn send(&mut self, number: u64, mut store: Store, packed: Runs) {
        if self.store_failure.is_some() {
            return self.keep_refused(number, &store);
        } else if self.link().is_broken() {
            return drop(self.storing.insert(number, store));
        } else if let Err(error) = store.move_to(&self.link().memory) {
            self.fail(error);
            return self.keep_refused(number, &store);
        }
        let (range, slot, in_slot) = (self.range.name(), Arc::clone(&store.slot), store.in_slot);
        let call = match in_slot {
            InSlot::InPlace => Call::Store { range, packed, slot: slot.number },
            InSlot::EndToEnd { leisure } => {
                Call::Scatter { range, packed, slot: slot.number, leisure }
            }
        };
        let call = self.call(call, move |view, reply| {
            drop(slot);
            Event::Stored { view, number, reply }
        });
        self.storing.insert(number, Store { call: Some(call), is_parked: false, ..store });
        self.link().flush();
    }

    pub(super) fn handle_stored(&mut self, number: u64, reply: Result<Reply>) {
        match (self.storing.remove(&number), reply) {
            (Some(store), Err(error)) if self.link().is_silence(&error) => {
                self.storing.insert(number, Store { is_parked: true, ..store });
            }
            (Some(store), Err(error)) => {
                self.fail(error);
                self.keep_refused(number, &store);
            }
            (_, Ok(Reply::Doomed(error))) => self.doom(&error),
            _ => {}
        }
    }

    /// Whether the node has gone, and may yet return with the range.
    pub(super) fn is_awaited(&self) -> bool {
        self.link().is_awaited() && !self.is_lost()
    }

    /// Why the node's next process would not give the range back, when it was last asked.
    pub(super) fn refusal(&self) -> Option<Error> {
        lock(&self.origin).refusal.clone().map(Error::without_reason)
    }

    /// Whether it never will.
    pub(super) fn is_lost(&self) -> bool {
        lock(&self.origin).refusal.as_ref().is_some_and(restart_wait::is_final)
    }

    /// Whether it is of an array that is not scratch. Only such bytes are worth a wait for their holders.
    pub(super) fn is_saved(&self) -> bool {
        self.opened.as_ref().is_some_and(|it| !it.array.spec.scratch)
    }

    /// Whether the node is back, and the range has yet to be claimed from it.
    pub(super) fn is_returning(&self) -> bool {
        !self.is_lost() && self.link().has_successor()
    }

    pub(super) fn handle_refusal(&mut self, error: Error) {
        lock(&self.origin).refusal = Some(error);
        self.failed_claims += 1;
        let pause = restart_wait::pause_after_refusals(self.failed_claims);
        self.next_claim_at = (!self.is_lost()).then(|| Instant::now() + pause);
    }

    /// Whether it is known which stores the last process has answered, and the next may have the range.
    pub(super) fn may_claim(&self) -> bool {
        self.storing.values().all(|store| store.is_parked) && !self.is_lost()
    }

    /// The call by which `txn` claims the range.
    pub(super) fn claim(&self, txn: &Remote) -> Call {
        let resends_from = self.storing.values().filter_map(|store| store.call).min();
        self.range.claim(txn, self.hints, self.reads.clone(), resends_from)
    }

    /// Goes on with the `range` that was claimed, and sends the parked stores in their order.
    pub(super) fn reattach(&mut self, range: RemoteRange) {
        *lock(&self.origin) = Origin::of(&range);
        (self.range, self.failed_claims, self.next_claim_at) = (range, 0, None);
        for (number, store) in std::mem::take(&mut self.storing) {
            let packed = store.runs.iter().map(|run| self.packed(run)).collect();
            self.send(number, Store { call: None, ..store }, packed);
        }
    }

    /// Throws the parked stores away. A load of their bytes then fails.
    pub(super) fn give_up_stores(&mut self) {
        let Err(error) = self.link().check() else { return };
        for (number, store) in Vec::from_iter(self.storing.extract_if(.., |_, it| it.is_parked)) {
            self.fail(error.clone());
            self.keep_refused(number, &store);
        }
    }

    fn offsets(&self, packed: &[Range<u64>]) -> Runs {
        let lead = self.range.grid.lead;
        packed.iter().map(|run| lead + run.start..lead + run.end).collect()
    }

    /// Whether writes that the node does not take are kept.
    fn may_overflow(&self) -> bool {
        !self.link().is_broken() || self.is_awaited()
    }

    fn keep_refused(&mut self, number: u64, store: &Store) {
        for (run, place) in store.in_slot.places(&store.runs) {
            // SAFETY: the node has done with the slot, and the program cannot write it.
            let bytes = unsafe { &store.slot.shared_bytes()[place] };
            if !(self.may_overflow() && self.keep(number, run.start, bytes)) {
                self.discarded.insert(run);
            }
        }
    }

    /// Puts bytes in the file, and says whether it could. No end call will tell of a temporary's.
    fn keep(&mut self, number: u64, offset: u64, bytes: &[u8]) -> bool {
        static HAS_TOLD: AtomicBool = AtomicBool::new(false);
        let is_kept = self.overflow.write(number, offset, bytes);
        if let Some(error) = self.store_failure.as_ref().filter(|_| is_kept && self.is_temporary())
            && !HAS_TOLD.swap(true, Ordering::Relaxed)
        {
            background::warn(&format!(
                "temporaries that the node cannot keep go to TMPDIR or /var/tmp: {error}"
            ));
        }
        is_kept
    }

    /// Asks for the next bytes that the node took, and then found no flash for.
    fn salvage(&self, saved: Range<u64>, slot: Slot) {
        let call = Call::Salvage { range: self.range.name(), saved, slot: slot.number };
        self.call(call, move |view, reply| Event::Salvaged { view, reply, slot });
        self.link().flush();
    }

    pub(super) fn handle_salvaged(&mut self, reply: Result<Reply>, mut slot: Slot) {
        let Ok(Reply::Salvaged { packed }) = reply else { return };
        // SAFETY: the node has answered, so it has done with the slot, and no view maps it.
        let bytes = unsafe { &slot.bytes()[..(packed.end - packed.start) as usize] };
        // They are older than any store that has failed.
        if self.keep(0, self.range.grid.lead + packed.start, bytes) {
            self.salvage(packed, slot);
        }
    }

    /// Whether what the node sends has to be [patched](Self::patch).
    pub(super) fn has_overflowed(&self) -> bool {
        !self.overflow.is_empty()
    }

    /// Puts the writes that the node does not have over some runs that it has sent.
    pub(super) fn patch(&mut self, packed: &Runs, slot: &mut Slot, in_slot: InSlot) -> Result<()> {
        // SAFETY: the node has answered, so it has done with the slot, and no view maps it.
        let bytes = unsafe { slot.bytes() };
        let runs = self.offsets(packed);
        let read = in_slot
            .places(&runs)
            .try_for_each(|(run, place)| self.overflow.read(run.start, &mut bytes[place]));
        read.map_err(|error| {
            Error::no_space(format!("the file that had its last writes failed: {error}"))
        })
    }

    /// Gives back a block of the node's cache, if that is what has come.
    pub(super) fn unpin_unused(&self, reply: &Reply) {
        if let &Reply::Pinned { slot } = reply {
            self.link().tell(&ToNode::UnpinUnused { slots: vec![slot] });
        }
    }

    /// Whether the node may hold bytes for it that were never committed.
    pub(super) fn may_have_writes(&self) -> bool {
        self.stores_sent > 0 || self.is_inherited
    }

    /// How many stores are under way.
    pub(super) fn stores(&self) -> usize {
        self.storing.len()
    }

    pub(super) fn storing_bytes(&self) -> u64 {
        self.storing.values().flat_map(|store| &store.runs).map(|run| run.end - run.start).sum()
    }

    pub(super) fn is_storing(&self, runs: &Runs) -> bool {
        let overlaps = |stored: &Runs, run: &Range<u64>| {
            let next = stored.partition_point(|stored| stored.end <= run.start);
            stored.get(next).is_some_and(|stored| stored.start < run.end)
        };
        self.storing.values().any(|store| runs.iter().any(|run| overlaps(&store.runs, run)))
    }

    /// Dooms the transaction, because the node would not take some of its bytes.
    pub(super) fn fail(&mut self, error: Error) {
        self.doom(&error);
        if self.store_failure.is_none()
            && self.may_overflow()
            && let Ok(slot) = self.link().memory.take_slot()
        {
            self.salvage(0..0, slot);
        }
        self.store_failure.get_or_insert(error);
    }

    /// The program may be far from its end call, so its user is told now.
    fn doom(&self, error: &Error) {
        if self.is_writable() && !self.is_temporary() && self.range.txn.check().is_ok() {
            background::warn(&format!(
                "the transaction that writes {} will fail at its end: {error}",
                self.name()
            ));
        }
        self.range.txn.fail(error);
    }

    /// Why the node may lack some of what was last saved.
    pub(super) fn save_failure(&self) -> Option<&Error> {
        self.store_failure.as_ref().or(self.read_failure.as_ref())
    }

    /// Fails if fetching some offsets would bring back bytes that the program has overwritten.
    pub(super) fn check_kept(&self, offsets: &Range<u64>) -> Result<()> {
        let failure = self.store_failure.as_ref().filter(|_| self.discarded.overlaps(offsets));
        failure.cloned().map_or(Ok(()), Err)
    }

    /// Whether the node is gone or takes no more stores, so that what is held is all that there is.
    pub(super) fn is_cut_off(&self) -> bool {
        self.store_failure.is_some() || self.link().check().is_err()
    }

    /// Queues a call, whose answer comes back as an event about this view.
    pub(super) fn call(
        &self,
        call: Call,
        event: impl FnOnce(u64, Result<Reply>) -> Event + Send + 'static,
    ) -> u64 {
        let (events, view) = (self.events.clone(), self.view);
        self.link().queue(call, move |reply| drop(events.send(event(view, reply))))
    }

    /// Makes the page at an address raise SIGBUS.
    pub(super) fn poison(&self, address: usize) {
        let page = address - address % PAGE_BYTES as usize;
        must(self.span.poison(page..page + PAGE_BYTES as usize));
    }

    /// The array, or the temporary, in words.
    /// Tells a job's launcher of a load that has failed for good. A restart makes a lost temporary
    /// anew, but cannot bring back the bytes of an array.
    pub(super) fn complain(&self, error: &Error) {
        match error {
            Error { kind: ErrorKind::RangeLost(_), .. } if self.opened.is_none() => {
                Complaint::Read.make()
            }
            _ => Complaint::Read.make_about(error),
        }
    }

    fn name(&self) -> String {
        let array = |opened: &Opened| format!("array {:?}", opened.array.spec.name);
        self.opened.as_ref().map_or("a temporary".into(), array)
    }

    /// Says which bytes the block at an offset has, for an error.
    pub(super) fn describe(&self, offset: u64) -> String {
        let packed = self.range.grid.packed(offset / BLOCK_BYTES);
        let in_array = self.opened.as_ref().map(|opened| opened.selection.span_of(packed.clone()));
        let Range { start, end } = in_array.unwrap_or(packed);
        format!("bytes {start}..{end} of {}", self.name())
    }

    /// Says why the program is slow, and what to do about it.
    pub(super) fn explain(&self, diagnosis: Diagnosis) -> String {
        let name = self.name();
        match diagnosis {
            Diagnosis::TooManyRows { rows, stride_bytes } => format!(
                "this program is slow because it walks across {rows} rows of {name}, {} apart, and the \
                 {} that it needs of them at once do not fit in the node's memory; take more of the \
                 last axis in the innermost loop or fewer rows at a time, or use a larger node",
                Size(stride_bytes),
                Size(rows * PAGE_BYTES),
            ),
            Diagnosis::NodeIsFull { bytes } => format!(
                "this program is slow because it has fetched {} of {name} again: the node has no room \
                 for the pages that it comes back to; finish with a smaller part of the array before \
                 going on, run fewer programs on the node, or use a larger one",
                Size(bytes),
            ),
            Diagnosis::Random { pages } => format!(
                "this program is slow because it has waited for {pages} pages of {name} one at a time, \
                 in no order that can be foreseen; sort the indices, or use a node that can hold the array"
            ),
        }
    }
}

/// A change to the page tables that fails leaves them in no known state.
pub(super) fn must<T>(changed: rustix::io::Result<T>) -> T {
    changed.unwrap_or_else(|error| {
        background::die(&format!(
            "cannot map a view: {error}; check `sysctl vm.max_map_count` and `ulimit -v`"
        ))
    })
}
