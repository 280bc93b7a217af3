//! The arrays to which unsaved steps have appended. Those rows land with the save, so whatever depends on
//! such an array's length would depend on where the saves fall.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use saltpan_client::process::PerProcess;
use saltpan_client::{ArrayId, Reason, Result, lock};

#[derive(Default)]
struct Appends {
    /// By this rank, and not yet known to the others.
    own: BTreeSet<ArrayId>,
    /// By any rank, in earlier steps.
    earlier: BTreeSet<ArrayId>,
}

fn appends() -> MutexGuard<'static, Appends> {
    static APPENDS: PerProcess<Mutex<Appends>> = PerProcess::new();
    lock(APPENDS.get(|_| true, Mutex::default))
}

pub(crate) fn note(array: ArrayId) {
    appends().own.insert(array);
}

/// What this rank has to tell the others when a step ends.
pub(crate) fn untold() -> Vec<u8> {
    let Appends { own, earlier } = &*appends();
    own.difference(earlier).flat_map(|it| it.0.to_le_bytes()).collect()
}

pub(crate) fn hear(told: &[u8]) {
    let arrays = told.as_chunks().0.iter().map(|&it| ArrayId(u64::from_le_bytes(it)));
    appends().earlier.extend(arrays);
}

/// The steps have been saved, or given up.
pub(crate) fn clear() {
    *appends() = Appends::default();
}

/// The program is about to be given something that depends on an array's length.
pub(crate) fn check_length(array: ArrayId, name: &str) -> Result<()> {
    if appends().earlier.contains(&array) {
        return Err(Reason::NotRepeatable.error(format!(
            "steps that are not saved yet have appended to {name:?}, so its length depends on where \
             the saves fall; count the rows in `team.state`, or use `team.repeatable()` for the \
             length at the last save"
        )));
    }
    Ok(())
}
