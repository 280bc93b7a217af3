//! Copy calls that read up to a page of a read-only range. They take no slot, and a run of them goes
//! through the connection's [`Mailbox`].
//!
//! A thread waits for the mailbox by yielding. That is far quicker than sleeping, unless it gives its core
//! away to a thread that computes, or the node's watcher does. So the mailbox is used only while it has
//! saved more time than it has lost.

use std::cell::Cell;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Once;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use saltpan_proto::local::{Call, MAX_READ_BYTES, Reply};
use saltpan_proto::mailbox::Mailbox;

use crate::interrupt::WaitLimit;
use crate::mapping::{self, Mapping};
use crate::remote::RemoteRange;
use crate::wire::unpack;
use crate::{Result, copy};

/// A read that starts so soon after its thread's last one is taken to be part of a run.
const RUN_GAP: Duration = Duration::from_micros(100);
/// A posted read is withdrawn after so many times as long as a call takes.
const PATIENCE_IN_CALLS: i64 = 4;
/// A slower call has waited for something else than the socket.
const SLOWEST_CALL_NS: i64 = 2_000_000;
/// While the mailbox loses, trying it again takes one part in this many of the reads' time.
const RETRY_SHARE: i64 = 32;
const MOST_CREDIT_NS: i64 = 50_000_000;

thread_local! {
    static LAST_READ_ENDED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The program's side of a connection's mailbox.
pub(crate) struct MailboxEnd {
    memory: Mapping,
    /// The node watches only a mailbox that has all its pages.
    populated: Once,
    ledger: Ledger,
}

/// What the mailbox has gained and lost. Threads may overwrite each other's entries, which only blurs it.
#[derive(Default)]
struct Ledger {
    /// A moving average.
    call_ns: AtomicI64,
    credit_ns: AtomicI64,
}

impl Ledger {
    fn is_in_credit(&self) -> bool {
        self.credit_ns.load(Relaxed) >= 0
    }

    fn patience(&self) -> Duration {
        Duration::from_nanos((PATIENCE_IN_CALLS * self.call_ns.load(Relaxed)) as u64)
    }

    fn note_call(&self, took: Duration) {
        let (took_ns, usual_ns) = (nanos(took).min(SLOWEST_CALL_NS), self.call_ns.load(Relaxed));
        let step_ns = if usual_ns == 0 { took_ns } else { (took_ns - usual_ns) / 8 };
        self.call_ns.store(usual_ns + step_ns, Relaxed);
        self.add(took_ns / RETRY_SHARE);
    }

    fn note_post(&self, took: Duration, is_hit: bool) {
        self.add(if is_hit { self.call_ns.load(Relaxed) } else { 0 } - nanos(took));
    }

    /// The debt is bounded too, since a program that was stopped has lost nothing to the mailbox.
    fn add(&self, ns: i64) {
        let credit_ns = self.credit_ns.load(Relaxed).saturating_add(ns);
        self.credit_ns.store(credit_ns.clamp(-MOST_CREDIT_NS, MOST_CREDIT_NS), Relaxed);
    }
}

fn nanos(time: Duration) -> i64 {
    time.as_nanos().try_into().unwrap_or(i64::MAX)
}

impl MailboxEnd {
    pub(crate) fn map(file: OwnedFd) -> Option<Self> {
        let memory = Mapping::shared(file.as_fd(), Mailbox::BYTES as usize).ok()?;
        Some(Self { memory, populated: Once::new(), ledger: Ledger::default() })
    }

    fn mailbox(&self) -> &Mailbox {
        // SAFETY: the mapping starts on a page, is large enough, and lives as long as `self`. Any bits are a
        // `Mailbox`, which is all atomics.
        unsafe { &*mapping::pointer(self.memory.addresses().start).cast() }
    }

    /// Says whether it has filled `out`.
    fn post(&self, range: &RemoteRange, start: u64, out: &mut [u8], since: Instant) -> bool {
        let mailbox = self.mailbox();
        let Some(mut posted) = mailbox.post(range.name(), start, out) else { return false };
        let patience = self.ledger.patience();
        loop {
            std::thread::yield_now();
            let is_late = !mailbox.is_watched() || since.elapsed() > patience;
            if let Some(is_hit) = posted.poll().or(is_late.then_some(false)) {
                return is_hit;
            }
        }
    }

    fn read(&self, range: &RemoteRange, start: u64, out: &mut [u8]) -> Result<Instant> {
        let (link, mut started) = (&range.txn.link, Instant::now());
        let is_run = LAST_READ_ENDED.get().is_some_and(|ended| started - ended < RUN_GAP);
        if self.populated.is_completed()
            && self.ledger.is_in_credit()
            && self.mailbox().is_watched()
        {
            let (is_hit, ended) = (self.post(range, start, out, started), Instant::now());
            self.ledger.note_post(ended - started, is_hit);
            link.count_stall(ended - started);
            if is_hit {
                return Ok(ended);
            }
            started = ended;
        }
        let knocks = is_run && self.ledger.is_in_credit();
        if knocks {
            crate::deferring_signals(|| {
                self.populated.call_once(|| mapping::populate(self.memory.addresses()))
            });
        }
        let packed = start..start + out.len() as u64;
        let (_, answer) = link.ask(Call::Read { range: range.name(), packed, knocks });
        let (reply, ended) = (link.wait(&answer, WaitLimit::interruptible(None))??, Instant::now());
        link.count_stall(ended - started);
        let (bytes, was_in_memory) = unpack!(reply,
            Reply::Read { bytes, was_in_memory } if bytes.len() == out.len() => (bytes, was_in_memory))?;
        if was_in_memory {
            self.ledger.note_call(ended - started);
        }
        out.copy_from_slice(&bytes);
        Ok(ended)
    }
}

/// Fills `out` from the packed offset `start` on, of a read-only range.
pub(crate) fn read(range: &RemoteRange, start: u64, out: &mut [u8]) -> Result<()> {
    let is_small = (1..=MAX_READ_BYTES).contains(&out.len())
        && range.grid.locate(start).0 == range.grid.locate(start + out.len() as u64 - 1).0;
    match range.txn.link.mailbox.as_ref().filter(|_| is_small) {
        Some(end) => end.read(range, start, out).map(|ended| LAST_READ_ENDED.set(Some(ended))),
        None => copy::read(range, start, out),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long 10,000 reads take, as a multiple of the time of as many calls of 50 µs.
    fn time_with_posts_of(post_us: u64, is_hit: bool) -> f64 {
        let (ledger, mut total) = (Ledger::default(), Duration::ZERO);
        let [call, post] = [50, post_us].map(Duration::from_micros);
        ledger.note_call(call);
        for _ in 0..10_000 {
            let posts = ledger.is_in_credit();
            if posts {
                ledger.note_post(post, is_hit);
                total += post;
            }
            if !(posts && is_hit) {
                ledger.note_call(call);
                total += call;
            }
        }
        total.div_duration_f64(10_000 * call)
    }

    #[test]
    fn the_mailbox_is_used_while_it_gains_and_costs_little_when_it_loses() {
        assert!(time_with_posts_of(2, true) < 0.05);
        assert!(time_with_posts_of(3000, true) < 1.04);
        assert!(time_with_posts_of(200, false) < 1.04);
    }
}
