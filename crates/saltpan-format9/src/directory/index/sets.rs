//! Keeps a set that serves as an index in step with what it indexes.

use std::collections::BTreeSet;

use imbl::OrdSet;

pub(crate) fn set_member<T>(set: &mut impl IndexSet<T>, value: T, is_member: bool) {
    set.set(value, is_member);
}

pub(crate) trait IndexSet<T> {
    fn set(&mut self, value: T, is_member: bool);
}

impl<T: Ord> IndexSet<T> for BTreeSet<T> {
    fn set(&mut self, value: T, is_member: bool) {
        _ = if is_member { self.insert(value) } else { self.remove(&value) };
    }
}

impl<T: Ord + Clone> IndexSet<T> for OrdSet<T> {
    /// Even a change that does nothing would copy the nodes that a clone shares.
    fn set(&mut self, value: T, is_member: bool) {
        if self.contains(&value) != is_member {
            _ = if is_member { self.insert(value) } else { self.remove(&value) };
        }
    }
}
