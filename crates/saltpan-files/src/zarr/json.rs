//! Attributes as plain JSON, as `saltpan export` writes them.
//!
//! It is written as text, because `serde_json` can neither write NaN nor keep a very large integer.

use std::fmt::Write;

use indexmap::IndexMap;
use serde_json::Value;
use serde_json::value::RawValue;

use super::element::Element;
use crate::tagged::{TAG, Tagged, spell};

/// An array without elements can still have a shape that takes for ever to write.
const MOST_EMPTY_ROWS: u64 = 1 << 12;
const MOST_AXES: usize = 64;

/// How to write a number that is not finite.
#[derive(Clone, Copy)]
pub(super) enum NotFinite {
    /// `NaN`, as zarr-python writes and reads it. That is not JSON.
    Bare,
    /// `"NaN"`, for documents that tensorstore must parse.
    Quoted,
}

impl NotFinite {
    pub(super) fn number(self, number: f64) -> String {
        match self {
            Self::Quoted if !number.is_finite() => text(&spell(number)),
            _ => spell(number),
        }
    }
}

/// Names, each with the JSON of its value.
pub(super) type Fields = IndexMap<String, String>;

pub(super) fn text(text: &str) -> String {
    Value::from(text).to_string()
}

pub(super) fn list(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", Vec::from_iter(items).join(","))
}

pub(super) fn object<K: AsRef<str>, V: AsRef<str>>(
    fields: impl IntoIterator<Item = (K, V)>,
) -> String {
    let field = |(name, value): (K, V)| format!("{}:{}", text(name.as_ref()), value.as_ref());
    format!("{{{}}}", Vec::from_iter(fields.into_iter().map(field)).join(","))
}

/// Attributes as the catalog has them.
pub(super) type Stored<'a> = IndexMap<String, &'a RawValue>;

/// None if the catalog's text is no JSON object.
pub(super) fn stored(attrs: &str) -> Option<Stored<'_>> {
    serde_json::from_str(if attrs.is_empty() { "{}" } else { attrs }).ok()
}

pub(super) fn value(attrs: &Stored<'_>, name: &str) -> Option<Value> {
    serde_json::from_str(attrs.get(name)?.get()).ok()
}

/// Like [`stored`], with no tagged objects.
pub(super) fn attributes(attrs: &str, style: NotFinite) -> Option<Fields> {
    let values = stored(attrs)?;
    let convert = |raw: &str| match raw.contains(TAG).then(|| serde_json::from_str(raw)) {
        Some(Ok(value)) => plain(&value, style),
        _ => raw.into(),
    };
    Some(values.into_iter().map(|(name, raw)| (name, convert(raw.get()))).collect())
}

fn plain(value: &Value, style: NotFinite) -> String {
    let untagged = Tagged::of(value).and_then(|tagged| match tagged {
        Tagged::Float(number) => Some(style.number(number)),
        Tagged::Bytes(bytes) => Some(bytes_as_text(&bytes)),
        Tagged::Array { dtype, shape, data } => {
            let rows = shape.iter().try_fold(1u64, |rows, &it| rows.checked_mul(it.max(1)))?;
            let is_bounded =
                shape.len() <= MOST_AXES && (!data.is_empty() || rows <= MOST_EMPTY_ROWS);
            let item = |bytes: &[u8]| Some(Element::of(dtype, bytes)?.as_attribute(dtype, style));
            is_bounded.then(|| nested(&shape, &data, &item))?
        }
    });
    untagged.unwrap_or_else(|| match value {
        Value::Array(items) => list(items.iter().map(|it| plain(it, style))),
        Value::Object(fields) => object(fields.iter().map(|(name, it)| (name, plain(it, style)))),
        _ => value.to_string(),
    })
}

fn nested(shape: &[u64], data: &[u8], item: &impl Fn(&[u8]) -> Option<String>) -> Option<String> {
    let Some((&rows, rest)) = shape.split_first() else { return item(data) };
    let row_bytes = data.len() / rows.max(1) as usize;
    let rows =
        (0..rows as usize).map(|it| nested(rest, &data[it * row_bytes..][..row_bytes], item));
    Some(list(rows.collect::<Option<Vec<_>>>()?))
}

/// What is not UTF-8 is written as `\xff`.
pub(super) fn bytes_as_text(bytes: &[u8]) -> String {
    let mut decoded = String::new();
    for part in bytes.utf8_chunks() {
        decoded.push_str(part.valid());
        for byte in part.invalid() {
            let _ = write!(decoded, "\\x{byte:02x}");
        }
    }
    text(&decoded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attributes_that_any_program_may_write_are_passed_on_or_refused() {
        let convert = |stored: &str| attributes(stored, NotFinite::Bare).map(object);
        let kept = [
            r#"{"b":123456789012345678901234567890,"a":"\ud800"}"#,
            r#"{"a":{"$numpy":["array","<f8",8,[1000000000000,0],""]}}"#,
            r#"{"a":{"$numpy":["array","<f8",8,[2],"00"]}}"#,
            r#"{"a":{"$numpy":["scalar","<i0",0,[],""]}}"#,
        ];
        kept.iter().for_each(|it| assert_eq!(convert(it).as_deref(), Some(*it)));
        assert_eq!(convert("[1]"), None);
    }
}
