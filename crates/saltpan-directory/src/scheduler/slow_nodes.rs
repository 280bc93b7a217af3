//! Which nodes are far slower than the others. If all are slow, avoiding some is no cure.
//!
//! A node times its own disk and its own timers. Its answers are timed by its peers: one peer's finding
//! opens a case, in which the leader asks others to time the node too, and two findings name it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::NodeId;
use saltpan_proto::directory::{Finding, Membership, PeerReport, SLOW_FLASH_LATENCY, Slowness};

use super::outliers::Outliers;
use super::starvation::Starvation;

/// A disk that serves its calls sooner than this is never named.
const MILD_FLASH_LATENCY: Duration = Duration::from_millis(8);
/// A process whose timers are less late than this is never named for that.
const LATE_TIMERS: Duration = Duration::from_millis(4);
/// From this lateness on, it needs no peer's word. Trials can miss a leader that stutters, because they
/// begin when it answers, and so just while it runs.
const STOPPED_TIMERS: Duration = Duration::from_millis(50);
/// A peer's word that a node lags counts for this long.
const LAGS_FOR: Duration = Duration::from_secs(2);
/// A shard takes two calls or more, and its sender waits for 6 s.
const STALLED_LATENCY: Duration = Duration::from_millis(2500);
/// One node's finding may be the fault of its own link.
const FINDINGS_TO_NAME: usize = 2;
/// How many nodes are asked for a second opinion, and how long they have.
const SECOND_OPINIONS: usize = 3;
const OPEN_FOR: Duration = Duration::from_secs(3);
/// A named node is cleared once it has been found sound this many times in a row.
const FINDINGS_TO_CLEAR: u32 = 4;
/// The pauses between the trials of a named node. Trials must leave a slow link mostly free.
const RETRY_AFTER_SLOW: Duration = Duration::from_millis(1500);
const RETRY_AFTER_SOUND: Duration = Duration::from_millis(100);
/// A node may be slow only under load. So each time that it is named again soon after it was cleared,
/// it stays named for the next of these times, whatever its trials would show.
const HOLDS: [Duration; 4] =
    [Duration::from_secs(1), Duration::from_secs(3), Duration::from_secs(20), MAX_HOLD];
const MAX_HOLD: Duration = Duration::from_secs(60);
const RELAPSE_WITHIN: Duration = Duration::from_secs(15);
/// For this long, a new leader takes the nodes' word for whom the last one had named.
const INHERITS_FOR: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct SlowNodes {
    disks: Outliers,
    timers: Outliers,
    lags_until: BTreeMap<NodeId, Duration>,
    cases: BTreeMap<NodeId, Case>,
    starvation: Starvation,
}

impl Default for SlowNodes {
    fn default() -> Self {
        Self {
            disks: Outliers::new(MILD_FLASH_LATENCY, SLOW_FLASH_LATENCY),
            timers: Outliers::new(LATE_TIMERS, STOPPED_TIMERS),
            lags_until: BTreeMap::new(),
            cases: BTreeMap::new(),
            starvation: Starvation::default(),
        }
    }
}

/// What is known of one process's answers.
#[derive(Debug)]
struct Case {
    instance: u64,
    stage: Stage,
    /// How often it has been named with no long pause between, and when it was last cleared.
    namings: usize,
    cleared_at: Duration,
}

#[derive(Debug)]
enum Stage {
    Closed,
    Open { until: Duration, accusers: BTreeSet<NodeId>, asked: BTreeSet<NodeId> },
    Named { next_trial: Duration, sound_findings: u32, asked: Option<NodeId> },
}

impl SlowNodes {
    /// Takes what a node says of its own disk.
    pub fn handle_latency(&mut self, now: Duration, node: NodeId, latency: Duration) {
        self.disks.handle_report(now, node, latency, self.lags(now, node));
    }

    fn lags(&self, now: Duration, node: NodeId) -> bool {
        self.lags_until.get(&node).is_some_and(|&until| now < until)
    }

    /// Takes what a node says of its peers, and returns those that it should time now.
    pub fn handle_report(
        &mut self,
        now: Duration,
        membership: &Membership,
        reporter: NodeId,
        report: &PeerReport,
    ) -> Vec<NodeId> {
        let instance = |node| membership.members.get(&node).map(|member| member.instance);
        self.cases.retain(|&node, case| Some(case.instance) == instance(node) && case.age(now));
        self.timers.handle_report(now, reporter, report.timer_lateness, self.lags(now, reporter));
        let nodes = membership.members.len();
        self.starvation.handle_report(now, reporter, report.core_wait_percent, nodes);
        self.cases.retain(|&node, _| !self.starvation.excuses(node));
        let is_credible = !self.answers_slowly(reporter);
        let mut with_case = |node, change: &dyn Fn(&mut Case)| {
            if let Some(instance) = instance(node) {
                let new = Case { instance, stage: Stage::Closed, namings: 0, cleared_at: now };
                change(self.cases.entry(node).or_insert(new));
            }
        };
        for &node in report.named.iter().filter(|_| now < INHERITS_FOR) {
            with_case(node, &|case| case.name(now));
        }
        if report.stutters {
            with_case(reporter, &|case| case.open(now));
        }
        if !is_credible {
            return Vec::new();
        }
        for &(node, finding) in &report.findings {
            with_case(node, &|case| case.handle_finding(now, reporter, finding));
        }
        self.lags_until.extend(report.lagging.iter().map(|&node| (node, now + LAGS_FOR)));
        let serves = |node| membership.members.get(node).is_some_and(|it| it.state.serves());
        let others = self.cases.iter_mut().filter(|(node, _)| **node != reporter && serves(node));
        others.filter_map(|(&node, case)| case.asks(now, reporter).then_some(node)).collect()
    }

    /// Whether a node is named for its [`Slowness::Answers`].
    pub fn answers_slowly(&self, node: NodeId) -> bool {
        (self.timers.contains(node) || self.cases.get(&node).is_some_and(Case::is_named))
            && !self.starvation.excuses(node)
    }

    /// The nodes that are slow. A slow disk that has not reported lately counts as stalled.
    pub fn named(&self, now: Duration) -> BTreeMap<NodeId, Slowness> {
        let disks = self.disks.all(now).map(|(node, latency)| match latency {
            Some(latency) if latency < STALLED_LATENCY => (node, Slowness::Disk),
            _ => (node, Slowness::StalledDisk),
        });
        let tried = self.cases.iter().filter(|(_, case)| case.is_named()).map(|(&node, _)| node);
        let others = tried.chain(self.timers.all(now).map(|(node, _)| node));
        let others = others.filter(|&node| !self.starvation.excuses(node));
        disks.chain(others.map(|node| (node, Slowness::Answers))).collect()
    }
}

impl Case {
    fn is_named(&self) -> bool {
        matches!(self.stage, Stage::Named { .. })
    }

    /// Lets time pass. Returns false once there is nothing left to remember.
    fn age(&mut self, now: Duration) -> bool {
        if matches!(self.stage, Stage::Open { until, .. } if now >= until) {
            self.stage = Stage::Closed;
        }
        if !self.is_named() && now >= self.cleared_at + RELAPSE_WITHIN {
            self.namings = 0;
        }
        !matches!(self.stage, Stage::Closed) || self.namings > 0
    }

    fn open(&mut self, now: Duration) {
        if let Stage::Closed = self.stage {
            let (accusers, asked) = Default::default();
            self.stage = Stage::Open { until: now + OPEN_FOR, accusers, asked };
        }
    }

    fn name(&mut self, now: Duration) {
        if !self.is_named() {
            let hold = *HOLDS.get(self.namings).unwrap_or(&MAX_HOLD);
            self.stage = Stage::Named { next_trial: now + hold, sound_findings: 0, asked: None };
            self.namings += 1;
        }
    }

    fn handle_finding(&mut self, now: Duration, reporter: NodeId, finding: Finding) {
        if finding == Finding::Slow {
            self.open(now);
        }
        match &mut self.stage {
            Stage::Open { accusers, .. } if finding == Finding::Slow => {
                accusers.insert(reporter);
                if accusers.len() >= FINDINGS_TO_NAME {
                    self.name(now);
                }
            }
            Stage::Named { next_trial, sound_findings, asked } if *asked == Some(reporter) => {
                (*next_trial, *sound_findings, *asked) = match finding {
                    Finding::Sound => (now + RETRY_AFTER_SOUND, *sound_findings + 1, None),
                    _ => (now + RETRY_AFTER_SLOW, 0, None),
                };
                if *sound_findings >= FINDINGS_TO_CLEAR {
                    (self.stage, self.cleared_at) = (Stage::Closed, now);
                }
            }
            _ => {}
        }
    }

    /// Whether `examiner` should time the node now.
    fn asks(&mut self, now: Duration, examiner: NodeId) -> bool {
        match &mut self.stage {
            Stage::Open { accusers, asked, .. } => {
                asked.len() < SECOND_OPINIONS
                    && !accusers.contains(&examiner)
                    && asked.insert(examiner)
            }
            Stage::Named { next_trial, asked, .. } if now >= *next_trial => {
                (*next_trial, *asked) = (now + OPEN_FOR, Some(examiner));
                true
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use saltpan_proto::Incarnation;
    use saltpan_proto::directory::{Member, NodeState};

    use super::*;

    const SUSPECT: NodeId = NodeId(7);

    #[test]
    fn a_disk_is_slow_only_beside_quicker_ones_and_only_for_a_while() {
        let mut nodes = SlowNodes::default();
        let mut round = |second, latencies_ms: [u64; 5]| {
            let now = Duration::from_secs(second);
            for (node, ms) in (0..).zip(latencies_ms) {
                nodes.handle_latency(now, NodeId(node), Duration::from_millis(ms));
            }
            Vec::from_iter(nodes.named(now).into_keys())
        };
        assert_eq!(round(0, [1, 0, 90, 2, 1]), []);
        assert_eq!(round(1, [1, 1500, 1, 2, 1]), [NodeId(1)]);
        assert_eq!(round(2, [1; 5]), [NodeId(1)]);
        assert_eq!(round(3, [90; 5]), []);
        assert_eq!(round(4, [300, 400, 500, 1500, 300]), []);
    }

    struct Leader {
        nodes: SlowNodes,
        membership: Membership,
        now: Duration,
    }

    impl Leader {
        fn at(now: Duration) -> Self {
            let member = Member {
                address: String::new(),
                domain: String::new(),
                incarnation: Incarnation(1),
                instance: 1,
                state: NodeState::Up,
                capacity_bytes: 0,
                programs_only: Default::default(),
            };
            let members = (0..8).map(|id| (NodeId(id), member.clone())).collect();
            let membership = Membership { members, ..Membership::default() };
            Self { nodes: SlowNodes::default(), membership, now }
        }

        fn hear(&mut self, from: u32, report: PeerReport) -> bool {
            self.nodes.handle_report(self.now, &self.membership, NodeId(from), &report) == [SUSPECT]
        }

        fn find(&mut self, from: u32, finding: Finding) {
            self.hear(
                from,
                PeerReport { findings: vec![(SUSPECT, finding)], ..Default::default() },
            );
        }

        /// How long the suspect stays named, up to 100 s, if its trials go as `findings` say.
        fn seconds_named(&mut self, findings: &[Finding]) -> u64 {
            let (since, mut findings) = (self.now, findings.iter().cycle());
            while self.nodes.answers_slowly(SUSPECT) && (self.now - since).as_secs() < 100 {
                self.now += Duration::from_millis(100);
                if self.hear(3, PeerReport::default()) {
                    self.find(3, *findings.next().unwrap());
                }
            }
            (self.now - since).as_secs()
        }
    }

    #[test]
    fn a_mild_delay_names_a_node_only_if_it_lasts_and_a_peer_finds_the_node_lagging() {
        for why in [Slowness::Disk, Slowness::Answers] {
            let mut leader = Leader::at(INHERITS_FOR);
            let mut round = |(own_ms, lags): (u64, bool)| {
                leader.now += Duration::from_secs(1);
                for node in 0..8 {
                    let ms = if NodeId(node) == SUSPECT { own_ms } else { 1 };
                    let [latency, timer_lateness] = [Slowness::Disk, Slowness::Answers]
                        .map(|it| Duration::from_millis(ms * u64::from(it == why)));
                    let lagging = Vec::from_iter((lags && node == 0).then_some(SUSPECT));
                    leader.nodes.handle_latency(leader.now, NodeId(node), latency);
                    leader.hear(node, PeerReport { timer_lateness, lagging, ..<_>::default() });
                }
                leader.nodes.named(leader.now) == [(SUSPECT, why)].into()
            };
            assert_eq!([(20, false); 5].map(&mut round), [false; 5]);
            assert_eq!([(1, true), (20, true), (1, true), (20, true)].map(&mut round), [false; 4]);
            assert_eq!([(20, false); 5].map(&mut round), [true; 5]);
            assert_eq!([(1, false); 2].map(&mut round), [true, false]);
        }
    }

    #[test]
    fn a_process_that_is_mostly_stopped_is_named_on_its_own_word_unless_all_are() {
        for (others_ms, is_named) in [(1, true), (60, false)] {
            let mut leader = Leader::at(INHERITS_FOR);
            for node in 0..8 {
                let ms = if NodeId(node) == SUSPECT { 90 } else { others_ms };
                let timer_lateness = Duration::from_millis(ms);
                let findings = vec![(SUSPECT, Finding::Sound)];
                leader.hear(node, PeerReport { timer_lateness, findings, ..<_>::default() });
            }
            let named = Vec::from_iter(leader.nodes.named(leader.now).into_keys());
            assert_eq!(named, Vec::from_iter(is_named.then_some(SUSPECT)));
        }
    }

    #[test]
    fn a_node_that_waits_for_a_core_is_named_only_if_most_others_do_not() {
        for (own_percent, others_percent, is_named) in
            [(90, 5, true), (5, 40, true), (90, 40, false)]
        {
            let mut leader = Leader::at(INHERITS_FOR);
            for node in 0..8 {
                let core_wait_percent =
                    if NodeId(node) == SUSPECT { own_percent } else { others_percent };
                leader.hear(node, PeerReport { core_wait_percent, ..<_>::default() });
            }
            (0..2).for_each(|node| leader.find(node, Finding::Slow));
            assert_eq!(leader.nodes.named(leader.now).contains_key(&SUSPECT), is_named);
        }
    }

    #[test]
    fn one_node_can_only_have_a_few_others_time_its_suspect() {
        let mut leader = Leader::at(INHERITS_FOR);
        (0..5).for_each(|_| leader.find(0, Finding::Slow));
        let asked = (0..8).filter(|&node| leader.hear(node, PeerReport::default()));
        assert_eq!(Vec::from_iter(asked), [1, 2, 3]);
        assert!(!leader.nodes.answers_slowly(SUSPECT));
        leader.now += OPEN_FOR;
        leader.find(1, Finding::Slow);
        assert!(!leader.nodes.answers_slowly(SUSPECT));
        leader.find(2, Finding::Slow);
        assert!(leader.nodes.answers_slowly(SUSPECT));
    }

    #[test]
    fn a_node_stays_named_longer_after_each_relapse_and_for_as_long_as_some_trials_fail() {
        let mut leader = Leader::at(INHERITS_FOR);
        let mut relapse = |findings: &[Finding]| {
            (0..2).for_each(|node| leader.find(node, Finding::Slow));
            leader.seconds_named(findings)
        };
        assert_eq!([(); 5].map(|()| relapse(&[Finding::Sound])), [1, 3, 20, 60, 60]);
        assert_eq!(relapse(&[Finding::Sound, Finding::Sound, Finding::Unclear]), 100);
    }

    #[test]
    fn a_naming_outlasts_its_leader_but_not_the_named_process() {
        let report = PeerReport { named: vec![SUSPECT], ..PeerReport::default() };
        let (mut new, mut old) = (Leader::at(Duration::ZERO), Leader::at(INHERITS_FOR));
        new.hear(0, report.clone());
        old.hear(0, report);
        assert!(new.nodes.answers_slowly(SUSPECT) && !old.nodes.answers_slowly(SUSPECT));
        new.membership.members.entry(SUSPECT).and_modify(|member| member.instance += 1);
        new.hear(0, PeerReport::default());
        assert!(!new.nodes.answers_slowly(SUSPECT));
    }
}
