//! Which of one user's waiting extents make a group, and when to stop waiting. Pure.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use saltpan_proto::NodeId;

/// No extent waits longer than this for others.
pub(super) const MAX_WAIT: Duration = Duration::from_millis(50);
/// A node counts as a writer for this long after it was last heard from.
const WRITING_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision<T> {
    Group(Vec<T>),
    Alone(T),
}

pub(super) struct Matcher<T> {
    /// Each with its node and the end of its wait, the earliest first.
    waiting: VecDeque<(NodeId, Duration, T)>,
    last_heard: BTreeMap<NodeId, Duration>,
}

impl<T> Default for Matcher<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), last_heard: BTreeMap::new() }
    }
}

/// A narrower group costs more flash and traffic than it saves.
fn least_width(full_width: usize) -> usize {
    (2 * full_width).div_ceil(3).max(2)
}

impl<T> Matcher<T> {
    /// A node is writing, and may have an extent that waits for a group.
    pub fn handle_writer(&mut self, now: Duration, node: NodeId, extent: Option<T>) {
        self.last_heard.insert(node, now);
        self.waiting.extend(extent.map(|extent| (node, now + MAX_WAIT, extent)));
    }

    /// An end call is waiting for the extents that are `urgent`, so they wait for no stranger.
    pub fn handle_hurry(&mut self, urgent: impl Fn(&T) -> bool) {
        for (_, until, _) in self.waiting.iter_mut().filter(|(.., extent)| urgent(extent)) {
            *until = Duration::ZERO;
        }
        self.waiting.make_contiguous().sort_by_key(|&(_, until, _)| until);
    }

    fn writers(&self, now: Duration) -> usize {
        self.last_heard.values().filter(|&&heard| now < heard + WRITING_FOR).count()
    }

    pub fn is_idle(&self, now: Duration) -> bool {
        self.waiting.is_empty() && self.writers(now) == 0
    }

    /// Whether enough nodes are writing to make groups.
    pub fn has_company(&self, now: Duration, full_width: usize) -> bool {
        full_width >= 2 && self.writers(now) >= least_width(full_width)
    }

    /// The next thing to do. Call it until there is none, after each writer and [`MAX_WAIT`] later.
    pub fn poll(&mut self, now: Duration, full_width: usize) -> Option<Decision<T>> {
        let &(_, until, _) = self.waiting.front()?;
        let (mut nodes, places) = (BTreeSet::new(), 0..self.waiting.len());
        let firsts = places.filter(|&place| nodes.insert(self.waiting[place].0));
        let firsts: Vec<_> = firsts.take(full_width).collect();
        let may_grow = firsts.len() < full_width.min(self.writers(now));
        if may_grow && self.has_company(now, full_width) && now < until {
            return None;
        }
        if firsts.len() < least_width(full_width) {
            return self.waiting.pop_front().map(|(.., extent)| Decision::Alone(extent));
        }
        let taken = firsts.into_iter().rev().filter_map(|place| self.waiting.remove(place));
        Some(Decision::Group(taken.map(|(.., extent)| extent).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(100);

    fn with(writers: u32, offers: &[u32]) -> Matcher<u32> {
        let mut matcher = Matcher::default();
        (0..writers).for_each(|node| matcher.handle_writer(NOW, NodeId(node), None));
        offers.iter().for_each(|&node| matcher.handle_writer(NOW, NodeId(node), Some(node)));
        matcher
    }

    #[test]
    fn a_full_group_takes_one_extent_of_each_node_at_once() {
        let mut matcher = with(8, &[0, 0, 1, 2, 3, 4, 5]);
        assert_eq!(matcher.poll(NOW, 6), Some(Decision::Group(vec![5, 4, 3, 2, 1, 0])));
        assert_eq!(matcher.poll(NOW, 6), None);
        assert_eq!(matcher.poll(NOW + MAX_WAIT, 6), Some(Decision::Alone(0)));
    }

    #[test]
    fn a_narrower_group_is_made_once_waiting_is_over_or_useless() {
        let group = Some(Decision::Group(vec![3, 2, 1, 0]));
        assert_eq!(with(8, &[0, 1, 2, 3]).poll(NOW, 6), None);
        assert_eq!(with(8, &[0, 1, 2, 3]).poll(NOW + MAX_WAIT, 6), group);
        assert_eq!(with(4, &[0, 1, 2, 3]).poll(NOW, 6), group);
    }

    #[test]
    fn an_end_call_waits_for_nobody_and_hurries_nobody_else() {
        let mut matcher = with(8, &[0, 1]);
        matcher.handle_hurry(|&extent| extent == 1);
        assert_eq!(matcher.poll(NOW, 6), Some(Decision::Alone(1)));
        assert_eq!(matcher.poll(NOW, 6), None);
    }

    #[test]
    fn too_few_writers_do_not_wait_at_all() {
        assert_eq!(with(3, &[1]).poll(NOW, 6), Some(Decision::Alone(1)));
        assert_eq!(with(8, &[1]).poll(NOW, 0), Some(Decision::Alone(1)));
        assert!(!with(8, &[]).has_company(NOW + WRITING_FOR, 6));
    }
}
