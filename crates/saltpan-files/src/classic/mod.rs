//! A group as a classic netCDF file: CDF-2 where that holds it, and otherwise CDF-5. No I/O.

mod attribute;
mod file;
mod schema;
mod types;

use saltpan_proto::{ArraySpec, BLOCK_BYTES, Error, GroupInfo, Result};

use self::attribute::Attributes;
pub use self::file::ClassicFile;
pub(crate) use self::schema::{Declared, FILL_VALUE, LEFT_OUT};
use self::schema::{Schema, Variable};
use crate::layout::{Layout, Section};
pub(crate) use attribute::fill_element;
pub use attribute::untagged_json;

const DIMENSIONS: u32 = 10;
const VARIABLES: u32 = 11;
const ATTRIBUTES: u32 = 12;
/// In CDF-2, only the variable that lies last may be larger, or have larger records.
const MAX_CDF2_BYTES: u64 = (1 << 32) - 4;
/// More than libnetcdf reads around what it is asked for, which is two of the mount's blocks.
const GAP_BYTES: u64 = BLOCK_BYTES / 4;
/// libnetcdf reads so much of a file's start when it opens it.
const OPENING_BYTES: u64 = 4 << 20;

/// The file of a group that has these arrays, in this order. `external` has the places of those that
/// rest on an archive. They are kept apart, so that the others can be read although it fails.
pub(crate) fn layout(
    group: &GroupInfo,
    arrays: &[ArraySpec],
    external: &[usize],
) -> Result<Layout> {
    let too_large = || Error::bad_value(format!("{:?} is too large for one file", group.name));
    lay_out(&Schema::of(&group.attrs, &group.layout, arrays, external)).ok_or_else(too_large)
}

fn lay_out(schema: &Schema) -> Option<Layout> {
    let is_cdf5 = !fits_cdf2(schema);
    // The header's size does not depend on the offsets in it.
    let (sections, _) = place(schema, 0)?;
    let start = Header::of(schema, &sections, is_cdf5).len() as u64;
    let (sections, len) = place(schema, start)?;
    Some(Layout { header: Header::of(schema, &sections, is_cdf5), sections, len })
}

fn fits_cdf2(schema: &Schema) -> bool {
    let mut variables: Vec<_> = schema.variables.iter().collect();
    variables.sort_by_key(|it| schema.has_records(it));
    let mut attributes = variables.iter().flat_map(|it| &it.attributes).chain(&schema.attributes);
    schema.dimensions.values().all(|&length| length <= i32::MAX as u64)
        && variables.iter().all(|it| !it.kind.needs_cdf5())
        && variables.iter().rev().skip(1).all(|it| schema.record_bytes(it) <= MAX_CDF2_BYTES)
        && attributes.all(|(_, it)| it.kind_in_cdf2().is_some())
}

/// A section for each variable, and the file's length. The records follow all the other variables.
fn place(schema: &Schema, start: u64) -> Option<(Vec<Section>, u64)> {
    let with_records = || schema.variables.iter().filter(|it| schema.has_records(it));
    let is_alone = with_records().count() == 1;
    let first_external = schema.variables.iter().find(|it| it.is_external).map(|it| it.array);
    let gaps = |it: &Variable| match it.is_external && !schema.has_records(it) {
        true if Some(it.array) == first_external => (OPENING_BYTES, GAP_BYTES),
        true => (GAP_BYTES, GAP_BYTES),
        false => (0, 0),
    };
    let room = |variable| match schema.has_records(variable) && is_alone {
        true => schema.record_bytes(variable),
        false => {
            schema.record_bytes(variable).next_multiple_of(4) + gaps(variable).0 + gaps(variable).1
        }
    };
    let fixed = schema.variables.iter().filter(|it| !schema.has_records(it));
    let first_record = fixed.map(room).try_fold(start, u64::checked_add)?;
    let stride = with_records().map(room).try_fold(0, u64::checked_add)?;
    let end = |records| stride.checked_mul(records)?.checked_add(first_record);
    i64::try_from(end(schema.records().max(1))?).ok()?;
    let mut next = [start, first_record];
    let sections = schema.variables.iter().map(|variable| {
        let (has_records, record_bytes) =
            (schema.has_records(variable), schema.record_bytes(variable));
        let next = &mut next[usize::from(has_records)];
        let start = std::mem::replace(next, *next + room(variable)) + gaps(variable).0;
        let (records, stride) =
            if has_records { (schema.records(), stride) } else { (1, record_bytes) };
        let word_bytes = if variable.is_big_endian { 1 } else { variable.kind.bytes() as u64 };
        Section { array: variable.array, start, records, record_bytes, stride, word_bytes }
    });
    Some((sections.collect(), end(schema.records())?))
}

struct Header {
    bytes: Vec<u8>,
    is_cdf5: bool,
}

impl Header {
    fn of(schema: &Schema, sections: &[Section], is_cdf5: bool) -> Vec<u8> {
        let mut header =
            Self { bytes: vec![b'C', b'D', b'F', if is_cdf5 { 5 } else { 2 }], is_cdf5 };
        header.count(schema.records());
        header.list(DIMENSIONS, schema.dimensions.len());
        for (name, &length) in &schema.dimensions {
            header.name(name);
            header.count(if Some(name) == schema.record.as_ref() { 0 } else { length });
        }
        header.attributes(&schema.attributes);
        header.list(VARIABLES, schema.variables.len());
        for (variable, section) in schema.variables.iter().zip(sections) {
            header.name(&variable.name);
            header.count(variable.axes.len() as u64);
            let ids =
                variable.axes.iter().filter_map(|(dim, _)| schema.dimensions.get_index_of(dim));
            ids.for_each(|id| header.count(id as u64));
            header.attributes(&variable.attributes);
            header.word(variable.kind as u32);
            header.count(schema.record_bytes(variable).next_multiple_of(4));
            header.bytes.extend(section.start.to_be_bytes());
        }
        header.bytes
    }

    fn attributes(&mut self, attributes: &Attributes) {
        self.list(ATTRIBUTES, attributes.len());
        for (name, value) in attributes {
            let kind = value.kind_in_cdf2().filter(|_| !self.is_cdf5).unwrap_or(value.kind());
            self.name(name);
            self.word(kind as u32);
            self.count(value.len() as u64);
            self.padded(&value.encode(kind));
        }
    }

    fn list(&mut self, tag: u32, len: usize) {
        self.word(if len == 0 { 0 } else { tag });
        self.count(len as u64);
    }

    fn name(&mut self, name: &str) {
        self.count(name.len() as u64);
        self.padded(name.as_bytes());
    }

    /// CDF-2 has all ones for a size that is too large.
    fn count(&mut self, count: u64) {
        match self.is_cdf5 {
            true => self.bytes.extend(count.to_be_bytes()),
            false => self.word(count.try_into().unwrap_or(u32::MAX)),
        }
    }

    fn word(&mut self, word: u32) {
        self.bytes.extend(word.to_be_bytes());
    }

    fn padded(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        self.bytes.resize(self.bytes.len().next_multiple_of(4), 0);
    }
}
