//! What the pool says of itself, joined with what this machine knows of its stand-ins. Pure.

use std::collections::BTreeMap;

use saltpan_node::{Config, Presence};
use saltpan_proto::directory::NodeState;
use saltpan_proto::status::{Counters, DirectoryStatus, NodeReport, NodeStatus, PoolStatus};
use saltpan_proto::{NodeId, Size, VOTERS};
use serde::{Serialize, Serializer};

use crate::table::count;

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
    /// `healthy`, `degraded`, `data lost` or `unavailable`.
    pub health: &'static str,
    /// What is wrong, each with what to do about it.
    pub problems: Vec<String>,
    /// What is worth knowing.
    pub notes: Vec<String>,
    #[serde(flatten, serialize_with = "totals_or_nulls")]
    pub directory: Option<DirectoryStatus>,
    pub nodes: Vec<Node>,
    /// A node is gone that the directory still counts on.
    #[serde(skip)]
    pub is_ahead_of_the_pool: bool,
}

#[derive(Clone, Serialize)]
pub struct Node {
    pub id: NodeId,
    pub state: NodeState,
    /// Of a stopped stand-in, its last process.
    pub pid: Option<u32>,
    pub dir: Option<String>,
    pub voter: bool,
    pub leader: bool,
    /// Whether the figures below are its own word.
    pub answering: bool,
    pub address: String,
    pub domain: String,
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
    fn new(NodeStatus { id, state, address, domain, report }: NodeStatus) -> Self {
        let answering = report.is_some();
        let NodeReport { pid, dir, voter, leader, mut counters } = report.unwrap_or_default();
        for name in PROMISED_COUNTERS {
            counters.entry(name.into()).or_default();
        }
        let (pid, dir) = (answering.then_some(pid), answering.then_some(dir));
        Self { id, state, pid, dir, voter, leader, answering, address, domain, counters }
    }

    fn unheard_of(config: &Config) -> Self {
        let (address, domain) = (config.address.clone(), config.domain.clone().unwrap_or_default());
        Self::new(NodeStatus {
            id: config.id,
            state: NodeState::Joining,
            address,
            domain,
            report: None,
        })
    }

    pub fn counter(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    /// Whether its present process has joined the pool.
    pub fn has_joined(&self) -> bool {
        self.counter("ready") == 1
    }

    pub fn state_name(&self) -> String {
        format!("{:?}", self.state).to_lowercase()
    }

    pub fn role_name(&self) -> &'static str {
        match (self.leader, self.voter) {
            (true, _) => "leader",
            (_, true) => "voter",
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
            (node.pid, node.dir) = (presence.pid, Some(config.dir.display().to_string()));
            if !presence.running && node.state != NodeState::Drained {
                (node.state, node.voter, node.leader) = (NodeState::Down, false, false);
            }
        }
        for node in nodes.values_mut() {
            if node.answering && !node.has_joined() && node.state != NodeState::Drained {
                node.state = NodeState::Joining;
            }
        }
        let (mut directory, problems) = match status.directory {
            Ok(directory) => (Some(directory), Vec::new()),
            Err(why) => (None, vec![why]),
        };
        let gone: Vec<_> = counted.iter().filter(|id| !nodes[id].state.serves()).collect();
        let is_ahead_of_the_pool =
            directory.is_some() && gone.iter().any(|id| nodes[id].state == NodeState::Down);
        if let Some(directory) = &mut directory {
            // Until its lease ends, the directory still counts a dead node's shards as copies.
            let doubtful_bytes = gone.iter().filter_map(|id| directory.held_bytes.get(id)).sum();
            directory.under_protected_bytes = directory.under_protected_bytes.max(doubtful_bytes);
        }
        let nodes = nodes.into_values().collect();
        Self { health: "", problems, notes: Vec::new(), directory, nodes, is_ahead_of_the_pool }
            .diagnosed()
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn voters(&self) -> usize {
        self.nodes.iter().filter(|node| node.voter).count()
    }

    /// How many voters the nodes that are in service can supply.
    pub fn voters_wanted(&self) -> usize {
        self.nodes.iter().filter(|node| node.state == NodeState::Up).count().min(VOTERS)
    }

    fn diagnosed(mut self) -> Self {
        self.diagnose_directory();
        self.diagnose_nodes();
        let members = self.nodes.iter().filter(|node| node.state != NodeState::Drained).count();
        self.notes.extend(small_pool_cost(members));
        self.health = match &self.directory {
            None => "unavailable",
            Some(directory) if directory.lost_bytes > 0 => "data lost",
            Some(_) if self.problems.is_empty() => "healthy",
            Some(_) => "degraded",
        };
        self
    }

    fn diagnose_directory(&mut self) {
        let Some(directory) = &self.directory else {
            if self.nodes.iter().any(|node| node.answering) {
                self.problems.push(
                    "the range directory needs most of its voters: start the nodes that are down, or \
                     if their disks are gone for good, run `saltpan rebuild-directory`".into(),
                );
            }
            return;
        };
        if directory.lost_bytes > 0 {
            self.problems.push(format!(
                "{} cannot be read: bring back a node that held them, or overwrite the lost ranges",
                Size(directory.lost_bytes)
            ));
        }
        if directory.under_protected_bytes > 0 {
            self.problems.push(format!(
                "{} would not survive two more losses: stop no node until repair has finished",
                Size(directory.under_protected_bytes)
            ));
        }
        if self.voters() < self.voters_wanted() {
            self.problems.push(format!(
                "{} of {} voters answer: stop no node until the others are replaced",
                self.voters(),
                self.voters_wanted()
            ));
        }
    }

    fn diagnose_nodes(&mut self) {
        let mut complain = |affected: fn(&Node) -> bool, what: &str| {
            let ids: Vec<_> = self
                .nodes
                .iter()
                .filter(|node| affected(node))
                .map(|node| node.id.to_string())
                .collect();
            if !ids.is_empty() {
                self.problems.push(format!(
                    "{} ({}) {what}",
                    count(ids.len(), "node"),
                    ids.join(", ")
                ));
            }
        };
        complain(|node| node.state == NodeState::Joining, "still joining: give them a moment");
        complain(
            |node| node.state == NodeState::Down,
            "down: start with `saltpan up`, or on real machines `systemctl start saltpan`",
        );
        complain(
            |node| node.state.serves() && !node.answering,
            "not answering: frozen, cut off or overloaded",
        );
    }
}

fn small_pool_cost(members: usize) -> Option<String> {
    let cost = match members {
        1 => "keeps one copy: losing that node loses everything",
        2 => "keeps two copies, and stops while either node is down",
        3 => "stops while two nodes are down, and may lose its last commits if both stay lost",
        4 => "keeps data safe from two losses, but stops while two nodes are down",
        _ => return None,
    };
    Some(format!(
        "a pool of {} {cost}; it takes five voters, so five nodes, to carry on through two losses",
        count(members, "node")
    ))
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
            id: NodeId(0),
            state: NodeState::Up,
            address: "a:1".into(),
            domain: "a".into(),
            report: None,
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
