//! The encoding between a program and its node, which are of one release, and of jobs' checkpoints.
//! Its fields are known by their positions. What nodes store and send each other has a [`schema`](crate::schema).

use std::cell::Cell;

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // Most values are small, and then take one allocation instead of a vector's repeated growth.
    match postcard::to_slice(value, &mut [0; 512]) {
        Ok(small) => Bytes::copy_from_slice(small),
        Err(_) => postcard::to_stdvec(value).expect("every saltpan type can be encoded").into(),
    }
}

/// Decodes exactly one value. Any input is safe: garbage gives an error.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(Error::bad_value("malformed message: trailing bytes")),
        Err(error) => Err(Error::bad_value(format!("malformed message: {error}"))),
    }
}

/// [`decode`], for input from a program. A byte of it can become dozens in memory, so this also
/// gives about how much memory the value takes. It stops with `None` once that is over `most_bytes`.
pub fn decode_weighed<T: DeserializeOwned>(
    bytes: &[u8],
    most_bytes: u64,
) -> Result<(Option<T>, u64)> {
    let weight = Cell::new(0);
    let scales = Scales { input: Slice::new(bytes), weight: &weight, most_bytes };
    let mut deserializer = postcard::Deserializer::from_flavor(scales);
    match T::deserialize(&mut deserializer).and_then(|it| Ok((it, deserializer.finalize()?))) {
        Ok((value, [])) => Ok((Some(value), weight.get())),
        Err(_) if weight.get() > most_bytes => Ok((None, weight.get())),
        Ok(_) => Err(Error::bad_value("malformed message: trailing bytes")),
        Err(error) => Err(Error::bad_value(format!("malformed message: {error}"))),
    }
}

/// Input that adds up what is taken from it.
struct Scales<'a> {
    input: Slice<'a>,
    weight: &'a Cell<u64>,
    most_bytes: u64,
}

impl Scales<'_> {
    /// About the most that a number, a length or a variant takes once it is decoded.
    const VALUE_BYTES: u64 = 32;

    fn add(&self, bytes: u64) -> postcard::Result<()> {
        self.weight.set(self.weight.get() + bytes);
        let is_light = self.weight.get() <= self.most_bytes;
        is_light.then_some(()).ok_or(postcard::Error::SerdeDeCustom)
    }
}

impl<'a> Flavor<'a> for Scales<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.input.pop()?;
        // The last byte of each value has its top bit clear.
        self.add(if byte < 0x80 { Self::VALUE_BYTES } else { 1 }).map(|()| byte)
    }

    fn size_hint(&self) -> Option<usize> {
        self.input.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        let text = self.input.try_take_n(count)?;
        self.add(count as u64).map(|()| text)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.input.finalize()
    }
}
