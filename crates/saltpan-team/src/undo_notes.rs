//! Reads the notes of an undo log.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Result;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, Mode, OFlags};
use saltpan_proto::preload::Was;

pub(crate) fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::Dir::new(open(folder, OFlags::DIRECTORY, 0)?)?;
    let path = |it: fs::DirEntry| folder.join(OsStr::from_bytes(it.file_name().to_bytes()));
    entries.map(|it| Ok(path(it?))).collect()
}

pub(crate) fn open(path: &Path, flags: OFlags, mode: u32) -> Result<File> {
    Ok(fs::open(path, flags | OFlags::CLOEXEC, Mode::from_raw_mode(mode))?.into())
}

/// What one name had.
pub(crate) struct Note {
    pub was: Was,
    pub device: u64,
    pub inode: u64,
    pub bytes: u64,
    pub mode: u32,
    pub group: u32,
    pub path: PathBuf,
    /// Where the log has it.
    pub entry: PathBuf,
}

impl Note {
    pub fn read(entry: &Path) -> Result<Self> {
        let note = Self::parse(entry.read_link()?.as_os_str().as_bytes(), entry);
        note.ok_or_else(|| std::io::ErrorKind::InvalidData.into())
    }

    fn parse(text: &[u8], entry: &Path) -> Option<Self> {
        let mut fields = text.splitn(7, |&byte| byte == b' ');
        let mut number = || str::from_utf8(fields.next()?).ok()?.parse::<u64>().ok();
        Some(Self {
            was: *Was::ALL.get(number()? as usize)?,
            device: number()?,
            inode: number()?,
            bytes: number()?,
            mode: number()? as u32,
            group: number()? as u32,
            path: OsStr::from_bytes(fields.next()?).into(),
            entry: entry.into(),
        })
    }

    pub fn existed(&self) -> bool {
        matches!(self.was, Was::File | Was::Folder)
    }
}
