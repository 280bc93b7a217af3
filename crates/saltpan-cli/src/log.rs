//! `saltpan log`.

use std::io::{self, Write};

use anyhow::Result;
use clap::builder::NonEmptyStringValueParser;
use saltpan_client::LogLine;
use saltpan_proto::Size;
use saltpan_proto::history::LoggedCommit;
use serde::Serialize;

use crate::accounts::user_name;
use crate::table;
use crate::target::Target;
use crate::words::{count, date_and_second};

const MAX_NAMED_ARRAYS: usize = 3;

#[derive(clap::Args)]
pub struct LogArgs {
    /// An array, or a group for all the arrays under it that you may read, or / for the whole pool
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    name: String,
    /// Print a JSON list. Times are seconds since 1970
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Item<'a> {
    #[serde(flatten)]
    commit: &'a LoggedCommit,
    arrays: &'a [String],
}

pub fn run(target: &Target, args: &LogArgs) -> Result<()> {
    let name = args.name.trim_end_matches('/');
    let lines = target.connect()?.log(name)?;
    if args.json {
        let items = lines.iter().map(|LogLine { commit, arrays }| Item { commit, arrays });
        let json = serde_json::to_string_pretty(&Vec::from_iter(items))?;
        return Ok(writeln!(io::stdout(), "{json}")?);
    } else if lines.is_empty() {
        eprintln!("No commit to {:?} is on record.", args.name);
        return Ok(());
    }
    let row = |LogLine { commit, arrays }: LogLine| {
        vec![
            commit.version.to_string(),
            date_and_second(commit.time),
            user_name(commit.uid),
            commit.job.as_deref().unwrap_or("-").into(),
            format!("{:?}", commit.kind).to_lowercase(),
            Size(commit.bytes).to_string(),
            match arrays.len() {
                ..=MAX_NAMED_ARRAYS => arrays.join(" "),
                many => count(many, "array"),
            },
        ]
    };
    let headings = [">VERSION", "TIME", "USER", "JOB", "KIND", ">BYTES", "ARRAYS"];
    Ok(table::print(&headings, lines.into_iter().map(row))?)
}
