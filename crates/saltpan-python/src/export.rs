//! The work on an export's bytes, which is done without the GIL.

use std::borrow::Cow;

use libdeflater::{CompressionLvl, Compressor};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use saltpan_proto::{ArraySpec, Error};

use crate::call::{finishing, waiting};
use crate::transaction::Transaction;

/// The bytes of a classic netCDF file.
#[pyclass(frozen, module = "saltpan._native")]
pub struct ClassicFile(saltpan_files::ClassicFile);

#[pymethods]
impl ClassicFile {
    /// `arrays` is their specs, as JSON.
    #[new]
    fn new(py: Python<'_>, attrs: &str, layout: &str, arrays: &str) -> PyResult<Self> {
        let arrays: Vec<ArraySpec> = serde_json::from_str(arrays)
            .map_err(|error| PyValueError::new_err(error.to_string()))?;
        finishing(py, || saltpan_files::ClassicFile::new(attrs, layout, &arrays)).map(Self)
    }

    #[getter]
    fn nbytes(&self) -> u64 {
        self.0.bytes()
    }

    /// `arrays` has a range for each variable, in order.
    fn read<'py>(
        &self,
        py: Python<'py>,
        arrays: Option<&Transaction>,
        offset: u64,
        len: usize,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let load = |array, from, out: &mut [u8]| match arrays {
            Some(arrays) => arrays.inner.read_into(array, from, out),
            None => Err(Error::bad_value("the file has variables, but no arrays were given")),
        };
        PyBytes::new_with(py, len, |out| waiting(py, || self.0.read(offset, out, load)))
    }
}

/// A chunk as HDF5's shuffle and deflate filters leave it. Items of one byte are not shuffled.
#[pyfunction]
pub fn deflate(py: Python<'_>, chunk: &[u8], item_bytes: usize, level: i32) -> PyResult<Vec<u8>> {
    let level = CompressionLvl::new(level)
        .map_err(|_| PyValueError::new_err(format!("there is no compression level {level}")))?;
    let shuffle: fn(&[u8]) -> Cow<'_, [u8]> = match item_bytes {
        1 => |bytes| bytes.into(),
        2 => shuffled::<2>,
        4 => shuffled::<4>,
        8 => shuffled::<8>,
        _ => return Err(PyValueError::new_err("an item has 1, 2, 4 or 8 bytes")),
    };
    Ok(py.detach(|| {
        let (bytes, mut compressor) = (shuffle(chunk), Compressor::new(level));
        let mut out = vec![0; compressor.zlib_compress_bound(bytes.len())];
        let len = compressor.zlib_compress(&bytes, &mut out).expect("the bound is room enough");
        out.truncate(len);
        out
    }))
}

/// The first bytes of all items, then the second, and so on.
fn shuffled<const N: usize>(bytes: &[u8]) -> Cow<'_, [u8]> {
    let mut out = Vec::with_capacity(bytes.len());
    for byte in 0..N {
        out.extend(bytes.as_chunks::<N>().0.iter().map(|item| item[byte]));
    }
    out.into()
}
