//! The policy under a program that works in steps, and sweeps new views in each.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_paging::*;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

const ROW_BYTES: u64 = BLOCK_BYTES / 2;
const ROWS: u64 = 128;
const ROOM: Room = Room {
    bytes: 64 * BLOCK_BYTES,
    runs: u64::MAX,
    blocks: u64::MAX,
    programs: 2,
    unsent_bytes: u64::MAX,
};

/// A pager whose node answers at once.
struct Pager {
    policy: Policy,
    held: BTreeMap<PageSetId, ViewId>,
    shown: BTreeSet<PageSetId>,
    postponed: BTreeSet<PageSetId>,
    faults: u64,
    fetched_bytes: u64,
    /// How many page sets were still postponed when the program reached them.
    late: u64,
}

impl Pager {
    fn new() -> Self {
        let policy = Policy::new(Budget::new(256 * BLOCK_BYTES), ROOM);
        let (held, shown, postponed, faults, fetched_bytes, late) = Default::default();
        Self { policy, held, shown, postponed, faults, fetched_bytes, late }
    }

    fn open(&mut self, id: ViewId) {
        let info = ViewInfo {
            offsets: 0..ROWS * ROW_BYTES,
            first_byte: 0,
            strides: vec![ROW_BYTES, 1024, 4],
            hints: Default::default(),
            kind: ViewKind::ReadOnly,
            grain_bytes: PAGE_BYTES,
            huge_page_lead: Some(0),
            content: None,
        };
        self.policy.handle_open(id, info);
        (self.faults, self.fetched_bytes, self.late) = (0, 0, 0);
    }

    fn touch(&mut self, id: ViewId, offset: u64) {
        let held =
            |policy: &Policy| policy.page_sets_in(id, offset..offset + 1).next().map(|it| it.1);
        if held(&self.policy).is_some_and(|it| self.shown.contains(&it)) {
            return;
        }
        self.faults += 1;
        self.policy
            .handle_access(id, &Access { thread: 1, bytes: offset..offset + 1, is_remote: true });
        self.policy.handle_room(ROOM);
        while let Some(action) = self.policy.poll_action() {
            match action {
                Action::Fetch(view, page_set, runs) => {
                    self.fetched_bytes += runs.iter().map(|it| it.end - it.start).sum::<u64>();
                    self.held.insert(page_set, view);
                }
                Action::Show(_, page_set) => {
                    self.late += u64::from(self.postponed.remove(&page_set));
                    self.shown.insert(page_set);
                }
                Action::Postpone(_, page_set) => drop(self.postponed.insert(page_set)),
                Action::Hasten(_, page_set) => drop(self.postponed.remove(&page_set)),
            }
        }
        let needed = held(&self.policy);
        while let Some((_, gone)) =
            self.policy.poll_eviction(|_, it, _| Some(it) != needed, |_, _| true)
        {
            self.held.remove(&gone);
            self.postponed.remove(&gone);
        }
    }

    /// Reads three rows at a time. Returns the most page sets that it has held beside the postponed.
    fn stencil(&mut self, id: ViewId) -> usize {
        let mut most = 0;
        for offset in (ROW_BYTES..(ROWS - 1) * ROW_BYTES).step_by(PAGE_BYTES as usize) {
            for at in [offset, offset - ROW_BYTES, offset + ROW_BYTES] {
                self.touch(id, at);
            }
            most = most.max(self.held.len() - self.postponed.len());
        }
        most
    }

    /// A view's whole life.
    fn step(&mut self, id: ViewId, work: impl FnOnce(&mut Self)) {
        self.open(id);
        work(self);
        self.policy.handle_close(id);
        self.held.retain(|_, view| *view != id);
        self.postponed.retain(|it| self.held.contains_key(it));
    }
}

#[test]
fn from_its_second_step_on_a_stencil_has_a_fault_for_each_huge_page_and_needs_three_decoded() {
    let mut pager = Pager::new();
    pager.step(1, |it| _ = it.stencil(1));
    assert!(pager.faults > ROWS / 4 + 10, "{}", pager.faults);
    pager.step(2, |it| assert!(it.stencil(2) <= 6));
    assert!(pager.faults <= ROWS / 4 + 1, "{}", pager.faults);
    assert_eq!((pager.fetched_bytes, pager.late), (ROWS * ROW_BYTES, 0));
}

#[test]
fn one_view_that_is_not_swept_ends_the_habit() {
    let mut pager = Pager::new();
    pager.step(1, |it| _ = it.stencil(1));
    pager.step(2, |it| it.touch(2, 100));
    assert!(pager.fetched_bytes <= 4 * BLOCK_BYTES);
    pager.step(3, |it| it.touch(3, 100));
    assert_eq!(pager.fetched_bytes, PAGE_BYTES);
}

#[test]
fn a_view_that_has_been_swept_keeps_nothing_once_its_thread_has_turned_to_another() {
    let mut pager = Pager::new();
    pager.step(1, |it| _ = it.stencil(1));
    pager.open(2);
    pager.open(3);
    pager.stencil(2);
    assert!(pager.held.values().any(|&view| view == 2));
    pager.touch(3, ROW_BYTES);
    assert!(pager.held.values().all(|&view| view == 3));
}
