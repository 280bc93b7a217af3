//! `saltpan doubts`: what a forced recovery or a rebuild left in doubt.

use anyhow::Result;
use saltpan_client::Pool;
use saltpan_proto::{CatalogChange, Doubt, Error, ErrorKind, ForcedRecoveries, Outcome};

use crate::accounts::user_name;
use crate::target::Target;
use crate::words::list;

#[derive(clap::Subcommand)]
pub enum DoubtsCommand {
    /// Use the pool again, although a forced recovery may have lost your last commits
    Accept {
        /// For an operator, once the users have been told: let all of them in
        #[arg(long)]
        everyone: bool,
    },
    /// Let changes stand: their transactions are then committed
    Keep(Chosen),
    /// Take changes back: their transactions are then refused
    Undo(Chosen),
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Chosen {
    /// Their numbers
    #[arg(value_name = "N")]
    ids: Vec<u64>,
    /// All that you may settle. For an operator, those are everybody's
    #[arg(long)]
    all: bool,
}

pub fn run(target: &Target, command: Option<DoubtsCommand>) -> Result<()> {
    let pool = target.connect()?;
    match command {
        Some(DoubtsCommand::Accept { everyone }) => accept(&pool, everyone),
        Some(DoubtsCommand::Keep(chosen)) => settle(&pool, chosen, Outcome::Committed),
        Some(DoubtsCommand::Undo(chosen)) => settle(&pool, chosen, Outcome::Refused),
        None => {
            let (recovery, doubts) = (own_recovery(&pool)?, pool.doubts()?);
            if let Some(what) = &recovery {
                println!("{what}; the pool serves you again after `saltpan doubts accept`");
            } else if doubts.is_empty() {
                println!("nothing is in doubt");
            }
            doubts.iter().for_each(print);
            Ok(())
        }
    }
}

/// The pool's forced recoveries, and who has accepted them.
pub fn recoveries(pool: &Pool) -> Result<ForcedRecoveries> {
    Ok(pool.status()?.directory.map_err(anyhow::Error::msg)?.forced_recoveries)
}

fn own_recovery(pool: &Pool) -> Result<Option<String>> {
    Ok(recoveries(pool)?.awaiting(rustix::process::geteuid().as_raw()))
}

fn accept(pool: &Pool, is_for_everyone: bool) -> Result<()> {
    let recovery = own_recovery(pool)?;
    pool.change(CatalogChange::AcceptRecovery { is_for_everyone })?;
    match recovery {
        _ if is_for_everyone => {
            println!("the pool serves every user, with no warning of missing commits")
        }
        Some(what) => println!("accepted: {what}; check your last results"),
        None => println!("you have nothing to accept"),
    }
    Ok(())
}

fn settle(pool: &Pool, Chosen { ids, all }: Chosen, outcome: Outcome) -> Result<()> {
    // The newest first, since a later rebuild's may build on an earlier one's.
    let ids = if all { pool.doubts()?.iter().rev().map(|doubt| doubt.id).collect() } else { ids };
    let done = if outcome == Outcome::Committed { "kept" } else { "undone" };
    for doubt in ids {
        match pool.change(CatalogChange::Settle { doubt, outcome }) {
            Err(Error { kind: ErrorKind::PermissionDenied, .. }) if all => {
                println!("change {doubt} is not yours")
            }
            settled => settled.map(|()| println!("change {doubt} is {done}"))?,
        }
    }
    Ok(())
}

fn print(Doubt { id, owner, names, others, transactions, before, after }: &Doubt) {
    println!("change {id}, for {} to keep or undo", owner.map_or("an operator".into(), user_name));
    if names.is_empty() && others.is_empty() {
        println!("  changed nothing that can be seen");
    }
    names.iter().for_each(|name| println!("  changed {name:?}"));
    others.iter().for_each(|other| println!("  {other}"));
    println!("  by {}", list("transaction", transactions));
    for (verb, snapshot) in [("undo", before), ("keep", after)].iter().filter(|_| !names.is_empty())
    {
        match snapshot {
            Some(snapshot) => println!("  {verb} gives what snapshot {snapshot} has"),
            None => println!("  {verb} leaves nothing there"),
        }
    }
}
