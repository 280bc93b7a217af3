//! What users say about an array or a group, and may change.

use std::sync::Arc;

use crate::proto::{ArraySpec, dims_bytes};
use serde::{Deserialize, Serialize};

/// It is kept apart from the [`ArraySpec`], since most callers do without it. Clones share the texts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub attrs: Arc<str>,
    pub dims: Option<Arc<[String]>>,
    /// An array's storage, or a group's layout.
    pub storage: Arc<str>,
}

impl Metadata {
    pub fn take_from(spec: &mut ArraySpec) -> Self {
        Self {
            attrs: std::mem::take(&mut spec.attrs).into(),
            dims: spec.dims.take().map(Into::into),
            storage: std::mem::take(&mut spec.storage).into(),
        }
    }

    pub fn text_bytes(&self) -> usize {
        self.attrs.len() + self.storage.len() + self.dims.as_deref().map_or(0, dims_bytes)
    }

    /// The attributes and the storage, or else two empty texts.
    pub fn texts_if(&self, is_wanted: bool) -> [String; 2] {
        [&self.attrs, &self.storage].map(|text| if is_wanted { text } else { "" }.into())
    }
}
