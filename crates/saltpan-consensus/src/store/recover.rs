//! Reads a replica's files back, whatever has happened to them.
//!
//! A write is made only after everything before it has been synced. So a bad frame with no write
//! after it may be one that was torn and never acknowledged, while a bad frame with a write after it is
//! damage. Damage to the very last write looks torn, and the recovery poll treats it as it does an old disk.

use std::cmp::Reverse;

use saltpan_proto::{PoolId, schema};
use saltpan_runtime::Disk;

use super::frame::{FRAMES_START, Kind, LogRecord};
use super::frames::Frames;
use super::secret::Secret;
use super::{
    Contents, FILES, PART_BYTES, RaftSnapshot, SnapshotHead, StoreError, is_present, read_start,
};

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
    last_generation: u64,
}

/// What the unbroken frames at a file's start have given so far.
enum Progress {
    Nothing,
    /// The head of a snapshot, with the parts that are still to come, and the bytes of the others.
    InSnapshot(SnapshotHead, Vec<u8>),
    InWrites(Contents),
}

/// Changes nothing on the disk.
pub(crate) async fn recover(disk: &dyn Disk, pool: PoolId) -> Result<Recovered, StoreError> {
    let secrets = read_secrets(disk, pool).await?;
    let mut recovered = Recovered { secret: secrets.first().cloned(), ..Recovered::default() };
    let (mut read_to, mut last_write) = (Place::default(), Place::default());
    for file in newest_first(disk, pool).await? {
        for secret in &secrets {
            let frames = Frames::of(disk.open(FILES[file]).await?, pool, secret).await?;
            let scan = scan(frames, read_to.generation).await?;
            recovered.last_generation = recovered.last_generation.max(scan.last_generation);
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

/// The files that there are. The order only saves memory: an older generation need not be put together.
async fn newest_first(disk: &dyn Disk, pool: PoolId) -> Result<Vec<usize>, StoreError> {
    let mut files = Vec::new();
    for (file, name) in FILES.into_iter().enumerate() {
        if is_present(disk, name).await? {
            let first = LogRecord::parse(&read_start(disk, name, FRAMES_START).await?, 0, pool)?;
            files.push((Reverse(first.map(|frame| frame.generation)), file));
        }
    }
    files.sort_unstable();
    Ok(files.into_iter().map(|(_, file)| file).collect())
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

/// It gives no contents of a generation before `least_generation`.
async fn scan(mut frames: Frames<'_>, least_generation: u64) -> Result<Scan, StoreError> {
    let (mut scan, mut progress) = (Scan::default(), Progress::Nothing);
    let (mut generation, mut next_offset) = (None, Some(FRAMES_START));
    while let Some((offset, frame)) = frames.next().await? {
        let place = Place { generation: frame.generation, offset };
        scan.last_generation = scan.last_generation.max(frame.generation);
        if frame.kind == Kind::LogWrite {
            scan.last_write = scan.last_write.max(place);
        }
        let follows = next_offset == Some(offset)
            && frame.generation == *generation.get_or_insert(frame.generation)
            && frame.generation >= least_generation
            && progress.take_in(&frame);
        next_offset = follows.then(|| offset + frame.size_bytes());
        if follows && frame.kind == Kind::LogWrite {
            scan.read_to = place;
        }
    }
    // A generation counts from its first write, which holds the entries that followed its snapshot.
    if let Progress::InWrites(contents) = progress
        && scan.read_to.offset > 0
    {
        scan.contents = Some(contents);
    }
    Ok(scan)
}

impl Progress {
    /// Returns false, and changes nothing, if the frame cannot come next.
    fn take_in(&mut self, frame: &LogRecord) -> bool {
        match (&mut *self, frame.kind) {
            (Self::Nothing, Kind::SnapshotHead) => {
                let Ok(head) = schema::decode::<SnapshotHead>(&frame.payload) else { return false };
                let mut bytes = Vec::new();
                // If the head asks too much, the parts will not be there.
                let _ = bytes.try_reserve_exact(head.parts as usize * PART_BYTES);
                *self = Self::InSnapshot(head, bytes);
            }
            (Self::InSnapshot(head, bytes), Kind::SnapshotPart) => {
                bytes.extend_from_slice(&frame.payload);
                head.parts -= 1;
            }
            (Self::InWrites(contents), Kind::LogWrite) => {
                return schema::decode(&frame.payload).is_ok_and(|write| contents.replay(write));
            }
            _ => return false,
        }
        if let Self::InSnapshot(head @ SnapshotHead { parts: 0, .. }, bytes) = self {
            *self = Self::InWrites(Contents::starting_at(RaftSnapshot {
                position: head.position,
                voter_set: std::mem::take(&mut head.voter_set),
                directory: std::mem::take(bytes).into(),
            }));
        }
        true
    }
}
