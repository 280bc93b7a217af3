//! The locks of a node's ranks in one log entry.
//!
//! Each transaction has its own locks. What they have in common is checked once, and those whose boxes
//! fill a larger one are granted as a [lattice](crate::locks::Member).
//!
//! Nothing here refuses or queues a transaction. One that is not served sends its own command, so
//! every error, wait and repeat is dealt with where it is for a transaction that comes alone.

use std::collections::BTreeMap;
use std::mem::discriminant;

use itertools::Itertools;
use saltpan_proto::directory::{
    Applied, BeginQuery, JointLock, LockRequest, MAX_JOINT_TXNS, Requester,
};
use saltpan_proto::{ArraySpec, Axis, Bounds, Declared, Index, Intent};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::{RANGE_STEPS, StepBudget};
use crate::locks::{Bundle, Claim, Filling, Member, Request, fillings};

/// Arrays of one shape for which each requester has the same intent.
struct Alike {
    place: usize,
    spec: ArraySpec,
    arrays: Bundle,
}

impl Alike {
    /// `None` if the index is wrong, and then none if it has no bytes.
    fn claim(&self, index: &Index) -> Option<Option<Claim>> {
        let claim = Claim::resolve(self.arrays[0], &self.spec, index).ok()?;
        Some(claim.map(|it| it.on(&self.arrays)))
    }
}

impl Directory {
    /// Grants those requests that can be granted at once.
    pub(crate) fn lock_jointly(&mut self, joint: JointLock, budget: &StepBudget) -> Applied {
        let Some((first, alike)) = self.check_first(&joint, budget) else {
            return Applied::SendAlone;
        };
        let intents = &joint.requesters[0].intents;
        let member = |requester: &Requester| {
            let kinds = requester.intents.iter().map(discriminant);
            (kinds.eq(intents.iter().map(discriminant)) && requester.txn.node == first.txn.node)
                .then(|| self.resolve_member(requester, &alike, budget))?
        };
        let mut members = Vec::from_iter(joint.requesters.iter().map(member));
        let locked = Vec::from_iter(alike.iter().filter(|it| intents[it.place].locks()));
        let resolved = members.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)));
        let asked = LockRequest { ranges: Vec::new(), ..first.clone() };
        let mut granted = vec![false; members.len()];
        for Filling { places, boxes } in fillings(resolved, locked.len()) {
            let mut some = Vec::from_iter(places.iter().filter_map(|&at| members[at].take()));
            if some.len() > 1 && self.grant_lattice(&asked, &mut some, (&locked, &boxes), budget) {
                places.iter().for_each(|&at| granted[at] = true);
                continue;
            }
            for (at, Member { txn, owner, claims }) in places.into_iter().zip(some) {
                let asked = LockRequest { txn, owner, ..asked.clone() };
                let request = Request::new(self.next_ticket(), asked, claims);
                granted[at] = self.locks.get(txn).is_none()
                    && self.find_place(&request, budget).is_ok_and(|blocker| blocker.is_none());
                if granted[at] {
                    self.add_request(request, None);
                }
            }
        }
        let LockRequest { user, ranges, batch, .. } = first;
        let only_writes = !ranges.iter().any(|it| it.intent.reads());
        let ranges = ranges.into_iter().map(|range| (range, None)).collect();
        let query = BeginQuery { user, ranges, at: Some(self.version), batch, reader: None };
        let first_begun = only_writes.then(|| self.begin_all(&[query]).pop()?.ok()).flatten();
        Applied::GrantedJointly { version: self.version, granted, first_begun }
    }

    /// The first request in full, if it passes the checks that are the same for all.
    fn check_first(
        &self,
        joint: &JointLock,
        budget: &StepBudget,
    ) -> Option<(LockRequest, Vec<Alike>)> {
        let JointLock { user, batch, ranges, requesters } = joint;
        let &Requester { txn, owner, ref intents } =
            requesters.first().filter(|_| requesters.len() <= MAX_JOINT_TXNS)?;
        let declare = |&(array, place): &(_, u8)| {
            Some(Declared { array, intent: intents.get(usize::from(place))?.clone() })
        };
        let first = LockRequest {
            txn,
            user: user.clone(),
            owner,
            ranges: ranges.iter().map(declare).collect::<Option<_>>()?,
            batch: *batch,
            may_wait: true,
            despite_drain: false,
        };
        self.check_may_lock(&first).and_then(|()| self.claims(&first, budget)).ok()?;
        let locked = first.ranges.iter().filter(|it| it.intent.locks()).map(|it| it.array);
        if locked.sorted().tuple_windows().any(|(a, b)| a == b)
            || self.needs_compaction_first(&first)
        {
            return None;
        }
        let mut by_shape = BTreeMap::<_, Vec<&Array>>::new();
        // A part's `read` ranges are left to its begin.
        for (range, &(_, place)) in first.ranges.iter().zip(ranges) {
            if batch.is_none() || range.intent.writes() {
                let array = self.arrays.get(range.array)?;
                let key = (usize::from(place), &array.spec.shape, array.spec.item_bytes);
                by_shape.entry(key).or_default().push(array);
            }
        }
        let alike = by_shape.into_iter().flat_map(|((place, ..), arrays)| {
            let bundles = self.locks.bundle(arrays.iter().map(|it| it.id).sorted().collect());
            let spec = &arrays[0].spec;
            bundles.into_iter().map(move |arrays| Alike { place, spec: spec.clone(), arrays })
        });
        let alike = alike.collect();
        Some((first, alike))
    }

    /// A requester's claims, if it is undecided and nothing is wrong with its ranges.
    fn resolve_member(
        &self,
        &Requester { txn, owner, ref intents }: &Requester,
        alike: &[Alike],
        budget: &StepBudget,
    ) -> Option<Member> {
        self.is_plainly_open(txn).then_some(())?;
        let mut claims = Vec::with_capacity(1);
        for same in alike {
            budget.spend(RANGE_STEPS).ok()?;
            match &intents[same.place] {
                Intent::Append(_) => return None,
                Intent::Read(index) => fits(index, &same.spec.shape).then_some(())?,
                Intent::Write(index) | Intent::Update(index) => claims.extend(same.claim(index)?),
            }
        }
        Some(Member { txn, owner, claims })
    }

    /// Takes the `members`, which fill these boxes, if nobody holds or waits for any of their bytes.
    fn grant_lattice(
        &mut self,
        asked: &LockRequest,
        members: &mut Vec<Member>,
        (locked, boxes): (&[&Alike], &[Bounds]),
        budget: &StepBudget,
    ) -> bool {
        let claims = locked.iter().zip(boxes).map(|(alike, bounds)| {
            let axes = bounds.iter().map(|it| Axis::range(it.start as i64, it.end as i64));
            alike.claim(&Index(axes.collect()))?
        });
        // A node numbers its transactions as they come, so they seldom need sorting.
        let txns = Vec::from_iter(members.iter().map(|it| it.txn).sorted_unstable());
        let is_new =
            txns.is_sorted_by(|a, b| a < b) && self.locks.get_all(&txns).all(|it| it.is_none());
        let Some(claims) = claims.collect::<Option<_>>().filter(|_| is_new) else { return false };
        let mut request = Request::new(self.next_ticket(), asked.clone(), claims);
        let is_free = self.check_room_for(&request, members.len()).is_ok()
            && self.locks.holders_blocking(&request, budget).next().is_none()
            && self.locks.waiters_ahead(&request, budget).next().is_none()
            && !budget.is_spent();
        if is_free {
            members.sort_unstable_by_key(|it| it.txn);
            (request.asked.txn, request.asked.owner) = (members[0].txn, members[0].owner);
            self.add_request(Request { members: std::mem::take(members), ..request }, None);
        }
        is_free
    }
}

/// Whether [`Index::resolve`] would succeed.
fn fits(index: &Index, shape: &[u64]) -> bool {
    let mut axes = index.0.iter().zip(shape).enumerate();
    index.0.len() <= shape.len()
        && axes.all(|(at, (axis, &length))| axis.resolve(at, length).is_ok())
}
