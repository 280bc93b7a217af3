//! Keeps what a rollback takes out of files, in case someone else wrote it, even on a disk that is nearly full.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{Error, ErrorKind, Result, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, Mode, OFlags};
use rustix::io::Errno;

use crate::attempts::Attempt;
use crate::rights::open_up_folder;
use crate::undo_notes::open;

/// On a full disk, bytes are set aside in files of this size.
const PIECE_BYTES: u64 = 1 << 20;

pub(crate) fn lacks_room(error: &Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge
    )
}

/// Copies a file's bytes from an offset on into an empty one, while the attempt lasts. Holes stay holes.
pub(crate) fn copy_sparsely(from: &Path, offset: u64, to: &File, attempt: &Attempt) -> Result<()> {
    let (from, mut at) = (open(from, OFlags::RDONLY, 0)?, offset);
    let mut room = vec![0; PIECE_BYTES as usize];
    loop {
        at = match fs::seek(&from, fs::SeekFrom::Data(at)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        let end = fs::seek(&from, fs::SeekFrom::Hole(at))?;
        while at < end {
            let piece = &mut room[..(end - at).min(PIECE_BYTES) as usize];
            from.read_exact_at(piece, at)?;
            attempt.check()?;
            at += rustix::io::pwrite(to, piece, at - offset)? as u64;
        }
    }
    attempt.check()?;
    Ok(fs::ftruncate(to, from.metadata()?.len().saturating_sub(offset))?)
}

/// Where one file's undone bytes go.
pub(crate) struct Aside<'a> {
    pub folder: &'a Path,
    pub number: usize,
    pub path: &'a Path,
    /// The outermost new folder that it is in, or else itself. Nothing may be left in such a folder.
    pub outermost: &'a Path,
    pub attempt: &'a Attempt,
}

impl Aside<'_> {
    fn place(&self) -> Result<PathBuf> {
        let folder = self.folder.join(self.number.to_string());
        for it in [self.folder, &folder].into_iter().filter(|it| !it.exists()) {
            fs::mkdir(it, Mode::RWXU)?;
        }
        Ok(folder.join(self.path.file_name().unwrap_or_default()))
    }

    /// Moves the file, link or folder away.
    pub fn take(&self) -> Result<()> {
        // A folder that changes its parent is written to.
        open_up_folder(self.path);
        let place = self.place()?;
        self.attempt.check()?;
        match fs::rename(self.path, &place) {
            // It stays on its own file system, in a private folder, since the one that it leaves may be.
            Err(Errno::XDEV) => {
                let mut name = self.folder.file_name().unwrap_or_default().to_owned();
                // Others can see the first folder's name by now, and must not guess this one.
                name.push(format!("-{:x}", RandomState::new().hash_one(self.number)));
                let beside = self.outermost.with_file_name(name);
                fs::mkdir(&beside, Mode::RWXU)?;
                let beside = beside.join(self.path.file_name().unwrap_or_default());
                fs::rename(self.path, &beside)?;
                Ok(fs::symlink(beside, place)?)
            }
            moved => Ok(moved?),
        }
    }

    fn place_from(&self, offset: u64) -> Result<PathBuf> {
        let mut place = self.place()?.into_os_string();
        place.push(format!(".from-{offset}"));
        Ok(place.into())
    }

    fn create(place: &Path) -> Result<File> {
        open(place, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC, 0o600)
    }

    /// Copies the file's bytes from an offset on. If it fails, it leaves no part of them.
    pub fn copy_from(&self, offset: u64) -> Result<()> {
        if self.path.metadata()?.len() <= offset {
            return Ok(());
        }
        let place = self.place_from(offset)?;
        copy_sparsely(self.path, offset, &Self::create(&place)?, self.attempt)
            .inspect_err(|_| _ = fs::unlink(&place))
    }

    /// Moves them instead, from the end, so that each piece makes room for the next. `file` writes the file.
    pub fn move_from(&self, file: &File, offset: u64) -> Result<()> {
        let (from, mut end) = (open(self.path, OFlags::RDONLY, 0)?, file.metadata()?.len());
        while end > offset {
            let start = ((end - 1) / PIECE_BYTES * PIECE_BYTES).max(offset);
            let mut piece = vec![0; (end - start) as usize];
            from.read_exact_at(&mut piece, start)?;
            // A piece is cut only once it is safe, so there must be room for one.
            let place = self.place_from(start)?;
            let keep = |mut to: File| to.write_all(&piece).and_then(|()| to.sync_data());
            Self::create(&place).and_then(keep).inspect_err(|_| _ = fs::unlink(&place))?;
            self.attempt.check()?;
            fs::ftruncate(file, start)?;
            end = start;
        }
        Ok(())
    }
}
