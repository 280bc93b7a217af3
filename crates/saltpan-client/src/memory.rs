//! A connection's shared memory, and the one allowance that its views and copy calls share.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use rustix::fs::FallocateFlags;

use crate::descriptor::PrivateFd;
use crate::mapping::{self, Mapping};
use crate::{BLOCK_BYTES, Error, Result, lock, system_error};

/// Slots for callers that must be served whatever the allowance: one for each copying thread.
const SPARE_SLOTS: u32 = 1024;

/// One program uses at most this much of a node: 512 GiB.
const MAX_NODE_SLOTS: u32 = 1 << 19;

/// How long evictions wait to hear whether the node grants more room.
const ANSWER_PATIENCE: Duration = Duration::from_millis(250);

/// How many slots something needs: to make progress, to stream at full speed, and to stay mapped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Want {
    pub(crate) least: u32,
    pub(crate) flowing: u32,
    pub(crate) most: u32,
}

impl Want {
    fn max(self, other: Self) -> Self {
        Self {
            least: self.least.max(other.least),
            flowing: self.flowing.max(other.flowing),
            most: self.most.max(other.most),
        }
    }
}

/// Tells the node what is wanted. It runs with the ledger locked, and must not block.
pub(crate) type Ask<'a> = &'a dyn Fn(Want);

/// The cache and the workspace.
pub(crate) struct Memory {
    /// The node's whole budget.
    pub(crate) node_slots: u32,
    pub(crate) cache: PrivateFd,
    pub(crate) workspace: PrivateFd,
    mapped_workspace: Mapping,
    ledger: Mutex<Ledger>,
    room_changed: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// What the node allows, what is held, and what is wanted. All are counted in slots.
#[derive(Default)]
struct Ledger {
    allowance: u32,
    /// How many of the node's programs are streaming.
    streaming: u32,
    /// Free workspace slots that still have their pages. Reusing one saves 256 page faults.
    warm: Vec<u32>,
    /// The fewest that there have been since the last tidying: these were not needed.
    idle_warm: usize,
    /// Free workspace slots that have no pages.
    cold: Vec<u32>,
    /// The workspace slots from this one on have never been used.
    never_used: u32,
    /// Workspace slots in use.
    taken: u32,
    /// What views hold outside the workspace, or have asked for: cache slots, and private copies.
    borrowed: u32,
    views: Want,
    copies: Want,
    /// What the node was told. It is raised at once and lowered at leisure, so that a run of short
    /// transactions keeps its warm slots and sends no messages about them.
    told: Want,
    recent_peak: Want,
    /// When it was told, until it answers. One question at a time, so that answers can be matched.
    asked_at: Option<Instant>,
    is_node_gone: bool,
}

impl Ledger {
    fn want(&self) -> Want {
        // Even an idle connection keeps one slot for small transactions.
        let sum = |views: u32, copies: u32| views.saturating_add(copies).max(1);
        Want {
            least: sum(self.views.least, self.copies.least),
            flowing: sum(self.views.flowing, self.copies.flowing),
            most: sum(self.views.most, self.copies.most),
        }
    }

    fn awaits_answer(&self) -> bool {
        self.asked_at.is_some_and(|at| at.elapsed() < ANSWER_PATIENCE)
    }

    fn tell(&mut self, ask: Ask<'_>, want: Want) {
        if want != self.told && !self.awaits_answer() {
            (self.told, self.asked_at) = (want, Some(Instant::now()));
            ask(want);
        }
    }

    fn raise_want(&mut self, ask: Ask<'_>) {
        self.recent_peak = self.recent_peak.max(self.want());
        self.tell(ask, self.told.max(self.want()));
    }

    /// Copies get what views can spare of the allowance, up to half.
    fn copy_slots(&self) -> u32 {
        let spare = self.allowance.saturating_sub(self.views.least);
        let fair = self.allowance.saturating_sub(self.views.most).max(spare / 2);
        fair.clamp(self.copies.least, self.copies.most)
    }
}

impl Memory {
    pub(crate) fn new(
        [cache, workspace]: [PrivateFd; 2],
        memory_bytes: u64,
        allowance: u32,
    ) -> Result<Arc<Self>> {
        let node_slots =
            u32::try_from(memory_bytes / BLOCK_BYTES).unwrap_or(u32::MAX).min(MAX_NODE_SLOTS);
        let bytes = (node_slots + SPARE_SLOTS) as usize * BLOCK_BYTES as usize;
        let mapped_workspace = workspace
            .get()
            .and_then(|file| Mapping::shared(file, bytes))
            .map_err(|error| system_error("map the node's shared memory", error))?;
        Ok(Arc::new(Self {
            node_slots,
            cache,
            workspace,
            mapped_workspace,
            ledger: Mutex::new(Ledger { allowance, ..Ledger::default() }),
            room_changed: OnceLock::new(),
        }))
    }

    /// Where a cache slot can be mapped from.
    pub(crate) fn cache_slot(&self, slot: u32) -> (&PrivateFd, u64) {
        (&self.cache, u64::from(slot) * BLOCK_BYTES)
    }

    /// A workspace slot with any contents. The caller keeps within its part of the allowance.
    pub(crate) fn take_slot(self: &Arc<Self>) -> Result<Slot> {
        let mut ledger = lock(&self.ledger);
        let warm = ledger.warm.pop();
        ledger.idle_warm = ledger.idle_warm.min(ledger.warm.len());
        let number = match warm.or_else(|| ledger.cold.pop()) {
            Some(number) => number,
            None if ledger.never_used < self.node_slots + SPARE_SLOTS => {
                ledger.never_used += 1;
                ledger.never_used - 1
            }
            None => return Err(Error::Unavailable("too many copy calls are under way".into())),
        };
        ledger.taken += 1;
        Ok(Slot { memory: Arc::clone(self), number, fresh: warm.is_none() })
    }

    /// Sets what to call whenever [`Self::room_for_views`] may have changed.
    pub(crate) fn watch_room(&self, changed: impl Fn() + Send + Sync + 'static) {
        self.room_changed.get_or_init(|| Box::new(changed));
    }

    /// How many slots views may hold.
    pub(crate) fn room_for_views(&self) -> u32 {
        let ledger = lock(&self.ledger);
        ledger.allowance.saturating_sub(ledger.copy_slots())
    }

    /// How many programs share the node's read-ahead.
    pub(crate) fn streaming_programs(&self) -> u32 {
        lock(&self.ledger).streaming.max(1)
    }

    /// Whether the node has yet to say if it grants what is wanted, or has said so since `room` was
    /// read.
    pub(crate) fn is_room_in_doubt(&self, room: u32) -> bool {
        let in_doubt = {
            let ledger = lock(&self.ledger);
            ledger.awaits_answer() && ledger.want().most > ledger.allowance
        };
        in_doubt || self.room_for_views() > room
    }

    /// Records what views want, and how many slots they hold outside the workspace.
    pub(crate) fn report_views(&self, ask: Ask<'_>, want: Want, borrowed: u32) {
        let mut ledger = lock(&self.ledger);
        (ledger.views, ledger.borrowed) = (want, borrowed);
        ledger.raise_want(ask);
        self.keep_within_allowance(&mut ledger);
    }

    /// Announces a copy call that could keep `most` slots busy.
    pub(crate) fn start_copy(&self, ask: Ask<'_>, most: u32) -> CopyShare<'_> {
        let mut ledger = lock(&self.ledger);
        ledger.copies.least += 1;
        ledger.copies.flowing += most;
        ledger.copies.most += most;
        ledger.raise_want(ask);
        drop(ledger);
        if most > 1 {
            self.announce_room();
        }
        CopyShare { memory: self, most }
    }

    /// Takes in how many slots the node allows from now on.
    pub(crate) fn handle_allowance(&self, ask: Ask<'_>, slots: u32, streaming: u32) {
        let mut ledger = lock(&self.ledger);
        (ledger.allowance, ledger.streaming, ledger.asked_at) = (slots, streaming, None);
        ledger.raise_want(ask);
        self.keep_within_allowance(&mut ledger);
        drop(ledger);
        self.announce_room();
    }

    /// Hands back what has not been needed since the last call.
    pub(crate) fn tidy(&self, ask: Ask<'_>) {
        let mut ledger = lock(&self.ledger);
        let keep = (ledger.warm.len() - ledger.idle_warm).max(1);
        self.cool(&mut ledger, keep);
        ledger.idle_warm = ledger.warm.len();
        let now = ledger.want();
        let peak = std::mem::replace(&mut ledger.recent_peak, now);
        ledger.tell(ask, peak.max(now));
    }

    /// Frees what nobody needs once the node is gone. One descriptor or mapping of its cache would
    /// keep all of that in memory, where the next node cannot free it. A pager first unmaps its views.
    pub(crate) fn handle_disconnect(&self) {
        let mut ledger = lock(&self.ledger);
        ledger.is_node_gone = true;
        self.keep_within_allowance(&mut ledger);
        drop(ledger);
        match self.room_changed.get() {
            Some(wake_pager) => wake_pager(),
            None => self.cache.close(),
        }
    }

    fn announce_room(&self) {
        if let Some(changed) = self.room_changed.get() {
            changed();
        }
    }

    fn keep_within_allowance(&self, ledger: &mut Ledger) {
        let keep = ledger.allowance.saturating_sub(ledger.taken + ledger.borrowed);
        self.cool(ledger, if ledger.is_node_gone { 0 } else { keep as usize });
    }

    /// Frees the pages of all but `keep` warm slots.
    fn cool(&self, ledger: &mut Ledger, keep: usize) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        while ledger.warm.len() > keep {
            let number = ledger.warm[ledger.warm.len() - 1];
            let offset = u64::from(number) * BLOCK_BYTES;
            let free = |file| rustix::fs::fallocate(file, punch, offset, BLOCK_BYTES);
            if self.workspace.get().and_then(free).is_err() {
                break;
            }
            ledger.warm.pop();
            ledger.cold.push(number);
        }
        ledger.idle_warm = ledger.idle_warm.min(ledger.warm.len());
    }
}

/// One copy call's part of the allowance.
pub(crate) struct CopyShare<'a> {
    memory: &'a Memory,
    most: u32,
}

impl CopyShare<'_> {
    /// How many slots it may have in flight now: at least one.
    pub(crate) fn slots(&self) -> u32 {
        let ledger = lock(&self.memory.ledger);
        (ledger.copy_slots() / ledger.copies.least).clamp(1, self.most)
    }
}

impl Drop for CopyShare<'_> {
    fn drop(&mut self) {
        let mut ledger = lock(&self.memory.ledger);
        ledger.copies.least -= 1;
        ledger.copies.flowing -= self.most;
        ledger.copies.most -= self.most;
        drop(ledger);
        if self.most > 1 {
            self.memory.announce_room();
        }
    }
}

/// A workspace slot. Whoever names it in a call keeps it until that call is answered.
pub(crate) struct Slot {
    memory: Arc<Memory>,
    pub(crate) number: u32,
    /// It had no pages when it was taken, so it started as zeros.
    pub(crate) fresh: bool,
}

impl Slot {
    /// Where it can be mapped from.
    pub(crate) fn source(&self) -> (&PrivateFd, u64) {
        (&self.memory.workspace, u64::from(self.number) * BLOCK_BYTES)
    }

    /// Its bytes.
    ///
    /// # Safety
    /// Neither the node nor a view may write the slot while they are borrowed.
    pub(crate) unsafe fn bytes(&mut self) -> &mut [u8] {
        let offset = self.number as usize * BLOCK_BYTES as usize;
        let start = mapping::pointer(self.memory.mapped_workspace.addresses().start + offset);
        // SAFETY: the slot lies within the mapping, which `memory` keeps, and has one owner.
        unsafe { std::slice::from_raw_parts_mut(start.cast(), BLOCK_BYTES as usize) }
    }

    /// Lends its bytes on behalf of a view. The view maps them too, and the kernel counts both
    /// mappings in the resident size, by which schedulers kill. So if many slots are held, this one
    /// is taken down afterwards. A stream's few slots keep theirs, which is quicker.
    ///
    /// # Safety
    /// As for [`Self::bytes`].
    pub(crate) unsafe fn visit<T>(&mut self, visitor: impl FnOnce(&mut [u8]) -> T) -> T {
        let many_held = lock(&self.memory.ledger).taken > self.memory.node_slots / 6;
        // SAFETY: the caller's promise.
        let bytes = unsafe { self.bytes() };
        if !many_held {
            return visitor(bytes);
        }
        let addresses = bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len();
        mapping::populate(addresses.clone());
        let result = visitor(bytes);
        // SAFETY: the workspace is a shared mapping of a file. If this fails, the pages stay counted.
        let _ = unsafe { mapping::drop_pages(addresses) };
        result
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut ledger = lock(&self.memory.ledger);
        ledger.taken -= 1;
        ledger.warm.push(self.number);
        self.memory.keep_within_allowance(&mut ledger);
    }
}
