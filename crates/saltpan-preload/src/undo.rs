//! Writes the undo log: before a step, or the code after a loop, changes a file, this saves what is
//! needed to put the file back. [`UNDO_PREFIX`] describes the log.
//!
//! All ranks share one log for each step. Each entry appears at once and whole, the first to make it
//! wins, and nobody changes the file until it is there. So it has the file as the last commit left it,
//! with no lock. Only system calls and the stack are used, as in `file_log`.

use std::ffi::{CStr, c_int, c_long};
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hasher};
use std::io::{Cursor, Error, ErrorKind, Result, Write};

use libc::{AT_FDCWD, O_NOFOLLOW, O_PATH, S_IFDIR, S_IFLNK, S_IFMT, S_IFREG, syscall};
use saltpan_proto::preload::{
    COUNTED_CLAIM, FileUse, HINTS_SUFFIX, Hint, UNDO_PREFIX, Was, is_of_the_system,
};

use crate::support::{describe, path_of, warn_in_parts};

const PATH_BYTES: usize = libc::PATH_MAX as usize;
const PIECE_BYTES: usize = 64 << 20;

/// What a call will do to a name.
#[derive(Clone, Copy)]
pub struct Change {
    pub kind: FileUse,
    /// Whether it makes the name if that is missing, and does not fail.
    pub makes: bool,
    /// Whether it only gives the file a second name.
    pub links: bool,
    /// Whether it opens the file to read as well, so that the program may never write to it.
    pub may_only_read: bool,
    /// Whether it has made the name already, since only the call itself could choose one.
    pub has_made: bool,
    /// Whether it changes only the mode or the group.
    pub sets_rights: bool,
    /// Whether it maps a file that has been saved, so that later stores pass no wrapper.
    pub maps: bool,
    /// Whether it opens the file only to append, by writes that will be counted.
    pub is_counted: bool,
}

impl Change {
    pub fn new(kind: FileUse, makes: bool) -> Self {
        Self {
            kind,
            makes,
            links: false,
            may_only_read: false,
            has_made: false,
            sets_rights: false,
            maps: false,
            is_counted: false,
        }
    }

    /// That of `chmod` and `chown`.
    pub fn rights() -> Self {
        Self { sets_rights: true, ..Self::new(FileUse::Write, false) }
    }

    /// That of the old name of a hard link.
    pub fn link(follows: bool) -> Self {
        Self {
            links: true,
            ..Self::new(if follows { FileUse::Write } else { FileUse::Move }, false)
        }
    }

    /// Whether a name that exists may lose its bytes by it, or get others.
    pub fn changes_bytes(self) -> bool {
        !(self.links
            || self.sets_rights
            || matches!(self.kind, FileUse::MakeFolder | FileUse::Create))
    }

    fn writes(self) -> bool {
        matches!(self.kind, FileUse::Write | FileUse::Anew | FileUse::Append)
    }
}

impl From<FileUse> for Change {
    fn from(kind: FileUse) -> Self {
        Self::new(kind, !matches!(kind, FileUse::Remove | FileUse::Move))
    }
}

pub struct Descriptor(pub c_int);

impl Drop for Descriptor {
    fn drop(&mut self) {
        // SAFETY: it is this value's own.
        unsafe { syscall(libc::SYS_close, self.0) };
    }
}

/// A short name that ends in a zero.
struct Name([u8; 96]);

impl Name {
    fn of(text: Arguments<'_>) -> Self {
        let mut name = [0; 96];
        let _ = name[..95].as_mut().write_fmt(text);
        Self(name)
    }

    fn of_path(path: &[u8], ending: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(path);
        Self::of(format_args!("{:016x}.{ending}", hasher.finish()))
    }

    fn of_file(file: &libc::stat, ending: &str) -> Self {
        Self::of(format_args!("{}-{}.{ending}", file.st_dev, file.st_ino))
    }

    fn of_log([pool, record, step]: [u64; 3], suffix: &str) -> Self {
        Self::of(format_args!("{UNDO_PREFIX}{pool:x}-{record:x}-{step}{suffix}"))
    }

    fn of_own_folder(folder: &libc::stat) -> Self {
        Self::of(format_args!("{}.own", folder.st_ino))
    }

    fn text(&self) -> &CStr {
        until_zero(&self.0)
    }
}

fn until_zero(bytes: &[u8]) -> &CStr {
    CStr::from_bytes_until_nul(bytes).unwrap_or_default()
}

fn checked(result: c_long) -> Result<usize> {
    usize::try_from(result).map_err(|_| Error::last_os_error())
}

/// Whether this call has made the name, and not an earlier one.
fn is_first(result: c_long) -> Result<bool> {
    match checked(result) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        made => made.map(|_| true),
    }
}

pub fn open(dir: c_int, path: &CStr, flags: c_int) -> Result<Descriptor> {
    // SAFETY: the path is a C string.
    let file =
        unsafe { syscall(libc::SYS_openat, dir, path.as_ptr(), flags | libc::O_CLOEXEC, 0o600) };
    checked(file).map(|it| Descriptor(it as c_int))
}

fn sync(file: &Descriptor) -> Result<()> {
    // SAFETY: the call takes no memory.
    match checked(unsafe { syscall(libc::SYS_fsync, file.0) }) {
        Err(error) if error.kind() != ErrorKind::InvalidInput => Err(error),
        _ => Ok(()),
    }
}

fn read_link<'a>(dir: c_int, path: &CStr, room: &'a mut [u8]) -> Result<&'a CStr> {
    let (to, most) = (room.as_mut_ptr(), room.len() - 1);
    // SAFETY: the path is a C string, and there is room for that much.
    room[checked(unsafe { syscall(libc::SYS_readlinkat, dir, path.as_ptr(), to, most) })?] = 0;
    Ok(until_zero(room))
}

/// Resolves the target of a link that leads to nothing. The kernel has found that the chain ends.
#[inline(never)]
fn resolve_target(
    change: Change,
    link: &Descriptor,
    real: &mut [u8; PATH_BYTES],
) -> Option<Option<libc::stat>> {
    let len = path_of(link.0, &mut real[..PATH_BYTES - 1])?;
    real[real[..len].iter().rposition(|&it| it == b'/')? + 1] = 0;
    let folder = open(AT_FDCWD, until_zero(real), O_PATH).ok()?;
    real.fill(0);
    resolve(change, (folder.0, read_link(link.0, c"", &mut [0; PATH_BYTES]).ok()?), real)
}

/// Gives `real` the path, free of links, that a call will change. The inner value is what is there.
fn resolve(
    change: Change,
    (dir, path): (c_int, &CStr),
    real: &mut [u8; PATH_BYTES],
) -> Option<Option<libc::stat>> {
    let opened = open(dir, path, O_PATH | if change.writes() { 0 } else { O_NOFOLLOW });
    if let Some(file) = opened.as_ref().map(|it| it.0).ok().or(path.is_empty().then_some(dir)) {
        path_of(file, &mut real[..PATH_BYTES - 1])?;
        return describe(file, c"".as_ptr()).filter(|it| it.st_nlink > 0).map(Some);
    }
    if opened.err()?.kind() != ErrorKind::NotFound || !change.makes {
        return None;
    }
    if let Ok(link) = open(dir, path, O_PATH | O_NOFOLLOW) {
        return resolve_target(change, &link, real);
    }
    let whole = path.to_bytes().strip_suffix(b"/").unwrap_or(path.to_bytes());
    let (folder, name) =
        whole.split_at(whole.iter().rposition(|&it| it == b'/').map_or(0, |at| at + 1));
    real.as_mut()
        .write_all(folder)
        .and_then(|()| real[folder.len()..].as_mut().write_all(b".\0"))
        .ok()?;
    let len = path_of(open(dir, until_zero(real), O_PATH).ok()?.0, real)?;
    let mut rest = &mut real[if len == 1 { 0 } else { len }..];
    [b"/", name, b"\0"].iter().try_for_each(|part| rest.write_all(part)).ok().map(|()| None)
}

/// A thread's word that it may have changed a name. A note counts while any thread's stands, so one can
/// be withdrawn with no regard to the other ranks.
pub struct Claim {
    log: Name,
    name: Name,
}

impl Claim {
    fn name(path: &CStr, is_counted: bool) -> Name {
        Self::own_entry(path, if is_counted { COUNTED_CLAIM } else { ".by" })
    }

    fn own_entry(path: &CStr, ending: &str) -> Name {
        // SAFETY: the kernel gives each program 16 random bytes, and the call takes nothing.
        let (program, thread) = unsafe {
            let random = libc::getauxval(libc::AT_RANDOM) as *const [u8; 16];
            (random.as_ref(), syscall(libc::SYS_gettid))
        };
        // Those bytes also guard the stack, so only their hash is shown.
        let mut hasher = DefaultHasher::new();
        hasher.write(program.map_or(&[], |it| it));
        let ending = Name::of(format_args!("{:x}-{thread}{ending}", hasher.finish() as u32));
        Name::of_path(path.to_bytes(), ending.text().to_str().unwrap_or_default())
    }

    #[cold]
    #[inline(never)]
    pub fn withdraw(&self, read_base: impl FnOnce(&mut [u8])) {
        if let Ok(log) = Log::open(self.log.text(), read_base) {
            // SAFETY: the name is a C string.
            unsafe { syscall(libc::SYS_unlinkat, log.folder.0, self.name.text().as_ptr(), 0) };
        }
    }
}

/// Saves what a call is about to change, in the log that has these numbers. If it
/// fails, it has said why, and the call must not be made. Gives the claim, unless the thread had one.
#[cold]
#[inline(never)]
pub fn save(
    change: Change,
    place: (c_int, &CStr),
    numbers: [u64; 3],
    read_base: impl FnOnce(&mut [u8]),
) -> Result<Option<Claim>> {
    let mut real = [0; PATH_BYTES];
    let Some(found) = resolve(change, place, &mut real) else { return Ok(None) };
    let found = found.filter(|_| !change.has_made);
    let (kind, real) = (change.kind, until_zero(&real));
    let takes_name = matches!(kind, FileUse::Remove | FileUse::Move | FileUse::Replace);
    let was = match (found.map(|it| it.st_mode & S_IFMT), kind) {
        _ if is_of_the_system(real.to_bytes()) => return Ok(None),
        (Some(_), FileUse::Create | FileUse::MakeFolder) => {
            return Ok(None);
        }
        (None, FileUse::MakeFolder) => Was::NoFolder,
        (None, _) => Was::Nothing,
        (Some(S_IFREG | S_IFLNK), _) => Was::File,
        (Some(S_IFDIR), _) if takes_name || change.sets_rights => Was::Folder,
        _ => return Ok(None),
    };
    let folder = Name::of_log(numbers, "");
    // SAFETY: the call takes no memory.
    let reads = |file: c_int| unsafe { syscall(libc::SYS_fcntl, file, libc::F_GETFL) } as c_int
        & (libc::O_ACCMODE | libc::O_DIRECT | O_PATH) == libc::O_RDWR;
    let source = place.1.is_empty().then_some(place.0).filter(|&it| reads(it));
    let saved = Log::open(folder.text(), read_base).and_then(|log| {
        let log = Log { source, is_counted: change.is_counted, ..log };
        let is_named = |file: &libc::stat| {
            describe(AT_FDCWD, real.as_ptr()).is_some_and(|it| it.st_ino == file.st_ino)
        };
        match found {
            Some(file) if change.sets_rights => log.save_rights(real, was, &file).map(|()| false),
            Some(file) if change.maps => {
                let [copy, mapped] = ["copy", "mapped"].map(|it| Name::of_file(&file, it));
                if log.has(&copy) && log.put(&mapped, real)? {
                    sync(&log.folder)?;
                }
                Ok(false)
            }
            Some(file) if change.links => {
                log.put(&Name::of_file(&file, "from"), real).map(|_| false)
            }
            Some(file) if place.1.is_empty() && !is_named(&file) => {
                log.save_removed(&file).map(|()| false)
            }
            Some(file) if change.writes() && file.st_nlink > 1 => {
                log.save_older_name(kind, &file)?;
                log.save(kind, real, was, found)
            }
            _ => log.save(kind, real, was, found),
        }
    });
    let saved = saved.map(|is_new| {
        is_new.then(|| Claim { log: folder, name: Claim::name(real, change.is_counted) })
    });
    saved.inspect_err(|error| {
        let why: &[u8] = match error.raw_os_error() {
            None => b" is a folder that this step has not made, and a restart could not undo its move; \
                      move the files in it, or do that inside `team.repeatable()`",
            Some(_) => b" cannot be changed, because the job's working folder did not take what a restart \
                         needs to undo that; make room there, write a new file in each step, or open it \
                         inside `team.repeatable()`",
        };
        warn_in_parts(&[b"NotRepeatable: ", real.to_bytes(), why]);
    })
}

/// Adds to the thread's count for a file, or with no number gives that up. False once it is given up.
#[inline(never)]
pub fn count_append(
    file: c_int,
    bytes: Option<usize>,
    numbers: [u64; 3],
    read_base: impl FnOnce(&mut [u8]),
) -> bool {
    let mut real = [0; PATH_BYTES];
    let Some(real) = path_of(file, &mut real[..PATH_BYTES - 1]).map(|_| until_zero(&real)) else {
        return false;
    };
    if is_of_the_system(real.to_bytes()) {
        return false;
    }
    let Ok(log) = Log::open(Name::of_log(numbers, "").text(), read_base) else { return false };
    let add = |bytes: usize| {
        let sum = open(
            log.folder.0,
            Claim::own_entry(real, ".sum").text(),
            libc::O_WRONLY | libc::O_CREAT,
        )
        .ok()?;
        let len = describe(sum.0, c"".as_ptr())?.st_size.checked_add(bytes.try_into().ok()?)?;
        // SAFETY: the call takes no memory. Unlike a write, it reaches the file server at once.
        checked(unsafe { syscall(libc::SYS_ftruncate, sum.0, len) }).ok()
    };
    let is_counted = bytes.and_then(add).is_some();
    if !is_counted {
        let _ = log.put(&Claim::name(real, false), c".");
    }
    is_counted
}

/// Leaves a hint about what has this name. It costs no sync, and a job goes on without it.
#[cold]
#[inline(never)]
pub fn hint(
    kind: Hint,
    place: (c_int, &CStr),
    numbers: [u64; 3],
    read_base: impl FnOnce(&mut [u8]),
) {
    let (mut real, change) = ([0; PATH_BYTES], Change::new(FileUse::Write, false));
    let found = resolve(change, place, &mut real).flatten();
    let is_file = found.is_some_and(|it| matches!(it.st_mode & S_IFMT, S_IFREG | S_IFDIR));
    let real = until_zero(&real);
    if is_file
        && (kind == Hint::Unseen || !is_of_the_system(real.to_bytes()))
        && let Some((_, ending)) = Hint::ALL.iter().find(|it| it.0 == kind)
        && let Ok(log) =
            Log::enter(Name::of_log(numbers, HINTS_SUFFIX).text(), read_base, |_| Ok(()))
    {
        let _ = log.put(&Name::of_path(real.to_bytes(), ending), real);
    }
}

/// Leaves zeros out. To ask where the holes are would move a position that the program may be using.
#[inline(never)]
fn copy_sparsely(from: c_int, to: &Descriptor, len: i64) -> Result<()> {
    const ROOM_BYTES: usize = 1 << 20;
    const BLOCK_BYTES: usize = 64 << 10;
    let room = crate::mapping::map(ROOM_BYTES, -1).ok_or_else(Error::last_os_error)?;
    // SAFETY: the room is this call's own, and every call stays within it.
    unsafe {
        let copy = || {
            let mut at = 0;
            while let read @ 1.. = checked(syscall(libc::SYS_pread64, from, room, ROOM_BYTES, at))?
            {
                for block in std::slice::from_raw_parts(room, read).chunks(BLOCK_BYTES) {
                    let has_data = block.iter().fold(0, |all, it| all | it) != 0;
                    let write =
                        || syscall(libc::SYS_pwrite64, to.0, block.as_ptr(), block.len(), at);
                    if has_data && checked(write())? < block.len() {
                        return Err(Error::from_raw_os_error(libc::ENOSPC));
                    }
                    at += block.len();
                }
            }
            checked(syscall(libc::SYS_ftruncate, to.0, len)).map(drop)
        };
        let copied = copy();
        syscall(libc::SYS_munmap, room, ROOM_BYTES);
        copied
    }
}

/// Those of a note: what was there, and its device, inode, size, mode and group.
type Numbers = [u64; 6];

struct Log {
    folder: Descriptor,
    /// The program's own descriptor of the file. Closing another would end the program's locks on it.
    source: Option<c_int>,
    is_counted: bool,
}

impl Log {
    fn open(name: &CStr, read_base: impl FnOnce(&mut [u8])) -> Result<Self> {
        Self::enter(name, read_base, sync)
    }

    /// If it has to make the folder, it gives the one above to `sync`.
    #[inline(never)]
    fn enter(
        name: &CStr,
        read_base: impl FnOnce(&mut [u8]),
        sync: fn(&Descriptor) -> Result<()>,
    ) -> Result<Self> {
        let mut base = [0; PATH_BYTES];
        read_base(&mut base);
        let base = open(AT_FDCWD, until_zero(&base), libc::O_DIRECTORY)?;
        // SAFETY: the name is a C string.
        if is_first(unsafe { syscall(libc::SYS_mkdirat, base.0, name.as_ptr(), 0o700) })? {
            sync(&base)?;
        }
        let log = open(base.0, name, libc::O_DIRECTORY | O_NOFOLLOW)?;
        // SAFETY: the call takes nothing.
        let is_own =
            describe(log.0, c"".as_ptr()).is_some_and(|it| it.st_uid == unsafe { libc::geteuid() });
        is_own
            .then_some(Self { folder: log, source: None, is_counted: false })
            .ok_or_else(|| Error::from_raw_os_error(libc::EACCES))
    }

    fn has(&self, name: &Name) -> bool {
        open(self.folder.0, name.text(), O_PATH | O_NOFOLLOW).is_ok()
    }

    /// Makes an entry with this text, unless it is there. Gives whether it was not.
    fn put(&self, name: &Name, text: &CStr) -> Result<bool> {
        // SAFETY: both are C strings.
        is_first(unsafe {
            syscall(libc::SYS_symlinkat, text.as_ptr(), self.folder.0, name.text().as_ptr())
        })
    }

    /// A write through a hard link that the step has made changes the file that it was made from.
    #[inline(never)]
    fn save_older_name(&self, kind: FileUse, file: &libc::stat) -> Result<()> {
        let is_same = |path: &CStr| {
            describe(AT_FDCWD, path.as_ptr()).is_some_and(|it| it.st_ino == file.st_ino)
        };
        match read_link(self.folder.0, Name::of_file(file, "from").text(), &mut [0; PATH_BYTES]) {
            Ok(older) if is_same(older) => self.save(kind, older, Was::File, Some(*file)).map(drop),
            _ => Ok(()),
        }
    }

    /// A write to a file that the step has removed changes what the log has linked.
    #[inline(never)]
    fn save_removed(&self, file: &libc::stat) -> Result<()> {
        let [link, copy] = ["link", "copy"].map(|it| Name::of_file(file, it));
        if self.has(&link) && !self.has(&copy) {
            self.copy((self.folder.0, link.text()), &copy)?;
            sync(&self.folder)?;
        }
        Ok(())
    }

    /// The rights are the file's and not its name's, and their note does not bring its bytes back.
    fn save_rights(&self, path: &CStr, was: Was, file: &libc::stat) -> Result<()> {
        let numbers = [file.st_dev, file.st_ino, 0, file.st_mode.into(), file.st_gid.into()];
        let (is_new, _) = self.put_note(&Name::of_file(file, "mode"), was, numbers, path)?;
        if is_new { sync(&self.folder) } else { Ok(()) }
    }

    /// Whether the step has brought this name along, by moving a folder of its own.
    #[inline(never)]
    fn is_in_moved_folder(&self, path: &[u8]) -> bool {
        let mut folders = (1..path.len()).filter(|&at| path[at] == b'/').map(|at| &path[..at]);
        folders.any(|folder| {
            self.has(&Name::of_path(folder, "was")) && {
                let mut name = [0; PATH_BYTES];
                name[..folder.len()].copy_from_slice(folder);
                describe(AT_FDCWD, name.as_ptr().cast())
                    .is_some_and(|it| self.has(&Name::of_own_folder(&it)))
            }
        })
    }

    /// Gives whether the thread's claim is new.
    fn save(
        &self,
        kind: FileUse,
        path: &CStr,
        was: Was,
        found: Option<libc::stat>,
    ) -> Result<bool> {
        let is_brought = found.is_some() && self.is_in_moved_folder(path.to_bytes());
        let (mut is_new, [first, first_device, first_inode, ..]) =
            self.note(path, if is_brought { Was::Nothing } else { was }, found)?;
        let (had_folder, gone) =
            (first == Was::Folder as u64, Name::of_path(path.to_bytes(), "gone"));
        if had_folder && found.is_none() {
            self.put(&gone, path)?;
        }
        if let Some(folder) = found.filter(|_| was == Was::Folder && kind == FileUse::Move) {
            if had_folder && !is_brought && !self.has(&gone) {
                return Err(ErrorKind::Unsupported.into());
            }
            is_new |= self.put(&Name::of_own_folder(&folder), path)?;
        }
        if let Some(file) = found.filter(|_| was == Was::File && kind != FileUse::Append) {
            // Each machine has its own number for a shared device.
            let is_first_file = first == Was::File as u64 && first_inode == file.st_ino;
            let device = if is_first_file { first_device } else { file.st_dev };
            let [link, copy] =
                ["link", "copy"].map(|it| Name::of(format_args!("{device}-{}.{it}", file.st_ino)));
            // Any other is the step's own, unless the step has moved it here.
            if is_first_file || self.has(&link) {
                // SAFETY: both names are C strings.
                let linked = || unsafe {
                    syscall(
                        libc::SYS_linkat,
                        AT_FDCWD,
                        path.as_ptr(),
                        self.folder.0,
                        link.text().as_ptr(),
                        0,
                    )
                };
                let keeps_bytes = !matches!(kind, FileUse::Write | FileUse::Anew);
                match keeps_bytes.then(|| is_first(linked())) {
                    Some(Ok(is_linked)) => is_new |= is_linked,
                    _ if self.has(&copy) => {}
                    _ if file.st_mode & S_IFMT == S_IFLNK => {
                        is_new |= self.copy_link(path, &copy)?
                    }
                    _ => is_new |= self.copy((AT_FDCWD, path), &copy).map(|()| true)?,
                }
            }
        }
        let is_claimed = self.put(&Claim::name(path, self.is_counted), c".")?;
        if is_new || is_claimed {
            sync(&self.folder)?;
        }
        Ok(is_claimed)
    }

    /// Notes what a name has, unless that is noted.
    fn note(&self, path: &CStr, was: Was, found: Option<libc::stat>) -> Result<(bool, Numbers)> {
        let bytes = found.filter(|_| was == Was::File).map_or(Ok(0), |it| self.first_len(&it))?;
        let numbers = found.map_or([0; 5], |it| {
            let first = self.read_note(&Name::of_file(&it, "mode"));
            let now = (it.st_mode.into(), it.st_gid.into());
            let (mode, group) = first.map_or(now, |[.., mode, group]| (mode, group));
            [it.st_dev, it.st_ino, bytes as u64, mode, group]
        });
        self.put_note(&Name::of_path(path.to_bytes(), "was"), was, numbers, path)
    }

    /// Makes a note, unless it is there. Gives whether it was not, and the numbers of the one that counts.
    #[inline(never)]
    fn put_note(
        &self,
        name: &Name,
        was: Was,
        [device, inode, bytes, mode, group]: [u64; 5],
        path: &CStr,
    ) -> Result<(bool, Numbers)> {
        let mut room = [0u8; PATH_BYTES + 100];
        let mut text = Cursor::new(&mut room[..]);
        write!(text, "{} {device} {inode} {bytes} {mode} {group} ", was as u8)?;
        text.write_all(path.to_bytes_with_nul())?;
        Ok((self.put(name, until_zero(&room))?, self.read_note(name)?))
    }

    fn read_note(&self, name: &Name) -> Result<Numbers> {
        // The path may be cut off.
        let mut room = [0; 128];
        let text = read_link(self.folder.0, name.text(), &mut room)?.to_bytes();
        let mut fields = text.split(|&byte| byte == b' ');
        let mut number = || str::from_utf8(fields.next()?).ok()?.parse().ok();
        Ok([(); 6].map(|()| number().unwrap_or(0)))
    }

    /// A file with several names has the length that it had when the first of them was noted.
    fn first_len(&self, file: &libc::stat) -> Result<i64> {
        if file.st_nlink < 2 {
            return Ok(file.st_size);
        }
        let (name, mut room) = (Name::of_file(file, "len"), [0; 24]);
        self.put(&name, Name::of(format_args!("{}", file.st_size)).text())?;
        let text = read_link(self.folder.0, name.text(), &mut room)?.to_str().unwrap_or_default();
        Ok(text.parse().unwrap_or(file.st_size))
    }

    #[inline(never)]
    fn copy_link(&self, path: &CStr, copy: &Name) -> Result<bool> {
        self.put(copy, read_link(AT_FDCWD, path, &mut [0; PATH_BYTES])?)
    }

    fn copy(&self, (dir, path): (c_int, &CStr), copy: &Name) -> Result<()> {
        let opened = self.source.is_none().then(|| open(dir, path, libc::O_RDONLY)).transpose()?;
        let (log, from) =
            (self.folder.0, opened.as_ref().map(|it| it.0).or(self.source).unwrap_or(-1));
        // SAFETY: the names are C strings, and the kernel fills only the number.
        unsafe {
            let mut random = 0u64;
            checked(syscall(libc::SYS_getrandom, &raw mut random, size_of::<u64>(), 0))?;
            let part = Name::of(format_args!("{random:x}.part"));
            let to = open(log, part.text(), libc::O_WRONLY | libc::O_CREAT | libc::O_EXCL)?;
            let (part, mut offset) = (part.text().as_ptr(), 0i64);
            let mut fill = || {
                // Some file systems can share the blocks. Another rank may finish its copy first.
                let is_cloned = syscall(libc::SYS_ioctl, to.0, libc::FICLONE, from) == 0;
                let sparse =
                    describe(from, c"".as_ptr()).filter(|it| it.st_blocks * 512 < it.st_size);
                if let Some(file) = sparse.filter(|_| !is_cloned) {
                    copy_sparsely(from, &to, file.st_size)?;
                } else if !is_cloned {
                    let mut send = || {
                        checked(syscall(
                            libc::SYS_sendfile,
                            to.0,
                            from,
                            &raw mut offset,
                            PIECE_BYTES,
                        ))
                    };
                    while !self.has(copy) && send()? > 0 {}
                }
                sync(&to)?;
                is_first(syscall(libc::SYS_linkat, log, part, log, copy.text().as_ptr(), 0))
            };
            let filled = fill();
            syscall(libc::SYS_unlinkat, log, part, 0);
            filled.map(drop)
        }
    }
}
