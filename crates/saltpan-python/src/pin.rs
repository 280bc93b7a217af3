//! A pinned tree.

use pyo3::prelude::*;
use saltpan_client::{ArrayId, PassingSnapshot, PinnedTree, Pool, Reach, Version};
use saltpan_proto::Error;

use crate::call::waiting;
use crate::catalog::Listing;

/// Keeps a version of some arrays until it is dropped.
#[pyclass(frozen, module = "saltpan._native")]
pub struct Pin {
    _inner: saltpan_client::Pin,
    _snapshot: Option<PassingSnapshot>,
}

/// `choose` is called with a listing, and gives the positions in it of the arrays to pin. Without it all
/// are pinned, and nothing waits for the GIL.
pub fn pin_tree(
    py: Python<'_>,
    pool: &Pool,
    (name, reach): (&str, Reach),
    choose: Option<&Py<PyAny>>,
) -> PyResult<(Listing, Pin)> {
    let mut raised = None;
    let choose = |listing: &saltpan_client::Listing| {
        let Some(choose) = choose else { return Ok(listing.arrays.clone()) };
        let chosen = Python::attach(|py| {
            choose.call1(py, (Listing::new(py, listing.clone())?,))?.extract::<Vec<usize>>(py)
        });
        let positions = chosen.map_err(|error| {
            raised = Some(error);
            Error::bad_value("no arrays were chosen")
        })?;
        Ok(positions.into_iter().filter_map(|at| listing.arrays.get(at).cloned()).collect())
    };
    let pinned = waiting(py, || pool.pin_tree(name, reach, choose));
    let PinnedTree { listing, pin, .. } = raised.map_or(pinned, Err)?;
    Ok((Listing::new(py, listing)?, Pin { _inner: pin, _snapshot: None }))
}

/// See [`Pool::pin_in_directory`].
pub fn pin_in_directory(py: Python<'_>, pool: &Pool, name: &str) -> PyResult<(Listing, Pin)> {
    let (PinnedTree { listing, pin, .. }, snapshot) = waiting(py, || pool.pin_in_directory(name))?;
    Ok((Listing::new(py, listing)?, Pin { _inner: pin, _snapshot: Some(snapshot) }))
}

/// See [`Pool::pin_arrays`].
pub fn pin_arrays(
    py: Python<'_>,
    pool: &Pool,
    arrays: Vec<u64>,
    version: u64,
) -> PyResult<Option<Pin>> {
    let arrays = Vec::from_iter(arrays.into_iter().map(ArrayId));
    let pin = waiting(py, || pool.pin_arrays(&arrays, Version(version)))?;
    Ok(pin.map(|_inner| Pin { _inner, _snapshot: None }))
}
