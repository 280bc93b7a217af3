//! Model checking, by `stateright`: every order of a commit or a batch, aborts, a reader, collection,
//! late deletes, repair and two node losses.
//!
//! The directory is the real one. Nodes are a few lines each, and the log is taken to be linear. Two
//! states count as one if they differ only in their version numbers.
//!
//! The larger model: `cargo test --release -p saltpan-directory model_check -- --ignored --nocapture`

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use saltpan_proto::directory::*;
use saltpan_proto::planted::Bug;
use saltpan_proto::*;
use stateright::{Checker, Model, Property};

use crate::pool::*;

const BYTES: u64 = 3;
const ARRAY: ArrayId = ArrayId(1);
const OLD: SeriesId = SeriesId([0, 0, 1000]);

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// The directory lets a node commit after its lease has ended.
    NoFencing,
    /// A writer vouches for each holder's present incarnation, not the one that acknowledged.
    BlindVouching,
    /// The leader collects without the readers' pins.
    EarlyCollection,
}

#[derive(Clone, Copy)]
struct Protocol {
    nodes: u32,
    /// Two parts write a byte each. Otherwise one transaction writes both.
    is_batch: bool,
    /// Two transactions write a byte each, in one joint commit.
    is_joint: bool,
    has_reader: bool,
    repairs: u8,
    flaw: Option<Flaw>,
}

/// A job's command, which may be delayed past any fault.
#[derive(Clone)]
struct Job {
    txn: TxnId,
    bytes: std::ops::Range<u64>,
    record: Option<Command>,
    is_over: bool,
}

#[derive(Clone)]
struct World {
    pool: Pool,
    disks: BTreeSet<(NodeId, ShardKey)>,
    /// Nodes that are gone, which the directory may not know yet.
    dead: BTreeSet<u32>,
    losses: u8,
    repairs: u8,
    /// The writers, and then a repair if one is under way.
    jobs: Vec<Job>,
    /// What decides whether the writes appear: the batch, or the one writer.
    decider: TxnId,
    /// The other transaction of a joint commit.
    partner: Option<TxnId>,
    /// The first answer that anybody was given about it.
    told: Option<Outcome>,
    pin: Option<(Version, Vec<ExtentId>)>,
    has_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Place(usize),
    Send(usize),
    Publish,
    Abort,
    AbortPartner,
    Read,
    Unpin,
    Collect,
    DeliverDeletes,
    AskAndDelete,
    StartRepair,
    Destroy(u32),
    /// The lease ends. For a node that is not dead, that is a pause, and counts as a loss.
    Expire(u32),
    Rejoin(u32),
}

impl World {
    /// The extent of each byte.
    fn map(&self, array: ArrayId, version: Version) -> Vec<ExtentId> {
        let pieces = self.pool.map(array, version, 0..BYTES).unwrap_or_default();
        let extents = pieces.into_iter().flat_map(|Piece { bytes, source }| {
            let Source::Series { id, offset } = source else { unreachable!("nobody writes zeros") };
            (offset..).zip(bytes).map(move |(number, _)| id.extent(number as u32))
        });
        extents.collect()
    }

    fn newest(&self) -> Vec<ExtentId> {
        self.map(ARRAY, self.pool.version())
    }

    fn listed(&self) -> Vec<Extent> {
        let ids = (0..3).map(|at| SeriesId([0, 0, 1000 + at])).collect();
        let Ok(Answer::Series(all)) = self.pool.directory.query(&Query::Series(ids)) else {
            panic!()
        };
        all.iter()
            .flatten()
            .flat_map(|it| (0..it.count()).filter_map(|n| it.descriptor(n)))
            .collect()
    }

    fn outcome(&self, txn: TxnId) -> Option<Outcome> {
        match self.pool.directory.query(&Query::Outcome { txn }) {
            Ok(Answer::Outcome(outcome)) => Some(outcome),
            _ => None,
        }
    }

    fn is_up(&self, node: u32) -> bool {
        self.pool.state(node) == NodeState::Up
    }

    fn answers(&self, node: u32) -> bool {
        self.is_up(node) && !self.dead.contains(&node)
    }

    fn has_copy(&self, id: ExtentId) -> bool {
        self.disks.iter().any(|(_, key)| key.name.extent == id)
    }

    /// Gives extents that are on one set the holders that they lack, and puts their shards there.
    fn place(&mut self, txn: TxnId, extents: &mut [Extent], nodes: u32) -> Option<()> {
        for extent in extents {
            for at in 0..3 {
                if extent.holders[at].is_none_or(|holder| !self.is_up(holder.node.0)) {
                    let is_free = |&node: &u32| extent.shards().all(|(it, _)| it.0 != node);
                    let ring = (0..nodes).map(|step| (txn.node.0 + step) % nodes);
                    let node = NodeId(ring.filter(is_free).find(|&node| self.answers(node))?);
                    extent.holders[at] = Some(Holder { node, placed_by: txn });
                    self.disks
                        .insert((node, ShardKey { name: extent.shard_name(at), placed_by: txn }));
                }
            }
        }
        Some(())
    }

    fn garbage_on_disks(&self) -> Vec<(NodeId, ShardKey)> {
        let is_garbage = |&(node, key): &(NodeId, ShardKey)| {
            let query = Query::SeriesVerdicts { node, keys: vec![SeriesKey::of(key)] };
            self.pool.directory.query(&query)
                == Ok(Answer::SeriesVerdicts(vec![SeriesVerdict::Garbage]))
                || self.pool.verdict((node, key)) == Verdict::Garbage
        };
        self.disks.iter().copied().filter(is_garbage).collect()
    }
}

fn unplaced(series: SeriesId, count: u64) -> Vec<Extent> {
    let extent = |number| Extent {
        id: series.extent(number as u32),
        len: 1,
        compressed_len: None,
        layout: Layout::copies(3),
        holders: vec![None; 3],
        generation: 0,
    };
    (0..count).map(extent).collect()
}

/// The record of two bytes as that of two transactions, of which `partner` writes the second.
fn jointly(commit: Commit, partner: TxnId) -> JointCommit {
    let Commit { txn, user, writes, series, incarnations, lengths } = commit;
    let (both, grid) = (&writes[0].pieces[0], Grid::of(&spec("a", &[BYTES])));
    let bytes = both.bytes.clone().filter_map(|at| both.clip(&(at..at + 1)));
    let tiles = (0..).zip(bytes.map(|it| grid.tile_of_run(&it))).collect();
    let (txns, writes) = (vec![txn, partner], vec![JointWrite { array: ARRAY, tiles }]);
    JointCommit { txns, user, batch: None, writes, series, incarnations, lengths }
}

impl Protocol {
    fn record(&self, world: &mut World, job: &Job, series: SeriesId) -> Option<Commit> {
        let Job { txn, bytes, .. } = job.clone();
        let mut extents = unplaced(series, bytes.end - bytes.start);
        world.place(txn, &mut extents, self.nodes)?;
        let pieces = vec![Piece { bytes, source: Source::Series { id: series, offset: 0 } }];
        let writes = vec![ArrayWrite { array: ARRAY, appended_rows: None, pieces, tiles: vec![] }];
        let (series, incarnations) = (vec![Series::of(&extents)], world.pool.incarnations());
        Some(Commit { txn, user: user(1), writes, series, incarnations, lengths: vec![] })
    }

    fn send(&self, world: &mut World, at: usize) -> Option<()> {
        let mut command = world.jobs[at].record.take()?;
        if let (Some(Flaw::BlindVouching), Command::Commit(commit)) = (self.flaw, &mut command) {
            commit.incarnations = world.pool.incarnations();
        }
        let is_repair = matches!(command, Command::Relocate { .. });
        if let (Some(partner), Command::Commit(commit)) = (world.partner, &command) {
            command = Command::JointCommit(jointly(commit.clone(), partner));
        }
        let is_stale =
            matches!(world.pool.apply(command), Ok(Applied::StaleHolders(_) | Applied::SendAlone));
        if is_repair || !is_stale {
            world.pool.close(world.jobs[at].txn);
            world.jobs[at].is_over = true;
        }
        if is_repair {
            world.jobs.pop();
        }
        Some(())
    }

    fn start_repair(&self, world: &mut World) -> Option<()> {
        let is_short = |it: &Extent| it.spares(|node| world.is_up(node.0)) < 2;
        let can_be_read = |it: &Extent| it.shards().any(|(node, _)| world.answers(node.0));
        let mut extents = world.listed();
        extents.retain(|it| is_short(it) && can_be_read(it));
        let series = extents.first()?.id.series();
        extents.retain(|it| it.id.series() == series);
        let worker = (0..self.nodes).rev().find(|&node| world.answers(node))?;
        let txn = TxnId { sequence: 100 + u64::from(world.repairs), ..world.pool.txn(worker) };
        world.place(txn, &mut extents, self.nodes)?;
        let record = Command::Relocate { txn, extents, incarnations: world.pool.incarnations() };
        world.jobs.push(Job { txn, bytes: 0..0, record: Some(record), is_over: false });
        world.repairs += 1;
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let version = world.pool.version();
        match step {
            Step::Place(at) => {
                let job = world.jobs[at].clone();
                let commit = self.record(world, &job, SeriesId([0, 0, 1001 + at as u32]))?;
                let part = self.is_batch.then(|| stage_command(world.decider, commit.clone()));
                world.jobs[at].record = part.or(Some(Command::Commit(commit)));
            }
            Step::Send(at) => self.send(world, at)?,
            Step::Publish => drop(world.pool.apply(Command::Publish { txn: world.decider })),
            Step::Abort => world.pool.close(world.decider),
            Step::AbortPartner => world.pool.close(world.partner?),
            Step::Read => (world.pin, world.has_read) = (Some((version, world.newest())), true),
            Step::Unpin => world.pin = None,
            Step::Collect => {
                let pin = world.pin.as_ref().filter(|_| self.flaw != Some(Flaw::EarlyCollection));
                let pin = pin.map(|&(version, _)| Pin { array: ARRAY, version, uid: 1 });
                world.pool.collect(pin.as_slice());
            }
            Step::DeliverDeletes => {
                for (node, Garbage { key, numbers }) in std::mem::take(&mut world.pool.garbage) {
                    let is_meant = |it: ShardKey| {
                        SeriesKey::of(it) == key && numbers.contains(&it.name.extent.number())
                    };
                    world.disks.retain(|&(holder, shard)| holder != node || !is_meant(shard));
                }
            }
            Step::AskAndDelete => {
                world.garbage_on_disks().iter().for_each(|it| _ = world.disks.remove(it))
            }
            Step::StartRepair => self.start_repair(world)?,
            Step::Destroy(node) => {
                world.disks.retain(|(holder, _)| holder.0 != node);
                world.losses += u8::from(world.dead.insert(node));
            }
            Step::Expire(node) => {
                world.losses += u8::from(!world.dead.contains(&node));
                world.pool.expire(node);
            }
            Step::Rejoin(id) => {
                let (node, listed) = (NodeId(id), world.listed());
                let own = listed.iter().flat_map(Extent::shards).filter(|it| it.0 == node);
                let shards = own.filter(|it| !world.disks.contains(it)).map(|it| it.1).collect();
                world.pool.must(world.pool.join_command(id));
                world.pool.must(Command::Missing { node, shards });
                world.pool.must(Command::Ready { node, incarnation: world.pool.incarnation(id) });
                world.dead.remove(&id);
            }
        }
        world.told = world.told.or(world.outcome(world.decider));
        Some(())
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut pool = Pool::new(self.nodes);
        assert_eq!(pool.create(spec("a", &[BYTES])), ARRAY);
        let job = |txn, bytes| Job { txn, bytes, record: None, is_over: false };
        let first = job(pool.lock(0, &[update(ARRAY, 0..BYTES)]), 0..BYTES);
        let (disks, dead, jobs) = Default::default();
        let (decider, told, pin) = (first.txn, None, None);
        let has_read = !self.has_reader;
        let mut world = World {
            pool,
            disks,
            dead,
            losses: 0,
            repairs: 0,
            jobs,
            decider,
            partner: None,
            told,
            pin,
            has_read,
        };
        let commit = self.record(&mut world, &first, OLD).expect("every node is up");
        world.pool.must(Command::Commit(commit));
        if self.is_batch {
            world.decider = world.pool.open_batch(0);
            for byte in 1..3 {
                let txn = world.pool.lock_part(world.decider, 1, &[update(ARRAY, byte..byte + 1)]);
                world.jobs.push(job(txn, byte..byte + 1));
            }
        } else {
            world.decider = world.pool.lock(1, &[update(ARRAY, 1..3 - u64::from(self.is_joint))]);
            world.partner = self.is_joint.then(|| world.pool.lock(1, &[update(ARRAY, 2..3)]));
            world.jobs.push(job(world.decider, 1..3));
        }
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let writers = 1 + usize::from(self.is_batch);
        for (at, job) in world.jobs.iter().enumerate().filter(|(_, job)| !job.is_over) {
            let may_place = world.outcome(job.txn).is_none() && (at == 0 || world.jobs[0].is_over);
            steps.extend(job.record.is_some().then_some(Step::Send(at)));
            steps.extend((job.record.is_none() && may_place).then_some(Step::Place(at)));
        }
        let is_open = world.outcome(world.decider).is_none();
        let is_staged = |job: &Job| world.outcome(job.txn) == Some(Outcome::Committed);
        let possible = [
            (
                Step::Publish,
                is_open && self.is_batch && world.jobs[..writers].iter().all(is_staged),
            ),
            (Step::Abort, is_open),
            (Step::AbortPartner, world.partner.is_some_and(|it| world.outcome(it).is_none())),
            (Step::Read, !world.has_read),
            (Step::Unpin, world.pin.is_some()),
            (Step::Collect, !is_open),
            (Step::DeliverDeletes, !world.pool.garbage.is_empty()),
            (Step::AskAndDelete, true),
            (Step::StartRepair, world.repairs < self.repairs && world.jobs.len() == writers),
        ];
        steps.extend(possible.into_iter().filter(|it| it.1).map(|it| it.0));
        for node in 0..self.nodes {
            let is_dead = world.dead.contains(&node);
            let may_fail = world.losses < TOLERATED_LOSSES && world.answers(node);
            steps.extend(may_fail.then_some(Step::Destroy(node)));
            steps
                .extend((world.is_up(node) && (is_dead || may_fail)).then_some(Step::Expire(node)));
            steps.extend((!world.answers(node)).then_some(Step::Rejoin(node)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        if self.flaw == Some(Flaw::NoFencing) {
            Bug::NoFencing.plant();
        }
        let mut world = world.clone();
        self.take(&mut world, step).map(|()| world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("saved", |_, it: &World| {
                it.newest().into_iter().all(|id| it.has_copy(id))
            }),
            Property::always("a holder that serves has what is listed", |_, it: &World| {
                let mut shards = Vec::from_iter(it.listed().iter().flat_map(Extent::shards));
                shards.retain(|shard| it.answers(shard.0.0));
                shards.iter().all(|shard| it.disks.contains(shard))
            }),
            Property::always("whole, and visible just if committed", |_, it: &World| {
                let is_new = it.outcome(it.decider) == Some(Outcome::Committed);
                let written = it.newest().into_iter().map(|id| id.series() != OLD);
                let other = it.outcome(it.partner.unwrap_or(it.decider));
                written.eq([false, is_new, other == Some(Outcome::Committed)])
            }),
            Property::always("an outcome is final", |_, it: &World| {
                it.told == it.outcome(it.decider)
            }),
            Property::always("a reader keeps its version", |_, it: &World| {
                it.pin.iter().all(|(version, seen)| {
                    it.map(ARRAY, *version) == *seen && seen.iter().all(|&id| it.has_copy(id))
                })
            }),
            Property::sometimes(
                "it commits after two losses, and frees part of a series",
                |_, it: &World| {
                    it.losses == 2 && it.has_copy(OLD.extent(0)) && !it.has_copy(OLD.extent(1))
                },
            ),
        ]
    }
}

/// All that matters of a state. Incarnations are version numbers, so only whether each is the present
/// one counts.
impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let job = |txn: TxnId| {
            (txn.node, txn.sequence, self.pool.incarnation(txn.node.0) == txn.incarnation)
        };
        let shard = |(node, key): (NodeId, ShardKey)| (node, key.name, job(key.placed_by));
        let shards =
            |extents: &[Extent]| Vec::from_iter(extents.iter().flat_map(Extent::shards).map(shard));
        let vouched = |all: &[(NodeId, Incarnation)]| {
            Vec::from_iter(all.iter().map(|&(node, it)| self.pool.incarnation(node.0) == it))
        };
        for Job { txn, record, is_over, .. } in &self.jobs {
            (job(*txn), is_over, self.outcome(*txn).map(|it| it as u8)).hash(hasher);
            match record {
                Some(Command::Commit(commit) | Command::Stage(Stage { commit, .. })) => {
                    (shards(&[extent_in(commit)]), vouched(&commit.incarnations)).hash(hasher);
                }
                Some(Command::Relocate { extents, incarnations, .. }) => {
                    (shards(extents), vouched(incarnations)).hash(hasher);
                }
                _ => {}
            }
        }
        let members = self.pool.directory.membership().members.values();
        let orders = self.pool.garbage.iter().map(|(node, it)| {
            (*node, it.key.series, job(it.key.placed_by), it.numbers.start, it.numbers.end)
        });
        Vec::from_iter(members.map(|member| member.state as u8)).hash(hasher);
        (BTreeSet::from_iter(orders), BTreeSet::from_iter(self.disks.iter().copied().map(shard)))
            .hash(hasher);
        (shards(&self.listed()), self.newest(), self.pool.status().map_entries).hash(hasher);
        (&self.dead, self.losses, self.repairs, self.has_read).hash(hasher);
        let of_partner = self.partner.and_then(|it| self.outcome(it));
        let outcomes =
            [self.told, self.outcome(self.decider), of_partner].map(|it| it.map(|it| it as u8));
        (self.pin.as_ref().map(|(_, seen)| seen), outcomes).hash(hasher);
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        hasher.hash_one(self) == hasher.hash_one(other)
    }
}

impl std::fmt::Debug for World {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} on {:?}", self.listed(), self.disks)
    }
}

fn check(protocol: Protocol) {
    let checker = protocol.checker().threads(4).spawn_dfs().join();
    println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

const SMALL: Protocol = Protocol {
    nodes: 4,
    is_batch: false,
    is_joint: false,
    has_reader: false,
    repairs: 0,
    flaw: None,
};

#[test]
fn every_order_of_a_commit_keeps_the_promises() {
    check(Protocol { repairs: 1, ..SMALL });
    check(Protocol { has_reader: true, ..SMALL });
}

#[test]
fn every_order_of_a_batch_keeps_the_promises() {
    check(Protocol { is_batch: true, ..SMALL });
}

#[test]
fn every_order_of_a_joint_commit_keeps_the_promises() {
    check(Protocol { is_joint: true, ..SMALL });
}

#[test]
#[ignore = "takes minutes"]
fn so_does_every_order_of_all_of_it_on_five_nodes() {
    for is_batch in [false, true] {
        check(Protocol { nodes: 5, is_batch, has_reader: true, repairs: 2, ..SMALL });
    }
}

#[test]
fn it_finds_planted_flaws() {
    for (flaw, broken) in [
        (Flaw::NoFencing, "saved"),
        (Flaw::BlindVouching, "a holder that serves has what is listed"),
        (Flaw::EarlyCollection, "a reader keeps its version"),
    ] {
        let protocol = Protocol { has_reader: true, flaw: Some(flaw), ..SMALL };
        let until_found = stateright::HasDiscoveries::AnyOf([broken].into());
        // The planted bug belongs to a thread, and this one's own must not get it.
        let search = move || {
            protocol.checker().finish_when(until_found).spawn_bfs().join().discovery(broken)
        };
        let path = std::thread::spawn(search).join().unwrap().expect("it is found");
        println!("{broken}: {:?}", path.into_actions());
    }
}
