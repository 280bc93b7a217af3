//! MPI on views and spills.
//!
//! MPI may hand a buffer to another process or to a network card, which need its pages to stay where
//! they are. So it is given a `mirror` of each buffer in a view, which is `pending` until the
//! operation is over. Only `windows` and `lending` give it the view itself, pinned.
//!
//! This is built without any MPI's header, and serves them all: see `abi`.

mod abi;
mod arguments;
mod binding;
mod calls;
mod constructors;
mod elements;
mod entries;
mod intercept;
mod lending;
mod library;
mod mirror;
mod packer;
mod packing;
mod pending;
mod places;
mod prologue;
mod proxies;
mod shadow;
mod signature;
mod status;
pub mod temporaries;
mod typemap;
mod windows;

pub use self::binding::rebind;
pub use self::pending::end_receives;
pub use self::windows::has_remote_access;
