//! Which groups a snapshot or a backup holds whole.

use serde::Deserialize;

use crate::{OldArray, is_within};

/// What a list of arrays was taken of.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Scope {
    /// How many parts that name had: 0 for a whole pool. Releases before format 7 did not record it.
    pub depth: Option<usize>,
    /// The names of the arrays that were left out, or purged since.
    #[serde(default)]
    pub lacking: Vec<String>,
}

/// How much of a group is in a scope.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Held {
    Whole,
    /// It has one child, and either of them may be what was named.
    Perhaps,
    /// It is above what was named.
    Ancestor,
    Not,
}

/// The longest name that a [`Scope`] can have been taken of.
pub(crate) struct Prefix {
    name: String,
    is_recorded: bool,
}

impl Scope {
    /// All of a pool.
    pub const WHOLE: Self = Self { depth: Some(0), lacking: Vec::new() };

    pub(crate) fn prefix(&self, arrays: &[OldArray]) -> Prefix {
        let names = arrays.iter().map(|it| &it.name).chain(&self.lacking);
        let common =
            names.map(|name| Vec::from_iter(name.split('/'))).reduce(|mut common, parts| {
                common.truncate(
                    common.iter().zip(parts).take_while(|&(one, other)| *one == other).count(),
                );
                common
            });
        let mut parts = common.unwrap_or_default();
        parts.truncate(self.depth.unwrap_or(usize::MAX));
        Prefix { name: parts.join("/"), is_recorded: self.depth.is_some() }
    }
}

impl Prefix {
    pub fn holds(&self, group: &str) -> Held {
        if is_within(group, &self.name) {
            Held::Whole
        } else if !self.is_recorded {
            Held::Perhaps
        } else if is_within(&self.name, group) {
            Held::Ancestor
        } else {
            Held::Not
        }
    }
}
