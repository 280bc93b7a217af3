//! Descriptions of arrays, as plain records.

use pyo3::prelude::*;

/// An array at one version.
#[pyclass(frozen, get_all, module = "saltpan._native")]
#[derive(Clone)]
pub struct ArrayInfo {
    pub id: u64,
    pub name: String,
    pub shape: Vec<u64>,
    pub dtype: String,
    pub item_bytes: u64,
    pub scratch: bool,
    pub attrs: String,
    pub fill: Vec<u8>,
    pub owner: u32,
    pub group: u32,
    pub mode: u16,
    pub written_bytes: u64,
    pub modified_s: u64,
}

impl From<saltpan_proto::ArrayInfo> for ArrayInfo {
    fn from(info: saltpan_proto::ArrayInfo) -> Self {
        let saltpan_proto::ArrayInfo { id, spec, access, written_bytes, modified_s } = info;
        Self {
            id: id.0,
            name: spec.name,
            shape: spec.shape,
            dtype: spec.dtype,
            item_bytes: spec.item_bytes,
            scratch: spec.scratch,
            attrs: spec.attrs,
            fill: spec.fill.leading_bytes().into(),
            owner: access.owner,
            group: access.group,
            mode: access.mode,
            written_bytes,
            modified_s,
        }
    }
}
