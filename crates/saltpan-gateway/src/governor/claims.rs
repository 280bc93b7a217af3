//! The one account of programs' heaps: who may allocate how much more, before they must spill.
//!
//! Memory in use is measured. A claim adds what a program has been granted and has not yet written,
//! so that programs which allocate at the same moment are not all given the same room.

use std::fs;
use std::time::Duration;

use saltpan_memory::{Usage, heap_room_bytes};
use saltpan_proto::local::{HeapClaim, Reply};
use saltpan_runtime::Buffer;
use tokio::sync::oneshot;

use super::gauge::{heap_bytes, unwritten_bytes};
use super::job_limits;
use crate::programs::{Program, Programs};

/// How long a program waits for the views' windows to make way. Then it spills.
const MAKE_WAY_LIMIT: Duration = Duration::from_millis(500);
/// If they did not, as when a frozen program holds its slots, then for this long they get less time.
const STUCK_FOR: Duration = Duration::from_secs(5);
const STUCK_LIMIT: Duration = Duration::from_millis(10);
const MEASURE_EVERY: Duration = Duration::from_millis(25);
/// A program may take this fraction of its share of the room without asking again, up to a bound.
const SPARE_SHARE: u64 = 8;
const MAX_SPARE_BYTES: u64 = 256 << 20;

/// A program's request to raise its claim.
pub(crate) struct Request {
    pub program: Program,
    pub claim: HeapClaim,
    pub answer: oneshot::Sender<Reply>,
}

pub(super) struct Claims {
    memory_bytes: u64,
    is_enforced: bool,
    /// Those that were granted, and for which the memory is not free yet.
    waiting: Vec<Grant>,
    stuck_until: Duration,
    /// When the unwritten bytes were last measured, and the result.
    measured: Option<(Duration, u64)>,
}

struct Grant {
    request: Request,
    reply: Reply,
    old_claim_bytes: u64,
    until: Duration,
}

impl Claims {
    pub fn new(memory_bytes: u64, is_enforced: bool) -> Self {
        Self {
            memory_bytes,
            is_enforced,
            waiting: Vec::new(),
            measured: None,
            stuck_until: Duration::ZERO,
        }
    }

    /// Measuring reads a file for each program, so a small result is reused for a while.
    pub fn recent_unwritten_bytes(&mut self, now: Duration, programs: &Programs) -> u64 {
        let is_usable =
            |&(at, bytes): &(_, _)| now < at + MEASURE_EVERY && bytes < self.memory_bytes / 32;
        let measure = || {
            let all = programs.list();
            (now, self.measured_among(&all).into_iter().map(|it| unwritten_bytes(it, &all)).sum())
        };
        let measured = self.measured.filter(is_usable).unwrap_or_else(measure);
        self.measured.insert(measured).1
    }

    /// What the claims that wait for room will add.
    pub fn waiting_bytes(&self) -> u64 {
        let added = |Grant { request: Request { claim, .. }, old_claim_bytes, .. }: &Grant| {
            claim.private_bytes.saturating_sub(claim.resident_bytes.max(*old_claim_bytes))
        };
        self.waiting.iter().map(added).fold(0, u64::saturating_add)
    }

    /// The programs whose memory the node measures.
    fn measured_among<'a>(&self, programs: &'a [Program]) -> Vec<&'a Program> {
        programs.iter().filter(|it| it.in_cgroup || !self.is_enforced).collect()
    }

    /// Decides a request by the tightest limit that its program is under.
    pub fn handle_request(
        &mut self,
        now: Duration,
        request: Request,
        usage: Usage,
        all: &Programs,
    ) {
        let Request { program, claim, .. } = &request;
        let old_claim_bytes = program.heap_claim.get();
        program.heap_claim.set(0);
        program.stated_heap.set(claim.resident_bytes);
        self.measured = None;
        let programs = all.list();
        let window_bytes = all.window_bytes().max(claim.view_bytes);
        // A claim costs nothing to make, so other users' claims may take only half of the room.
        let room_in = |cap: u64, held: u64, sharing: &[&Program]| {
            let unwritten = |is_own: bool| -> u64 {
                let chosen = sharing.iter().filter(|it| (it.uid == program.uid) == is_own);
                chosen.map(|it| unwritten_bytes(it, &programs)).sum()
            };
            let room =
                heap_room_bytes(cap, held + unwritten(true), window_bytes, claim.allocations);
            room - unwritten(false).min(room / 2)
        };
        let is_capped = if self.is_enforced { program.in_cgroup } else { claim.is_on_stand_in };
        let jobs = job_limits::measure(now, all, std::slice::from_ref(program), self.memory_bytes);

        // A spill's pages come and go between the two measurements. The difference is not room.
        let own_bytes = heap_bytes(program, &programs).min(claim.resident_bytes);
        let mut room = if is_capped {
            // The buffers that a burst of traffic has left behind make way as the cache does.
            let yielding = usage.cache_bytes + usage.workspace_bytes + Buffer::idle_bytes();
            let held = usage.used_bytes.saturating_sub(yielding);
            room_in(self.memory_bytes, held, &self.measured_among(&programs))
        } else {
            let (total, available) = machine_bytes().unwrap_or((u64::MAX, u64::MAX));
            let cache_bytes = if self.is_enforced { 0 } else { usage.cache_bytes };
            let held = total.saturating_sub(available.saturating_add(cache_bytes));
            room_in(total, held, &Vec::from_iter(&programs))
        };
        for job in &jobs {
            room =
                room.min(room_in(job.limit_bytes, job.held_bytes, &Vec::from_iter(&job.programs)));
        }

        let limit_bytes = own_bytes.saturating_add(room);
        let left = limit_bytes.checked_sub(claim.private_bytes);
        let spare_bytes =
            (left.unwrap_or(0) / SPARE_SHARE / programs.len().max(1) as u64).min(MAX_SPARE_BYTES);
        let reply = Reply::HeapLimit { limit_bytes, spare_bytes };
        program.heap_claim.set(left.map_or(old_claim_bytes, |_| claim.private_bytes));
        job_limits::set_rooms(&jobs, all);
        if left.is_some() && is_capped {
            self.waiting.push(Grant {
                request,
                reply,
                old_claim_bytes,
                until: now + if now < self.stuck_until { STUCK_LIMIT } else { MAKE_WAY_LIMIT },
            });
        } else {
            let _ = request.answer.send(reply);
        }
    }

    /// Answers the grants once memory `is_free` for them. None is refused while the cache `is_making_way`,
    /// however slowly. Says whether some still wait.
    pub fn poll(&mut self, now: Duration, is_free: bool, is_making_way: bool) -> bool {
        let is_due = |grant: &mut Grant| is_free || now >= grant.until && !is_making_way;
        for mut grant in self.waiting.extract_if(.., is_due) {
            if !is_free {
                if now >= self.stuck_until {
                    self.stuck_until = now + STUCK_FOR;
                }
                grant.request.program.heap_claim.set(grant.old_claim_bytes);
                grant.reply = Reply::HeapLimit { limit_bytes: 0, spare_bytes: 0 };
            }
            let _ = grant.request.answer.send(grant.reply);
        }
        !self.waiting.is_empty()
    }
}

/// The machine's memory, and how much of it is available.
fn machine_bytes() -> Option<(u64, u64)> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let field = |name| {
        let line = text.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    field("MemTotal:").zip(field("MemAvailable:"))
}
