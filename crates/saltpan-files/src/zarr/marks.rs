//! The values that mark missing data, in a form that xarray's Zarr backend masks. No I/O.
//!
//! A client gets one fill value in the array's own type, and any number of others as JSON in
//! `missing_value`. So a mark that JSON cannot hold must be the fill value.

use super::element::Element;
use super::json::{self, NotFinite, Stored};
use crate::classic::FILL_VALUE;
use crate::dtype::Dtype;

pub(super) const MISSING_VALUE: &str = "missing_value";
pub(super) const UNSIGNED: &str = "_Unsigned";

/// All that `_FillValue` and `missing_value` mask in the pool.
pub(super) struct Marks {
    pub(super) fill: Option<Element>,
    /// What `missing_value` becomes. None if it stays as it is.
    pub(super) others: Option<Vec<Element>>,
}

impl Marks {
    /// The error says why no client could mask them all, with infinities written in this `style`.
    pub(super) fn of(
        attrs: &Stored<'_>,
        dtype: Dtype<'_>,
        style: NotFinite,
    ) -> Result<Self, &'static str> {
        let all_in = |name| json::value(attrs, name).map_or(Vec::new(), |it| Element::all_in(&it));
        let mut fill = json::value(attrs, FILL_VALUE)
            .and_then(|it| Element::masked_by(&it, dtype, attrs.contains_key(UNSIGNED)));
        let given = all_in(MISSING_VALUE);
        let has_no_fill = fill.is_none() && "iufcSU".contains(dtype.kind);
        let spare = if has_no_fill { all_in(FILL_VALUE) } else { Vec::new() };
        let mut others = Vec::new();
        // With `_Encoding`, xarray has made text of byte strings before it masks.
        let has_bytes = dtype.kind == 'S' && !attrs.contains_key("_Encoding");
        for mark in given.iter().chain(&spare) {
            match mark {
                Element::Bytes(_) if !has_bytes => {}
                Element::Complex(..) if dtype.kind != 'c' => {}
                Element::Bytes(it) if it.len() as u64 > dtype.bytes => {
                    if dtype.bytes == 1 {
                        return Err("Zarr cannot mask a word in an array of characters");
                    }
                }
                Element::Bytes(_) | Element::Complex(..) => {
                    if fill.replace(mark.clone()).is_some_and(|other| other != *mark) {
                        return Err("Zarr can mask only one missing value of its type");
                    }
                }
                _ => others.push(mark.clone()),
            }
        }
        let is_infinite = |it: &Element| matches!(it, Element::Float(it) if it.is_infinite());
        let has_infinity = dtype.kind == 'f' && others.iter().any(is_infinite);
        let must_move = has_infinity && matches!(style, NotFinite::Quoted);
        if must_move {
            // NaN needs no mask, and a finite fill value can take the infinity's place.
            let all = others.into_iter().chain(fill.take());
            let (infinite, rest): (Vec<_>, Vec<_>) = all.partition(is_infinite);
            if infinite.iter().any(|it| *it != infinite[0]) {
                return Err(
                    "format 3 can mask only one infinity; open the store with zarr_format=2",
                );
            }
            fill = infinite.into_iter().next();
            others = rest;
            others.retain(|it| !it.as_number().is_some_and(f64::is_nan));
        }
        let mut is_unchanged = !must_move && spare.is_empty() && others.len() == given.len();
        if let Some(Element::Integer(it)) = fill
            && (dtype.kind, dtype.is_big_endian) == ('i', true)
            && swaps_sign(attrs, dtype)
        {
            // xarray would swap the bytes of this fill value. It compares other marks as they are.
            others.push(Element::Integer(it.rem_euclid(1 << (8 * dtype.bytes))));
            (fill, is_unchanged) = (None, false);
        }
        Ok(Self { fill, others: Some(others).filter(|_| !is_unchanged) })
    }
}

/// Whether `_Unsigned` has xarray read these integers with the other sign.
pub(super) fn swaps_sign(attrs: &Stored<'_>, dtype: Dtype<'_>) -> bool {
    let said = json::value(attrs, UNSIGNED).map_or(Vec::new(), |it| Element::all_in(&it));
    let said = match &said[..] {
        [Element::Text(it)] => it.as_bytes(),
        [Element::Bytes(it)] => it,
        _ => return false,
    };
    matches!((dtype.kind, said), ('i', b"true") | ('u', b"false"))
}
