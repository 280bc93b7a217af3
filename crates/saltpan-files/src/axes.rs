//! The names of a group's dimensions, such that one name has one length.

use std::collections::HashMap;

use saltpan_proto::ArraySpec;

/// The dimensions so far. As in xarray's engine, the first array decides a length, and others get `time_13`.
#[derive(Default)]
pub(crate) struct Axes(HashMap<String, u64>);

impl Axes {
    /// The name and the length of each axis of the group's next array.
    pub(crate) fn of(&mut self, spec: &ArraySpec) -> Vec<(String, u64)> {
        let unnamed = || (0..spec.shape.len()).map(|axis| format!("dim_{axis}")).collect();
        let dims = spec.dims.clone().unwrap_or_else(unnamed).into_iter();
        dims.zip(&spec.shape).map(|(dim, &length)| self.name(dim, length)).collect()
    }

    pub(crate) fn name(&mut self, mut dim: String, length: u64) -> (String, u64) {
        while *self.0.entry(dim.clone()).or_insert(length) != length {
            dim = format!("{dim}_{length}");
        }
        (dim, length)
    }
}
