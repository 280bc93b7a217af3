//! The `saltpan` command. Each subcommand lives in the module of its name or of its subject.

mod accounts;
mod args;
mod catalog;
mod doctor;
mod drain;
mod founding;
mod python;
mod standin;
mod status;
mod table;
mod target;
mod top;

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use clap::error::ErrorKind;
use saltpan_node::{Config, PortInUse};

use crate::args::{Args, Command};
use crate::target::Target;

/// `EADDRINUSE`. It tells `up` to try a stand-in on another port.
const EXIT_PORT_IN_USE: u8 = 98;
const EXIT_USAGE: u8 = 2;

fn main() -> ExitCode {
    let args = match Args::try_parse() {
        Ok(args) => args,
        Err(error)
            if !error.use_stderr()
                || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand =>
        {
            error.exit()
        }
        Err(error) => {
            let text = error.to_string();
            let problem =
                text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
            let tip = text.lines().find_map(|line| line.trim().strip_prefix("tip: a similar "));
            let tip = tip.map_or(String::new(), |tip| format!(" (a similar {tip})"));
            return fail(&format!("{problem}{tip}; see `saltpan --help`"), EXIT_USAGE);
        }
    };
    match run(args) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            fail(&format!("{error:#}"), if error.is::<PortInUse>() { EXIT_PORT_IN_USE } else { 1 })
        }
    }
}

fn run(Args { pool, command }: Args) -> Result<()> {
    let target = Target::new(pool);
    match command {
        Command::Up(args) => standin::up(target.dir()?, &args),
        Command::Down => standin::down(target.dir()?),
        Command::Exec { node, command } => standin::exec(target.dir()?, node, &command),
        Command::Node { config } => saltpan_node::run(&Config::load(&config)?),
        Command::Init { config } => founding::init(&config),
        Command::RebuildDirectory(args) => founding::rebuild(&target, &args),
        Command::Status { json } => status::print(&target, json),
        Command::Top => top::run(&target),
        Command::Doctor { config } => doctor::run(&target, config.as_deref()),
        Command::Drain { node, cancel: false } => drain::drain(&target, node),
        Command::Drain { node, cancel: true } => drain::cancel(&target, node),
        Command::Catalog(command) => catalog::run(&target, command),
        Command::Demo(args) => saltpan_campaign::demo(args),
        Command::Bench(args) => saltpan_bench::bench(args),
        Command::Import(rest) => python::hand_over(&target, "import", &rest.args),
        Command::Export(rest) => python::hand_over(&target, "export", &rest.args),
    }
}

/// Whoever reads the output, such as `head`, has had enough.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

fn fail(message: &str, code: u8) -> ExitCode {
    eprintln!("saltpan: {}", message.lines().map(str::trim).collect::<Vec<_>>().join(" "));
    code.into()
}
