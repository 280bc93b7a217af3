//! The round that one node is collecting, and the one before it, for a caller that asks again.
//!
//! No source can be further behind, because a round ends only when all have given their parts.

use std::collections::BTreeSet;
use std::sync::Arc;

use saltpan_proto::NodeId;
use saltpan_proto::team::{Break, Partial, RoundResult};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

pub(super) type Outcome = Arc<SetOnce<Result<RoundResult, Break>>>;

#[derive(Default)]
pub(super) struct Rounds {
    number: u64,
    given: BTreeSet<NodeId>,
    partial: Option<Partial>,
    outcome: Outcome,
    last: Option<Outcome>,
}

/// What the node's next process starts from. It has no parts, because whoever has had no result
/// gives theirs again.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedRounds {
    pub number: u64,
    last: Option<RoundResult>,
}

impl Rounds {
    /// Takes the part of one of the `sources`, which are the node and its children, in a team of `size`
    /// ranks. Gives where the result will be, and if this part was the last to come, the sum of all.
    pub fn take(
        &mut self,
        (source, number): (NodeId, u64),
        partial: Option<Partial>,
        (sources, size): (usize, u32),
    ) -> Result<(Outcome, Option<Partial>), Break> {
        if number != self.number {
            let last = self.last.clone().filter(|_| number == self.number - 1);
            return Ok((last.ok_or(Break::NodeLost(source))?, None));
        }
        let outcome = self.outcome.clone();
        let is_new = |_: &Partial| !outcome.initialized() && self.given.insert(source);
        let Some(partial) = partial.filter(is_new) else { return Ok((outcome, None)) };
        match &mut self.partial {
            Some(sum) => sum.merge(partial, size).inspect_err(|cause| self.fail(cause))?,
            none => *none = Some(partial),
        }
        let sum = self.partial.take_if(|_| self.given.len() == sources);
        if sum.is_some() {
            *self = Self { number: number + 1, last: Some(outcome.clone()), ..Self::default() };
        }
        Ok((outcome, sum))
    }

    /// Ends the round that is being collected, and so all later ones.
    pub fn fail(&self, cause: &Break) {
        let _ = self.outcome.set(Err(cause.clone()));
    }

    /// No outcome may be set after this.
    pub fn save(&self) -> SavedRounds {
        match self.last.as_ref().map(|last| last.get()) {
            None => SavedRounds { number: self.number, last: None },
            Some(Some(Ok(last))) => SavedRounds { number: self.number, last: Some(last.clone()) },
            Some(_) => SavedRounds { number: self.number - 1, last: None },
        }
    }
}

impl From<SavedRounds> for Rounds {
    fn from(SavedRounds { number, last }: SavedRounds) -> Self {
        Self { number, last: last.map(|it| Arc::new(Ok(it).into())), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use saltpan_proto::team::Op;

    use super::*;

    fn give(rounds: &mut Rounds, rank: u32, number: u8) -> (Outcome, Option<Partial>) {
        let partial = Partial::of_rank(rank, Op::Allgather, vec![number].into(), false);
        rounds.take((NodeId(rank), number.into()), Some(partial), (2, 2)).unwrap()
    }

    #[test]
    fn a_handover_at_any_point_of_a_round_neither_loses_nor_repeats_a_part() {
        let mut rounds = Rounds::default();
        for (number, given_before) in (0..).zip([0, 1, 2, 0, 1, 2]) {
            (0..given_before).for_each(|rank| drop(give(&mut rounds, rank, number)));
            rounds = Rounds::from(rounds.save()).save().into();
            assert!(give(&mut rounds, 1, number).1.is_none());
            assert!(give(&mut rounds, 1, number).1.is_none());
            let (outcome, sum) = give(&mut rounds, 0, number);
            let result = sum.unwrap().into_result();
            assert_eq!(result.parts, [0, 1].map(|rank| (rank, vec![number].into())));
            outcome.set(Ok(result.clone())).unwrap();
            rounds = rounds.save().into();
            assert_eq!(give(&mut rounds, 1, number).0.get(), Some(&Ok(result)));
        }
    }
}
