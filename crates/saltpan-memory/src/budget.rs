//! The cache gets what the node and its programs leave of the one budget.

use std::time::Duration;

const MIB: u64 = 1 << 20;
/// How fast programs are assumed able to take memory. It sets how often to look.
const FASTEST_GROWTH_BYTES_PER_MS: u64 = 10 * MIB;
/// A larger node has more processors to fill its larger slack, and needs most of that slack while it frees
/// memory. So it looks at a full cache about as often as a small one does.
const SLACK_LASTS_MS: u64 = 4;
/// Memory use is counted at its recent peak, which decays with this half-life. A cache that grew
/// into every dip would only fault pages in to punch them out again.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(1);
/// On a small node the peak of what is asked for is a large part of the memory, and costs little to get back.
const ASKED_HALF_LIFE_PER_GIB: Duration = Duration::from_secs(1);
/// Growth is expected to go on for about this long, so the cache gets out of its way in advance.
const TREND_HALF_LIFE: Duration = Duration::from_millis(50);

/// One measurement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// All that the node and its programs use and the kernel cannot simply drop.
    pub used_bytes: u64,
    /// The cache's part of that.
    pub cache_bytes: u64,
    /// The part of that which programs hold against their allowances, outside the cache.
    pub workspace_bytes: u64,
    /// The part of that which was asked for before it was taken.
    pub granted_bytes: u64,
    /// What has been asked for, and is not in use yet.
    pub promised_bytes: u64,
    /// What programs have asked for and may not take yet, of all that is used or promised.
    pub waiting_bytes: u64,
    /// What connections may still take without asking, beyond all that is used or promised.
    pub standby_bytes: u64,
    /// Pages of files. The kernel can drop them, but programs crawl if their code is among them.
    pub file_bytes: u64,
}

/// Bytes that are free for more growth. Negative if so many must first be freed for what has been asked.
#[derive(Clone, Copy, Debug)]
pub struct Grantable {
    /// For their views and copy calls.
    pub to_programs: i64,
    /// For the node's transfers.
    pub to_buffers: i64,
}

/// Follows measurements, and says how large the cache may be.
#[derive(Clone, Debug)]
pub struct CacheSizer {
    memory_bytes: u64,
    usage: Usage,
    measured_at: Duration,
    /// The fading peak of everything but the cache.
    outside_cache_bytes: u64,
    /// The fading peak of everything but the cache and the workspaces.
    outside_slots_bytes: u64,
    /// The fading peak of what grows without asking, and by how much it has lately passed that.
    unasked_bytes: u64,
    trend_bytes: u64,
}

impl CacheSizer {
    /// A budget of `memory_bytes`, first measured at `now`.
    pub fn new(memory_bytes: u64, now: Duration, usage: Usage) -> Self {
        let mut budget = Self {
            memory_bytes,
            usage,
            measured_at: now,
            outside_cache_bytes: 0,
            outside_slots_bytes: 0,
            unasked_bytes: 0,
            trend_bytes: 0,
        };
        budget.handle_usage(now, usage);
        budget.trend_bytes = 0;
        budget
    }

    /// Takes in a measurement.
    pub fn handle_usage(&mut self, now: Duration, usage: Usage) {
        let elapsed = now.saturating_sub(self.measured_at);
        let outside_cache = usage.used_bytes.saturating_sub(usage.cache_bytes);
        let outside_slots = outside_cache.saturating_sub(usage.workspace_bytes);
        let follow = |peak: u64, level: u64| {
            level + fade(peak.saturating_sub(level), elapsed, PEAK_HALF_LIFE)
        };
        let unasked = outside_cache.saturating_sub(usage.granted_bytes);
        self.trend_bytes = fade(self.trend_bytes, elapsed, TREND_HALF_LIFE)
            + unasked.saturating_sub(self.unasked_bytes);
        self.unasked_bytes = follow(self.unasked_bytes, unasked);
        // Everybody asks for a little more than they will use. That much lives in the slack.
        let promised = self.owed_bytes(usage).saturating_sub(slack_bytes(self.memory_bytes) / 4);
        let level = self.unasked_bytes + (outside_cache - unasked) + promised;
        let half_life =
            ASKED_HALF_LIFE_PER_GIB.mul_f64(self.memory_bytes as f64 / f64::from(1 << 30));
        let above = self.outside_cache_bytes.saturating_sub(level);
        self.outside_cache_bytes = level + fade(above, elapsed, half_life.min(PEAK_HALF_LIFE));
        self.outside_slots_bytes = follow(self.outside_slots_bytes, outside_slots);
        (self.usage, self.measured_at) = (usage, now);
    }

    /// How large the cache may be, including the blocks that programs have mapped.
    pub fn cache_bytes(&self) -> u64 {
        self.spendable_bytes().saturating_sub(self.outside_cache_bytes + self.trend_bytes)
    }

    /// How much programs may hold in slots, of the cache and of their workspaces together.
    pub fn slot_bytes(&self) -> u64 {
        self.spendable_bytes().saturating_sub(self.outside_slots_bytes)
    }

    /// Whether use has eaten well into the slack, so that everything idle should be freed.
    pub fn is_tight(&self) -> bool {
        self.headroom_bytes() < slack_bytes(self.memory_bytes) / 2
    }

    /// How much more may be promised, if the cache may grow to `capacity_bytes`. Once it `has_made_way` as
    /// far as it can, waiting would not help.
    pub fn grantable_bytes(&self, capacity_bytes: u64, has_made_way: bool) -> Grantable {
        let Usage { used_bytes, cache_bytes, waiting_bytes, .. } = self.usage;
        let slack = slack_bytes(self.memory_bytes);
        let taken =
            used_bytes + self.owed_bytes(self.usage) + capacity_bytes.saturating_sub(cache_bytes);
        let free = (self.memory_bytes - slack / 2) as i64 - taken as i64;
        let (half, least) = (free.min(free / 2), slack as i64 / 8);
        let to_programs = if has_made_way { half.max(least) } else { half };
        // The node's threads block for their buffers, so those do not queue behind a program's gigabytes.
        let to_buffers = to_programs.max((free + waiting_bytes as i64).min(least));
        Grantable { to_programs, to_buffers }
    }

    /// How soon to measure again: before programs could use up the headroom, if there is a cache
    /// to take memory from.
    pub fn next_measurement(&self) -> Duration {
        let ms = if self.usage.cache_bytes < 4 * MIB {
            20
        } else {
            let of_large_node = slack_bytes(self.memory_bytes) / SLACK_LASTS_MS;
            self.headroom_bytes() / FASTEST_GROWTH_BYTES_PER_MS.max(of_large_node)
        };
        Duration::from_millis(ms.clamp(1, 100))
    }

    /// What must be kept free for growth that has been asked for, or that need not ask.
    fn owed_bytes(&self, usage: Usage) -> u64 {
        // The slack that is never granted has room for a few connections. The upper bound keeps
        // a crowd of idle ones from emptying the cache.
        let slack = slack_bytes(self.memory_bytes);
        usage.promised_bytes + usage.standby_bytes.saturating_sub(slack / 4).min(slack)
    }

    fn headroom_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(self.usage.used_bytes)
    }

    fn spendable_bytes(&self) -> u64 {
        // Pages of files live in the slack until it is needed, so only a large share counts.
        let files = self.usage.file_bytes.min(self.memory_bytes / 8);
        self.memory_bytes - slack_bytes(self.memory_bytes).max(files)
    }
}

/// Room for what programs take between a measurement and the cache's shrinking.
fn slack_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 8).min(24 * MIB + memory_bytes / 32)
}

/// What data must leave of some room to count as fitting: to stay wholly mapped, and not to be compressed.
pub(crate) fn margin_bytes(room_bytes: u64) -> u64 {
    (room_bytes / 8).min(128 * MIB + room_bytes / 64).min(2048 * MIB)
}

/// How much programs' heaps may grow under a cap, of which `held_bytes` cannot be taken back.
///
/// A heap cannot be spilled later. So some room is always kept for the spills that may follow, more
/// for the windows of open views, and more for a program with many `allocations`, which will
/// probably make many more.
pub fn heap_room_bytes(
    cap_bytes: u64,
    held_bytes: u64,
    window_bytes: u64,
    allocations: u64,
) -> u64 {
    let for_views =
        (cap_bytes / 16).min(1024 * MIB).saturating_add(window_bytes).min(cap_bytes / 4);
    let kept = for_views.saturating_add(allocations.saturating_mul(MIB));
    let kept = kept.min(cap_bytes / 8 * 3).min(4096 * MIB);
    (cap_bytes - slack_bytes(cap_bytes) - kept).saturating_sub(held_bytes)
}

fn fade(bytes: u64, elapsed: Duration, half_life: Duration) -> u64 {
    (bytes as f64 * 0.5f64.powf(elapsed.div_duration_f64(half_life))) as u64
}
