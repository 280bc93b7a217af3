//! Reading what format 3 saved, and applying the entries that it logged.
//!
//! An entry must come out as it did when it was confirmed or refused. So while one is applied, each
//! rule that has changed since asks [`applies`]. See journal/bug-REC7-pools-of-format-3.md.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local! {
    static APPLIES: Cell<bool> = const { Cell::new(false) };
}

/// Does `work` by the layouts and the rules of format 3.
pub fn within<T>(work: impl FnOnce() -> T) -> T {
    let before = APPLIES.replace(true);
    let result = work();
    APPLIES.set(before);
    result
}

/// Whether this thread is [`within`] format 3.
pub fn applies() -> bool {
    APPLIES.get()
}

/// Decodes a field that format 3 did not have.
pub fn lacks<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    had::<(), _, _>(deserializer)
}

/// Decodes a field in whose place format 3 had an `Old`, which is no longer needed.
pub fn had<'de, Old, D, T>(deserializer: D) -> Result<T, D::Error>
where
    Old: Deserialize<'de>,
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    match applies() {
        true => Old::deserialize(deserializer).map(|_| T::default()),
        false => T::deserialize(deserializer),
    }
}
