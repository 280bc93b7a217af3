//! What a view's blocks and pieces share: its addresses, and what the node has of its bytes.
//!
//! An *offset* counts from the start of the view's first block, so blocks and pages lie at
//! multiples of their size.

use std::ops::Range;
use std::sync::mpsc::Sender;

use rangemap::RangeSet;
use saltpan_proto::local::{BlockGrid, Call, Reply};
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use super::event::Event;
use crate::link::Link;
use crate::remote::RemoteRange;
use crate::trap::Span;
use crate::view_spec::Backdrop;
use crate::{Error, Result, background};

/// The offsets that a view's span covers: whole pages.
pub(super) fn pages_of(grid: BlockGrid) -> Range<u64> {
    grid.lead / PAGE_BYTES * PAGE_BYTES..(grid.lead + grid.len).next_multiple_of(PAGE_BYTES)
}

pub(super) struct Backing {
    pub(super) span: Span,
    pub(super) range: RemoteRange,
    view: u64,
    events: Sender<Event>,
    /// The offsets that may differ from zeros at the node.
    at_node: RangeSet<u64>,
    /// The offsets whose writes had to be thrown away, for `store_failure`.
    discarded: RangeSet<u64>,
    store_failure: Option<Error>,
}

impl Backing {
    pub(super) fn new(
        (view, events): (u64, Sender<Event>),
        span: Span,
        range: RemoteRange,
        backdrop: Backdrop,
    ) -> Self {
        let at_node = (backdrop == Backdrop::Node).then(|| pages_of(range.grid));
        let (at_node, discarded) = (at_node.into_iter().collect(), RangeSet::new());
        Self { span, range, view, events, at_node, discarded, store_failure: None }
    }

    pub(super) fn link(&self) -> &Link {
        &self.range.txn.link
    }

    pub(super) fn is_writable(&self) -> bool {
        self.span.is_writable()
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

    pub(super) fn is_at_node(&self, offsets: &Range<u64>) -> bool {
        self.at_node.overlaps(offsets)
    }

    pub(super) fn note_stored(&mut self, offsets: Range<u64>) {
        self.at_node.insert(offsets);
    }

    /// Likewise for runs as the node counts them.
    pub(super) fn note_stored_packed(&mut self, runs: &[Range<u64>]) {
        let lead = self.range.grid.lead;
        runs.iter().for_each(|run| self.note_stored(lead + run.start..lead + run.end));
    }

    /// Dooms the transaction, because the node would not take some of its bytes.
    pub(super) fn fail(&mut self, error: Error) {
        self.range.txn.fail(&error);
        self.store_failure.get_or_insert(error);
    }

    pub(super) fn store_failure(&self) -> Option<&Error> {
        self.store_failure.as_ref()
    }

    /// Notes that the node has old bytes at some offsets, after a store has failed.
    pub(super) fn discard(&mut self, offsets: Range<u64>) {
        self.discarded.insert(offsets);
    }

    /// Fails if fetching some offsets would bring back bytes that the program has overwritten.
    pub(super) fn check_kept(&self, offsets: &Range<u64>) -> Result<()> {
        let failure = self.store_failure.as_ref().filter(|_| self.discarded.overlaps(offsets));
        failure.cloned().map_or(Ok(()), Err)
    }

    /// Whether the node is gone or takes no more stores, so that what is held is all that there is.
    pub(super) fn is_stranded(&self) -> bool {
        self.store_failure.is_some() || self.link().check().is_err()
    }

    /// Queues a call, whose answer comes back as an event about this view.
    pub(super) fn call(
        &self,
        call: Call,
        event: impl FnOnce(u64, Result<Reply>) -> Event + Send + 'static,
    ) {
        let (events, view) = (self.events.clone(), self.view);
        self.link().queue(call, move |reply| drop(events.send(event(view, reply))));
    }
}

/// A change to the page tables that fails leaves them in no known state.
pub(super) fn must(changed: rustix::io::Result<()>) {
    if let Err(error) = changed {
        background::die(&format!(
            "cannot map a view: {error}; check `sysctl vm.max_map_count` and `ulimit -v`"
        ));
    }
}
