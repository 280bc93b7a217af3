//! The pieces that a view holds: runs of pages that are copied into the program's own memory.
//! Mechanism only: what to hold is decided elsewhere.
//!
//! A piece lies within one block, and a block that is held has no pieces. Unlike a block, a piece
//! takes no slot and no entry in the kernel's list of mappings, so there can be very many.

use std::collections::BTreeMap;
use std::ops::Range;

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use super::backing::{Backing, must};
use super::event::Event;
use super::walk::StripId;
use crate::changes::Baseline;
use crate::link::unexpected;
use crate::memory::Slot;
use crate::{Result, mapping};

enum State {
    /// With the call of this number.
    Loading(u64),
    /// The number of its installation, and what the node has for it if it may have been written.
    Resident(u64, Option<Baseline>),
}

struct Piece {
    end: u64,
    strip: Option<StripId>,
    state: State,
}

/// A call for pieces, which are end to end in its slot.
pub(super) struct Batch {
    number: u64,
    pub(super) runs: Vec<Range<u64>>,
    pub(super) ahead: bool,
    slot: Slot,
}

#[derive(Default)]
pub(super) struct Pieces {
    /// By their first offset.
    index: BTreeMap<u64, Piece>,
    bytes: u64,
    /// How many loads are under way.
    loading: usize,
    /// The stores under way, by number: their offsets, in order. These bytes are not fetched
    /// meanwhile, since the node would answer with old ones if the store failed.
    storing: BTreeMap<u64, Vec<Range<u64>>>,
    /// The pieces that a checkpoint has yet to look at.
    unchecked: Vec<u64>,
    /// Numbers calls and installations.
    serial: u64,
}

impl Pieces {
    pub(super) fn len(&self) -> usize {
        self.index.len()
    }

    /// The memory that they take, or will once they have arrived.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn loading(&self) -> usize {
        self.loading
    }

    pub(super) fn storing(&self) -> usize {
        self.storing.len()
    }

    pub(super) fn is_being_stored(&self, offsets: &Range<u64>) -> bool {
        self.storing.values().any(|runs| {
            let next = runs.partition_point(|run| run.end <= offsets.start);
            runs.get(next).is_some_and(|run| run.start < offsets.end)
        })
    }

    /// The pieces that have any of some offsets, last first.
    pub(super) fn overlapping(&self, offsets: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let earlier = self.index.range(..offsets.end).rev().map(|(&start, piece)| start..piece.end);
        earlier.take_while(move |piece| piece.end > offsets.start)
    }

    /// The offsets around some that have no pieces, out to the nearest piece on each side.
    pub(super) fn gap_around(&self, offsets: &Range<u64>) -> Range<u64> {
        let before = self.index.range(..offsets.start).next_back().map(|(_, piece)| piece.end);
        let after = self.index.range(offsets.end..).next().map(|(&start, _)| start);
        before.unwrap_or(0)..after.unwrap_or(u64::MAX)
    }

    pub(super) fn holds(&self, offset: u64) -> bool {
        self.overlapping(offset..offset + 1).next().is_some()
    }

    /// If the program can reach an offset: a number that is the same for as long as it can.
    pub(super) fn installation_at(&self, offset: u64) -> Option<u64> {
        match self.index.range(..=offset).next_back()? {
            (_, &Piece { end, state: State::Resident(serial, _), .. }) if offset < end => {
                Some(serial)
            }
            _ => None,
        }
    }

    /// The piece that starts at an offset, if it belongs to a strip, and whether it has arrived.
    pub(super) fn member(&self, start: u64, strip: Option<StripId>) -> Option<(Range<u64>, bool)> {
        let piece = self.index.get(&start).filter(|piece| piece.strip == strip)?;
        Some((start..piece.end, matches!(piece.state, State::Resident(..))))
    }

    /// Moves a piece to a strip, and returns the one that it was in.
    pub(super) fn reassign(&mut self, start: u64, strip: StripId) -> Option<StripId> {
        self.index.get_mut(&start)?.strip.replace(strip)
    }

    /// All that the program can reach.
    pub(super) fn resident(&self) -> impl Iterator<Item = Range<u64>> {
        let resident = self.index.iter().filter(|(_, p)| matches!(p.state, State::Resident(..)));
        resident.map(|(&start, piece)| start..piece.end)
    }

    /// Starts to get runs that are not held, each within a block, and a block's worth at most.
    pub(super) fn load(
        &mut self,
        backing: &Backing,
        runs: &[(Range<u64>, Option<StripId>)],
        ahead: bool,
    ) -> Result<()> {
        runs.iter().try_for_each(|(run, _)| backing.check_kept(run))?;
        let is_remote = |(run, _): &&(Range<u64>, _)| backing.is_at_node(run);
        let (remote, zeros): (Vec<_>, Vec<_>) = runs.iter().partition(is_remote);
        let slot = (!remote.is_empty()).then(|| backing.link().memory.take_slot()).transpose()?;
        self.serial += 1;
        let number = self.serial;
        for &(ref run, strip) in runs {
            self.index
                .insert(run.start, Piece { end: run.end, strip, state: State::Loading(number) });
            self.bytes += run.end - run.start;
        }
        for (run, _) in zeros {
            must(backing.span.install(backing.addresses(run), None));
            self.note_installed(run.start, backing.is_writable().then_some(Baseline::Zeros));
        }
        let Some(slot) = slot else { return Ok(()) };
        let mut runs: Vec<_> = remote.into_iter().map(|(run, _)| run.clone()).collect();
        runs.sort_unstable_by_key(|run| run.start);
        let packed = runs.iter().map(|run| backing.packed(run)).collect();
        let gather = Call::Gather { range: backing.range.name(), packed, slot: slot.number };
        let batch = Batch { number, runs, ahead, slot };
        backing.call(gather, move |view, reply| Event::Gathered { view, batch, reply });
        self.loading += 1;
        Ok(())
    }

    /// Installs the pieces of a batch that are still wanted, or forgets them if it failed.
    pub(super) fn handle_gathered(
        &mut self,
        backing: &Backing,
        batch: &mut Batch,
        reply: Result<Reply>,
    ) -> Result<()> {
        self.loading -= 1;
        let outcome =
            reply.and_then(|r| if r == Reply::Done { Ok(()) } else { Err(unexpected(&r)) });
        // SAFETY: the node has answered, so it has done with the slot, and no view maps it.
        let mut rest = &*unsafe { batch.slot.bytes() };
        for run in &batch.runs {
            let packed = backing.packed(run);
            let bytes;
            (bytes, rest) = rest.split_at((packed.end - packed.start) as usize);
            let state = self.index.get(&run.start).map(|piece| &piece.state);
            if !matches!(state, Some(&State::Loading(number)) if number == batch.number) {
                continue;
            } else if outcome.is_err() {
                self.remove(run.start);
                continue;
            }
            let baseline = install(backing, run, bytes);
            self.note_installed(run.start, baseline);
        }
        outcome
    }

    fn note_installed(&mut self, start: u64, baseline: Option<Baseline>) {
        self.serial += 1;
        if let Some(piece) = self.index.get_mut(&start) {
            piece.state = State::Resident(self.serial, baseline);
        }
    }

    fn remove(&mut self, start: u64) {
        if let Some(piece) = self.index.remove(&start) {
            self.bytes -= piece.end - start;
        }
    }

    /// Lets pieces go, after sending the node what has changed in them.
    pub(super) fn evict(&mut self, backing: &mut Backing, mut victims: Vec<Range<u64>>) {
        victims.sort_unstable_by_key(|victim| victim.start);
        victims.dedup();
        let has_arrived = |victim: &&Range<u64>| self.installation_at(victim.start).is_some();
        let resident: Vec<_> = victims.iter().filter(has_arrived).cloned().collect();
        let adjacent = resident.chunk_by(|a, b| a.end == b.start);
        let joined =
            adjacent.map(|runs| backing.addresses(&(runs[0].start..runs[runs.len() - 1].end)));
        let joined: Vec<_> = joined.collect();
        if backing.is_writable() {
            joined.iter().for_each(|addresses| must(backing.span.stop_stores(addresses.clone())));
        }
        let mut unsaved: Vec<u64> = resident.iter().rev().map(|victim| victim.start).collect();
        while !unsaved.is_empty() {
            self.store_changes(backing, &mut unsaved, backing.is_writable());
        }
        must(backing.span.uninstall(&joined));
        victims.iter().for_each(|victim| self.remove(victim.start));
    }

    /// Notes the pieces that may have changes now.
    pub(super) fn start_checkpoint(&mut self) {
        let may_differ = |piece: &Piece| matches!(piece.state, State::Resident(_, Some(_)));
        let pieces = self.index.iter().rev().filter(|(_, piece)| may_differ(piece));
        self.unchecked = pieces.map(|(&start, _)| start).collect();
    }

    /// Stores their changes, with at most `limit` stores under way, and says whether all are answered.
    pub(super) fn checkpoint(&mut self, backing: &mut Backing, limit: usize) -> bool {
        let mut unchecked = std::mem::take(&mut self.unchecked);
        while self.storing.len() < limit && !unchecked.is_empty() {
            self.store_changes(backing, &mut unchecked, false);
        }
        self.unchecked = unchecked;
        self.storing.is_empty()
    }

    /// Takes pieces off the end of `starts`, and stores up to a slot of their changes. The program
    /// may be writing them, so it is a copy that is compared, sent, and taken for the new baseline.
    fn store_changes(&mut self, backing: &mut Backing, starts: &mut Vec<u64>, leisure: bool) {
        let (mut slot, mut runs, mut filled) = (None, Vec::new(), 0);
        while let Some(start) = starts.pop() {
            let Some(Piece { end, state: State::Resident(_, Some(baseline)), .. }) =
                self.index.get_mut(&start)
            else {
                continue;
            };
            let len = (*end - start) as usize;
            if filled + len > BLOCK_BYTES as usize {
                starts.push(start);
                break;
            }
            let slot = match slot.take().map_or_else(|| backing.link().memory.take_slot(), Ok) {
                Ok(taken) => slot.insert(taken),
                Err(error) => {
                    backing.fail(error);
                    backing.discard(start..*end);
                    continue;
                }
            };
            // SAFETY: no call names the slot yet, and the piece's pages are present.
            let staged = unsafe {
                let staged = &mut slot.bytes()[filled..];
                let from = mapping::pointer(backing.addresses(&(start..*end)).start);
                std::ptr::copy_nonoverlapping(from.cast(), staged.as_mut_ptr(), len);
                staged
            };
            let changes = baseline.changes(&staged[..len], start);
            if !changes.is_empty() {
                *baseline = Baseline::of(&staged[..len]);
            }
            let mut kept = 0;
            for run in changes {
                let (packed, lead) = (backing.packed(&run), backing.range.grid.lead);
                let within = |packed: u64| (packed + lead - start) as usize;
                if within(packed.start) != kept {
                    staged.copy_within(within(packed.start)..within(packed.end), kept);
                }
                kept += (packed.end - packed.start) as usize;
                runs.push(run);
            }
            filled += kept;
        }
        if let Some(slot) = slot.filter(|_| !runs.is_empty()) {
            self.send(backing, runs, slot, leisure);
        }
    }

    fn send(&mut self, backing: &mut Backing, runs: Vec<Range<u64>>, slot: Slot, leisure: bool) {
        self.serial += 1;
        let (number, packed) = (self.serial, runs.iter().map(|run| backing.packed(run)).collect());
        let scatter =
            Call::Scatter { range: backing.range.name(), packed, slot: slot.number, leisure };
        backing.call(scatter, move |view, reply| {
            drop(slot);
            Event::Scattered { view, number, reply }
        });
        backing.link().flush();
        runs.iter().for_each(|run| backing.note_stored(run.clone()));
        self.storing.insert(number, runs);
    }

    pub(super) fn handle_scattered(
        &mut self,
        backing: &mut Backing,
        number: u64,
        reply: Result<Reply>,
    ) {
        let runs = self.storing.remove(&number).unwrap_or_default();
        if let Err(error) = reply {
            backing.fail(error);
            runs.into_iter().for_each(|run| backing.discard(run));
        }
    }
}

/// Shows the program a piece, given the range's own bytes in it, and returns its baseline.
fn install(backing: &Backing, run: &Range<u64>, bytes: &[u8]) -> Option<Baseline> {
    let mut padded = Vec::new();
    let len = (run.end - run.start) as usize;
    // The view's first and last pages may have bytes that are not the range's.
    if bytes.len() < len {
        padded.resize(backing.range.grid.lead.saturating_sub(run.start) as usize, 0);
        padded.extend_from_slice(bytes);
        padded.resize(len, 0);
    }
    let pages = if padded.is_empty() { bytes } else { &padded };
    debug_assert!(pages.len().is_multiple_of(PAGE_BYTES as usize));
    must(backing.span.install(backing.addresses(run), Some(pages)));
    backing.is_writable().then(|| Baseline::of(pages))
}
