//! Rank 0's list of all the files that committed steps have written, and of what they left in each.
//!
//! It may be long, so it is a file beside the undo logs, to which each step appends its changes. The
//! checkpoint says how much of that is committed. What something else does to a file while the job runs,
//! as an archiver may, is taken in. A change since the last commit is refused at a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use rustix::fs::{self, OFlags};
use saltpan_proto::codec;
use saltpan_proto::preload::Hint;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::file_log::{Signature, signature, signature_of};
use crate::record::own_uid;
use crate::shared_outputs::{FileReport, digest_of};
use crate::undo::UndoLogs;
use crate::undo_notes::open;

/// A file's digest is of so many pieces, evenly spread from its first byte to its last.
const PIECES: u64 = 8;
const PIECE_BYTES: u64 = 8 << 10;
/// Each step looks again at so many of the older files, and at more for this share of its time.
const LEAST_REVISITED: usize = 128;
const REVISITING_SHARE: f64 = 0.02;
/// Many ranks' files are measured by several threads, since each look waits for the file server.
const FILES_PER_THREAD: usize = 32;
const MAX_THREADS: usize = 32;
/// The list is written anew once it has this many more records than twice its files.
const SLACK_RECORDS: usize = 4096;

/// What the checkpoint keeps. With no bytes, there is no list.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    /// The job's count of steps when the file was begun, which names it.
    generation: u64,
    bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    path: OsString,
    found: Signature,
    digest: u64,
}

/// The digest of a name, and what it has from then on.
type Change = (u64, Option<Entry>);

pub(crate) struct Ledger {
    logs: UndoLogs,
    head: Head,
    /// The generation that the last commit has named, if the head is of a later one.
    outdated: Option<u64>,
    files: BTreeMap<u64, Entry>,
    records: usize,
    revisited: u64,
    updated_at: Instant,
}

impl Ledger {
    /// A list that has been deleted is empty, which is how a user waives the check.
    pub fn open(logs: UndoLogs, head: Head) -> Self {
        let read = || {
            let file =
                open(&logs.ledger(head.generation), OFlags::RDONLY | OFlags::NOFOLLOW, 0).ok()?;
            file.metadata().ok().filter(|it| it.uid() == own_uid() && it.len() >= head.bytes)?;
            let (mut bytes, mut all) = (Vec::new(), Vec::<Change>::new());
            file.take(head.bytes).read_to_end(&mut bytes).ok()?;
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let (changes, after) = postcard::take_from_bytes::<Vec<Change>>(rest).ok()?;
                all.extend(changes);
                rest = after;
            }
            Some(all)
        };
        let changes = (head.bytes > 0).then(read).flatten();
        let head = if changes.is_some() { head } else { Head::default() };
        let (files, updated_at) = (BTreeMap::new(), Instant::now());
        let mut ledger =
            Self { logs, head, outdated: None, files, records: 0, revisited: 0, updated_at };
        ledger.apply(&changes.unwrap_or_default());
        ledger
    }

    fn apply(&mut self, changes: &[Change]) {
        for (name, entry) in changes {
            match entry {
                Some(entry) => self.files.insert(*name, entry.clone()),
                None => self.files.remove(name),
            };
        }
        self.records += changes.len();
    }

    /// Takes in the steps that are about to commit, from the job's count `before` to `steps`. Gives what to
    /// commit with them.
    pub fn update(&mut self, reports: &[&FileReport], before: u64, steps: u64) -> Head {
        let hints = self.logs.hints(before);
        let hinted = |kind| hints.iter().filter(move |it| it.0 == kind).map(|it| digest_of(&it.1));
        let has_changed_all = reports.iter().any(|it| it.has_changed_all);
        let mut changed =
            BTreeSet::from_iter(reports.iter().flat_map(|it| it.changed.iter().copied()));
        let named =
            reports.iter().flat_map(|it| &it.measured).map(|it| (digest_of(it.0.as_ref()), &it.0));
        let named = named.filter(|it| has_changed_all || changed.contains(&it.0));
        let mut written = BTreeMap::from_iter(named.map(|(name, path)| (name, path.clone())));
        // These were removed, or changed in a repeatable block.
        changed.extend(
            hinted(Hint::Free).chain(self.files.keys().copied().take_while(|_| has_changed_all)),
        );
        changed.retain(|it| self.files.contains_key(it) && !written.contains_key(it));
        let others = self.revisit(hinted(Hint::Unseen).next().is_some(), hinted(Hint::Opened));
        let others = others.into_iter().filter(|it| !changed.contains(it));
        written.extend(others.map(|name| (name, self.files[&name].path.clone())));
        let mut changes = Vec::from_iter(changed.into_iter().map(|name| (name, None)));
        changes.extend(in_threads(&Vec::from_iter(written), |(name, path)| {
            (*name, Entry::of(path.as_ref()))
        }));
        self.apply(&changes);
        // The step has been saved all the same, and the ranks still follow their latest outputs.
        if !changes.is_empty() && self.write(&changes, steps).is_err() {
            self.head = Head::default();
        }
        self.updated_at = Instant::now();
        self.head
    }

    /// The files that are no longer as they were left: among the `suspects`, and all or the next in turn.
    fn revisit(&mut self, wants_all: bool, suspects: impl Iterator<Item = u64>) -> Vec<u64> {
        let deadline = Instant::now() + self.updated_at.elapsed().mul_f64(REVISITING_SHARE);
        let has_changed = |it: &Entry| signature(it.path.as_ref()) != it.found;
        let mut changed =
            Vec::from_iter(suspects.filter(|it| self.files.get(it).is_some_and(has_changed)));
        let after = self.revisited.wrapping_add(1);
        for (count, (&name, entry)) in
            self.files.range(after..).chain(self.files.range(..after)).enumerate()
        {
            if !wants_all && count >= LEAST_REVISITED && Instant::now() >= deadline {
                break;
            }
            self.revisited = name;
            changed.extend(has_changed(entry).then_some(name));
        }
        changed
    }

    fn write(&mut self, changes: &[Change], steps: u64) -> io::Result<()> {
        self.logs.check_attempt()?;
        let has_room = self.head.bytes > 0 && self.records < 2 * self.files.len() + SLACK_RECORDS;
        let flags = OFlags::WRONLY | OFlags::NOFOLLOW;
        let old = has_room.then(|| open(&self.logs.ledger(self.head.generation), flags, 0).ok());
        let (file, bytes) = match old.flatten() {
            Some(file) => (file, codec::encode(&changes)),
            None => {
                let (path, all) =
                    (self.logs.ledger(steps), self.files.iter().map(|(k, v)| (k, Some(v))));
                let _ = fs::unlink(&path);
                let file = open(&path, flags | OFlags::CREATE | OFlags::EXCL, 0o600)?;
                self.outdated = (self.head.bytes > 0).then_some(self.head.generation);
                (self.head, self.records) =
                    (Head { generation: steps, bytes: 0 }, self.files.len());
                (file, codec::encode(&Vec::from_iter(all)))
            }
        };
        file.write_all_at(&bytes, self.head.bytes)?;
        self.head.bytes += bytes.len() as u64;
        file.sync_data()
    }

    /// The step has committed.
    pub fn settle(&mut self) {
        self.outdated.take().inspect(|&it| _ = fs::unlink(self.logs.ledger(it)));
    }

    /// A restart has put back what followed so many steps. Fails with why, unless the files are as those
    /// left them. A file that has only grown may have another writer, unless the job wrote to it unseen.
    pub fn check(
        &mut self,
        steps: u64,
        is_excused: impl Fn(&Path) -> bool + Sync,
    ) -> Result<(), String> {
        let hints = self.logs.hints(steps);
        let of_kind =
            |kind| BTreeSet::from_iter(hints.iter().filter(|it| it.0 == kind).map(|it| &*it.1));
        let (free, opened, unseen) =
            (of_kind(Hint::Free), of_kind(Hint::Opened), of_kind(Hint::Unseen));
        let judge = |&(&name, entry): &(&u64, &Entry)| {
            let (path, then) = (Path::new(&entry.path), entry.found.0);
            if signature(path) == entry.found
                || is_excused(path)
                || path.ancestors().any(|it| free.contains(it))
            {
                return Ok(None);
            }
            let problem = match Entry::of_first(path, then).filter(|it| it.digest == entry.digest) {
                None => "is gone, or is not what its committed steps left; put it back".into(),
                Some(now)
                    if now.found.0 > then && (opened.contains(path) || !unseen.is_empty()) =>
                {
                    let how = unseen.first().map_or("bare system calls".into(), |it| {
                        format!("the static program {it:?}")
                    });
                    format!(
                        "has grown beyond the {then} bytes that its committed steps left, and what a step \
                         writes through {how} is not undone; cut it back"
                    )
                }
                // A rollback or a copy has only given it another date.
                Some(now) => return Ok(Some((name, now.found.1))),
            };
            let list = self.logs.ledger(self.head.generation);
            Err(format!(
                "the job cannot be restarted, because {path:?} {problem}, or delete {list:?} if it is meant to be so"
            ))
        };
        let redated =
            Result::<Vec<_>, _>::from_iter(in_threads(&Vec::from_iter(&self.files), judge))?;
        for (name, date_ns) in redated.into_iter().flatten() {
            self.files.entry(name).and_modify(|it| it.found.1 = date_ns);
        }
        Ok(())
    }
}

impl Entry {
    fn of(path: &Path) -> Option<Self> {
        Self::of_first(path, u64::MAX)
    }

    /// Its digest is of no more than so many bytes. Unlike `stat`, an open makes NFS ask its server.
    fn of_first(path: &Path, most_bytes: u64) -> Option<Self> {
        let file = open(path, OFlags::RDONLY | OFlags::NONBLOCK, 0).ok()?;
        let found = signature_of(&file.metadata().ok().filter(|it| it.is_file())?);
        let len = found.0.min(most_bytes);
        let (pieces, piece_bytes) =
            if len > PIECES * PIECE_BYTES { (PIECES, PIECE_BYTES) } else { (1, len) };
        let (mut piece, mut digest) = (vec![0; piece_bytes as usize], len);
        for nth in 0..pieces {
            file.read_exact_at(&mut piece, (len - piece_bytes) * nth / (PIECES - 1)).ok()?;
            digest = XxHash3_128::oneshot_with_seed(digest, &piece) as u64;
        }
        Some(Self { path: PathBuf::from(path).into(), found, digest })
    }
}

fn in_threads<T: Sync, R: Send>(all: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let each = |part: &[T]| Vec::from_iter(part.iter().map(&work));
    if all.len() <= FILES_PER_THREAD {
        return each(all);
    }
    std::thread::scope(|scope| {
        let parts = all.chunks(all.len().div_ceil(MAX_THREADS).max(FILES_PER_THREAD));
        let start =
            |part| (part, std::thread::Builder::new().spawn_scoped(scope, move || each(part)));
        let threads = Vec::from_iter(parts.map(start));
        let end = |(part, thread): (_, io::Result<std::thread::ScopedJoinHandle<'_, _>>)| {
            thread.ok().and_then(|it| it.join().ok()).unwrap_or_else(|| each(part))
        };
        threads.into_iter().flat_map(end).collect()
    })
}
