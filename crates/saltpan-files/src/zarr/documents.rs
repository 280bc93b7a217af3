//! The metadata of both formats, by xarray's conventions. No I/O.

use std::collections::BTreeMap;

use saltpan_client::ArraySpec;
use serde_json::{Value, json};

use super::ZarrFormat;
use super::data_type::DataType;
use super::element::Element;
use super::grid::Grid;
use super::json::{self, Fields, NotFinite, Stored, list, object, text};
use super::marks::{MISSING_VALUE, Marks, swaps_sign};
use crate::classic::FILL_VALUE;
use crate::paths::join;

/// The last parts of the keys that are not chunks.
pub(super) const NAMES: [&str; 5] = ["zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata"];
/// NumPy's type, on an array that is given as raw bytes.
const REAL_TYPE: &str = "saltpan_dtype";
/// The name in the pool, on an array or a group that has another here.
const REAL_NAME: &str = "saltpan_name";
const NOT_JSON: Why = "its attributes are not JSON";

/// Why a store, or one of its formats, cannot have an array.
pub(super) type Why = &'static str;

/// An array, as the store has it.
pub(super) struct Described<'a> {
    pub(super) spec: &'a ArraySpec,
    pub(super) dims: Vec<String>,
    pub(super) grid: &'a Grid,
    /// An element that has not been written.
    pub(super) unwritten: &'a [u8],
    pub(super) real_name: Option<&'a str>,
}

pub(super) struct Documents<'a> {
    formats: &'a [ZarrFormat],
    by_key: BTreeMap<String, String>,
    /// For the consolidated metadata of format 3.
    nodes: Fields,
}

impl<'a> Documents<'a> {
    pub(super) fn new(formats: &'a [ZarrFormat]) -> Self {
        Self { formats, by_key: BTreeMap::new(), nodes: Fields::new() }
    }

    /// It adds nothing if it fails.
    pub(super) fn add_array(
        &mut self,
        path: &str,
        array: &Described<'_>,
        format: ZarrFormat,
    ) -> Result<(), Why> {
        if format == ZarrFormat::Two {
            let (metadata, attributes) = array.in_format_2()?;
            self.by_key.insert(join(path, ".zarray"), metadata);
            self.by_key.insert(join(path, ".zattrs"), attributes);
        } else {
            let own = array.in_format_3(NotFinite::Quoted)?;
            self.nodes.insert(path.into(), array.in_format_3(NotFinite::Bare)?);
            self.by_key.insert(join(path, "zarr.json"), own);
        }
        Ok(())
    }

    pub(super) fn add_group(
        &mut self,
        path: &str,
        mut attributes: Fields,
        real_name: Option<&str>,
    ) {
        attributes.extend(real_name.map(|it| (REAL_NAME.into(), text(it))));
        for format in self.formats {
            if *format == ZarrFormat::Two {
                self.by_key.insert(join(path, ".zgroup"), r#"{"zarr_format":2}"#.into());
                self.by_key.insert(join(path, ".zattrs"), object(&attributes));
            } else {
                self.by_key.insert(join(path, "zarr.json"), object(group(&attributes)));
                // An empty table tells zarr-python that it need not list an empty group.
                let table = consolidated(&Fields::new());
                self.nodes
                    .insert(path.into(), object(group(&attributes).into_iter().chain([table])));
            }
        }
    }

    /// Adds the root, with each format's attributes and the consolidated metadata.
    pub(super) fn finish(
        mut self,
        attributes: impl Fn(ZarrFormat) -> Fields,
    ) -> BTreeMap<String, String> {
        let (root, table) = (group(&attributes(ZarrFormat::Three)), consolidated(&self.nodes));
        self.add_group("", attributes(ZarrFormat::Two), None);
        if self.formats.contains(&ZarrFormat::Two) {
            let all = object(self.by_key.iter().filter(|(key, _)| !key.ends_with("zarr.json")));
            let fields = [("zarr_consolidated_format", "1"), ("metadata", &all)];
            self.by_key.insert(".zmetadata".into(), object(fields));
        }
        if self.formats.contains(&ZarrFormat::Three) {
            self.by_key.insert("zarr.json".into(), object(root.into_iter().chain([table])));
        }
        self.by_key
    }
}

fn group(attributes: &Fields) -> [(&'static str, String); 3] {
    [("zarr_format", "3".into()), ("node_type", text("group")), ("attributes", object(attributes))]
}

fn consolidated(nodes: &Fields) -> (&'static str, String) {
    let fields =
        [("kind", "\"inline\""), ("must_understand", "false"), ("metadata", &object(nodes))];
    ("consolidated_metadata", object(fields))
}

impl Described<'_> {
    /// Without `_FillValue`, which each format has in its own way, and the value that it must give.
    fn attributes(
        &self,
        of: &DataType<'_>,
        style: NotFinite,
    ) -> Result<(Fields, Option<Element>), Why> {
        let mut attributes = json::attributes(&self.spec.attrs, style).ok_or(NOT_JSON)?;
        let Marks { fill, others } = Marks::of(&self.stored()?, of.dtype, style)?;
        attributes.shift_remove(FILL_VALUE);
        let plain = |it: &Element| it.as_attribute(of.dtype, style);
        match others.as_deref() {
            None => None,
            Some([]) => attributes.shift_remove(MISSING_VALUE),
            Some([one]) => attributes.insert(MISSING_VALUE.into(), plain(one)),
            Some(several) => {
                attributes.insert(MISSING_VALUE.into(), list(several.iter().map(plain)))
            }
        };
        attributes.extend(of.is_raw.then(|| (REAL_TYPE.into(), text(&self.spec.dtype))));
        attributes.extend(self.real_name.map(|it| (REAL_NAME.into(), text(it))));
        Ok((attributes, fill))
    }

    fn stored(&self) -> Result<Stored<'_>, Why> {
        json::stored(&self.spec.attrs).ok_or(NOT_JSON)
    }

    /// `.zarray` and `.zattrs`. xarray masks this format's `fill_value`.
    fn in_format_2(&self) -> Result<(String, String), Why> {
        let data_type = DataType::of(self.spec, ZarrFormat::Two);
        let (mut attributes, masked) = self.attributes(&data_type, NotFinite::Bare)?;
        attributes.insert("_ARRAY_DIMENSIONS".into(), json!(self.dims).to_string());
        let metadata = json!({
            "zarr_format": 2,
            "shape": self.spec.shape,
            "chunks": self.grid.chunk,
            "dtype": data_type.name,
            "order": "C",
            "compressor": null,
            "filters": null,
            "dimension_separator": ".",
        });
        let fill = masked.map_or("null".into(), |it| it.as_fill());
        Ok((extended(&metadata, [("fill_value", fill)]), object(attributes)))
    }

    fn in_format_3(&self, style: NotFinite) -> Result<String, Why> {
        let data_type = DataType::of(self.spec, ZarrFormat::Three);
        let dtype = data_type.dtype;
        let (mut attributes, mut masked) = self.attributes(&data_type, style)?;
        if let Some(Element::Integer(fill)) = &mut masked
            && swaps_sign(&self.stored()?, dtype)
        {
            // xarray casts it to the signed type, which a Python integer must fit.
            let spare_bits = 128 - 8 * dtype.bytes;
            *fill = *fill << spare_bits >> spare_bits;
        }
        if let Some(masked) = masked {
            let why = "format 3 cannot mask byte strings; open the store with zarr_format=2";
            attributes.insert(FILL_VALUE.into(), masked.as_xarray_fill().ok_or(why)?);
        }
        let endian = if dtype.is_big_endian { "big" } else { "little" };
        let metadata = json!({
            "zarr_format": 3,
            "node_type": "array",
            "shape": self.spec.shape,
            "data_type": data_type.name,
            "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": self.grid.chunk}},
            "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
            "codecs": [{"name": "bytes", "configuration": {"endian": endian}}],
            "dimension_names": self.dims,
        });
        let fill = Element::of(dtype, self.unwritten).ok_or("Zarr lacks its type")?.as_fill();
        Ok(extended(&metadata, [("fill_value", fill), ("attributes", object(attributes))]))
    }
}

/// An object, with more fields that are text already.
fn extended<'a>(start: &'a Value, more: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let fields = start.as_object().into_iter().flatten();
    object(fields.map(|(name, value)| (name.as_str(), value.to_string())).chain(more))
}
