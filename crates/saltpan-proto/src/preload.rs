//! What the client library and the preloaded library know of each other.
//!
//! They are built apart, and meet in a process when the client looks up [`SYMBOL`].

use std::ffi::{CStr, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64};
use std::time::Duration;

/// The name of the preloaded library's [`Interface`]. Change its number with the interface.
pub const SYMBOL: &CStr = c"saltpan_preload_10";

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
    /// Logs this process's [`FileUse`]s from now on, to the log that [`FILE_LOG_VARIABLE`] names.
    /// The library `is_late` if the process did not start with it.
    pub start_file_log: extern "C" fn(is_late: bool),
    /// Sets whether this thread's [`FileUse::Look`]s go unlogged, and returns what that was.
    pub mute_looks: extern "C" fn(is_muted: bool) -> bool,
}

/// Tells a rank's processes where its log is: `PID:DESCRIPTOR:INODE:ALLOCATION`.
pub const FILE_LOG_VARIABLE: &str = "SALTPAN_FILE_LOG";
/// If it is `1`, all that a process and its children do may be repeated.
pub const REPEATABLE_VARIABLE: &str = "SALTPAN_REPEATABLE";

/// The id of the scheduler's job that this process is in, or `none`. `sbatch` passes all variables on
/// to the job that it submits, so those that belong to one job name it.
pub fn allocation() -> String {
    let set = |name| std::env::var(name).ok().filter(|it| !it.is_empty());
    set("SLURM_JOB_ID").or_else(|| set("PBS_JOBID")).unwrap_or_else(|| "none".into())
}

/// The three numbers of [`FILE_LOG_VARIABLE`], unless it is another job's.
pub fn inherited_file_log() -> Option<[u64; 3]> {
    let value = std::env::var(FILE_LOG_VARIABLE).ok()?;
    let mut fields = value.splitn(4, ':');
    let mut number = || fields.next()?.parse().ok();
    let numbers = [number()?, number()?, number()?];
    (fields.next()? == allocation()).then_some(numbers)
}

/// The start of a rank's log, which all its processes see.
#[derive(Default)]
#[repr(C)]
pub struct Shown {
    /// A digest of the open step's batch.
    pub step: AtomicU64,
    /// While a restart repeats the code before its committed steps: when it began, in nanoseconds since
    /// 1970. An older file may hold those steps' output, and cannot be cleared. Zero otherwise.
    pub replays_since_ns: AtomicI64,
    /// The numbers that name the undo log: the pool's, the record's, and one more than the committed
    /// steps. The last is zero while no log is kept.
    pub undo_log: [AtomicU64; 3],
    /// How many repeatable blocks are open, in any of the processes.
    pub open_blocks: AtomicU32,
    /// The process that has joined the team, if one has.
    pub pid: AtomicU32,
    /// Whether that process is in a repeatable block.
    pub is_repeatable: AtomicBool,
    /// The number of the job's attempt, from when the team has its record. Zero before.
    pub attempt: AtomicU64,
}

/// Where the log's first page has the path of the folder that holds the undo logs. A zero ends it.
pub const UNDO_BASE_OFFSET: usize = 256;

/// An undo log is a folder, named by this and `POOL-RECORD-STEPS`. The first two are hexadecimal.
///
/// For each name that has been changed since so many steps committed, it has a symbolic link `*.was`.
/// Its text is the number of a [`Was`], the device, inode, size, mode and group, and the path, parted by spaces.
/// It counts only while there is a `*.THREAD.by` of the same stem: a call that fails takes its own away.
/// `DEVICE-INODE.mode` has such a text for a file or folder whose mode or group has been set.
/// `DEVICE-INODE.link` is a hard link to a file that has lost its name, and `DEVICE-INODE.copy` a copy of
/// one that may have been overwritten, or could not be linked. `DEVICE-INODE.mapped` says that such a file
/// was mapped. `INODE.own` marks a folder that the step has
/// made and moved, `INODE.remade` one that a rollback has made again, and `*.seen` an attempt that has
/// rolled back before its ranks' start. `*.from` has the name that a hard link was made from.
/// Only the preloaded library reads the rest: `*.len` has the first length of a file with several names, and `*.gone` a removed folder.
pub const UNDO_PREFIX: &str = ".saltpan-undo-";

/// Ends the name of a `*.by` whose thread has only appended, by writes that it has counted. Each writer
/// then has a `*.THREAD.sum`, whose length is the number of its bytes.
pub const COUNTED_CLAIM: &str = "+.by";

/// With an undo log's name, that of a folder of [`Hint`]s. They are links to paths, and outlast a rollback.
pub const HINTS_SUFFIX: &str = "-hints";

/// Why a file may differ from what the last commit left, although the undo log does not have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hint {
    /// It, or a folder above it, was changed in a repeatable block.
    Free,
    /// It was opened to read and write, and a bare system call may have done the writing.
    Opened,
    /// This program was started, whose calls no preloaded library sees.
    Unseen,
}

impl Hint {
    /// Each with the ending of its links' names.
    pub const ALL: [(Self, &str); 3] =
        [(Self::Free, "free"), (Self::Opened, "opened"), (Self::Unseen, "unseen")];
}

/// Begins the names of what restarts leave beside the undo logs. `POOL-RECORD` follows.
pub const ASIDE_PREFIX: &str = ".saltpan-undone-";

/// Ends the name of a file whose length is the number of the job's latest attempt, from the second on.
/// No process of an earlier attempt may change a file. It outlasts the job, since a paused one may too.
pub const ATTEMPTS_SUFFIX: &str = "-attempts";

/// How long a process goes on writing to open files after a look at that file. A restart waits this out.
pub const WRITE_LEASE: Duration = Duration::from_millis(100);

/// What a name had before it was first changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Was {
    /// Nothing, and a file was then made or something was moved there.
    Nothing,
    /// Nothing, and a folder was then made.
    NoFolder,
    /// A file or a symbolic link.
    File,
    /// A folder.
    Folder,
}

impl Was {
    /// In the order of their numbers.
    pub const ALL: [Self; 4] = [Self::Nothing, Self::NoFolder, Self::File, Self::Folder];
}

/// One of these is set in a process that `mpiexec`, or `srun` with MPI, has started.
pub const MPI_RANK_VARIABLES: [&str; 3] = ["PMI_RANK", "PMIX_RANK", "OMPI_COMM_WORLD_RANK"];

/// Under `saltpan run --mpi`, it has the [`allocation`]. The MPI world must then be the team.
pub const MPI_WORLD_VARIABLE: &str = "SALTPAN_MPI_WORLD";

/// What a call has done to a file.
///
/// A record of the log has this number; the process's id, or 0 under [`REPEATABLE_VARIABLE`]; the
/// file's size and time in nanoseconds before the call; and its absolute path. Spaces part them, and a
/// zero byte ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileUse {
    /// Opened it only to read.
    Read,
    /// Opened it to write, and kept its contents if it had any.
    Write,
    /// Emptied it, or would have if it had been there.
    Anew,
    /// Removed it, or would have if it had been there.
    Remove,
    /// Moved it away. It may be a folder.
    Move,
    /// Opened it only to append.
    Append,
    /// Made it, by a call that fails if it is there.
    Create,
    /// Put another in its place.
    Replace,
    /// Made a folder. Only the undo log hears of that.
    MakeFolder,
    /// Asked whether it exists, or what it is like, outside the steps.
    Look,
}

impl FileUse {
    /// In the order of their numbers.
    #[rustfmt::skip]
    pub const ALL: [Self; 10] = [
        Self::Read, Self::Write, Self::Anew, Self::Remove, Self::Move, Self::Append, Self::Create,
        Self::Replace, Self::MakeFolder, Self::Look,
    ];

    /// The one of the first five that it is a case of, if any.
    pub fn general(self) -> Self {
        match self {
            Self::Append => Self::Write,
            Self::Create | Self::Replace => Self::Anew,
            other => other,
        }
    }
}

/// How the paths of libraries' own files begin, as the environment says. Force it before a signal handler
/// may use it.
pub static LIBRARY_PLACES: LazyLock<Vec<String>> = LazyLock::new(|| {
    #[rustfmt::skip]
    const CACHES: [&str; 13] = [
        "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR", "PYTHONPYCACHEPREFIX", "MPLCONFIGDIR",
        "NUMBA_CACHE_DIR", "CUDA_CACHE_PATH", "CUPY_CACHE_DIR", "TRITON_CACHE_DIR",
        "TORCHINDUCTOR_CACHE_DIR", "JAX_COMPILATION_CACHE_DIR", "OMPI_MCA_orte_top_session_dir",
        "PMIX_SERVER_TMPDIR",
    ];
    // MPI and Kerberos make these at the top of the temporary folder.
    const SESSIONS: [&str; 8] = [
        "ompi.",
        "openmpi-sessions-",
        "prte.",
        "pmix.",
        "pmix_dstor_",
        "spmix_appdir_",
        "mpich_shar_",
        "krb5cc_",
    ];
    let folder = |name: &str| {
        let path = std::env::var(name).ok().filter(|it| it.starts_with('/'))?;
        Some(format!("{}/", path.trim_end_matches('/')))
    };
    let here = format!("{}/", std::env::current_dir().unwrap_or_default().display());
    let temporary = [Some("/tmp/".into()), folder("TMPDIR")].into_iter().flatten();
    let temporary = Vec::from_iter(temporary);
    // A folder that the job works in is more than a cache.
    let caches = CACHES.into_iter().filter_map(folder);
    let caches = caches.filter(|it| !here.starts_with(it) && !temporary.contains(it));
    let sessions = temporary.iter().filter(|&it| *it != here);
    let sessions = sessions.flat_map(|top| SESSIONS.map(|it| format!("{top}{it}")));
    caches.chain(sessions).chain(folder("HOME").map(|it| it + ".")).collect()
});

/// Whether a file lies in a hidden folder, as libraries' settings and caches do.
pub fn is_in_hidden_folder(path: &[u8]) -> bool {
    let is_hidden = |name: &[u8]| name.starts_with(b".") && name != b"." && name != b"..";
    path.rsplit(|&byte| byte == b'/').skip(1).any(is_hidden)
}

/// Whether a path is where the system, Python, MPI or git keep their own files, and no job its data.
pub fn is_of_the_system(path: &[u8]) -> bool {
    #[rustfmt::skip]
    const FOLDERS: [&str; 11] = [
        "/proc/", "/sys/", "/etc/", "/usr/", "/lib/", "/lib64/", "/run/", "/var/run/", "/var/lib/sss/",
        "/var/spool/", "/var/cache/",
    ];
    const OF_TOOLS: [&str; 6] =
        ["__pycache__", "site-packages", "dist-packages", ".git", ".cache", ".config"];
    let is_of_tools = |name: &[u8]| OF_TOOLS.iter().any(|it| name == it.as_bytes());
    FOLDERS.iter().any(|it| path.starts_with(it.as_bytes()))
        || LIBRARY_PLACES.iter().any(|it| path.starts_with(it.as_bytes()))
        || path.starts_with(b"/memfd:")
        || path.strip_prefix(b"/dev/shm/").is_some_and(|name| !name.contains(&b'/'))
        || path.split(|&byte| byte == b'/').any(is_of_tools)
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
