//! What is *in doubt* after an operator has forced the directory to go on.
//!
//! Commits may be missing, and every user must accept that: see `forced`.
//!
//! The end of a survivor's log may have been committed and confirmed, or replaced and refused. Only
//! the users know. So `replay` applies it, and notes what each transaction changed. Until `settling`
//! keeps or undoes a change, the checks in `records` turn down every call that would show it or build on it.

mod forced;
mod opening;
pub(crate) mod records;
mod replay;
mod settling;

pub use self::replay::Replay;
