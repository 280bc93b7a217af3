//! One begin for the ranks of a node that declare neighbouring boxes of the same arrays. Pure.
//!
//! The directory is asked for the boxes' *hull*: the least box that holds them all. Nothing in its answer
//! depends on the box but the ranges, the pages and the search for lost bytes. A page of the hull has every
//! tile that a member meets, and if the hull has no lost byte, no member has.

use saltpan_proto::directory::BeginQuery;
use saltpan_proto::{Axis, Index, Intent};

/// A hull is at most so many times as large as its members together,
const MOST_SPREAD: f64 = 16.0;
/// and a begin is tried against so many of the last hulls.
const HULLS_TRIED: usize = 8;

/// One question for some begins.
pub(super) struct Hull {
    pub query: BeginQuery,
    /// The places of those begins.
    pub members: Vec<usize>,
    /// Whether their boxes differ. If not, its answer is just what each would have got.
    pub is_wider: bool,
    /// For each range, the sum of the members' volumes.
    volumes: Vec<f64>,
}

/// Each begin is a member of one.
pub(super) fn hulls(queries: Vec<BeginQuery>) -> Vec<Hull> {
    let mut queries = Vec::from_iter(queries.into_iter().enumerate());
    // In the order of the array, neighbours follow each other.
    queries.sort_by_cached_key(|(_, query)| {
        let first = query.ranges.first().map(|(range, _)| range);
        let axes = first.into_iter().flat_map(|it| axes_of(&it.intent));
        (first.map(|it| it.array), Vec::from_iter(axes.map(start_of)))
    });
    let mut all = Vec::<Hull>::new();
    for (place, query) in queries {
        match all.iter_mut().rev().take(HULLS_TRIED).find(|hull| hull.has_room_for(&query)) {
            Some(hull) => hull.add(place, &query),
            None => all.push(Hull::of(place, query)),
        }
    }
    all
}

impl Hull {
    pub fn of(place: usize, query: BeginQuery) -> Self {
        let volumes = intents(&query).map(|it| volume(axes_of(it).iter().copied())).collect();
        Self { query, members: vec![place], is_wider: false, volumes }
    }

    /// Whether its answer would serve a begin that is no member.
    pub fn covers(&self, next: &BeginQuery) -> bool {
        let covers = |(own, next)| joined(own, next).eq(axes_of(own).iter().copied().map(Some));
        self.has_room_for(next) && intents(&self.query).zip(intents(next)).all(covers)
    }

    fn has_room_for(&self, next: &BeginQuery) -> bool {
        let kind = |it: &BeginQuery| (it.at, it.batch, it.reader, it.ranges.len());
        let mut ranges = self.query.ranges.iter().zip(&next.ranges).zip(&self.volumes);
        kind(&self.query) == kind(next)
            && self.query.user == next.user
            && ranges.all(|(((own, _), (next, _)), sum)| {
                let (a, b) = (&own.intent, &next.intent);
                let sum = sum + volume(axes_of(b).iter().copied());
                own.array == next.array
                    && are_alike(a, b)
                    && joined(a, b).all(|axis| axis.is_some())
                    && volume(joined(a, b).flatten()) <= MOST_SPREAD * sum
            })
    }

    fn add(&mut self, place: usize, next: &BeginQuery) {
        self.members.push(place);
        let ranges = self.query.ranges.iter_mut().zip(intents(next)).zip(&mut self.volumes);
        for (((own, _), next), sum) in ranges {
            *sum += volume(axes_of(next).iter().copied());
            self.is_wider |= own.intent != *next;
            if let Intent::Read(own) | Intent::Write(own) | Intent::Update(own) = &mut own.intent {
                let axes = own.0.iter_mut().zip(axes_of(next));
                axes.for_each(|(own, &next)| *own = join(*own, next).unwrap_or(*own));
            }
        }
    }
}

fn intents(query: &BeginQuery) -> impl Iterator<Item = &Intent> {
    query.ranges.iter().map(|(range, _)| &range.intent)
}

/// An append has none.
pub(super) fn index_of(intent: &Intent) -> Option<&Index> {
    match intent {
        Intent::Read(index) | Intent::Write(index) | Intent::Update(index) => Some(index),
        Intent::Append(_) => None,
    }
}

fn axes_of(intent: &Intent) -> &[Axis] {
    index_of(intent).map_or(&[], |index| &index.0)
}

fn are_alike(a: &Intent, b: &Intent) -> bool {
    let kind = |it: &Intent| Some((it.reads(), it.writes(), index_of(it)?.0.len()));
    kind(a).is_some() && kind(a) == kind(b)
}

/// Only a slice whose ends count from the start, so that no length of the array can change their order.
fn bounds(axis: Axis) -> Option<(i64, i64)> {
    match axis {
        Axis::Slice { start: Some(start @ 0..), stop: Some(stop), step: 1 } if start < stop => {
            Some((start, stop))
        }
        _ => None,
    }
}

fn start_of(axis: &Axis) -> i64 {
    match *axis {
        Axis::At(start) => start,
        Axis::Slice { start, .. } => start.unwrap_or(0),
    }
}

fn join(own: Axis, next: Axis) -> Option<Axis> {
    if own == next {
        return Some(own);
    }
    let ((a, b), (c, d)) = (bounds(own)?, bounds(next)?);
    Some(Axis::range(a.min(c), b.max(d)))
}

fn joined<'a>(own: &'a Intent, next: &'a Intent) -> impl Iterator<Item = Option<Axis>> + 'a {
    axes_of(own).iter().zip(axes_of(next)).map(|(&own, &next)| join(own, next))
}

/// It leaves out the axes that must be the same for all members.
fn volume(axes: impl Iterator<Item = Axis>) -> f64 {
    axes.filter_map(bounds).map(|(start, stop)| (stop - start) as f64).product()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use saltpan_proto::{ArrayId, Declared, User, Version};

    use super::*;

    fn query(intent: Intent) -> BeginQuery {
        let user = User { uid: 1, gids: vec![1], operator: false, job: None };
        let ranges = vec![(Declared { array: ArrayId(1), intent }, None)];
        BeginQuery { user, ranges, at: None, batch: None, reader: None }
    }

    fn tile(y: i64, x: i64) -> BeginQuery {
        let [y, x] = [y, x].map(|at| Axis::range(4 * at, 4 * at + 4));
        query(Intent::Read(Index(vec![Axis::At(-1), y, x])))
    }

    #[test]
    fn neighbours_make_one_hull_in_any_order_and_distant_boxes_none() {
        let row = (0..128).map(|rank| tile(7, rank * 37 % 128));
        let all = hulls(row.chain([tile(7, 9000), tile(90, 0)]).collect());
        assert_eq!(Vec::from_iter(all.iter().map(|it| it.members.len())), [128, 1, 1]);
        let strip = Index(vec![Axis::At(-1), Axis::range(28, 32), Axis::range(0, 512)]);
        assert_eq!(all[0].query, query(Intent::Read(strip)));
    }

    #[test]
    fn begins_that_may_get_other_answers_share_none() {
        let changes: [fn(&mut BeginQuery); 6] = [
            |it| it.user.gids.push(2),
            |it| it.user.operator = true,
            |it| it.at = Some(Version(1)),
            |it| it.reader = Some(Default::default()),
            |it| it.ranges[0].0.array = ArrayId(2),
            |it| {
                it.ranges[0].0.intent =
                    Intent::Update(Index(axes_of(&it.ranges[0].0.intent).into()))
            },
        ];
        for change in changes {
            let mut other = tile(0, 0);
            change(&mut other);
            assert_eq!(hulls(vec![tile(0, 0), other]).len(), 2);
        }
        assert_eq!(hulls(vec![query(Intent::Append(1)); 2]).len(), 2);
    }

    fn axis() -> impl Strategy<Value = Axis> {
        let any = (any::<Option<i8>>(), any::<Option<i8>>(), 1..3u64).prop_map(|(a, b, step)| {
            let [start, stop] = [a, b].map(|it| it.map(|it| i64::from(it % 9)));
            Axis::Slice { start, stop, step }
        });
        let plain = (0..9i64, 0..9i64).prop_map(|(start, stop)| Axis::range(start, stop));
        prop_oneof![6 => plain, 2 => any, 1 => (-2..2i64).prop_map(Axis::At)]
    }

    proptest! {
        #[test]
        fn a_hull_has_every_byte_of_its_members_in_an_array_of_any_shape(
            indexes in prop::collection::vec(prop::collection::vec(axis(), 1..3), 1..30),
            shape in [2..8u64, 2..8u64],
        ) {
            let all = Vec::from_iter(indexes.into_iter().map(|it| query(Intent::Read(Index(it)))));
            let bytes = |query: &BeginQuery| {
                let index = index_of(&query.ranges[0].0.intent).unwrap();
                BTreeSet::from_iter(index.resolve(&shape, 1).unwrap().0.runs().flatten())
            };
            let mut places = Vec::new();
            for Hull { query, members, is_wider, .. } in hulls(all.clone()) {
                prop_assert!(members.iter().all(|&it| bytes(&all[it]).is_subset(&bytes(&query))));
                prop_assert_eq!(is_wider, members.iter().any(|&it| all[it] != query));
                places.extend(members);
            }
            places.sort_unstable();
            prop_assert!(places.into_iter().eq(0..all.len()));
        }
    }
}
