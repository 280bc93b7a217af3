//! The full answers of one incarnation's latest decisions, for commands that are sent again.
//!
//! They shape only replies. No change depends on them, so voters need not keep the same ones.

use std::collections::VecDeque;
use std::sync::Arc;

use saltpan_proto::{Committed, Error, Result, Version};
use serde::{Deserialize, Serialize};

/// Repeats come within seconds, so an incarnation keeps only about this many,
const MAX_ANSWERS: usize = 2048;
/// with at most this much in the places of appends and the texts of errors.
pub(crate) const MAX_WEIGHT: usize = 256 << 10;
const ANSWERS_PER_CHUNK: usize = 32;
/// A chunk's two headers, and its place in the queue.
const CHUNK_BYTES: usize = 96;

/// Nearly every answer is only a version, and an error is many times as large.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Result<Committed>", into = "Result<Committed>")]
enum Answer {
    At(Version),
    Other(Box<Result<Committed>>),
}

impl From<Result<Committed>> for Answer {
    fn from(answer: Result<Committed>) -> Self {
        match answer {
            Ok(Committed { version, appended_at }) if appended_at.is_empty() => Self::At(version),
            other => Self::Other(other.into()),
        }
    }
}

impl From<Answer> for Result<Committed> {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::At(version) => Ok(Committed { version, appended_at: Vec::new() }),
            Answer::Other(other) => *other,
        }
    }
}

impl Answer {
    /// The size of its places or its text. The sum is stored, so every release must reckon it alike.
    fn weight(&self) -> usize {
        match self {
            Self::At(_) => 0,
            Self::Other(other) => match &**other {
                Ok(committed) => size_of_val(&*committed.appended_at),
                Err(error) => Error::to_string(error).len(),
            },
        }
    }

    fn memory_bytes(&self) -> usize {
        let boxed_bytes = matches!(self, Self::Other(_)).then_some(size_of::<Result<Committed>>());
        // A text may have twice the capacity that it needs.
        size_of::<(u64, Self)>() + boxed_bytes.unwrap_or(0) + 2 * self.weight()
    }
}

/// Answers by sequence number. A frozen copy of the directory shares it.
type Chunk = Arc<Vec<(u64, Answer)>>;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "VecDeque<Chunk>", into = "VecDeque<Chunk>")]
pub(crate) struct Answers {
    chunks: VecDeque<Chunk>,
    weight: usize,
    memory_bytes: usize,
    /// How many answers the pool had been given when this got its last, since this voter started.
    pub last_used: u64,
}

impl From<VecDeque<Chunk>> for Answers {
    fn from(chunks: VecDeque<Chunk>) -> Self {
        let weight = chunks.iter().map(weight_of).sum();
        let memory_bytes = chunks.iter().map(memory_of).sum();
        Self { chunks, weight, memory_bytes, last_used: 0 }
    }
}

impl From<Answers> for VecDeque<Chunk> {
    fn from(answers: Answers) -> Self {
        answers.chunks
    }
}

fn weight_of(chunk: &Chunk) -> usize {
    chunk.iter().map(|(_, answer)| answer.weight()).sum()
}

fn memory_of(chunk: &Chunk) -> usize {
    CHUNK_BYTES + chunk.iter().map(|(_, answer)| answer.memory_bytes()).sum::<usize>()
}

impl Answers {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get(&self, sequence: u64) -> Option<Result<Committed>> {
        let mut answers = self.chunks.iter().flat_map(|chunk| chunk.iter()).rev();
        answers.find(|it| it.0 == sequence).map(|(_, answer)| answer.clone().into())
    }

    pub fn push(&mut self, sequence: u64, answer: Result<Committed>) {
        let answer = Answer::from(answer);
        self.weight += answer.weight();
        self.memory_bytes += answer.memory_bytes();
        while (self.chunks.len() > MAX_ANSWERS / ANSWERS_PER_CHUNK + 1 || self.weight > MAX_WEIGHT)
            && self.drop_oldest() > 0
        {}
        // A heavy answer ends its chunk, so that it takes few others with it when it goes.
        let is_light = |(_, answer): &(u64, Answer)| answer.weight() < MAX_WEIGHT / 256;
        match self.chunks.back_mut() {
            Some(last) if last.len() < ANSWERS_PER_CHUNK && last.last().is_some_and(is_light) => {
                Arc::make_mut(last).push((sequence, answer));
            }
            _ => {
                self.memory_bytes += CHUNK_BYTES;
                self.chunks.push_back(vec![(sequence, answer)].into());
            }
        }
    }

    /// Drops a few answers, and gives the memory that this frees.
    pub fn drop_oldest(&mut self) -> usize {
        let Some(oldest) = self.chunks.pop_front() else { return 0 };
        let freed_bytes = memory_of(&oldest);
        self.weight -= weight_of(&oldest);
        self.memory_bytes -= freed_bytes;
        freed_bytes
    }
}
