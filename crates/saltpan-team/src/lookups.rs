//! Whether a name has an array or a group is an input, if the program looks it up outside its steps.
//!
//! The answer that counts is the one at the next loop, so a program may make what it has found missing.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use saltpan_client::process::PerProcess;
use saltpan_client::{Error, ErrorKind, Pool, Reason, Result, lock};

use crate::{guard, inputs};

/// Those since the last loop.
fn pending() -> MutexGuard<'static, BTreeMap<String, Pool>> {
    static PENDING: PerProcess<Mutex<BTreeMap<String, Pool>>> = PerProcess::new();
    lock(PENDING.get(|_| true, Mutex::default))
}

/// The program's own code looks up a name.
pub fn note_lookup(pool: &Pool, name: &str) {
    if guard::watches_inputs() {
        pending().insert(name.into(), pool.clone());
    }
}

/// Makes them inputs, before a loop.
pub(crate) fn end_stretch() -> Result<()> {
    let all = std::mem::take(&mut *pending());
    for (name, pool) in all {
        let found = match pool.open(&name) {
            Err(Error { reason: Some(Reason::IsGroup), .. }) => "a group",
            Err(Error { kind: ErrorKind::NotFound | ErrorKind::BadValue, .. }) => "nothing",
            found => found.map(|_| "an array")?,
        };
        // Like an attribute, a name is made at once, even by a step that never commits.
        let value = inputs::digest(&(&name, found));
        inputs::note_attribute(format!("whether {name:?} exists"), value);
    }
    Ok(())
}
