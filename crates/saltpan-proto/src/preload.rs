//! What the client library and the preloaded library know of each other.
//!
//! They are built apart, and meet in a process when the client looks up [`SYMBOL`].

use std::ffi::{CStr, c_void};

/// The name of the preloaded library's [`Interface`]. Change its number with the interface.
pub const SYMBOL: &CStr = c"saltpan_preload_8";

/// Smaller allocations never spill, and are not counted one by one. A map of one degree is larger.
pub const LARGE_BYTES: usize = 128 << 10;

/// Settings that keep MPI ranks from reaching into each other's memory, where a view may have no
/// page. They matter for buffers that the library cannot mirror. A user's own value is kept.
///
/// UCX is left alone. It fails loudly, and without its single copy it uses TCP within a machine.
pub const MPI_SETTINGS: [(&str, &str); 6] = [
    ("MPIR_CVAR_CH4_CMA_ENABLE", "0"),
    ("MPIR_CVAR_CH4_XPMEM_ENABLE", "0"),
    ("MPICH_SMP_SINGLE_COPY_MODE", "NONE"),
    ("OMPI_MCA_btl_vader_single_copy_mechanism", "emulated"),
    ("OMPI_MCA_smsc", "^cma,knem,xpmem"),
    ("FI_SHM_DISABLE_CMA", "1"),
];

/// What the client library offers.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Client {
    /// Keeps some addresses of a span in memory. Null if it cannot.
    pub pin: extern "C" fn(start: usize, end: usize) -> *mut c_void,
    /// Undoes that, given its result.
    pub unpin: unsafe extern "C" fn(pin: *mut c_void),
    /// Does to some pages of a span what `MADV_DONTNEED` would: a spill's become zeros, and a view's
    /// keep their bytes, as a mapped file's do. It leaves another client's spans alone.
    pub discard: unsafe extern "C" fn(start: usize, end: usize),
    /// Whether some of these addresses are a view's, even one so small that it is no span.
    pub has_view: extern "C" fn(start: usize, end: usize) -> bool,
    /// The node's memory budget.
    pub node_memory_bytes: usize,
    /// False if the client has had to load the library itself.
    pub is_preloaded: bool,
}

/// What the preloaded library offers.
#[repr(C)]
pub struct Interface {
    /// Says that the program has connected.
    pub connect: extern "C" fn(client: Client),
    /// Notes that the kernel cannot reach these addresses, which start on a page. If the span
    /// `keeps_rights`, the program's `mprotect` lasts there.
    pub add_span: extern "C" fn(start: usize, end: usize, keeps_rights: bool),
    /// Forgets the span that starts here, before it is unmapped.
    pub remove_span: extern "C" fn(start: usize),
    /// Hands every large allocation to the client from now on.
    pub start_spilling: extern "C" fn(spiller: &'static Spiller),
    /// Sets whether this thread's allocations must stay on the heap, and returns what that was.
    pub keep_on_heap: extern "C" fn(keep: bool) -> bool,
    /// Whether MPI was asked to receive at some of these addresses, and has not been seen to finish. They
    /// are those of a view whose transaction is ending, so no copy will be stored there any more.
    pub end_receives: extern "C" fn(start: usize, end: usize) -> bool,
    /// Has the handlers for SIGSEGV that the program sets from now on run behind the client's, which
    /// is about to be installed.
    pub keep_fault_handler: extern "C" fn(),
    /// Makes these the process's oldest fork handlers, and says whether it could.
    pub add_fork_handlers:
        extern "C" fn(before: ForkHandler, in_parent: ForkHandler, in_child: ForkHandler) -> bool,
    /// Says that the kernel will not report pages that the program drops.
    pub wrap_advice: extern "C" fn(),
    /// Starts this process's log of [`FileUse`]s, unless it has one. Gives its descriptor, or -1.
    pub start_file_log: extern "C" fn() -> std::ffi::c_int,
}

/// Tells a rank's children where its log is. `saltpan exec` sets it to `none`, for the rank to replace.
pub const FILE_LOG_VARIABLE: &CStr = c"SALTPAN_FILE_LOG";

/// What a call has done to a file.
///
/// A record of the log has this number, the file's size and time in nanoseconds
/// before the call, and its absolute path. Spaces part them, and a zero byte ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileUse {
    /// Opened it only to read.
    Read,
    /// Opened it to write, and kept its contents.
    Write,
    /// Made it, emptied it, or put another in its place.
    Anew,
    /// Removed it, or moved it away. It may be a folder.
    Remove,
    /// Cut it off: by name, or at its start or its present position.
    Cut,
    /// Made it, by a call that would have failed if it had been there.
    Make,
}

impl FileUse {
    /// In the order of their numbers.
    pub const ALL: [Self; 6] =
        [Self::Read, Self::Write, Self::Anew, Self::Remove, Self::Cut, Self::Make];
}

/// Whether a path is where the system, Python or MPI keep their own files, and no job its data.
pub fn is_of_the_system(path: &[u8]) -> bool {
    #[rustfmt::skip]
    const FOLDERS: [&str; 11] = [
        "/proc/", "/sys/", "/etc/", "/usr/", "/lib/", "/lib64/", "/run/", "/var/run/", "/var/lib/sss/",
        "/var/spool/", "/var/cache/",
    ];
    #[rustfmt::skip]
    const NAMES: [&str; 13] = [
        "__pycache__", "site-packages", "dist-packages", "ompi.", "openmpi-sessions", "prte.", "pmix",
        "vader_segment", "sm_segment", "mpich_shar", "ucx_shm", "psm2_shm", "krb5cc",
    ];
    let is_hidden = |name: &[u8]| name.starts_with(b".") && name != b"." && name != b"..";
    let is_named = |name: &[u8]| NAMES.iter().any(|it| name.starts_with(it.as_bytes()));
    let mut names = path.rsplit(|&byte| byte == b'/');
    FOLDERS.iter().any(|it| path.starts_with(it.as_bytes()))
        || path.ends_with(b".py")
        || path.starts_with(b"/memfd:")
        || names.next().is_some_and(is_named)
        || names.any(|folder| is_named(folder) || is_hidden(folder))
}

/// As `pthread_atfork` takes.
pub type ForkHandler = extern "C" fn();

/// The client's functions for large allocations. None changes `errno` unless it fails.
#[repr(C)]
pub struct Spiller {
    /// Puts one on the heap, or returns a spill: zeros within a span, which start on a page.
    pub allocate: unsafe extern "C" fn(request: &Request) -> *mut c_void,
    /// The size of a spill.
    pub size_of: extern "C" fn(address: *mut c_void) -> usize,
    /// Frees a spill.
    pub free: extern "C" fn(address: *mut c_void),
    /// Stops counting one on the heap, before it is freed or resized.
    pub forget: unsafe extern "C" fn(address: *mut c_void, is_freed: bool),
}

/// A large allocation that a program wants.
#[repr(C)]
pub struct Request {
    /// Its size.
    pub bytes: usize,
    /// The allocation that it replaces, or null.
    pub old: *mut c_void,
    /// Whether this caller can take a spill, and threads can be started for it.
    pub may_spill: extern "C" fn() -> bool,
    /// Makes it on the heap.
    pub on_heap: unsafe extern "C" fn(context: *mut c_void) -> *mut c_void,
    /// What that takes.
    pub context: *mut c_void,
}
