//! Keeps pages for the threads that faulted on them, so that no access order can livelock.
//!
//! A page is kept until its thread has run. One instruction may need several pages at once, so a
//! thread that faults again on one of its last few keeps them all. Not every such thread can, when
//! memory is short: the one with the lowest id does, finishes, and makes way for the next.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use saltpan_paging::{PageSetId, ViewId};
use saltpan_proto::PAGE_BYTES;

use crate::trap::threads::{self, Clock};

/// A string move has two operands, and each may straddle two pages.
pub(super) const PAGES_PER_INSTRUCTION: usize = 4;
/// With this much processor time a thread is surely past the kernel's return from its fault.
const SURELY_RAN: Duration = Duration::from_micros(100);
/// A thread that used less than that, and then nothing for this long, has gone to sleep.
const SETTLED: Duration = Duration::from_millis(2);
/// A thread that has not run in this time is stopped, and can fault again when it goes on.
const FORGOTTEN: Duration = Duration::from_secs(1);

/// An offset in a view.
type Place = (ViewId, u64);

/// A fault on an address that was mapped already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SpuriousFault {
    pub(super) address: usize,
    pub(super) batch: PageSetId,
}

#[derive(Default)]
enum State {
    #[default]
    Waiting,
    /// When, and its processor time then.
    Woken(Instant, Option<Duration>),
    Running(Instant),
}

#[derive(Default)]
struct Thread {
    /// The newest is last.
    recent: VecDeque<Place>,
    is_stuck: bool,
    state: State,
    last_spurious: Option<SpuriousFault>,
}

/// The threads that have faulted lately.
#[derive(Default)]
pub(super) struct Threads(HashMap<u32, Thread>);

impl Threads {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn handle_fault(&mut self, id: u32, (view, offset): Place) {
        let page = (view, offset - offset % PAGE_BYTES);
        let thread = self.0.entry(id).or_default();
        let again = thread.recent.iter().position(|&recent| recent == page);
        if let Some(at) = again {
            thread.recent.remove(at);
        } else if thread.recent.len() == PAGES_PER_INSTRUCTION {
            thread.recent.pop_front();
        }
        thread.recent.push_back(page);
        (thread.is_stuck, thread.state) = (again.is_some(), State::Waiting);
    }

    /// Takes in a spurious fault, and says whether the thread's last one was the same.
    pub(super) fn handle_spurious(&mut self, id: u32, fault: SpuriousFault) -> bool {
        self.0.entry(id).or_default().last_spurious.replace(fault) == Some(fault)
    }

    /// What is mapped is about to fault for a good reason.
    pub(super) fn forget_spurious(&mut self) {
        self.0.values_mut().for_each(|thread| thread.last_spurious = None);
    }

    /// To be called just before a thread is woken.
    pub(super) fn handle_waking(&mut self, id: u32) {
        if let Some(thread) = self.0.get_mut(&id) {
            thread.state = State::Woken(Instant::now(), processor_time(id));
        }
    }

    /// The pages that must not be evicted now.
    pub(super) fn guarded(&mut self) -> BTreeSet<Place> {
        self.0.retain(|&id, thread| {
            if let State::Woken(at, before) = thread.state
                && has_run(id, at, before)
            {
                thread.state = State::Running(at);
            }
            !matches!(thread.state, State::Running(at) if at.elapsed() > FORGOTTEN)
        });
        let stopped = || self.0.iter().filter(|(_, t)| !matches!(t.state, State::Running(_)));
        let favoured = stopped().filter(|(_, thread)| thread.is_stuck).min_by_key(|(id, _)| **id);
        let newest = stopped().filter_map(|(_, thread)| thread.recent.back());
        newest.chain(favoured.iter().flat_map(|(_, thread)| &thread.recent)).copied().collect()
    }
}

fn has_run(id: u32, woken: Instant, before: Option<Duration>) -> bool {
    let Some((before, now)) = before.zip(processor_time(id)) else {
        return woken.elapsed() > SETTLED;
    };
    let used = now.saturating_sub(before);
    used >= SURELY_RAN || woken.elapsed() > if used.is_zero() { FORGOTTEN } else { SETTLED }
}

fn processor_time(id: u32) -> Option<Duration> {
    threads::time(id, Clock::All)
}
