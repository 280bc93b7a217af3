//! A node's log and commit watermark, as formats 8 and 9 laid them out.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use ring::hmac;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::proto::directory::{Command, Membership};
use crate::proto::{NodeId, codec};

/// The names of the log's two files.
pub const LOG_FILES: [&str; 2] = ["directory-log-0", "directory-log-1"];
/// The names of the commit watermark's two files.
pub const WATERMARK_FILES: [&str; 2] = ["directory-witness-0", "directory-witness-1"];

const PAGE_BYTES: usize = 4096;
const HEADER_BYTES: usize = 56;
const FRAMES_START: usize = 2 * PAGE_BYTES;
const MAGIC: u32 = u32::from_le_bytes(*b"SPDR");

const SNAPSHOT_HEAD: u16 = 1;
const SNAPSHOT_PART: u16 = 2;
const LOG_WRITE: u16 = 3;
const SECRET: u16 = 5;
const LATER_COMMIT: u16 = 7;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct VoterSet {
    pub since: u64,
    voters: BTreeSet<NodeId>,
    outgoing: BTreeSet<NodeId>,
    addresses: BTreeMap<NodeId, String>,
    pub lineage: Vec<Branch>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub after: u64,
    id: u32,
    cause: Cause,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Cause {
    Restart { voters: usize },
    Rebuild { node: NodeId, unix_time_s: u64 },
    Resume { voters: usize, term: u64, lost: BTreeSet<NodeId> },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub committed: Position,
    pub voter_set: VoterSet,
    membership: Membership,
    addresses: BTreeMap<NodeId, String>,
}

#[derive(Deserialize)]
struct LaterCommit {
    view_digest: u64,
    committed: Position,
}

#[derive(Deserialize)]
pub(crate) struct SnapshotHead {
    pub position: Position,
    pub voter_set: VoterSet,
    parts: u32,
}

#[derive(Default, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub commit: u64,
    pub intact: bool,
    _match_indexes: [(NodeId, u64); 5],
}

#[derive(Deserialize)]
struct LogWrite {
    hard_state: HardState,
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
pub(crate) struct Entry {
    pub position: Position,
    pub changes_voter_set: bool,
    /// An encoded [`Record`], or nothing.
    pub data: Bytes,
    /// The encoded [`VoterSet`], if it changes that.
    pub context: Bytes,
}

#[derive(Deserialize)]
pub(crate) enum Record {
    Admit(#[allow(dead_code, reason = "it is in the log")] NodeId),
    Command(Command, u64),
}

/// A Raft snapshot, and the entries after it.
pub(crate) struct Log {
    pub head: SnapshotHead,
    pub directory: Vec<u8>,
    pub entries: Vec<Entry>,
    pub hard_state: HardState,
}

struct Frame {
    offset: usize,
    format: u16,
    kind: u16,
    pool: u64,
    generation: u64,
    payload: Bytes,
}

/// A generation and an offset: where a write is, in the order of writing.
type Place = (u64, usize);

impl Frame {
    /// The one at `offset`, if it is intact. Those of a log have MACs in place of checksums.
    fn parse(file: &Bytes, offset: usize, key: Option<&hmac::Key>) -> Option<Self> {
        let tag = |label: &[u8], bytes: &[u8]| match key {
            None => xxh3_64(bytes),
            Some(key) => {
                let mut context = hmac::Context::with_key(key);
                [label, bytes].into_iter().for_each(|part| context.update(part));
                context.sign().as_ref().get_u64_le()
            }
        };
        let start = offset + HEADER_BYTES;
        let (fields, mut checksum) = file.get(offset..start)?.split_at(HEADER_BYTES - 8);
        let mut cursor = fields;
        if cursor.get_u32_le() != MAGIC || checksum.get_u64_le() != tag(b"header", fields) {
            return None;
        }
        let (format, kind) = (cursor.get_u16_le(), cursor.get_u16_le());
        let [pool, generation, place, length, payload_tag] =
            std::array::from_fn(|_| cursor.get_u64_le());
        let fits = place == offset as u64 && length <= (file.len() - start) as u64;
        let payload = fits.then(|| file.slice(start..start + length as usize))?;
        let is_intact = tag(b"payload", &payload) == payload_tag;
        is_intact.then_some(Self { offset, format, kind, pool, generation, payload })
    }

    /// Likewise, with checksums. An error if it is of another format or pool.
    fn parse_own(file: &Bytes, offset: usize, pool: u64) -> Result<Option<Self>> {
        let Some(frame) = Self::parse(file, offset, None) else { return Ok(None) };
        ensure!(frame.format().is_some(), "one of its files is of neither format 8 nor 9");
        ensure!(frame.pool == pool, "one of its files belongs to pool {:016x}", frame.pool);
        Ok(Some(frame))
    }

    fn format(&self) -> Option<u8> {
        match self.format {
            5 => Some(8),
            6 => Some(9),
            _ => None,
        }
    }

    fn end(&self) -> usize {
        self.offset + (HEADER_BYTES + self.payload.len()).next_multiple_of(PAGE_BYTES)
    }

    fn place(&self) -> Place {
        (self.generation, self.offset)
    }
}

/// The format of a log's or a watermark's file, if that is 8 or 9.
pub fn format_of(file: &Bytes) -> Option<u8> {
    [0, PAGE_BYTES].into_iter().find_map(|offset| Frame::parse(file, offset, None))?.format()
}

impl Watermark {
    /// The newer of the two records, of those that are intact.
    pub fn read(files: &[Bytes; 2], pool: u64) -> Result<Self> {
        let mut newest = (Self::default(), 0);
        for file in files {
            let Some(frame) = Frame::parse_own(file, 0, pool)? else { continue };
            let mut record = (codec::decode::<Self>(&frame.payload)?, frame.generation);
            if let Some(page) = Frame::parse(file, frame.end(), None)
                && (page.kind, page.pool) == (LATER_COMMIT, pool)
                && page.generation > frame.generation
                && let Ok(LaterCommit { view_digest, committed }) = codec::decode(&page.payload)
                && view_digest == xxh3_64(&frame.payload)
            {
                (record.0.committed, record.1) = (committed, page.generation);
            }
            if record.1 > newest.1 {
                newest = record;
            }
        }
        Ok(newest.0)
    }
}

impl Log {
    /// The newest generation that can be read, as far as it can be read. It is not `intact` if a later
    /// write is there.
    pub fn read(files: &[Bytes; 2], pool: u64) -> Result<Option<Self>> {
        let mut secrets = BTreeSet::new();
        for (file, offset) in itertools::iproduct!(files, [0, PAGE_BYTES]) {
            let frame = Frame::parse_own(file, offset, pool)?;
            secrets.extend(frame.filter(|it| it.kind == SECRET).map(|it| it.payload));
        }
        let (mut newest, mut read_to, mut last_write) = (None, (0, 0), (0, 0));
        for (file, secret) in itertools::iproduct!(files, &secrets) {
            let frames = find_frames(file, pool, &hmac::Key::new(hmac::HMAC_SHA256, secret));
            let writes = frames.iter().filter(|it| it.kind == LOG_WRITE);
            last_write = writes.map(Frame::place).fold(last_write, Place::max);
            if let Some((log, place)) = Self::scan(frames).filter(|(_, place)| *place > read_to) {
                (newest, read_to) = (Some(log), place);
            }
        }
        if let Some(log) = &mut newest {
            log.hard_state.intact &= last_write <= read_to;
        }
        Ok(newest)
    }

    pub fn last_index(&self) -> u64 {
        self.head.position.index + self.entries.len() as u64
    }

    /// A generation counts from its first write, which holds the entries that followed its snapshot.
    fn scan(frames: Vec<Frame>) -> Option<(Self, Place)> {
        let (generation, mut next_offset) = (frames.first()?.generation, FRAMES_START);
        let mut unbroken = frames.into_iter().take_while(|frame| {
            frame.place() == (generation, std::mem::replace(&mut next_offset, frame.end()))
        });
        let mut next = |kind| unbroken.next().filter(|frame| frame.kind == kind);
        let head: SnapshotHead = codec::decode(&next(SNAPSHOT_HEAD)?.payload).ok()?;
        let parts = (0..head.parts).map(|_| next(SNAPSHOT_PART).map(|frame| frame.payload));
        let directory = parts.collect::<Option<Vec<_>>>()?.concat();
        let hard_state = HardState { commit: head.position.index, ..HardState::default() };
        let (mut log, mut read_to) =
            (Self { head, directory, entries: Vec::new(), hard_state }, None);
        while let Some(frame) = next(LOG_WRITE)
            && codec::decode(&frame.payload).is_ok_and(|write| log.replay(write))
        {
            read_to = Some(frame.place());
        }
        Some((log, read_to?))
    }

    /// Adds a write. Returns false, and changes nothing, if it cannot follow what is here.
    fn replay(&mut self, write: LogWrite) -> bool {
        let last = self.last_index();
        let first = write.entries.first().map_or(last + 1, |entry| entry.position.index);
        let fits = (self.hard_state.commit + 1..=last + 1).contains(&first)
            && write.entries.iter().zip(first..).all(|(entry, at)| entry.position.index == at)
            && (self.hard_state.commit..first + write.entries.len() as u64)
                .contains(&write.hard_state.commit);
        if fits {
            self.entries.truncate((first - self.head.position.index - 1) as usize);
            self.entries.extend(write.entries);
            self.hard_state = write.hard_state;
        }
        fits
    }
}

fn find_frames(file: &Bytes, pool: u64, key: &hmac::Key) -> Vec<Frame> {
    let (mut frames, mut offset) = (Vec::new(), 0);
    while offset < file.len() {
        let frame = Frame::parse(file, offset, Some(key));
        let frame = frame.filter(|it| it.pool == pool && it.format().is_some());
        offset = frame.as_ref().map_or(offset + PAGE_BYTES, Frame::end);
        frames.extend(frame);
    }
    frames
}
