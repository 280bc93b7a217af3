//! `saltpan snapshot schedule`.

use std::io::{self, Write};

use anyhow::Result;
use clap::ArgGroup;
use clap::builder::NonEmptyStringValueParser;
use saltpan_client::Pool;
use saltpan_proto::CatalogChange;
use saltpan_proto::schedule::{Failure, Retention, ScheduleChange, ScheduleInfo, ScheduleKey};
use serde_json::json;

use crate::accounts::{user_id, user_name};
use crate::table;
use crate::words::{count, date, duration, seconds};

#[derive(clap::Args)]
#[command(group = ArgGroup::new("change").args(["every_s", "cancel"]).requires("name"))]
pub struct ScheduleArgs {
    /// The array or group, or / for the whole pool. Without one, list the schedules
    #[arg(requires = "change", value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// The time between snapshots, such as 1d or 6h. The first is taken now
    #[arg(long = "every", value_name = "TIME", value_parser = seconds, requires = "keep")]
    every_s: Option<u32>,
    /// How many of its snapshots to keep. It deletes no others
    #[arg(long, value_name = "N", requires = "every_s", conflicts_with = "cancel")]
    keep: Option<u32>,
    /// End the schedule. Its snapshots stay
    #[arg(long)]
    cancel: bool,
    /// For operators: whose schedule to end
    #[arg(long, requires = "cancel", conflicts_with = "every_s")]
    user: Option<String>,
    /// List the schedules as JSON
    #[arg(long, conflicts_with = "name")]
    json: bool,
}

pub fn run(pool: &Pool, args: ScheduleArgs) -> Result<()> {
    let Some(name) = args.name else { return list(pool, args.json) };
    let prefix = name.trim_end_matches('/');
    let make = |change| pool.change(CatalogChange::Schedule { prefix: prefix.into(), change });
    if let Some((every_s, keep)) = args.every_s.zip(args.keep) {
        make(ScheduleChange::Set(Retention { every_s, keep }))?;
        println!(
            "the pool takes a snapshot {prefix}@TIME now and every {}, and keeps {}",
            duration(every_s.into()),
            count(keep as usize, "snapshot")
        );
    } else {
        let owner = args.user.as_deref().map(user_id).transpose()?;
        make(ScheduleChange::Cancel { owner: owner.unwrap_or_else(own_uid) })?;
        println!("the schedule has ended; its snapshots stay until `saltpan snapshot rm`");
    }
    Ok(())
}

fn list(pool: &Pool, as_json: bool) -> Result<()> {
    let schedules = pool.schedules()?;
    if as_json {
        let item = |it: &ScheduleInfo| {
            json!({
                "name": shown(&it.prefix),
                "uid": it.owner,
                "every_s": it.retention.every_s,
                "keep": it.retention.keep,
                "kept": it.kept,
                "newest": it.newest,
                "next_s": it.next_s,
                "failure": it.failure,
            })
        };
        let json = serde_json::to_string_pretty(&Vec::from_iter(schedules.iter().map(item)))?;
        return Ok(writeln!(io::stdout(), "{json}")?);
    } else if schedules.is_empty() {
        eprintln!("There are no schedules.");
        return Ok(());
    }
    let row = |it: ScheduleInfo| {
        vec![
            shown(&it.prefix).into(),
            user_name(it.owner),
            duration(it.retention.every_s.into()),
            format!("{} of {}", it.kept, it.retention.keep),
            it.newest.unwrap_or_else(|| "-".into()),
            match it.failure {
                Some(Failure { since_s, why }) => format!("failing since {}: {why}", date(since_s)),
                None if it.next_s == 0 => "now".into(),
                None => date(it.next_s),
            },
        ]
    };
    let headings = ["NAME", "OWNER", "EVERY", "KEPT", "NEWEST", "NEXT"];
    Ok(table::print(&headings, schedules.into_iter().map(row))?)
}

/// Whoever looks for yesterday's snapshot should learn why there is none.
pub fn mention_own_failures(pool: &Pool) -> Result<()> {
    for it in pool.schedules()?.iter().filter(|it| it.owner == own_uid()) {
        if let Some(failure) = &it.failure {
            eprintln!("Warning: {}", describe_failure(&it.key(), failure));
        }
    }
    Ok(())
}

pub fn describe_failure(
    (owner, prefix): &ScheduleKey,
    Failure { since_s, why }: &Failure,
) -> String {
    let (user, prefix, since) = (user_name(*owner), shown(prefix), date(*since_s));
    format!("{user}'s scheduled snapshots of {prefix:?} have been failing since {since}: {why}")
}

fn shown(prefix: &str) -> &str {
    if prefix.is_empty() { "/" } else { prefix }
}

fn own_uid() -> u32 {
    rustix::process::geteuid().as_raw()
}
