//! Finds `saltpan-preload` in this process, and tells it where the views are.
//!
//! A program that was not started by `saltpan exec` has it loaded when it connects. That is too late
//! for `malloc` and most system calls, but not for the C library's streams, which NumPy's files use,
//! nor for `read` and MPI, which would otherwise lose bytes silently.

use std::ffi::{CStr, CString, OsStr, OsString, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use saltpan_proto::preload::{Client, Interface, SYMBOL};

use crate::guard::guard;
use crate::{Error, Result, trust};

/// The library's path, in place of the one that was installed with this one; or `none`.
const PATH_VARIABLE: &str = "SALTPAN_PRELOAD";
/// In the Python package; beside it, for the package's `libsaltpan`; and in a prefix's `lib`.
const NAMES: [&str; 3] = ["_preload.abi3.so", "../_preload.abi3.so", "libsaltpan_preload.so"];

static LOADED_LATE: OnceLock<Option<&'static Interface>> = OnceLock::new();

fn symbol(name: &CStr) -> *mut c_void {
    // SAFETY: looking a name up has no other effect.
    unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }
}

fn find() -> Option<&'static Interface> {
    // SAFETY: a symbol of this name is an interface, in a library that is never unloaded.
    unsafe { symbol(SYMBOL).cast::<Interface>().as_ref() }
}

/// The library, if the process started with it.
pub(crate) fn preloaded() -> Option<&'static Interface> {
    static FOUND: OnceLock<Option<&'static Interface>> = OnceLock::new();
    *FOUND.get_or_init(find)
}

/// Whether the process started with the library.
pub fn is_preloaded() -> bool {
    preloaded().is_some()
}

/// The library, whenever it was loaded.
pub(crate) fn interface() -> Option<&'static Interface> {
    preloaded().or_else(|| *LOADED_LATE.get()?)
}

fn is_off() -> bool {
    trust::variable(PATH_VARIABLE).is_some_and(|path| path == "none")
}

/// The library, which is loaded now if the process did not start with it.
fn load_once() -> Result<Option<&'static Interface>> {
    if preloaded().is_none() && LOADED_LATE.get().is_none() {
        let loaded = if is_off() { None } else { load(trust::variable(PATH_VARIABLE))? };
        LOADED_LATE.get_or_init(|| loaded);
    }
    Ok(interface())
}

/// Fails if the library is there and cannot be loaded, or if the program has MPI and the library is
/// neither to be found nor turned off.
pub(crate) fn connect(client: Client) -> Result<()> {
    if let Some(interface) = load_once()? {
        (interface.connect)(client);
        guard().handle_preload();
    } else if !is_off() && !symbol(c"PMPI_Comm_rank").is_null() {
        let remedy = "this program has MPI, which needs libsaltpan_preload.so to use views; start \
            it with `saltpan exec -- PROGRAM`";
        return Err(Error::bad_value(remedy));
    }
    Ok(())
}

fn load(chosen: Option<OsString>) -> Result<Option<&'static Interface>> {
    let installed = || {
        let own = own_path()?;
        let mut paths = NAMES.iter().map(|name| own.with_file_name(name));
        paths.find(|path| trust::is_installed_with(path, &own)).map(Ok).or_else(|| {
            own.try_exists().is_err().then(|| Err(unloadable(&own.with_file_name(NAMES[0]))))
        })
    };
    let Some(path) = chosen.map(|it| Ok(PathBuf::from(it))).or_else(installed).transpose()? else {
        return Ok(None);
    };
    let name = CString::new(path.as_os_str().as_bytes()).map_err(|_| unloadable(&path))?;
    // SAFETY: loading it changes nothing, except that this thread stops blocking SIGSEGV.
    unsafe {
        libc::dlopen(name.as_ptr(), libc::RTLD_NOW | libc::RTLD_GLOBAL | libc::RTLD_NODELETE)
    };
    find().map(Some).ok_or_else(|| unloadable(&path))
}

fn unloadable(path: &Path) -> Error {
    Error::bad_value(format!(
        "cannot load {}, without which some calls on views lose bytes; check that it is of this \
         release, and that this user may read it",
        path.display()
    ))
}

/// The library that this code is in.
fn own_path() -> Option<PathBuf> {
    // SAFETY: on success the loader has filled in a name, which lasts as long as this library.
    let (path, base) = unsafe {
        let mut info: libc::Dl_info = std::mem::zeroed();
        let is_found = libc::dladdr(own_path as *const c_void, &mut info) != 0;
        is_found.then(|| (CStr::from_ptr(info.dli_fname), info.dli_fbase.addr()))?
    };
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    if path.is_absolute() {
        return Some(path.to_owned());
    }
    // It would be looked for in the working directory, which may by now be anyone's.
    let maps = std::fs::read("/proc/self/maps").ok()?;
    let start = format!("{base:08x}-");
    let line = maps.split(|&byte| byte == b'\n').find(|it| it.starts_with(start.as_bytes()))?;
    Some(OsStr::from_bytes(&line[line.iter().position(|&byte| byte == b'/')?..]).into())
}

/// Has the library note this process's uses of files, in the log that the environment names.
/// False if there is no library.
pub fn start_file_log() -> bool {
    // If it cannot be loaded, the program's first connection says why.
    let interface = load_once().ok().flatten();
    interface.inspect(|it| (it.start_file_log)(!is_preloaded())).is_some()
}

/// Sets whether this thread's looks for files are left out of that log, and gives what that was.
pub fn mute_looks(is_muted: bool) -> bool {
    interface().is_some_and(|it| (it.mute_looks)(is_muted))
}

pub(crate) fn add_span(addresses: Range<usize>, keeps_rights: bool) {
    interface().inspect(|it| (it.add_span)(addresses.start, addresses.end, keeps_rights));
}

pub(crate) fn remove_span(start: usize) {
    interface().inspect(|it| (it.remove_span)(start));
}

pub(crate) fn keep_fault_handler() {
    interface().inspect(|it| (it.keep_fault_handler)());
}

pub(crate) fn wrap_advice() {
    interface().inspect(|it| (it.wrap_advice)());
}

pub(crate) fn end_receives(addresses: Range<usize>) -> bool {
    interface().is_some_and(|it| (it.end_receives)(addresses.start, addresses.end))
}
