//! The encoding of the log, the Raft snapshot and the nodes' messages: MessagePack with numbered fields.
//!
//! A struct is a map from tags to values, and an enum's variant is its tag, or a map from that to its
//! contents. A tag is the ordinal of a field in its struct, or of a variant in its enum. A reader skips
//! a field that it does not know, and fails on such a variant.
//!
//! | To | Do |
//! |---|---|
//! | Add a field | Put it last, with `#[serde(default)]`. |
//! | Add a variant | Put it last. |
//! | Rename either | Only that. |
//! | Retire a field | Change its type to [`Retired`], with `#[serde(default)]`. |
//! | Retire a variant | Leave it in its place. |
//!
//! `schema.lock` has every tag, and a test compares it with the types. What the last release does not
//! have may be stored or sent only behind a [`Gate`](crate::release::Gate).

mod deserializer;
mod serializer;

use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};

use self::deserializer::Reader;
use self::serializer::Tagging;
use crate::{Error, Result};

/// Serde's own readers of these take no numbered fields, so they are written as tuples.
const UNTAGGED: [&str; 4] = ["Range", "RangeInclusive", "Duration", "SystemTime"];

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut out = Tagging::default();
    value.serialize(&mut out).expect("every saltpan type can be encoded");
    out.into_bytes()
}

/// Decodes exactly one value. Any input is safe: garbage gives an error.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let mut input = Reader::new(bytes);
    let value = T::deserialize(&mut input)
        .map_err(|error| Error::bad_value(format!("malformed message: {error}")))?;
    match input.rest {
        [] => Ok(value),
        _ => Err(Error::bad_value("malformed message: trailing bytes")),
    }
}

/// Keeps the tag of a field that is no longer used. It reads any value, and writes none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Retired;

impl<'de> Deserialize<'de> for Retired {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(deserializer).map(|_| Self)
    }
}
