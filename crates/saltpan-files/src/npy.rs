//! An array as a `.npy` file.

use saltpan_proto::ArraySpec;

use crate::dtype::Dtype;
use crate::layout::{Layout, Section};

const ALIGNMENT: usize = 64;

pub(crate) fn layout(spec: &ArraySpec) -> Layout {
    let shape: String = spec.shape.iter().map(|length| format!("{length}, ")).collect();
    let text = format!("{{'descr': {}, 'fortran_order': False, 'shape': ({shape})}}", descr(spec));
    let mut header = b"\x93NUMPY".to_vec();
    let (version, length_bytes) = if text.is_ascii() { (1, 2) } else { (3, 4) };
    header.extend([version, 0]);
    let text_start = header.len() + length_bytes;
    let start = (text_start + text.len() + 1).next_multiple_of(ALIGNMENT);
    header.extend(&(start - text_start).to_le_bytes()[..length_bytes]);
    header.extend(text.bytes());
    header.resize(start - 1, b' ');
    header.push(b'\n');
    let (start, bytes) = (start as u64, spec.item_bytes * spec.shape.iter().product::<u64>());
    let values =
        Section { array: 0, start, records: 1, record_bytes: bytes, stride: bytes, word_bytes: 1 };
    Layout { header, sections: vec![values], len: start + bytes }
}

/// Raw bytes stand for what a file cannot describe, and for objects, which NumPy would unpickle.
fn descr(ArraySpec { dtype, item_bytes, .. }: &ArraySpec) -> String {
    if Dtype::parse(dtype, *item_bytes).is_some() {
        format!("'{dtype}'")
    } else if dtype.starts_with('[') && !dtype.contains("|O") {
        dtype.clone()
    } else {
        format!("'|V{item_bytes}'")
    }
}
