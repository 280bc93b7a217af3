//! Looks for files that the file log must not count as the program's.

use saltpan_client::process::mute_looks;

/// Does some work whose looks for files are not the program's.
pub(crate) fn unlogged<T>(work: impl FnOnce() -> T) -> T {
    let was_muted = mute_looks(true);
    let result = work();
    mute_looks(was_muted);
    result
}
