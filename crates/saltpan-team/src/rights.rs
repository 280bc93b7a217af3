//! Puts back the modes and groups that an uncommitted step has set, and keeps them out of the way of the
//! rollback. A call that fails here is ignored: the step's own has then failed too.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io::Result;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, FileType, Gid, Mode};
use saltpan_proto::preload::Was;

use crate::undo_notes::{Note, entries};

/// The first rights of a file or folder, and a name that it may have.
struct First {
    path: PathBuf,
    /// `None` if the rollback may make it anew.
    inode: Option<u64>,
    mode: u32,
    group: u32,
}

pub(crate) struct Rights<'a> {
    /// Each folder comes after what is in it. Of two for one name, the later counts.
    firsts: Vec<First>,
    notes: &'a [Note],
    /// Those of the folders whose rights the step has set, wherever it has moved them.
    inodes: BTreeSet<u64>,
}

impl<'a> Rights<'a> {
    pub fn read(log: &Path, notes: &'a [Note]) -> Result<Self> {
        let mut set = entries(log)?;
        set.retain(|it| it.extension().is_some_and(|it| it == "mode"));
        // Each machine has its own number for a shared device, so a file may have several entries.
        set.sort_by_cached_key(|it| it.symlink_metadata().and_then(|it| it.modified()).ok());
        let (mut firsts, mut inodes) = (Vec::new(), BTreeSet::new());
        for entry in set.iter().rev() {
            let Note { was, inode, mode, group, path, .. } = Note::read(entry)?;
            let paths = entry.with_extension("from").read_link().into_iter().chain([path]);
            firsts.extend(paths.map(|path| First { path, inode: Some(inode), mode, group }));
            inodes.extend((was == Was::Folder).then_some(inode));
        }
        for note in notes.iter().filter(|it| it.existed()) {
            let Note { device, inode, mode, group, .. } = *note;
            let has =
                |kind| log.join(format!("{device}-{inode}.{kind}")).symlink_metadata().is_ok();
            if note.was == Was::Folder || has("mode") {
                let inode = (note.was == Was::File && !has("copy")).then_some(inode);
                firsts.push(First { path: note.path.clone(), inode, mode, group });
            }
        }
        firsts.sort_by(|a, b| b.path.cmp(&a.path));
        Ok(Self { firsts, notes, inodes })
    }

    /// Before the rollback: lets the owner change each folder that [`Self::put_back`] will see to, and
    /// puts back the files' rights, since the rollback may take the name by which they were set.
    pub fn open_up(&self) {
        let is_folder = |it: &&First| FileType::from_raw_mode(it.mode).is_dir();
        let remade = self.firsts.iter().filter(is_folder).filter(|it| it.inode.is_none());
        let remade = BTreeSet::from_iter(remade.map(|it| &*it.path));
        let paths =
            self.notes.iter().map(|it| &it.path).chain(self.firsts.iter().map(|it| &it.path));
        for path in BTreeSet::from_iter(paths.flat_map(|it| it.ancestors())) {
            let is_set = |it: Metadata| self.inodes.contains(&it.ino());
            if remade.contains(path) || path.symlink_metadata().is_ok_and(is_set) {
                open_up_folder(path);
            }
        }
        self.firsts
            .iter()
            .filter(|it| !is_folder(it) && it.inode.is_some())
            .for_each(First::put_back);
    }

    pub fn put_back(&self) {
        self.firsts.iter().for_each(First::put_back);
    }
}

impl First {
    /// If it cannot have the old group, no other group gets that one's rights.
    fn put_back(&self) {
        let is_it = |it: &Metadata| {
            !it.is_symlink()
                && FileType::from_raw_mode(it.mode()) == FileType::from_raw_mode(self.mode)
                && self.inode.is_none_or(|inode| inode == it.ino())
        };
        let Some(now) = self.path.symlink_metadata().ok().filter(is_it) else { return };
        if (now.mode(), now.gid()) != (self.mode, self.group) {
            let has_group = now.gid() == self.group
                || fs::chown(&self.path, None, Some(Gid::from_raw(self.group))).is_ok();
            let mode = self.mode & if has_group { 0o7777 } else { 0o1707 };
            let _ = fs::chmod(&self.path, Mode::from_raw_mode(mode));
        }
    }
}

/// Lets the owner change what is in it, if it is a folder.
pub(crate) fn open_up_folder(path: &Path) {
    if let Ok(found) = path.symlink_metadata()
        && found.is_dir()
        && !Mode::from_raw_mode(found.mode()).contains(Mode::RWXU)
    {
        let _ = fs::chmod(path, Mode::from_raw_mode(found.mode()) | Mode::RWXU);
    }
}
