//! `saltpan doubts`: the changes that a rebuild left in doubt.

use anyhow::Result;
use saltpan_client::Pool;
use saltpan_proto::{CatalogChange, Doubt, Error, ErrorKind, Outcome};

use crate::accounts::user_name;
use crate::target::Target;
use crate::words::list;

#[derive(clap::Subcommand)]
pub enum DoubtsCommand {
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
        Some(DoubtsCommand::Keep(chosen)) => settle(&pool, chosen, Outcome::Committed),
        Some(DoubtsCommand::Undo(chosen)) => settle(&pool, chosen, Outcome::Refused),
        None => {
            let doubts = pool.doubts()?;
            if doubts.is_empty() {
                println!("nothing is in doubt");
            }
            doubts.iter().for_each(print);
            Ok(())
        }
    }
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
