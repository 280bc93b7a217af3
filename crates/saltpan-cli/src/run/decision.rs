//! What is to become of a job, given what its agents have posted. Pure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use saltpan_proto::NodeId;
use saltpan_proto::team::{ABSENCE_LIMIT, Break, Report};
use saltpan_team::record::{Phase, Plan};
use serde::{Deserialize, Serialize};

use super::placement::place;
use super::ranks::{Failure, Standing};
use crate::exit::TRY_AGAIN;

/// A node that has been absent for this long is lost to the job.
pub const LOST_AFTER: Duration = ABSENCE_LIMIT;
/// So is one that has been absent for this long, if its lease has ended and the team has given it up.
pub const CRASHED_AFTER: Duration = Duration::from_secs(1);
/// After the decider's own contact has been broken, the others get this long to post again.
const RECOVERY: Duration = Duration::from_secs(2);
/// A rank's death is its own failure only if every node is still there this much later.
const SETTLING: Duration = Duration::from_millis(500);
/// How long ranks get to exit by themselves.
const GRACE: Duration = Duration::from_secs(10);
/// How long a job waits while none of its nodes is in service yet.
const POOL_START: Duration = Duration::from_secs(60);

/// What a node has done to its part of a job. New kinds go last, since one job's launchers may be of
/// different releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disruption {
    #[default]
    None,
    /// It has restarted or lost its lease, and that has cost it its team or a rank.
    Restart,
    /// It has failed a read in the present step, and a rank has failed since.
    FailedRead,
}

/// An agent's post.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub attempt: u32,
    pub disruption: Disruption,
    /// This attempt began without the node, which was back before [`LOST_AFTER`], and wants its ranks.
    pub is_back: bool,
    pub total_steps: u64,
    pub ranks: Standing,
    pub report: Report,
    /// With `--mpi`: the agent's machine.
    #[serde(default)]
    pub host: String,
}

pub struct Heard {
    pub age: Duration,
    /// The node's lease has ended.
    pub is_down: bool,
    pub status: Status,
}

impl Heard {
    /// A longer silence may be the whole pool's, after which every node gets time to post again.
    fn has_crashed(&self) -> bool {
        self.is_down && (CRASHED_AFTER..LOST_AFTER).contains(&self.age)
    }
}

type Board = BTreeMap<NodeId, Heard>;

#[derive(Clone, Copy)]
pub struct Limits {
    pub expected_nodes: usize,
    pub max_restarts: u32,
    /// The ranks ask for restarts by themselves, for `--restart-every`.
    pub is_test: bool,
    /// Every MPI launcher can place ranks in blocks, and not all in any other way.
    pub needs_blocks: bool,
    pub fresh: Duration,
}

pub struct Decider {
    limits: Limits,
    last_contact: Instant,
    in_contact_since: Instant,
    attempt_since: (u32, Instant),
    trouble_since: Option<Instant>,
    /// How many agents have posted, and since when.
    arrived_since: (usize, Instant),
}

/// The nodes whose ranks have not all exited with success.
#[derive(Default)]
struct Survey<'a> {
    lost: Vec<NodeId>,
    /// Nodes without ranks that have asked for some.
    back: Vec<NodeId>,
    /// The posts about this attempt from the others.
    posts: Vec<(NodeId, &'a Status)>,
    /// The longest that one of those others has been silent.
    silence: Option<Duration>,
}

impl Decider {
    pub fn new(limits: Limits, now: Instant) -> Self {
        let attempt_since = (0, now);
        Self {
            limits,
            last_contact: now,
            in_contact_since: now,
            attempt_since,
            arrived_since: (0, now),
            trouble_since: None,
        }
    }

    /// The agent has read the plan and posted.
    pub fn note_contact(&mut self, attempt: u32, now: Instant) {
        if now - std::mem::replace(&mut self.last_contact, now) > self.limits.fresh {
            self.in_contact_since = now;
        }
        if attempt != self.attempt_since.0 {
            (self.attempt_since, self.trouble_since) = ((attempt, now), None);
        }
    }

    /// The next plan, if this one is to change. The time is also given in seconds since 1970.
    pub fn decide(
        &mut self,
        plan: &Plan,
        board: &Board,
        (now, now_s): (Instant, u64),
    ) -> Option<Plan> {
        let plan = plan.clone();
        if plan.phase == Phase::Starting {
            if board.len() > self.arrived_since.0 {
                self.arrived_since = (board.len(), now);
            }
            let waited = now - self.arrived_since.1;
            let is_time = board.len() >= self.limits.expected_nodes || waited > LOST_AFTER;
            return (is_time && !self.awaits_joining(board, waited))
                .then(|| self.start(Plan { shunned: Vec::new(), ..plan }, board));
        }
        let survey = self.survey(&plan, board, now);
        if survey.lost.is_empty() && survey.silence.is_none() {
            return Some(finish(plan, board));
        }
        let (fault, failure) = (survey.fault(self.limits.is_test), survey.failure());
        if failure.is_none() && survey.lost.is_empty() && !(plan.is_restartable && fault.is_some())
        {
            self.trouble_since = None;
            return None;
        }
        let troubled = now - *self.trouble_since.get_or_insert(now);
        let settling = if fault.is_some() { Duration::ZERO } else { SETTLING };
        if survey.silence.is_some_and(|silence| silence + settling > troubled) {
            return None;
        }
        let waits_for = |is_awaited: fn(&Standing) -> bool| {
            troubled < GRACE && survey.posts.iter().any(|(_, it)| is_awaited(&it.ranks))
        };
        match (fault, failure) {
            (Some(why), _) if plan.is_restartable && forbids_restart(&plan, board) => Some(stop(
                plan,
                1,
                format!("{why}, and the job has warned that it cannot be restarted"),
            )),
            (Some(_), _) if plan.is_restartable && self.awaits_joining(board, troubled) => None,
            (Some(why), _) if plan.is_restartable => {
                Some(self.restart(plan, board, &survey, (why, now_s)))
            }
            (Some(_), _) if waits_for(|ranks| ranks.running > 0) => None,
            (Some(why), _) => {
                Some(stop(plan, 1, format!("{why}, and the job was started without --restartable")))
            }
            _ if waits_for(|ranks| ranks.is_culprit_running) => None,
            (None, failure) => failure.map(|it| stop(plan, it.status, it.words.clone())),
        }
    }

    /// Whether to wait longer for a node that answers, but is not yet in service.
    fn awaits_joining(&self, board: &Board, waited: Duration) -> bool {
        let reports =
            || board.values().filter(|it| it.age <= self.limits.fresh).map(|it| &it.status.report);
        let limit = if reports().any(|it| it.is_up) { LOST_AFTER } else { POOL_START };
        waited < limit && reports().any(|it| !(it.is_up || it.is_draining || it.is_drained))
    }

    fn survey<'a>(&self, plan: &Plan, board: &'a Board, now: Instant) -> Survey<'a> {
        let current = || board.iter().filter(|(_, it)| it.status.attempt == plan.attempt);
        let is_given_up =
            current().any(|(_, it)| matches!(it.status.report.broken, Some(Break::NodeLost(_))));
        let back = current().filter(|(_, it)| it.status.is_back).map(|(&node, _)| node).collect();
        let mut survey = Survey { back, ..Survey::default() };
        for &node in BTreeSet::from_iter(&plan.placement) {
            let heard = board.get(&node);
            let age = heard.map_or(now - self.attempt_since.1, |it| it.age);
            let status = heard.map(|it| &it.status).filter(|it| it.attempt == plan.attempt);
            if status.is_some_and(|it| it.ranks.running == 0 && it.ranks.failure.is_none()) {
                continue;
            }
            let is_absent = age >= LOST_AFTER && now - self.in_contact_since >= RECOVERY
                || is_given_up && heard.is_some_and(Heard::has_crashed);
            if is_absent || status.is_some_and(|it| it.report.is_drained && plan.is_restartable) {
                survey.lost.push(node);
            } else {
                survey.posts.extend(status.map(|status| (node, status)));
                survey.silence = survey.silence.max(Some(age));
            }
        }
        survey
    }

    fn restart(
        &self,
        mut plan: Plan,
        board: &Board,
        survey: &Survey<'_>,
        (why, now_s): (String, u64),
    ) -> Plan {
        let before = plan.restarts.last().map_or(0, |restart| restart.after_steps);
        let steps = board.values().map(|it| it.status.total_steps).fold(before, u64::max);
        // A node's quick return is part of its loss, which has been counted.
        let counted = u32::from(survey.back.is_empty() || !survey.lost.is_empty());
        plan.fruitless_restarts =
            counted + if steps > before { 0 } else { plan.fruitless_restarts };
        let most = self.limits.max_restarts;
        if plan.fruitless_restarts > most {
            return stop(plan, 1, format!("{why}, and --max-restarts is {most}"));
        }
        // Two nodes may both reach the pool and not each other. One gets a second chance, and then goes.
        if plan.fruitless_restarts > 1 {
            plan.shunned.extend(survey.unreachable());
        } else {
            plan.shunned.clear();
        }
        // A read is given up only after a long time, so that node gets no second chance.
        plan.shunned.extend(survey.unreadable());
        let mut plan = self.start(plan, board);
        if plan.phase == Phase::Running {
            plan.note_restart(now_s, steps, why);
        }
        plan
    }

    fn start(&self, plan: Plan, board: &Board) -> Plan {
        let is_usable =
            |it: &Heard| it.age <= self.limits.fresh && it.status.report.is_up && !it.has_crashed();
        let mut nodes = Vec::from_iter(board.iter().filter(|it| is_usable(it.1)).map(|it| *it.0));
        if nodes.iter().any(|node| !plan.shunned.contains(node)) {
            nodes.retain(|node| !plan.shunned.contains(node));
        }
        if nodes.is_empty() {
            return stop(plan, TRY_AGAIN, "none of the job's nodes is in service".into());
        }
        let before = if self.limits.needs_blocks { &[][..] } else { &plan.placement };
        let placement = place(plan.ranks as usize, &nodes, before);
        Plan { attempt: plan.attempt + 1, placement, phase: Phase::Running, ..plan }
    }
}

impl Survey<'_> {
    /// What has happened to the job that is not its own doing.
    fn fault(&self, is_test: bool) -> Option<String> {
        let nodes = |has: fn(&Status) -> bool| {
            Vec::from_iter(self.posts.iter().filter(|it| has(it.1)).map(|it| it.0))
        };
        let is_leaving = !nodes(|it| it.report.verdict.is_leaving).is_empty();
        let draining = nodes(|it| it.report.is_draining);
        let is_disturbed = !nodes(|it| it.report.is_disturbed).is_empty();
        let restarted = nodes(|it| it.disruption == Disruption::Restart);
        (said(&self.lost, "lost").or_else(|| said(&restarted, "restarted")))
            .or_else(|| said(self.unreadable().as_slice(), "unable to read from the pool"))
            .or_else(|| said(self.unreachable().as_slice(), "out of reach"))
            .or_else(|| {
                is_leaving.then(|| {
                    said(&draining, "drained")
                        .or_else(|| said(&self.back, "back in service"))
                        .unwrap_or(
                            if is_test { "--restart-every was due" } else { "a drain began" }
                                .into(),
                        )
                })
            })
            .or_else(|| self.failure().filter(|_| is_disturbed).map(|it| it.words.clone()))
    }

    /// A node that the team could not reach, although none has been lost or has restarted. The two
    /// sides of a cut link blame each other, and the larger side is believed.
    fn unreachable(&self) -> Option<NodeId> {
        let mut blamed = BTreeMap::<NodeId, usize>::new();
        for (_, status) in &self.posts {
            if let Some(Break::NodeLost(node)) = status.report.broken {
                *blamed.entry(node).or_default() += 1;
            }
        }
        let unreachable = blamed.into_iter().max_by_key(|it| it.1).map(|it| it.0);
        unreachable.filter(|_| !self.is_explained())
    }

    /// A node whose reads have failed, although none has been lost or has restarted. It is one at
    /// most, so that an outage of the whole pool does not crowd the ranks on a few nodes.
    fn unreadable(&self) -> Option<NodeId> {
        let first = self.posts.iter().find(|it| it.1.disruption == Disruption::FailedRead);
        first.map(|it| it.0).filter(|_| !self.is_explained())
    }

    fn is_explained(&self) -> bool {
        !self.lost.is_empty() || self.posts.iter().any(|it| it.1.disruption == Disruption::Restart)
    }

    /// That of the rank which broke the team, or else the earliest.
    fn failure(&self) -> Option<&Failure> {
        let failures = self.posts.iter().filter_map(|(_, it)| it.ranks.failure.as_ref());
        failures.max_by_key(|it| (it.is_culprit, it.age_ms))
    }
}

/// `node 3 was lost`, `nodes 3, 5 were lost`.
fn said(nodes: &[NodeId], what: &str) -> Option<String> {
    let listed = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
    match nodes {
        [] => None,
        [_] => Some(format!("node {listed} was {what}")),
        _ => Some(format!("nodes {listed} were {what}")),
    }
}

fn stop(plan: Plan, status: u8, why: String) -> Plan {
    Plan { phase: Phase::Stopped { status, why }, ..plan }
}

/// By the latest verdict that any node has heard.
fn forbids_restart(plan: &Plan, board: &Board) -> bool {
    let posts = board.values().map(|it| &it.status).filter(|it| it.attempt == plan.attempt);
    let verdicts = posts.map(|it| it.report.verdict);
    verdicts.max_by_key(|it| it.progress.total_steps).is_some_and(|it| it.forbids_restart)
}

/// Every rank has exited with success.
fn finish(plan: Plan, board: &Board) -> Plan {
    let posts = board.values().map(|it| &it.status).filter(|it| it.attempt == plan.attempt);
    match posts.map(|it| it.report.verdict).find(|verdict| verdict.batch.is_some()) {
        Some(open) => {
            let step = open.progress.steps;
            stop(plan, 1, format!("step {step} was aborted, because the program exited inside it"))
        }
        None => Plan { phase: Phase::Finished, ..plan },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// Runs a job on nodes 0 to 2 until its plan changes, and gives after how many ticks. `script`
    /// changes what a node posts in a tick, and says whether it posts at all. Node 0 decides.
    fn outcome(script: impl Fn(u32, u32, &mut Status) -> bool) -> Option<(u32, Plan)> {
        let placement = Vec::from_iter((0..3).map(NodeId));
        let plan = Plan {
            ranks: 3,
            attempt: 1,
            placement,
            is_restartable: true,
            phase: Phase::Running,
            ..Plan::default()
        };
        let (start, mut board) = (Instant::now(), Board::new());
        let limits = Limits {
            expected_nodes: 3,
            max_restarts: 1,
            is_test: false,
            needs_blocks: false,
            fresh: 16 * TICK,
        };
        let mut decider = Decider::new(limits, start);
        (0..300).find_map(|tick| {
            for heard in board.values_mut() {
                heard.age += TICK;
                heard.is_down = heard.age > 7 * TICK;
            }
            for node in 0..3 {
                let mut status = Status { attempt: 1, ..Status::default() };
                (status.ranks.running, status.report.is_up) = (1, true);
                if script(tick, node, &mut status) {
                    board.insert(
                        NodeId(node),
                        Heard { age: Duration::ZERO, is_down: false, status },
                    );
                }
            }
            let now = board[&NodeId(0)].age.is_zero().then_some(start + tick * TICK)?;
            decider.note_contact(1, now);
            Some((tick, decider.decide(&plan, &board, (now, 0))?))
        })
    }

    fn fail(status: &mut Status) {
        let (words, quote) = ("failed".into(), String::new());
        let failure = Failure { status: 7, words, quote, is_culprit: true, age_ms: 0 };
        status.ranks = Standing { failure: Some(failure), ..Standing::default() };
    }

    #[test]
    fn a_death_is_the_ranks_own_only_if_no_node_goes_silent_with_it() {
        let ended = |silent_from| {
            outcome(|tick, node, status| {
                if node == 1 && tick >= 10 {
                    fail(status);
                }
                node != 2 || tick < silent_from
            })
        };
        assert_eq!(ended(999).unwrap().1.phase, Phase::Stopped { status: 7, why: "failed".into() });
        let (tick, plan) = ended(13).unwrap();
        assert_eq!((tick, plan.attempt, &*plan.restarts[0].why), (62, 2, "node 2 was lost"));
    }

    #[test]
    fn neither_a_short_absence_nor_an_outage_of_the_whole_pool_loses_a_node() {
        assert_eq!(outcome(|tick, node, _| node != 1 || !(10..55).contains(&tick)), None);
        assert_eq!(outcome(|tick, node, _| !(10..200 + 7 * node).contains(&tick)), None);
    }

    #[test]
    fn a_node_that_the_team_has_given_up_is_lost_once_its_lease_has_ended() {
        let ended = outcome(|tick, node, status| {
            status.report.broken = (tick >= 12).then_some(Break::NodeLost(NodeId(2)));
            node != 2 || tick < 10
        });
        let (tick, plan) = ended.unwrap();
        assert_eq!((tick, &*plan.restarts[0].why), (19, "node 2 was lost"));
        assert!(!plan.placement.contains(&NodeId(2)));
    }

    #[test]
    fn a_job_leaves_one_node_at_most_for_failed_reads() {
        for failing in [1..2, 1..3] {
            let ended = outcome(|tick, node, status| {
                if failing.contains(&node) && tick >= 10 {
                    fail(status);
                    status.disruption = Disruption::FailedRead;
                }
                true
            });
            let (_, plan) = ended.unwrap();
            assert_eq!(plan.restarts[0].why, "node 1 was unable to read from the pool");
            assert_eq!(plan.placement, [0, 0, 2].map(NodeId));
        }
    }

    #[test]
    fn a_post_of_an_earlier_release_means_what_it_did() {
        use saltpan_proto::codec::{decode, encode};
        assert_eq!(decode(&encode(&[false, true])), Ok([Disruption::None, Disruption::Restart]));
    }

    #[test]
    fn a_node_that_restarts_gets_its_ranks_back_once_it_has_joined() {
        let ended = outcome(|tick, node, status| {
            if node == 1 && tick >= 10 {
                status.disruption = Disruption::Restart;
            }
            status.report.is_up = node != 1 || !(10..30).contains(&tick);
            true
        });
        let (tick, plan) = ended.unwrap();
        assert_eq!((tick, plan.placement), (30, Vec::from_iter((0..3).map(NodeId))));
    }
}
