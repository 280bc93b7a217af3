//! `saltpan._native`: thin bindings over [`saltpan_client`].
//!
//! The documented classes, and all that knows about dtypes and indexing, are in `python/saltpan/`.
//! `python/saltpan/_native.pyi` describes this module.

mod allocator;
mod call;
mod catalog;
mod connection;
mod export;
mod legacy;
mod pin;
mod room;
mod scope;
mod subscript;
mod team;
mod transaction;
mod view;

use pyo3::prelude::*;

#[global_allocator]
static ALLOCATOR: saltpan_client::preload::HeapOnly = saltpan_client::preload::HeapOnly;

/// Why a system call may have failed on a view, unless none does in this process.
#[pyfunction]
fn system_call_advice() -> Option<&'static str> {
    (!saltpan_client::system_calls_work()).then_some(saltpan_client::SYSTEM_CALL_ADVICE)
}

#[pyfunction]
fn may_be_repeated_by_dask() -> bool {
    saltpan_client::may_be_repeated_by_dask()
}

#[pyfunction]
fn set_resident_limit(bytes: u64) {
    saltpan_client::set_resident_limit(bytes);
}

#[pyfunction]
fn default_mode() -> u16 {
    saltpan_client::default_mode()
}

#[pyfunction]
fn check_not_staged(name: &str) -> PyResult<()> {
    saltpan_proto::check_not_staged(name)
        .map_err(|error| pyo3::exceptions::PyValueError::new_err(error.to_string()))
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    saltpan_team::guard_process();
    saltpan_client::set_interrupt_check(call::interrupted);
    transaction::RangeArg::prepare(module.py())?;
    module.add("VERSION", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<catalog::ArrayInfo>()?;
    module.add_class::<catalog::GroupInfo>()?;
    module.add_class::<catalog::Listing>()?;
    module.add_class::<connection::Connection>()?;
    module.add_class::<export::ClassicFile>()?;
    module.add_class::<pin::Pin>()?;
    module.add_class::<room::Room>()?;
    module.add_class::<scope::Scope>()?;
    module.add_class::<team::Team>()?;
    module.add_class::<transaction::Transaction>()?;
    module.add_class::<view::PinnedSpan>()?;
    module.add_class::<view::View>()?;
    module.add_function(wrap_pyfunction!(call::limit_restart_wait, module)?)?;
    module.add_function(wrap_pyfunction!(call::check_service, module)?)?;
    module.add_function(wrap_pyfunction!(call::watch_trouble, module)?)?;
    module.add_function(wrap_pyfunction!(call::silent_peers, module)?)?;
    module.add_function(wrap_pyfunction!(check_not_staged, module)?)?;
    module.add_function(wrap_pyfunction!(default_mode, module)?)?;
    module.add_function(wrap_pyfunction!(catalog::may_bring_in, module)?)?;
    module.add_function(wrap_pyfunction!(set_resident_limit, module)?)?;
    module.add_function(wrap_pyfunction!(may_be_repeated_by_dask, module)?)?;
    module.add_function(wrap_pyfunction!(view::set_array_method, module)?)?;
    module.add_function(wrap_pyfunction!(export::deflate, module)?)?;
    module.add_function(wrap_pyfunction!(legacy::convert_arrays, module)?)?;
    module.add_function(wrap_pyfunction!(room::compressed_bytes, module)?)?;
    module.add_function(wrap_pyfunction!(room::room, module)?)?;
    module.add_function(wrap_pyfunction!(team::set_repeatable, module)?)?;
    module.add_function(wrap_pyfunction!(team::admit_length_read, module)?)?;
    module.add_function(wrap_pyfunction!(team::is_between_saves, module)?)?;
    module.add_function(wrap_pyfunction!(team::refuse_unsaved_length, module)?)?;
    module.add_function(wrap_pyfunction!(team::admit_key_read, module)?)?;
    module.add_function(wrap_pyfunction!(team::note_key_change, module)?)?;
    module.add_function(wrap_pyfunction!(team::check_save_every, module)?)?;
    module.add_function(wrap_pyfunction!(team::set_pinned, module)?)?;
    module.add_function(wrap_pyfunction!(team::file_events, module)?)?;
    module.add_function(wrap_pyfunction!(team::follow_files, module)?)?;
    module.add_function(wrap_pyfunction!(team::admit_read, module)?)?;
    module.add_function(wrap_pyfunction!(team::note_pin, module)?)?;
    module.add_function(wrap_pyfunction!(team::note_input, module)?)?;
    module.add_function(wrap_pyfunction!(team::note_own_input, module)?)?;
    module.add_function(wrap_pyfunction!(team::mute_looks, module)?)?;
    module.add_function(wrap_pyfunction!(team::watches_inputs, module)?)?;
    module.add_function(wrap_pyfunction!(team::may_restart, module)?)?;
    module.add_function(wrap_pyfunction!(team::admit_attribute_read, module)?)?;
    module.add_function(wrap_pyfunction!(team::note_attribute_change, module)?)?;
    module.add_function(wrap_pyfunction!(team::hash_bytes, module)?)?;
    module.add_function(wrap_pyfunction!(system_call_advice, module)?)?;
    module.add_function(wrap_pyfunction!(subscript::view_at, module)?)?;
    module.add_function(wrap_pyfunction!(subscript::watch_subscripts, module)?)
}
