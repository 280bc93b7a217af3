//! The bytes of a job's record: its progress, its reads outside the steps, and the state of each rank.
//!
//! They are little-endian `u64`s: the three counts of [`Progress`], and then the offset and the length
//! of the reads and of each rank's state, which follow. All zeros is a job that has committed nothing.
//! The reads end with the steps' [`Changes`], their [`Targets`] and the ledger's [`Head`], and a state with its rank's [`Trail`] and
//! [`Inputs`]. Then comes the room of the [`step_log`](super::step_log). The array's last bytes are the
//! length of an [`Opening`], and that. Of a record of release 0.3, only the progress is read.

use std::collections::BTreeMap;

use saltpan_proto::codec;
use saltpan_proto::team::Progress;
use serde::de::DeserializeOwned;

use crate::inputs::{Details, Inputs, Opening};
use crate::ledger::Head;
use crate::outputs::Outputs;
use crate::overtaking::PastReads;
use crate::pins::Changes;
use crate::shared_outputs::Corrections;
use crate::targets::Targets;
use crate::trail::Trail;
use saltpan_client::{
    ArrayId, Axis, BeginOptions, Declared, Error, Hints, Index, Intent, Pool, Result, Transaction,
    TxnId, Version,
};

/// What one rank keeps from step to step.
pub type State = BTreeMap<String, Vec<u8>>;

/// What the library itself keeps in a rank's state, under a key that no program can give.
pub(crate) type Notes = (Details, Outputs);
const NOTES_KEY: &str = "\0notes";

/// A rank's part of a checkpoint.
pub(crate) fn encode_state(
    state: &State,
    trail: &Trail,
    inputs: &Inputs,
    notes: &Notes,
) -> Vec<u8> {
    let mut state = state.clone();
    state.insert(NOTES_KEY.into(), codec::encode(notes).to_vec());
    codec::encode(&(state, trail, inputs)).to_vec()
}

/// Changes the lengths of outputs in a rank's part.
pub(crate) fn correct_outputs(part: &mut Vec<u8>, corrections: &Corrections) -> Result<()> {
    if !corrections.is_empty() {
        let (state, trail, inputs, mut notes) = decode_state(part)?;
        notes.1.correct(corrections);
        *part = encode_state(&state, &trail, &inputs, &notes);
    }
    Ok(())
}

fn decode_state(mut part: &[u8]) -> Result<(State, Trail, Inputs, Notes)> {
    let rest = &mut part;
    let mut state: State = take(rest)?.unwrap_or_default();
    let notes = take(&mut &state.remove(NOTES_KEY).unwrap_or_default()[..])?;
    Ok((
        state,
        take(rest)?.unwrap_or_default(),
        take(rest)?.unwrap_or_default(),
        notes.unwrap_or_default(),
    ))
}

/// The most that one rank's [`State`] may take.
pub const MAX_STATE_BYTES: usize = 1 << 20;
const HEAD_BYTES: u64 = 24;
const ENTRY_BYTES: u64 = 16;
const OPENING_BYTES: u64 = 128 << 10;
pub(crate) const LOG_BYTES: u64 = 1 << 30;

pub(crate) fn log_start(ranks: u32) -> u64 {
    HEAD_BYTES + (u64::from(ranks) + 1) * (ENTRY_BYTES + MAX_STATE_BYTES as u64)
}

/// The size of the array. Only what is written takes room.
pub(crate) fn capacity_bytes(ranks: u32) -> u64 {
    log_start(ranks) + LOG_BYTES + OPENING_BYTES
}

/// Adds a checkpoint to a step's batch, given each rank's encoded state.
pub(crate) fn stage(
    pool: &Pool,
    (array, batch): (ArrayId, TxnId),
    progress: Progress,
    reads: (&PastReads, &Changes, &Targets, Head),
    states: &[&[u8]],
) -> Result<()> {
    let reads = codec::encode(&reads);
    let states = &[&[&reads[..]], states].concat();
    let mut words = vec![progress.loops, progress.steps, progress.total_steps];
    let mut end = HEAD_BYTES + ENTRY_BYTES * states.len() as u64;
    for state in states {
        words.extend([end, state.len() as u64]);
        end += state.len() as u64;
    }
    let mut bytes = Vec::from_iter(words.into_iter().flat_map(u64::to_le_bytes));
    states.iter().for_each(|state| bytes.extend_from_slice(state));
    write(pool, (array, batch), 0, &bytes)
}

/// Adds the opening of a loop to a batch.
pub(crate) fn stage_opening(
    pool: &Pool,
    target: (ArrayId, TxnId),
    opening: &Opening,
) -> Result<()> {
    let bytes = codec::encode(opening);
    let bytes = [&(bytes.len() as u64).to_le_bytes(), &bytes[..]].concat();
    write(pool, target, -(OPENING_BYTES as i64), &bytes)
}

pub(crate) fn write(
    pool: &Pool,
    (array, batch): (ArrayId, TxnId),
    start: i64,
    bytes: &[u8],
) -> Result<()> {
    let (start, stop) = (Some(start), Some(start + bytes.len() as i64));
    let index = Index([Axis::Slice { start, stop, step: 1 }].into_iter().collect());
    let range = (Declared { array, intent: Intent::Write(index) }, Hints::default());
    let part = pool.begin(&[range], BeginOptions { batch: Some(batch), ..Default::default() })?;
    part.write_from(0, 0, bytes)?;
    part.commit().map(drop)
}

/// The newest checkpoint, open for reading.
pub(crate) struct Checkpoint(Transaction);

impl Checkpoint {
    pub fn open(pool: &Pool, array: ArrayId) -> Result<Self> {
        let whole = Declared { array, intent: Intent::Read(Index::default()) };
        let hints = Hints { random: true, ..Hints::default() };
        pool.begin(&[(whole, hints)], BeginOptions::default()).map(Self)
    }

    pub fn version(&self) -> Version {
        self.0.version()
    }

    pub fn last_change(&self) -> Version {
        self.0.ranges()[0].last_change
    }

    /// The record's name in the pool.
    pub fn path(&self) -> &str {
        &self.0.ranges()[0].array.spec.name
    }

    pub fn progress(&self) -> Result<Progress> {
        self.words(0).map(|[loops, steps, total_steps]| Progress { loops, steps, total_steps })
    }

    pub fn state(&self, rank: u32) -> Result<(State, Trail, Inputs, Notes)> {
        decode_state(&self.entry(u64::from(rank) + 1)?)
    }

    pub fn reads(&self) -> Result<(PastReads, (Changes, Targets), Head)> {
        let rest = &mut &self.entry(0)?[..];
        let (reads, changes, head) = (take(rest)?, take(rest)?, take(rest)?);
        Ok((reads.unwrap_or_default(), changes.unwrap_or_default(), head.unwrap_or_default()))
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.0.ranges()[0].shape.first().copied().unwrap_or(0)
    }

    pub fn opening(&self) -> Result<Opening> {
        let start = self.capacity_bytes().checked_sub(OPENING_BYTES).ok_or_else(overwritten)?;
        let [len] = self.words(start)?;
        Ok(take(&mut &self.bytes(start + 8, len)?[..])?.unwrap_or_default())
    }

    fn entry(&self, number: u64) -> Result<Vec<u8>> {
        let [start, len] = self.words(HEAD_BYTES + ENTRY_BYTES * number)?;
        self.bytes(start, len)
    }

    pub fn bytes(&self, start: u64, len: u64) -> Result<Vec<u8>> {
        if len > MAX_STATE_BYTES as u64 {
            return Err(overwritten());
        }
        let mut bytes = vec![0; len as usize];
        self.0.read_into(0, start, &mut bytes)?;
        Ok(bytes)
    }

    pub fn words<const N: usize>(&self, at: u64) -> Result<[u64; N]> {
        let mut words = [[0; 8]; N];
        self.0.read_into(0, at, words.as_flattened_mut())?;
        Ok(words.map(u64::from_le_bytes))
    }
}

/// The next part of an entry, unless that has ended.
fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<Option<T>> {
    if rest.is_empty() {
        return Ok(None);
    }
    let (part, after) = postcard::take_from_bytes(rest).map_err(|_| overwritten())?;
    *rest = after;
    Ok(Some(part))
}

fn overwritten() -> Error {
    Error::bad_value("the job's record has been overwritten")
}
