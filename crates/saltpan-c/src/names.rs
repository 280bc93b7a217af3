//! Making groups, and deleting, moving and sharing arrays and groups by name.

use std::ffi::{c_char, c_int, c_uint};

use saltpan_client::Pool;
use saltpan_proto::{Edit, Error};

use crate::argument::{items, required, text, unsigned};
use crate::array::EXIST_OK;
use crate::status::status;

/// Runs a call that makes one edit to what has a name.
unsafe fn edit(
    pool: Option<&Pool>,
    name: *const c_char,
    edit: impl FnOnce(String) -> saltpan_proto::Result<Edit>,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let name = unsafe { text(name, "name") }?.into();
        required(pool, "pool")?.change(edit(name)?.into())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_create_group(
    pool: Option<&Pool>,
    name: *const c_char,
    flags: c_uint,
) -> c_int {
    let create = |name| {
        if flags & !EXIST_OK != 0 {
            return Err(Error::bad_value(format!("unknown flags {flags:#x}")));
        }
        let (attrs, layout, exist_ok) = ("{}".into(), "{}".into(), flags & EXIST_OK != 0);
        Ok(Edit::CreateGroup { name, attrs, layout, mode: None, exist_ok })
    };
    // SAFETY: the header's contract.
    unsafe { edit(pool, name, create) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_delete(pool: Option<&Pool>, name: *const c_char) -> c_int {
    // SAFETY: the header's contract.
    unsafe { edit(pool, name, |name| Ok(Edit::Delete { name, recursive: false })) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_delete_tree(pool: Option<&Pool>, name: *const c_char) -> c_int {
    // SAFETY: the header's contract.
    unsafe { edit(pool, name, |name| Ok(Edit::Delete { name, recursive: true })) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_move(
    pool: Option<&Pool>,
    from: *const c_char,
    to: *const c_char,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (from, to) = unsafe { (text(from, "from")?, text(to, "to")?) };
        required(pool, "pool")?.rename(from, to, None)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_chmod(
    pool: Option<&Pool>,
    name: *const c_char,
    mode: c_uint,
) -> c_int {
    let chmod = |name| {
        Ok(Edit::SetAccess {
            name,
            owner: None,
            group: None,
            mode: Some(unsigned(mode, "a mode")?),
        })
    };
    // SAFETY: the header's contract.
    unsafe { edit(pool, name, chmod) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_chown(
    pool: Option<&Pool>,
    name: *const c_char,
    owner: i64,
    group: i64,
) -> c_int {
    let id = |id, what| (id != -1).then(|| unsigned(id, what)).transpose();
    let chown = |name| {
        let (owner, group) = (id(owner, "an owner")?, id(group, "a Unix group")?);
        Ok(Edit::SetAccess { name, owner, group, mode: None })
    };
    // SAFETY: the header's contract.
    unsafe { edit(pool, name, chown) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_set_dims(
    pool: Option<&Pool>,
    name: *const c_char,
    axes: c_int,
    dims: *const *const c_char,
) -> c_int {
    let set_dims = |name| {
        // SAFETY: the header's contract.
        let dims = unsafe { items(dims, unsigned(axes, "the number of axes")?, "dims") }?;
        // SAFETY: the header's contract.
        let dims =
            dims.iter().map(|&dim| unsafe { text(dim, "the name of an axis") }.map(Into::into));
        Ok(Edit::SetDims { name, dims: Some(dims.collect::<Result<_, _>>()?) })
    };
    // SAFETY: the header's contract.
    unsafe { edit(pool, name, set_dims) }
}
