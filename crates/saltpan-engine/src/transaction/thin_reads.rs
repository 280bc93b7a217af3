//! Sorts the reads of a thin selection, such as a section or a point's series, into those that holders
//! pick from their frames and those that are fetched.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use saltpan_proto::{FRAME_BYTES, NodeId};

use super::plan::{Origin, Part, Plan};
use super::read::{PartRead, windows_within};
use crate::node::Node;
use crate::shards::Route;
use crate::shards::picking::{MOST_PICKS, Pick, Pickable};

/// A selection is thin if it has at most one in so many of the bytes that it spans, and of a frame's.
const THIN_SHARE: u64 = 8;
/// Fewer frames come in one round of fetches.
const LEAST_FRAMES: u64 = 32;
/// So many parts are opened at once, and at most twice as many are open. Each holds its extent's index.
const MOST_INDEX_READS: usize = 32;

pub(super) enum Read<'a> {
    Fetch(PartRead<'a>),
    Picks(Picks<'a>),
    /// The next parts of a thin selection, which must be [opened](open) before they are sorted.
    Open(&'a [Part]),
}

impl Read<'_> {
    /// The most of this node's memory that its stored bytes take.
    pub fn held_bytes(&self, own: NodeId) -> u64 {
        match self {
            Self::Fetch(window) => window.bytes.end - window.bytes.start,
            Self::Picks(it) if it.holder == own => it.picks.iter().map(Pick::stored_bytes).sum(),
            Self::Picks(_) | Self::Open(_) => 0,
        }
    }
}

/// What one request has a holder pick.
pub(super) struct Picks<'a> {
    pub holder: NodeId,
    pub picks: Vec<Pick>,
    /// For each, what it gives.
    pub places: Vec<(&'a Part, Range<u64>)>,
}

/// The reads that fill a plan's parts.
pub(super) struct Reads<'a> {
    node: &'a Arc<Node>,
    route: &'a Route<'a>,
    plan: &'a Plan,
    is_thin: bool,
    /// For the parts that have been opened, from the first that is not sorted whole.
    pickable: VecDeque<Option<Pickable>>,
    is_opening: bool,
    /// The first part that is not sorted whole, and how far it is.
    next: (usize, u64),
    ready: VecDeque<Read<'a>>,
    gathering: BTreeMap<NodeId, Picks<'a>>,
}

impl<'a> Reads<'a> {
    pub fn of(node: &'a Arc<Node>, plan: &'a Plan, route: &'a Route<'a>) -> Self {
        let (is_thin, (pickable, is_opening, ready, gathering)) =
            (is_thin(plan), Default::default());
        Self { node, route, plan, is_thin, pickable, is_opening, next: (0, 0), ready, gathering }
    }

    /// Takes in what its last [`Read::Open`] gave.
    pub fn add_opened(&mut self, opened: Vec<Option<Pickable>>) {
        self.pickable.extend(opened);
        self.is_opening = false;
    }

    /// Picks that have not come are fetched.
    pub fn fetch_instead(&mut self, places: Vec<(&'a Part, Range<u64>)>) {
        places.into_iter().for_each(|(part, packed)| self.fetch(part, packed));
    }

    fn fetch(&mut self, part: &'a Part, packed: Range<u64>) {
        self.ready.extend(windows_within(self.plan, part, packed).map(Read::Fetch));
    }

    fn sort(&mut self, window: PartRead<'a>) {
        let PartRead { plan, part, ref packed, ref bytes } = window;
        let is_picked = self.pickable.front().is_some_and(Option::is_some)
            && plan.find_cached(part, packed.start, bytes).is_none();
        if !is_picked {
            return self.ready.push_back(Read::Fetch(window));
        }
        let selection = &plan.range.selection;
        let in_extent = |it: Range<u64>| {
            it.start.wrapping_add_signed(part.shift)..it.end.wrapping_add_signed(part.shift)
        };
        let (mut next, mut fetched_from) = (packed.start, packed.start);
        while next < packed.end {
            let start = selection.array_offset(next);
            let to_end = FRAME_BYTES - start.wrapping_add_signed(part.shift) % FRAME_BYTES;
            let own = next..selection.packed_within(start..start + to_end).end.min(packed.end);
            let (bytes, runs) = (selection.span_of(own.clone()), selection.run_groups(own.clone()));
            let pick = self.pickable[0].as_ref().and_then(|it| {
                it.pick(
                    (self.node, self.route),
                    &in_extent(bytes),
                    runs.map(|(run, count, stride)| (in_extent(run), count, stride)),
                )
            });
            next = own.end;
            if let Some((holder, pick)) = pick {
                self.fetch(part, std::mem::replace(&mut fetched_from, next)..own.start);
                self.gather(holder, pick, (part, own));
            }
        }
        self.fetch(part, fetched_from..packed.end);
    }

    fn gather(&mut self, holder: NodeId, pick: Pick, place: (&'a Part, Range<u64>)) {
        let empty = || Picks { holder, picks: Vec::new(), places: Vec::new() };
        let request = self.gathering.entry(holder).or_insert_with(empty);
        request.picks.push(pick);
        request.places.push(place);
        if request.picks.len() == MOST_PICKS {
            self.ready.extend(self.gathering.remove(&holder).map(Read::Picks));
        }
    }
}

impl<'a> Iterator for Reads<'a> {
    type Item = Read<'a>;

    /// It may have more once one of those that it has given has ended.
    fn next(&mut self) -> Option<Read<'a>> {
        while self.ready.is_empty() {
            let (at, from) = self.next;
            let unopened = &self.plan.parts[at + self.pickable.len()..];
            if self.is_thin && !unopened.is_empty() {
                if !self.is_opening && self.pickable.len() <= MOST_INDEX_READS {
                    self.is_opening = true;
                    return Some(Read::Open(&unopened[..unopened.len().min(MOST_INDEX_READS)]));
                } else if self.pickable.is_empty() {
                    return None;
                }
            }
            let Some(part) = self.plan.parts.get(at) else {
                return self.gathering.pop_first().map(|(_, picks)| Read::Picks(picks));
            };
            let rest = part.packed.start.max(from)..part.packed.end;
            match windows_within(self.plan, part, rest).next() {
                Some(window) => {
                    self.next = (at, window.packed.end);
                    self.sort(window);
                }
                None => {
                    self.pickable.pop_front();
                    self.next = (at + 1, 0);
                }
            }
        }
        self.ready.pop_front()
    }
}

/// Carries out a [`Read::Open`].
pub(super) async fn open(
    node: &Arc<Node>,
    parts: &[Part],
    route: &Route<'_>,
) -> Vec<Option<Pickable>> {
    let open = |at: usize| async move {
        match &parts[at] {
            Part { strided: true, origin: Origin::Committed(location), .. } => {
                Pickable::open(node, location, route).await
            }
            _ => None,
        }
    };
    join_all((0..parts.len()).map(open)).await
}

fn is_thin(plan: &Plan) -> bool {
    let selection = &plan.range.selection;
    if !plan.parts.iter().any(|part| part.strided) {
        return false;
    }
    let (span, mut runs) =
        (selection.span_of(plan.packed.clone()), selection.runs_of(plan.packed.clone()));
    // The first may be cut short.
    let is_short = |run: Range<u64>| run.end - run.start <= FRAME_BYTES / THIN_SHARE;
    span.end - span.start >= (THIN_SHARE * plan.len()).max(LEAST_FRAMES * FRAME_BYTES)
        && runs.nth(1).is_some_and(is_short)
        && runs.nth(LEAST_FRAMES as usize - 3).is_some()
}
