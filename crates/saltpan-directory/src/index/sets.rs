//! Keeps a set that serves as an index in step with what it indexes.

use std::collections::BTreeSet;

pub(crate) fn set_member<T: Ord>(set: &mut BTreeSet<T>, value: T, is_member: bool) {
    if is_member {
        set.insert(value);
    } else {
        set.remove(&value);
    }
}
