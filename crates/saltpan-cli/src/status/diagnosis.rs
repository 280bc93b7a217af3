//! What a report's metrics mean: the pool's health, its problems, and what to do about each. Pure.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::NodeState;
use saltpan_proto::safety::{DrainWait, may_commit, spare_votes_due};
use saltpan_proto::share::Limit;
use saltpan_proto::{NodeId, Size, TOLERATED_LOSSES, VOTERS};

use super::report::{Health, Node, Report};
use crate::accounts::user_name;
use crate::words::{count, duration, list};

/// No more nodes than these are named for their cut links.
const MAX_CUT_NODES: usize = 8;
const MAX_FAILING_SCHEDULES: usize = 8;

impl Report {
    /// Fills in `health`, `problems` and `notes`.
    pub(super) fn diagnosed(mut self) -> Self {
        self.diagnose_absences();
        self.diagnose_directory();
        self.diagnose_drains();
        self.diagnose_votes();
        self.diagnose_domains();
        self.diagnose_addresses();
        self.diagnose_links();
        self.diagnose_nodes();
        self.diagnose_conversions();
        self.diagnose_releases();
        self.diagnose_stores();
        let members = self.storage_nodes().count();
        self.notes.extend(small_pool_cost(members));
        let limits = self.limits_reached();
        self.health = match &self.directory {
            None => Health::Unavailable,
            Some(directory) if directory.lost_bytes > 0 => Health::DataLost,
            Some(_) if !self.problems.is_empty() => Health::Degraded,
            Some(_) if !limits.is_empty() => Health::UserAtLimit,
            Some(_) => Health::Healthy,
        };
        self.problems.extend(limits);
        self
    }

    /// One line for each user and limit, however many nodes report it.
    fn limits_reached(&self) -> Vec<String> {
        let mut reached: BTreeMap<(u32, Limit), Vec<String>> = BTreeMap::new();
        for node in &self.nodes {
            for &key in &node.at_limit {
                reached.entry(key).or_default().push(node.id.to_string());
            }
        }
        for (&uid, user) in self.directory.iter().flat_map(|directory| &directory.users) {
            reached.extend(user.at_limit.iter().map(|&limit| ((uid, limit), Vec::new())));
        }
        let line = |((uid, limit), nodes): ((u32, Limit), Vec<String>)| {
            let place = match nodes.len() {
                0 => String::new(),
                1..=8 => format!("on node {}, ", nodes.join(", ")),
                many => format!("on {many} nodes, "),
            };
            format!("{place}user {} ({uid}) has reached {}", user_name(uid), limit.describe())
        };
        reached.into_iter().map(line).collect()
    }

    fn diagnose_stores(&mut self) {
        for node in &self.nodes {
            if let stores @ 1.. = node.counter("unmapped_stores") {
                self.notes.push(format!(
                    "nothing maps {} in the archives, which may be the only copy of something \
                     lost, or be needed by a copy of the pool; node {}'s log names each: \
                     delete its folder once nobody needs its `data.zarr`",
                    count(stores as usize, "store"),
                    node.id
                ));
            }
        }
    }

    fn diagnose_absences(&mut self) {
        let Some(directory) = &self.directory else { return };
        let is_away =
            |&id: &NodeId| !self.node(id).is_some_and(|it| it.state.serves() && it.answering);
        let awaited = Vec::from_iter(directory.awaited.iter().copied().filter(is_away));
        if !awaited.is_empty() {
            let readers = match directory.awaited_bytes {
                0 => String::new(),
                bytes => format!(", as do the readers of {}", Size(bytes)),
            };
            self.problems.push(format!(
                "the pool is starting, and waits for {}{readers}: if they will not come, run \
                 `saltpan hold --cancel`",
                list("node", &awaited)
            ));
        }
        let mut by_time = BTreeMap::<_, Vec<_>>::new();
        for (&node, &left_s) in &directory.holds {
            by_time.entry(left_s).or_default().push(node);
        }
        self.notes.extend(by_time.into_iter().map(|(left_s, nodes)| {
            format!("{} on hold for {} more", list("node", &nodes), duration(left_s.into()))
        }));
    }

    fn diagnose_directory(&mut self) {
        // Otherwise the first problem is the nodes' own account of what it waits for.
        let Some(directory) = &self.directory else { return };
        if directory.lost_bytes > 0 {
            let is_only_old = directory.lost.is_empty() && !directory.lost_versions.is_empty();
            let cure =
                if is_only_old { "let the old versions go" } else { "overwrite the lost ranges" };
            let source = match directory.bad_chunks {
                0 => "bring back a node that held them".into(),
                chunks => format!(
                    "bring back any node that held them, put back the {} that reads have found damaged \
                     or gone in an archive (each read's error names its file)",
                    count(chunks as usize, "chunk")
                ),
            };
            self.problems.push(format!(
                "{} cannot be read: {source}, or {cure}",
                Size(directory.lost_bytes)
            ));
        }
        if let [first, others @ ..] = &directory.lost_versions[..] {
            let more = match others.len() {
                0 => String::new(),
                more => format!(" (and {})", count(more, "more version")),
            };
            self.problems.push(format!(
                "an old version of {:?} has lost bytes, and is kept by {}{more}: keep the old disks, \
                 or delete the snapshots and end the programs",
                first.array,
                first.held_by.join(", ")
            ));
        }
        let recoveries = &directory.forced_recoveries;
        let mut stopped = Vec::from_iter(directory.users.keys().copied());
        stopped.retain(|&uid| recoveries.awaiting(uid).is_some());
        if let Some(what) = stopped.first().and_then(|&uid| recoveries.awaiting(uid)) {
            self.problems.push(format!(
                "{what}: {} must each run `saltpan doubts accept`",
                list("user", &Vec::from_iter(stopped.into_iter().map(user_name)))
            ));
        } else if !recoveries.last_changes_unix_s.is_empty() {
            self.notes.push(
                "since a forced recovery, a user is served only after `saltpan doubts accept`; all \
                 owners have run it, and an operator can end this with `--everyone`"
                    .into(),
            );
        }
        let failing = directory.failing_schedules.iter().take(MAX_FAILING_SCHEDULES);
        self.notes.extend(failing.map(|(key, it)| crate::schedule::describe_failure(key, it)));
        if directory.doubts > 0 {
            self.problems.push(format!(
                "the rebuild left {} in doubt, whose arrays cannot be used: `saltpan doubts` lists \
                 what their owners must keep or undo",
                count(directory.doubts as usize, "change")
            ));
        }
        if let Some(repair) = self.repair {
            let advice =
                if repair.is_stalled { ", and give it more nodes or free flash" } else { "" };
            self.problems.push(format!(
                "{} would not survive two more losses; repair {repair}: stop no node{advice}",
                Size(directory.under_protected_bytes)
            ));
        }
        if let bytes @ 1.. = directory.safety.lacking_third_parity_bytes {
            self.problems.push(format!(
                "{} of large extents would survive two more losses, but not yet three: they get their \
                 third parity in the background; if it lasts, start the nodes that are down, or free flash",
                Size(bytes)
            ));
        }
        if directory.lost_is_cut_short {
            self.notes.push(format!(
                "the list of lost ranges is cut short; it is followed by the totals of {} of the {} \
                 found to have lost bytes",
                directory.lost_arrays.len(),
                count(directory.lost_array_count as usize, "array")
            ));
        }
    }

    fn diagnose_drains(&mut self) {
        let (Some(directory), Some(drain)) = (&self.directory, self.drain) else { return };
        let drains = directory.safety.drains.iter().map(|(&id, &wait)| (id, wait));
        let (prepared, working): (Vec<_>, Vec<_>) =
            drains.partition(|&(_, wait)| wait == DrainWait::Operator);
        let describe = |&(id, wait): &_| format!("node {id}: {}", self.describe_wait(id, wait));
        let mut notes = Vec::from_iter(prepared.iter().map(describe));
        match &working[..] {
            [] => {}
            [first, ..] if drain.is_stalled => {
                let problem = format!("the drain {drain}; {}", describe(first));
                self.problems.push(problem);
            }
            _ => notes.push(format!("the drain {drain}")),
        }
        self.notes.extend(notes);
    }

    fn diagnose_votes(&mut self) {
        if let Some(why) = self.unsettled_votes() {
            return self.problems.push(format!("{why}: stop no node until the votes have settled"));
        }
        let Some(directory) = &self.directory else { return };
        let (safety, keepers) = (&directory.safety, self.nodes.iter().filter(|it| it.is_keeper()));
        let is_away = |id| self.node(id).is_none_or(|it| !it.state.serves());
        let staying = keepers.clone().filter(|it| it.state != NodeState::Draining).count();
        if staying >= VOTERS && safety.spare_votes(is_away) < spare_votes_due(staying) {
            let harm = match may_commit(safety.voters.len(), keepers.count()) {
                true => "two more losses would stop the pool",
                false => "commits are refused",
            };
            let cure = match safety.too_small_to_vote {
                0 => "start or add one",
                _ => {
                    "start or add a directory-only one, since the directory is too large for the others"
                }
            };
            let present = safety.voters.iter().filter(|&&id| !is_away(id)).count();
            self.problems.push(format!(
                "{present} of {VOTERS} voters are up, so {harm}: stop no node, and {cure}"
            ));
        }
    }

    /// What the pool could not do without, although it survives the loss of any two nodes.
    fn diagnose_domains(&mut self) {
        let Some(safety) = self.directory.as_ref().map(|it| &it.safety) else { return };
        let mut notes = Vec::new();
        let keepers = self.nodes.iter().filter(|it| it.is_keeper());
        let domains = BTreeSet::from_iter(keepers.map(|it| &it.domain));
        let of_voters = safety.voters.iter().filter_map(|&id| self.node(id));
        for domain in BTreeSet::from_iter(of_voters.map(|it| &it.domain)) {
            let is_inside = |id| self.node(id).is_some_and(|it| it.domain == *domain);
            let own = safety.voters.iter().filter(|&&id| is_inside(id)).count();
            if domains.len() > 1 && own > 1 && safety.spare_votes(is_inside) < 0 {
                notes.push(format!(
                    "failure domain {domain:?} has {own} of the {} votes, so stopping it stops the pool",
                    safety.voters.len()
                ));
            }
        }
        let mut sizes = BTreeMap::<_, usize>::new();
        self.storage_nodes().for_each(|it| *sizes.entry(&it.domain).or_default() += 1);
        let large = sizes.iter().filter(|&(_, &nodes)| nodes > TOLERATED_LOSSES.into());
        for (domain, _) in large.filter(|_| sizes.len() == usize::from(TOLERATED_LOSSES)) {
            notes.push(format!(
                "data does not survive the loss of failure domain {domain:?}, since shards are kept apart \
                 only among three domains or more: add a third, or stop at most two nodes at a time"
            ));
        }
        if safety.unusable_flash_bytes > safety.usable_flash_bytes / 10 {
            notes.push(format!(
                "only {} of the flash can be filled, and {} cannot, since each extent lies in three failure \
                 domains: add flash to the smaller ones",
                Size(safety.usable_flash_bytes),
                Size(safety.unusable_flash_bytes)
            ));
        }
        self.notes.extend(notes);
    }

    /// Those that hold shards, or will when they are back.
    fn storage_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|it| {
            it.is_keeper() && it.state != NodeState::Draining && it.counter("directory_only") == 0
        })
    }

    /// A caller whose node answers is a clone, and stops by itself.
    fn diagnose_addresses(&mut self) {
        let callers = BTreeSet::from_iter(self.nodes.iter().flat_map(|node| &node.misplaced));
        let waits = |(id, address): &&(NodeId, String)| {
            self.directory.is_some()
                && self.node(*id).is_some_and(|node| !node.answering && node.address != *address)
        };
        let problems = Vec::from_iter(callers.into_iter().filter(waits).map(|(id, address)| {
            format!(
                "node {id} calls from {address}, which is not its address on record: if it has \
                 moved there, run `saltpan move-node {id} {address}`; if that is a copy, stop it"
            )
        }));
        self.problems.extend(problems);
    }

    /// Names the node with the most cut links, and so on with the links that are left.
    fn diagnose_links(&mut self) {
        let is_running =
            |id| self.node(id).is_some_and(|it| it.state.serves() && (it.answering || it.late));
        let mut cuts = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for node in self.nodes.iter().filter(|it| it.state.serves()) {
            for &peer in node.unreachable.iter().filter(|&&it| is_running(it)) {
                cuts.entry(node.id).or_default().insert(peer);
                cuts.entry(peer).or_default().insert(node.id);
            }
        }
        for _ in 0..MAX_CUT_NODES {
            let worst = cuts.iter().max_by_key(|(_, peers)| peers.len()).map(|(&id, _)| id);
            let Some((id, peers)) = worst.and_then(|id| cuts.remove_entry(&id)) else { return };
            cuts.retain(|_, peers| !(peers.remove(&id) && peers.is_empty()));
            self.problems.push(format!(
                "node {id} is cut off from {}, so reads and writes there may fail: mend the network, or stop it",
                list("node", &Vec::from_iter(peers))
            ));
        }
    }

    fn diagnose_conversions(&mut self) {
        self.notes.extend(self.nodes.iter().filter(|it| it.awaits_programs_only).map(|Node { id, .. }| {
            format!(
                "node {id} has `programs_only`, but keeps its shards and any vote until you run \
                 `saltpan drain {id}`; then restart it"
            )
        }));
    }

    fn diagnose_nodes(&mut self) {
        let undiallable = BTreeSet::from_iter(self.nodes.iter().flat_map(|it| &it.undiallable));
        let is_blocked = |node: &Node| !node.state.serves() && undiallable.contains(&node.id);
        let in_use =
            BTreeSet::from_iter(self.nodes.iter().filter(|it| it.answering).map(|it| &it.address));
        let is_replaced = |node: &Node| !node.answering && in_use.contains(&node.address);
        let has_other_history = |node: &Node| {
            let counter = saltpan_proto::status::other_history_counter(node.id);
            !node.state.serves()
                && self.nodes.iter().any(|it| it.state.serves() && it.counter(&counter) > 0)
        };
        let refuses = |node: &Node| {
            let counter = saltpan_proto::status::refusal_counter(node.id);
            !node.answering && self.nodes.iter().any(|it| it.counter(&counter) > 0)
        };
        let is_shut_out =
            |node: &Node| is_blocked(node) || has_other_history(node) || refuses(node);
        let mut complain = |affected: &dyn Fn(&Node) -> bool, what: &str| {
            let (spare, needed): (Vec<_>, Vec<_>) =
                self.nodes.iter().filter(|it| affected(it)).partition(|it| it.programs_only);
            // The pool needs nothing of a node that only runs programs.
            for (nodes, noun, lines) in [
                (needed, "node", &mut self.problems),
                (spare, "programs-only node", &mut self.notes),
            ] {
                let ids = Vec::from_iter(nodes.iter().map(|it| it.id));
                lines.extend(ids.first().map(|_| format!("{} {what}", list(noun, &ids))));
            }
        };
        complain(
            &refuses,
            "taking connections, but with another key or protocol version: do not rebuild or resume the directory; restart all nodes with one build and one key file, or see what else has the port",
        );
        complain(
            &is_blocked,
            "running, but down because the others cannot connect to them: open the port in the firewall, and check `address` and `listen`",
        );
        complain(
            &has_other_history,
            "kept out by another history of the directory, which may have commits that the pool lacks: see \"Two histories\" in docs/recovery.md",
        );
        complain(
            &|node| node.state == NodeState::Joining && !is_shut_out(node),
            "still joining: give them a moment",
        );
        complain(
            &|node| node.state == NodeState::Down && is_replaced(node),
            "down, and another node has taken the address: retire with `saltpan drain`, or record a new one with `saltpan move-node`",
        );
        complain(
            &|node| node.state == NodeState::Down && !is_shut_out(node) && !is_replaced(node),
            "down: start with `saltpan up`, or on real machines `systemctl start saltpan`",
        );
        complain(
            &|node| node.state.serves() && !node.answering && !node.late && !refuses(node),
            "not answering: frozen, cut off or overloaded",
        );
        complain(
            &|node| node.state.serves() && node.late && !refuses(node),
            "heard by the leader, but with no report in time: the pool is busy, or the asking node cannot reach them; ask again",
        );
        complain(
            &|node| node.counter("open_writes_under_protected") > 0,
            "still replacing lost shards of writes that are not committed: stop no other node until that is done",
        );
        complain(
            &|node| node.counter("flash_slow") > 0,
            "with a slow disk, which reads and writes go round: if it lasts, `saltpan drain` and replace it",
        );
        complain(
            &|node| node.counter("answers_slow") > 0,
            "with a slow link or processor, which reads and writes go round: if it lasts, `saltpan drain` and look at the machine",
        );
        complain(
            &|node| node.counter("quarantined_shards") + node.counter("flash_files_unreadable") > 0,
            "with shards that are damaged, unreadable or deleted: repair replaces them; look at the disk",
        );
        complain(
            &|node| node.counter("flash_crowded_out") > 0 && node.counter("directory_only") == 0,
            "with drives that other files have filled, so writes may get `NoSpace`: remove those files, or lower `flash`",
        );
        complain(
            &|node| node.counter("flash_drives_failed") > 0,
            "with a failed drive, which its log names: repair replaces its shards; replace the drive and restart the node",
        );
        complain(
            &|node| node.counter("directory_entries_given_up") > 0,
            "back with commits that the pool went on without, at a rebuild or `resume --lost`: have users check their last results from before that, then restart the node",
        );
        complain(
            &|node| node.counter("key_file_unusable") > 0,
            "with a key file that a restart could not use: copy it from another machine",
        );
        let rotating = self.nodes.iter().filter(|node| node.counter("key_has_previous") > 0);
        if let ids @ [_, ..] = &Vec::from_iter(rotating.map(|node| node.id))[..] {
            self.notes.push(format!(
                "the old key still opens {}: run `saltpan key retire`, and copy its file",
                list("node", ids)
            ));
        }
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
    use saltpan_proto::safety::Safety;
    use saltpan_proto::status::{DirectoryStatus, NodeReport, NodeStatus, PoolStatus};

    use super::*;

    /// Each letter is the domain of a node that is up. The first few vote.
    fn report(domains: &str, voters: u32, mut safety: Safety) -> Report {
        safety.voters = (0..voters).map(NodeId).collect();
        safety.wanted_voters = safety.voters.clone();
        let nodes = (0..).zip(domains.chars()).map(|(id, domain)| NodeStatus {
            id: NodeId(id),
            state: NodeState::Up,
            address: id.to_string(),
            domain: domain.into(),
            is_directory_only: false,
            report: Some(NodeReport {
                voter: id < voters,
                counters: [("ready".into(), 1)].into(),
                ..NodeReport::default()
            }),
            is_late: false,
            programs_only: Default::default(),
        });
        let directory = Ok(DirectoryStatus { safety, ..DirectoryStatus::default() });
        Report::new(PoolStatus { directory, nodes: nodes.collect() }, [])
    }

    #[test]
    fn the_voters_are_compared_with_the_promise_and_not_with_those_that_can_be_had() {
        let problems = |voters| {
            report("abcdefgh", voters, Safety { too_small_to_vote: 3, ..Safety::default() })
                .problems
        };
        assert!(problems(5).is_empty());
        assert!(problems(4)[0].starts_with("4 of 5 voters are up, so two more losses would stop"));
        assert!(problems(2)[0].contains("commits are refused"));
    }

    #[test]
    fn domains_that_do_not_protect_the_data_or_leave_flash_unused_are_named() {
        let count = |domains, safety, what| {
            report(domains, 5, safety).notes.iter().filter(|it| it.contains(what)).count()
        };
        let does_not_survive = |domains| count(domains, Safety::default(), "data does not survive");
        assert_eq!(["abababab", "ababa", "abcabcab", "aaaaa"].map(does_not_survive), [2, 1, 0, 0]);
        let uneven = Safety { usable_flash_bytes: 3, unusable_flash_bytes: 4, ..Safety::default() };
        assert_eq!(count("abcabab", uneven, "can be filled"), 1);
    }
}
