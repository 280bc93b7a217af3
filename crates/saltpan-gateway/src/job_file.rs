//! The file in which a node keeps its job records for its next process.
//!
//! It is a run of frames: a length, a checksum and one record. A record that has changed is added
//! again, and the last counts. Records are only a guide, so a file that cannot be read or written never
//! stops the node, and an append is not synced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use saltpan_proto::job::JobRecord;
use saltpan_proto::schema;
use xxhash_rust::xxh3::xxh3_64;

/// It is written anew once it has grown by its own size and this much.
const SLACK_BYTES: u64 = 256 << 10;

pub(crate) struct JobFile {
    path: PathBuf,
    /// How much may still be appended. None of a file that may end in half a frame.
    spare_bytes: u64,
}

impl JobFile {
    /// Gives `take` the records up to the first that is damaged, oldest first.
    pub fn open(path: &Path, mut take: impl FnMut(JobRecord)) -> Self {
        let all = fs::read(path).unwrap_or_default();
        let mut rest = &all[..];
        while let Some((record, after)) = first_frame(rest) {
            take(record);
            rest = after;
        }
        Self { path: path.into(), spare_bytes: 0 }
    }

    /// Adds the records that have `changed`, or else replaces the file with `all`.
    pub fn save(&mut self, changed: &[JobRecord], all: impl FnOnce() -> Vec<JobRecord>) {
        let frames = frames_of(changed);
        let saved = match self.spare_bytes.checked_sub(frames.len() as u64) {
            Some(spare_bytes) => {
                let file = File::options().append(true).open(&self.path);
                file.and_then(|mut it| it.write_all(&frames)).map(|()| spare_bytes)
            }
            None => self.replace(&frames_of(&all())),
        };
        self.spare_bytes = saved.unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot save the records of jobs");
            0
        });
    }

    /// Gives how much may be appended.
    fn replace(&self, frames: &[u8]) -> io::Result<u64> {
        let draft = self.path.with_extension("new");
        // A job's record is only for its user and operators.
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(frames).and_then(|()| file.sync_all())?;
        fs::rename(draft, &self.path).map(|()| frames.len() as u64 + SLACK_BYTES)
    }
}

fn frames_of(records: &[JobRecord]) -> Vec<u8> {
    let mut frames = Vec::new();
    for body in records.iter().map(schema::encode) {
        frames.extend((body.len() as u32).to_le_bytes());
        frames.extend(xxh3_64(&body).to_le_bytes());
        frames.extend(body);
    }
    frames
}

fn first_frame(bytes: &[u8]) -> Option<(JobRecord, &[u8])> {
    let (&length, bytes) = bytes.split_first_chunk()?;
    let (&checksum, bytes) = bytes.split_first_chunk()?;
    let (body, rest) = bytes.split_at_checked(u32::from_le_bytes(length) as usize)?;
    let intact = Some(body).filter(|it| xxh3_64(it) == u64::from_le_bytes(checksum))?;
    Some((schema::decode(intact).ok()?, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(at_s: u64) -> JobRecord {
        JobRecord { name: "x".repeat(1000), seen_s: (0, at_s), ..JobRecord::default() }
    }

    fn reopen(path: &Path) -> (JobFile, Vec<JobRecord>) {
        let mut found = Vec::new();
        (JobFile::open(path, |it| found.push(it)), found)
    }

    #[test]
    fn the_file_is_bounded_and_a_torn_end_costs_only_itself() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("jobs");
        let mut file = reopen(&path).0;
        (1..=1000).for_each(|at_s| file.save(&[record(at_s)], || vec![record(at_s)]));
        let bytes = fs::read(&path).unwrap();
        assert!(bytes.len() as u64 <= SLACK_BYTES + 4096);
        assert_eq!(reopen(&path).1.last(), Some(&record(1000)));

        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let (mut file, found) = reopen(&path);
        assert_eq!(found.last(), Some(&record(999)));
        file.save(&[record(1001)], || vec![record(1001)]);
        assert_eq!(reopen(&path).1, [record(1001)]);
    }
}
