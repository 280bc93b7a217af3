//! Arrays that are served unpacked. No I/O.
//!
//! xarray unpacks in the type of `scale_factor`, and a number in JSON is always a `float64`. So where the
//! pool's xarray would unpack in `float32`, the store has the result of those very operations.

use saltpan_client::ArraySpec;
use serde_json::Value;

use super::element::Element;
use super::json::{self, Fields, object, text};
use super::marks::{MISSING_VALUE, UNSIGNED, swaps_sign};
use crate::classic::FILL_VALUE;
use crate::dtype::Dtype;
use crate::tagged::Tagged;

const SCALE: &str = "scale_factor";
const OFFSET: &str = "add_offset";
/// The attributes that speak of stored values, and so would be wrong beside unpacked ones.
const OF_STORED: [&str; 8] =
    [SCALE, OFFSET, FILL_VALUE, MISSING_VALUE, UNSIGNED, "valid_range", "valid_min", "valid_max"];
/// The attribute that has those instead, and the stored type.
const PACKING: &str = "saltpan_packing";
pub(super) const UNPACKED_BYTES: usize = size_of::<f32>();

pub(super) struct Unpacker {
    /// It has the sign that `_Unsigned` gives it.
    stored: Dtype<'static>,
    scale: f32,
    offset: Option<f32>,
    /// Stored values that become NaN. xarray compares them after the cast to `float32`.
    marks: Vec<f64>,
}

impl Unpacker {
    /// None if a client unpacks the stored values as the pool's xarray does. The error says why neither can.
    pub(super) fn of(spec: &ArraySpec) -> Result<Option<Self>, &'static str> {
        let dtype = Dtype::parse(&spec.dtype, spec.item_bytes).filter(|it| {
            matches!((it.kind, it.bytes), ('i' | 'u', 1) | ('i' | 'u' | 'f', 2 | 4 | 8))
        });
        let (Some(dtype), Some(attrs)) = (dtype, json::stored(&spec.attrs)) else {
            return Ok(None);
        };
        let get = |name| json::value(&attrs, name).filter(|it| !it.is_null());
        let is_int32 = dtype.kind != 'f' && dtype.bytes == 4;
        let (scale, offset) = match (get(SCALE).and_then(float), get(OFFSET).map(float)) {
            (Some((scale, 4)), None) => (scale, None),
            (Some((scale, 4)), Some(Some((offset, 4)))) if !is_int32 => (scale, Some(offset)),
            (Some((_, 2)), None) => return Err("Zarr has no `float16` for its `scale_factor`"),
            _ => return Ok(None),
        };
        let kind = match (dtype.kind, swaps_sign(&attrs, dtype)) {
            ('i', true) => 'u',
            ('u', true) => 'i',
            (kind, _) => kind,
        };
        let stored =
            Dtype { kind, bytes: dtype.bytes, is_big_endian: dtype.is_big_endian, unit: "" };
        let fill = get(FILL_VALUE).map(|given| {
            let fill = Element::masked_by(&given, stored, kind != dtype.kind);
            match fill.as_ref().and_then(Element::as_number) {
                // xarray has made this one a Python integer, which NumPy casts too.
                Some(it) if (dtype.kind, kind) == ('i', 'u') => {
                    vec![Element::Float((it as f32).into())]
                }
                _ => fill.map_or_else(|| Element::all_in(&given), |it| vec![it]),
            }
        });
        let marks = fill.into_iter().chain(get(MISSING_VALUE).map(|it| Element::all_in(&it)));
        let marks = marks.flatten().filter_map(|it| it.as_number()).collect();
        Ok(Some(Self { stored, scale, offset, marks }))
    }

    /// The array as the store has it.
    pub(super) fn describe(&self, spec: &ArraySpec) -> ArraySpec {
        let attrs = json::stored(&spec.attrs).into_iter().flatten();
        let (mut packing, mut kept): (Fields, Fields) = attrs
            .map(|(name, value)| (name, value.get().to_owned()))
            .partition(|(name, _)| OF_STORED.contains(&name.as_str()));
        packing.insert("dtype".into(), text(&spec.dtype));
        kept.insert(PACKING.into(), object(packing));
        let (dtype, item_bytes) = ("<f4".into(), UNPACKED_BYTES as u64);
        ArraySpec { dtype, item_bytes, attrs: object(kept), ..spec.clone() }
    }

    pub(super) fn stored_bytes(&self) -> usize {
        self.stored.bytes as usize
    }

    /// Both have the same number of elements.
    pub(super) fn unpack(&self, stored: &[u8], out: &mut [u8]) {
        macro_rules! from {
            ($number:ty) => {
                self.convert(stored, out, |bytes| <$number>::from_le_bytes(bytes) as f32)
            };
        }
        match (self.stored.kind, self.stored.bytes) {
            ('i', 1) => from!(i8),
            ('i', 2) => from!(i16),
            ('i', 4) => from!(i32),
            ('i', _) => from!(i64),
            ('u', 1) => from!(u8),
            ('u', 2) => from!(u16),
            ('u', 4) => from!(u32),
            ('u', _) => from!(u64),
            (_, 2) => self.convert(stored, out, |bytes| half::f16::from_le_bytes(bytes).into()),
            (_, 4) => self.convert(stored, out, f32::from_le_bytes),
            _ => from!(f64),
        }
    }

    fn convert<const N: usize>(
        &self,
        stored: &[u8],
        out: &mut [u8],
        cast: impl Fn([u8; N]) -> f32,
    ) {
        for (mut bytes, out) in stored.as_chunks().0.iter().copied().zip(out.as_chunks_mut().0) {
            if self.stored.is_big_endian {
                bytes.reverse();
            }
            let value = cast(bytes);
            let scaled =
                self.scale * if self.marks.contains(&value.into()) { f32::NAN } else { value };
            *out = self.offset.map_or(scaled, |offset| scaled + offset).to_le_bytes();
        }
    }
}

/// A NumPy float, or an array of one, and its size.
fn float(value: Value) -> Option<(f32, u64)> {
    match Tagged::of(&value)? {
        Tagged::Array { dtype: dtype @ Dtype { kind: 'f', bytes: 2 | 4, .. }, data, .. }
            if data.len() as u64 == dtype.bytes =>
        {
            Some((dtype.float(&data) as f32, dtype.bytes))
        }
        _ => None,
    }
}
