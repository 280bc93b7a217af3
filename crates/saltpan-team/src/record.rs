//! What the pool keeps of a job: the private array `.jobs-UID/NAME`.
//!
//! Its bytes are the checkpoint. Its attributes are the [`Plan`], which changes only by
//! compare-and-swap, and only when the ranks that are running must commit no more.

use std::ffi::OsString;
use std::time::SystemTime;

use saltpan_proto::shell;
use saltpan_proto::team::{JOBS_PREFIX, Progress, TeamSpec};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

pub use super::fence::Fence;
pub use super::slurm::Submission;
use crate::checkpoint::{self, Checkpoint};
use crate::step_log;
use crate::undo::{self, UndoLogs};
use saltpan_client::guard::exempt;
use saltpan_client::{
    ArrayInfo, ArraySpec, Edit, Error, ErrorKind, NodeId, Pool, Result, Revision,
};

/// A user keeps this many records. Beyond that, the oldest go if they are finished or [`STALE_S`] old.
const KEPT_RECORDS: usize = 256;
const STALE_S: u64 = 30 * 86_400;
const KEPT_RESTARTS: usize = 32;
/// The attributes of what a restore from a backup leaves in place of a record.
const RESTORED: &str = r#"{"restored":true}"#;

/// A job, and who runs it where. Every user can read this, so it quotes nothing of the program's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The [`digest`] of its command, whose arguments may be secret.
    pub command: String,
    /// The [`folder_digest`] of where it was started. Older records have none.
    #[serde(default)]
    pub folder: Option<String>,
    /// Without a launcher: the [`digest`] of its `SALTPAN_JOB`, if it had one.
    #[serde(default)]
    pub label: Option<String>,
    /// How many ranks it has.
    pub ranks: u32,
    /// Names the launchers that were started together, and that now own the job.
    pub launch: String,
    /// How often Slurm had requeued the job by then.
    pub requeues: u32,
    /// The Slurm job that last ran it, if it is named by that job's id. Release 0.4 kept none.
    #[serde(default)]
    pub submission: Option<Submission>,
    /// How often the ranks have been started.
    pub attempt: u32,
    /// The node of each rank.
    pub placement: Vec<NodeId>,
    /// Whether the user has let it be started again. No job of release 0.3 may be.
    #[serde(default)]
    pub is_restartable: bool,
    /// Its latest restarts.
    pub restarts: Vec<Restart>,
    /// The restarts in a row with no step committed between them.
    pub fruitless_restarts: u32,
    /// The nodes that those restarts have left, because other nodes of the job could not reach them.
    #[serde(default)]
    pub shunned: Vec<NodeId>,
    /// Without a launcher: whether rank 0 has used steps, and then exited with success.
    #[serde(default)]
    pub has_ended: bool,
    /// How it stands.
    pub phase: Phase,
}

impl Plan {
    /// The team of its attempt.
    pub fn team(&self) -> TeamSpec {
        let key = format!("{}#{}", self.launch, self.attempt);
        TeamSpec { key, size: self.ranks, join_timeout_ms: None }
    }

    /// The attempt whose [`Self::team`] has this key.
    pub(crate) fn attempt_of(team: &str) -> u32 {
        team.rsplit_once('#').and_then(|it| it.1.parse().ok()).unwrap_or(0)
    }

    /// Whether it is not the Slurm job's that has its id now, but an earlier one's.
    pub fn is_of_other_job(&self, own: &Submission) -> bool {
        match &self.submission {
            Some(then) => own.is_other_than(then),
            None => own.is_first() && self.phase == Phase::Finished,
        }
    }

    /// Adds to the latest restarts.
    pub fn note_restart(&mut self, at_s: u64, after_steps: u64, why: String) {
        self.restarts.push(Restart { at_s, after_steps, why });
        self.restarts.drain(..self.restarts.len().saturating_sub(KEPT_RESTARTS));
    }
}

/// How a job stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// Its launchers are finding each other.
    #[default]
    Starting,
    /// Its ranks run, unless all its launchers have died.
    Running,
    /// Every rank has exited with success.
    Finished,
    /// It has ended early.
    Stopped {
        /// The exit status.
        status: u8,
        /// What happened.
        why: String,
    },
}

/// One restart of a job's ranks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// When, in seconds since 1970.
    pub at_s: u64,
    /// How many steps had been committed.
    pub after_steps: u64,
    /// What happened.
    pub why: String,
}

/// Stands for a command line.
pub fn digest(words: impl IntoIterator<Item = OsString>) -> String {
    let words = Vec::from_iter(words.into_iter().map(OsString::into_encoded_bytes));
    format!("{:016x}", XxHash3_128::oneshot(&words.join(&0)) as u64)
}

/// Stands for the working folder, in which the same command line may mean another program.
pub fn folder_digest() -> String {
    digest([std::env::current_dir().unwrap_or_default().into()])
}

/// A job's record, as it was when it was read.
#[derive(Clone, Debug)]
pub struct Record {
    /// What its attributes say.
    pub plan: Plan,
    array: ArrayInfo,
}

impl Record {
    /// That of this user's job of this name.
    pub fn read(pool: &Pool, name: &str) -> Result<Option<Self>> {
        Self::read_of(pool, own_uid(), name)
    }

    /// That of any user's job.
    pub fn read_of(pool: &Pool, uid: u32, name: &str) -> Result<Option<Self>> {
        match pool.open(&format!("{JOBS_PREFIX}{uid}/{name}")) {
            Ok(array) => Self::parse(array, uid).map(Some),
            Err(
                Error { kind: ErrorKind::NotFound, .. } | Error { kind: ErrorKind::BadValue, .. },
            ) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Those of a user's whose names begin so, the oldest first.
    pub fn list(pool: &Pool, uid: u32, start: &str) -> Result<Vec<Self>> {
        let mut arrays = pool.list_tree(&format!("{JOBS_PREFIX}{uid}"), false)?.arrays;
        arrays.sort_by_key(|array| array.position);
        let names = arrays.iter().map(|it| name_of(&it.spec.name));
        let names = names.filter(|name| name.starts_with(start));
        names.filter_map(|name| Self::read_of(pool, uid, name).transpose()).collect()
    }

    pub(crate) fn parse_own(array: ArrayInfo) -> Result<Self> {
        Self::parse(array, own_uid())
    }

    fn parse(array: ArrayInfo, uid: u32) -> Result<Self> {
        let name = &array.spec.name;
        check_owner(name, array.access.owner, uid)?;
        if array.spec.attrs == RESTORED {
            return Err(Error::bad_value(format!(
                "job {} ran before this pool was restored from a backup, which lacks its progress; \
                 choose another --name, or `saltpan rm {}` to run it from its start",
                name_of(name),
                shell::operand(name)
            )));
        }
        let plan = serde_json::from_str(&array.spec.attrs)
            .map_err(|_| Error::bad_value(format!("{name:?} is no job's record; delete it")))?;
        Ok(Self { plan, array })
    }

    /// Fails with `AlreadyExists` if there is one.
    pub fn create(pool: &Pool, name: &str, plan: &Plan) -> Result<()> {
        let folder = format!("{JOBS_PREFIX}{}", own_uid());
        let spec = ArraySpec {
            name: format!("{folder}/{name}"),
            shape: vec![checkpoint::capacity_bytes(plan.ranks)],
            dtype: "|u1".into(),
            item_bytes: 1,
            scratch: false,
            attrs: json(plan),
            fill: Default::default(),
            dims: None,
            storage: String::new(),
        };
        exempt(|| {
            let group =
                pool.create_group(&folder, ["{}", "{}"].map(Into::into), Some(0o700), true)?;
            check_owner(&folder, group.access.owner, own_uid())?;
            pool.change(Edit::CreateArray { spec, mode: Some(0o600) }.into())?;
            // The next job tries again.
            let _ = prune(pool, &folder);
            Ok(())
        })
    }

    /// Its name in the pool.
    pub fn path(&self) -> &str {
        &self.array.spec.name
    }

    pub(crate) fn name(&self) -> &str {
        name_of(self.path())
    }

    /// Fails if the plan is no longer the one that was read.
    pub fn replace(&self, pool: &Pool, plan: &Plan) -> Result<()> {
        let ArraySpec { name, attrs, .. } = self.array.spec.clone();
        let edit = Edit::SetAttrs { name, attrs: json(plan), replacing: Some(attrs) };
        exempt(|| pool.change(edit.into()))
    }

    /// Frees its name for another job, and gives the one that it has now. Fails if the plan is no longer
    /// the one that was read.
    pub fn put_away(&self, pool: &Pool) -> Result<String> {
        let ArraySpec { name, attrs, .. } = self.array.spec.clone();
        let away = format!("earlier-{:x}-{}", self.array.id.0, self.name());
        let to = format!("{JOBS_PREFIX}{}/{away}", own_uid());
        let same =
            Edit::SetAttrs { name: name.clone(), attrs: attrs.clone(), replacing: Some(attrs) };
        let rename = Edit::Rename { names: vec![(name, to)], replace: false, inherit: false };
        exempt(|| pool.change(Revision::of([same, rename]).into())).map(|()| away)
    }

    /// The fence for the plan's attempt. `None` if the plan has changed since it was read.
    pub fn fence(&self, pool: &Pool) -> Result<Option<Fence>> {
        let (version, is_restart) = (pool.version()?, self.plan.attempt > 1);
        let now = pool.open(self.path())?;
        let is_same = now.id == self.array.id && now.spec.attrs == self.array.spec.attrs;
        Ok(is_same.then_some(Fence { pool: pool.id(), record: now.id, version, is_restart }))
    }

    /// What the job has committed.
    pub fn progress(&self, pool: &Pool) -> Result<Progress> {
        exempt(|| Checkpoint::open(pool, self.array.id))?.progress()
    }

    /// For the launcher of a job that has finished: deletes the undo log of the code after its last loop.
    pub fn discard_undo_log(&self, pool: &Pool) -> Result<()> {
        let logs = UndoLogs::new(undo::base(), pool.id(), self.array.id, self.plan.attempt);
        self.progress(pool).map(|it| logs.discard_last(it.total_steps))
    }

    /// The lines that its committed steps have logged, in pieces that may end inside a character.
    pub fn log(&self, pool: &Pool) -> Result<impl Iterator<Item = Result<Vec<u8>>> + use<>> {
        step_log::read(exempt(|| Checkpoint::open(pool, self.array.id))?, self.plan.ranks)
    }
}

fn name_of(path: &str) -> &str {
    path.split_once('/').map_or(path, |(_, name)| name)
}

fn prune(pool: &Pool, folder: &str) -> Result<()> {
    let mut arrays = pool.list_tree(folder, false)?.arrays;
    arrays.sort_by_key(|array| std::cmp::Reverse(array.position));
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let may_go = |array: &ArrayInfo| {
        let record = || Record::parse(pool.open(&array.spec.name)?, own_uid());
        array.modified_s + STALE_S < now_s
            || record().is_ok_and(|it| it.plan.phase == Phase::Finished)
    };
    // Each job adds one record, so a look at both ends of the surplus keeps up.
    let surplus = arrays.get(KEPT_RECORDS..).unwrap_or_default();
    let (newer, older) = surplus.split_at(surplus.len().min(4));
    let going = newer.iter().chain(older.iter().rev().take(4)).filter(|it| may_go(it));
    let edits = going.map(|it| Edit::Delete { name: it.spec.name.clone(), recursive: false });
    let revision = Revision::of(edits);
    if revision.edits.is_empty() { Ok(()) } else { pool.change(revision.into()) }
}

fn check_owner(name: &str, owner: u32, uid: u32) -> Result<()> {
    let problem = || format!("{name:?} belongs to user {owner}; ask an operator to delete it");
    (owner == uid).then_some(()).ok_or_else(|| Error::permission_denied(problem()))
}

fn json(plan: &Plan) -> String {
    serde_json::to_string(plan).expect("a plan is plain data")
}

pub(crate) fn own_uid() -> u32 {
    rustix::process::geteuid().as_raw()
}
