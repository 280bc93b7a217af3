//! The command line. The comments here are its help, and `--help` adds the texts in `../help`.

use std::ffi::OsString;
use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use saltpan_proto::{NodeId, TxnId};

use crate::catalog::CatalogCommand;
use crate::doubts::DoubtsCommand;
use crate::drain::DrainArgs;
use crate::founding::RebuildArgs;
use crate::hold::HoldArgs;
use crate::job::JobArgs;
use crate::key::KeyArgs;
use crate::locate::LocateArgs;
use crate::log::LogArgs;
use crate::mount::MountArgs;
use crate::moving::RenumberArgs;
use crate::run::{Lineage, RunArgs};
use crate::serve::ServeArgs;
use crate::standin::UpArgs;
use crate::upgrade::UpgradeArgs;
use crate::words::node_id;

/// Shared arrays on a cluster's memory and flash, used through transactions
#[derive(Parser)]
#[command(name = "saltpan", version)]
pub struct Args {
    /// A pool of stand-ins [default: $SALTPAN_POOL, or else this machine's own node]
    #[arg(long, global = true, env = "SALTPAN_POOL", hide_env = true)]
    #[arg(value_name = "DIR", display_order = 100)]
    pub pool: Option<PathBuf>,
    #[command(subcommand)]
    pub command: Command,
}

impl Args {
    /// Refuses a second `--pool`. Clap lets one that follows the subcommand replace one before it.
    pub fn of_this_process() -> Result<Self, clap::Error> {
        let words: Vec<_> = std::env::args_os().collect();
        let args = Self::try_parse_from(&words)?;
        let programs_words = match &args.command {
            Command::Exec { command, .. } => command.len(),
            Command::Run(args) => args.command.len(),
            _ => 0,
        };
        let names_pool =
            |word: &&OsString| *word == "--pool" || word.as_encoded_bytes().starts_with(b"--pool=");
        if words[..words.len() - programs_words].iter().filter(names_pool).count() > 1 {
            let problem = "--pool is given twice, and takes only one value";
            return Err(Self::command().error(ErrorKind::ArgumentConflict, problem));
        }
        Ok(args)
    }
}

#[derive(Subcommand)]
pub enum Command {
    /// Start stand-in nodes on this machine, and return once commits work
    #[command(after_long_help = include_str!("../help/up.txt"))]
    Up(UpArgs),
    /// Stop the stand-in nodes. Data stays
    Down,
    /// Become a program whose views work in system calls and MPI, and whose large allocations spill
    #[command(after_long_help = include_str!("../help/exec.txt"))]
    Exec {
        /// Attach it to this stand-in node, inside its memory cap
        #[arg(long, value_name = "K", value_parser = node_id)]
        node: Option<NodeId>,
        /// For `saltpan run`: become one of its ranks, with this limit on open files
        #[arg(long, hide = true)]
        rank_files: Option<u64>,
        /// And with this number, by which its descendants are found
        #[arg(long, hide = true)]
        rank_lineage: Option<Lineage>,
        /// The program and its arguments
        #[arg(required = true, trailing_var_arg = true, value_name = "CMD")]
        command: Vec<OsString>,
    },
    /// Run a job of many ranks, and with --restartable see it through crashes and drains
    #[command(after_long_help = include_str!("../help/run.txt"))]
    Run(RunArgs),
    /// For `saltpan run --mpi`: be one task of the MPI launcher
    #[command(hide = true)]
    MpiTask { world: String },
    /// For `saltpan run`: kill all that the ranks of a launcher that has died have started
    #[command(hide = true)]
    EndRanks { lineage: Lineage },
    /// Print the flags that compile a C or Fortran program with libsaltpan
    #[command(after_help = "Examples:
  cc heat.c $(saltpan flags) -o heat
  gfortran $(saltpan flags --fortran) profile.f90 -o profile")]
    Flags {
        /// Name the Fortran module's sources too, which must come before the program's
        #[arg(long)]
        fortran: bool,
        /// Only what compiling needs
        #[arg(long)]
        cflags: bool,
        /// Only what linking needs
        #[arg(long)]
        libs: bool,
    },
    /// Show the pool's health
    #[command(after_long_help = include_str!("../help/status.txt"))]
    Status {
        /// Print every metric, as JSON
        #[arg(long)]
        json: bool,
    },
    /// Check that this machine's node answers and reaches the directory, and name its process
    Ping,
    /// Report what a job read and wrote, where it waited and what would help; or list your jobs
    #[command(after_long_help = include_str!("../help/job.txt"))]
    Job(JobArgs),
    /// Show what has been written to each drive over its life, and for whom
    #[command(after_long_help = include_str!("../help/wear.txt"))]
    Wear,
    /// Watch nodes, tiers, traffic, repair and locks, live
    #[command(after_long_help = include_str!("../help/top.txt"))]
    Top,
    /// List who holds or waits for which range
    Locks {
        /// Only those of this array and of the arrays under it
        prefix: Option<String>,
    },
    /// Break a transaction's locks by refusing it. For operators, and for its own user
    #[command(after_long_help = include_str!("../help/unlock.txt"))]
    Unlock {
        /// Its id, from `saltpan locks`
        id: TxnId,
    },
    /// Check this machine and its peers, and say how to fix what is wrong
    #[command(after_long_help = include_str!("../help/doctor.txt"))]
    Doctor {
        /// A real node's configuration [default: /etc/saltpan/node.toml, if it exists]
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
    #[command(flatten)]
    Catalog(CatalogCommand),
    /// List the latest commits to an array or a group: who, when, which job and how much
    #[command(after_long_help = include_str!("../help/log.txt"))]
    Log(LogArgs),
    /// Show which nodes hold an array, so that a job can run beside its data
    #[command(after_long_help = include_str!("../help/locate.txt"))]
    Locate(LocateArgs),
    /// Show the pool as read-only netCDF and .npy files
    #[command(after_long_help = include_str!("../help/mount.txt"))]
    Mount(MountArgs),
    /// End a mount
    Unmount {
        /// Where the pool is mounted
        dir: PathBuf,
    },
    /// Serve a dataset read-only as Zarr over HTTP
    #[command(after_long_help = include_str!("../help/serve.txt"))]
    Serve(ServeArgs),
    /// Load netCDF files or Zarr stores: import FILE... NAME [--along DIM]
    Import(Delegated),
    /// Fetch what is in place or archived, or make it the pool's own: stage NAME [--keep]
    Stage(Delegated),
    /// Move cold arrays to an archive as Zarr, and free their flash: archive NAME --to ARCHIVE
    Archive(Delegated),
    /// Write a netCDF file or Zarr store: export NAME FILE
    Export(Delegated),
    /// Shorten an array or a dataset: truncate NAME LENGTH [--along DIM]
    Truncate(Delegated),
    /// Copy an array or a group, sharing its bytes: cp SOURCE NAME
    Cp(Delegated),
    /// Say where two arrays or groups differ: diff A B
    Diff(Delegated),
    /// Copy arrays, exactly and at one version, into a new folder: backup NAME DIR
    Backup(Delegated),
    /// Bring arrays back from a backup or a snapshot: restore (--backup DIR | --snapshot NAME)
    Restore(Delegated),
    /// Remove arrays from other users' snapshots, and close their old versions: purge NAME...
    Purge(Delegated),
    /// Run a small job on a temporary pool through a crash and a drain, and check its answers
    Demo(Delegated),
    /// Measure the pool: on its main job, the campaign, and at scale
    Bench(Delegated),
    /// Return once a node can be switched off with no loss of protection, and no harm to a program
    #[command(after_long_help = include_str!("../help/drain.txt"))]
    Drain(DrainArgs),
    /// Say that nodes will be back, so that their shards are not repaired meanwhile
    #[command(after_long_help = include_str!("../help/hold.txt"))]
    Hold(HoldArgs),
    /// Rotate the pool's key while it runs
    #[command(after_long_help = include_str!("../help/key.txt"))]
    Key(KeyArgs),
    /// Found a pool of real machines: run once, on the first of them
    Init {
        /// That machine's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run one node in the foreground: what a real machine runs
    Node {
        /// Its configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Record a stopped node's new address. It is refused at any other
    #[command(after_long_help = include_str!("../help/move-node.txt"))]
    MoveNode {
        /// The node
        #[arg(value_name = "K", value_parser = node_id)]
        node: NodeId,
        /// Its new `address`, like node3.cluster:461
        address: String,
    },
    /// Give a stopped pool, or a copy of one, new addresses: run on each of its machines
    #[command(after_long_help = include_str!("../help/renumber.txt"))]
    Renumber(RenumberArgs),
    /// Let a directory that has stopped go on. `saltpan status` says when it waits for this
    #[command(after_long_help = include_str!("../help/resume.txt"))]
    Resume {
        /// Go on without these voters, whose old logs never vote again
        #[arg(long, value_name = "K", value_parser = node_id, num_args = 1.., value_delimiter = ',')]
        lost: Vec<NodeId>,
    },
    /// Finalize a rolling upgrade, or convert a stopped pool from before 0.4. Either may be repeated
    #[command(after_long_help = include_str!("../help/upgrade.txt"))]
    Upgrade(UpgradeArgs),
    /// The last resort when most voters are lost for good: go on from the best survivor
    RebuildDirectory(RebuildArgs),
    /// After a forced recovery: show what is in doubt, accept it, and keep or undo changes
    #[command(after_long_help = include_str!("../help/doubts.txt"))]
    Doubts {
        #[command(subcommand)]
        command: Option<DoubtsCommand>,
    },
}

/// Arguments that another program reads.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Delegated {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pub args: Vec<OsString>,
}
