//! What a simulated disk holds, and how much of that a power cut would keep. No time passes here.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use saltpan_proto::PAGE_BYTES;

use super::SeededRng;
use crate::Buffer;

pub(super) type InodeId = u64;

/// Everything on a disk at one moment, as copying its directory would give.
#[derive(Clone, Default, PartialEq)]
pub struct DiskImage(pub(super) BTreeMap<String, Contents>);

/// One state of one file.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Contents {
    pub size: u64,
    /// Whole pages by offset. Absent ones read as zeros.
    pub pages: BTreeMap<u64, Bytes>,
    pub allocated: RangeSet<u64>,
}

#[derive(Clone)]
pub(super) enum Change {
    Page(u64, Bytes),
    Allocate(Range<u64>),
    Punch(Range<u64>),
}

impl Contents {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Page(offset, page) => {
                self.pages.insert(offset, page);
                self.apply(Change::Allocate(offset..offset + PAGE_BYTES));
            }
            Change::Allocate(bytes) => {
                self.size = self.size.max(bytes.end);
                self.allocated.insert(bytes);
            }
            Change::Punch(bytes) => {
                while let Some((&offset, _)) = self.pages.range(bytes.clone()).next() {
                    self.pages.remove(&offset);
                }
                self.allocated.remove(bytes);
            }
        }
    }

    pub fn read(&self, offset: u64, len: usize) -> Bytes {
        let len = len.min(self.size.saturating_sub(offset) as usize);
        let mut out = Buffer::new(len);
        for (at, part) in
            (offset..).step_by(PAGE_BYTES as usize).zip(out.chunks_mut(PAGE_BYTES as usize))
        {
            match self.pages.get(&at) {
                Some(page) => part.copy_from_slice(&page[..part.len()]),
                None => part.fill(0),
            }
        }
        out.freeze()
    }

    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        let start = offset - offset % PAGE_BYTES;
        let mut page =
            self.pages.get(&start).map_or(vec![0; PAGE_BYTES as usize], |page| page.to_vec());
        page[(offset - start) as usize] ^= 1 << bit;
        self.pages.insert(start, page.into());
    }

    pub fn truncate(&mut self, size: u64) {
        self.size = self.size.min(size);
        self.apply(Change::Punch(self.size..u64::MAX));
    }
}

#[derive(Default)]
pub(super) struct Inode {
    pub visible: Contents,
    pub durable: Contents,
    /// Changes that only `visible` has, each with its tick.
    unsynced: Vec<(u64, Change)>,
    /// How often another program has cut it short, and written to it.
    pub truncations: u64,
    pub overwrites: u64,
}

impl Inode {
    fn holding(contents: Contents) -> Self {
        Self { visible: contents.clone(), durable: contents, ..Self::default() }
    }

    /// Settles the changes up to `tick`: each reaches the flash with this probability, or never does.
    pub fn settle(&mut self, tick: u64, kept_percent: u64, rng: &SeededRng) {
        let count = self.unsynced.partition_point(|(made, _)| *made <= tick);
        for (_, change) in self.unsynced.drain(..count) {
            if kept_percent == 100 || rng.percent(kept_percent) {
                self.durable.apply(change);
            }
        }
    }
}

/// An atomic change to the list of files: a name, and what it now stands for.
pub(super) struct Relink(pub String, pub Option<InodeId>);

impl Relink {
    fn apply(&self, names: &mut BTreeMap<String, InodeId>) {
        names.remove(&self.0);
        names.extend(self.1.map(|inode| (self.0.clone(), inode)));
    }
}

#[derive(Default)]
pub(super) struct Medium {
    /// Counts changes, so that a sync covers only those made before it began. It also numbers inodes.
    pub tick: u64,
    pub names: BTreeMap<String, InodeId>,
    durable_names: BTreeMap<String, InodeId>,
    unsynced_names: Vec<(u64, Relink)>,
    pub inodes: BTreeMap<InodeId, Inode>,
}

impl Medium {
    pub fn open(&mut self, name: String) -> InodeId {
        if let Some(&inode) = self.names.get(&name) {
            return inode;
        }
        let inode = self.tick;
        self.inodes.insert(inode, Inode::default());
        self.relink(Relink(name, Some(inode)));
        inode
    }

    pub fn relink(&mut self, relink: Relink) {
        self.tick += 1;
        relink.apply(&mut self.names);
        self.unsynced_names.push((self.tick, relink));
    }

    /// Gives a name to a new file, or to none, durably. Those who have the old one open keep it.
    pub fn replace(&mut self, name: &str, contents: Option<Contents>) {
        self.tick += 1;
        let inode = contents.map(|contents| {
            self.inodes.insert(self.tick, Inode::holding(contents));
            self.tick
        });
        let relink = Relink(name.to_owned(), inode);
        relink.apply(&mut self.durable_names);
        self.relink(relink);
    }

    /// As [`Inode::settle`], for the list of files.
    pub fn settle_names(&mut self, tick: u64, kept_percent: u64, rng: &SeededRng) {
        let count = self.unsynced_names.partition_point(|(made, _)| *made <= tick);
        for (_, relink) in self.unsynced_names.drain(..count) {
            if rng.percent(kept_percent) {
                relink.apply(&mut self.durable_names);
            }
        }
    }

    pub fn inode(&mut self, inode: InodeId) -> &mut Inode {
        self.inodes.entry(inode).or_default()
    }

    pub fn change(&mut self, inode: InodeId, change: Change) {
        self.tick += 1;
        let (tick, inode) = (self.tick, self.inode(inode));
        inode.visible.apply(change.clone());
        inode.unsynced.push((tick, change));
    }

    pub fn used_bytes(&self) -> u64 {
        let files = self.names.values().map(|inode| &self.inodes[inode].visible);
        files.flat_map(|file| file.allocated.iter()).map(|bytes| bytes.end - bytes.start).sum()
    }

    pub fn cut_power(&mut self, rng: &SeededRng) {
        let draw_percent = || [0, 0, 50, 90, 100][rng.index(5)];
        self.settle_names(self.tick, draw_percent(), rng);
        let mut image = DiskImage::default();
        for (name, inode) in self.durable_names.clone() {
            let (tick, inode) = (self.tick, self.inode(inode));
            inode.settle(tick, draw_percent(), rng);
            if rng.percent(50) {
                // A file's length may reach the flash without its pages.
                inode.durable.size = inode.durable.size.max(inode.visible.size);
            }
            image.0.insert(name, inode.durable.clone());
        }
        self.restore(image);
    }

    pub fn image(&self) -> DiskImage {
        let files = self
            .names
            .iter()
            .map(|(name, inode)| (name.clone(), self.inodes[inode].visible.clone()));
        DiskImage(files.collect())
    }

    pub fn restore(&mut self, image: DiskImage) {
        *self = Self { tick: self.tick + 1, ..Self::default() };
        for (name, contents) in image.0 {
            self.inodes.insert(self.tick, Inode::holding(contents));
            self.names.insert(name, self.tick);
            self.tick += 1;
        }
        self.durable_names = self.names.clone();
    }
}
