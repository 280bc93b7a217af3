//! The objects by which `python/saltpan/_encoding.py` puts what JSON lacks into attributes.

use serde::Deserialize;
use serde_json::Value;

use crate::dtype::Dtype;

/// Marks such an object.
pub(crate) const TAG: &str = "$numpy";

pub(crate) enum Tagged<'a> {
    /// One that is not finite.
    Float(f64),
    Bytes(Vec<u8>),
    /// NumPy's array or scalar. It has as many elements as its shape says.
    Array {
        dtype: Dtype<'a>,
        shape: Vec<u64>,
        data: Vec<u8>,
    },
}

impl<'a> Tagged<'a> {
    /// None for any other value, and for elements with fields.
    pub(crate) fn of(value: &'a Value) -> Option<Self> {
        let tagged = value.get(TAG)?;
        match tagged[0].as_str()? {
            "float" => return tagged[1].as_str()?.parse().ok().map(Self::Float),
            "bytes" => return hex::decode(tagged[1].as_str()?).ok().map(Self::Bytes),
            _ => {}
        }
        let (_, dtype, item_bytes, shape, data) =
            <(&str, &str, u64, Vec<u64>, &str)>::deserialize(tagged).ok()?;
        let (dtype, data) = (Dtype::parse(dtype, item_bytes)?, hex::decode(data).ok()?);
        let bytes = shape.iter().try_fold(item_bytes, |bytes, &it| bytes.checked_mul(it))?;
        (bytes == data.len() as u64).then_some(Self::Array { dtype, shape, data })
    }
}

/// A number as JSON, or if it is not finite as Python's `json`, `strtod` and Fortran read it.
pub(crate) fn spell(number: f64) -> String {
    match number {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if number.is_nan() => "NaN".into(),
        _ => Value::from(number).to_string(),
    }
}
