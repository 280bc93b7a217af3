//! The names of a group's dimensions, such that one name has one length.

use std::collections::{HashMap, HashSet};

use saltpan_proto::ArraySpec;

/// The dimensions so far. As in xarray's engine, the first array decides a length, and others get `time_13`.
pub(crate) struct Axes {
    lengths: HashMap<String, u64>,
    /// The names of the group's arrays and of their axes. One of those would bring its labels along.
    taken: HashSet<String>,
}

impl Axes {
    pub(crate) fn among<'a>(arrays: impl IntoIterator<Item = &'a ArraySpec>) -> Self {
        let names = arrays.into_iter().flat_map(|it| {
            it.dims.iter().flatten().map(String::as_str).chain([last_part(&it.name)])
        });
        Self { lengths: HashMap::new(), taken: names.map(String::from).collect() }
    }

    /// The name and the length of each axis of the group's next array.
    pub(crate) fn of(&mut self, spec: &ArraySpec) -> Vec<(String, u64)> {
        let unnamed = || (0..spec.shape.len()).map(|axis| format!("dim_{axis}")).collect();
        let dims = spec.dims.clone().unwrap_or_else(unnamed).into_iter();
        dims.zip(&spec.shape).map(|(dim, &length)| self.name(dim, length)).collect()
    }

    pub(crate) fn name(&mut self, mut dim: String, length: u64) -> (String, u64) {
        while *self.lengths.entry(dim.clone()).or_insert(length) != length {
            dim = format!("{dim}_{length}");
            while self.taken.contains(&dim) {
                dim.push('_');
            }
        }
        (dim, length)
    }
}

/// `temp`, of `ocean/temp`.
pub(crate) fn last_part(name: &str) -> &str {
    name.rsplit('/').next().unwrap_or(name)
}
