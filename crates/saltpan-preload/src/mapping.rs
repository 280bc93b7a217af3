//! New memory from the kernel: anonymous, or that of a nameless file.

use std::ffi::{c_char, c_int};

use crate::support::uncancelled;

// From linux/magic.h.
const RAMFS_MAGIC: u32 = 0x8584_58f6;

/// The zeros of a nameless file, in `TMPDIR` or else in `/var/tmp`.
pub fn map_file(len: usize, is_dense: bool) -> Option<*mut u8> {
    // SAFETY: this only looks a name up.
    let chosen = unsafe { libc::getenv(c"TMPDIR".as_ptr()) }.cast_const();
    let mut folders = [chosen, c"/var/tmp".as_ptr()].into_iter().filter(|it| !it.is_null());
    folders.find_map(|folder| map_file_in(folder, len, is_dense))
}

/// A folder that is in memory is of no use.
fn map_file_in(folder: *const c_char, len: usize, is_dense: bool) -> Option<*mut u8> {
    // SAFETY: the file is this function's own, and its mapping outlives its descriptor.
    uncancelled(|| unsafe {
        let file = libc::open(folder, libc::O_TMPFILE | libc::O_RDWR | libc::O_CLOEXEC, 0o600);
        if file < 0 {
            return None;
        }
        let mut system: libc::statfs = std::mem::zeroed();
        let is_on_disk = libc::fstatfs(file, &mut system) == 0
            && ![libc::TMPFS_MAGIC as u32, RAMFS_MAGIC].contains(&(system.f_type as u32));
        let has_room = is_on_disk
            && match is_dense {
                true => libc::posix_fallocate(file, 0, len as libc::off_t) == 0,
                false => libc::ftruncate(file, len as libc::off_t) == 0,
            };
        let start = has_room.then(|| map(len, file)).flatten();
        libc::close(file);
        start
    })
}

/// New memory: that of a file, or with a descriptor of -1, of none.
pub fn map(len: usize, file: c_int) -> Option<*mut u8> {
    let anonymous = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let flags = if file < 0 { anonymous } else { libc::MAP_SHARED };
    let rights = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the kernel picks addresses that are not in use.
    let address = unsafe { libc::mmap(std::ptr::null_mut(), len, rights, flags, file, 0) };
    (address != libc::MAP_FAILED).then_some(address.cast())
}
