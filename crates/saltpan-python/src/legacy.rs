//! Groups for the arrays of an old backup.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use saltpan_legacy::{OldArray, Scope};
use serde::Deserialize;

#[derive(Deserialize)]
struct Request {
    arrays: Vec<OldArray>,
    #[serde(flatten)]
    scope: Scope,
    #[serde(default)]
    operators: Vec<u32>,
}

/// [`saltpan_legacy::convert`], with JSON both ways.
#[pyfunction]
pub fn convert_arrays(request: &str) -> PyResult<String> {
    let convert = || -> Result<_, Box<dyn std::error::Error>> {
        let Request { arrays, scope, operators } = serde_json::from_str(request)?;
        Ok(serde_json::to_string(&saltpan_legacy::convert(&arrays, &scope, &operators)?)?)
    };
    convert().map_err(|error| PyValueError::new_err(error.to_string()))
}
