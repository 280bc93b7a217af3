//! The attributes of arrays and groups, one at a time.

use std::ffi::{c_char, c_int};

use indexmap::IndexMap;
use saltpan_client::Pool;
use saltpan_files::untagged_json;
use saltpan_proto::{ArrayId, Conflict, Edit, Error, Expected, Reason, Result, Revision};
use saltpan_team as team;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::argument::{Out, buffer, give, required, text};
use crate::status::status;

/// Those that are not changed keep their order and their exact text.
type Attrs = IndexMap<String, Box<RawValue>>;

/// The id and the attributes of the array or the group of this name.
fn look_up(pool: &Pool, name: &str) -> Result<(ArrayId, String)> {
    match pool.open(name) {
        Err(error) if error.reason == Some(Reason::IsGroup) => {
            pool.open_group(name).map(|group| (group.id, group.attrs))
        }
        array => array.map(|array| (array.id, array.spec.attrs)),
    }
}

fn parse(name: &str, attrs: &str) -> Result<Attrs> {
    serde_json::from_str(if attrs.is_empty() { "{}" } else { attrs }).map_err(|why| {
        Error::bad_value(format!("the attributes of {name:?} are not a JSON object: {why}"))
    })
}

fn not_json(why: serde_json::Error) -> Error {
    Error::bad_value(format!("the value is not JSON: {why}"))
}

/// A value without Python's tags, and with no more escapes than JSON needs. The rest keeps its exact text.
fn plain(json: &str) -> String {
    let scalar = |json: &str| match serde_json::from_str::<String>(json) {
        Ok(text) => Some(Value::from(text).to_string()),
        Err(_) => untagged_json(json),
    };
    let items: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
    let (mut plain, mut copied) = (String::new(), 0);
    for item in items.iter().map(|item| item.get()) {
        let Some(changed) = scalar(item) else { continue };
        let start = item.as_ptr().addr() - json.as_ptr().addr();
        plain.extend([&json[copied..start], &changed]);
        copied = start + item.len();
    }
    scalar(json).unwrap_or_else(|| plain + &json[copied..])
}

/// Takes JSON, and the numbers that [`plain`] spells although JSON lacks them, alone or in a row.
fn stored(json: &str) -> Result<Box<RawValue>> {
    let tag = |item: &str| match item.trim() {
        word @ ("NaN" | "Infinity" | "-Infinity") => {
            format!(r#"{{"$numpy": ["float", "{word}"]}}"#)
        }
        _ => item.into(),
    };
    serde_json::from_str(json).or_else(|why| {
        let tagged = match json.trim().strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            Some(row) => format!("[{}]", Vec::from_iter(row.split(',').map(tag)).join(",")),
            None => tag(json),
        };
        RawValue::from_string(tagged).map_err(|_| not_json(why))
    })
}

/// Tries again if another has changed the attributes in between, so that neither change is lost.
fn set(pool: &Pool, name: &str, key: &str, value: Option<Box<RawValue>>) -> Result<()> {
    loop {
        let (id, old) = look_up(pool, name)?;
        let mut attrs = parse(name, &old)?;
        match &value {
            Some(value) => attrs.insert(key.into(), value.clone()),
            None => attrs.shift_remove(key),
        };
        let attrs = serde_json::to_string(&attrs).map_err(not_json)?;
        let edit = Edit::SetAttrs { name: name.into(), attrs, replacing: Some(old) };
        let expected = vec![Expected::named(id, name)];
        match pool.change(Revision { expected, ..Revision::of([edit]) }.into()) {
            Err(error) if error.reason == Some(Reason::Conflict(Conflict::Changed)) => {}
            changed => {
                let (key, value) = (format!("{key:?}"), value.as_deref().map(RawValue::get));
                return changed.map(|()| team::note_attribute_change((id, name), &key, value));
            }
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_set_attr(
    pool: Option<&Pool>,
    name: *const c_char,
    key: *const c_char,
    json: *const c_char,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (name, key) = unsafe { (text(name, "name")?, text(key, "key")?) };
        // SAFETY: the header's contract.
        let json = (!json.is_null()).then(|| unsafe { text(json, "json") }).transpose()?;
        let value = json.map(stored).transpose()?;
        set(required(pool, "pool")?, name, key, value)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_set_attr_text(
    pool: Option<&Pool>,
    name: *const c_char,
    key: *const c_char,
    value: *const c_char,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (name, key, value) =
            unsafe { (text(name, "name")?, text(key, "key")?, text(value, "text")?) };
        set(required(pool, "pool")?, name, key, Some(to_raw_value(value).map_err(not_json)?))
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_get_attr(
    pool: Option<&Pool>,
    name: *const c_char,
    key: *const c_char,
    json: *mut u8,
    room_bytes: usize,
    length: Out<usize>,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (name, key, out) =
            unsafe { (text(name, "name")?, text(key, "key")?, buffer(json, room_bytes, "json")?) };
        let (id, attrs) = look_up(required(pool, "pool")?, name)?;
        let attrs = parse(name, &attrs)?;
        let value = attrs.get(key).map(|it| it.get());
        team::admit_attribute_read((id, name), &format!("{key:?}"), value, None)?;
        let missing = || Error::not_found(format!("{name:?} has no attribute {key:?}"));
        let value = plain(value.ok_or_else(missing)?);
        if let Some(out) = out.get_mut(..=value.len()) {
            out.copy_from_slice(&[value.as_bytes(), &[0]].concat());
        } else if room_bytes > 0 {
            let needed = value.len() + 1;
            return Err(Error::bad_value(format!(
                "attribute {key:?} needs {needed} bytes of room"
            )));
        }
        give(length, value.len());
        Ok(())
    })
}
