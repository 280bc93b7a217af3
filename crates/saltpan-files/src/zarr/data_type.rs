//! NumPy's types as Zarr names them. The bytes are never converted.

use saltpan_client::ArraySpec;
use serde_json::{Value, json};

use super::ZarrFormat;
use crate::dtype::Dtype;

pub(super) struct DataType<'a> {
    /// `dtype` in format 2, and `data_type` in format 3.
    pub(super) name: Value,
    /// Records are `V`.
    pub(super) dtype: Dtype<'a>,
    /// Whether raw bytes stand for a type that the format lacks.
    pub(super) is_raw: bool,
}

impl<'a> DataType<'a> {
    pub(super) fn of(spec: &'a ArraySpec, format: ZarrFormat) -> Self {
        let raw = Dtype { kind: 'V', bytes: spec.item_bytes, is_big_endian: false, unit: "" };
        let simple = Dtype::parse(&spec.dtype, spec.item_bytes)
            .and_then(|dtype| Some((simple(dtype, format)?, dtype)));
        match simple.or_else(|| Some((record(spec, format)?, raw))) {
            Some((name, dtype)) => Self { name, dtype, is_raw: false },
            None => Self { name: self::simple(raw, format).into(), dtype: raw, is_raw: true },
        }
    }
}

fn simple(dtype: Dtype<'_>, format: ZarrFormat) -> Option<Value> {
    let Dtype { kind, bytes, is_big_endian, unit } = dtype;
    let sized = |name| json!({"name": name, "configuration": {"length_bytes": bytes}});
    let name = match (kind, bytes) {
        ('b', 1) => json!("bool"),
        ('i', 1 | 2 | 4 | 8) => json!(format!("int{}", 8 * bytes)),
        ('u', 1 | 2 | 4 | 8) => json!(format!("uint{}", 8 * bytes)),
        ('f', 2 | 4 | 8) => json!(format!("float{}", 8 * bytes)),
        ('c', 8 | 16) => json!(format!("complex{}", 8 * bytes)),
        ('m' | 'M', 8) => time(kind, unit)?,
        ('S', _) => sized("null_terminated_bytes"),
        ('U', _) => sized("fixed_length_utf32"),
        ('V', _) => sized("raw_bytes"),
        _ => return None,
    };
    let order = match (kind, bytes) {
        ('S' | 'V', _) | (_, 1) => '|',
        _ if is_big_endian => '>',
        _ => '<',
    };
    let count = if kind == 'U' { bytes / 4 } else { bytes };
    Some(match format {
        ZarrFormat::Three => name,
        ZarrFormat::Two if unit.is_empty() => json!(format!("{order}{kind}{count}")),
        ZarrFormat::Two => json!(format!("{order}{kind}{count}[{unit}]")),
    })
}

/// The unit may be a multiple, such as `10ms`.
fn time(kind: char, unit: &str) -> Option<Value> {
    const UNITS: [&str; 13] =
        ["Y", "M", "W", "D", "h", "m", "s", "ms", "us", "ns", "ps", "fs", "as"];
    let (scale, unit) = unit.split_at(unit.find(|it: char| !it.is_ascii_digit()).unwrap_or(0));
    let scale: u32 = if scale.is_empty() { 1 } else { scale.parse().ok()? };
    let unit =
        if unit.is_empty() { "generic" } else { UNITS.into_iter().find(|it| *it == unit)? };
    let name = if kind == 'M' { "numpy.datetime64" } else { "numpy.timedelta64" };
    Some(json!({"name": name, "configuration": {"unit": unit, "scale_factor": scale}}))
}

/// Only simple fields with no gaps between them. Format 3 has no big-endian ones.
fn record(spec: &ArraySpec, format: ZarrFormat) -> Option<Value> {
    // Python's `[('a', '<f4')]`, as JSON. Every second piece is inside quotes.
    let pieces = spec.dtype.split('\'').enumerate().map(|(nth, piece)| match nth % 2 {
        0 => piece.replace('(', "[").replace(')', "]"),
        _ => piece.into(),
    });
    let fields: Vec<(String, String)> =
        serde_json::from_str(&Vec::from_iter(pieces).join("\"")).ok()?;
    let (mut named, mut bytes) = (Vec::new(), 0u64);
    for (name, text) in &fields {
        let dtype = Dtype::parse_alone(text)?;
        let is_known = !name.is_empty() && (format == ZarrFormat::Two || !dtype.is_big_endian);
        named.push(json!([name, simple(dtype, format).filter(|_| is_known)?]));
        bytes = bytes.checked_add(dtype.bytes)?;
    }
    (bytes == spec.item_bytes).then(|| match format {
        ZarrFormat::Two => named.into(),
        ZarrFormat::Three => json!({"name": "structured", "configuration": {"fields": named}}),
    })
}
