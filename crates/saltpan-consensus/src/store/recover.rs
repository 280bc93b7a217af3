//! Reads a replica's files back, whatever has happened to them.
//!
//! A write is made only after everything before it has been synced. So a bad frame with no write
//! after it may be one that was torn and never acknowledged, while a bad frame with a write after it is
//! damage. Damage to the very last write looks torn, and the recovery poll treats it as it does an old disk.

use bytes::Bytes;
use saltpan_proto::{PoolId, schema};
use saltpan_runtime::Disk;

use super::frame::{FRAMES_START, Kind, LogRecord, PAGE_BYTES};
use super::secret::Secret;
use super::{Contents, FILES, RaftSnapshot, SnapshotHead, StoreError, read_if_present, read_start};

/// What the files hold.
#[derive(Debug, Default)]
pub(crate) struct Recovered {
    /// The newest generation that can be read, as far as it can be read.
    pub contents: Option<Contents>,
    /// Which file it is in.
    pub(super) file: usize,
    /// No frame has a higher one.
    pub(super) last_generation: u64,
    pub(super) secret: Option<Secret>,
}

/// Where a write is, in the order of writing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    generation: u64,
    offset: usize,
}

/// How far one file could be read, and how far it was once written.
#[derive(Default)]
struct Scan {
    contents: Option<Contents>,
    read_to: Place,
    last_write: Place,
}

/// Frames, each with its offset.
type Frames = Vec<(usize, LogRecord)>;

/// Changes nothing on the disk.
pub(crate) async fn recover(disk: &dyn Disk, pool: PoolId) -> Result<Recovered, StoreError> {
    let secrets = read_secrets(disk, pool).await?;
    let mut recovered = Recovered { secret: secrets.first().cloned(), ..Recovered::default() };
    let (mut read_to, mut last_write) = (Place::default(), Place::default());
    for (file, name) in FILES.into_iter().enumerate() {
        let bytes = read_if_present(disk, name).await?;
        for secret in &secrets {
            let frames = find_frames(&bytes, pool, secret)?;
            let generations = frames.iter().map(|(_, frame)| frame.generation);
            recovered.last_generation = generations.fold(recovered.last_generation, u64::max);
            let scan = scan(frames);
            last_write = last_write.max(scan.last_write);
            if scan.contents.is_some() && scan.read_to > read_to {
                (recovered.contents, recovered.file, read_to) = (scan.contents, file, scan.read_to);
            }
        }
    }
    if last_write > read_to {
        tracing::warn!("this node's copy of the directory is damaged; it will be fetched again");
        if let Some(contents) = &mut recovered.contents {
            contents.hard_state.intact = false;
        }
    }
    Ok(recovered)
}

/// There is more than one only if a file was put back from an earlier log.
async fn read_secrets(disk: &dyn Disk, pool: PoolId) -> Result<Vec<Secret>, StoreError> {
    let mut secrets = Vec::new();
    for name in FILES {
        for secret in
            super::frame::parse_secrets(&read_start(disk, name, FRAMES_START).await?, pool)?
        {
            if !secrets.contains(&secret) {
                secrets.push(secret);
            }
        }
    }
    Ok(secrets)
}

fn find_frames(file: &Bytes, pool: PoolId, secret: &Secret) -> Result<Frames, StoreError> {
    let mut frames = Vec::new();
    let mut offset = 0;
    while offset < file.len() {
        let frame = LogRecord::parse_with(file, offset, pool, Some(secret))?;
        let size_bytes = frame.as_ref().map_or(PAGE_BYTES, LogRecord::size_bytes);
        frames.extend(frame.map(|frame| (offset, frame)));
        offset += size_bytes;
    }
    Ok(frames)
}

fn scan(frames: Frames) -> Scan {
    let place = |offset, frame: &LogRecord| Place { generation: frame.generation, offset };
    let writes = frames.iter().filter(|(_, frame)| frame.kind == Kind::LogWrite);
    let last_write = writes.map(|(offset, frame)| place(*offset, frame)).max().unwrap_or_default();
    let mut scan = Scan { last_write, ..Scan::default() };
    let generation = frames.first().map_or(0, |(_, frame)| frame.generation);
    let mut next_offset = FRAMES_START;
    let mut unbroken = frames.into_iter().take_while(|(offset, frame)| {
        let follows = *offset == next_offset && frame.generation == generation;
        next_offset = offset + frame.size_bytes();
        follows
    });
    let Some(snapshot) = read_snapshot(&mut unbroken) else { return scan };
    let mut contents = Contents::starting_at(snapshot);
    for (offset, frame) in unbroken {
        let write = schema::decode(&frame.payload).ok().filter(|_| frame.kind == Kind::LogWrite);
        if !write.is_some_and(|write| contents.replay(write)) {
            break;
        }
        scan.read_to = place(offset, &frame);
    }
    // A generation counts from its first write, which holds the entries that followed its snapshot.
    scan.contents = (scan.read_to.offset > 0).then_some(contents);
    scan
}

fn read_snapshot(frames: &mut impl Iterator<Item = (usize, LogRecord)>) -> Option<RaftSnapshot> {
    let mut next = |kind| frames.next().map(|(_, frame)| frame).filter(|frame| frame.kind == kind);
    let head: SnapshotHead = schema::decode(&next(Kind::SnapshotHead)?.payload).ok()?;
    let parts: Option<Vec<Bytes>> =
        (0..head.parts).map(|_| next(Kind::SnapshotPart).map(|frame| frame.payload)).collect();
    Some(RaftSnapshot {
        position: head.position,
        voter_set: head.voter_set,
        directory: parts?.concat().into(),
    })
}
