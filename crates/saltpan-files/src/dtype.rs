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
        Self::parse_alone(text).filter(|it| it.bytes == item_bytes)
    }

    /// For a field of a record, whose size nothing else gives.
    pub(crate) fn parse_alone(text: &'a str) -> Option<Self> {
        let mut letters = text.strip_prefix(['<', '>', '|', '=']).unwrap_or(text).chars();
        let (kind, rest) = (letters.next()?, letters.as_str());
        let (count, unit) = match rest.split_once('[') {
            Some((count, unit)) if "mM".contains(kind) => (count, unit.strip_suffix(']')?),
            _ => (rest, ""),
        };
        let bytes = count.parse::<u64>().ok()?.checked_mul(if kind == 'U' { 4 } else { 1 })?;
        let is_known = "biufcmMSUV".contains(kind) && unit.chars().all(char::is_alphanumeric);
        let dtype = Self { kind, bytes, is_big_endian: text.starts_with('>'), unit };
        is_known.then_some(dtype)
    }

    fn word(self, bytes: &[u8]) -> u64 {
        let add = |sum: u64, &byte: &u8| sum << 8 | u64::from(byte);
        if self.is_big_endian { bytes.iter().fold(0, add) } else { bytes.iter().rfold(0, add) }
    }

    /// An element of 1 to 8 bytes.
    pub(crate) fn integer(self, bytes: &[u8]) -> i128 {
        let (word, spare_bits) = (self.word(bytes), 64 - 8 * bytes.len());
        match self.kind {
            'u' => word.into(),
            _ => ((word << spare_bits) as i64 >> spare_bits).into(),
        }
    }

    /// A number of 2, 4 or 8 bytes.
    pub(crate) fn float(self, bytes: &[u8]) -> f64 {
        let word = self.word(bytes);
        match bytes.len() {
            2 => half::f16::from_bits(word as u16).into(),
            4 => f32::from_bits(word as u32).into(),
            _ => f64::from_bits(word),
        }
    }

    /// A Unicode string, without its padding.
    pub(crate) fn text(self, bytes: &[u8]) -> Option<String> {
        let letters = bytes.chunks_exact(4).map(|it| char::from_u32(self.word(it) as u32));
        Some(letters.collect::<Option<String>>()?.trim_end_matches('\0').into())
    }
}
