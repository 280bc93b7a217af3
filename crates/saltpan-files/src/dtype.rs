//! NumPy's descriptions of elements that have no fields, such as `<f4`.

/// One such description, taken apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Dtype<'a> {
    pub(crate) kind: char,
    pub(crate) bytes: u64,
    pub(crate) is_big_endian: bool,
    /// That of a date or a duration, such as `ns`.
    pub(crate) unit: &'a str,
}

impl<'a> Dtype<'a> {
    /// Any program can write the text, so it may be no such type, or not one of `item_bytes`.
    pub(crate) fn parse(text: &'a str, item_bytes: u64) -> Option<Self> {
        let mut letters = text.strip_prefix(['<', '>', '|', '=']).unwrap_or(text).chars();
        let (kind, rest) = (letters.next()?, letters.as_str());
        let (count, unit) = match rest.split_once('[') {
            Some((count, unit)) if "mM".contains(kind) => (count, unit.strip_suffix(']')?),
            _ => (rest, ""),
        };
        let bytes = count.parse::<u64>().ok()?.checked_mul(if kind == 'U' { 4 } else { 1 })?;
        let is_known = "biufcmMSUV".contains(kind) && unit.chars().all(char::is_alphanumeric);
        let dtype = Self { kind, bytes, is_big_endian: text.starts_with('>'), unit };
        (is_known && bytes == item_bytes).then_some(dtype)
    }
}
