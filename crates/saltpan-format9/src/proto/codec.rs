//! The one encoding of messages and records. Transports and files add their own version and framing.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::proto::{Error, Result};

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
        Ok(_) => Err(Error::BadValue("malformed message: trailing bytes".into())),
        Err(error) => Err(Error::BadValue(format!("malformed message: {error}"))),
    }
}
