//! Single values: attributes and fill values.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::Value;

use super::json::{NotFinite, bytes_as_text, list, text};
use crate::classic::fill_element;
use crate::dtype::Dtype;
use crate::tagged::Tagged;

#[derive(Clone, PartialEq)]
pub(super) enum Element {
    Boolean(bool),
    /// Dates and durations too.
    Integer(i128),
    Float(f64),
    Complex(f64, f64),
    Text(String),
    Bytes(Vec<u8>),
}

impl Element {
    /// None for a type that Zarr lacks, such as `long double`.
    pub(super) fn of(dtype: Dtype<'_>, bytes: &[u8]) -> Option<Self> {
        Some(match (dtype.kind, bytes.len()) {
            ('b', 1) => Self::Boolean(bytes != [0]),
            ('i' | 'u', 1 | 2 | 4 | 8) | ('m' | 'M', 8) => Self::Integer(dtype.integer(bytes)),
            ('f', 2 | 4 | 8) => Self::Float(dtype.float(bytes)),
            ('c', len @ (8 | 16)) => {
                Self::Complex(dtype.float(&bytes[..len / 2]), dtype.float(&bytes[len / 2..]))
            }
            ('U', _) => Self::Text(dtype.text(bytes).unwrap_or_default()),
            ('S', _) => Self::Bytes(
                bytes[..bytes.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1)].into(),
            ),
            ('V', _) => Self::Bytes(bytes.into()),
            _ => return None,
        })
    }

    /// The values of an attribute, as `numpy.ravel` gives them.
    pub(super) fn all_in(given: &Value) -> Vec<Self> {
        let one = match (Tagged::of(given), given) {
            (Some(Tagged::Array { dtype, data, .. }), _) => {
                let items = data.chunks_exact(dtype.bytes.max(1) as usize);
                return items.filter_map(|it| Self::of(dtype, it)).collect();
            }
            (Some(Tagged::Float(it)), _) => Some(Self::Float(it)),
            (Some(Tagged::Bytes(it)), _) => Self::of(
                Dtype { kind: 'S', bytes: it.len() as u64, is_big_endian: false, unit: "" },
                &it,
            ),
            (_, Value::Array(items)) => return items.iter().flat_map(Self::all_in).collect(),
            (_, Value::Number(it)) => {
                it.as_i128().map(Self::Integer).or(it.as_f64().map(Self::Float))
            }
            (_, Value::String(it)) => Some(Self::Text(it.clone())),
            (_, Value::Bool(it)) => Some(Self::Boolean(*it)),
            _ => None,
        };
        one.into_iter().collect()
    }

    pub(super) fn as_number(&self) -> Option<f64> {
        match *self {
            Self::Integer(it) => Some(it as f64),
            Self::Float(it) => Some(it),
            _ => None,
        }
    }

    /// The number that the attribute `_FillValue` masks. None if it is not one that an element could equal.
    pub(super) fn masked_by(given: &Value, dtype: Dtype<'_>, has_other_sign: bool) -> Option<Self> {
        let number = |given: &Value, kind, bytes| {
            let dtype = Dtype { kind, bytes, is_big_endian: true, unit: "" };
            Self::of(dtype, &fill_element(given, dtype, has_other_sign)?)
        };
        let float = |given: &Value, bytes: u64| match number(given, 'f', bytes.max(4))? {
            Self::Float(it) if bytes == 2 => Some(half::f16::from_f64(it).into()),
            Self::Float(it) => Some(it),
            _ => None,
        };
        let as_given = match Tagged::of(given) {
            Some(Tagged::Array { dtype, data, .. }) if data.len() as u64 == dtype.bytes => {
                Self::of(dtype, &data)
            }
            _ => None,
        };
        match (dtype.kind, as_given) {
            // The attribute may be a half, which netCDF lacks.
            ('f', Some(Self::Float(it))) if it.is_finite() => {
                float(&it.into(), dtype.bytes).map(Self::Float)
            }
            ('f', _) => float(given, dtype.bytes).map(Self::Float),
            ('i' | 'u', _) => number(given, dtype.kind, dtype.bytes),
            ('c', Some(complex @ Self::Complex(..))) => Some(complex),
            ('c', _) => Some(Self::Complex(float(given, dtype.bytes / 2)?, 0.0)),
            _ => None,
        }
    }

    /// As an array's `fill_value`, in either format.
    pub(super) fn as_fill(&self) -> String {
        let float = |number| NotFinite::Quoted.number(number);
        match self {
            Self::Boolean(it) => it.to_string(),
            Self::Integer(it) => it.to_string(),
            Self::Float(it) => float(*it),
            Self::Complex(real, imaginary) => list([float(*real), float(*imaginary)]),
            Self::Text(it) => text(it),
            Self::Bytes(it) => text(&BASE64_STANDARD.encode(it)),
        }
    }

    /// As xarray writes the attribute `_FillValue` in format 3. It cannot read one for text.
    pub(super) fn as_xarray_fill(&self) -> Option<String> {
        let float = |number: &f64| Self::Bytes(number.to_le_bytes().into()).as_fill();
        match self {
            Self::Float(it) => Some(float(it)),
            Self::Complex(real, imaginary) => Some(list([float(real), float(imaginary)])),
            Self::Integer(_) | Self::Boolean(_) => Some(self.as_fill()),
            Self::Text(_) | Self::Bytes(_) => None,
        }
    }

    /// The nearest thing that JSON has.
    pub(super) fn as_attribute(&self, dtype: Dtype<'_>, style: NotFinite) -> String {
        match self {
            Self::Float(it) => style.number(*it),
            Self::Complex(real, imaginary) => text(&format!("({real}{imaginary:+}j)")),
            Self::Bytes(it) => bytes_as_text(it),
            Self::Integer(count) if "mM".contains(dtype.kind) => text(&time(*count, dtype)),
            _ => self.as_fill(),
        }
    }
}

/// `2031-01-05T14:30:00` for a date, and otherwise a count of its unit.
fn time(count: i128, Dtype { kind, unit, .. }: Dtype<'_>) -> String {
    let units =
        [("D", 86_400), ("h", 3600), ("m", 60), ("s", 1)].map(|(it, s)| (it, s * 1_000_000_000));
    let mut units = units.into_iter().chain([("ms", 1_000_000), ("us", 1000), ("ns", 1)]);
    let date = units.find(|it| it.0 == unit).and_then(|(_, ns): (_, i128)| {
        let (seconds, rest) =
            ((count * ns).div_euclid(1_000_000_000), (count * ns).rem_euclid(1_000_000_000));
        jiff::Timestamp::new(seconds.try_into().ok()?, rest as i32).ok()
    });
    match (kind, date) {
        _ if count == i64::MIN.into() => "NaT".into(),
        ('M', Some(date)) => jiff::tz::Offset::UTC.to_datetime(date).to_string(),
        ('M', None) => format!("{count} {unit} since 1970-01-01"),
        _ => format!("{count} {unit}"),
    }
}
