//! What the calls of one connection share.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_engine::AttemptMember;
use saltpan_engine::CachedBlocks;
use saltpan_proto::job::JobAttempt;
use saltpan_proto::local::ToProgram;
use saltpan_proto::share::Limit;
use saltpan_proto::status::Dependant;
use saltpan_proto::{Error, PAGE_BYTES, Result, User};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{Instant, sleep};

use super::mailboxes::SessionMailbox;
use super::mapped::MappedSlots;
use super::passing::PassingSnapshots;
use super::tickets::Tickets;
use super::transaction::Transactions;
use crate::account::Account;
use crate::admission::{Charge, Term, UserShare};
use crate::dependants::Depending;
use crate::gateway::Gateway;
use crate::governor;
use crate::jobs::Enrolment;
use crate::programs::{Attachment, Program};
use crate::shared_memory::{Arena, Slot, Workspace};
use crate::slots::{Exposure, SlotReservation, UserMappings};
use crate::teams::{Caller, Seat};
use crate::tiers::WholeBlocks;

/// How long a call waits for its user's programs to give slots back.
const WAIT_FOR_SLOT: Duration = Duration::from_secs(10);
/// And for other users' programs, which may have to finish first.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(120);
/// More than the kernel charges the node for a connection and its files.
const CONNECTION_BYTES: u64 = 64 << 10;
/// More than a socket holds of answers that are not read.
const MOST_UNREAD_BYTES: u64 = 1 << 20;

pub(super) struct Session {
    pub gateway: Arc<Gateway>,
    pub user: User,
    pub pid: u32,
    pub share: Arc<UserShare>,
    /// For the node's page tables of its workspace.
    charge: Mutex<Charge>,
    slots: Arc<UserMappings>,
    /// Its calls wait for a slot one at a time.
    waiting: tokio::sync::Mutex<()>,
    pub arena: Arc<Arena>,
    pub whole_blocks: Arc<dyn CachedBlocks>,
    pub workspace: Arc<Workspace>,
    pub program: Program,
    pub attachment: Attachment,
    pub account: Arc<Account>,
    enrolment: OnceLock<(Enrolment, Option<AttemptMember>)>,
    pub mailbox: SessionMailbox,
    pub mapped: MappedSlots,
    pub tickets: Tickets,
    pub passing: PassingSnapshots,
    pub seat: Seat,
    pub caller: Caller,
    pub transactions: Transactions,
    /// What the program is told unasked: at most one message for each transaction.
    pub notices: OnceLock<UnboundedSender<ToProgram>>,
}

impl Session {
    pub fn new(gateway: Arc<Gateway>, user: User, pid: u32) -> Result<Self> {
        let (share, slots) = (gateway.admission.share_of(&user), gateway.programs.slots.of(&user));
        drop(slots.expose(CONNECTION_BYTES));
        gateway.restart.note_return(user.uid, pid);
        let unavailable =
            |error| Error::unavailable(format!("the node cannot make shared memory: {error}"));
        let arena = gateway.blocks.arena(Some(&slots)).map_err(unavailable)?;
        let workspace = Arc::new(Workspace::new(slots.clone()).map_err(unavailable)?);
        let cgroup = gateway.config.cgroup.as_deref();
        let in_cgroup = cgroup.is_some_and(|dir| governor::contains_process(dir, pid));
        let account = Arc::new(Account::of_connection(gateway.account.clone()));
        let most_mapped_bytes = match (user.operator, in_cgroup) {
            (true, _) => u64::MAX,
            (false, true) => gateway.programs.slots.insider_room_bytes(),
            (false, false) => gateway.programs.slots.untrusted_room_bytes(),
        };
        let program = Program {
            most_mapped_bytes,
            account: account.clone(),
            uid: user.uid,
            is_operator: user.operator,
            pid,
            in_cgroup,
            cgroups: Arc::default(),
            workspace: workspace.clone(),
            private_slots: Arc::default(),
            believed_private_slots: Arc::default(),
            heap_claim: Default::default(),
            stated_heap: Default::default(),
        };
        Ok(Self {
            attachment: gateway.programs.attach(program.clone()),
            account,
            whole_blocks: Arc::new(WholeBlocks { blocks: gateway.blocks.clone(), uid: user.uid }),
            enrolment: OnceLock::new(),
            notices: OnceLock::new(),
            mapped: MappedSlots::new(slots.clone(), most_mapped_bytes),
            mailbox: SessionMailbox::default(),
            tickets: Tickets::default(),
            passing: PassingSnapshots::default(),
            seat: Seat::default(),
            caller: Caller::new(pid),
            transactions: Transactions::new(share.clone()),
            charge: Mutex::new(share.open()),
            waiting: tokio::sync::Mutex::default(),
            share,
            slots,
            gateway,
            user,
            pid,
            arena,
            workspace,
            program,
        })
    }

    /// Keep the result while they are written. The node is charged for those that stay unread, with
    /// their headers, and a user who was not blamed for that could shift the blame to a busy one.
    pub fn expose_answers(&self, bytes: usize) -> Exposure<'_> {
        self.slots.expose((2 * bytes as u64 + PAGE_BYTES).min(MOST_UNREAD_BYTES))
    }

    /// Takes the program's word for how much of its allowance it holds in its own memory.
    pub fn note_private(&self, slots: u32) {
        self.program.private_slots.store(slots, Ordering::Relaxed);
    }

    /// Takes the program's word for its job and its command, once.
    pub fn identify(&self, labels: (Option<String>, String), attempt: Option<JobAttempt>) {
        let connection = (self.attachment.number, self.account.clone());
        let process = (self.user.uid, self.pid);
        self.enrolment.get_or_init(|| {
            let member = attempt.and_then(|it| self.gateway.engine.join_attempt(self.pid, it));
            (self.gateway.jobs.enrol(connection, process, labels), member)
        });
    }

    /// Its user with its job, for what may change an array.
    pub fn author(&self) -> User {
        let job = self.enrolment.get().and_then(|(enrolment, _)| enrolment.job.clone());
        User { job, ..self.user.clone() }
    }

    pub fn allowance(&self) -> u32 {
        self.attachment.allowance.borrow().slots
    }

    /// Waits while the user has stalled the node too much for it to map this slot.
    pub async fn wait_to_map(&self, slot: u32) {
        if !self.user.operator && !self.workspace.has_mapped(slot) {
            self.slots.stalls.admit(|| self.share.threads.is_shared()).await;
        }
    }

    /// Call [`Self::make_room_in`] before touching it.
    pub fn workspace_slot(&self, slot: u32) -> Result<Slot> {
        let found = self.workspace.slot(slot)?;
        let bytes = Workspace::table_bytes(slot);
        let mut charge = self.charge.lock();
        if bytes > charge.bytes() {
            charge.resize(bytes, Term::Short)?;
        }
        Ok(found)
    }

    /// Touching a slot can give it memory, which only the program frees. This waits until the user
    /// may have that. Keep the result until the bytes have been touched.
    pub async fn make_room_in(&self, slot: &Slot, bytes: Range<u64>) -> Result<Touch<'_>> {
        self.wait_until_served().await?;
        let mut growth = None;
        if !slot.is_resident(bytes.clone()) {
            let room = self
                .wait_for_slot(|| self.slots.reserve_slot(self.program.most_mapped_bytes))
                .await?;
            growth = Some(Growth { workspace: &self.workspace, _room: room });
            self.gateway.blocks.trim(self.user.uid, self.most_cached_bytes());
        }
        // The program can free even pages that it has, and the node would then be charged for new ones.
        let pages = bytes.end.div_ceil(PAGE_BYTES).saturating_sub(bytes.start / PAGE_BYTES);
        Ok(Touch { _growth: growth, _exposure: self.slots.expose(pages * PAGE_BYTES) })
    }

    /// Waits while the user is taken to keep pages that the node has freed.
    pub async fn wait_until_served(&self) -> Result<()> {
        self.wait_for_slot(|| (!self.slots.is_refused()).then_some(())).await
    }

    /// A user can keep all of their cache from being freed. Under a cap, that must leave the node and
    /// the others enough. A program under the same cap could fill it anyway.
    pub fn most_cached_bytes(&self) -> u64 {
        let is_outsider = !self.user.operator && !self.program.in_cgroup;
        let is_limited = is_outsider && self.gateway.config.cgroup.is_some();
        if is_limited { self.slots.most_cached_bytes() } else { u64::MAX }
    }

    /// Waits until `reserve_slot` gives a slot.
    pub async fn wait_for_slot<T>(&self, reserve_slot: impl Fn() -> Option<T>) -> Result<T> {
        if let Some(reserved) = reserve_slot() {
            return Ok(reserved);
        }
        let (started, _turn) = (Instant::now(), self.waiting.lock().await);
        let mut own_since = started;
        loop {
            if let Some(reserved) = reserve_slot() {
                return Ok(reserved);
            } else if started.elapsed() < WAIT_FOR_OTHERS && self.slots.is_crowded_out() {
                own_since = Instant::now();
            } else if own_since.elapsed() > WAIT_FOR_SLOT {
                let (uid, limit) = (self.user.uid, Limit::MappedBlocks);
                self.gateway.engine.note_refusal(uid, limit, &self.slots.held_bytes);
                return Err(Error::unavailable(limit.reached_by(uid)));
            }
            sleep((started.elapsed() / 8).clamp(Duration::from_millis(1), WAIT_FOR_SLOT / 200))
                .await;
        }
    }
}

/// Leave to touch part of a workspace.
pub(super) struct Touch<'a> {
    _growth: Option<Growth<'a>>,
    _exposure: Exposure<'a>,
}

/// Room for pages that the node is about to give a workspace.
struct Growth<'a> {
    workspace: &'a Workspace,
    _room: SlotReservation,
}

impl Drop for Growth<'_> {
    /// From here on the pages themselves are counted.
    fn drop(&mut self) {
        self.workspace.resident_bytes();
    }
}

impl Depending for Session {
    fn needs(&self) -> Dependant {
        let (all, spills) = self.transactions.count_with_spills();
        let (uid, pid, is_rank) = (self.user.uid, self.pid, self.seat.is_rank());
        Dependant { uid, pid, transactions: all - spills, spills, is_rank }
    }
}
