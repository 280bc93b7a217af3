//! What the pool says of itself, joined with what this machine knows of its stand-ins. Pure.

use std::collections::BTreeMap;

use saltpan_node::{Config, Presence};
use saltpan_proto::directory::{NodeState, ProgramsOnly};
use saltpan_proto::job::JobProcesses;
use saltpan_proto::share::{Limit, Payer};
use saltpan_proto::status::{
    Counters, Dependant, DirectoryStatus, NodeStatus, PoolStatus, ProgramStatus,
};
use saltpan_proto::{NodeId, TxnId};
use serde::{Serialize, Serializer};

use super::progress::Progress;
use crate::words::{duration, list};

/// Every node has these, as zeros if it does not answer.
const PROMISED_COUNTERS: [&str; 6] = [
    "memory_peak_bytes",
    "flash_used_bytes",
    "flash_read_bytes",
    "flash_written_bytes",
    "data_sent_bytes",
    "control_messages_sent",
];

/// What `status --json` prints.
#[derive(Serialize)]
pub struct Report {
    pub health: Health,
    /// What is wrong, each with what to do about it.
    pub problems: Vec<String>,
    /// What is worth knowing.
    pub notes: Vec<String>,
    #[serde(flatten, serialize_with = "totals_or_nulls")]
    pub directory: Option<DirectoryStatus>,
    /// While any data is under-protected.
    pub repair: Option<Progress>,
    /// While any node is draining.
    pub drain: Option<Progress>,
    pub nodes: Vec<Node>,
    /// A node is gone that the directory still counts on.
    #[serde(skip)]
    pub is_ahead_of_the_pool: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, strum::Display, strum::IntoStaticStr)]
#[serde(into = "&str")]
#[strum(serialize_all = "lowercase")]
pub enum Health {
    Healthy,
    /// Nothing is wrong with the pool, but it is turning a user down.
    #[strum(serialize = "user at limit")]
    UserAtLimit,
    Degraded,
    #[strum(serialize = "data lost")]
    DataLost,
    Unavailable,
}

#[derive(Clone, Serialize)]
pub struct Node {
    pub id: NodeId,
    pub state: NodeState,
    /// Of a stopped stand-in, its last process.
    pub pid: Option<u32>,
    pub dir: Option<String>,
    /// What it runs, or else what it last joined with.
    pub release: Option<String>,
    pub voter: bool,
    pub leader: bool,
    /// Whether it keeps no shards and no vote.
    pub programs_only: bool,
    /// It is set to, but has yet to be drained.
    #[serde(skip)]
    pub awaits_programs_only: bool,
    /// Whether the metrics below come from the node itself.
    pub answering: bool,
    /// Its report did not come in time, but the leader has heard from it meanwhile.
    pub late: bool,
    /// The nodes in service that it has been unable to reach for some seconds.
    pub unreachable: Vec<NodeId>,
    pub address: String,
    pub domain: String,
    /// The users who have reached one of its limits.
    pub at_limit: Vec<(u32, Limit)>,
    /// Its busiest programs.
    pub programs: Vec<ProgramStatus>,
    /// The jobs and commands of its programs.
    pub processes: Vec<JobProcesses>,
    /// The programs that its drain waits for.
    pub dependants: Vec<Dependant>,
    #[serde(skip)]
    pub ages_ms: Vec<(TxnId, u64)>,
    /// The members that call it from other addresses than those on record.
    #[serde(skip)]
    pub misplaced: Vec<(NodeId, String)>,
    /// The members that call it, and to which it cannot connect.
    #[serde(skip)]
    pub undiallable: Vec<NodeId>,
    /// What its flash has taken for each payer, over all its starts.
    pub written_by: Vec<(Payer, u64)>,
    #[serde(flatten)]
    pub counters: Counters,
}

/// Without the directory the totals are unknown, which must not look like zero.
fn totals_or_nulls<S: Serializer>(
    directory: &Option<DirectoryStatus>,
    out: S,
) -> Result<S::Ok, S::Error> {
    match directory {
        Some(directory) => directory.serialize(out),
        None => out.collect_map([("under_protected_bytes", ()), ("lost_bytes", ())]),
    }
}

impl Node {
    fn new(status: NodeStatus) -> Self {
        let NodeStatus {
            id,
            state,
            address,
            domain,
            is_directory_only,
            report,
            is_late,
            programs_only,
        } = status;
        let answering = report.is_some();
        let mut report = report.unwrap_or_default();
        report.counters.entry("directory_only".into()).or_insert(is_directory_only.into());
        for name in PROMISED_COUNTERS {
            report.counters.entry(name.into()).or_default();
        }
        Self {
            id,
            state,
            pid: answering.then_some(report.pid),
            dir: answering.then_some(report.dir),
            release: answering.then_some(report.release.name),
            voter: report.voter,
            leader: report.leader,
            programs_only: programs_only == ProgramsOnly::Yes,
            awaits_programs_only: programs_only == ProgramsOnly::AfterDrain,
            answering,
            late: is_late,
            unreachable: report.unreachable,
            address,
            domain,
            at_limit: report.at_limit,
            programs: report.programs,
            processes: report.processes,
            dependants: report.dependants,
            ages_ms: report.ages_ms,
            misplaced: report.misplaced,
            undiallable: report.undiallable,
            written_by: report.written_by,
            counters: report.counters,
        }
    }

    fn unheard_of(config: &Config) -> Self {
        let (address, domain) = (config.address.clone(), config.domain.clone().unwrap_or_default());
        Self::new(NodeStatus {
            id: config.id,
            state: NodeState::Joining,
            address,
            domain,
            is_directory_only: !config.runs_programs(),
            report: None,
            is_late: false,
            programs_only: if config.is_programs_only() {
                ProgramsOnly::Yes
            } else {
                ProgramsOnly::No
            },
        })
    }

    pub fn counter(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    /// Whether the pool may keep shards or a vote on it.
    pub fn is_keeper(&self) -> bool {
        self.state != NodeState::Drained && !self.programs_only
    }

    /// Whether its present process has joined the pool.
    pub fn has_joined(&self) -> bool {
        self.counter("ready") == 1
    }

    pub fn state_name(&self) -> String {
        format!("{:?}", self.state).to_lowercase()
    }

    pub fn role_name(&self) -> &'static str {
        match (self.leader, self.voter, self.counter("directory_only") > 0) {
            (true, _, false) => "leader",
            (true, _, true) => "leader, directory-only",
            (_, true, false) => "voter",
            (_, true, true) => "voter, directory-only",
            (.., true) => "directory-only",
            _ if self.programs_only => "programs-only",
            _ => "",
        }
    }
}

impl Report {
    pub fn new<'a>(
        status: PoolStatus,
        stand_ins: impl IntoIterator<Item = (&'a Config, Presence)>,
    ) -> Self {
        let mut nodes: BTreeMap<_, _> =
            status.nodes.into_iter().map(|node| (node.id, Node::new(node))).collect();
        let counted: Vec<NodeId> =
            nodes.values().filter(|node| node.state.serves()).map(|node| node.id).collect();
        for (config, presence) in stand_ins {
            let node = nodes.entry(config.id).or_insert_with(|| Node::unheard_of(config));
            // Its id is served by a process that `up` did not start.
            if node.answering && !presence.running && node.pid != presence.pid {
                continue;
            }
            (node.pid, node.dir) = (presence.pid, Some(config.dir.first().display().to_string()));
            if !presence.running && node.state != NodeState::Drained {
                (node.state, node.voter, node.leader) = (NodeState::Down, false, false);
            }
        }
        for node in nodes.values_mut() {
            // A drained one too, since joining may put it back in service.
            if node.answering && !node.has_joined() {
                node.state = NodeState::Joining;
            }
        }
        let (mut directory, problems) = match status.directory {
            Ok(directory) => (Some(directory), Vec::new()),
            Err(why) => (None, vec![why]),
        };
        for id in directory.iter().flat_map(|it| &it.safety.voters) {
            nodes.entry(*id).and_modify(|it| it.voter |= it.late && it.state.serves());
        }
        for (id, it) in directory.iter().flat_map(|it| &it.releases) {
            let known = Some(it.name.clone()).filter(|name| !name.is_empty());
            nodes.entry(*id).and_modify(|node| node.release = node.release.take().or(known));
        }
        let gone: Vec<_> = counted.iter().filter(|id| !nodes[id].state.serves()).collect();
        let is_ahead_of_the_pool =
            directory.is_some() && gone.iter().any(|id| nodes[id].state == NodeState::Down);
        if let Some(directory) = &mut directory {
            // Until its lease ends, the directory still counts a dead node's shards as copies.
            let doubtful_bytes = gone.iter().filter_map(|id| directory.held_bytes.get(id)).sum();
            directory.under_protected_bytes = directory.under_protected_bytes.max(doubtful_bytes);
        }
        let nodes = Vec::from_iter(nodes.into_values());
        let leader = nodes.iter().find(|node| node.leader).map(|node| &node.counters);
        let exposed = directory.as_ref().map(|it| it.under_protected_bytes).filter(|&it| it > 0);
        let mut repair = exposed.map(|left_bytes| Progress::of(leader, "repair", left_bytes));
        if let Some((repair, directory)) = repair.as_mut().zip(directory.as_ref()) {
            repair.waits_s = directory.repair_waits_s;
        }
        let held = directory.iter().flat_map(|directory| {
            directory.safety.drains.keys().filter_map(|id| directory.held_bytes.get(id).copied())
        });
        let drain =
            held.reduce(|a, b| a + b).map(|left_bytes| Progress::of(leader, "drain", left_bytes));
        let (health, notes) = (Health::Unavailable, Vec::new());
        Self { health, problems, notes, directory, repair, drain, nodes, is_ahead_of_the_pool }
            .diagnosed()
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// A process's job and command.
    pub fn job_of(&self, node: NodeId, pid: u32) -> [String; 2] {
        let found = self
            .node(node)
            .and_then(|node| node.processes.iter().find(|it| it.pids.contains(&pid)));
        found.map_or([format!("{node}:{pid}"), "-".into()], |it| {
            [it.job.clone(), it.command.clone()]
        })
    }

    /// How long ago a write transaction's begin was called, if its node says.
    pub fn age_of(&self, txn: TxnId) -> String {
        let found = self.node(txn.node).and_then(|node| node.ages_ms.iter().find(|it| it.0 == txn));
        found.map_or("-".into(), |(_, ms)| duration(ms / 1000))
    }

    pub fn voters(&self) -> usize {
        self.nodes.iter().filter(|node| node.voter).count()
    }

    /// The nodes in service that the leader wants as voters.
    fn wanted_voters(&self) -> impl Iterator<Item = &Node> {
        let wanted = self.directory.iter().flat_map(|it| &it.safety.wanted_voters);
        wanted.filter_map(|&id| self.node(id)).filter(|node| node.state == NodeState::Up)
    }

    /// Says so if fewer voters answer than waiting can bring. A node with a failed drive may never vote.
    pub fn awaited_votes(&self) -> Option<String> {
        let is_able = |it: &&Node| it.voter || it.counter("flash_drives_failed") == 0;
        self.voters_short_of(self.wanted_voters().filter(is_able).count())
    }

    fn voters_short_of(&self, wanted: usize) -> Option<String> {
        (self.voters() < wanted).then(|| format!("{} of {wanted} voters answer", self.voters()))
    }

    /// What is wrong with the votes, until every node that the leader wants as a voter says that it is
    /// one. No vote is on its way to a node with a failed drive, which is a problem of its own.
    pub fn unsettled_votes(&self) -> Option<String> {
        let voters = &self.directory.as_ref()?.safety.voters;
        let missing = self.wanted_voters().filter(|it| {
            !(it.voter && voters.contains(&it.id)) && it.counter("flash_drives_failed") == 0
        });
        let missing = Vec::from_iter(missing.map(|node| node.id));
        self.voters_short_of(self.wanted_voters().count()).or_else(|| {
            missing.first().map(|_| format!("votes are still moving to {}", list("node", &missing)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_killed_node_is_down_and_its_copies_are_doubted_before_its_lease_ends() {
        let config =
            Config::parse("id = 0\naddress = 'a:1'\nseeds = ['a:1']\ndir = '/d'\nmemory = '1GiB'")
                .unwrap();
        let node = NodeStatus {
            is_directory_only: false,
            programs_only: ProgramsOnly::No,
            id: NodeId(0),
            state: NodeState::Up,
            address: "a:1".into(),
            domain: "a".into(),
            report: None,
            is_late: false,
        };
        let directory =
            DirectoryStatus { held_bytes: [(NodeId(0), 99)].into(), ..Default::default() };
        let status = PoolStatus { directory: Ok(directory), nodes: vec![node] };
        let report = Report::new(status, [(&config, Presence { pid: Some(7), running: false })]);
        let json = serde_json::to_value(report).unwrap();
        assert_eq!(json["under_protected_bytes"], 99);
        assert_eq!(json["nodes"][0]["state"], "down");
        assert_eq!(json["nodes"][0]["pid"], 7);
        assert_eq!(json["nodes"][0]["flash_used_bytes"], 0);
    }
}
