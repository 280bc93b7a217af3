//! A scheduler on a made-up clock, and nodes that beat every 100 ms and do their tasks at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_directory::{Effects, Scheduler};
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::Pool;

pub struct Leader {
    pub pool: Pool,
    pub scheduler: Scheduler,
    pub now: Duration,
    pub silent: BTreeSet<u32>,
    /// Whether tasks are done, or given up.
    pub working: bool,
    pub pins: Vec<(u32, Pin)>,
    pub open_writers: u32,
    pub has_lapsed_writers: bool,
    pub programs: saltpan_proto::directory::ProgramNeeds,
    /// The nodes whose open transactions have shards on a node that is draining.
    pub topping_up: BTreeSet<u32>,
    pub log: Vec<Maintenance>,
    pub tasks: Vec<(u32, Task)>,
    pub deleted: Vec<(NodeId, Garbage)>,
    done: BTreeMap<u32, Vec<u64>>,
    beats: u64,
}

impl Leader {
    pub fn new(pool: Pool) -> Self {
        let now = Duration::from_secs(1000);
        Self {
            scheduler: Scheduler::new(now, &pool.directory),
            pool,
            now,
            silent: BTreeSet::new(),
            working: true,
            pins: Vec::new(),
            open_writers: 0,
            has_lapsed_writers: false,
            programs: Default::default(),
            topping_up: BTreeSet::new(),
            log: Vec::new(),
            tasks: Vec::new(),
            deleted: Vec::new(),
            done: BTreeMap::new(),
            beats: 0,
        }
    }

    pub fn kill(&mut self, node: u32) {
        self.silent.insert(node);
        self.pool.expire(node);
    }

    pub fn heartbeat(&mut self, node: u32) -> Heartbeat {
        self.beats += 1;
        let pins = self.pins.iter().filter(|&&(reader, _)| reader == node);
        Heartbeat {
            node: NodeId(node),
            incarnation: self.pool.incarnation(node),
            sequence: self.beats,
            horizon: self.pool.version(),
            pins: PinReport {
                held: pins.map(|&(_, pin)| (pin, 42)).collect(),
                ..PinReport::default()
            },
            open_writers: self.open_writers,
            membership: self.pool.directory.membership().changed,
            has_dependants: false,
            has_lapsed_writers: self.has_lapsed_writers,
            programs: self.programs.clone(),
            flash_need: None,
            flash_claims: Default::default(),
            holds_writes_of: Some(Vec::new()),
            topped_up_for: if self.topping_up.contains(&node) {
                Version(0)
            } else {
                self.pool.version()
            },
            coding: Coding { most_data_shards: 6, least_coded_bytes: 512 << 10, is_wide: false },
            most_extent_bytes: u64::MAX,
            flash_latency: Duration::ZERO,
            repair_grace: saltpan_proto::directory::RESTART_GRACE,
            peers: Default::default(),
            activity: 0,
            repaired_bytes: 0,
            tasks_wanted: 2,
            tasks_done: self.done.remove(&node).unwrap_or_default(),
        }
    }

    pub fn send(&mut self, heartbeat: Heartbeat) -> HeartbeatReply {
        self.scheduler.handle_heartbeat(
            self.now,
            &self.pool.directory,
            self.pool.version(),
            heartbeat,
        )
    }

    pub fn poll(&mut self) {
        for maintenance in self.scheduler.poll(self.now, &self.pool.directory) {
            self.log.push(maintenance.clone());
            self.pool.must(Command::Maintenance(maintenance));
        }
        let garbage = std::mem::take(&mut self.pool.garbage);
        let shortages = std::mem::take(&mut self.pool.shortages);
        let effects = Effects { garbage, changed: vec![], shortages };
        self.scheduler.handle_applied(self.now, &self.pool.directory, &effects);
    }

    pub fn run_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 100 {
            for _ in 0..2 {
                self.now += Duration::from_millis(50);
                self.poll();
            }
            for (id @ NodeId(node), _) in self.pool.incarnations() {
                if self.silent.contains(&node) {
                    continue;
                }
                let heartbeat = self.heartbeat(node);
                let reply = self.send(heartbeat);
                self.deleted.extend(reply.garbage.into_iter().map(|key| (id, key)));
                for (number, task) in reply.tasks {
                    self.tasks.push((node, task.clone()));
                    self.done.entry(node).or_default().push(number);
                    if self.working {
                        self.work(node, task);
                    }
                }
            }
        }
    }

    fn work(&mut self, node: u32, task: Task) {
        let pool = &mut self.pool;
        match task {
            Task::Compact { array, bytes, .. } => {
                let pieces =
                    pool.map(array, pool.version(), bytes.clone()).expect("it is the newest");
                pool.begin(array, crate::pool::index(bytes), None).expect("no byte is lost");
                let (remap, _) = pool.remap(array, pool.version(), &pieces);
                pool.must(remap);
            }
            Task::Recut { mut extents, layout, vacate, shun } => {
                let (txn, incarnations) = (pool.txn(node), pool.incarnations());
                let members = &pool.directory.membership().members;
                for extent in &mut extents {
                    let is_cut_anew = std::mem::replace(&mut extent.layout, layout) != layout;
                    extent.holders.resize(layout.width(), None);
                    for holder in &mut extent.holders {
                        holder.take_if(|it| is_cut_anew || vacate.contains(&it.node));
                    }
                    let mut taken: BTreeSet<_> =
                        extent.shards().map(|(id, _)| &members[&id].domain).collect();
                    let mut free = members.iter().filter(|(id, it)| {
                        it.state == NodeState::Up && !shun.contains(id) && taken.insert(&it.domain)
                    });
                    for holder in extent.holders.iter_mut().filter(|it| it.is_none()) {
                        let (&node, _) = free.next().expect("the layout fits");
                        *holder = Some(Holder { node, placed_by: txn });
                    }
                }
                pool.must(Command::Relocate { txn, extents, incarnations });
            }
            Task::Reprotect { mut extents, vacate, prefer, scratch, .. } => {
                let (txn, incarnations) = (pool.txn(node), pool.incarnations());
                let stays = |id: NodeId| pool.state(id.0) == NodeState::Up && Some(id) != vacate;
                for extent in &mut extents {
                    let holds = |id: NodeId| extent.shards().any(|(holder, _)| holder == id);
                    let others = prefer.into_iter().chain(incarnations.iter().map(|&(id, _)| id));
                    let mut free = others
                        .filter(|&id| stays(id) && !holds(id))
                        .collect::<Vec<_>>()
                        .into_iter();
                    extent.layout.spare = if scratch { 0 } else { 2 };
                    extent.holders.resize(extent.layout.width(), None);
                    for holder in &mut extent.holders {
                        if holder.is_none_or(|holder| !stays(holder.node)) {
                            *holder = free.next().map(|node| Holder { node, placed_by: txn });
                        }
                    }
                }
                pool.must(Command::Relocate { txn, extents, incarnations });
            }
        }
    }
}
