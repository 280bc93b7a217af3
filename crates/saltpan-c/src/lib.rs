//! libsaltpan: the C bindings of `saltpan-client`.
//!
//! `include/saltpan.h` is the documentation of every function here, and its safety contract: a
//! handle is null or live, a string is null or ends in a zero, and a buffer is as long as stated.
//! Null pointers are rejected with an error.
#![allow(clippy::missing_safety_doc, reason = "one contract, stated above, covers them all")]

mod advice;
mod argument;
mod array;
mod attrs;
mod descriptor;
mod masks;
mod names;
mod pool;
mod range;
mod status;
mod team;
mod transaction;

#[global_allocator]
static ALLOCATOR: saltpan_client::NeverWaiting = saltpan_client::NeverWaiting;
