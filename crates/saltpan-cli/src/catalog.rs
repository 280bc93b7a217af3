//! Arrays, snapshots and quotas.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use clap::Subcommand;
use saltpan_client::Pool;
use saltpan_proto::{
    AccessEdit, ArrayInfo, CatalogChange, Error, Expected, Revision, STAGING_PREFIX, Size,
    check_name,
};

use crate::accounts::{group_id, group_name, user_id, user_name};
use crate::table;
use crate::target::Target;
use crate::words::{count, date};

/// So many of the longest names fit in one message.
const ARRAYS_PER_CHANGE: usize = 8192;

#[derive(Subcommand)]
pub enum CatalogCommand {
    /// List arrays
    Ls {
        /// Only this array and those under it
        prefix: Option<String>,
        /// One line for each dataset, with its totals
        #[arg(short, long)]
        summarize: bool,
    },
    /// Rename an array, or a dataset: all the arrays under a name, at once
    Mv {
        /// Its name now
        from: String,
        /// A name that has no arrays at or under it
        to: String,
    },
    /// Delete arrays
    Rm {
        /// Also every array under each name
        #[arg(short, long)]
        // Off by default, so that one name deletes one array. It saves naming each; there is no
        // gain to measure. Use it to delete a dataset. See journal/bug-DS12-empty-names.md.
        recursive: bool,
        /// The arrays
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Change who may read and write arrays
    Chmod {
        /// In octal, such as 640
        #[arg(value_parser = mode)]
        mode: u16,
        /// The arrays
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Change the owner or group of arrays
    Chown {
        /// USER, USER:GROUP or :GROUP
        owner: String,
        /// The arrays
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Remove arrays from other users' snapshots, and close their old versions to those users
    Purge {
        /// The arrays, which may have been deleted
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Show what each user stores, or limit one user
    Quota {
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
}

fn mode(text: &str) -> Result<u16, &'static str> {
    u16::from_str_radix(text, 8)
        .ok()
        .filter(|&mode| mode <= 0o777)
        .ok_or("write a mode in octal, like 640")
}

pub fn run(target: &Target, command: CatalogCommand) -> Result<()> {
    let pool = target.connect()?;
    let changes = match command {
        CatalogCommand::Ls { prefix, summarize } => {
            return list(&pool, prefix.unwrap_or_default().trim_end_matches('/'), summarize);
        }
        CatalogCommand::Mv { from, to } => {
            for name in pool.move_arrays(&from, &to)? {
                eprintln!("saltpan: warning: {name:?} is another user's, and stays");
            }
            return Ok(());
        }
        CatalogCommand::Quota { user: Some(user), limit: Some(limit) } => {
            let size = (limit != "none")
                .then(|| limit.parse::<Size>())
                .transpose()
                .map_err(|why| anyhow!(why))?;
            vec![CatalogChange::SetQuota { uid: user_id(&user)?, bytes: size.map(|size| size.0) }]
        }
        CatalogCommand::Quota { .. } => return list_quotas(&pool),
        CatalogCommand::Rm { recursive, names } => {
            return delete(&pool, resolve(&pool, &names, recursive)?);
        }
        CatalogCommand::Chmod { mode, names } => {
            revisions(&resolve(&pool, &names, false)?, |it, name| {
                it.access.push(AccessEdit { name, owner: None, group: None, mode: Some(mode) });
            })
        }
        CatalogCommand::Chown { owner, names } => {
            let (user, group) = owner.split_once(':').unwrap_or((&owner, ""));
            let owner = (!user.is_empty()).then(|| user_id(user)).transpose()?;
            let group = (!group.is_empty()).then(|| group_id(group)).transpose()?;
            revisions(&resolve(&pool, &names, false)?, |it, name| {
                it.access.push(AccessEdit { name, owner, group, mode: None });
            })
        }
        CatalogCommand::Purge { names } => {
            names.into_iter().map(|name| CatalogChange::Purge { name }).collect()
        }
        CatalogCommand::Snapshot(SnapshotCommand::Ls) => return list_snapshots(&pool),
        CatalogCommand::Snapshot(SnapshotCommand::Create { name, prefix }) => {
            vec![CatalogChange::CreateSnapshot { name, prefix }]
        }
        CatalogCommand::Snapshot(SnapshotCommand::Rm { name }) => {
            vec![CatalogChange::DeleteSnapshot { name }]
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
            Err(error @ Error::OutcomeUnknown(_)) if steps > 1 => {
                bail!("of the first of {steps} steps: {error}")
            }
            changed => changed?,
        }
    }
    Ok(())
}

/// Edits these very arrays in one change, or in as few as their names fit in.
fn revisions(arrays: &[ArrayInfo], edit: impl Fn(&mut Revision, String)) -> Vec<CatalogChange> {
    let revise = |arrays: &[ArrayInfo]| {
        let expected = arrays.iter().map(Expected::named).collect();
        let mut revision = Revision { expected, ..Revision::default() };
        arrays.iter().for_each(|array| edit(&mut revision, array.spec.name.clone()));
        revision.into()
    };
    arrays.chunks(ARRAYS_PER_CHANGE).map(revise).collect()
}

/// Other users' arrays do not keep the caller's own, since anyone can put one among a dataset's.
fn delete(pool: &Pool, arrays: Vec<ArrayInfo>) -> Result<()> {
    let deleting = |arrays: &[ArrayInfo]| revisions(arrays, |it, name| it.deleted.push(name));
    let uid = rustix::process::geteuid().as_raw();
    let (own, others): (Vec<_>, Vec<_>) = arrays.into_iter().partition(|it| it.access.owner == uid);
    // Only an operator may delete any of the others, so a denial comes with the first change.
    let all = [&others[..], &own].concat();
    match make_all(pool, deleting(&all)) {
        Err(denied)
            if !own.is_empty()
                && matches!(denied.downcast_ref(), Some(Error::PermissionDenied(_))) =>
        {
            make_all(pool, deleting(&own))?;
            bail!("deleted only your own arrays: {denied}")
        }
        deleted => deleted,
    }
}

/// Looks every name up first, so that one mistyped name leaves all the arrays as they are.
fn resolve(pool: &Pool, names: &[String], recursive: bool) -> Result<Vec<ArrayInfo>> {
    let mut found = BTreeMap::new();
    for name in names {
        let name = if recursive { name.trim_end_matches('/') } else { name };
        check_name(name)?;
        let arrays = if recursive { pool.list(name)? } else { vec![pool.open(name)?] };
        ensure!(!arrays.is_empty(), "there is no array at or under {name:?}; see `saltpan ls`");
        found.extend(arrays.into_iter().map(|array| (array.spec.name.clone(), array)));
    }
    Ok(found.into_values().collect())
}

fn list(pool: &Pool, prefix: &str, summarize: bool) -> Result<()> {
    let is_hidden = |it: &ArrayInfo| prefix.is_empty() && it.spec.name.starts_with(STAGING_PREFIX);
    let (staged, arrays): (Vec<_>, Vec<_>) = pool.list(prefix)?.into_iter().partition(is_hidden);
    if summarize { list_datasets(prefix, &arrays) } else { list_arrays(&arrays) }?;
    let staged_bytes = staged.iter().map(|array| array.written_bytes).sum();
    if staged_bytes > 0 {
        let size = Size(staged_bytes);
        eprintln!("Unfinished imports and writes hold {size}; see `saltpan ls -s .staging`.");
    }
    Ok(())
}

fn list_arrays(arrays: &[ArrayInfo]) -> Result<()> {
    let row = |ArrayInfo { spec, access, written_bytes, modified_s, .. }: &ArrayInfo| {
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
            if spec.scratch { "scratch" } else { "" }.into(),
        ]
    };
    let headings =
        ["NAME", "SHAPE", "DTYPE", ">SIZE", "OWNER", "GROUP", "MODE", ">WRITTEN", "MODIFIED", ""];
    print(&headings, arrays.iter().map(row).collect())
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
        ]
    };
    let headings = ["NAME", "", ">SIZE", "OWNER", ">WRITTEN", "MODIFIED"];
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
    let users = pool.status()?.directory.map_err(|why| anyhow!(why))?.users;
    let rows = users.into_iter().map(|(uid, user)| {
        vec![
            user_name(uid),
            Size(user.stored_bytes).to_string(),
            user.quota_bytes.map_or("none".into(), |bytes| Size(bytes).to_string()),
            Size(user.old_version_bytes).to_string(),
            Size(user.directory_bytes).to_string(),
        ]
    });
    print(&["USER", ">STORED", ">QUOTA", ">OLD VERSIONS", ">DIRECTORY"], rows.collect())
}

fn print(headings: &[&str], rows: Vec<Vec<String>>) -> Result<()> {
    if rows.is_empty() { Ok(()) } else { Ok(table::print(headings, rows)?) }
}
