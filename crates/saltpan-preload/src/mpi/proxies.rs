//! Requests that stand for others, so that no call which passes no wrapper can complete those.
//!
//! Where MPI's code stays as it is, a buffer that is too large for `lending` gets a mirror all the
//! same. The program is then given a generalized request, and the wrappers put the real one in its
//! place. If MPI is ever given the proxy itself, it calls back, and the program is stopped.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use super::abi::abi;
use super::arguments::Arguments;
use super::library::mpi;
use super::signature::Requests;
use crate::support::{die, lock};

/// The request that each stands for.
static REAL: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());
static WAS_ANY_MADE: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_FREEING: Cell<bool> = const { Cell::new(false) };
}

extern "C" fn called_back() -> c_int {
    if !IS_FREEING.get() {
        die(
            "MPI's code cannot be changed here, and a request whose buffer was too large to pin was \
             given to a call that was looked up before the program connected; connect first, or \
             start the program with `saltpan exec`, and leave single copy off",
        );
    }
    0
}

pub fn make(request: usize) -> usize {
    let (callback, mut proxy) = (called_back as *const (), 0usize);
    if !(mpi!(Grequest_start(callback, callback, callback, 0, &raw mut proxy))
        && mpi!(Grequest_complete(proxy)))
    {
        die("MPI could not make a request for a buffer in a view; free some requests");
    }
    WAS_ANY_MADE.store(true, SeqCst);
    lock(&REAL).insert(proxy, request);
    proxy
}

fn free(mut proxy: usize) {
    lock(&REAL).remove(&proxy);
    IS_FREEING.set(true);
    mpi!(Request_free(&raw mut proxy));
    IS_FREEING.set(false);
}

pub fn were_ever_made() -> bool {
    WAS_ANY_MADE.load(SeqCst)
}

/// Makes a call with the real requests in place of the proxies that are given `at` this place.
pub fn replacing(
    arguments: Arguments,
    (given, at): (Requests, usize),
    call: impl FnOnce(Arguments) -> c_int,
) -> c_int {
    let is_long = !abi().has_int_handles;
    let held = match given {
        Requests::ByValue => vec![arguments.handle(at)],
        _ => arguments.requests(given),
    };
    let real: Vec<_> = held.iter().map(|it| *lock(&REAL).get(it).unwrap_or(it)).collect();
    if real == held {
        return call(arguments);
    }
    let mut words = arguments.0;
    if given == Requests::ByValue {
        words[at] = real[0];
        return call(Arguments(words));
    }
    // The program's own list may be a constant.
    let mut list = vec![0usize; real.len()];
    words[at] = list.as_mut_ptr().expose_provenance();
    let own = Arguments(words);
    real.iter().enumerate().for_each(|(nth, &it)| own.store_entry(at, nth, it, is_long));
    let result = call(Arguments(words));
    for (nth, after) in own.requests(given).into_iter().enumerate().filter(|it| it.1 != real[it.0])
    {
        if held[nth] == real[nth] {
            arguments.store_entry(at, nth, after, is_long);
        } else if after == abi().request_null {
            free(held[nth]);
            arguments.store_entry(at, nth, after, is_long);
        } else {
            lock(&REAL).insert(held[nth], after);
        }
    }
    result
}
