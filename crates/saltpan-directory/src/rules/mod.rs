//! What commands and queries both ask. Each rule sees only the parts of the state that it needs.

pub(crate) mod absent;
pub(crate) mod bloat;
pub(crate) mod losses;
pub(crate) mod names;
pub(crate) mod permissions;
pub(crate) mod protection;
pub(crate) mod room;
pub(crate) mod shares;
pub(crate) mod verdicts;
pub(crate) mod writes;
