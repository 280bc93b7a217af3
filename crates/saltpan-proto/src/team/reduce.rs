//! The arithmetic of reductions.

use super::{Element, Number, Reduction};

/// Replaces each element of `left` by its combination with that of `right`.
pub(super) fn combine(reduction: Reduction, element: Element, left: &mut [u8], right: &[u8]) {
    macro_rules! each {
        ($type:ty, $combine:expr) => {
            for (a, b) in left.as_chunks_mut().0.iter_mut().zip(right.as_chunks().0) {
                let both = (<$type>::from_le_bytes(*a), <$type>::from_le_bytes(*b));
                *a = <$type>::to_le_bytes($combine(both.0, both.1));
            }
        };
    }
    macro_rules! integers {
        ($type:ty) => {
            match reduction {
                Reduction::Sum => each!($type, <$type>::wrapping_add),
                Reduction::Prod => each!($type, <$type>::wrapping_mul),
                Reduction::Min => each!($type, <$type>::min),
                Reduction::Max => each!($type, <$type>::max),
            }
        };
    }
    macro_rules! floats {
        ($type:ty) => {
            match reduction {
                Reduction::Sum => each!($type, std::ops::Add::add),
                Reduction::Prod => each!($type, std::ops::Mul::mul),
                Reduction::Min => {
                    each!($type, |a: $type, b| if a < b || a.is_nan() { a } else { b })
                }
                Reduction::Max => {
                    each!($type, |a: $type, b| if a > b || a.is_nan() { a } else { b })
                }
            }
        };
    }
    match element {
        Element::Int32 => integers!(i32),
        Element::Int64 => integers!(i64),
        Element::Uint64 => integers!(u64),
        Element::Float32 => floats!(f32),
        Element::Float64 => floats!(f64),
        Element::Number => each!(Number, |a, b| numbers(reduction, a, b)),
    }
}

fn numbers(reduction: Reduction, a: Number, b: Number) -> Number {
    let floats = |a: f64, b: f64| {
        let mut result = a.to_le_bytes();
        combine(reduction, Element::Float64, &mut result, &b.to_le_bytes());
        Number::Float(f64::from_le_bytes(result))
    };
    match (a, b) {
        (Number::Overflow, _) | (_, Number::Overflow) => Number::Overflow,
        (Number::Integer(a), Number::Integer(b)) => match reduction {
            Reduction::Sum => a.checked_add(b),
            Reduction::Prod => a.checked_mul(b),
            Reduction::Min => Some(a.min(b)),
            Reduction::Max => Some(a.max(b)),
        }
        .map_or(Number::Overflow, Number::Integer),
        (Number::Integer(a), Number::Float(b)) => floats(a as f64, b),
        (Number::Float(a), Number::Integer(b)) => floats(a, b as f64),
        (Number::Float(a), Number::Float(b)) => floats(a, b),
    }
}
