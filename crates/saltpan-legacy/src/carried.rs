//! What one old array's attributes held under their two reserved keys.

use saltpan_proto::{check_dims, check_name};

use crate::json::{self, Object};
use crate::{NewArray, OldArray, parent_of};

const DIMS_KEY: &str = "_ARRAY_DIMENSIONS";
const LAYOUT_KEY: &str = "_SALTPAN";
const MARKER_SUFFIX: &str = "/.group";

/// An old array, with its attributes taken apart.
pub(crate) struct Carrier<'a> {
    pub old: &'a OldArray,
    attrs: String,
    dims: Option<Vec<String>>,
    pub layout: Layout<'a>,
    /// The reserved keys whose values no reader could use, each with its value.
    pub unusable: Vec<(&'static str, &'a str)>,
}

/// An array's place in the dataset that it was written to. It may have been moved since.
#[derive(Default)]
pub(crate) struct Layout<'a> {
    /// Among all the variables of the dataset.
    position: Option<u64>,
    /// The dataset's name.
    pub home: Option<String>,
    /// The path of its group in the dataset.
    pub group: Option<String>,
    /// Its own group and some others, by their paths.
    pub copies: Vec<(String, GroupCopy<'a>)>,
    /// The users whom its owner has accepted as colleagues.
    pub joins: Vec<u32>,
    storage: Object<'a>,
}

/// One array's copy of a group.
pub(crate) struct GroupCopy<'a> {
    pub attrs: Object<'a>,
    /// The rest: `dims`, `unlimited` and `storage`.
    pub layout: Object<'a>,
}

impl<'a> Carrier<'a> {
    pub fn new(old: &'a OldArray) -> Self {
        let mut attrs = Object::parse(&old.attrs).unwrap_or_default();
        let (dims_text, layout_text) = (attrs.take(DIMS_KEY), attrs.take(LAYOUT_KEY));
        let dims = dims_text.and_then(json::parse::<Vec<String>>);
        let dims = dims.filter(|dims| check_dims(dims, old.shape.len()).is_ok());
        let layout = layout_text.and_then(Layout::parse);
        let unusable = [
            dims_text.filter(|_| dims.is_none()).map(|text| (DIMS_KEY, text)),
            layout_text.filter(|_| layout.is_none()).map(|text| (LAYOUT_KEY, text)),
        ];
        let is_changed = dims_text.or(layout_text).is_some();
        Self {
            old,
            attrs: if is_changed { attrs.to_string() } else { old.attrs.clone() },
            dims,
            layout: layout.unwrap_or_default(),
            unusable: unusable.into_iter().flatten().collect(),
        }
    }

    /// The group that it is in now.
    pub fn folder(&self) -> &'a str {
        parent_of(&self.old.name)
    }

    /// The dataset that it is in now, if it lies in the group that its layout names.
    pub fn root(&self) -> Option<&'a str> {
        let root = match self.layout.group.as_deref()? {
            "" => self.folder(),
            group => self.folder().strip_suffix(group)?.strip_suffix('/')?,
        };
        (!root.is_empty()).then_some(root)
    }

    /// The name of the group that a reader took its copy at `path` for, if any.
    pub fn group_for(&self, path: &str) -> Option<String> {
        let name = match path {
            _ if self.layout.group.as_deref() == Some(path) => self.folder().to_owned(),
            "" => self.root()?.to_owned(),
            _ => format!("{}/{path}", self.root()?),
        };
        check_name(&name).is_ok().then_some(name)
    }

    /// Readers took variables in this order.
    pub fn order(&self) -> (u64, &'a str) {
        (self.layout.position.unwrap_or(u64::MAX), &self.old.name)
    }

    pub fn is_marker(&self) -> bool {
        self.old.name.ends_with(MARKER_SUFFIX) && self.dims.is_none() && self.old.shape == [0]
    }

    /// `unused` are those of its copies that hold something which their groups do not.
    pub fn to_new(&self, position: u64, unused: &[&(String, GroupCopy)]) -> NewArray {
        let copies = unused.iter().map(|(path, copy)| (format!("/{path}"), copy.attrs.to_string()));
        let unusable = self.unusable.iter().map(|&(key, text)| (key.into(), text.into()));
        // As strings, since they may be nested too deeply for a reader of the rest.
        let texts =
            copies.chain(unusable).map(|(key, text)| (json::quote(&key), json::quote(&text)));
        let (texts, mut aside) = (Vec::from_iter(texts), Object::default());
        texts.iter().for_each(|(key, text)| aside.push(key, text));
        let (aside_text, mut storage) = (aside.to_string(), self.layout.storage.clone());
        if !aside.is_empty() {
            storage.push(r#""set_aside""#, &aside_text);
        }
        let storage = if storage.is_empty() { String::new() } else { storage.to_string() };
        NewArray { attrs: self.attrs.clone(), dims: self.dims.clone(), storage, position }
    }
}

impl<'a> Layout<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let mut fields = Object::parse(text)?;
        let copy = |(path, text)| {
            let mut layout = Object::parse(text)?;
            let attrs = take_object(&mut layout, "attrs")?;
            Some((json::parse(path)?, GroupCopy { attrs, layout }))
        };
        Some(Self {
            copies: take_object(&mut fields, "groups")?
                .members()
                .map(copy)
                .collect::<Option<_>>()?,
            storage: take_object(&mut fields, "storage")?,
            position: fields.take("position").and_then(json::parse),
            home: fields.take("home").and_then(json::parse),
            group: fields.take("group").and_then(json::parse),
            joins: fields.take("joins").and_then(json::parse).unwrap_or_default(),
        })
    }
}

/// An empty one if the member is absent. None if it is something else.
fn take_object<'a>(from: &mut Object<'a>, key: &str) -> Option<Object<'a>> {
    Object::parse(from.take(key).unwrap_or("{}"))
}
