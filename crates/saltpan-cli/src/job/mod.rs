//! `saltpan job`: what a job read and wrote, where it waited, and what would help.

mod advice;
mod page;
mod steps;

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use saltpan_proto::job::{Activity, JobRecord};
use saltpan_proto::{Error, ErrorKind, Reason, Size};

use self::steps::Steps;
use crate::accounts::{user_id, user_name};
use crate::exit::{JobFailed, TRY_AGAIN};
use crate::table;
use crate::target::Target;
use crate::words::{count, duration, now_s, percent};

/// In the order of [`Activity::waited_us`].
const WAITS: [&str; 3] = ["waiting for bytes", "in begin calls", "in end calls"];

#[derive(clap::Args)]
pub struct JobArgs {
    /// Its Slurm id, or its name in the list that this prints without one
    job: Option<String>,
    /// For operators: whose job
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Also write the report as a page with plots
    #[arg(long, value_name = "FILE", requires = "job")]
    html: Option<PathBuf>,
    /// Print every metric, as JSON
    #[arg(long)]
    json: bool,
    /// Fail, with the job's own exit status, unless `saltpan run` has finished it; with 75 if the pool does not answer
    #[arg(long, requires = "job")]
    check: bool,
    /// Print only the lines that its committed steps have logged
    #[arg(long, requires = "job", conflicts_with_all = ["html", "json", "check"])]
    log: bool,
}

pub fn run(target: &Target, args: &JobArgs) -> Result<()> {
    report(target, args).map_err(|error| match error.downcast_ref() {
        Some(Error {
            kind: ErrorKind::Unavailable,
            reason: None | Some(Reason::OtherRelease),
            ..
        }) if args.check => JobFailed { status: TRY_AGAIN, message: format!("{error:#}") }.into(),
        _ => error,
    })
}

fn report(target: &Target, args: &JobArgs) -> Result<()> {
    let uid = args.user.as_deref().map(user_id).transpose()?;
    let pool = target.connect()?;
    if let Some(name) = args.job.as_ref().filter(|_| args.log) {
        return steps::print_log(&pool, uid.unwrap_or(rustix::process::geteuid().as_raw()), name);
    }
    let mut jobs = pool.jobs(args.job.as_deref())?;
    jobs.retain(|job| uid.is_none_or(|uid| uid == job.uid));
    let job = match (&args.job, &jobs[..]) {
        (None, _) | (_, []) => None,
        (_, [job]) => Some(job),
        (Some(name), _) => bail!("several users have a job {name:?}; add --user"),
    };
    let owner = job.map(|job| job.uid).or(uid).unwrap_or(rustix::process::geteuid().as_raw());
    let steps = match args.job.as_ref().map(|name| (name, Steps::of(&pool, owner, name))) {
        // The nodes answer even while the directory does not.
        Some((_, steps)) if job.is_some() && !args.check => steps.ok().flatten(),
        Some((name, steps)) => match steps?.filter(|_| args.html.is_none()) {
            None => bail!("no node remembers a job {name:?} of yours; see `saltpan job`"),
            steps => steps,
        },
        None => None,
    };
    if let Some((job, path)) = job.zip(args.html.as_ref()) {
        std::fs::write(path, page::render(job)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let verdict = if args.check { Steps::check(steps.as_ref()) } else { Ok(()) };
    let mut out = io::stdout();
    match (&args.job, args.json) {
        (None, true) => writeln!(out, "{}", serde_json::to_string_pretty(&jobs)?)?,
        (Some(_), true) => {
            writeln!(out, "{}", serde_json::to_string_pretty(&Whole { job, steps })?)?
        }
        (None, false) => print_list(&jobs)?,
        (Some(_), false) => print_report(job, steps)?,
    }
    verdict
}

/// What the nodes remember of a job, and what the pool keeps.
#[derive(serde::Serialize)]
struct Whole<'a> {
    #[serde(flatten)]
    job: Option<&'a JobRecord>,
    #[serde(flatten)]
    steps: Option<Steps>,
}

fn print_list(jobs: &[JobRecord]) -> io::Result<()> {
    let row = |job: &JobRecord| {
        let all = Activity::of(&job.totals);
        let ended = format!("{} ago", duration(now_s().saturating_sub(job.seen_s.1)));
        vec![
            job.name.clone(),
            user_name(job.uid),
            if job.is_running { "running".into() } else { ended },
            duration(job.seen_s.1 - job.seen_s.0),
            Size(read_bytes(&all)).to_string(),
            Size(all.written_bytes).to_string(),
            percent(all.waiting_shares().iter().sum()),
            commands(job),
        ]
    };
    let headings = ["JOB", "USER", ">ENDED", ">TOOK", ">READ", ">WRITTEN", ">WAITED", "COMMAND"];
    table::print(&headings, jobs.iter().map(row))
}

fn print_report(job: Option<&JobRecord>, steps: Option<Steps>) -> io::Result<()> {
    let mut out = io::stdout();
    job.iter().try_for_each(|job| writeln!(out, "{}\n{}", title(job), summary(job)))?;
    steps.iter().try_for_each(|steps| writeln!(out, "{}", steps.text()))?;
    let Some(job) = job else { return Ok(()) };
    for Section { headings, rows } in sections(job) {
        writeln!(out)?;
        table::print(headings, rows)?;
    }
    writeln!(out, "\nWhat would help:")?;
    advice::of(job).iter().try_for_each(|advice| writeln!(out, "  - {advice}"))
}

fn title(job: &JobRecord) -> String {
    format!("Job {} of {}: {}", job.name, user_name(job.uid), commands(job))
}

fn summary(job: &JobRecord) -> String {
    let (all, total) = (Activity::of(&job.totals), |name| total(job, name) as usize);
    format!(
        "It {} for {} on {}, with {}. It read {} and wrote {}, in {} and {}.",
        if job.is_running { "has run" } else { "ran" },
        duration(job.seen_s.1 - job.seen_s.0),
        count(job.nodes.len(), "node"),
        count(total("connections"), "connection"),
        Size(read_bytes(&all)),
        Size(all.written_bytes),
        count(total("transactions"), "transaction"),
        count(total("commits"), "commit"),
    )
}

/// A table, for the text and for the page.
struct Section {
    headings: &'static [&'static str],
    rows: Vec<Vec<String>>,
}

fn sections(job: &JobRecord) -> [Section; 3] {
    let (all, size) = (Activity::of(&job.totals), |bytes| Size(bytes).to_string());
    let tier = |((name, _), bytes): ((&str, _), u64)| {
        vec![name.into(), size(bytes), percent(bytes as f64 / read_bytes(&all).max(1) as f64)]
    };
    let time = |(name, share): (&str, f64)| {
        let each_s =
            share * all.connected_us as f64 / 1e6 / total(job, "connections").max(1) as f64;
        vec![name.into(), format!("{each_s:.1} s"), percent(share)]
    };
    let shares = all.waiting_shares();
    let working = ("its own work", (1.0 - shares.iter().sum::<f64>()).max(0.0));
    let array = |(name, &[read, written]): (&String, &[u64; 2])| {
        vec![name.clone(), size(read), size(written)]
    };
    [
        Section {
            headings: &["ARRAY", ">OPENED TO READ", ">OPENED TO WRITE"],
            rows: job.arrays.0.iter().map(array).collect(),
        },
        Section {
            headings: &["READ FROM", ">BYTES", ">SHARE"],
            rows: Activity::TIERS.into_iter().zip(all.read_bytes).map(tier).collect(),
        },
        Section {
            headings: &["TIME", ">PER CONNECTION", ">SHARE"],
            rows: WAITS.into_iter().zip(shares).chain([working]).map(time).collect(),
        },
    ]
}

fn total(job: &JobRecord, name: &str) -> u64 {
    job.totals.get(name).copied().unwrap_or(0)
}

fn read_bytes(activity: &Activity) -> u64 {
    activity.read_bytes.iter().sum()
}

fn commands(job: &JobRecord) -> String {
    Vec::from_iter(job.commands.iter().cloned()).join(", ")
}
