//! What can befall one node. Each fault ends by itself.

use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::NodeState;
use saltpan_runtime::fake::{Conditions, DiskImage, SeededRng};
use tokio::time::sleep;

use crate::cluster::{Cluster, SCRUB_REST, address, operator};
use crate::history::Excuse;
use crate::{Promise, Violation, health};

const LOCKS_FREED_WITHIN: Duration = Duration::from_secs(10);
const LOST_FILES_REPORTED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Stop(Loss),
    /// Killed and restarted, again and again.
    Flap,
    Pause,
    Drain,
    Isolate,
    /// It is heard, but hears nothing.
    Deafen,
    /// It hears, but is not heard.
    Mute,
    LoseAndDelayPackets,
    /// Bits of its shards flip while it runs.
    Rot,
    FillDisk,
    FailSyncs,
    /// Its reads and its syncs all fail.
    DeadDrive,
    SlowDisk,
    /// No call to its disk ends.
    HangDisk,
    JumpClock,
    /// Some or all of its files are deleted, replaced, truncated or overwritten while it runs.
    LoseFiles,
    /// Its reads fail or are garbled for a while, and it may restart meanwhile.
    BadReads,
    /// All its traffic shares a narrow link.
    SlowLink,
    /// It runs only for moments, too often to count as frozen.
    Stutter,
    /// It can call others, but they cannot call it.
    BlockDialling,
}

/// What happens to a stopped node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Nothing,
    Power,
    Wipe,
    RollBack,
    /// Flipped bits and a short file, anywhere.
    Damage,
}

impl Loss {
    pub const LASTING: [Self; 3] = [Self::Wipe, Self::RollBack, Self::Damage];

    pub fn inflict(self, cluster: &Cluster, node: usize, backups: &[DiskImage], rng: &SeededRng) {
        let disk = &cluster.disks[node];
        match self {
            Self::Nothing => {}
            Self::Power => disk.cut_power(),
            Self::Wipe => disk.wipe(),
            Self::RollBack => {
                disk.roll_back(rng.pick(backups).expect("every episode starts with a backup"))
            }
            Self::Damage => {
                cluster.unscrubbed.lock().insert(node);
                (0..=rng.index(20)).for_each(|_| drop(disk.flip_bit(|_| true)));
                if let Some((file, size)) = rng.pick(&disk.files()).filter(|_| rng.percent(50)) {
                    disk.truncate(file, rng.within(0..*size));
                }
            }
        }
    }
}

impl Fault {
    pub const ALL: [Self; 20] = [
        Self::Stop(Loss::Nothing),
        Self::Stop(Loss::Power),
        Self::Stop(Loss::Wipe),
        Self::Stop(Loss::Wipe),
        Self::Stop(Loss::RollBack),
        Self::Stop(Loss::RollBack),
        Self::Stop(Loss::Damage),
        Self::Flap,
        Self::Pause,
        Self::Pause,
        Self::Drain,
        Self::Isolate,
        Self::Deafen,
        Self::Mute,
        Self::LoseAndDelayPackets,
        Self::Rot,
        Self::FillDisk,
        Self::FailSyncs,
        Self::SlowDisk,
        Self::JumpClock,
    ];

    pub const OF_FILES: [Self; 5] =
        [Self::LoseFiles, Self::LoseFiles, Self::BadReads, Self::BadReads, Self::SlowDisk];

    pub const OF_SLOWNESS: [Self; 5] = [
        Self::SlowLink,
        Self::Stutter,
        Self::SlowDisk,
        Self::LoseAndDelayPackets,
        Self::BlockDialling,
    ];
}

pub fn draw_bad_conditions(rng: &SeededRng) -> Conditions {
    Conditions {
        delay_ms: 0..[5, 50, 400][rng.index(3)],
        stall_percent: [0, 2, 10][rng.index(3)],
        break_percent: [1, 5, 25][rng.index(3)],
    }
}

/// One fault on one node.
#[derive(Clone, Copy)]
pub struct Strike<'a> {
    pub cluster: &'a Arc<Cluster>,
    pub rng: &'a SeededRng,
    pub node: usize,
    pub backups: &'a [DiskImage],
    pub length: Duration,
}

impl Strike<'_> {
    pub async fn inflict(&self, fault: Fault) -> Result<(), Violation> {
        let Self { cluster, rng, node, .. } = *self;
        let (disk, host) =
            (&cluster.disks[node], cluster.host(node).expect("only running nodes are struck"));
        match fault {
            Fault::Stop(loss) => self.stop(loss).await?,
            Fault::Flap => self.flap().await,
            Fault::Pause => {
                cluster.excuse(Excuse::Frozen(node));
                host.pause();
                self.see_locks_freed().await?;
                host.resume();
                cluster.withdraw(|excuse| excuse == Excuse::Frozen(node));
            }
            Fault::Drain => self.drain().await?,
            Fault::Isolate => self.during(|on| self.set_cuts(on, true, true)).await,
            Fault::Deafen => self.during(|on| self.set_cuts(on, true, false)).await,
            Fault::Mute => self.during(|on| self.set_cuts(on, false, true)).await,
            Fault::LoseAndDelayPackets => {
                self.during(|on| {
                    cluster
                        .network
                        .set_conditions_at(&address(node), on.then(|| draw_bad_conditions(rng)))
                })
                .await;
            }
            Fault::Rot => self.rot().await,
            Fault::FillDisk => self.during(|on| disk.set_full(on)).await,
            Fault::FailSyncs => self.during(|on| disk.set_failing_syncs(on)).await,
            Fault::DeadDrive => {
                self.during(|on| {
                    disk.set_failing_syncs(on);
                    disk.set_bad_reads(100 * u64::from(on), 0);
                })
                .await;
            }
            Fault::SlowDisk => {
                let (slow, usual) =
                    (0..[300, 3000, 20_000][rng.index(3)], &cluster.scenario.disk_latency_ms);
                self.during(|on| {
                    disk.set_latency_ms(if on { slow.clone() } else { usual.clone() })
                })
                .await;
                // Calls that are under way keep their latency.
                sleep(Duration::from_millis(slow.end)).await;
            }
            Fault::SlowLink => {
                let bytes_per_s = [30_000, 125_000, 1_250_000][rng.index(3)];
                let link = |on: bool| on.then_some(bytes_per_s);
                self.during(|on| cluster.network.set_narrow_link(&address(node), link(on))).await;
            }
            Fault::Stutter => {
                let (stopped, until) = (rng.millis(90..700), cluster.world.now() + self.length);
                cluster.excuse(Excuse::Frozen(node));
                while cluster.world.now() < until {
                    host.stutter(stopped, Duration::from_millis(10)).await;
                }
                cluster.withdraw(|excuse| excuse == Excuse::Frozen(node));
            }
            Fault::BlockDialling => {
                self.during(|on| cluster.network.set_undiallable(&address(node), on)).await;
            }
            Fault::HangDisk => self.during(|on| disk.set_hung(on)).await,
            Fault::LoseFiles => self.lose_files().await,
            Fault::BadReads => self.corrupt_reads().await,
            Fault::JumpClock => host.jump_clock(rng.millis(0..[10_000, 3_600_000][rng.index(2)])),
        }
        Ok(())
    }

    async fn flap(&self) {
        let Self { cluster, rng, node, length, .. } = *self;
        for _ in 0..4 {
            cluster.kill(node);
            [Loss::Nothing, Loss::Power][rng.index(2)].inflict(cluster, node, &[], rng);
            cluster.start(node);
            sleep(rng.millis(0..length.as_millis() as u64 / 3)).await;
        }
    }

    async fn rot(&self) {
        let Self { cluster, rng, node, .. } = *self;
        for _ in 0..=rng.index(60) {
            cluster.disks[node].flip_bit(|file| file.ends_with(".slab"));
        }
        // Until a scrub has found it, the pool cannot know that it is under-protected.
        let shards = cluster.running().iter().map(|node| node.store.keys().len()).max();
        let pass_ms = shards.unwrap_or(0) as u64 * 2 * cluster.scenario.disk_latency_ms.end;
        sleep(SCRUB_REST + Duration::from_millis(2 * pass_ms)).await;
    }

    async fn lose_files(&self) {
        let Self { cluster, rng, node, .. } = *self;
        let (disk, how) = (&cluster.disks[node], rng.index(4));
        let older = rng.pick(self.backups).expect("every episode starts with a backup");
        let share_percent = [30, 100, 100][rng.index(3)];
        for (file, size) in disk.files().iter().filter(|_| rng.percent(share_percent)) {
            match how {
                0 => disk.delete(file),
                1 => disk.replace(file, older),
                2 => disk.truncate(file, rng.within(0..*size)),
                _ => disk.overwrite(file, older),
            }
        }
        // From then on, status is taken at its word.
        sleep(LOST_FILES_REPORTED_WITHIN).await;
    }

    async fn corrupt_reads(&self) {
        let Self { cluster, rng, node, .. } = *self;
        let (failing, garbled) = [(100, 0), (50, 0), (0, 100), (30, 30)][rng.index(4)];
        cluster.disks[node].set_bad_reads(failing, garbled);
        if rng.percent(40) {
            cluster.kill(node);
            cluster.start(node);
        }
        sleep(self.length).await;
        cluster.disks[node].set_bad_reads(0, 0);
    }

    async fn during(&self, set: impl Fn(bool)) {
        set(true);
        sleep(self.length).await;
        set(false);
    }

    fn set_cuts(&self, is_cut: bool, inward: bool, outward: bool) {
        let own = address(self.node);
        for other in self.cluster.numbers().map(address) {
            if inward {
                self.cluster.network.set_cut(&other, &own, is_cut);
            }
            if outward {
                self.cluster.network.set_cut(&own, &other, is_cut);
            }
        }
    }

    async fn stop(&self, loss: Loss) -> Result<(), Violation> {
        // A dead process refuses connections. A dead machine says nothing at all.
        let is_silent = loss == Loss::Power || (loss != Loss::Nothing && self.rng.percent(40));
        self.set_cuts(is_silent, is_silent, is_silent);
        self.cluster.kill(self.node);
        loss.inflict(self.cluster, self.node, self.backups, self.rng);
        self.see_locks_freed().await?;
        self.set_cuts(false, is_silent, is_silent);
        self.cluster.start(self.node);
        Ok(())
    }

    /// Waits out the fault. If that is long enough, the node's locks must be gone before its end.
    async fn see_locks_freed(&self) -> Result<(), Violation> {
        let Some(rest) = self.length.checked_sub(LOCKS_FREED_WITHIN) else {
            sleep(self.length).await;
            return Ok(());
        };
        let struck = self.cluster.world.now();
        sleep(LOCKS_FREED_WITHIN).await;
        if let Ok((directory, _)) = health::status(self.cluster, self.rng).await
            && let Some(lock) =
                directory.locks.iter().find(|lock| lock.txn.node.0 as usize == self.node)
        {
            return Promise::Bounded
                .broken(format!("{lock:?} is held 10 s after its node stopped at {struck:.3?}"));
        }
        sleep(rest).await;
        Ok(())
    }

    /// Drains the node and gives it a new disk, or thinks better of it half way.
    async fn drain(&self) -> Result<(), Violation> {
        let (Self { cluster, rng, node, .. }, id) = (*self, NodeId(self.node as u32));
        let asked =
            cluster.on_any(rng, async move |node| node.engine.drain(&operator(), id).await).await;
        if asked != Some(Ok(())) || rng.percent(25) {
            sleep(rng.millis(0..1000)).await;
            return Ok(());
        }
        let is_drained = async || {
            let (directory, status) = health::status(cluster, rng).await?;
            match status.nodes[node].state {
                NodeState::Drained => Ok(()),
                state => {
                    Err(format!("node {id} is {state:?}, not drained; {:?}", directory.held_bytes))
                }
            }
        };
        health::eventually(Promise::Progress, is_drained).await?;
        cluster.history().count("drains finished", 1);
        self.stop(Loss::Wipe).await
    }
}
