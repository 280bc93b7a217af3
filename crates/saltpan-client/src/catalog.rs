//! Making, finding and moving arrays and groups.

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::{check_name, check_not_staged};

use crate::guard::guard;
use crate::wire::unpack;
use crate::{
    ArrayInfo, ArraySpec, CatalogChange, Edit, Error, ErrorKind, GroupInfo, Pool, Result, Revision,
    Version,
};

impl Pool {
    /// Makes an array of its fill value, and the groups above it that are missing. Without a Unix
    /// mode such as `0o640`, it gets the one that its group and the umask give it.
    ///
    /// It is `NotFound` if the array loses its name before this returns.
    /// In a job, an array that exists as asked is opened.
    pub fn create(&self, spec: ArraySpec, mode: impl Into<Option<u16>>) -> Result<ArrayInfo> {
        let edit = Edit::CreateArray { spec: spec.clone(), mode: mode.into() };
        let open = |reply| {
            let id = unpack!(reply, Reply::Created(id) => id)?;
            let found = self.open(&spec.name)?;
            if found.id != id {
                return Err(Error::not_found(format!(
                    "array {:?} was made, and at once replaced by another; open that one, or choose \
                     another name",
                    spec.name
                )));
            }
            Ok(found)
        };
        match self.make(edit, open) {
            Err(taken @ Error { kind: ErrorKind::AlreadyExists, .. }) if guard().is_job() => self
                .open(&spec.name)
                .ok()
                .filter(|it| guard().is_as_asked(&it.spec, &spec))
                .ok_or(taken),
            made => made,
        }
    }

    /// Makes a group with these attributes and this layout, as [`Edit::CreateGroup`] does.
    pub fn create_group(
        &self,
        name: &str,
        [attrs, layout]: [String; 2],
        mode: Option<u16>,
        exist_ok: bool,
    ) -> Result<GroupInfo> {
        let exist_ok = exist_ok || guard().is_job();
        let edit = Edit::CreateGroup { name: name.into(), attrs, layout, mode, exist_ok };
        self.make(edit, |_| self.open_group(name))
    }

    /// `Unavailable` would say that nothing had been made.
    fn make<T>(&self, edit: Edit, open: impl FnOnce(Reply) -> Result<T>) -> Result<T> {
        let change = CatalogChange::from(edit);
        change.check_size()?;
        let (id, reply) = self.change_with_reply(change)?;
        open(reply).map_err(|error| match error {
            Error { kind: ErrorKind::Unavailable, reason: None, .. } => Error::outcome_unknown(id),
            error => error,
        })
    }

    /// Looks an array up, at the newest version.
    pub fn open(&self, name: &str) -> Result<ArrayInfo> {
        unpack!(self.call(Call::Array { name: name.into() })?, Reply::Array(array) => array)
    }

    /// Looks a group up, at the newest version.
    pub fn open_group(&self, name: &str) -> Result<GroupInfo> {
        unpack!(self.call(Call::Group { name: name.into() })?, Reply::Group(group) => group)
    }

    /// Gives an array, or a group with all that is under it, a name that is free. With
    /// `unchanged_since`, it fails if any of that has been made, changed or written later.
    pub fn rename(&self, from: &str, to: &str, unchanged_since: Option<Version>) -> Result<()> {
        let (from, to) = (from.trim_end_matches('/'), to.trim_end_matches('/'));
        check_name(from).and(check_name(to)).and(check_not_staged(to))?;
        if from == to {
            return Err(Error::already_exists(format!("{to:?} is its name now; choose another")));
        }
        let unchanged = Vec::from_iter(unchanged_since.map(|since| (from.into(), since)));
        self.change(Revision { unchanged, ..Revision::of([Edit::rename(from, to)]) }.into())
    }
}
