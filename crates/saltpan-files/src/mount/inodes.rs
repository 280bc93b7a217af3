//! The inodes that the kernel knows. Each version of a file has its own, and no number is reused.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo};
use rustix::process::{getegid, geteuid};
use saltpan_client::BLOCK_BYTES;

use super::file::{File, Identity};
use super::names::{Form, Place};

/// A version that was looked up is kept this long, for the `open` that may follow.
pub(super) const LINGER: Duration = Duration::from_secs(2);
/// So `ls -l` of a large folder does not use up its user's transactions.
const MOST_LINGERING: usize = 32;

/// A folder has no identity, and nor has a file that cannot be read.
type Key = (Place, Option<Arc<Identity>>);

#[derive(Clone)]
pub(super) struct Inode {
    pub(super) place: Place,
    pub(super) identity: Option<Arc<Identity>>,
    pub(super) attributes: FileAttr,
    pub(super) file: Weak<File>,
    lookups: u64,
}

pub(super) struct Inodes {
    numbers: HashMap<Key, u64>,
    known: HashMap<u64, Inode>,
    last_number: u64,
    lingering: VecDeque<(Instant, Arc<File>)>,
}

impl Inodes {
    pub(super) fn new() -> Self {
        let (numbers, known, lingering) = Default::default();
        let mut inodes = Self { numbers, known, last_number: INodeNo::ROOT.0 - 1, lingering };
        inodes.look_up(Place::top(None), None);
        inodes
    }

    pub(super) fn get(&self, number: INodeNo) -> Option<Inode> {
        self.known.get(&number.0).cloned()
    }

    pub(super) fn look_up(&mut self, place: Place, file: Option<File>) -> FileAttr {
        let identity = file.as_ref().map(|it| Arc::clone(&it.identity));
        let number = *self.numbers.entry((place.clone(), identity.clone())).or_insert_with(|| {
            self.last_number += 1;
            self.last_number
        });
        let inode = self.known.entry(number).or_insert_with(|| {
            let attributes = attributes(INodeNo(number), place.form, file.as_ref());
            Inode { place, identity, attributes, file: Weak::new(), lookups: 0 }
        });
        inode.lookups += 1;
        if let Some(file) = file.map(Arc::new) {
            inode.file = Arc::downgrade(&file);
            self.lingering.push_front((Instant::now(), file));
            self.lingering.truncate(MOST_LINGERING);
        }
        inode.attributes
    }

    pub(super) fn forget(&mut self, number: INodeNo, lookups: u64) {
        let Some(inode) = self.known.get_mut(&number.0) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0
            && let Some(Inode { place, identity, .. }) = self.known.remove(&number.0)
        {
            self.numbers.remove(&(place, identity));
        }
    }

    pub(super) fn end_lingering(&mut self) {
        self.lingering.retain(|(since, _)| since.elapsed() < LINGER);
    }
}

fn attributes(ino: INodeNo, form: Form, file: Option<&File>) -> FileAttr {
    let (kind, perm) = match (form, file) {
        (Form::Folder, _) => (FileType::Directory, 0o500),
        (_, Some(_)) => (FileType::RegularFile, 0o400),
        (_, None) => (FileType::RegularFile, 0),
    };
    let size = file.map_or(0, File::len);
    let time = file.map_or_else(std::time::SystemTime::now, |it| {
        UNIX_EPOCH + Duration::from_secs(it.modified_s)
    });
    FileAttr {
        ino,
        size,
        blocks: size.div_ceil(512),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind,
        perm,
        nlink: 1,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        rdev: 0,
        blksize: BLOCK_BYTES as u32 / 16,
        flags: 0,
    }
}
