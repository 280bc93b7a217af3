//! Writes MessagePack with tags. `rmp_serde` can only name fields, which takes nearly three times the
//! bytes, or leave their tags out.

use bytes::Bytes;
use rmp::encode::{self, ByteBuf};
use rmp_serde::encode::Error;
use serde::Serialize;
use serde::ser::{self, Serializer};

use super::UNTAGGED;

type Result<T = ()> = std::result::Result<T, Error>;

/// Most values are smaller, and then take one allocation.
const FIRST_BYTES: usize = 512;

pub(super) struct Tagging(ByteBuf);

/// A struct that is being written.
pub(super) struct Fields<'a> {
    out: &'a mut Tagging,
    /// None if it is written as a tuple.
    next_tag: Option<u32>,
}

impl Default for Tagging {
    fn default() -> Self {
        Self(ByteBuf::with_capacity(FIRST_BYTES))
    }
}

impl Tagging {
    /// Entries stay in memory, so it keeps no spare room.
    pub fn into_bytes(self) -> Bytes {
        match self.0.as_slice() {
            small if small.len() <= FIRST_BYTES => Bytes::copy_from_slice(small),
            _ => self.0.into_vec().into_boxed_slice().into(),
        }
    }

    #[inline]
    fn array(&mut self, len: usize) -> Result<&mut Self> {
        written(encode::write_array_len(&mut self.0, length(len)?)).map(|()| self)
    }

    #[inline]
    fn map(&mut self, len: usize) -> Result<&mut Self> {
        written(encode::write_map_len(&mut self.0, length(len)?)).map(|()| self)
    }

    #[inline]
    fn variant(&mut self, tag: u32) -> Result<&mut Self> {
        self.map(1)?.serialize_u32(tag).map(|()| self)
    }
}

#[inline]
fn length(len: usize) -> Result<u32> {
    u32::try_from(len).map_err(|_| Error::UnknownLength)
}

/// Writing to memory does not fail.
#[inline]
fn written<T, E>(result: std::result::Result<T, E>) -> Result {
    result.map(drop).map_err(|_| Error::InvalidDataModel("a write to memory failed"))
}

macro_rules! scalars {
    ($($method:ident($type:ty) => $write:ident,)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result {
            written(encode::$write(&mut self.0, value.into()))
        }
    )*};
}

impl<'a> Serializer for &'a mut Tagging {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Fields<'a>;
    type SerializeStructVariant = Fields<'a>;

    scalars! {
        serialize_bool(bool) => write_bool,
        serialize_i8(i8) => write_sint,
        serialize_i16(i16) => write_sint,
        serialize_i32(i32) => write_sint,
        serialize_i64(i64) => write_sint,
        serialize_u8(u8) => write_uint,
        serialize_u16(u16) => write_uint,
        serialize_u32(u32) => write_uint,
        serialize_u64(u64) => write_uint,
        serialize_f32(f32) => write_f32,
        serialize_f64(f64) => write_f64,
        serialize_str(&str) => write_str,
        serialize_bytes(&[u8]) => write_bin,
    }

    fn serialize_i128(self, value: i128) -> Result {
        self.serialize_bytes(&value.to_be_bytes())
    }

    fn serialize_u128(self, value: u128) -> Result {
        self.serialize_bytes(&value.to_be_bytes())
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    #[inline]
    fn serialize_unit(self) -> Result {
        written(encode::write_nil(&mut self.0))
    }

    #[inline]
    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_unit_struct(self, _: &str) -> Result {
        self.serialize_unit()
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, tag: u32, _: &str) -> Result {
        self.serialize_u32(tag)
    }

    fn serialize_newtype_variant<T>(self, _: &str, tag: u32, _: &str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.variant(tag)?)
    }

    #[inline]
    fn serialize_seq(self, len: Option<usize>) -> Result<Self> {
        self.array(len.ok_or(Error::UnknownLength)?)
    }

    #[inline]
    fn serialize_tuple(self, len: usize) -> Result<Self> {
        self.array(len)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, len: usize) -> Result<Self> {
        self.array(len)
    }

    #[inline]
    fn serialize_tuple_variant(self, _: &str, tag: u32, _: &str, len: usize) -> Result<Self> {
        self.variant(tag)?.array(len)
    }

    #[inline]
    fn serialize_map(self, len: Option<usize>) -> Result<Self> {
        self.map(len.ok_or(Error::UnknownLength)?)
    }

    #[inline]
    fn serialize_struct(self, name: &str, len: usize) -> Result<Fields<'a>> {
        Ok(match UNTAGGED.contains(&name) {
            true => Fields { out: self.array(len)?, next_tag: None },
            false => Fields { out: self.map(len)?, next_tag: Some(0) },
        })
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &str,
        tag: u32,
        _: &str,
        len: usize,
    ) -> Result<Fields<'a>> {
        Ok(Fields { out: self.variant(tag)?.map(len)?, next_tag: Some(0) })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Their lengths have been written, so each item only follows the last.
macro_rules! sequences {
    ($($kind:ident: $($method:ident)*,)*) => {$(
        impl ser::$kind for &mut Tagging {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                value.serialize(&mut **self)
            })*

            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

sequences! {
    SerializeSeq: serialize_element,
    SerializeTuple: serialize_element,
    SerializeTupleStruct: serialize_field,
    SerializeTupleVariant: serialize_field,
    SerializeMap: serialize_key serialize_value,
}

macro_rules! structs {
    ($($kind:ident)*) => {$(
        impl ser::$kind for Fields<'_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, _: &str, value: &T) -> Result {
                if let Some(tag) = &mut self.next_tag {
                    self.out.serialize_u32(*tag)?;
                    *tag += 1;
                }
                value.serialize(&mut *self.out)
            }

            fn skip_field(&mut self, _: &str) -> Result {
                self.next_tag = self.next_tag.map(|tag| tag + 1);
                Ok(())
            }

            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

structs!(SerializeStruct SerializeStructVariant);
