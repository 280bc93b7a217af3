//! JSON objects whose members are moved as text, so that no number is rounded and no depth matters.

use std::collections::BTreeSet;
use std::fmt;

use itertools::Itertools;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// Each key and value as it was written, in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Object<'a>(Vec<(&'a str, &'a str)>);

impl<'a> Object<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        serde_json::from_str(text).ok()
    }

    /// Removes a member. Of several with one key, the last counts, as in Python.
    pub fn take(&mut self, key: &str) -> Option<&'a str> {
        let has_key =
            |(written, _): &mut (&str, &str)| parse::<String>(written).as_deref() == Some(key);
        self.0.extract_if(.., has_key).last().map(|(_, value)| value)
    }

    /// Adds a member. Both parts are JSON.
    pub fn push(&mut self, key: &'a str, value: &'a str) {
        self.0.push((key, value));
    }

    pub fn members(&self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has the same members, in any order.
    pub fn is_like(&self, other: &Self) -> bool {
        self.0 == other.0 || BTreeSet::from_iter(&self.0) == BTreeSet::from_iter(&other.0)
    }
}

/// With the spaces that Python writes.
impl fmt::Display for Object<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let members =
            self.members().format_with(", ", |(key, value), f| f(&format_args!("{key}: {value}")));
        write!(f, "{{{members}}}")
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some((key, value)) = members.next_entry::<&RawValue, &RawValue>()? {
            self.push(key.get(), value.get());
        }
        Ok(self)
    }
}

pub(crate) fn parse<'a, T: Deserialize<'a>>(text: &'a str) -> Option<T> {
    serde_json::from_str(text).ok()
}

/// A JSON string.
pub(crate) fn quote(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}
