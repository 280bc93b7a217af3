//! Arrays, groups, snapshots and quotas.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail};
use clap::Subcommand;
use saltpan_client::{Listing, Pool};
use saltpan_proto::{
    Access, ArrayId, ArrayInfo, CatalogChange, Edit, Error, ErrorKind, Expected, GroupInfo, Reason,
    Revision, STAGING_PREFIX, STICKY, Size, check_name,
};

use crate::accounts::{group_id, group_name, user_id, user_name};
use crate::schedule::{self, ScheduleArgs};
use crate::table;
use crate::target::Target;
use crate::words::{count, date};

/// So many of the longest names fit in one message.
const NAMES_PER_CHANGE: usize = 8192;

#[derive(Subcommand)]
pub enum CatalogCommand {
    /// List arrays, or groups
    Ls {
        /// Only what has this name or is under it
        prefix: Option<String>,
        /// One line for each dataset, with its totals
        #[arg(short, long)]
        summarize: bool,
        /// List the groups, with their permissions
        #[arg(short, long, conflicts_with = "summarize")]
        groups: bool,
    },
    /// Make empty groups, and those above them that are missing
    Mkdir {
        /// In octal, such as 775, or 1777 for a folder that all may add to
        #[arg(short, long, value_parser = mode)]
        mode: Option<u16>,
        /// The groups
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Rename an array, or a group with all that is in it, at once
    Mv {
        /// Its name now
        from: String,
        /// A name that is free
        to: String,
    },
    /// Delete arrays and empty groups
    #[command(after_long_help = include_str!("../help/rm.txt"))]
    Rm {
        /// Also all that is in each group
        #[arg(short, long)]
        // Off by default, so that one name deletes one array. It saves naming each; there is no
        // gain to measure. Use it to delete a dataset. See journal/bug-DS12-empty-names.md.
        recursive: bool,
        /// The arrays and groups
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Change who may read and write arrays, and who may add to groups
    Chmod {
        /// Also all that is in each group. Arrays get only the mode's read and write bits
        #[arg(short = 'R', long)]
        recursive: bool,
        /// In octal, such as 640
        #[arg(value_parser = mode)]
        mode: u16,
        /// The arrays and groups
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Change the owner or the Unix group of arrays and groups
    Chown {
        /// Also all that is in each group
        #[arg(short = 'R', long)]
        recursive: bool,
        /// USER, USER:GROUP or :GROUP
        owner: String,
        /// The arrays and groups
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Show what each user stores, or limit one user or Unix group
    #[command(after_long_help = include_str!("../help/quota.txt"))]
    Quota {
        /// The name is a Unix group's: limit the arrays that have that group, whoever owns them
        #[arg(long, short, requires = "user")]
        group: bool,
        /// The user to limit, by name or number
        #[arg(requires = "limit")]
        user: Option<String>,
        /// A size, or "none"
        limit: Option<String>,
    },
    /// Create, list and delete named versions of arrays
    #[command(subcommand)]
    Snapshot(SnapshotCommand),
}

#[derive(Subcommand)]
pub enum SnapshotCommand {
    /// Keep the newest version of the array PREFIX and of those under it
    #[command(after_long_help = include_str!("../help/snapshot-create.txt"))]
    Create {
        /// What to call the snapshot
        name: String,
        /// Such as "ocean", for ocean/temp and ocean/salt
        prefix: String,
    },
    /// List snapshots
    Ls,
    /// Delete a snapshot
    Rm {
        /// The snapshot
        name: String,
    },
    /// Have the pool take and delete snapshots by itself; or list or end such schedules
    #[command(after_long_help = include_str!("../help/schedule.txt"))]
    Schedule(ScheduleArgs),
}

fn mode(text: &str) -> Result<u16, &'static str> {
    u16::from_str_radix(text, 8)
        .ok()
        .filter(|&mode| mode <= STICKY | 0o777)
        .ok_or("write a mode in octal, like 640")
}

pub fn run(target: &Target, command: CatalogCommand) -> Result<()> {
    let pool = target.connect()?;
    let changes = match command {
        CatalogCommand::Ls { prefix, summarize, groups } => {
            return list(
                &pool,
                prefix.unwrap_or_default().trim_end_matches('/'),
                summarize,
                groups,
            );
        }
        CatalogCommand::Mkdir { mode, names } => {
            let edits =
                names.iter().map(|name| Edit::create_group(name.trim_end_matches('/'), mode));
            vec![Revision::of(edits).into()]
        }
        CatalogCommand::Mv { from, to } => return Ok(pool.rename(&from, &to, None)?),
        CatalogCommand::Quota { group, user: Some(user), limit: Some(limit) } => {
            let size = (limit != "none")
                .then(|| limit.parse::<Size>())
                .transpose()
                .map_err(|why| anyhow!(why))?;
            let bytes = size.map(|size| size.0);
            vec![match group {
                true => CatalogChange::SetGroupQuota { gid: group_id(&user)?, bytes },
                false => CatalogChange::SetQuota { uid: user_id(&user)?, bytes },
            }]
        }
        CatalogCommand::Quota { .. } => return list_quotas(&pool),
        CatalogCommand::Rm { recursive, names } => return delete(&pool, &names, recursive),
        CatalogCommand::Chmod { recursive, mode, names } => {
            let found = resolve(&pool, &names, recursive)?;
            if !recursive {
                mention_open_arrays(&pool, &found, mode)?;
            }
            revisions(&found, |it| {
                let mode = if recursive && !it.is_group { mode & 0o666 } else { mode };
                Edit::SetAccess {
                    name: it.name.clone(),
                    owner: None,
                    group: None,
                    mode: Some(mode),
                }
            })
        }
        CatalogCommand::Chown { recursive, owner, names } => {
            let (user, group) = owner.split_once(':').unwrap_or((&owner, ""));
            let owner = (!user.is_empty()).then(|| user_id(user)).transpose()?;
            let group = (!group.is_empty()).then(|| group_id(group)).transpose()?;
            revisions(&resolve(&pool, &names, recursive)?, |it| Edit::SetAccess {
                name: it.name.clone(),
                owner,
                group,
                mode: None,
            })
        }
        CatalogCommand::Snapshot(SnapshotCommand::Ls) => {
            return list_snapshots(&pool).and_then(|()| schedule::mention_own_failures(&pool));
        }
        CatalogCommand::Snapshot(SnapshotCommand::Schedule(args)) => {
            return schedule::run(&pool, args);
        }
        CatalogCommand::Snapshot(SnapshotCommand::Create { name, prefix }) => {
            vec![CatalogChange::CreateSnapshot { name, prefix }]
        }
        CatalogCommand::Snapshot(SnapshotCommand::Rm { name }) => {
            vec![CatalogChange::DeleteSnapshot { name, unchanged_since: None }]
        }
    };
    make_all(&pool, changes)
}

fn make_all(pool: &Pool, changes: Vec<CatalogChange>) -> Result<()> {
    let steps = changes.len();
    for (done, change) in changes.into_iter().enumerate() {
        match pool.change(change) {
            Err(error) if done > 0 => {
                bail!("{done} of {steps} steps are done. Of the next: {error}")
            }
            Err(error @ Error { kind: ErrorKind::OutcomeUnknown(_), .. }) if steps > 1 => {
                bail!("of the first of {steps} steps: {error}")
            }
            changed => changed?,
        }
    }
    Ok(())
}

/// An array or a group that a command has found.
struct Found {
    id: ArrayId,
    name: String,
    access: Access,
    is_group: bool,
}

impl From<ArrayInfo> for Found {
    fn from(ArrayInfo { id, spec, access, .. }: ArrayInfo) -> Self {
        Self { id, name: spec.name, access, is_group: false }
    }
}

impl From<GroupInfo> for Found {
    fn from(GroupInfo { id, name, access, .. }: GroupInfo) -> Self {
        Self { id, name, access, is_group: true }
    }
}

/// Edits these very arrays and groups in one change, or in as few as their names fit in.
fn revisions(found: &[Found], edit: impl Fn(&Found) -> Edit) -> Vec<CatalogChange> {
    let revise = |some: &[Found]| {
        let expected = some.iter().map(|it| Expected::named(it.id, &it.name)).collect();
        Revision { expected, ..Revision::of(some.iter().map(&edit)) }.into()
    };
    found.chunks(NAMES_PER_CHANGE).map(revise).collect()
}

/// A folder that is closed hides its files, so users expect that of a group.
fn mention_open_arrays(pool: &Pool, found: &[Found], mode: u16) -> Result<()> {
    let closed = 0o044 & !mode;
    let named = BTreeSet::from_iter(found.iter().map(|it| it.id));
    for group in found.iter().filter(|it| it.is_group && closed != 0) {
        let arrays = pool.list_tree(&group.name, false)?.arrays;
        let is_open = |it: &&ArrayInfo| it.access.mode & closed != 0 && !named.contains(&it.id);
        if let Some(open) = arrays.iter().find(is_open) {
            eprintln!(
                "Arrays such as {:?} stay readable: a group's mode does not guard their values. To close them too, use `saltpan chmod -R`.",
                open.spec.name
            );
        }
    }
    Ok(())
}

fn delete(pool: &Pool, names: &[String], recursive: bool) -> Result<()> {
    let named = BTreeSet::from_iter(names.iter().map(|name| name.trim_end_matches('/')));
    let is_covered =
        |name: &str| name.match_indices('/').any(|(end, _)| named.contains(&name[..end]));
    let mut found = resolve(pool, names, false)?;
    found.retain(|it| !(recursive && is_covered(&it.name)));
    found.reverse();
    let deleting = |found| revisions(found, |it| Edit::Delete { name: it.name.clone(), recursive });
    match make_all(pool, deleting(&found)) {
        Err(denied)
            if recursive
                && matches!(
                    denied.downcast_ref(),
                    Some(Error { kind: ErrorKind::PermissionDenied, .. })
                ) =>
        {
            // What others have put in a shared folder does not keep the caller's own arrays there.
            let (mut own, uid) = (resolve(pool, names, true)?, rustix::process::geteuid().as_raw());
            own.retain(|it| it.access.owner == uid && !it.is_group);
            if own.is_empty() {
                return Err(denied);
            }
            make_all(pool, deleting(&own))?;
            bail!("deleted only your own arrays: {denied}")
        }
        deleted => deleted,
    }
}

/// Looks every name up first, so that one mistyped name leaves everything as it is.
fn resolve(pool: &Pool, names: &[String], recursive: bool) -> Result<Vec<Found>> {
    let mut found = Vec::new();
    for name in names.iter().map(|name| name.trim_end_matches('/')) {
        check_name(name)?;
        match pool.open(name) {
            Err(error) if error.reason == Some(Reason::IsGroup) && recursive => {
                let Listing { arrays, groups, .. } = pool.list_tree(name, false)?;
                found.extend(arrays.into_iter().map(Found::from));
                found.extend(groups.into_iter().map(Found::from));
            }
            Err(error) if error.reason == Some(Reason::IsGroup) => {
                found.push(pool.open_group(name)?.into());
            }
            array => found.push(array?.into()),
        }
    }
    found.sort_by(|a, b| a.name.cmp(&b.name));
    found.dedup_by_key(|it| it.id);
    Ok(found)
}

fn list(pool: &Pool, prefix: &str, summarize: bool, only_groups: bool) -> Result<()> {
    let Listing { arrays, groups, .. } = pool.list_tree(prefix, false)?;
    match (summarize, only_groups) {
        (true, _) => list_datasets(prefix, &arrays),
        (_, true) => list_groups(&groups),
        _ => list_arrays(&arrays),
    }?;
    if !only_groups {
        mention_empty(&arrays, &groups);
    }
    let staged =
        if prefix.is_empty() { pool.list_staged(STAGING_PREFIX)?.arrays } else { Vec::new() };
    let staged_bytes = staged.iter().map(|array| array.written_bytes - array.external_bytes).sum();
    if staged_bytes > 0 {
        let size = Size(staged_bytes);
        eprintln!("Unfinished imports and writes hold {size}; see `saltpan ls -s .staging`.");
    }
    Ok(())
}

/// A group that has no arrays would not show in a list of arrays, although its name is taken.
fn mention_empty(arrays: &[ArrayInfo], groups: &[GroupInfo]) {
    let is_empty = |group: &&GroupInfo| {
        let start = group.sort_key();
        let next = arrays.get(arrays.partition_point(|it| it.spec.name < start));
        next.is_none_or(|it| !it.spec.name.starts_with(&start))
    };
    if let [first, others @ ..] = &Vec::from_iter(groups.iter().filter(is_empty))[..] {
        let all = count(1 + others.len(), "group");
        eprintln!(
            "Not shown: {all} with no arrays, such as {:?}; see `saltpan ls -g`.",
            first.name
        );
    }
}

fn list_groups(groups: &[GroupInfo]) -> Result<()> {
    let row = |GroupInfo { name, access, modified_s, unsettled, .. }: &GroupInfo| {
        vec![
            name.clone(),
            user_name(access.owner),
            group_name(access.group),
            format!("{:03o}", access.mode),
            date(*modified_s),
            if *unsettled { "unsettled" } else { "" }.into(),
        ]
    };
    print(&["NAME", "OWNER", "GROUP", "MODE", "CREATED", ""], groups.iter().map(row).collect())
}

fn list_arrays(arrays: &[ArrayInfo]) -> Result<()> {
    let row = |array: &ArrayInfo| {
        let ArrayInfo { spec, access, written_bytes, modified_s, .. } = array;
        let shape: Vec<_> = spec.shape.iter().map(u64::to_string).collect();
        vec![
            spec.name.clone(),
            format!("({})", shape.join(", ")),
            spec.dtype.clone(),
            Size(spec.bytes()).to_string(),
            user_name(access.owner),
            group_name(access.group),
            format!("{:03o}", access.mode),
            Size(*written_bytes).to_string(),
            date(*modified_s),
            if spec.scratch { "scratch".into() } else { elsewhere(&[array]) },
        ]
    };
    let headings =
        ["NAME", "SHAPE", "DTYPE", ">SIZE", "OWNER", "GROUP", "MODE", ">WRITTEN", "MODIFIED", ""];
    print(&headings, arrays.iter().map(row).collect())
}

/// Says how many bytes rest on an archive's files, and how many on other arrays, if any do.
fn elsewhere(arrays: &[&ArrayInfo]) -> String {
    let note = |bytes: fn(&&ArrayInfo) -> u64, how: &str| {
        let total = arrays.iter().map(bytes).fold(0, u64::saturating_add);
        (total > 0).then(|| format!("{} {how}", Size(total)))
    };
    let notes = [
        note(|it| it.external_bytes - it.archived_bytes, "in place"),
        note(|it| it.archived_bytes, "archived"),
        note(|it| it.shared_bytes, "shared"),
    ];
    Vec::from_iter(notes.into_iter().flatten()).join(", ")
}

/// Adds the arrays up by the part of their names that follows `prefix`.
fn list_datasets(prefix: &str, arrays: &[ArrayInfo]) -> Result<()> {
    let mut datasets: BTreeMap<&str, Vec<&ArrayInfo>> = BTreeMap::new();
    for array in arrays {
        let name = &array.spec.name;
        let end = name.match_indices('/').find(|&(at, _)| at > prefix.len());
        datasets.entry(end.map_or(name, |(at, _)| &name[..at])).or_default().push(array);
    }
    let row = |(name, arrays): (&str, Vec<&ArrayInfo>)| {
        let total = |bytes: fn(&&ArrayInfo) -> u64| {
            Size(arrays.iter().map(bytes).fold(0, u64::saturating_add)).to_string()
        };
        let owners: BTreeSet<_> = arrays.iter().map(|array| array.access.owner).collect();
        vec![
            name.into(),
            count(arrays.len(), "array"),
            total(|array| array.spec.bytes()),
            Vec::from_iter(owners.into_iter().map(user_name)).join(","),
            total(|array| array.written_bytes),
            date(arrays.iter().map(|array| array.modified_s).max().unwrap_or(0)),
            elsewhere(&arrays),
        ]
    };
    let headings = ["NAME", "", ">SIZE", "OWNER", ">WRITTEN", "MODIFIED", ""];
    print(&headings, datasets.into_iter().map(row).collect())
}

fn list_snapshots(pool: &Pool) -> Result<()> {
    let rows = pool.snapshots()?.into_iter().map(|snapshot| {
        vec![
            snapshot.name,
            user_name(snapshot.owner),
            snapshot.version.to_string(),
            snapshot.arrays.to_string(),
            date(snapshot.created_s),
        ]
    });
    print(&["NAME", "OWNER", ">VERSION", ">ARRAYS", "CREATED"], rows.collect())
}

fn list_quotas(pool: &Pool) -> Result<()> {
    let directory = pool.status()?.directory.map_err(|why| anyhow!(why))?;
    let rows = directory.users.into_iter().map(|(uid, user)| {
        vec![
            user_name(uid),
            Size(user.stored_bytes).to_string(),
            user.quota_bytes.map_or("none".into(), |bytes| Size(bytes).to_string()),
            Size(user.old_version_bytes).to_string(),
            Size(user.directory_bytes).to_string(),
            Size(user.shared_bytes).to_string(),
        ]
    });
    print(
        &["USER", ">STORED", ">QUOTA", ">OLD VERSIONS", ">DIRECTORY", ">SHARED"],
        rows.collect(),
    )?;
    let rows = directory.group_quotas.into_iter().map(|(gid, it)| {
        vec![group_name(gid), Size(it.stored_bytes).to_string(), Size(it.quota_bytes).to_string()]
    });
    print(&["GROUP", ">STORED", ">QUOTA"], rows.collect())
}

fn print(headings: &[&str], rows: Vec<Vec<String>>) -> Result<()> {
    if rows.is_empty() { Ok(()) } else { Ok(table::print(headings, rows)?) }
}
