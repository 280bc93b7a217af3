//! Sends valid but costly messages to a node's socket, without the client library's good manners.
//!
//! `python -m tests.hostile` runs this as an unprivileged user, and watches what the pool does.
//! With no arguments it lists its attacks.

mod attacker;
mod attacks;
mod calls;
mod connection;
mod dice;
mod report;

use std::process::{ExitCode, exit};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::attacker::Attacker;

fn main() -> ExitCode {
    let args: Vec<_> = std::env::args().skip(1).collect();
    if args.is_empty() {
        attacks::ALL.iter().for_each(|(name, _)| println!("{name}"));
        return ExitCode::SUCCESS;
    }
    if run(&args).is_none() {
        eprintln!("usage: saltpan-hostile [ATTACK SOCKET PREFIX SEED SECONDS WRITABLE_MIB]");
    }
    ExitCode::FAILURE
}

/// Returns only if the arguments are bad.
fn run(args: &[String]) -> Option<()> {
    let [name, socket, prefix, seed, seconds, writable_mib] = args else { return None };
    let (_, attack) = attacks::ALL.iter().find(|(known, _)| known == name)?;
    let mut attacker =
        Attacker::new(socket.into(), prefix, seed.parse().ok()?, writable_mib.parse().ok()?);
    let duration = Duration::try_from_secs_f64(seconds.parse().ok()?).ok()?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // Whatever is in flight at the end is abandoned, which is an attack of its own.
    std::thread::spawn(move || {
        std::thread::sleep(duration);
        report::tally();
        exit(0);
    });
    attacker.repeat(*attack)
}
