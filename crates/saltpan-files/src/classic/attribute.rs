//! The catalog's attributes, which `python/saltpan/_encoding.py` writes, as netCDF's.

use indexmap::IndexMap;
use serde_json::Value;

use super::types::Type;
use crate::dtype::Dtype;
use crate::tagged::{Tagged, spell};

pub(super) type Attributes = IndexMap<String, Attribute>;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Attribute {
    Text(Vec<u8>),
    Integers(Type, Vec<i128>),
    Floats(Type, Vec<f64>),
}

/// What is neither text nor a row of numbers becomes its JSON. None if the text is no JSON object.
pub(super) fn parse(text: &str) -> Option<Attributes> {
    let values: IndexMap<String, Value> =
        if text.is_empty() { IndexMap::new() } else { serde_json::from_str(text).ok()? };
    let convert =
        |value| Attribute::of(&value).unwrap_or_else(|| value.to_string().as_str().into());
    Some(values.into_iter().map(|(name, value)| (name, convert(value))).collect())
}

/// The number, row of numbers or text that a tagged object stands for, as JSON. Numbers that are not finite
/// are spelled as `strtod` and Fortran read them. None for any other value.
pub fn untagged_json(json: &str) -> Option<String> {
    let value: Value = serde_json::from_str(json).ok()?;
    let tagged = Tagged::of(&value)?;
    let is_row = matches!(&tagged, Tagged::Array { shape, .. } if !shape.is_empty());
    let items: Vec<String> = match Attribute::untagged(tagged)? {
        Attribute::Text(text) => vec![Value::from(String::from_utf8(text).ok()?).to_string()],
        Attribute::Integers(_, all) => all.iter().map(i128::to_string).collect(),
        Attribute::Floats(_, all) => all.into_iter().map(spell).collect(),
    };
    Some(if is_row { format!("[{}]", items.join(", ")) } else { items.into_iter().next()? })
}

/// The big-endian bytes of the number that a `_FillValue` masks. None if no such number could equal it.
pub(crate) fn fill_element(
    given: &Value,
    dtype: Dtype<'_>,
    has_other_sign: bool,
) -> Option<Vec<u8>> {
    let kind = Type::of(dtype)?;
    Some(Attribute::of(given)?.as_fill_of(kind, has_other_sign)?.encode(kind))
}

impl From<&str> for Attribute {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl Attribute {
    fn of(value: &Value) -> Option<Self> {
        match value {
            Value::String(text) => Some(text.as_str().into()),
            Value::Number(number) => Some(match number.as_i128() {
                Some(it) if Type::Int64.holds(it) => Self::Integers(Type::Int64, vec![it]),
                Some(it) => Self::Integers(Type::UnsignedInt64, vec![it]),
                None => Self::Floats(Type::Double, vec![number.as_f64()?]),
            }),
            Value::Array(items) => {
                Self::joined(&items.iter().map(Self::of).collect::<Option<Vec<_>>>()?)
            }
            _ => Self::untagged(Tagged::of(value)?),
        }
    }

    fn untagged(tagged: Tagged<'_>) -> Option<Self> {
        let (dtype, shape, data) = match tagged {
            Tagged::Float(number) => return Some(Self::Floats(Type::Double, vec![number])),
            Tagged::Bytes(bytes) => return Some(Self::Text(bytes)),
            Tagged::Array { dtype, shape, data } => (dtype, shape, data),
        };
        if dtype.kind == 'U' && shape.is_empty() {
            return Some(dtype.text(&data)?.as_str().into());
        }
        let kind = Type::of(dtype).filter(|_| "Sbiuf".contains(dtype.kind) && shape.len() <= 1)?;
        let words = data.chunks_exact(kind.bytes());
        Some(match kind {
            Type::Char if shape.is_empty() => Self::Text(data.clone()),
            Type::Char => return None,
            Type::Float | Type::Double => {
                Self::Floats(kind, words.map(|it| dtype.float(it)).collect())
            }
            _ => Self::Integers(kind, words.map(|it| dtype.integer(it)).collect()),
        })
    }

    /// Single numbers as one row, in their own type if they share it.
    fn joined(items: &[Self]) -> Option<Self> {
        let first = items.first().map_or(Type::Double, Self::kind);
        let kind = match items.iter().any(|it| it.kind() != first) {
            true if items.iter().any(|it| it.kind().is_float()) => Type::Double,
            true => Type::Int64,
            false => first,
        };
        let (mut integers, mut floats) = (Vec::new(), Vec::new());
        for item in items {
            match item.as_element_of(kind)? {
                Self::Text(_) => return None,
                Self::Integers(_, one) => integers.extend(one),
                Self::Floats(_, one) => floats.extend(one),
            }
        }
        Some(if kind.is_float() {
            Self::Floats(kind, floats)
        } else {
            Self::Integers(kind, integers)
        })
    }

    /// None unless it is one value that fits. It may be rounded to a float.
    pub(super) fn as_element_of(&self, kind: Type) -> Option<Self> {
        let (integer, float) = match self {
            _ if self.len() != 1 => return None,
            Self::Text(_) => return (kind == Type::Char).then(|| self.clone()),
            Self::Integers(_, it) => (Some(it[0]), it[0] as f64),
            Self::Floats(_, it) => ((it[0].fract() == 0.0).then_some(it[0] as i128), it[0]),
        };
        match kind {
            Type::Char => None,
            Type::Float if float.is_finite() && (float as f32).is_infinite() => None,
            Type::Float | Type::Double => Some(Self::Floats(kind, vec![float])),
            _ => integer.filter(|&it| kind.holds(it)).map(|it| Self::Integers(kind, vec![it])),
        }
    }

    /// The element that it masks, as `drop_misfit_fills` in Python has it. Text may spell a float, and
    /// integers that are read with the other sign may have a fill of that sign.
    pub(super) fn as_fill_of(&self, kind: Type, has_other_sign: bool) -> Option<Self> {
        self.as_element_of(kind).or_else(|| match self {
            Self::Text(text) if kind.is_float() => {
                let number = str::from_utf8(text).ok()?.trim().parse().ok()?;
                Self::Floats(Type::Double, vec![number]).as_element_of(kind)
            }
            _ if has_other_sign => {
                let wide = [Type::Int64, Type::UnsignedInt64].map(|it| self.as_element_of(it));
                let Self::Integers(_, one) = wide.into_iter().flatten().next()? else {
                    return None;
                };
                let span = 1i128 << (8 * kind.bytes());
                let same_bits = one[0] - one[0].signum() * span;
                let fits = (-span / 2..span).contains(&one[0]);
                Self::Integers(kind, vec![same_bits]).as_element_of(kind).filter(|_| fits)
            }
            _ => None,
        })
    }

    pub(super) fn kind(&self) -> Type {
        match *self {
            Self::Text(_) => Type::Char,
            Self::Integers(kind, _) | Self::Floats(kind, _) => kind,
        }
    }

    /// A type of CDF-2 that holds it exactly.
    pub(super) fn kind_in_cdf2(&self) -> Option<Type> {
        match self {
            Self::Integers(kind, all) if kind.needs_cdf5() => {
                all.iter().all(|&it| Type::Int.holds(it)).then_some(Type::Int)
            }
            _ => Some(self.kind()),
        }
    }

    pub(super) fn len(&self) -> usize {
        match self {
            Self::Text(all) => all.len(),
            Self::Integers(_, all) => all.len(),
            Self::Floats(_, all) => all.len(),
        }
    }

    /// Its values as a file has them, in one of its two kinds.
    pub(super) fn encode(&self, kind: Type) -> Vec<u8> {
        match self {
            Self::Text(all) => all.clone(),
            Self::Integers(_, all) => all
                .iter()
                .flat_map(|it| it.to_be_bytes().into_iter().skip(16 - kind.bytes()))
                .collect(),
            Self::Floats(Type::Float, all) => {
                all.iter().flat_map(|&it| (it as f32).to_be_bytes()).collect()
            }
            Self::Floats(_, all) => all.iter().flat_map(|it| it.to_be_bytes()).collect(),
        }
    }
}
