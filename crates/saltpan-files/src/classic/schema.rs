//! Which arrays of a group a classic file can hold, and along which dimensions.

use indexmap::IndexMap;
use saltpan_proto::ArraySpec;
use serde::Deserialize;

use super::attribute::{self, Attribute, Attributes};
use super::types::Type;
use crate::axes::Axes;
use crate::axes::last_part;
use crate::dtype::Dtype;

/// The global attribute that names all that the file lacks.
pub(crate) const LEFT_OUT: &str = "saltpan_left_out";
pub(crate) const FILL_VALUE: &str = "_FillValue";
/// `NC_MAX_NAME`. Programs have buffers of this size.
const MAX_NAME_BYTES: usize = 256;

/// What a group's `layout` says of its dimensions.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Declared {
    pub(crate) dims: IndexMap<String, u64>,
    unlimited: Vec<String>,
}

impl Declared {
    pub(crate) fn parse(layout: &str) -> Self {
        serde_json::from_str(layout).unwrap_or_default()
    }
}

pub(super) struct Schema {
    pub(super) dimensions: IndexMap<String, u64>,
    /// The one unlimited dimension. It is the first axis of each variable that has it.
    pub(super) record: Option<String>,
    pub(super) attributes: Attributes,
    pub(super) variables: Vec<Variable>,
    /// All that the file lacks, each with the reason.
    pub(super) left_out: Vec<String>,
}

pub(super) struct Variable {
    /// Its place among the arrays that were given.
    pub(super) array: usize,
    pub(super) name: String,
    pub(super) axes: Vec<(String, u64)>,
    pub(super) kind: Type,
    pub(super) is_big_endian: bool,
    /// Whether some of its bytes rest on an archive.
    pub(super) is_external: bool,
    pub(super) attributes: Attributes,
}

impl Schema {
    pub(super) fn of(attrs: &str, layout: &str, arrays: &[ArraySpec], external: &[usize]) -> Self {
        let (mut variables, mut left_out) = (Vec::new(), Vec::new());
        let mut lengths = Axes::among(arrays);
        for (array, spec) in arrays.iter().enumerate() {
            let name = last_part(&spec.name);
            match Variable::of(array, spec, &mut lengths) {
                Ok(variable) => {
                    variables.push(Variable { is_external: external.contains(&array), ..variable })
                }
                Err(why) => left_out.push(format!("{name} ({why})")),
            }
        }
        // Records put each time beside its step's values, so to read the times would fetch every step.
        let mut unlimited = Declared::parse(layout).unlimited;
        let fetched = variables.iter().filter(|it| it.is_external).filter_map(|it| it.axes.first());
        fetched.for_each(|(dim, _)| unlimited.retain(|it| it != dim));
        let record = choose_record(&unlimited, &variables);
        variables.retain_mut(|Variable { name, axes, attributes, .. }| {
            let is_empty =
                axes.iter().any(|(dim, length)| *length == 0 && Some(dim) != record.as_ref());
            left_out.extend(is_empty.then(|| format!("{name} (it has an empty axis)")));
            drop_misnamed(name, attributes, &mut left_out);
            !is_empty
        });
        let mut attributes = attribute::parse(attrs).unwrap_or_else(|| {
            left_out.push("the group's attributes (they are not JSON)".into());
            Attributes::new()
        });
        drop_misnamed("", &mut attributes, &mut left_out);
        if !left_out.is_empty() {
            attributes.insert(LEFT_OUT.into(), left_out.join("; ").as_str().into());
        }
        let dimensions = variables.iter().flat_map(|it| it.axes.clone()).collect();
        Self { dimensions, record, attributes, variables, left_out }
    }

    pub(super) fn has_records(&self, variable: &Variable) -> bool {
        variable.axes.first().is_some_and(|(dim, _)| Some(dim) == self.record.as_ref())
    }

    pub(super) fn records(&self) -> u64 {
        self.record.as_ref().and_then(|dim| self.dimensions.get(dim)).copied().unwrap_or(0)
    }

    /// The size of one record of a variable, or else of all of it.
    pub(super) fn record_bytes(&self, variable: &Variable) -> u64 {
        let axes = variable.axes.iter().skip(self.has_records(variable).into());
        axes.map(|(_, length)| length).product::<u64>() * variable.kind.bytes() as u64
    }
}

impl Variable {
    /// `lengths` has the dimensions so far. The error says why the file cannot hold it.
    fn of(array: usize, spec: &ArraySpec, lengths: &mut Axes) -> Result<Self, String> {
        let mut axes = lengths.of(spec);
        let no_type = || format!("netCDF has no type for {}", spec.dtype);
        let dtype = Dtype::parse(&spec.dtype, spec.item_bytes).ok_or_else(no_type)?;
        let kind = Type::of(dtype).ok_or_else(no_type)?;
        let mut attributes = attribute::parse(&spec.attrs).ok_or("its attributes are not JSON")?;
        match dtype.kind {
            'S' if dtype.bytes > 1 => {
                axes.push(lengths.name(format!("string{}", dtype.bytes), dtype.bytes))
            }
            'b' => drop(attributes.insert("dtype".into(), "bool".into())),
            'm' | 'M' => describe_times(dtype, &mut attributes).ok_or_else(no_type)?,
            _ => {}
        }
        if let Some(given) = attributes.get(FILL_VALUE).cloned() {
            let has_other_sign = attributes.contains_key("_Unsigned");
            match given.as_fill_of(kind, has_other_sign).filter(|_| dtype.kind != 'b') {
                Some(fill) => attributes.insert(FILL_VALUE.into(), fill),
                None => attributes.shift_remove(FILL_VALUE),
            };
            if kind == Type::Char && given.len() > 1 {
                attributes.entry("missing_value".into()).or_insert(given);
            }
        }
        let name = last_part(&spec.name).to_owned();
        if !is_name(&name) || !axes.iter().all(|(dim, _)| is_name(dim)) {
            return Err("netCDF does not allow its name, or that of an axis".into());
        }
        let is_big_endian = dtype.is_big_endian;
        Ok(Self { array, name, axes, kind, is_big_endian, is_external: false, attributes })
    }
}

/// NumPy's times are counts of their unit, which nothing masks or unpacks.
fn describe_times(dtype: Dtype<'_>, attributes: &mut Attributes) -> Option<()> {
    let (units, finest) = match dtype.unit {
        "D" => ("days", "s"),
        "h" => ("hours", "s"),
        "m" => ("minutes", "s"),
        "s" => ("seconds", "s"),
        "ms" => ("milliseconds", "ms"),
        "us" => ("microseconds", "us"),
        "ns" => ("nanoseconds", "ns"),
        _ => return None,
    };
    let coding = ["scale_factor", "add_offset", "missing_value", "_Unsigned"];
    attributes.retain(|name, _| !coding.contains(&name.as_str()) && !name.starts_with("valid_"));
    attributes.insert(FILL_VALUE.into(), Attribute::Integers(Type::Int64, vec![i64::MIN.into()]));
    let texts = match dtype.kind {
        'm' => [("units", units.into()), ("dtype", format!("timedelta64[{finest}]"))],
        _ => [
            ("units", format!("{units} since 1970-01-01")),
            ("calendar", "proleptic_gregorian".into()),
        ],
    };
    attributes.extend(texts.map(|(name, text)| (name.into(), text.as_str().into())));
    Some(())
}

/// Only the record dimension can be empty, so such a one is the next choice.
fn choose_record(unlimited: &[String], variables: &[Variable]) -> Option<String> {
    let firsts = || variables.iter().filter_map(|it| it.axes.first());
    let empty = firsts().filter(|(_, length)| *length == 0).map(|(dim, _)| dim);
    let is_always_first = |dim: &&String| {
        let mut later = variables.iter().flat_map(|it| it.axes.iter().skip(1));
        firsts().any(|(it, _)| it == *dim) && later.all(|(it, _)| it != *dim)
    };
    unlimited.iter().chain(empty).find(is_always_first).cloned()
}

fn drop_misnamed(owner: &str, attributes: &mut Attributes, left_out: &mut Vec<String>) {
    let misnamed = attributes.keys().filter(|name| !is_name(name));
    left_out
        .extend(misnamed.map(|name| format!("{owner}:{name} (netCDF does not allow its name)")));
    attributes.retain(|name, _| is_name(name));
}

/// As `NC_check_name` has it. libnetcdf also composes accents before it looks a name up.
fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
        && name.starts_with(|it: char| it.is_ascii_alphanumeric() || it == '_' || !it.is_ascii())
        && !name.contains(|it: char| it == '/' || it.is_ascii_control())
        && !name.ends_with(' ')
        && unicode_normalization::is_nfc(name)
}
