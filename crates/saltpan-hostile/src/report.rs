//! Tells the fuzzer what happened, as one JSON object on each line of standard output.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use saltpan_proto::Error;
use serde_json::{Value, json};

/// No more lines of one kind than this are printed.
const MAX_LINES: u64 = 40;
/// A message says what went wrong, and does not repeat megabytes of the request.
const CLEAR_MESSAGE_BYTES: std::ops::RangeInclusive<usize> = 10..=4096;

static LINES: Mutex<BTreeMap<&str, u64>> = Mutex::new(BTreeMap::new());
static RESULTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

fn print(kind: &'static str, body: &Value) {
    let mut lines = LINES.lock();
    let printed = lines.entry(kind).or_default();
    *printed += 1;
    if *printed <= MAX_LINES {
        println!("{}", json!({ kind: body }));
    }
}

/// Records what an attack drew.
pub fn note(what: &str) {
    print("note", &what.into());
}

pub fn violation(check: &str, what: &str) {
    print("violation", &json!({ "check": check, "what": what }));
}

/// A call was refused, so the operator must find no trace of it. See `tests/hostile/traces.py`.
pub fn must_be_absent(trace: &Value) {
    print("absent", trace);
}

pub fn count(result: &str) {
    let mut results = RESULTS.lock();
    match results.get_mut(result) {
        Some(count) => *count += 1,
        None => drop(results.insert(result.into(), 1)),
    }
}

pub fn count_error(error: &Error) {
    let message = error.to_string();
    if !CLEAR_MESSAGE_BYTES.contains(&message.len()) {
        violation("clear", &format!("an error of {} bytes: {message:.200}", message.len()));
    }
    // Without its names and numbers, so that errors of one kind are counted together.
    let unquoted = message.split('"').step_by(2).flat_map(str::chars);
    count(&unquoted.filter(|letter| !letter.is_ascii_digit()).take(90).collect::<String>());
}

pub fn tally() {
    let results = json!(*RESULTS.lock());
    print("results", &results);
}
