//! Replays programs' passes against the cache, against LRU, and against Belady's offline optimum.

pub mod workloads;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use saltpan_memory::{
    Access, BlockAddress, Cache, Direction, EntryId, Key, Owner, Priority, ScanId,
};
use saltpan_proto::{ArrayId, BLOCK_BYTES};

/// How many blocks each view holds: the one in use, and those pinned ahead of it.
pub const WINDOW: usize = 6;
const STEP: Duration = Duration::from_millis(1);

/// One thing that a program does. Views are numbered by the workload.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Open {
        view: usize,
        array: u64,
        first: u64,
        blocks: u64,
        sweeps: u32,
        direction: Direction,
    },
    /// Reads or writes a block of the view, counted from its first.
    Touch {
        view: usize,
        block: u64,
    },
    Close {
        view: usize,
    },
}

/// A use of some version of a block.
#[derive(Clone, Copy)]
struct Use {
    content: u128,
    written: bool,
}

/// Blocks read from flash under each policy.
#[derive(Clone, Copy, Debug)]
pub struct Misses {
    pub reads: u64,
    pub ours: u64,
    pub lru: u64,
    /// With the future known, and no memory spent on windows.
    pub optimal: u64,
    /// Likewise, in the memory that the windows leave.
    pub attainable: u64,
    pub declined: u64,
}

struct View {
    scan: ScanId,
    array: u64,
    first: u64,
    direction: Direction,
    window: VecDeque<EntryId>,
}

/// Drives the cache the way the gateway does.
struct Driver {
    cache: Cache<()>,
    now: Duration,
    views: HashMap<usize, View>,
    contents: HashMap<BlockAddress, u128>,
    uses: Vec<Use>,
    most_readers: usize,
    misses: u64,
    declined: u64,
}

pub fn replay(steps: &[Step], capacity_blocks: usize) -> Misses {
    let mut driver = Driver {
        cache: Cache::new(capacity_blocks as u64 * BLOCK_BYTES),
        now: Duration::ZERO,
        views: HashMap::new(),
        contents: HashMap::new(),
        uses: Vec::new(),
        most_readers: 0,
        misses: 0,
        declined: 0,
    };
    for &step in steps {
        driver.take(step);
        assert!(driver.cache.bytes() <= capacity_blocks as u64 * BLOCK_BYTES);
    }
    let uses = &driver.uses;
    Misses {
        reads: uses.iter().filter(|used| !used.written).count() as u64,
        ours: driver.misses,
        lru: lru_misses(uses, capacity_blocks),
        optimal: optimal_misses(uses, capacity_blocks),
        attainable: optimal_misses(uses, capacity_blocks - driver.most_readers * WINDOW),
        declined: driver.declined,
    }
}

impl Driver {
    fn take(&mut self, step: Step) {
        self.now += STEP;
        match step {
            Step::Open { view, array, first, blocks, sweeps, direction } => {
                let identity = (array << 48) ^ (first << 24) ^ blocks;
                let scan = self.cache.open_scan(self.now, identity, direction, blocks, sweeps);
                let scan = scan.expect("few are open");
                let window = VecDeque::new();
                self.views.insert(view, View { scan, array, first, direction, window });
                let readers =
                    self.views.values().filter(|view| view.direction == Direction::Reading);
                self.most_readers = self.most_readers.max(readers.count());
            }
            Step::Touch { view, block } => {
                let mut open = self.views.remove(&view).expect("the view is open");
                self.touch(&mut open, block);
                self.views.insert(view, open);
            }
            Step::Close { view } => {
                let view = self.views.remove(&view).expect("the view is open");
                view.window.iter().for_each(|&id| _ = self.cache.release(id, true));
                self.cache.close_scan(self.now, view.scan);
            }
        }
    }

    fn touch(&mut self, view: &mut View, block: u64) {
        let address =
            BlockAddress { uid: 0, array: ArrayId(view.array), block: view.first + block };
        let (fresh, written) = (self.uses.len() as u128, view.direction == Direction::Writing);
        if written {
            self.contents.insert(address, fresh);
            self.cache.supersede(&address, None);
        }
        let content = *self.contents.entry(address).or_insert(fresh);
        self.uses.push(Use { content, written });
        let names = (Key { owner: Owner::User(0), content, lead: 0 }, Some(address));
        let access = self.cache.visit(self.now, view.scan, block, content);
        if written {
            if !self.cache.is_full_for(view.scan)
                && let Some(id) = self.admit(names, access, Priority::Opportunistic)
            {
                self.cache.release(id, true);
            }
            return;
        }
        if view.window.len() == WINDOW {
            view.window.pop_front().map(|id| self.cache.release(id, true));
        }
        let hit = self.cache.hold(self.now, &names.0, access).map(|(id, _)| id);
        self.misses += u64::from(hit.is_none());
        let id = hit.or_else(|| self.admit(names, access, Priority::Prefetch(WINDOW as u64)));
        self.declined += u64::from(id.is_none());
        view.window.extend(id.or_else(|| self.admit(names, access, Priority::Required)));
    }

    fn admit(
        &mut self,
        names: (Key, Option<BlockAddress>),
        access: Access,
        priority: Priority,
    ) -> Option<EntryId> {
        let room = self.cache.make_room(self.now, BLOCK_BYTES, (access, priority), &mut Vec::new());
        room.then(|| self.cache.insert(self.now, names, BLOCK_BYTES, access, ()))
    }
}

/// Misses of a cache that evicts the block of the highest rank, given each use's position.
fn misses_by_rank(uses: &[Use], capacity: usize, rank: impl Fn(usize) -> usize) -> u64 {
    let (mut ranks, mut order, mut misses) = (HashMap::new(), BTreeSet::new(), 0);
    for (at, &Use { content, written }) in uses.iter().enumerate() {
        match ranks.insert(content, rank(at)) {
            Some(old) => _ = order.remove(&(old, content)),
            None => misses += u64::from(!written),
        }
        order.insert((rank(at), content));
        if order.len() > capacity {
            order.pop_last().map(|(_, content)| ranks.remove(&content));
        }
    }
    misses
}

fn lru_misses(uses: &[Use], capacity: usize) -> u64 {
    misses_by_rank(uses, capacity, |at| usize::MAX - at)
}

fn optimal_misses(uses: &[Use], capacity: usize) -> u64 {
    let (mut next_use, mut seen) = (vec![usize::MAX; uses.len()], HashMap::new());
    for (at, used) in uses.iter().enumerate().rev() {
        next_use[at] = seen.insert(used.content, at).unwrap_or(usize::MAX);
    }
    misses_by_rank(uses, capacity, |at| next_use[at])
}
