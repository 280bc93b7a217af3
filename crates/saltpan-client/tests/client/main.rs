//! The client against a scripted node. `tests/` at the top runs it against real ones.
#![allow(clippy::unwrap_used, reason = "test helpers may panic")]

mod failures;
mod node;
mod orders;
mod views;

use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use saltpan_client::*;

const MIB: u64 = 1 << 20;
const WORDS_PER_MIB: u64 = MIB / 8;
const SCENARIO: &str = "SALTPAN_TEST_SCENARIO";
const NOBODY: u32 = 65534;

/// Runs a scenario in a process of its own under each fault mechanism, unprivileged, and returns
/// how each ended.
fn run_apart(scenario: impl FnOnce()) -> Vec<Output> {
    if std::env::var_os(SCENARIO).is_some() {
        // SAFETY: these calls only change this process's limits and identity.
        unsafe {
            libc::setrlimit(libc::RLIMIT_CORE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 });
            libc::alarm(120);
            if libc::geteuid() == 0 && libc::setuid(NOBODY) == 0 {
                // Or it could not read its own /proc entries.
                libc::prctl(libc::PR_SET_DUMPABLE, 1);
            }
        }
        scenario();
        std::process::exit(0);
    }
    let test = std::thread::current().name().unwrap().to_owned();
    let mut mechanisms = vec![fault_mechanism().unwrap(), "signal"];
    mechanisms.dedup();
    let run = |mechanism| {
        let scratch = tempfile::tempdir().unwrap();
        let _ = std::os::unix::fs::chown(scratch.path(), Some(NOBODY), None);
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["--exact", &test, "--nocapture"])
            .env("TMPDIR", scratch.path())
            // Those that kill their node are about the failure, which would take a minute to come.
            .env("SALTPAN_RESTART_WAIT", "0")
            .process_group(0);
        command.env(SCENARIO, "1").env("SALTPAN_FAULTS", mechanism).output().unwrap()
    };
    mechanisms.into_iter().map(run).collect()
}

/// Runs a scenario that must end well.
fn check(scenario: impl FnOnce()) {
    for (nth, ended) in run_apart(scenario).into_iter().enumerate() {
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.success(), "mechanism {nth}: {}\n{said}", ended.status);
    }
}

fn declare(intent: fn(Index) -> Intent, bytes: Range<u64>, hints: Hints) -> (Declared, Hints) {
    let index = Index(vec![Axis::range(bytes.start as i64, bytes.end as i64)]);
    (Declared { array: ArrayId(1), intent: intent(index) }, hints)
}

fn begin(pool: &Pool, intent: fn(Index) -> Intent, bytes: Range<u64>) -> Transaction {
    pool.begin(&[declare(intent, bytes, Hints::default())], BeginOptions::default()).unwrap()
}

fn word_at(view: &View, word: u64) -> *mut u64 {
    assert!(word * 8 + 8 <= view.len() as u64);
    view.as_ptr().cast::<u64>().wrapping_add(word as usize)
}

fn load(view: &View, word: u64) -> u64 {
    // SAFETY: the word is in the view.
    unsafe { word_at(view, word).read_volatile() }
}

fn store(view: &View, word: u64, value: u64) {
    // SAFETY: the word is in the view.
    unsafe { word_at(view, word).write_volatile(value) }
}

fn words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word))
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(20), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn random_numbers(mut seed: u64) -> impl Iterator<Item = u64> {
    std::iter::repeat_with(move || {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        seed >> 16
    })
}
