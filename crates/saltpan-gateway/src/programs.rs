//! The programs that are connected, and their allowances.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use saltpan_memory::{Want, allowances_by_user};
use saltpan_proto::BLOCK_BYTES;
use saltpan_proto::status::ProgramStatus;
use saltpan_runtime::Counter;
use tokio::sync::watch;

use crate::account::{Account, Metric};
use crate::headroom::{Headroom, Ticket};
use crate::shared_memory::Workspace;
use crate::slots::MappingLimit;

/// How many programs a node lists in its status.
const LISTED_PROGRAMS: usize = 16;
/// Programs together may reserve this much for private copies, however slow the network.
const LEAST_COPIES_BYTES: u64 = 96 << 20;
/// A program may hold this many slots of its own until its job's limit has been looked at.
const UNCHECKED_SLOTS: u32 = 64;
/// The longest list of its cgroups that is kept for a program.
const MAX_CGROUPS_BYTES: usize = 1024;

/// One connection, as the budget sees it.
#[derive(Clone)]
pub(crate) struct Program {
    pub uid: u32,
    pub is_operator: bool,
    pub pid: u32,
    /// Whether its memory is counted in the node's cgroup.
    pub in_cgroup: bool,
    /// The most that all programs may map while it could keep that.
    pub most_mapped_bytes: u64,
    /// The cgroups that it says it is in, as `/proc` lists them.
    pub cgroups: Arc<OnceLock<String>>,
    pub workspace: Arc<Workspace>,
    pub account: Arc<Account>,
    /// How much of its allowance it says that it holds in its own memory.
    pub private_slots: Arc<AtomicU32>,
    /// How much of that was believed when it was last measured.
    pub believed_private_slots: Arc<AtomicU32>,
    /// The private memory that it has been granted, in bytes.
    pub heap_claim: Counter,
    /// How much it said that it had written, when it last asked for more.
    pub stated_heap: Counter,
}

/// What a program is told of its share.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Allowance {
    pub slots: u32,
    /// How many of them may be outside the cache, where its job is charged for them.
    pub own_slots: u32,
    /// For how many outside the cache the node has made room.
    pub ready_slots: u32,
    /// Into how many shares the node's read-ahead is divided.
    pub streaming: u32,
    /// What its views may keep back for their end calls.
    pub unsent_bytes: u64,
}

struct Registered {
    program: Program,
    want: Want,
    /// Its views' part of `want.flowing`.
    window_slots: u32,
    /// How many slots it is about to hold outside the cache, and its place in the queue for those.
    growth: (u32, Ticket),
    is_writing: bool,
    /// What it has reserved for private copies.
    copies_bytes: u64,
    /// The cgroups whose memory limits it is under, once they are known.
    limits: Option<Vec<Arc<Path>>>,
    allowance: watch::Sender<Allowance>,
}

pub(crate) struct Programs {
    register: Mutex<Register>,
    pub slots: Arc<MappingLimit>,
    pub headroom: Headroom,
    pub buffers_headroom: Headroom,
    most_unsent_bytes: Counter,
    wake_governor: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct Register {
    programs_by_number: BTreeMap<u64, Registered>,
    next_number: u64,
    room_slots: u32,
    /// What all the programs together may keep back for their end calls.
    unsent_bytes: u64,
    has_had_outsider: bool,
    is_crowded: bool,
    /// The slots that each cgroup with a memory limit has room for.
    job_slots: BTreeMap<Arc<Path>, u32>,
    /// A program needs its job's limits looked at.
    has_unchecked: bool,
}

impl Programs {
    pub fn new(memory_bytes: u64, most_unsent_bytes: Counter) -> Self {
        Self {
            register: Mutex::default(),
            slots: MappingLimit::new(memory_bytes),
            headroom: Headroom::new(),
            buffers_headroom: Headroom::new(),
            most_unsent_bytes,
            wake_governor: OnceLock::new(),
        }
    }

    pub fn attach(self: &Arc<Self>, program: Program) -> Attachment {
        let mut register = self.register.lock();
        let number = register.next_number;
        register.next_number += 1;
        register.has_had_outsider |= !program.is_operator && !program.in_cgroup;
        let (sender, mut allowance) = watch::channel(Allowance::default());
        register.programs_by_number.insert(
            number,
            Registered {
                program,
                want: Want::default(),
                window_slots: 0,
                growth: Default::default(),
                is_writing: false,
                copies_bytes: 0,
                limits: None,
                allowance: sender,
            },
        );
        register.share_out();
        allowance.mark_unchanged();
        Attachment { programs: self.clone(), number, allowance }
    }

    /// Whether a user has ever connected who is neither trusted nor under the node's own cap.
    pub fn has_had_outsider(&self) -> bool {
        self.register.lock().has_had_outsider
    }

    /// What programs hold of their allowances in their own memory, where that is measured. None is
    /// believed to have grown beyond its allowance, but each needs time to shrink to a lower one.
    pub fn private_bytes(&self, is_measured: impl Fn(&Program) -> bool) -> u64 {
        let slots = |Registered { program, allowance, .. }: &Registered| {
            let believed = &program.believed_private_slots;
            let most = allowance.borrow().slots.max(believed.load(Ordering::Relaxed));
            let slots = program.private_slots.load(Ordering::Relaxed).min(most);
            believed.store(slots, Ordering::Relaxed);
            slots
        };
        let register = self.register.lock();
        let measured = register
            .programs_by_number
            .values()
            .filter(|registered| is_measured(&registered.program));
        measured.map(|registered| u64::from(slots(registered)) * BLOCK_BYTES).sum()
    }

    /// The programs that have moved bytes: first those that have views open, then by how many.
    pub fn busiest(&self) -> Vec<ProgramStatus> {
        let status = |(&connection, Registered { program, want, .. }): (&u64, &Registered)| {
            let Program { uid, pid, ref account, .. } = *program;
            let status = ProgramStatus {
                connection,
                uid,
                pid,
                declared_bytes: account.declared_bytes.get(),
                fetched_bytes: account.fetched_bytes(),
                written_bytes: account.get(Metric::StoredBytes),
                stalled_us: account.stalled_us.get(),
                has_views: want.flowing > 1,
            };
            ((status.has_views, status.fetched_bytes + status.written_bytes), status)
        };
        let mut all: Vec<_> = self.register.lock().programs_by_number.iter().map(status).collect();
        all.retain(|&((_, bytes), _)| bytes > 0);
        all.sort_unstable_by_key(|&(rank, _)| std::cmp::Reverse(rank));
        all.into_iter().take(LISTED_PROGRAMS).map(|(_, status)| status).collect()
    }

    /// What all programs want in order to stream their views at full speed. Copy calls do not count:
    /// they make do with any room, and what they wanted is still reported for a while after they end.
    pub fn window_bytes(&self) -> u64 {
        let register = self.register.lock();
        let windows = register.programs_by_number.values().map(|it| it.window_slots);
        windows.filter(|&slots| slots > 1).map(|slots| u64::from(slots) * BLOCK_BYTES).sum()
    }

    /// Sets what to call when growth waits, or a program's first view needs its job's limits looked at.
    pub fn set_governor(&self, wake: impl Fn() + Send + Sync + 'static) {
        self.wake_governor.get_or_init(|| Box::new(wake));
    }

    fn wake_governor(&self) {
        self.wake_governor.get().inspect(|wake| wake());
    }

    /// Queues some growth, and has room made for it if there is none.
    pub fn ask_to_grow(&self, headroom: &Headroom, bytes: u64) -> Ticket {
        let ticket = headroom.ask(bytes);
        if !headroom.is_granted(ticket) {
            self.wake_governor();
        }
        ticket
    }

    /// Tells the programs whose growth has been granted.
    pub fn announce_grants(&self) {
        let register = self.register.lock();
        register.programs_by_number.values().for_each(|it| it.announce_grant(&self.headroom));
    }

    /// Each program, with what it has asked to hold outside the cache and how much of that it may.
    pub fn list_with_growth(&self) -> (Vec<Program>, Vec<[u64; 2]>) {
        let listed = |it: &Registered| (it.program.clone(), it.growth_bytes());
        self.register.lock().programs_by_number.values().map(listed).unzip()
    }

    /// The programs that have views, if a look at their jobs' limits `is_due` or one of them is new.
    pub fn take_unchecked(&self, is_due: bool) -> Vec<Program> {
        let mut register = self.register.lock();
        let is_due = std::mem::take(&mut register.has_unchecked) || is_due;
        let due = register.programs_by_number.values().filter(|it| is_due && it.holds_slots());
        due.map(|registered| registered.program.clone()).collect()
    }

    /// Takes in which cgroups with memory limits some processes are in. Returns the programs in each.
    pub fn set_limits(
        &self,
        by_pid: &BTreeMap<u32, Vec<Arc<Path>>>,
    ) -> BTreeMap<Arc<Path>, Vec<Program>> {
        let mut register = self.register.lock();
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for Registered { program, limits, .. } in register.programs_by_number.values_mut() {
            *limits = by_pid.get(&program.pid).cloned().or(limits.take());
            for dir in limits.iter().flatten() {
                members.entry(dir.clone()).or_default().push(program.clone());
            }
        }
        register.job_slots.retain(|dir, _| members.contains_key(dir));
        for dir in members.keys() {
            register.job_slots.entry(dir.clone()).or_insert(UNCHECKED_SLOTS);
        }
        members
    }

    /// Takes in the least and the most bytes of slots that some of those cgroups may have room for.
    pub fn set_job_rooms(&self, rooms: Vec<(Arc<Path>, [u64; 2])>) {
        let mut register = self.register.lock();
        for (dir, bytes) in rooms {
            let [least, most] = bytes.map(|it| u32::try_from(it / BLOCK_BYTES).unwrap_or(u32::MAX));
            let slots = register.job_slots.entry(dir).or_default();
            let new = (*slots).clamp(least, most);
            // Measurements jitter, and each change costs the job's programs a message.
            if new.abs_diff(*slots) > *slots / 32 {
                *slots = new;
            }
        }
        register.share_out();
    }

    pub fn list(&self) -> Vec<Program> {
        self.register
            .lock()
            .programs_by_number
            .values()
            .map(|registered| registered.program.clone())
            .collect()
    }

    /// Takes in whether the blocks that will be read again do not all fit in the cache.
    pub fn set_crowded(&self, is_crowded: bool) {
        let mut register = self.register.lock();
        if is_crowded != std::mem::replace(&mut register.is_crowded, is_crowded) {
            register.share_out();
        }
    }

    /// Sets how much all programs together may hold.
    pub fn set_room(&self, room_bytes: u64) {
        self.slots.set_room(room_bytes);
        let room_slots = u32::try_from(room_bytes / BLOCK_BYTES).unwrap_or(u32::MAX);
        let mut register = self.register.lock();
        // Measurements jitter, and each change of allowance costs every program a message.
        let unsent_bytes = self.most_unsent_bytes.get();
        if room_slots.abs_diff(register.room_slots) > register.room_slots / 32
            || unsent_bytes.abs_diff(register.unsent_bytes) > register.unsent_bytes / 8
        {
            (register.room_slots, register.unsent_bytes) = (room_slots, unsent_bytes);
            register.share_out();
        }
    }
}

impl Registered {
    fn holds_slots(&self) -> bool {
        self.want.flowing.max(self.want.most) > 1
    }

    fn growth_bytes(&self) -> [u64; 2] {
        let Allowance { slots, own_slots, ready_slots, .. } = *self.allowance.borrow();
        [self.growth.0, ready_slots].map(|it| u64::from(it.min(slots).min(own_slots)) * BLOCK_BYTES)
    }

    fn announce_grant(&self, headroom: &Headroom) {
        let (slots, ticket) = self.growth;
        let ready_slots = self.allowance.borrow().ready_slots;
        if slots < ready_slots || slots > ready_slots && headroom.is_granted(ticket) {
            self.allowance.send_modify(|allowance| allowance.ready_slots = slots);
        }
    }
}

impl Register {
    fn share_out(&mut self) {
        let asked: Vec<_> = self
            .programs_by_number
            .values()
            .map(|registered| {
                (registered.program.uid, registered.want, registered.allowance.borrow().slots)
            })
            .collect();
        let streaming =
            asked.iter().filter(|(_, want, _)| want.flowing > want.least).count() as u32;
        // In a crowded cache each block that is read ahead costs flash reads in every sweep. Several
        // programs fill each other's pauses, so each then reads ahead as if they were twice as many.
        let streaming = if self.is_crowded && streaming > 1 { 2 * streaming } else { streaming };
        let limits =
            self.programs_by_number.values().map(|it| it.program.most_mapped_bytes / BLOCK_BYTES);
        let room = limits.fold(self.room_slots.into(), u64::min) as u32;
        let mut writers = BTreeMap::<u32, u64>::new();
        for registered in self.programs_by_number.values().filter(|it| it.is_writing) {
            *writers.entry(registered.program.uid).or_default() += 1;
        }
        let mut sharers = BTreeMap::<&Arc<Path>, u32>::new();
        let with_views = self.programs_by_number.values().filter(|it| it.holds_slots());
        for dir in with_views.flat_map(|it| it.limits.iter().flatten()) {
            *sharers.entry(dir).or_default() += 1;
        }
        for (registered, slots) in
            self.programs_by_number.values().zip(allowances_by_user(room, &asked))
        {
            let share = |dir| {
                let sharers = sharers.get(dir).unwrap_or(&0) + u32::from(!registered.holds_slots());
                Some(self.job_slots.get(dir)? / sharers)
            };
            let own_slots = match &registered.limits {
                Some(limits) => limits.iter().filter_map(share).min().unwrap_or(u32::MAX),
                None => UNCHECKED_SLOTS,
            };
            // Only programs that hold something care how many stream.
            let new = Allowance {
                slots,
                own_slots: own_slots.max(registered.want.least).max(4),
                ready_slots: registered.allowance.borrow().ready_slots,
                streaming: if registered.want.least > 0 { streaming } else { 0 },
                // Users share equally, and so do the writers of each.
                unsent_bytes: match writers.get(&registered.program.uid) {
                    Some(own) if registered.is_writing => {
                        self.unsent_bytes / writers.len() as u64 / own
                    }
                    _ => u64::MAX,
                },
            };
            registered.allowance.send_if_modified(|old| std::mem::replace(old, new) != new);
        }
    }
}

/// A program's place in the register, until it is dropped.
pub(crate) struct Attachment {
    programs: Arc<Programs>,
    /// No other connection of this node has had it.
    pub number: u64,
    pub allowance: watch::Receiver<Allowance>,
}

impl Attachment {
    /// Takes the program's word for its cgroups, once.
    pub fn note_cgroups(&self, listed: String) {
        let register = self.programs.register.lock();
        let registered = register.programs_by_number.get(&self.number);
        if let Some(registered) = registered.filter(|_| listed.len() <= MAX_CGROUPS_BYTES) {
            registered.program.cgroups.get_or_init(|| listed);
        }
    }

    /// Revises how many slots its views want in order to stream.
    pub fn set_windows(&self, slots: u32) {
        let mut register = self.programs.register.lock();
        if let Some(registered) = register.programs_by_number.get_mut(&self.number) {
            registered.window_slots = slots;
        }
    }

    /// Revises whether it takes a share of what may be kept back for end calls.
    pub fn set_writing(&self, is_writing: bool) {
        let mut register = self.programs.register.lock();
        if let Some(registered) = register.programs_by_number.get_mut(&self.number) {
            registered.is_writing = is_writing;
        }
        register.share_out();
    }

    /// Says whether it may keep so much more in private copies. Users share half of what end calls can
    /// send. Since a copy cannot be taken back, each gets a share whatever earlier ones have.
    pub fn reserve_copies(&self, bytes: u64) -> bool {
        let mut register = self.programs.register.lock();
        let all_bytes = LEAST_COPIES_BYTES.max(register.unsent_bytes / 2);
        let programs = &mut register.programs_by_number;
        let Some(uid) = programs.get(&self.number).map(|it| it.program.uid) else { return false };
        let holders = || programs.values().filter(|it| it.copies_bytes > 0);
        let users: BTreeSet<_> = holders().map(|it| it.program.uid).chain([uid]).collect();
        let own: u64 = holders().filter(|it| it.program.uid == uid).map(|it| it.copies_bytes).sum();
        let fits = own.saturating_add(bytes) <= all_bytes / users.len() as u64;
        if let Some(registered) = programs.get_mut(&self.number).filter(|_| fits) {
            registered.copies_bytes += bytes;
        }
        fits
    }

    pub fn release_copies(&self, bytes: u64) {
        let mut register = self.programs.register.lock();
        if let Some(registered) = register.programs_by_number.get_mut(&self.number) {
            registered.copies_bytes = registered.copies_bytes.saturating_sub(bytes);
        }
    }

    /// Revises what the program wants, and how many slots it is about to hold outside the cache. It is
    /// told its allowance even if that stays the same.
    pub fn want(&self, want: Want, own_slots: u32) {
        let mut register = self.programs.register.lock();
        let room_slots = register.room_slots;
        if let Some(registered) = register.programs_by_number.get_mut(&self.number) {
            let more =
                own_slots.saturating_sub(std::mem::replace(&mut registered.growth.0, own_slots));
            if more > 0 {
                let bytes = u64::from(more.min(room_slots)) * BLOCK_BYTES;
                registered.growth.1 = self.programs.ask_to_grow(&self.programs.headroom, bytes);
            }
            let held_slots = registered.holds_slots();
            registered.want = want;
            if registered.holds_slots() && !held_slots {
                register.has_unchecked = true;
                self.programs.wake_governor();
            }
        }
        register.share_out();
        if let Some(registered) = register.programs_by_number.get(&self.number) {
            registered.announce_grant(&self.programs.headroom);
            registered.allowance.send_modify(|_| {});
        }
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        let mut register = self.programs.register.lock();
        let _gone = register.programs_by_number.remove(&self.number);
        register.share_out();
        drop(register);
    }
}
