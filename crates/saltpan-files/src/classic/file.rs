//! A classic file that is written out, by any number of processes.

use saltpan_proto::{ArraySpec, Error, Result};

use super::schema::Schema;
use crate::layout::Layout;

/// Where a classic netCDF file has its header and its variables' values.
pub struct ClassicFile(Layout);

impl ClassicFile {
    /// That of a group with these `attrs`, `layout` and arrays. Fails unless it can hold them all.
    pub fn new(attrs: &str, layout: &str, arrays: &[ArraySpec]) -> Result<Self> {
        let schema = Schema::of(attrs, layout, arrays, &[]);
        let refusal = |what: &str| {
            Error::bad_value(format!("classic netCDF cannot hold {what}; choose another format"))
        };
        if let Some(what) = schema.left_out.first() {
            return Err(refusal(what));
        }
        super::lay_out(&schema).map(Self).ok_or_else(|| refusal("so many bytes"))
    }

    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.0.len
    }

    /// Fills `out`, which holds zeros, from `offset` on. `load(array, from, buffer)` gives an array's bytes.
    pub fn read(
        &self,
        offset: u64,
        out: &mut [u8],
        load: impl Fn(usize, u64, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        self.0.read(offset, out, load)
    }
}
