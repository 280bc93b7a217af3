//! What one node sends for its ranks in each phase, and what it must be told.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use rand::seq::SliceRandom;
use saltpan_consensus::Freshness;
use saltpan_proto::directory::{
    Answer, Applied, BeginQuery, Begun, Command, JointCommit, JointLock, JointWrite, LockOwner,
    Query, Requester,
};
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, CatalogChange, Declared, Extent, Grid, Holder, Index, Intent, Layout,
    Series, SeriesId, Source, Tile, TxnId, User, Version,
};

use super::Phase;
use super::pool::{Member, Pool, WITHIN, submit};

/// A tile has this many cells along each axis,
const SIDE: u64 = 16;
/// of four bytes each.
const TILE_BYTES: u64 = 4 * SIDE.pow(3);

pub struct Job {
    pub user: User,
    members: Vec<Arc<Member>>,
    ranks_per_node: u64,
    /// How many tiles the ocean has along y and x.
    tiles: [u64; 2],
    arrays: Vec<ArrayId>,
    spec: ArraySpec,
    grid: Grid,
}

impl Job {
    pub async fn create(pool: &Pool, ranks: u64, strips: u32, variables: u64) -> Result<Arc<Self>> {
        let user = User { uid: 1000, gids: vec![1000], operator: false, job: None };
        let tiles = [pool.members.len() as u64 / u64::from(strips), ranks * u64::from(strips)];
        let of_bytes = ArraySpec::of_bytes("", &[SIDE, SIDE * tiles[0], SIDE * tiles[1]]);
        let spec = ArraySpec { dtype: "<f4".into(), item_bytes: 4, ..of_bytes };
        let Member { node, incarnation, ref control, .. } = *pool.members[0];
        let arrays = Vec::from_iter((1..=variables).map(ArrayId));
        for &fresh_id in &arrays {
            let spec = ArraySpec { name: format!("variable-{}", fresh_id.0), ..spec.clone() };
            let txn = TxnId { node, incarnation, sequence: fresh_id.0 };
            let (user, change) = (user.clone(), CatalogChange::Create { spec, mode: 0o600 });
            submit(control, Command::Catalog { txn, user, change, fresh_id }, WITHIN).await?;
        }
        let (members, grid) = (pool.members.clone(), Grid::of(&spec));
        Ok(Arc::new(Self { user, members, ranks_per_node: ranks, tiles, arrays, spec, grid }))
    }

    pub fn ranks(&self) -> u64 {
        self.tiles[0] * self.tiles[1]
    }

    /// The tiles of these ranks, which lie in one row, with so many cells around them.
    fn index(&self, ranks: Range<u64>, halo: u64) -> Index {
        let (y, x) = (ranks.start / self.tiles[1], ranks.start % self.tiles[1]);
        let axis = |first: u64, count: u64| {
            let (start, stop) = (SIDE * first, SIDE * (first + count));
            Axis::range(start.saturating_sub(halo) as i64, (stop + halo) as i64)
        };
        Index(vec![Axis::ALL, axis(y, 1), axis(x, ranks.end - ranks.start)])
    }

    /// What a rank writes to a variable in a step. It lies in its node's pack.
    fn tile(&self, rank: u64, (step, array): (u32, ArrayId)) -> Tile {
        let (node, place) = (rank / self.ranks_per_node, rank % self.ranks_per_node);
        let source = Source::Series { id: pack_id(node, step, array), offset: place * TILE_BYTES };
        let range = self.index(rank..rank + 1, 0).resolve(&self.spec.shape, 4);
        self.grid.tile_of(&range.expect("it is a box").0, source).expect("it has no steps")
    }

    /// The ranks whose tiles meet those of a strip, or its `halo`.
    fn around(&self, strip: &Range<u64>, halo: u64) -> impl Iterator<Item = u64> + use<> {
        let [height, width] = self.tiles;
        let (y, x) = (strip.start / width, strip.start % width);
        let columns = x.saturating_sub(halo)..width.min(x + self.ranks_per_node + halo);
        let rows = y.saturating_sub(halo)..height.min(y + 1 + halo);
        rows.flat_map(move |y| columns.clone().map(move |x| y * width + x))
    }
}

/// As scattered as the random ids that nodes draw.
fn pack_id(node: u64, step: u32, array: ArrayId) -> SeriesId {
    let mixed = (node << 40 | u64::from(step) << 8 | array.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    SeriesId([(mixed >> 32) as u32, mixed as u32, step])
}

pub struct Node {
    job: Arc<Job>,
    member: Arc<Member>,
    number: u64,
    strip: Range<u64>,
    /// Its ranks, in the order in which they began this step, with their transactions.
    txns: Vec<(u64, TxnId)>,
    last_sequence: u64,
    command: Option<Command>,
    /// That of its last commit.
    committed: Version,
    begun: Option<Begun>,
}

impl Node {
    pub fn new(job: &Arc<Job>, number: u32) -> Self {
        let (member, number) = (job.members[number as usize].clone(), u64::from(number));
        Self {
            job: job.clone(),
            member,
            number,
            strip: number * job.ranks_per_node..(number + 1) * job.ranks_per_node,
            txns: Vec::new(),
            last_sequence: if number == 0 { job.arrays.len() as u64 } else { 0 },
            command: None,
            committed: Version(0),
            begun: None,
        }
    }

    fn txn(&self, sequence: u64) -> TxnId {
        TxnId { node: self.member.node, incarnation: self.member.incarnation, sequence }
    }

    /// Makes the phase's command, which thousands of machines would do at once.
    pub fn prepare(&mut self, phase: Phase, step: u32) {
        self.command = match phase {
            Phase::Begin => Some(Command::JointLock(self.locks())),
            Phase::End => Some(Command::JointCommit(self.commits(step))),
            Phase::ReadBack => None,
        };
    }

    fn locks(&mut self) -> JointLock {
        let mut ranks = Vec::from_iter(self.strip.clone());
        ranks.shuffle(&mut rand::rng());
        let txns = (self.last_sequence + 1..).map(|sequence| self.txn(sequence));
        self.txns = ranks.into_iter().zip(txns).collect();
        self.last_sequence += self.job.ranks_per_node;
        let requesters = self.txns.iter().map(|&(rank, txn)| {
            let [tile, halo] = [0, 1].map(|halo| self.job.index(rank..rank + 1, halo));
            // A node makes a thread's number a hash.
            let owner = LockOwner { pid: 1, thread: rank.wrapping_mul(0x9e37_79b9_7f4a_7c15) };
            Requester { txn, owner, intents: vec![Intent::Update(tile), Intent::Read(halo)] }
        });
        let ranges = self.job.arrays.iter().flat_map(|&array| [(array, 0), (array, 1)]).collect();
        JointLock {
            user: self.job.user.clone(),
            batch: None,
            ranges,
            requesters: requesters.collect(),
        }
    }

    fn commits(&self, step: u32) -> JointCommit {
        let Job { members, arrays, user, ranks_per_node, .. } = &*self.job;
        let holders = members.iter().cycle().skip(self.number as usize).take(Layout::WIDE.width());
        let pack = |&array: &ArrayId| {
            let number = u64::from(step) * arrays.len() as u64 + array.0;
            let placed_by = self.txn(TxnId::FIRST_PACK + number);
            Series::of(&[Extent {
                id: pack_id(self.number, step, array).extent(0),
                len: ranks_per_node * TILE_BYTES,
                compressed_len: None,
                layout: Layout::WIDE,
                holders: holders
                    .clone()
                    .map(|it| Some(Holder { node: it.node, placed_by }))
                    .collect(),
                generation: 0,
            }])
        };
        let mut places = Vec::from_iter(self.txns.iter().map(|it| it.0).zip(0..));
        places.sort_unstable();
        let write = |&array: &ArrayId| {
            let tile = |&(rank, place)| (place, self.job.tile(rank, (step, array)));
            JointWrite { array, tiles: places.iter().map(tile).collect() }
        };
        JointCommit {
            txns: self.txns.iter().map(|it| it.1).collect(),
            user: user.clone(),
            batch: None,
            writes: arrays.iter().map(write).collect(),
            series: arrays.iter().map(pack).collect(),
            incarnations: holders.clone().map(|it| (it.node, it.incarnation)).collect(),
            lengths: Vec::new(),
        }
    }

    pub async fn run(mut self, phase: Phase) -> Result<Self> {
        let applied = match self.command.take() {
            Some(command) => Some(submit(&self.member.control, command, WITHIN).await?),
            None => None,
        };
        match (phase, applied) {
            (Phase::Begin, Some(Applied::GrantedJointly { version, granted, .. }))
                if !granted.contains(&false) =>
            {
                self.member.pinned.store(version.0, Relaxed);
                self.begun = Some(self.ask(Some(version)).await?);
            }
            (Phase::End, Some(Applied::Committed(committed))) => {
                self.member.pinned.store(u64::MAX, Relaxed);
                self.committed = committed.version;
            }
            (Phase::ReadBack, _) => self.begun = Some(self.ask(None).await?),
            (_, other) => bail!("node {} was told {other:?}", self.member.node),
        }
        Ok(self)
    }

    /// Begins the hull of its ranks' ranges, with the locks that they got `at` a version or with none.
    async fn ask(&self, at: Option<Version>) -> Result<Begun> {
        let [tiles, halos] = [0, 1].map(|halo| self.job.index(self.strip.clone(), halo));
        let own = if at.is_some() { Intent::Update(tiles) } else { Intent::Read(tiles) };
        let intents = [own, Intent::Read(halos)];
        let declare = |&array| intents.clone().map(|intent| (Declared { array, intent }, None));
        let ranges = self.job.arrays.iter().flat_map(declare).collect();
        let reader = at.is_none().then_some((self.member.node, self.member.incarnation));
        let query = BeginQuery { user: self.job.user.clone(), ranges, at, batch: None, reader };
        let (query, fresh) =
            (Query::Begin(vec![query]), at.map_or(Freshness::Newest, Freshness::AtLeast));
        match self.member.control.ask_follower(query, fresh, WITHIN).await? {
            Answer::Begin(mut answers) => Ok(answers.pop().context("there is no answer")??),
            other => bail!("node {} was told {other:?}", self.member.node),
        }
    }

    /// Each page must list just the tiles that the last step has written there, with their series.
    pub fn check(&mut self, phase: Phase, step: u32) -> Result<()> {
        let written_in =
            if matches!(phase, Phase::Begin) { step.checked_sub(1) } else { Some(step) };
        let (Some(begun), Some(step)) = (self.begun.take(), written_in) else { return Ok(()) };
        ensure!(begun.version >= self.committed, "a begin missed a commit that had returned");
        let ranges = self.job.arrays.iter().flat_map(|&array| [(array, 0), (array, 1)]);
        for ((array, halo), page) in ranges.zip(begun.first_pages) {
            let page = page.filter(|it| it.is_boxed);
            let mut page = page.context("the job has too few tiles; give more --nodes")?.decoded();
            page.tiles.sort_unstable_by_key(|tile| tile.span.start);
            let tiles =
                self.job.around(&self.strip, halo).map(|it| self.job.tile(it, (step, array)));
            let series = BTreeSet::from_iter(page.series.iter().map(|it| Some(it.id)));
            ensure!(
                page.tiles.iter().all(|it| series.contains(&it.source.series()))
                    && page.entries() == page.tiles.len()
                    && page.tiles.into_iter().eq(tiles),
                "node {} was given a wrong map",
                self.member.node
            );
        }
        Ok(())
    }
}
