//! The `saltpan` command. Each subcommand lives in the module of its name or of its subject.

mod accounts;
mod args;
mod catalog;
mod delegate;
mod doctor;
mod doubts;
mod drain;
mod exit;
mod founding;
mod hold;
mod job;
mod key;
mod locate;
mod locks;
mod log;
mod mount;
mod moving;
mod package;
mod preload;
mod resume;
mod run;
mod schedule;
mod serve;
mod standin;
mod status;
mod table;
mod target;
mod top;
mod upgrade;
mod wear;
mod words;

use std::process::ExitCode;

use anyhow::Result;

use crate::args::{Args, Command};
use crate::target::Target;

fn main() -> ExitCode {
    match Args::of_this_process() {
        Ok(args) => run(args).map_or_else(|error| exit::failure(&error), |()| ExitCode::SUCCESS),
        Err(error) => exit::usage(&error),
    }
}

fn run(Args { pool, command }: Args) -> Result<()> {
    saltpan_team::guard_process();
    let target = Target::new(pool);
    match command {
        Command::Up(args) => standin::up(target.dir()?, &args),
        Command::Down => standin::down(target.dir()?),
        Command::Exec { node, rank_files, rank_lineage, command } => {
            if let Some(limit) = rank_files {
                run::become_rank(limit, rank_lineage)?;
                run::undo_before_start(&target, node)?;
            }
            match node {
                Some(node) => standin::exec(target.dir()?, node, &command),
                None => preload::exec(&command, &target.environment()),
            }
        }
        Command::MpiTask { world } => run::run_task(&world),
        Command::EndRanks { lineage } => {
            lineage.kill();
            Ok(())
        }
        Command::Run(args) => run::run(&target, args),
        Command::Flags { fortran, cflags, libs } => package::print_flags(fortran, cflags, libs),
        Command::Node { config } => saltpan_node::run(&config),
        Command::Init { config } => founding::init(&config),
        Command::Key(args) => key::run(&target, &args),
        Command::MoveNode { node, address } => moving::move_node(&target, node, &address),
        Command::Renumber(args) => moving::renumber(&args),
        Command::Resume { lost } => resume::run(&target, lost),
        Command::Doubts { command } => doubts::run(&target, command),
        Command::RebuildDirectory(args) => founding::rebuild(&target, &args),
        Command::Upgrade(args) => upgrade::run(&target, &args),
        Command::Status { json } => status::print(&target, json),
        Command::Ping => status::ping(&target),
        Command::Job(args) => job::run(&target, &args),
        Command::Wear => wear::print(&target),
        Command::Top => top::run(&target),
        Command::Locks { prefix } => locks::list(&target, &prefix.unwrap_or_default()),
        Command::Unlock { id } => locks::unlock(&target, id),
        Command::Doctor { config } => doctor::run(&target, config.as_deref()),
        Command::Drain(args) => drain::run(&target, &args),
        Command::Hold(args) => hold::run(&target, args),
        Command::Catalog(command) => catalog::run(&target, command),
        Command::Log(args) => log::run(&target, &args),
        Command::Locate(args) => locate::run(&target, &args),
        Command::Mount(args) => mount::mount(&target, &args),
        Command::Unmount { dir } => mount::unmount(&dir),
        Command::Serve(args) => serve::run(&target, args),
        Command::Demo(rest) => delegate::to_bench(&["demo"], &rest.args),
        Command::Bench(rest) => match rest.args.split_first() {
            Some((name, args)) if name == "site" => delegate::to_site_day(&target, args),
            _ => delegate::to_bench(&[], &rest.args),
        },
        Command::Import(rest) => delegate::to_python(&target, "import", &rest.args),
        Command::Archive(rest) => delegate::to_python(&target, "archive", &rest.args),
        Command::Stage(rest) => delegate::to_python(&target, "stage", &rest.args),
        Command::Export(rest) => delegate::to_python(&target, "export", &rest.args),
        Command::Truncate(rest) => delegate::to_python(&target, "truncate", &rest.args),
        Command::Cp(rest) => delegate::to_python(&target, "cp", &rest.args),
        Command::Diff(rest) => delegate::to_python(&target, "diff", &rest.args),
        Command::Backup(rest) => delegate::to_python(&target, "backup", &rest.args),
        Command::Restore(rest) => delegate::to_python(&target, "restore", &rest.args),
        Command::Purge(rest) => delegate::to_python(&target, "purge", &rest.args),
    }
}
