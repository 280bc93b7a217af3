//! The collections that the state is kept in.

pub(crate) mod leaves;
pub(crate) mod regions;
pub(crate) mod sets;
pub(crate) mod spans;
