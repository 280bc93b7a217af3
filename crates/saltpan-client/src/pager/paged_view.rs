//! The batches that one view holds. Mechanism only: what to hold is for the [`Policy`] to say.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc::SyncSender;
use std::time::Instant;

use rangemap::RangeSet;
use saltpan_paging::{PageSetId, Policy, Runs};
use saltpan_proto::local::{Reply, ToNode};

use super::backing::{Backing, InSlot, must};
use super::fault_around::FaultAround;
use super::held_pages::{self, Asking, Contents, HeldPages};
use super::hold::Hold;
use super::joins::Joins;
use super::{PinUser, parallel};
use crate::memory::{Slot, UnmadePage};
use crate::trap::SpillPages;
use crate::{BLOCK_BYTES, Result, mapping};

/// What one page of page tables covers, two levels up. Replacing that much at once frees both.
const TABLE_SPAN_BYTES: usize = 1 << 30;
/// Likewise three levels up. Replacing takes as many spare addresses, so only vast views do this.
const VAST_TABLE_SPAN_BYTES: usize = 1 << 39;
/// How many blocks may be left with empty page tables by pieces that are gone. In a vast view, each
/// may have three tables to itself.
const VACATED_BLOCKS: usize = 2048;
const VAST_VACATED_BLOCKS: usize = 8;
/// All of a spill's blocks leave them, and a program may have many spills.
const VACATED_BLOCKS_OF_SPILL: usize = 64;
/// How many blocks are worth a thread: to copy, to hash or clear, and to take out of the page tables.
const COPIES_OF_THREAD: usize = 2;
const SCANS_OF_THREAD: usize = 2;
const UNMAPS_OF_THREAD: usize = 32;
/// More than a stream reads ahead.
const MOST_SKIPPED_BLOCKS: usize = 256;

/// The memory that a view has taken, in bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub(super) blocks: u64,
    pub(super) pieces: u64,
    /// The blocks that are in the node's cache, or will be.
    pub(super) cached: u64,
    /// The blocks that have been copied into a spill.
    pub(super) installed: u64,
}

pub(super) struct PagedView {
    // First, so that nothing is mapped any more when the slots are dropped.
    pub(super) backing: Backing,
    pub(super) batches: BTreeMap<PageSetId, HeldPages>,
    pub(super) usage: Usage,
    pub(super) joins: Joins,
    pub(super) around: FaultAround,
    /// The batches that are wanted and have come, but are not shown yet.
    pub(super) ready: BTreeSet<PageSetId>,
    /// The loads that the node may be putting off, each with its call.
    postponed: BTreeMap<PageSetId, u64>,
    /// Blocks that were mapped and have no page-table entries yet.
    bare: Vec<PageSetId>,
    /// Blocks that have lost pieces, and whose page tables may be empty.
    vacated: BTreeSet<u64>,
    /// The offsets that stay mapped, by the number of their pin.
    pub(super) pins: BTreeMap<u64, (Range<u64>, PinUser)>,
    /// The batches that a checkpoint or an end call has yet to look at, and who waits for that. They
    /// go by offset, since only bytes that are stored in order share an entry of the map.
    unsaved: BTreeSet<(u64, PageSetId)>,
    savers: Vec<SyncSender<Result<()>>>,
    pub(super) hold: Option<Hold>,
    /// Its transaction has ended.
    pub(super) has_ended: bool,
}

impl PagedView {
    pub(super) fn new(backing: Backing) -> Self {
        let (batches, usage, ready, bare, vacated, pins, unsaved, savers) = Default::default();
        Self {
            backing,
            batches,
            usage,
            ready,
            postponed: BTreeMap::new(),
            bare,
            vacated,
            pins,
            unsaved,
            savers,
            joins: Joins::default(),
            around: FaultAround::default(),
            hold: None,
            has_ended: false,
        }
    }

    /// The most that an end call could have to send of it.
    pub(super) fn bytes_to_commit(&self) -> u64 {
        let is_due = self.backing.is_writable() || self.has_ended && !self.savers.is_empty();
        if is_due && !self.backing.is_temporary() { self.backing.range.grid.len } else { 0 }
    }

    /// What it holds in the program's own memory.
    pub(super) fn private_bytes(&self) -> u64 {
        self.usage.pieces + self.usage.installed
    }

    /// What it holds that the program's job is charged for. Blocks that are only read come from the cache.
    pub(super) fn own_bytes(&self) -> u64 {
        let has_slots = self.backing.is_writable() || self.backing.stores_sent > 0;
        let blocks = if has_slots { self.usage.blocks - self.usage.cached } else { 0 };
        blocks + self.usage.pieces + self.backing.storing_bytes()
    }

    pub(super) fn is_pinned(&self, batch: &HeldPages) -> bool {
        self.pins.values().any(|(pin, _)| batch.overlaps(pin))
    }

    pub(super) fn add(&mut self, id: PageSetId, runs: Runs) {
        self.batches.insert(id, HeldPages::new(&self.backing, runs));
    }

    /// Adds a block that the node has pinned already, to be shown.
    pub(super) fn add_cached(&mut self, id: PageSetId, block: Range<u64>, slot: u32) {
        let (batch, contents) =
            (HeldPages::new(&self.backing, vec![block]), Contents::Cached(slot));
        self.batches.insert(id, HeldPages { contents, is_wanted: true, ..batch });
        self.usage.blocks += BLOCK_BYTES;
        self.usage.cached += BLOCK_BYTES;
        self.ready.insert(id);
    }

    /// The first blocks from one on of which it holds nothing, unless those are far off.
    pub(super) fn gap_from(&self, block: u64, policy: &Policy) -> Option<Range<u64>> {
        let (id, end) = (self.backing.view, self.backing.range.grid.blocks());
        let is_free =
            |&block: &u64| policy.page_sets_in(id, self.backing.block(block)).next().is_none();
        let start = (block..end).take(MOST_SKIPPED_BLOCKS).find(is_free)?;
        let gap = policy.gap_around(id, &self.backing.block(start));
        Some(start..if gap.end == self.backing.pages().end { end } else { gap.end / BLOCK_BYTES })
    }

    /// Lets the program have a batch, once it has come.
    pub(super) fn want(&mut self, id: PageSetId) {
        if let Some(batch) = self.batches.get_mut(&id) {
            batch.is_wanted = true;
            self.ready.extend(batch.has_arrived().then_some(id));
        }
        self.hasten(id);
    }

    /// Lets the node keep a queued batch compressed, until it is [hastened](Self::hasten).
    pub(super) fn postpone(&mut self, id: PageSetId) {
        self.batches.entry(id).and_modify(|batch| batch.is_postponed = true);
    }

    /// Has the node answer for a batch as soon as it can, once the link is flushed.
    pub(super) fn hasten(&mut self, id: PageSetId) {
        self.batches.entry(id).and_modify(|batch| batch.is_postponed = false);
        if let Some(id) = self.postponed.remove(&id) {
            self.backing.link().tell_later(&ToNode::Cancel { id });
        }
    }

    /// How many of its loads the node may be putting off.
    pub(super) fn postponed_loads(&self) -> usize {
        self.postponed.len()
    }

    /// Starts to get a queued batch. One that fails is forgotten.
    pub(super) fn load(
        &mut self,
        id: PageSetId,
        asking: Asking,
        unmade: &mut Vec<UnmadePage>,
    ) -> Result<(), (Runs, crate::Error)> {
        let batch = self.batches.get_mut(&id).expect("it is queued");
        match batch.load(&self.backing, id, asking, unmade) {
            Ok(postponed) => self.postponed.extend(postponed.map(|call| (id, call))),
            Err(error) => return Err((self.remove(id).runs, error)),
        }
        *if batch.is_block { &mut self.usage.blocks } else { &mut self.usage.pieces } +=
            batch.bytes();
        self.ready.extend((batch.is_wanted && batch.has_arrived()).then_some(id));
        Ok(())
    }

    /// Takes in the answer to a load. A batch that has not come is forgotten.
    pub(super) fn handle_loaded(
        &mut self,
        id: PageSetId,
        reply: Result<Reply>,
        slot: Option<Slot>,
    ) -> Result<(), (Runs, Option<crate::Error>)> {
        self.postponed.remove(&id);
        let batch = self.batches.get_mut(&id).expect("a batch stays until it is answered");
        match reply.and_then(|reply| batch.handle_loaded(&mut self.backing, reply, slot)) {
            Ok(true) => {
                self.usage.cached += batch.cache_slot().map_or(0, |_| BLOCK_BYTES);
                self.ready.extend(batch.is_wanted.then_some(id));
                Ok(())
            }
            failed => Err((self.remove(id).runs, failed.err())),
        }
    }

    fn remove(&mut self, id: PageSetId) -> HeldPages {
        let batch = self.batches.remove(&id).expect("it is held");
        if !matches!(batch.contents, Contents::Queued) {
            *if batch.is_block { &mut self.usage.blocks } else { &mut self.usage.pieces } -=
                batch.bytes();
        }
        self.usage.cached -= batch.cache_slot().map_or(0, |_| BLOCK_BYTES);
        self.usage.installed -= if batch.is_block { batch.private_bytes() } else { 0 };
        batch.cache_slot().inspect(|&slot| self.joins.remove(batch.block(), slot));
        self.ready.remove(&id);
        self.unsaved.remove(&(batch.runs[0].start, id));
        batch
    }

    /// Runs some work on some batches at once, while the backing is at hand.
    fn with_batches(
        &mut self,
        ids: impl IntoIterator<Item = PageSetId>,
        work: impl FnOnce(&mut Backing, &mut [HeldPages]),
    ) {
        let taken = ids.into_iter().filter_map(|id| self.batches.remove_entry(&id));
        let (ids, mut batches): (Vec<_>, Vec<_>) = taken.unzip();
        work(&mut self.backing, &mut batches);
        self.batches.extend(ids.into_iter().zip(batches));
    }

    /// Makes those of some batches ready that a fork has withdrawn. The others stay so, which spares the
    /// next fork that work.
    pub(super) fn recall(&mut self, ids: &[PageSetId]) {
        let is_withdrawn = |it: &HeldPages| it.is_wanted && it.has_arrived() && !it.is_shown;
        self.ready.extend(ids.iter().filter(|id| is_withdrawn(&self.batches[id])));
    }

    fn is_spill(&self) -> bool {
        self.backing.span.spill().is_some()
    }

    /// Whether the program may be dropping some of a batch's pages just now.
    pub(super) fn is_in_doubt(&self, batch: &HeldPages) -> bool {
        let is_in_doubt = |pages: &SpillPages| {
            batch.runs.iter().any(|run| pages.is_in_doubt(&self.backing.addresses(run)))
        };
        self.backing.span.spill().is_some_and(|pages| is_in_doubt(pages))
    }

    /// Says whether a batch can be [evicted](Self::evict) now. If so, it must be.
    pub(super) fn seal(&self, batch: &HeldPages) -> bool {
        let pages = self.backing.span.spill().filter(|_| batch.is_shown);
        pages.is_none_or(|pages| must(pages.seal(&batch.addresses(&self.backing))))
    }

    /// Gives a spill zeros where the program has dropped pages of a batch that is shown.
    pub(super) fn refill(&self, id: PageSetId) {
        if let Some(pages) = self.backing.span.spill() {
            let parts = self.batches[&id].addresses(&self.backing);
            parts.into_iter().for_each(|part| must(pages.refill(part)));
        }
    }

    /// Whether a block shares a huge page with one that is wanted too, and on its way. Mapped one by one, they
    /// would take an entry in the page tables for each small page.
    pub(super) fn awaits_other_half(&self, id: PageSetId, policy: &Policy) -> bool {
        if self.usage.blocks == self.usage.cached {
            return false;
        }
        let batch = &self.batches[&id];
        let is_coming = |it: &HeldPages| {
            it.is_block && it.is_wanted && matches!(it.contents, Contents::Loading)
        };
        let page = self.backing.huge_pages_of(&batch.runs[0]);
        batch.is_block
            && policy
                .page_sets_in(self.backing.view, page)
                .any(|(_, it)| is_coming(&self.batches[&it]))
    }

    /// Shows the program those of some batches that are ready.
    pub(super) fn show(&mut self, mut ids: Vec<PageSetId>) {
        if self.is_held() {
            return;
        }
        ids.retain(|id| self.ready.remove(id));
        for batch in ids.iter().map(|id| &self.batches[id]) {
            batch.cache_slot().inspect(|&slot| self.joins.insert(batch.block(), slot));
        }
        let (blocks, is_spill) =
            (ids.iter().filter(|id| self.batches[id].is_block), self.is_spill());
        match is_spill {
            true => self.usage.installed += blocks.count() as u64 * BLOCK_BYTES,
            false => self.bare.extend(blocks),
        }
        self.with_batches(ids, |backing, batches| {
            batches.iter_mut().for_each(|batch| batch.is_shown = true);
            let (mut blocks, pieces): (Vec<_>, Vec<_>) =
                batches.iter_mut().partition(|it| it.is_block);
            pieces.into_iter().for_each(|batch| batch.show_pieces(backing));
            blocks.sort_unstable_by_key(|block| block.runs[0].start);
            if let Some(pages) = backing.span.spill() {
                let mut pairs =
                    Vec::from_iter(blocks.chunk_by_mut(|a, b| a.pairs_with(b, backing)));
                return parallel::for_each(&mut pairs, COPIES_OF_THREAD, |pair| {
                    held_pages::install_blocks(backing, pages, pair)
                });
            }
            let scans = if backing.is_writable() { SCANS_OF_THREAD } else { usize::MAX / 2 };
            parallel::for_each(&mut blocks, scans, |block| block.prepare_block(backing));
            must(backing.span.show(blocks.iter().map(|block| block.source(backing)).collect()));
        });
    }

    /// Fills in the page tables of the blocks that were just mapped, or leaves that to the program. It
    /// is most of the cost of mapping, so a thread that waits for one of them is woken first.
    pub(super) fn populate(&mut self, is_worthwhile: bool) {
        let bare =
            self.bare.drain(..).filter_map(|id| self.batches.get(&id)).filter(|_| is_worthwhile);
        bare.for_each(|block| mapping::populate(self.backing.addresses(&block.runs[0])));
    }

    /// Lets batches go that the policy has forgotten, and sends the node what has changed in them.
    pub(super) fn evict(&mut self, ids: &[PageSetId], policy: &Policy) {
        let mut victims: Vec<_> = ids.iter().map(|&id| self.remove(id)).collect();
        // Dropping or withdrawing pages leaves their page tables behind, which in a large view would add up.
        let leaves_tables = |it: &&HeldPages| it.is_shown && !it.is_block || self.is_spill();
        let vacated = victims.iter().filter(leaves_tables).flat_map(|it| &it.runs);
        self.vacated.extend(Vec::from_iter(vacated.map(|run| run.start / BLOCK_BYTES)));
        withdraw(&self.backing, &mut victims, true);
        let shown = |is_block: bool| {
            let shown = victims.iter().filter(|it| it.is_shown && it.is_block == is_block);
            let mut runs: Runs = shown.flat_map(|batch| batch.runs.iter().cloned()).collect();
            runs.sort_unstable_by_key(|run| run.start);
            runs
        };
        let (blocks, pieces) = (shown(true), shown(false));
        let adjacent = pieces.chunk_by(|a, b| a.end == b.start);
        let joined: Vec<_> = adjacent
            .map(|it| self.backing.addresses(&(it[0].start..it[it.len() - 1].end)))
            .collect();
        let is_writable = self.backing.is_writable();
        for addresses in joined.iter().filter(|_| is_writable) {
            must(self.backing.span.stop_stores(addresses.clone()));
        }
        held_pages::store_pieces(&mut self.backing, victims.iter_mut(), is_writable);
        must(self.backing.span.uninstall(&joined));
        self.depopulate(&blocks);
        self.hide_around(blocks, policy);
        store_blocks(&mut self.backing, &mut victims, false);
        unpin_cached(self.backing.link(), victims.iter());

        let most_vacated = match (self.is_vast(), self.is_spill()) {
            (true, _) => VAST_VACATED_BLOCKS,
            (false, true) => VACATED_BLOCKS_OF_SPILL,
            (false, false) => VACATED_BLOCKS,
        };
        if self.vacated.len() > most_vacated {
            let vacated =
                std::mem::take(&mut self.vacated).into_iter().map(|it| self.backing.block(it));
            let is_empty = |block: &Range<u64>| {
                policy.page_sets_in(self.backing.view, block.clone()).next().is_none()
            };
            self.hide_around(vacated.filter(is_empty).collect(), policy);
        }
    }

    /// Empties the page tables of mapped blocks, which are in order. That is most of the work of
    /// unmapping them, and many threads can do it at once. Each call interrupts every processor that
    /// runs the program.
    fn depopulate(&self, blocks: &[Range<u64>]) {
        if blocks.len() < 2 * UNMAPS_OF_THREAD || self.is_spill() {
            return;
        }
        let adjacent = blocks.chunk_by(|a, b| a.end == b.start);
        let mut runs: Vec<_> = adjacent.flat_map(|run| run.chunks(UNMAPS_OF_THREAD)).collect();
        let runs_of_thread = (runs.len() * UNMAPS_OF_THREAD / blocks.len()).max(1);
        parallel::for_each(&mut runs, runs_of_thread, |run| {
            let addresses = self.backing.addresses(&(run[0].start..run[run.len() - 1].end));
            // SAFETY: a mapped block shows a shared file or read-only zeros, so it keeps its bytes.
            let _ = unsafe { mapping::drop_pages(addresses) };
        });
    }

    fn is_vast(&self) -> bool {
        self.backing.span.addresses().len() > 2 * VAST_TABLE_SPAN_BYTES
    }

    /// Hides the whole gap around each of some blocks, which are in order and not held. That takes
    /// neighbours in one call, leaves one entry in the kernel's list of mappings, and frees the page
    /// tables, which a single block is too small to do.
    fn hide_around(&self, blocks: Runs, policy: &Policy) {
        let table_span = if self.is_vast() { VAST_TABLE_SPAN_BYTES } else { TABLE_SPAN_BYTES };
        let mut hidden_to = 0;
        for block in blocks {
            let own = self.backing.addresses(&block);
            if own.end > hidden_to {
                let gap = self.backing.addresses(&policy.gap_around(self.backing.view, &block));
                hidden_to = gap.end.min(own.end.next_multiple_of(table_span));
                must(
                    self.backing
                        .span
                        .hide(gap.start.max(own.start - own.start % table_span)..hidden_to),
                );
            }
        }
    }

    /// The end call: takes away the right to write. From here on nothing can change.
    pub(super) fn freeze(&mut self) {
        self.has_ended = true;
        if self.backing.is_writable() {
            let shown =
                self.batches.values().filter(|batch| batch.is_shown).flat_map(|it| &it.runs);
            let shown: Vec<_> = shown.map(|run| self.backing.addresses(run)).collect();
            must(self.backing.span.revoke_writes(shown.into_iter()));
        }
    }

    /// Starts to send the node all that has changed so far.
    pub(super) fn save(&mut self, saved: SyncSender<Result<()>>) {
        self.savers.push(saved);
        self.list_unsaved();
    }

    fn list_unsaved(&mut self) {
        let changed = self.batches.iter().filter(|(_, batch)| batch.may_differ());
        self.unsaved.extend(changed.map(|(&id, batch)| (batch.runs[0].start, id)));
    }

    /// Goes on with that, with at most `most_stores` under way, and answers those who wait once it is
    /// over. Stores of blocks that cannot change take no more memory, and may be `most_of_frozen`.
    pub(super) fn continue_saving(&mut self, most_stores: usize, most_of_frozen: usize) {
        let is_writing = self.backing.is_writable();
        let most_stores = if is_writing || self.usage.pieces > 16 * BLOCK_BYTES {
            most_stores
        } else {
            most_of_frozen
        };
        while !self.unsaved.is_empty() && self.backing.stores() < most_stores {
            let (mut next, mut bytes) =
                (Vec::new(), (most_stores - self.backing.stores()) as u64 * BLOCK_BYTES);
            while bytes > 0
                && let Some((_, id)) = self.unsaved.pop_first()
            {
                bytes = bytes.saturating_sub(self.batches[&id].bytes());
                next.push(id);
            }
            self.with_batches(next, |backing, batches| {
                held_pages::store_pieces(backing, batches.iter_mut(), false);
                store_blocks(backing, batches, is_writing);
            });
        }
        // An end call does not wait for the node's next process, at which it could not commit.
        if let Err(error) = self.backing.link().check()
            && (self.has_ended || !self.backing.is_awaited())
        {
            self.savers.drain(..).for_each(|saved| drop(saved.try_send(Err(error.clone()))));
        }
        if self.unsaved.is_empty() && self.backing.stores() == 0 {
            let outcome = self.backing.save_failure().cloned().map_or(Ok(()), Err);
            self.savers.drain(..).for_each(|saved| drop(saved.try_send(outcome.clone())));
            if let Some(hold) = &mut self.hold {
                hold.stores_at_snapshot.get_or_insert(self.backing.stores_sent);
            }
        }
        self.finish_release();
    }

    /// Whether threads and pins must wait for a fork.
    pub(super) fn is_held(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.until.is_some())
    }

    /// Stops the program's stores, if it can make any. See [`Hold`].
    pub(super) fn start_hold(&mut self, until: Instant) {
        self.backing.read_failure = None;
        if !self.backing.is_writable() {
            return;
        }
        let for_kernel = || self.pins.values().filter(|(_, user)| *user == PinUser::Kernel);
        let is_partial = for_kernel().next().is_some();
        let is_held =
            |it: &HeldPages| it.is_shown && !for_kernel().any(|(pin, _)| it.overlaps(pin));
        let held = self.batches.iter().filter(|(_, batch)| is_held(batch));
        if self.is_spill() {
            let is_whole = self.hold_spill(held.map(|(&id, _)| id).collect());
            self.hold = Some(Hold { is_partial: is_partial || !is_whole, ..Hold::until(until) });
            return;
        }
        let (blocks, pieces): (Vec<_>, Vec<_>) = held.partition(|(_, batch)| batch.is_block);
        for addresses in self.addresses_of(pieces.iter().map(|it| it.1)) {
            must(self.backing.span.stop_stores(addresses));
        }
        for addresses in self.addresses_of(blocks.iter().map(|it| it.1)) {
            must(self.backing.span.hide(addresses));
        }
        for id in blocks.into_iter().map(|it| *it.0).collect::<Vec<_>>() {
            self.batches.entry(id).and_modify(|block| block.is_shown = false);
            self.want(id);
        }
        self.bare.clear();
        self.hold = Some(Hold { is_partial, ..Hold::until(until) });
    }

    /// Withdraws some batches, and says whether that was all of them. The others are write-protected, but
    /// a drop may yet change them.
    fn hold_spill(&mut self, ids: Vec<PageSetId>) -> bool {
        let (sealed, in_doubt): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|id| self.seal(&self.batches[id]));
        for addresses in self.addresses_of(in_doubt.iter().map(|id| &self.batches[id])) {
            must(self.backing.span.stop_stores(addresses));
        }
        let blocks = sealed.iter().filter(|id| self.batches[id].is_block).count();
        self.usage.installed -= blocks as u64 * BLOCK_BYTES;
        self.with_batches(sealed, |backing, batches| withdraw(backing, batches, false));
        in_doubt.is_empty()
    }

    /// Lets the program store again, before the fork is over.
    pub(super) fn break_hold(&mut self) {
        self.allow_stores();
        if let Some(hold) = &mut self.hold {
            (hold.until, hold.is_partial) = (None, true);
        }
    }

    /// The fork is over.
    pub(super) fn release(&mut self, is_unchanged: SyncSender<bool>) {
        match &mut self.hold {
            Some(hold) if hold.is_partial => {
                hold.is_unchanged = Some(is_unchanged);
                self.list_unsaved();
            }
            _ => {
                self.end_hold();
                let _ = is_unchanged.try_send(true);
            }
        }
    }

    /// Ends a partial hold once a change has been found, or there is nothing left to look at.
    fn finish_release(&mut self) {
        let Some(Hold { is_unchanged: Some(answer), stores_at_snapshot, .. }) = &self.hold else {
            return;
        };
        let is_unchanged = *stores_at_snapshot == Some(self.backing.stores_sent)
            && self.backing.save_failure().is_none();
        if !is_unchanged || self.unsaved.is_empty() {
            let _ = answer.try_send(is_unchanged);
            self.end_hold();
        }
    }

    fn end_hold(&mut self) {
        self.allow_stores();
        self.hold = None;
    }

    /// What was hidden or withdrawn is shown again like any other batch.
    fn allow_stores(&self) {
        let is_copied = |batch: &&HeldPages| matches!(batch.contents, Contents::Copied(_));
        let pieces = self.batches.values().filter(is_copied);
        if self.is_held() {
            for addresses in self.addresses_of(pieces) {
                must(self.backing.span.allow_stores(addresses));
            }
        }
    }

    /// The addresses of some batches, with neighbours joined.
    fn addresses_of<'a>(&self, batches: impl Iterator<Item = &'a HeldPages>) -> Vec<Range<usize>> {
        let runs: RangeSet<_> = batches.flat_map(|batch| batch.runs.iter().cloned()).collect();
        runs.iter().map(|run| self.backing.addresses(run)).collect()
    }

    /// For a node that is gone: copies the cached blocks that must stay, and returns the others.
    pub(super) fn copy_cached(&mut self, is_resident: bool) -> Vec<PageSetId> {
        let cached = self
            .batches
            .iter()
            .filter_map(|(&id, it)| Some((id, it.cache_slot()?, self.is_pinned(it))));
        let mut lost = Vec::new();
        for (id, slot, is_pinned) in cached.collect::<Vec<_>>() {
            let batch = self.batches.get_mut(&id).expect("it is held");
            self.joins.remove(batch.block(), slot);
            match (is_resident || is_pinned) && batch.copy_cached(&self.backing, slot) {
                true => self.usage.cached -= BLOCK_BYTES,
                false => lost.push(id),
            }
        }
        lost
    }

    /// Unmaps the view, and only then gives its cache slots back.
    pub(super) fn close(self) {
        let mapped = self.batches.values().filter(|batch| batch.is_shown && batch.is_block);
        let mut mapped: Runs = mapped.map(|block| block.runs[0].clone()).collect();
        mapped.sort_unstable_by_key(|block| block.start);
        self.depopulate(&mapped);
        let Backing { span, range, .. } = self.backing;
        drop(span);
        self.postponed.values().for_each(|&id| range.txn.link.tell_later(&ToNode::Cancel { id }));
        unpin_cached(&range.txn.link, self.batches.values());
        range.txn.link.flush();
    }
}

/// Takes the batches that are shown out of a spill, in which they have been sealed.
fn withdraw(backing: &Backing, batches: &mut [HeldPages], are_evicted: bool) {
    let Some(pages) = backing.span.spill() else { return };
    let (mut blocks, pieces): (Vec<_>, Vec<_>) =
        batches.iter_mut().filter(|it| it.is_shown).partition(|it| it.is_block);
    pieces.into_iter().for_each(|batch| batch.withdraw(backing, pages, are_evicted));
    parallel::for_each(&mut blocks, COPIES_OF_THREAD, |block| {
        block.withdraw(backing, pages, are_evicted)
    });
}

fn store_blocks(backing: &mut Backing, batches: &mut [HeldPages], is_writing: bool) {
    let changed = batches.iter_mut().filter(|batch| batch.is_block && batch.may_differ());
    let mut blocks: Vec<_> = changed.map(|block| (block, Ok(None))).collect();
    blocks.sort_unstable_by_key(|(block, _)| block.runs[0].start);
    // A blank page that was written shows that in its first bytes.
    let is_light = !is_writing && blocks.iter().all(|(block, _)| block.was_blank());
    let scans = if is_light { 8 * SCANS_OF_THREAD } else { SCANS_OF_THREAD };
    parallel::for_each(&mut blocks, scans, |(block, changes)| {
        *changes = block.block_changes(backing, is_writing);
    });
    for (_, changes) in blocks {
        match changes {
            Ok(Some((runs, slot))) => backing.store(runs, slot, InSlot::InPlace),
            Ok(None) => {}
            Err(error) => backing.fail(error),
        }
    }
}

/// The node hears of it once the link is flushed.
fn unpin_cached<'a>(
    link: &crate::link::Link,
    batches: impl Iterator<Item = &'a HeldPages> + Clone,
) {
    let cached = |is_shown| {
        batches
            .clone()
            .filter(|it| it.is_shown == is_shown)
            .filter_map(HeldPages::cache_slot)
            .collect::<Vec<_>>()
    };
    let (used, unused) = (cached(true), cached(false));
    if !used.is_empty() {
        link.tell_later(&ToNode::Unpin { slots: used });
    }
    if !unused.is_empty() {
        link.tell_later(&ToNode::UnpinUnused { slots: unused });
    }
}
