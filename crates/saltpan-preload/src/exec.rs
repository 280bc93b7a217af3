//! Keeps the programs that a step starts within reach of the undo log.
//!
//! One that is given an environment without this library gets it back. One that no library can enter is
//! noted, so that a restart does not take its writes for a stranger's. These calls follow `vfork`, so
//! only system calls and the stack are used.

use std::ffi::{CStr, CString, c_char, c_int};
use std::io::Write;
use std::sync::OnceLock;

use libc::{AT_FDCWD, syscall};
use saltpan_proto::preload::{FILE_LOG_VARIABLE, Hint, REPEATABLE_VARIABLE};

use crate::file_log;
use crate::next::interpose;
use crate::support::{describe, keeping_errno};
use crate::undo::open;

pub const CALLS: &[&CStr] = &[c"execve", c"execv", c"execvp", c"execvpe"];

const PATH_BYTES: usize = libc::PATH_MAX as usize;
/// A larger environment was not made from nothing, and is left as it is.
const MAX_VARIABLES: usize = 1024;

/// The kind and the name of the note that has a Go program's build id.
const GO_NOTE: &[u8] = b"\x04\0\0\0Go\0\0";

pub type List = *const *const c_char;

static OWN_PATH: OnceLock<CString> = OnceLock::new();

unsafe extern "C" {
    static environ: List;
}

/// Call it before the program can.
pub fn find_own_path() {
    // SAFETY: zeros are a valid description, and the loader gives a C string.
    OWN_PATH.get_or_init(|| unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        let is_found = libc::dladdr((&raw const OWN_PATH).cast(), &mut found) != 0;
        if is_found { CStr::from_ptr(found.dli_fname).into() } else { CString::default() }
    });
}

/// # Safety
/// It must be null, or a list of C strings that ends in null.
unsafe fn entries<'a>(list: List) -> impl Iterator<Item = &'a CStr> + Clone {
    // SAFETY: the caller's promise.
    let entry = move |at| unsafe {
        (!list.is_null()).then(|| *list.add(at))?.as_ref().map(|it| CStr::from_ptr(it))
    };
    (0..).map_while(entry)
}

fn value_of<'a>(entry: &'a CStr, name: &str) -> Option<&'a [u8]> {
    entry.to_bytes().strip_prefix(name.as_bytes())?.strip_prefix(b"=")
}

/// Makes a call that starts `program` with the environment that `call` is given. If it `searches`, a
/// name without a slash is looked for in `PATH`.
///
/// # Safety
/// They must be what `execve` takes.
#[inline]
pub unsafe fn starting(
    (program, searches): (*const c_char, bool),
    given: List,
    call: impl FnOnce(List) -> c_int,
) -> c_int {
    match file_log::is_kept() && !program.is_null() && keeping_errno(file_log::is_undone) {
        // SAFETY: the caller's promise.
        true => unsafe { starting_in_step((CStr::from_ptr(program), searches), given, call) },
        false => call(given),
    }
}

#[cold]
#[inline(never)]
unsafe fn starting_in_step(
    (program, searches): (&CStr, bool),
    given: List,
    call: impl FnOnce(List) -> c_int,
) -> c_int {
    // SAFETY: the caller's promise.
    let all = unsafe { entries(given) };
    let value = |name| all.clone().find_map(|it| value_of(it, name)).filter(|it| !it.is_empty());
    if value(REPEATABLE_VARIABLE) == Some(b"1") {
        return call(given);
    }
    keeping_errno(|| note_if_unseen(program, searches));
    let own = OWN_PATH.get().map_or(&[][..], |it| it.to_bytes());
    let others = value("LD_PRELOAD").unwrap_or_default();
    let has_own = others.split(|it| b" :".contains(it)).any(|it| it == own);
    // The loader has no way to quote these.
    if has_own || !own.starts_with(b"/") || own.iter().any(|it| b" :".contains(it)) {
        return call(given);
    }
    let (mut preload, mut log) = ([0; PATH_BYTES], [0; 256]);
    let mut list = [std::ptr::null(); MAX_VARIABLES + 1];
    let mut fill = || {
        let (mut to, colon) = (&mut preload[..], &b":"[..others.len().min(1)]);
        [b"LD_PRELOAD=", others, colon, own, b"\0"]
            .iter()
            .try_for_each(|it| to.write_all(it))
            .ok()?;
        let (mut to, [pid, number, inode]) = (&mut log[..], file_log::place());
        write!(to, "{FILE_LOG_VARIABLE}={pid}:{number}:{inode}:").ok()?;
        let allocation = value("SLURM_JOB_ID").or(value("PBS_JOBID")).unwrap_or(b"none");
        [allocation, b"\0"].iter().try_for_each(|it| to.write_all(it)).ok()?;
        let is_kept =
            |it: &&CStr| value_of(it, "LD_PRELOAD").or(value_of(it, FILE_LOG_VARIABLE)).is_none();
        let kept = all.clone().filter(is_kept).map(CStr::as_ptr);
        for (at, entry) in kept.chain([preload.as_ptr().cast(), log.as_ptr().cast()]).enumerate() {
            *list[..MAX_VARIABLES].get_mut(at)? = entry;
        }
        Some(())
    };
    call(if fill().is_some() { list.as_ptr() } else { given })
}

#[inline(never)]
fn note_if_unseen(program: &CStr, searches: bool) {
    let (name, mut room) = (program.to_bytes(), [0; PATH_BYTES]);
    // SAFETY: it is the C library's own list.
    let path = unsafe { entries(environ) }.find_map(|it| value_of(it, "PATH"));
    let folders =
        if searches && !name.contains(&b'/') { path.unwrap_or(b"/bin:/usr/bin") } else { b"" };
    let is_unseen = folders.split(|&it| it == b':').find_map(|folder| {
        let (mut to, slash) = (&mut room[..], &b"/"[..folder.len().min(1)]);
        [folder, slash, name, b"\0"].iter().try_for_each(|it| to.write_all(it)).ok()?;
        let flags = libc::O_RDONLY | libc::O_NONBLOCK;
        let file = open(AT_FDCWD, CStr::from_bytes_until_nul(&room).ok()?, flags).ok()?;
        Some(is_unseen(file.0))
    });
    if is_unseen == Some(true) {
        file_log::hint(Hint::Unseen, (AT_FDCWD, room.as_ptr().cast()));
    }
}

/// Whether it is an ELF program that names no loader, is set-user-ID, or is of Go, which makes its own calls.
fn is_unseen(file: c_int) -> bool {
    fn read<T>(file: c_int, at: u64) -> Option<T> {
        let mut value = std::mem::MaybeUninit::<T>::uninit();
        // SAFETY: there is room for that much, and any bytes are a valid header.
        unsafe {
            let len = syscall(libc::SYS_pread64, file, value.as_mut_ptr(), size_of::<T>(), at);
            (len == size_of::<T>() as _).then(|| value.assume_init())
        }
    }
    let head = read::<libc::Elf64_Ehdr>(file, 0).filter(|it| it.e_ident.starts_with(b"\x7fELF"));
    head.is_some_and(|head| {
        let at = |nth| head.e_phoff.saturating_add(u64::from(nth) * u64::from(head.e_phentsize));
        let mut parts = (0..head.e_phnum).map_while(|nth| read::<libc::Elf64_Phdr>(file, at(nth)));
        let is_of_go = |part: libc::Elf64_Phdr| {
            let notes =
                (part.p_type == libc::PT_NOTE).then(|| read::<[u8; 256]>(file, part.p_offset));
            notes.flatten().is_some_and(|it| it.windows(GO_NOTE.len()).any(|it| it == GO_NOTE))
        };
        head.e_ident[libc::EI_CLASS] != libc::ELFCLASS64
            || parts.clone().all(|it| it.p_type != libc::PT_INTERP)
            || parts.any(is_of_go)
            || describe(file, c"".as_ptr())
                .is_some_and(|it| it.st_mode & (libc::S_ISUID | libc::S_ISGID) != 0)
    })
}

interpose! {
    ["execve"] next(program: *const c_char, words: List, given: List) -> c_int {
        starting((program, false), given, |variables| next(program, words, variables))
    }
    ["execvpe"] next(program: *const c_char, words: List, given: List) -> c_int {
        starting((program, true), given, |variables| next(program, words, variables))
    }
    ["execv"] next(program: *const c_char, words: List) -> c_int {
        starting((program, false), environ, |variables| match variables == environ {
            true => next(program, words),
            false => libc::execve(program, words, variables),
        })
    }
    ["execvp"] next(program: *const c_char, words: List) -> c_int {
        starting((program, true), environ, |variables| match variables == environ {
            true => next(program, words),
            false => libc::execvpe(program, words, variables),
        })
    }
}
