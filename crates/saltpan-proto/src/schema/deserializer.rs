//! Reads what the serializer writes, guided by the type. `rmp_serde` reads it too, but compiles every
//! kind of value into every type's decoder, which costs a node a twentieth of its time.

use rmp::Marker;
use rmp::decode;
use serde::Deserialize;
use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, Deserializer, Error as _, IgnoredAny, Visitor};

use super::UNTAGGED;

type Result<T> = std::result::Result<T, Error>;

/// Some types contain themselves, and the stack has an end.
const MAX_DEPTH: u32 = 128;

pub(super) struct Reader<'de> {
    pub rest: &'de [u8],
    depth: u32,
}

/// What is left of an array or a map.
struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: u32,
}

struct Variant<'a, 'de> {
    reader: &'a mut Reader<'de>,
    has_contents: bool,
}

impl<'de> Reader<'de> {
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { rest: bytes, depth: 0 }
    }

    /// Passes over this marker, if it comes next.
    fn skip(&mut self, marker: Marker) -> bool {
        let is_next = self.rest.first() == Some(&marker.to_u8());
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    fn unsigned(&mut self) -> Result<u64> {
        match self.rest {
            [small @ ..0x80, rest @ ..] => {
                self.rest = rest;
                Ok((*small).into())
            }
            _ => self.long_unsigned(),
        }
    }

    #[inline(never)]
    fn long_unsigned(&mut self) -> Result<u64> {
        decode::read_int(&mut self.rest).map_err(Error::custom)
    }

    fn signed(&mut self) -> Result<i64> {
        decode::read_int(&mut self.rest).map_err(Error::custom)
    }

    fn boolean(&mut self) -> Result<bool> {
        decode::read_bool(&mut self.rest).map_err(Error::custom)
    }

    fn single(&mut self) -> Result<f32> {
        decode::read_f32(&mut self.rest).map_err(Error::custom)
    }

    fn double(&mut self) -> Result<f64> {
        decode::read_f64(&mut self.rest).map_err(Error::custom)
    }

    fn take(&mut self, len: u32) -> Result<&'de [u8]> {
        self.rest.split_off(..len as usize).ok_or_else(|| Error::custom("it is cut short"))
    }

    fn bytes(&mut self) -> Result<&'de [u8]> {
        let len = decode::read_bin_len(&mut self.rest).map_err(Error::custom)?;
        self.take(len)
    }

    fn text(&mut self) -> Result<&'de str> {
        let len = decode::read_str_len(&mut self.rest).map_err(Error::custom)?;
        str::from_utf8(self.take(len)?).map_err(Error::custom)
    }

    fn wide_unsigned(&mut self) -> Result<u128> {
        self.bytes()?.try_into().map(u128::from_be_bytes).map_err(Error::custom)
    }

    fn wide_signed(&mut self) -> Result<i128> {
        self.wide_unsigned().map(u128::cast_signed)
    }

    fn enter(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH { Err(Error::custom("it is nested too deeply")) } else { Ok(()) }
    }

    fn leave(&mut self, items_left: u32) -> Result<()> {
        self.depth -= 1;
        if items_left > 0 { Err(Error::custom("it has too many items")) } else { Ok(()) }
    }

    fn enter_array(&mut self) -> Result<u32> {
        self.enter()?;
        decode::read_array_len(&mut self.rest).map_err(Error::custom)
    }

    fn enter_map(&mut self) -> Result<u32> {
        self.enter()?;
        decode::read_map_len(&mut self.rest).map_err(Error::custom)
    }

    fn skip_value(&mut self) -> Result<()> {
        let mut any = rmp_serde::Deserializer::new(&mut self.rest);
        any.set_max_depth(MAX_DEPTH as usize);
        IgnoredAny::deserialize(&mut any).map(drop).map_err(Error::custom)
    }
}

macro_rules! scalars {
    ($($read:ident => $visit:ident: $($method:ident)*,)*) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.$read()?)
        }
    )*)*};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    scalars! {
        boolean => visit_bool: deserialize_bool,
        unsigned => visit_u64: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64,
        unsigned => visit_u64: deserialize_identifier,
        signed => visit_i64: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64,
        wide_unsigned => visit_u128: deserialize_u128,
        wide_signed => visit_i128: deserialize_i128,
        single => visit_f32: deserialize_f32,
        double => visit_f64: deserialize_f64,
        text => visit_borrowed_str: deserialize_char deserialize_str deserialize_string,
        bytes => visit_borrowed_bytes: deserialize_bytes deserialize_byte_buf,
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::custom("a type must say what it expects"))
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.skip_value()?;
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.skip(Marker::Null) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        decode::read_nil(&mut self.rest).map_err(Error::custom)?;
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = Items { left: self.enter_array()?, reader: self };
        let value = visitor.visit_seq(&mut items)?;
        items.reader.leave(items.left).map(|()| value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut items = Items { left: self.enter_map()?, reader: self };
        let value = visitor.visit_map(&mut items)?;
        items.reader.leave(items.left).map(|()| value)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        match UNTAGGED.contains(&name) {
            true => self.deserialize_seq(visitor),
            false => self.deserialize_map(visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.enter()?;
        let has_contents = self.skip(Marker::FixMap(1));
        let value = visitor.visit_enum(Variant { reader: self, has_contents })?;
        self.leave(0).map(|()| value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> Items<'_, 'de> {
    fn next<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    /// Each takes a byte at least, whatever the count claims.
    fn most(&self) -> Option<usize> {
        Some(self.reader.rest.len().min(self.left as usize))
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next(seed)
    }

    fn size_hint(&self) -> Option<usize> {
        self.most()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.reader)
    }

    fn size_hint(&self) -> Option<usize> {
        self.most()
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        Ok((seed.deserialize(&mut *self.reader)?, self))
    }
}

impl<'a, 'de> Variant<'a, 'de> {
    fn expect(self, has_contents: bool) -> Result<&'a mut Reader<'de>> {
        match self.has_contents == has_contents {
            true => Ok(self.reader),
            false => Err(Error::custom("a variant is of another kind")),
        }
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        self.expect(false).map(drop)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.expect(true)?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.expect(true)?.deserialize_seq(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        self.expect(true)?.deserialize_map(visitor)
    }
}
