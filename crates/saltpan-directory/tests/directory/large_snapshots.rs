//! Snapshots that take many log entries. The model of one is the snapshot that its first entry
//! would have made, if that had had the steps.

use proptest::prelude::*;
use saltpan_proto::directory::{Answer, Applied, Command, Maintenance, Query};
use saltpan_proto::{
    ArrayId, ArrayListing, CatalogChange, Conflict, Edit, Outcome, Piece, Result, Revision,
    TreePage, TxnId, Version,
};

use crate::pool::{Pool, conflict_in, spec, user};

const NAMES: [&str; 8] = ["a", "g/a", "g/h/a", "g/h/b", "g/z", "k/a", "k/b", "z"];
const GROUPS: [&str; 3] = ["g", "g/h", "k"];
/// More than one entry lists or frees.
const MANY: usize = 5000;

#[derive(Clone, Debug)]
enum Step {
    Edit(Edit),
    Write(usize),
    Append(usize),
    Purge(&'static str),
    Collect,
    Checkpoint,
    NextPart,
}

fn create(name: &str) -> Edit {
    Edit::CreateArray { spec: spec(name, &[100]), mode: None }
}

fn step() -> impl Strategy<Value = Step> {
    let array = || prop::sample::select(&NAMES[..]);
    let node = || prop::sample::select([&NAMES[..], &GROUPS].concat()).prop_map(String::from);
    let edit = prop_oneof![
        array().prop_map(create),
        node().prop_map(|name| Edit::Delete { name, recursive: true }),
        (node(), node()).prop_map(|pair| Edit::Rename {
            names: vec![pair],
            replace: true,
            inherit: false
        }),
        (node(), 0..9).prop_map(|(name, value)| Edit::SetAttrs {
            name,
            attrs: format!("{{\"x\":{value}}}"),
            replacing: None
        }),
        (node(), prop::sample::select(&[0o700u16, 0o755][..])).prop_map(|(name, mode)| {
            Edit::SetAccess { name, owner: None, group: None, mode: Some(mode) }
        }),
    ];
    prop_oneof![
        5 => edit.prop_map(Step::Edit),
        4 => (0..NAMES.len()).prop_map(Step::Write),
        1 => (0..NAMES.len()).prop_map(Step::Append),
        1 => array().prop_map(Step::Purge),
        2 => Just(Step::Collect),
        1 => Just(Step::Checkpoint),
        4 => Just(Step::NextPart),
    ]
}

impl Pool {
    fn take_step(&mut self, step: &Step) {
        let find = |number: usize| match self
            .directory
            .query(&Query::Array { name: NAMES[number].into() })
        {
            Ok(Answer::Array(array)) => Some(array.id),
            _ => None,
        };
        match *step {
            Step::Edit(ref edit) => _ = self.edit(1, edit.clone()),
            Step::Write(number) => _ = find(number).map(|id| self.write(id, 0..50)),
            Step::Append(number) => {
                let record = find(number).map(|id| self.append_record(id, 3));
                record.into_iter().for_each(|record| _ = self.must(Command::Commit(record)));
            }
            Step::Purge(name) => {
                _ = self
                    .catalog(1, CatalogChange::Purge { name: name.into(), unchanged_since: None })
            }
            Step::Collect => self.collect(&[]),
            Step::Checkpoint => self.restore(),
            Step::NextPart => {}
        }
    }

    fn snapshot_command(&mut self, uid: u32, name: &str, prefix: &str) -> (TxnId, Command) {
        let change = CatalogChange::CreateSnapshot { name: name.into(), prefix: prefix.into() };
        let txn = self.txn(1);
        (txn, Command::Catalog { txn, user: user(uid), change, fresh_id: ArrayId(0) })
    }

    /// With the steps for one name.
    fn log_briefly(&mut self, command: &Command) -> Result<Applied> {
        self.directory.apply_within(Version(self.version().0 + 1), command.clone(), 1).0
    }

    /// Its first page, the names that were purged from it, and the maps of that page's arrays.
    fn snapshot_contents(&self, name: &str) -> Result<(TreePage, Answer, Vec<Vec<Piece>>)> {
        let (snapshot, after) = (Some(name.into()), String::new());
        let listing = ArrayListing { snapshot, with_attrs: true, ..ArrayListing::default() };
        let Answer::Arrays(page) = self.directory.query(&Query::Arrays(listing))? else { panic!() };
        let purged = self.directory.query(&Query::Purged { snapshot: name.into(), after })?;
        let map = |id| self.map(id, page.version, 0..100).expect("the snapshot keeps it");
        let maps = page.items.iter().map(|it| map(it.id)).collect();
        Ok((page, purged, maps))
    }

    fn delete_unchanged(
        &mut self,
        name: &str,
        unchanged_since: Option<Version>,
    ) -> Result<ArrayId> {
        self.catalog(0, CatalogChange::DeleteSnapshot { name: name.into(), unchanged_since })
    }

    fn free_all(&mut self) {
        (0..8).for_each(|_| _ = self.must(Command::Maintenance(Maintenance::FreeDeleted)));
        (0..2).for_each(|_| self.collect(&[]));
        self.restore();
    }

    /// The array that is returned comes first in a listing, and so is the last to be let go.
    fn with_many_arrays() -> (Self, ArrayId) {
        let mut pool = Self::new(3);
        let many = Revision::of((0..MANY).map(|number| create(&format!("m/{number}"))));
        pool.catalog(1, Revision { umask: Some(0o022), ..many }.into())
            .expect("the names are free");
        let first = pool.create(spec("a", &[100]));
        pool.write(first, 0..100);
        pool.free_all();
        (pool, first)
    }

    fn snapshot_of_all(&mut self) {
        let all = CatalogChange::CreateSnapshot { name: "all".into(), prefix: String::new() };
        self.catalog(1, all).expect("the name is free");
    }
}

proptest! {
    #[test]
    fn a_snapshot_in_many_entries_is_that_of_its_first(
        before in prop::collection::vec(step(), 0..10),
        meanwhile in prop::collection::vec(step(), 0..40),
        prefix in prop::sample::select(&["", "", "g"][..]),
        uid in 0..3u32,
        is_given_up in prop::bool::weighted(0.25),
    ) {
        let mut pool = Pool::new(3);
        NAMES.iter().for_each(|name| _ = pool.edit(1, create(name)));
        (0..NAMES.len()).map(Step::Write).chain(before).for_each(|step| pool.take_step(&step));
        let (txn, command) = pool.snapshot_command(uid, "s", prefix);
        let mut model = pool.clone();
        let mut answers = (pool.log_briefly(&command), model.log(command.clone()));
        for step in &meanwhile {
            if let Step::NextPart = step {
                answers = (pool.log_briefly(&command), model.log(command.clone()));
            }
            [&mut pool, &mut model].into_iter().for_each(|it| it.take_step(step));
            prop_assert_eq!(pool.snapshot_contents("s").is_ok(), answers.0 == Ok(Applied::Done));
        }
        while !is_given_up && matches!(answers.0, Ok(Applied::Staged(_))) {
            answers = (pool.log_briefly(&command), model.log(command.clone()));
        }
        for it in [&mut pool, &mut model] {
            it.close(txn);
            it.free_all();
        }
        if !is_given_up {
            prop_assert_eq!(answers.0, answers.1);
            prop_assert_eq!(pool.snapshot_contents("s"), model.snapshot_contents("s"));
            prop_assert_eq!(pool.status(), model.status());
        }
        for it in [&mut pool, &mut model] {
            _ = it.delete_unchanged("s", None);
            it.free_all();
        }
        prop_assert_eq!(pool.status(), model.status());
        prop_assert_eq!(pool.directory.footprint_bytes(), model.directory.footprint_bytes());
    }
}

#[test]
fn large_snapshots_take_turns_by_user_and_small_ones_do_not_wait() {
    let (mut pool, _) = Pool::with_many_arrays();
    let names = [(1, "first"), (1, "second"), (1, "third"), (2, "other")];
    let mut waiting =
        Vec::from(names.map(|(uid, name)| (name, pool.snapshot_command(uid, name, "").1)));
    let mut made = Vec::new();
    while !waiting.is_empty() {
        let is_made = |(_, command): &mut (_, Command)| pool.must(command.clone()) == Applied::Done;
        made.extend(waiting.extract_if(.., is_made).map(|(name, _)| name));
        let (_, small) = pool.snapshot_command(1, &format!("at-{}", pool.version()), "a");
        assert_eq!(pool.must(small), Applied::Done);
    }
    assert_eq!(made, ["first", "second", "other", "third"]);
}

#[test]
fn a_large_snapshot_is_gone_at_once_and_freed_over_several_entries() {
    let (mut pool, array) = Pool::with_many_arrays();
    let footprint_bytes = pool.directory.footprint_bytes();
    pool.snapshot_of_all();
    let made_at = pool.version();
    pool.write(array, 0..100);
    let refused = pool.delete_unchanged("all", Some(made_at));
    assert_eq!(conflict_in(&refused), Some(Conflict::Written));

    pool.delete_unchanged("all", Some(pool.version())).expect("nothing has changed since");
    assert!(pool.snapshot_contents("all").is_err());
    pool.restore();
    assert!(pool.directory.footprint_bytes() > footprint_bytes + 100 * MANY as u64);
    pool.free_all();
    let left = (pool.directory.footprint_bytes(), pool.status().extents);
    assert_eq!(left, (footprint_bytes + crate::commit_logs::LINE_BYTES, 1));
}

#[test]
fn a_large_snapshot_whose_deletion_is_undone_after_a_rebuild_is_whole() {
    let (mut pool, array) = Pool::with_many_arrays();
    pool.snapshot_of_all();
    pool.write(array, 0..100);
    let (contents, certain) = (pool.snapshot_contents("all"), pool.start_tail());
    pool.delete_unchanged("all", None).expect("it exists");
    pool.rebuild(certain);
    let undo = CatalogChange::Settle { doubt: pool.doubts()[0].id, outcome: Outcome::Refused };
    pool.catalog(0, undo).expect("it is in doubt");
    pool.free_all();
    assert!(contents.is_ok() && pool.snapshot_contents("all") == contents);
}

#[test]
fn a_rebuild_gives_an_unfinished_snapshot_up_and_keeps_what_is_in_doubt_at_its_version() {
    let (mut pool, array) = Pool::with_many_arrays();
    let (_, command) = pool.snapshot_command(1, "all", "");
    assert!(matches!(pool.must(command), Applied::Staged(_)));
    let (map, certain) = (pool.map(array, pool.version(), 0..100), pool.start_tail());
    pool.write(array, 0..100);
    pool.rebuild(certain);
    pool.free_all();
    assert!(pool.snapshot_contents("all").is_err());
    let before = pool.doubts()[0].before.clone().expect("the array was there");
    assert_eq!(pool.snapshot_contents(&before).map(|it| it.2), map.map(|it| vec![it]));
}
