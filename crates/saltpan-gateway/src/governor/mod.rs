//! The memory governor keeps the node and its programs within the one budget,
//! by giving the cache only what is left.
//!
//! It has a thread of its own: a program that allocates must not have to wait for a turn on a busy
//! runtime before the cache gets out of its way.

mod cgroup;
mod claims;
mod gauge;
mod heap_watch;
mod job_limits;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use saltpan_engine::Engine;
use saltpan_memory::{CacheSizer, Usage};
use saltpan_proto::BLOCK_BYTES;
use saltpan_runtime::{Buffer, Counter, Host};

pub(crate) use self::cgroup::contains_process;
use self::claims::Claims;
pub(crate) use self::claims::Request as ClaimRequest;
use self::gauge::Gauge;
use self::heap_watch::HeapWatch;
use crate::block_cache::BlockCache;
use crate::config::GatewayConfig;
use crate::programs::Programs;

/// Blocks freed between two measurements: this many, or this fraction of the cache.
const SHRINK_STEP_BLOCKS: u64 = 8;
const SHRINK_STEP_SHARE: u64 = 512;
/// Transfer buffers that go unused for this long are freed. A large node can afford to wait, and has
/// more of them to fault in again.
const KEEP_BUFFERS_PER_GIB: Duration = Duration::from_secs(1);
const MAX_KEEP_BUFFERS: Duration = Duration::from_secs(30);

/// What unsaved steps leave of a small node's slots.
const STREAMING_BYTES: u64 = 64 << 20;

/// How often to look whether the cache has made way for a claim, or for other growth.
const CLAIM_PAUSE: Duration = Duration::from_millis(1);
/// How often to look what room their jobs leave the programs that have views.
const JOBS_PAUSE: Duration = Duration::from_millis(100);

/// Stops the thread when dropped.
pub(crate) struct Governor {
    /// Each user may have only a few in it. `None` just wakes the thread.
    claims: Arc<mpsc::Sender<Option<ClaimRequest>>>,
}

impl Governor {
    /// Sizes the cache and the allowances, and goes on doing so.
    pub fn start(
        config: &GatewayConfig,
        engine: Engine,
        blocks: Arc<BlockCache>,
        programs: Arc<Programs>,
    ) -> io::Result<Self> {
        let host = engine.host().clone();
        let mut gauge = Gauge::open(config)?;
        let usage = gauge.measure(host.now(), &blocks, &programs)?;
        let mut control = ControlLoop {
            sizer: CacheSizer::new(config.memory_bytes, host.now(), usage),
            // Where nothing enforces the budget, a program that is over it on its own gains
            // nothing from being starved of a cache as well.
            floor_bytes: if config.cgroup.is_some() { 0 } else { config.memory_bytes / 8 },
            memory_bytes: config.memory_bytes,
            most_node_bytes: config.memory_bytes / 4 * 3,
            keep_buffers_for: KEEP_BUFFERS_PER_GIB
                .mul_f64(config.memory_bytes as f64 / f64::from(1 << 30))
                .min(MAX_KEEP_BUFFERS),
            buffers_trimmed_at: host.now(),
            jobs_checked_at: host.now(),
            used: host.metrics().counter("memory_used_bytes"),
            peak: host.metrics().counter("memory_peak_bytes"),
            cached: host.metrics().counter("cache_bytes"),
            capacity: host.metrics().counter("cache_capacity_bytes"),
            claims: Claims::new(config.memory_bytes, gauge.is_enforced()),
            is_woken: Arc::default(),
            heap: config.owns_process.then(|| HeapWatch::new(&engine, config.memory_bytes)),
            gauge,
            engine,
            host,
            blocks,
            programs,
        };
        let mut pause = control.step(None)?;
        let (claims, requests) = mpsc::channel();
        let claims = Arc::new(claims);
        let (waker, is_woken) = (Arc::downgrade(&claims), control.is_woken.clone());
        control.programs.set_governor(move || {
            if !is_woken.swap(true, Ordering::SeqCst) {
                waker.upgrade().inspect(|it| drop(it.send(None)));
            }
        });
        if config.owns_process {
            let programs = Arc::downgrade(&control.programs);
            Buffer::gate_growth(move |bytes| {
                programs.upgrade().inspect(|it| {
                    it.buffers_headroom.wait_for(it.ask_to_grow(&it.buffers_headroom, bytes))
                });
            });
        }
        std::thread::Builder::new().name("memory-governor".into()).spawn(move || {
            // Only a privileged node may; others rely on the slack.
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
            while let request @ (Ok(_) | Err(RecvTimeoutError::Timeout)) =
                requests.recv_timeout(pause)
            {
                pause = control.step(request.ok().flatten()).unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot measure memory; the cache keeps its size");
                    control.grant_everything();
                    Duration::from_secs(1)
                });
            }
        })?;
        Ok(Self { claims })
    }

    /// Has a claim decided.
    pub fn claim(&self, request: ClaimRequest) {
        let _ = self.claims.send(Some(request));
    }
}

/// The most that unsaved steps may keep in memory, given the room for the cache and the programs' slots
/// together, and the cache's part of that. The rest lets their programs stream.
fn unsaved_limit(slot_bytes: u64, cache_bytes: u64) -> u64 {
    slot_bytes.saturating_sub(STREAMING_BYTES.max(slot_bytes / 8)).min(cache_bytes)
}

struct ControlLoop {
    engine: Engine,
    host: Host,
    gauge: Gauge,
    /// Absent where the process has other nodes, or programs.
    heap: Option<HeapWatch>,
    sizer: CacheSizer,
    claims: Claims,
    /// A message that only wakes the thread is on its way.
    is_woken: Arc<AtomicBool>,
    memory_bytes: u64,
    floor_bytes: u64,
    /// The floor gives way so that the node itself, with its cache, stays under this.
    most_node_bytes: u64,
    keep_buffers_for: Duration,
    buffers_trimmed_at: Duration,
    jobs_checked_at: Duration,
    blocks: Arc<BlockCache>,
    programs: Arc<Programs>,
    used: Counter,
    peak: Counter,
    cached: Counter,
    capacity: Counter,
}

impl Drop for ControlLoop {
    fn drop(&mut self) {
        self.grant_everything();
    }
}

impl ControlLoop {
    /// Nobody may wait for a measurement that will not come.
    fn grant_everything(&self) {
        self.programs.headroom.lift();
        self.programs.buffers_headroom.lift();
        self.programs.announce_grants();
    }

    /// Measures and adjusts once. Returns how long to wait before the next time.
    fn step(&mut self, request: Option<ClaimRequest>) -> io::Result<Duration> {
        let now = self.host.now();
        self.is_woken.store(false, Ordering::SeqCst);
        self.heap.iter().for_each(|heap| heap.step(&self.engine, &self.programs));
        let counted =
            [&self.programs.headroom, &self.programs.buffers_headroom].map(|it| (it, it.ask(0)));
        let usage = self.gauge.measure(now, &self.blocks, &self.programs)?;
        if let Some(request) = request {
            self.claims.handle_request(now, request, usage, &self.programs);
        }
        let claimed_bytes = self.claims.recent_unwritten_bytes(now, &self.programs);
        let used_bytes = usage.used_bytes + claimed_bytes;
        let waiting_bytes = usage.waiting_bytes + self.claims.waiting_bytes().min(claimed_bytes);
        self.sizer.handle_usage(now, Usage { used_bytes, waiting_bytes, ..usage });
        let overdue_bytes = self.blocks.overdue_bytes();
        let slot_bytes = self.sizer.slot_bytes().saturating_sub(overdue_bytes);
        let slot_bytes = slot_bytes.max(self.floor_bytes);
        // Unsaved blocks cannot be evicted, so programs must not count on their slots.
        self.programs.set_room(slot_bytes.saturating_sub(self.engine.unsaved_bytes()));
        // Passing blocks are read ahead compressed, and those that are cached take no more memory for it.
        let is_crowded = || self.blocks.policy(|cache, now| cache.is_oversubscribed(now));
        self.programs.set_crowded(!self.blocks.has_passing() && is_crowded());
        let left_bytes = self.most_node_bytes.saturating_sub(self.gauge.node_bytes);
        let cache_bytes = self.sizer.cache_bytes().saturating_sub(overdue_bytes);
        let capacity_bytes = cache_bytes.max(self.floor_bytes.min(left_bytes));
        // Small steps stay in memory however tight that is.
        let least_bytes = self.memory_bytes / 32;
        self.engine.limit_unsaved_bytes(unsaved_limit(slot_bytes, capacity_bytes).max(least_bytes));
        let step = SHRINK_STEP_BLOCKS.max(usage.cache_bytes / SHRINK_STEP_SHARE / BLOCK_BYTES);
        let more_to_free = self.blocks.resize(capacity_bytes, step as usize);
        let is_making_way = more_to_free || self.blocks.is_freeing();
        let claims_wait = self.claims.poll(now, !self.sizer.is_tight(), is_making_way);
        if self.gauge.is_enforced() {
            let free = self.sizer.grantable_bytes(capacity_bytes, !is_making_way);
            for ((headroom, ticket), bytes) in
                counted.into_iter().zip([free.to_programs, free.to_buffers])
            {
                headroom.set_free(ticket, bytes);
            }
            self.programs.announce_grants();
        }
        if self.sizer.is_tight() && (self.gauge.is_enforced() || left_bytes == 0) {
            Buffer::release_idle();
        } else if now >= self.buffers_trimmed_at + self.keep_buffers_for {
            Buffer::release_unused();
            self.buffers_trimmed_at = now;
        }
        let unchecked = self.programs.take_unchecked(now >= self.jobs_checked_at + JOBS_PAUSE);
        if !unchecked.is_empty() {
            let jobs = job_limits::measure(now, &self.programs, &unchecked, self.memory_bytes);
            job_limits::set_rooms(&jobs, &self.programs);
            self.jobs_checked_at = now;
        }

        self.used.set(usage.used_bytes);
        self.peak.set(self.peak.get().max(usage.used_bytes));
        self.cached.set(usage.cache_bytes);
        self.capacity.set(capacity_bytes);
        Ok(if more_to_free {
            Duration::ZERO
        } else if claims_wait || counted.iter().any(|&(it, ticket)| !it.is_granted(ticket)) {
            CLAIM_PAUSE
        } else {
            self.sizer.next_measurement().max(self.gauge.least_pause())
        })
    }
}
