//! The kind of pool and of load that a seed gets. Seeds differ in kind, not only in timing, because
//! a bug that needs an unusual mix is seldom met by an average one.

use std::ops::Range;

use saltpan_engine::LayoutPolicy;
use saltpan_proto::VOTERS;
use saltpan_runtime::fake::SeededRng;

/// As many as the largest pool that a seed draws.
const MOST_COMPETING: usize = 9;
/// In a larger pool each node rests longer between its pulses, so that all make as many as these would.
const MOST_PULSING: usize = 128;
/// Seeds below this keep the faults that they had when some of them found bugs.
pub const FIRST_CLONE_SEED: u64 = 500_000;
/// Likewise, seeds below this lose no files.
pub const FIRST_FILE_FAULT_SEED: u64 = 1_000_000;
/// Likewise, seeds below this have no flash that hangs.
pub const FIRST_HUNG_FLASH_SEED: u64 = 19_000_000;
/// Likewise, seeds below this keep their programs.
pub const FIRST_BATCH_SEED: u64 = 2_000_000;
/// Seeds below this keep their stripes, for the same reason.
pub const FIRST_LOCAL_LAYOUT_SEED: u64 = 3_000_000;
/// Seeds below this keep their failure domains.
pub const FIRST_DOMAIN_SEED: u64 = 20_000_000;
/// Commits carry revisions on seeds from this one to twice as much. The others keep their programs.
pub const FIRST_REVISION_SEED: u64 = 9_000_000;
/// Seeds below this have no disk from before the pool grew, and no rebuild.
pub const FIRST_HISTORY_SEED: u64 = 30_000_000;
/// Seeds below this have no voter that is declared lost after a power cut.
pub const FIRST_RESUME_SEED: u64 = 50_000_000;
/// The million seeds from this one end with a forced recovery that lacks a confirmed commit.
pub const FIRST_LOST_COMMIT_SEED: u64 = 52_000_000;
/// A million seeds from this one on have holds and staggered boots.
pub const FIRST_REBOOT_SEED: u64 = 4_000_000;
/// A million seeds from this one have nodes that are slow, stutter or cannot be dialled.
pub const FIRST_SLOW_NODE_SEED: u64 = 70_000_000;
/// A million seeds from this one have many ranks on each node, whose commits share extents.
pub const FIRST_RANK_SEED: u64 = 6_000_000;
/// On those of them from this one on, the ranks also write two arrays, write in batches, and change shape.
pub const FIRST_STEP_SEED: u64 = 6_500_000;
/// And from this one on they also read neighbouring boxes together, while others write them.
pub const FIRST_HALO_SEED: u64 = 6_900_000;
/// And from this one on a guest's ranks lose their right to read, and begins' leases and pins are checked.
pub const FIRST_REVOCATION_SEED: u64 = 6_990_000;
/// A million seeds from this one have pools with just enough failure domains for wide stripes.
pub const FIRST_WIDE_SEED: u64 = 8_000_000;
/// Some programs outlive their nodes' processes on the million seeds from this one, and from twenty times
/// as much on. The others keep their programs.
pub const FIRST_SURVIVOR_SEED: u64 = 5_000_000;
/// A million seeds from this one have nodes that only keep the directory.
pub const FIRST_DIRECTORY_ONLY_SEED: u64 = 10_000_000;
/// A million seeds from this one have drives that die under running nodes.
pub const FIRST_DEAD_DRIVE_SEED: u64 = 11_000_000;
/// A million seeds from this one also have a job that saves only some of its steps.
pub const FIRST_UNSAVED_SEED: u64 = 12_000_000;
/// A million seeds from this one have programs that clone arrays. On every third, ranks write mosaics too.
pub const FIRST_SHARING_SEED: u64 = 13_000_000;
/// A million seeds from this one send their arrays to an archive, and have one that rests on failing files.
pub const FIRST_ARCHIVE_SEED: u64 = 14_000_000;
/// A million seeds from this one have nodes that only run programs, and fail besides those that the pool tolerates.
pub const FIRST_PROGRAMS_ONLY_SEED: u64 = 16_000_000;
/// A million seeds from this one draw their nodes' roles and racks, and have all that the pool holds checked.
pub const FIRST_ROLE_SEED: u64 = 17_000_000;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub nodes: usize,
    /// So many of them, the last, hold no shards and run no programs.
    pub directory_only: usize,
    /// These nodes hold no shards and have no vote.
    pub programs_only: Range<usize>,
    /// This one asks to be like them from its first restart on, and is so once it has been drained.
    pub convert: Option<usize>,
    /// At the start.
    pub domains: usize,
    pub layout: LayoutPolicy,
    pub data_shards: u8,
    pub wide_stripes: bool,
    /// Far below a real node's, so that small arrays make many extents, copied and coded.
    pub shard_bytes: u64,
    pub least_coded_bytes: u64,
    pub network_delay_ms: Range<u64>,
    pub disk_latency_ms: Range<u64>,
    pub programs_per_node: usize,
    /// Between one transaction of a program and its next.
    pub rest_ms: Range<u64>,
    /// Whether large records make the voters write images of the directory, and trim their logs.
    pub bloats_log: bool,
    /// Whether it has named snapshots, all disks full at once, and commits hidden from a majority.
    pub has_rarities: bool,
    /// Whether those snapshots are of so many arrays that each takes several log entries.
    pub has_large_snapshots: bool,
    /// Whether nodes are started twice, from copies of their disks.
    pub has_clones: bool,
    /// Whether its faults are mostly files lost under running nodes, and reads that fail for a while.
    pub has_file_faults: bool,
    /// Whether many of its faults are flash that hangs, also while other voters restart.
    pub has_hung_flash: bool,
    /// Whether many of its faults are drives that fail every call, also in the only node of a third domain.
    pub has_dead_drives: bool,
    /// Whether some transactions are parts of batches, and all but tiny ones are staged.
    pub has_batches: bool,
    /// Whether every node also rewrites a slab of its own, all at the same moments.
    pub has_sweeps: bool,
    /// Whether several ranks write each node's part of a sweep, as tiles.
    pub has_ranks: bool,
    /// Whether their steps are of many kinds, and their tiles are joined into mosaics in between.
    pub has_steps: bool,
    /// Whether they also begin to read together.
    pub has_halos: bool,
    /// Whether arrays are closed to a guest who reads them.
    pub has_revocations: bool,
    /// Whether nodes move between failure domains, and whole domains lose their shards.
    pub changes_domains: bool,
    /// Whether some commits carry a revision.
    pub has_revisions: bool,
    /// Whether disks go back to before the pool grew, and the directory is rebuilt.
    pub has_histories: bool,
    /// Whether the directory is resumed without nodes that return late from a power cut.
    pub has_resumes: bool,
    /// Whether the run ends with a forced recovery from disks that lack a confirmed commit.
    pub loses_a_commit: bool,
    /// Whether roles and racks are drawn, and nodes are often lost for good.
    pub has_random_roles: bool,
    pub has_reboots: bool,
    /// Whether most of its faults leave a node running, but slow or not to be dialled.
    pub has_slow_nodes: bool,
    /// Whether some programs outlive their node's process, and return to the next.
    pub has_survivors: bool,
    /// Whether a job saves only some of its steps, beside a reader and a writer of its array.
    pub has_unsaved_steps: bool,
    /// Whether programs clone arrays, and write their clones.
    pub clones_arrays: bool,
    /// Whether arrays are archived while they are written, and one rests on files that change.
    pub has_archives: bool,
    pub episodes: usize,
    /// Whether it ends by destroying more than the pool can survive.
    pub ends_in_ruin: bool,
}

impl Scenario {
    pub fn draw(seed: u64, rng: &SeededRng) -> Self {
        let nodes =
            if rng.percent(8) { 1 + rng.index(4) } else { [5, 5, 6, 7, 7, 8, 8, 9][rng.index(8)] };
        let shard_bytes = [8, 16, 32, 96][rng.index(4)] << 10;
        let has_unsaved_steps = seed / 1_000_000 == FIRST_UNSAVED_SEED / 1_000_000;
        let clones_arrays = seed / 1_000_000 == FIRST_SHARING_SEED / 1_000_000;
        let clones_mosaics = clones_arrays && seed.is_multiple_of(3);
        let drawn = Self {
            nodes,
            directory_only: 0,
            programs_only: 0..0,
            convert: None,
            domains: if nodes > 6 && rng.percent(25) { 6 } else { nodes },
            layout: LayoutPolicy::Striped,
            data_shards: [1, 2, 3, 6, 6][rng.index(5)],
            wide_stripes: false,
            shard_bytes,
            least_coded_bytes: shard_bytes / 2,
            network_delay_ms: 0..[2, 3, 12][rng.index(3)],
            disk_latency_ms: 0..[2, 3, 20][rng.index(3)],
            programs_per_node: 1 + rng.index(2),
            rest_ms: 0..[600, 2000, 6000][rng.index(3)],
            // Taken from the seed, not drawn, so that seeds which once failed keep their other draws.
            bloats_log: seed % 5 == 2,
            has_rarities: seed % 10 == 1,
            has_large_snapshots: false,
            has_clones: seed >= FIRST_CLONE_SEED && seed.is_multiple_of(10),
            has_file_faults: seed >= FIRST_FILE_FAULT_SEED && seed.is_multiple_of(2),
            has_hung_flash: seed >= FIRST_HUNG_FLASH_SEED && seed % 4 == 3,
            has_dead_drives: seed / 1_000_000 == FIRST_DEAD_DRIVE_SEED / 1_000_000,
            has_batches: seed >= FIRST_BATCH_SEED,
            has_sweeps: false,
            has_ranks: seed / 1_000_000 == FIRST_RANK_SEED / 1_000_000 || clones_mosaics,
            has_steps: (FIRST_STEP_SEED..FIRST_RANK_SEED + 1_000_000).contains(&seed)
                || clones_mosaics,
            has_halos: (FIRST_HALO_SEED..FIRST_RANK_SEED + 1_000_000).contains(&seed),
            has_revocations: (FIRST_REVOCATION_SEED..FIRST_RANK_SEED + 1_000_000).contains(&seed),
            changes_domains: seed >= FIRST_DOMAIN_SEED && seed.is_multiple_of(3) && nodes >= 5,
            has_revisions: (FIRST_REVISION_SEED..2 * FIRST_REVISION_SEED).contains(&seed),
            has_histories: seed >= FIRST_HISTORY_SEED && nodes >= 5,
            has_reboots: seed / 1_000_000 == FIRST_REBOOT_SEED / 1_000_000,
            has_random_roles: seed / 1_000_000 == FIRST_ROLE_SEED / 1_000_000,
            has_resumes: seed >= FIRST_RESUME_SEED,
            loses_a_commit: seed / 1_000_000 == FIRST_LOST_COMMIT_SEED / 1_000_000
                && nodes >= VOTERS,
            has_slow_nodes: seed / 1_000_000 == FIRST_SLOW_NODE_SEED / 1_000_000,
            has_survivors: (FIRST_SURVIVOR_SEED..FIRST_SURVIVOR_SEED + 1_000_000).contains(&seed)
                || seed >= 20 * FIRST_SURVIVOR_SEED,
            has_unsaved_steps,
            clones_arrays,
            has_archives: seed / 1_000_000 == FIRST_ARCHIVE_SEED / 1_000_000,
            episodes: 2 + rng.index(3),
            ends_in_ruin: rng.percent(10) && !has_unsaved_steps,
        };
        if seed < FIRST_LOCAL_LAYOUT_SEED {
            drawn
        } else if drawn.has_random_roles {
            drawn.with_local_layout(rng).with_random_roles(rng)
        } else if drawn.has_archives {
            drawn.with_local_layout(rng).with_archives(rng)
        } else if seed / 1_000_000 == FIRST_DIRECTORY_ONLY_SEED / 1_000_000 {
            drawn.with_local_layout(rng).with_directory_only([1, 3, 5, 5, 6, 7][rng.index(6)])
        } else if seed / 1_000_000 == FIRST_PROGRAMS_ONLY_SEED / 1_000_000 {
            drawn.with_local_layout(rng).with_programs_only(rng)
        } else if seed / 1_000_000 == FIRST_WIDE_SEED / 1_000_000 {
            drawn.with_local_layout(rng).with_wide_stripes(rng)
        } else {
            drawn.with_local_layout(rng)
        }
    }

    /// A swap meets tiles, overlays and mosaics, and the directory's rebuilds and resumes.
    fn with_archives(self, rng: &SeededRng) -> Self {
        let kind = rng.index(6);
        Self {
            has_sweeps: kind != 0,
            has_ranks: matches!(kind, 1 | 2),
            has_steps: kind == 2,
            has_histories: matches!(kind, 3 | 4) && self.nodes >= 5,
            has_resumes: kind == 4,
            clones_arrays: kind == 5,
            ..self
        }
    }

    fn with_directory_only(self, directory_only: usize) -> Self {
        let nodes = self.nodes.max(VOTERS) + directory_only;
        Self {
            nodes,
            domains: nodes,
            directory_only,
            has_large_snapshots: self.has_rarities,
            ..self
        }
    }

    /// One in four is a plain pool of five, which has no node besides the voters to remember a commit.
    fn with_random_roles(self, rng: &SeededRng) -> Self {
        let base = Self { has_batches: true, has_clones: false, ends_in_ruin: false, ..self };
        if rng.percent(25) {
            return Self { nodes: VOTERS, domains: VOTERS, loses_a_commit: true, ..base };
        }
        let (directory_only, programs_only) = ([0, 2, 5, 5, 6][rng.index(5)], 1..1 + rng.index(2));
        let nodes = 7 + rng.index(3) + directory_only + programs_only.len();
        let domains = [nodes, nodes, 6, 2][rng.index(4)];
        Self { nodes, domains, directory_only, programs_only, ..base }
    }

    /// They come first but for the founder, since the first nodes run the sweeps.
    fn with_programs_only(self, rng: &SeededRng) -> Self {
        let programs_only = 1..2 + rng.index(3);
        let convert = rng.percent(40).then_some(programs_only.end);
        let nodes = self.nodes.max(VOTERS) + programs_only.len() + usize::from(convert.is_some());
        let kind = rng.index(5);
        Self {
            nodes,
            domains: nodes,
            programs_only,
            convert,
            has_survivors: kind == 0,
            has_reboots: kind == 1,
            has_unsaved_steps: kind == 2,
            has_ranks: kind == 3,
            ends_in_ruin: self.ends_in_ruin && kind != 2,
            ..self
        }
    }

    /// A node's slab then makes several full extents in each sweep.
    fn with_local_layout(self, rng: &SeededRng) -> Self {
        let shard_bytes = [4, 4, 8][rng.index(3)] << 10;
        Self {
            layout: [LayoutPolicy::Local, LayoutPolicy::Auto, LayoutPolicy::Auto][rng.index(3)],
            data_shards: [2, 3, 6, 6][rng.index(4)],
            shard_bytes,
            least_coded_bytes: shard_bytes / 2,
            has_sweeps: true,
            has_batches: rng.percent(40),
            ..self
        }
    }

    fn with_wide_stripes(self, rng: &SeededRng) -> Self {
        let kind = rng.index(4);
        Self {
            data_shards: 6,
            wide_stripes: true,
            least_coded_bytes: 1 << 10,
            changes_domains: kind == 1,
            has_reboots: kind == 2,
            has_slow_nodes: kind == 3,
            ..self.grown_to([15, 15, 16, 16, 17, 18][rng.index(6)])
        }
    }

    /// The same kind of pool with this many nodes. Some faults need five, as in [`Self::draw`].
    pub fn grown_to(self, nodes: usize) -> Self {
        Self {
            nodes,
            domains: nodes,
            directory_only: self.directory_only.min(nodes.saturating_sub(VOTERS)),
            changes_domains: self.changes_domains && nodes >= 5,
            has_histories: self.has_histories && nodes >= 5,
            ..self
        }
    }

    /// Whether a node runs the programs that compete for locks. Their arrays are tiny, so more of
    /// them would only make a queue that outlasts the run.
    pub fn competes(&self, node: usize) -> bool {
        node.is_multiple_of(self.nodes.div_ceil(MOST_COMPETING))
    }

    /// How many nodes, the first, run programs. They hold shards too, but for `programs_only`.
    pub fn storing(&self) -> usize {
        self.nodes - self.directory_only
    }

    /// Whether five holders and five nodes that may vote are left, after any two are lost for good.
    pub fn has_two_to_spare(&self) -> bool {
        let keep_nothing = self.programs_only.len() + usize::from(self.convert.is_some());
        self.storing() >= VOTERS + 2 + keep_nothing
    }

    /// Whether a node that has no vote may record a commit.
    pub fn has_witness(&self) -> bool {
        self.nodes - self.programs_only.len() - usize::from(self.convert.is_some()) > VOTERS
    }

    /// How many times as long as in a small pool a node rests after a pulse that has committed.
    pub fn pulse_spacing(&self) -> u32 {
        self.nodes.div_ceil(MOST_PULSING) as u32
    }

    pub fn voters(&self) -> usize {
        self.nodes.min(5)
    }

    /// How many nodes may be lost at once.
    pub fn tolerated_losses(&self) -> usize {
        (self.voters() - 1) / 2
    }
}

pub(crate) const COLD: &str = "cold";

pub(crate) const FLAKY: &str = "flaky";

pub(crate) const ARCHIVES: [&str; 2] = [COLD, FLAKY];
