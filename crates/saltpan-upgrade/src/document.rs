//! MessagePack records whose fields are read and replaced by name. The others stay as they are encoded.

use std::borrow::Cow;

use anyhow::{Context, Result};
use rmp::Marker;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

type Encoded<'a> = Cow<'a, [u8]>;

/// A map's keys and values.
#[derive(Default)]
pub(crate) struct Record<'a>(Vec<(Encoded<'a>, Encoded<'a>)>);

impl<'a> Record<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self> {
        let count = rmp::decode::read_map_len(&mut bytes)?;
        let field = |_| Ok((take_value(&mut bytes)?.into(), take_value(&mut bytes)?.into()));
        (0..count).map(field).collect::<Result<_>>().map(Self)
    }

    pub fn raw(&self, name: &str) -> Result<&[u8]> {
        let key = encode(name)?;
        let found = self.0.iter().find(|(it, _)| **it == *key);
        found.map(|(_, value)| &**value).with_context(|| format!("it has no `{name}`"))
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        rmp_serde::from_slice(self.raw(name)?).with_context(|| format!("in `{name}`"))
    }

    pub fn record(&self, name: &str) -> Result<Record<'_>> {
        Record::parse(self.raw(name)?).with_context(|| format!("in `{name}`"))
    }

    pub fn set(&mut self, name: &str, value: &(impl Serialize + ?Sized)) -> Result<()> {
        self.set_raw(name, encode(value)?)
    }

    /// Adds the fields of `other` that it lacks.
    pub fn fill_from(&mut self, other: &Record) {
        for (key, value) in &other.0 {
            if self.0.iter().all(|(own, _)| own != key) {
                self.0.push((key.to_vec().into(), value.to_vec().into()));
            }
        }
    }

    /// Changes a field that is a record.
    pub fn edit(&mut self, name: &str, edit: impl FnOnce(&mut Record) -> Result<()>) -> Result<()> {
        let edited = edited(self.raw(name)?, edit).with_context(|| format!("in `{name}`"))?;
        self.set_raw(name, edited)
    }

    /// Changes each record in a field that is a map or a list of them.
    pub fn edit_each(
        &mut self,
        name: &str,
        mut edit: impl FnMut(&mut Record) -> Result<()>,
    ) -> Result<()> {
        let all = self.raw(name)?;
        let mut rest = all;
        let marker = all.first().copied().map(Marker::from_u8);
        let is_map = matches!(marker, Some(Marker::FixMap(_) | Marker::Map16 | Marker::Map32));
        let count = match is_map {
            true => rmp::decode::read_map_len(&mut rest)?,
            false => rmp::decode::read_array_len(&mut rest)?,
        };
        let mut bytes = all[..all.len() - rest.len()].to_vec();
        for _ in 0..count {
            if is_map {
                bytes.extend(take_value(&mut rest)?);
            }
            let item = edited(take_value(&mut rest)?, &mut edit);
            bytes.extend(item.with_context(|| format!("in `{name}`"))?);
        }
        self.set_raw(name, bytes)
    }

    pub fn set_raw(&mut self, name: &str, value: Vec<u8>) -> Result<()> {
        let key = encode(name)?;
        self.0.retain(|(it, _)| **it != *key);
        self.0.push((key.into(), value.into()));
        Ok(())
    }

    pub fn to_bytes(&self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        rmp::encode::write_map_len(&mut bytes, self.0.len() as u32)?;
        for (key, value) in &self.0 {
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
        }
        Ok(bytes)
    }
}

pub(crate) fn encode(value: &(impl Serialize + ?Sized)) -> Result<Vec<u8>> {
    Ok(rmp_serde::to_vec_named(value)?)
}

/// Splits the first value off.
pub(crate) fn take_value<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let all = *bytes;
    IgnoredAny::deserialize(&mut rmp_serde::Deserializer::new(&mut *bytes))?;
    Ok(&all[..all.len() - bytes.len()])
}

fn edited(bytes: &[u8], edit: impl FnOnce(&mut Record) -> Result<()>) -> Result<Vec<u8>> {
    let mut record = Record::parse(bytes)?;
    edit(&mut record)?;
    record.to_bytes()
}
