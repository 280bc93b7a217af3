//! The round that ends a step between two saves, and who may not read past such steps.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::RoundResult;
use crate::{ArrayId, Error, Reason, TxnId, Version};

/// What all ranks know when such a step ends. A rank's own part has any of the bytes below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// How many steps have ended since the last save, before this one.
    pub step: u64,
    /// The next step saves in any case.
    pub next_saves: bool,
    /// The ranks would leave a node that is being drained.
    pub may_move: bool,
}

impl Pass {
    /// The rank ends the loop with this step.
    pub const FINISH: u8 = b'f';
    /// The time for a save has come, or the rank has logged as much as it may keep.
    pub const SAVE: u8 = b's';

    pub fn finishes(result: &RoundResult) -> bool {
        Self::has(result, Self::FINISH)
    }

    /// Whether any rank has said this.
    fn has(result: &RoundResult, word: u8) -> bool {
        result.parts.iter().any(|(_, part)| part.contains(&word))
    }

    pub fn next_saves(self, result: &RoundResult) -> bool {
        let is_asked = Self::has(result, Self::SAVE) || result.news.wants_save;
        self.next_saves || is_asked || (self.may_move && result.is_draining)
    }
}

/// What the nodes add to that round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepNews {
    /// Each node's account of what the step has written there. Only nodes get these.
    pub writes: Vec<Bytes>,
    /// Some node is stopping, or keeps as much of the steps as it may.
    pub wants_save: bool,
    /// Why the step cannot count.
    pub failure: Option<Box<Error>>,
    /// Each node's account of the step's locks and appends. Only nodes get these.
    #[serde(default)]
    pub additions: Vec<Bytes>,
    /// What the next step reads. The node of rank 0 adds it last. With none, that stays as it was.
    #[serde(default)]
    pub version: Option<StepVersion>,
}

/// The version that a step between two saves reads, under the job's own writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepVersion {
    /// The batch that began at that version, and keeps it.
    pub holder: TxnId,
    pub version: Version,
}

impl StepNews {
    pub fn merge(&mut self, other: Self) {
        self.writes.extend(other.writes);
        self.additions.extend(other.additions);
        self.wants_save |= other.wants_save;
        self.failure = self.failure.take().or(other.failure);
    }

    pub fn for_ranks(&self) -> Self {
        Self { wants_save: self.wants_save, failure: self.failure.clone(), ..Self::default() }
    }
}

/// What a process knows of its own place in a job. By that its node decides whether a read would miss
/// the job's unsaved steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The step between two saves that it, or its rank, has open.
    pub step: Option<TxnId>,
    /// It has joined the team, so it knows of every open step. The node finds out which job any other
    /// process is of.
    pub is_rank: bool,
    pub leave: Leave,
}

/// What a process of a job may see as it was at the last save.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leave {
    /// Nothing that unsaved steps have changed.
    #[default]
    Nothing,
    /// The lengths of arrays, as in a repeatable block.
    Lengths,
    /// Anything: the call is saltpan's own bookkeeping, or repeats a read that was admitted.
    All,
}

impl Standing {
    pub const EXEMPT: Self = Self { step: None, is_rank: false, leave: Leave::All };
}

/// What the pool lacks of a job's steps until their save.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missed {
    /// The batch whose commit is that save.
    pub save: TxnId,
    pub written: BTreeSet<ArrayId>,
    pub appended: BTreeSet<ArrayId>,
}

/// For whatever depends on the length of an array that has rows which only the next save will show.
pub fn unsaved_length(name: &str) -> Error {
    Reason::NotRepeatable.error(format!(
        "steps that are not saved yet have appended to {name:?}, so its length depends on where the \
         saves fall; count the rows in `team.state`, or use `saltpan.repeatable()` for the length at \
         the last save"
    ))
}
