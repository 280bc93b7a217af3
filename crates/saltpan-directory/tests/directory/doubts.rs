//! Changes that a rebuild cannot vouch for: nothing shows them until they are kept or undone.

use std::collections::BTreeMap;

use proptest::prelude::*;
use saltpan_directory::{Directory, Replay};
use saltpan_proto::directory::{Answer, Applied, Command, Query};
use saltpan_proto::{
    ArrayId, ArrayListing, CatalogChange, Doubt, Edit, Error, ErrorKind, Index, Outcome, Reason,
    Result, TreePage, TxnId, Version,
};

use crate::pool::{Pool, spec, update};

impl Pool {
    /// Returns the directory as it is. What is logged from now on is not known to be committed.
    pub fn start_tail(&mut self) -> Directory {
        self.tail = Some(Vec::new());
        self.directory.clone()
    }

    /// Rebuilds the directory, restarts the nodes, and collects all that nothing keeps.
    pub fn rebuild(&mut self, certain: Directory) {
        let mut replay = Replay::new(certain);
        for (version, command, allowance) in self.tail.take().unwrap_or_default() {
            replay.apply(version, command, allowance);
        }
        self.directory = replay.finish(Version(self.version().0 + 1000));
        (0..self.directory.membership().members.len() as u32).for_each(|node| self.start(node));
        let (txn, change) = (self.txn(0), CatalogChange::AcceptRecovery { is_for_everyone: true });
        let user = crate::pool::user(0);
        assert!(self.apply(Command::Catalog { txn, user, change, fresh_id: ArrayId(0) }).is_ok());
        self.collect(&[]);
        self.restore();
    }

    pub fn doubts(&self) -> Vec<Doubt> {
        let answer = self.directory.query(&Query::Doubts { after: 0 });
        let Ok(Answer::Doubts(doubts)) = answer else { panic!("{answer:?}") };
        doubts
    }

    fn settle(&mut self, uid: u32, doubt: u64, outcome: Outcome) -> Result<()> {
        self.catalog(uid, CatalogChange::Settle { doubt, outcome }).map(drop)
    }

    pub fn outcome(&mut self, txn: TxnId) -> Result<Outcome> {
        let Applied::Outcome(outcome) = self.apply(Command::Refuse { txn })? else { panic!() };
        Ok(outcome)
    }

    fn listing(&self, prefix: &str, snapshot: Option<&str>) -> Result<TreePage> {
        let (prefix, snapshot) = (prefix.into(), snapshot.map(Into::into));
        let listing = ArrayListing { prefix, snapshot, with_attrs: true, ..Default::default() };
        let Answer::Arrays(page) = self.directory.query(&Query::Arrays(listing))? else { panic!() };
        Ok(page)
    }

    fn id_of(&self, name: &str) -> Result<ArrayId> {
        let answer = self.directory.query(&Query::Array { name: name.into() })?;
        let Answer::Array(array) = answer else { panic!() };
        Ok(array.id)
    }

    /// By name, all that a user can see of each array and group, its id apart.
    fn contents(&self, snapshot: Option<&str>) -> BTreeMap<String, String> {
        let page = self.listing("", snapshot).expect("nothing is in doubt");
        let groups = page.groups.into_iter();
        let groups =
            groups.map(|it| (it.name, format!("{:?}", (it.attrs, it.access, it.position))));
        let arrays = page.items.into_iter().map(|it| {
            let pieces = self.map(it.id, page.version, 0..it.spec.bytes()).expect("it is kept");
            let sources =
                pieces.iter().flat_map(|it| it.bytes.clone().map(|at| it.clip(&(at..at + 1))));
            let seen = (&it.spec, it.access, it.position, Vec::from_iter(sources));
            (it.spec.name.clone(), format!("{seen:?}"))
        });
        groups.chain(arrays).collect()
    }

    fn snapshot_names(&self) -> Vec<String> {
        let answer = self.directory.query(&Query::Snapshots { after: None });
        let Ok(Answer::Snapshots(page)) = answer else { panic!("{answer:?}") };
        page.items.into_iter().map(|it| it.name).collect()
    }

    /// The contents of the pool and of each snapshot.
    fn with_snapshots(&self) -> BTreeMap<Option<String>, BTreeMap<String, String>> {
        let all = self.snapshot_names().into_iter().map(Some).chain([None]);
        all.map(|name| (name.clone(), self.contents(name.as_deref()))).collect()
    }

    /// The newest first, and also those that open again.
    fn settle_all(&mut self, outcome: Outcome) {
        while let Some(doubt) = self.doubts().pop() {
            self.settle(0, doubt.id, outcome).expect("an operator may");
            self.collect(&[]);
        }
    }

    fn snapshot(&mut self, name: &str, prefix: &str) -> Result<ArrayId> {
        self.catalog(1, CatalogChange::CreateSnapshot { name: name.into(), prefix: prefix.into() })
    }

    fn delete_snapshot(&mut self, uid: u32, name: &str) -> Result<ArrayId> {
        self.catalog(
            uid,
            CatalogChange::DeleteSnapshot { name: name.into(), unchanged_since: None },
        )
    }
}

fn is_in_doubt<T>(result: Result<T>) -> bool {
    result.is_err_and(|error| error.reason == Some(Reason::InDoubt))
}

fn delete(name: &str) -> Edit {
    Edit::Delete { name: name.into(), recursive: true }
}

fn rename(from: &str, to: &str) -> Edit {
    Edit::Rename { names: vec![(from.into(), to.into())], replace: true, inherit: false }
}

fn set_attrs(name: &str, attrs: &str) -> Edit {
    Edit::SetAttrs { name: name.into(), attrs: attrs.into(), replacing: None }
}

#[test]
fn a_write_in_doubt_stops_every_use_of_its_array_and_no_other() {
    let mut pool = Pool::new(3);
    let [array, other] = ["g/a", "g/b"].map(|name| pool.create(spec(name, &[8])));
    pool.write(array, 0..8);
    let certain = pool.start_tail();
    let txn = pool.write(array, 2..4).holders[0].expect("it was placed").placed_by;
    pool.rebuild(certain);

    let [Doubt { id, ref names, ref transactions, before: Some(ref before), .. }] =
        pool.doubts()[..]
    else {
        panic!("{:?}", pool.doubts())
    };
    assert_eq!((&names[..], &transactions[..]), (&["g/a".to_string()][..], &[txn][..]));
    assert_eq!(pool.status().doubts, 1);
    assert_eq!(pool.outcome(txn), Err(Error::outcome_unknown(txn)));
    let (locker, append) = (pool.txn(0), pool.append_record(array, 1));
    assert!(is_in_doubt(pool.id_of("g/a")));
    assert!(is_in_doubt(pool.begin(array, Index::default(), None)));
    assert!(is_in_doubt(pool.begin(array, Index::default(), Some(pool.version()))));
    assert!(is_in_doubt(pool.lock_as(locker, 1, &[update(array, 0..1)])));
    assert!(is_in_doubt(pool.apply(Command::Commit(append))));
    for edit in
        [delete("g/a"), delete("g"), rename("g", "h"), rename("g/b", "g/a"), set_attrs("g/a", "{}")]
    {
        assert!(is_in_doubt(pool.edit(1, edit)));
    }
    let (source, version, name) = (array, pool.version(), "g/b".into());
    assert!(is_in_doubt(
        pool.catalog(1, CatalogChange::Reflink { source, version, name, bytes: 0..8 })
    ));
    assert!(is_in_doubt(pool.snapshot("all", "")));
    assert!(is_in_doubt(pool.delete_snapshot(0, before)));

    pool.write(other, 0..8);
    assert_eq!(pool.listing("g", None).map(|page| page.items.len()), Ok(2));
    let version = pool.listing("", Some(before)).expect("it can be looked at").version;
    assert!(pool.begin(array, Index::default(), Some(version)).is_ok());

    assert!(matches!(
        pool.settle(2, id, Outcome::Committed),
        Err(Error { kind: ErrorKind::PermissionDenied, .. })
    ));
    pool.settle(1, id, Outcome::Committed).expect("it is the owner");
    assert_eq!(pool.outcome(txn), Ok(Outcome::Committed));
    assert!(pool.begin(array, Index::default(), None).is_ok());
    assert_eq!(pool.settle(1, id, Outcome::Committed), Ok(()));
    assert!(matches!(
        pool.settle(1, id, Outcome::Refused),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));
    assert!(matches!(
        pool.settle(0, id + 1, Outcome::Refused),
        Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
    ));
}

#[test]
fn a_name_whose_deletion_is_in_doubt_is_neither_missing_nor_free() {
    let mut pool = Pool::new(3);
    let [array, _] = ["g/a", "h/a"].map(|name| pool.create(spec(name, &[8])));
    let certain = pool.start_tail();
    pool.edit(1, delete("g/a")).expect("it is there");
    pool.rebuild(certain);
    assert!(is_in_doubt(pool.id_of("g/a")));
    assert!(is_in_doubt(pool.begin(array, Index::default(), None)));
    assert!(is_in_doubt(pool.edit(1, Edit::create_group("g/a/b", None))));
    assert!(is_in_doubt(pool.listing("g", None)) && is_in_doubt(pool.listing("", None)));
    assert!(pool.listing("h", None).is_ok());
}

#[test]
fn only_an_operator_settles_what_concerns_two_users_or_a_quota() {
    let mut pool = Pool::new(3);
    pool.create(spec("a", &[8]));
    let certain = pool.start_tail();
    let give = Edit::SetAccess { name: "a".into(), owner: Some(2), group: None, mode: None };
    pool.edit(0, give).expect("an operator may");
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(5) }).expect("an operator may");
    pool.rebuild(certain);
    assert_eq!(pool.doubts().len(), 2);
    for Doubt { id, .. } in pool.doubts() {
        for uid in [1, 2] {
            assert!(matches!(
                pool.settle(uid, id, Outcome::Refused),
                Err(Error { kind: ErrorKind::PermissionDenied, .. })
            ));
        }
        pool.settle(0, id, Outcome::Refused).expect("an operator may");
    }
    assert!(pool.directory.membership().quotas.is_empty());
    assert_eq!(pool.listing("a", None).map(|page| page.items[0].access.owner), Ok(1));
}

#[test]
fn a_snapshot_that_was_replaced_in_doubt_can_be_either_one() {
    for outcome in [Outcome::Committed, Outcome::Refused] {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[8]));
        pool.write(array, 0..8);
        pool.snapshot("latest", "a").expect("the name is free");
        pool.write(array, 0..8);
        let (old, certain) = (pool.contents(Some("latest")), pool.start_tail());
        pool.delete_snapshot(1, "latest").expect("it is there");
        pool.collect(&[]);
        pool.snapshot("latest", "a").expect("the name is free");
        let new = pool.contents(Some("latest"));
        pool.rebuild(certain);
        assert!(is_in_doubt(pool.listing("", Some("latest"))));
        pool.settle(1, pool.doubts()[0].id, outcome).expect("it is the owner");
        pool.collect(&[]);
        assert_eq!(
            pool.contents(Some("latest")),
            if outcome == Outcome::Refused { old } else { new }
        );
    }
}

#[test]
fn a_purge_in_doubt_hides_the_old_versions_and_destroys_them_only_once_it_is_kept() {
    for (outcome, left) in [(Outcome::Committed, 0), (Outcome::Refused, 1)] {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[8]));
        let backup = CatalogChange::CreateSnapshot { name: "backup".into(), prefix: "a".into() };
        pool.catalog(0, backup).expect("the name is free");
        let (version, certain) = (pool.version(), pool.start_tail());
        pool.catalog(1, CatalogChange::Purge { name: "a".into(), unchanged_since: None })
            .expect("it owns it");
        pool.rebuild(certain);
        assert!(is_in_doubt(pool.begin(array, Index::default(), Some(version))));
        pool.settle(1, pool.doubts()[0].id, outcome).expect("it is the owner");
        assert_eq!(pool.contents(Some("backup")).len(), left);
    }
}

#[test]
fn a_purge_that_is_kept_does_what_it_would_have_done_at_its_place_in_the_log() {
    type Step = fn(&mut Pool) -> Result<ArrayId>;
    fn back_up(pool: &mut Pool, name: &str) -> Result<ArrayId> {
        pool.catalog(0, CatalogChange::CreateSnapshot { name: name.into(), prefix: "".into() })
    }
    let purge: Step =
        |it| it.catalog(1, CatalogChange::Purge { name: "draft".into(), unchanged_since: None });
    let (replace, move_on): (Step, Step) =
        (|it| it.replace(1, "final", "draft"), |it| it.replace(1, "draft", "moved"));
    let tails: [&[Step]; 4] = [
        &[purge, replace],
        &[replace, purge],
        &[replace, purge, move_on],
        &[purge, |it| back_up(it, "later")],
    ];
    for tail in tails {
        let mut pool = Pool::new(3);
        ["draft", "final"].into_iter().for_each(|name| _ = pool.create(spec(name, &[8])));
        back_up(&mut pool, "nightly").expect("the name is free");
        let certain = pool.start_tail();
        tail.iter().for_each(|step| _ = step(&mut pool).expect("it is allowed"));
        let undisturbed = pool.with_snapshots();
        pool.rebuild(certain);
        pool.settle_all(Outcome::Committed);
        assert_eq!(pool.with_snapshots(), undisturbed);
    }
}

#[test]
fn a_snapshot_whose_deletion_is_undone_comes_back_without_what_was_purged() {
    for (snapshots_owner, is_renamed, left) in [(0, false, 1), (0, true, 1), (1, false, 2)] {
        let mut pool = Pool::new(3);
        for name in ["secret", "other"] {
            let array = pool.create(spec(name, &[8]));
            pool.write(array, 0..8);
        }
        let nightly = CatalogChange::CreateSnapshot { name: "nightly".into(), prefix: "".into() };
        pool.catalog(snapshots_owner, nightly).expect("the name is free");
        if is_renamed {
            pool.replace(1, "secret", "moved").expect("it owns it");
        }
        let certain = pool.start_tail();
        pool.delete_snapshot(0, "nightly").expect("it is there");
        pool.rebuild(certain);
        pool.catalog(1, CatalogChange::Purge { name: "secret".into(), unchanged_since: None })
            .expect("it owns it");
        pool.collect(&[]);
        pool.settle_all(Outcome::Refused);
        pool.restore();
        let contents = pool.contents(Some("nightly"));
        assert!(contents.len() == left && contents.contains_key("other"), "{contents:?}");
    }
}

#[test]
fn a_quota_in_doubt_cannot_be_set_until_it_is_settled() {
    let mut pool = Pool::new(3);
    let quota = |uid, bytes| CatalogChange::SetQuota { uid, bytes: Some(bytes) };
    let certain = pool.start_tail();
    pool.catalog(0, quota(1, 2)).expect("an operator may");
    pool.rebuild(certain);
    assert!(is_in_doubt(pool.catalog(0, quota(1, 3))));
    assert!(pool.catalog(0, quota(2, 3)).is_ok());
    pool.settle_all(Outcome::Refused);
    assert!(pool.catalog(0, quota(1, 3)).is_ok());
    assert_eq!(pool.directory.membership().quotas, [(1, 3), (2, 3)].into());
}

#[test]
fn nor_can_a_unix_groups() {
    let mut pool = Pool::new(3);
    let quota = |gid, bytes| CatalogChange::SetGroupQuota { gid, bytes: Some(bytes) };
    pool.catalog(0, quota(1, 1)).expect("an operator may");
    let certain = pool.start_tail();
    pool.catalog(0, quota(1, 2)).expect("an operator may");
    pool.rebuild(certain);
    assert!(is_in_doubt(pool.catalog(0, quota(1, 3))));
    assert!(pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(3) }).is_ok());
    pool.settle_all(Outcome::Refused);
    assert_eq!(pool.status().group_quotas[&1].quota_bytes, 1);
}

#[test]
fn a_commit_that_needed_the_room_of_a_collection_is_not_dropped() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100 << 20]));
    let certain = pool.start_tail();
    // Together these versions would fill the flash twice.
    for _ in 0..20 {
        pool.write(array, 0..100 << 20);
        pool.collect(&[]);
    }
    let append = pool.append_record(array, 8);
    let txn = append.txn;
    let committed = pool.must(Command::Commit(append.clone()));
    pool.rebuild(certain);
    pool.settle(1, pool.doubts()[0].id, Outcome::Committed).expect("it is the owner");
    assert_eq!(pool.outcome(txn), Ok(Outcome::Committed));
    assert_eq!(pool.apply(Command::Commit(append)), Ok(committed));
    assert_eq!(pool.status().stored_bytes, (100 << 20) + 8);
}

#[test]
fn a_decision_in_the_tail_of_a_later_rebuild_is_in_doubt_itself() {
    let both = [Outcome::Committed, Outcome::Refused];
    for (decision, second) in both.into_iter().flat_map(|it| both.map(|other| (it, other))) {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[8]));
        pool.write(array, 0..8);
        let (before, certain) = (pool.contents(None), pool.start_tail());
        let txn = pool.write(array, 2..4).holders[0].expect("it was placed").placed_by;
        let after = pool.contents(None);
        pool.rebuild(certain);
        let (first, certain) = (pool.doubts().remove(0), pool.start_tail());
        pool.settle(1, first.id, decision).expect("it is the owner");
        pool.write(pool.id_of("a").expect("it is settled"), 6..8);
        let last = pool.contents(None);
        pool.rebuild(certain);

        assert!(is_in_doubt(pool.id_of("a")));
        assert_eq!(pool.outcome(txn), Err(Error::outcome_unknown(txn)));
        pool.settle(1, pool.doubts()[0].id, second).expect("it is the owner");
        if second == Outcome::Committed {
            assert_eq!((pool.outcome(txn), pool.contents(None)), (Ok(decision), last));
            continue;
        }
        assert_eq!(pool.doubts(), std::slice::from_ref(&first));
        assert_eq!(pool.outcome(txn), Err(Error::outcome_unknown(txn)));
        let (other, contents) = match decision {
            Outcome::Committed => (Outcome::Refused, before),
            Outcome::Refused => (Outcome::Committed, after),
        };
        pool.collect(&[]);
        pool.settle(1, first.id, other).expect("it is open again");
        assert_eq!((pool.outcome(txn), pool.contents(None)), (Ok(other), contents));
    }
}

#[test]
fn undoing_a_later_change_to_a_group_does_not_bring_back_an_undone_write() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("g/a", &[8]));
    pool.write(array, 0..8);
    let (before, certain) = (pool.contents(None), pool.start_tail());
    pool.write(array, 2..4);
    pool.rebuild(certain);
    let certain = pool.start_tail();
    pool.edit(1, set_attrs("g", r#"{"n":1}"#)).expect("only its array is in doubt");
    pool.rebuild(certain);

    let [write, attrs] = [0, 1].map(|at| pool.doubts()[at].id);
    let early = pool.settle(1, write, Outcome::Refused);
    pool.settle(1, attrs, Outcome::Refused).expect("it is the owner");
    pool.settle(1, write, Outcome::Refused).expect("it is the owner");
    assert_eq!(pool.contents(None), before);
    assert!(is_in_doubt(early));
}

#[derive(Clone, Debug)]
enum Step {
    Create(String),
    Write(String, u64),
    Append(String),
    Truncate(String),
    Edit(Edit),
    Snapshot(String),
    Collect,
    DeleteSnapshot(String),
    /// The doubt at this place in the list, counted round.
    Settle(usize, Outcome),
}

fn step() -> impl Strategy<Value = Step> {
    let name = || "[abcd](/[ab]){0,2}";
    prop_oneof![
        4 => name().prop_map(Step::Create),
        6 => (name(), 0..3u64).prop_map(|(name, at)| Step::Write(name, at)),
        2 => name().prop_map(Step::Append),
        1 => name().prop_map(Step::Truncate),
        1 => name().prop_map(|name| Step::Edit(delete(&name))),
        2 => (name(), name()).prop_map(|(from, to)| Step::Edit(rename(&from, &to))),
        2 => (name(), 0..9).prop_map(|(name, n)| Step::Edit(set_attrs(&name, &format!("{{\"n\":{n}}}")))),
        1 => name().prop_map(Step::Snapshot),
        2 => Just(Step::Collect),
    ]
}

/// Also the steps that concern earlier doubts and snapshots.
fn later_step() -> impl Strategy<Value = Step> {
    let outcome = prop_oneof![Just(Outcome::Committed), Just(Outcome::Refused)];
    prop_oneof![
        6 => step(),
        1 => "[abcd]".prop_map(Step::Snapshot),
        1 => "[abcd]".prop_map(Step::DeleteSnapshot),
        3 => (0..8usize, outcome).prop_map(|(at, outcome)| Step::Settle(at, outcome)),
    ]
}

/// Many steps fail, as they may in any log.
fn take(pool: &mut Pool, step: Step) -> Result<()> {
    match step {
        Step::Create(name) => {
            _ = pool.catalog(1, CatalogChange::Create { spec: spec(&name, &[6]), mode: 0o600 })?
        }
        Step::Write(name, at) => _ = pool.write(pool.id_of(&name)?, at..at + 2),
        Step::Append(name) => {
            let append = pool.append_record(pool.id_of(&name)?, 2);
            pool.apply(Command::Commit(append))?;
        }
        Step::Truncate(name) => {
            _ = pool.catalog(1, CatalogChange::Truncate { lengths: vec![(name, 4)] })?
        }
        Step::Edit(edit) => _ = pool.edit(1, edit)?,
        Step::Snapshot(prefix) => _ = pool.snapshot(&prefix.replace('/', "-"), &prefix)?,
        Step::Collect => pool.collect(&[]),
        Step::DeleteSnapshot(name) => _ = pool.delete_snapshot(1, &name)?,
        Step::Settle(at, outcome) => {
            if let Some(doubt) = pool.doubts().iter().cycle().nth(at) {
                pool.settle(0, doubt.id, outcome)?;
            }
        }
    }
    Ok(())
}

proptest! {
    #[test]
    fn each_doubt_ends_as_it_was_before_the_tail_or_after_it_and_nothing_leaks(
        start in prop::collection::vec(step(), 0..40),
        tail in prop::collection::vec(step(), 0..20),
        choices in any::<u32>(),
    ) {
        let mut pool = Pool::new(3);
        start.into_iter().for_each(|step| _ = take(&mut pool, step));
        let (before, certain) = (pool.contents(None), pool.start_tail());
        tail.into_iter().for_each(|step| _ = take(&mut pool, step));
        let after = pool.contents(None);
        pool.rebuild(certain);
        for name in before.keys().chain(after.keys()).filter(|&it| before.get(it) != after.get(it)) {
            prop_assert!(is_in_doubt(pool.id_of(name)), "{name} has changed in silence");
        }

        let mut expected = after;
        for doubt in pool.doubts() {
            let is_kept = choices >> doubt.id & 1 == 1;
            let outcome = if is_kept { Outcome::Committed } else { Outcome::Refused };
            prop_assert_eq!(pool.settle(0, doubt.id, outcome), Ok(()));
            pool.collect(&[]);
            for &txn in &doubt.transactions {
                prop_assert_eq!(pool.outcome(txn), Ok(outcome));
            }
            let is_undone = |name: &String| {
                !is_kept && doubt.names.iter().any(|it| format!("{name}/").starts_with(&format!("{it}/")))
            };
            expected.retain(|name, _| !is_undone(name));
            expected.extend(before.clone().into_iter().filter(|(name, _)| is_undone(name)));
        }
        pool.restore();
        prop_assert_eq!(pool.contents(None), expected);
        check_nothing_leaks(pool);
    }

    #[test]
    fn after_several_rebuilds_all_can_be_undone_or_kept_with_the_decisions_between(
        start in prop::collection::vec(later_step(), 0..40),
        tails in prop::collection::vec(prop::collection::vec(later_step(), 0..14), 2..5),
        is_kept in any::<bool>(),
    ) {
        check_rebuilds(start, tails, if is_kept { Outcome::Committed } else { Outcome::Refused });
    }
}

#[test]
fn a_doubt_that_is_open_again_still_guards_its_snapshot() {
    let (keep, undo) = (Step::Settle(1, Outcome::Committed), Step::Settle(0, Outcome::Refused));
    let (create, write) = (Step::Create("a".into()), Step::Write("a".into(), 0));
    let (make, delete) = (Step::Snapshot("a".into()), Step::DeleteSnapshot("a".into()));
    // The snapshot comes back, goes and comes back again, and must keep its version.
    let tails =
        vec![vec![delete.clone()], vec![undo.clone()], vec![write, undo.clone(), undo.clone()]];
    check_rebuilds(vec![create.clone(), make.clone()], tails, Outcome::Committed);
    // The last deletion is refused, also when it is replayed.
    let tails = vec![vec![make], vec![keep.clone()], vec![undo], vec![keep, delete]];
    check_rebuilds(vec![create], tails, Outcome::Committed);
}

/// Rebuilds after each tail. Undoing all must then give the start, and keeping all must give what
/// it would have given without the last rebuild.
fn check_rebuilds(start: Vec<Step>, tails: Vec<Vec<Step>>, outcome: Outcome) {
    let mut pool = Pool::new(3);
    start.into_iter().for_each(|step| _ = take(&mut pool, step));
    let mut expected = pool.with_snapshots();
    for tail in tails {
        let certain = pool.start_tail();
        tail.into_iter().for_each(|step| _ = take(&mut pool, step));
        if outcome == Outcome::Committed {
            let mut trusting = pool.clone();
            trusting.settle_all(outcome);
            expected = trusting.with_snapshots();
        }
        pool.rebuild(certain);
    }
    pool.settle_all(outcome);
    assert_eq!(pool.with_snapshots(), expected);
    check_nothing_leaks(pool);
}

fn check_nothing_leaks(mut pool: Pool) {
    for name in pool.snapshot_names() {
        assert!(!name.starts_with("in-doubt"));
        pool.contents(Some(&name));
        pool.delete_snapshot(1, &name).expect("it is there");
    }
    ["a", "b", "c", "d"].into_iter().for_each(|name| _ = pool.edit(1, delete(name)));
    pool.collect(&[]);
    let status = pool.status();
    assert_eq!((status.arrays, status.extents, status.map_entries), (0, 0, 0));
    assert_eq!(pool.directory.footprint_bytes(), Pool::new(3).directory.footprint_bytes());
}

/// Leaves `tail` in doubt, in a pool whose arrays "draft" and "result" are in an operator's snapshot.
fn with_tail_in_doubt(tail: &[Step]) -> Pool {
    let mut pool = Pool::new(3);
    for name in ["draft", "result"] {
        let array = pool.create(spec(name, &[8]));
        pool.write(array, 0..8);
    }
    let backup = CatalogChange::CreateSnapshot { name: "nightly".into(), prefix: "".into() };
    pool.catalog(0, backup).expect("the name is free");
    let certain = pool.start_tail();
    tail.iter().for_each(|step| take(&mut pool, step.clone()).expect("it is allowed"));
    pool.rebuild(certain);
    pool
}

/// Whether purging one array takes another from a snapshot of both.
fn a_purge_takes_two(mut pool: Pool) -> bool {
    // A purge also takes what a snapshot has under that name.
    for name in pool.snapshot_names() {
        pool.delete_snapshot(0, &name).expect("an operator may");
    }
    let backup = CatalogChange::CreateSnapshot { name: "probe".into(), prefix: "".into() };
    pool.create(spec("never-empty", &[8]));
    pool.catalog(0, backup).expect("nothing is in doubt");
    let arrays = |pool: &Pool| pool.listing("", Some("probe")).expect("it is there").items;
    let all = arrays(&pool);
    all.iter().any(|array| {
        let (mut pool, name) = (pool.clone(), array.spec.name.clone());
        pool.catalog(1, CatalogChange::Purge { name, unchanged_since: None }).expect("it owns it");
        arrays(&pool).len() + 1 < all.len()
    })
}

/// OPS23, RBK5.
#[test]
fn an_undone_rename_leaves_two_separate_arrays() {
    let mv = |from, to| Step::Edit(rename(from, to));
    let (create, write) =
        (|it: &str| Step::Create(it.into()), |it: &str| Step::Write(it.into(), 0));
    let tails = [
        vec![mv("draft", "result")],
        vec![mv("draft", "result"), write("result")],
        vec![mv("draft", "result"), Step::Edit(delete("result"))],
        vec![mv("result", "old"), mv("draft", "result"), write("result")],
        vec![mv("result", "old"), mv("draft", "result")],
        vec![mv("result", "old"), create("result"), write("result")],
        vec![create("new"), write("new"), mv("new", "result")],
        vec![Step::Edit(delete("result")), mv("draft", "result")],
        vec![write("result")],
    ];
    for tail in tails {
        let mut pool = with_tail_in_doubt(&tail);
        pool.settle_all(Outcome::Refused);
        assert_eq!(pool.contents(None), pool.contents(Some("nightly")), "{tail:?}");
        assert!(!a_purge_takes_two(pool), "{tail:?}");
    }
}

proptest! {
    #[test]
    fn after_no_undo_does_a_purge_take_two_arrays(
        start in prop::collection::vec(step(), 0..40),
        tail in prop::collection::vec(step(), 0..30),
    ) {
        let mut pool = Pool::new(3);
        start.into_iter().for_each(|step| _ = take(&mut pool, step));
        let certain = pool.start_tail();
        tail.into_iter().for_each(|step| _ = take(&mut pool, step));
        pool.rebuild(certain);
        for Doubt { id, .. } in pool.doubts() {
            let mut undone = pool.clone();
            undone.settle(0, id, Outcome::Refused).expect("an operator may");
            undone.settle_all(Outcome::Committed);
            prop_assert!(!a_purge_takes_two(undone));
        }
    }
}

#[test]
#[should_panic(expected = "one doubt hides all")] // Known issue KN29.
fn a_doubt_about_one_name_leaves_the_others_listed() {
    let mut pool = Pool::new(3);
    pool.create(spec("certain", &[8]));
    let certain = pool.start_tail();
    pool.create(spec("doubtful", &[8]));
    pool.rebuild(certain);
    assert!(pool.listing("certain", None).is_ok());
    assert!(pool.listing("", None).is_ok(), "one doubt hides all");
}
