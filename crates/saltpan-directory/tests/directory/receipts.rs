//! What the directory remembers for keys, receipts and the outcomes of parts.

use saltpan_proto::directory::*;
use saltpan_proto::receipts::{ReceiptQuery, Standing};
use saltpan_proto::release::{Format, Release, Upgrade};
use saltpan_proto::*;

use crate::pool::*;

/// Its nodes run this release, and it has yet to be finalized.
fn pool_of_release_0_4() -> Pool {
    let mut pool = Pool::default();
    let mut founding = pool.join_command(0);
    let Command::Join { release, .. } = &mut founding else { unreachable!() };
    *release = Release::default();
    pool.must(founding);
    (0..3).for_each(|node| pool.start(node));
    pool
}

fn finalize(pool: &mut Pool) {
    let require = Upgrade::Require { format: Format(11), without: Vec::new(), user: user(0) };
    pool.must(Command::Upgrade(require));
    pool.must(Command::Upgrade(Upgrade::Use(Format(11))));
}

struct Keyed {
    pool: Pool,
    array: ArrayId,
    table: ArrayId,
}

impl Keyed {
    fn new(mut pool: Pool) -> Self {
        let array = pool.create(spec("a", &[0]));
        let table = pool.create(spec(&format!(".staging/keys-1-{}", array.0), &[1 << 39]));
        Self { pool, array, table }
    }

    fn append(&mut self, key: u64, rows: u64) {
        let Self { pool, array, table } = self;
        let txn = pool.lock(0, &[update(*table, key << 30..(key << 30) + 16)]);
        let (receipt, data) =
            (pool.extent(txn, 16, 1, &[0, 1, 2]), pool.extent(txn, rows, 1, &[0, 1, 2]));
        let (mut commit, mut append) =
            (pool.record(txn, *table, key << 30, &receipt), pool.record(txn, *array, 0, &data));
        append.writes[0].appended_rows = Some(rows);
        commit.writes.extend(append.writes);
        commit.series.extend(append.series);
        assert!(matches!(pool.must(Command::Commit(commit)), Applied::Committed(_)));
    }

    fn cut(&mut self, rows: u64) {
        let lengths = vec![("a".into(), rows)];
        self.pool.catalog(1, CatalogChange::Truncate { lengths }).expect("it is longer");
        self.pool.restore();
    }

    fn standings(&self, at: Option<Version>) -> Vec<Standing> {
        let (table, array) = (self.table, self.array);
        let query = ReceiptQuery { table, bytes: 0..1 << 39, array, at, counts_older: false };
        match self.pool.directory.query(&Query::Receipts { user: user(1), query }) {
            Ok(Answer::Receipts(page)) => page.runs.into_iter().map(|it| it.1).collect(),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_truncation_sorts_receipts_into_whole_partly_cut_and_cut() {
    let mut keyed = Keyed::new(Pool::new(3));
    (0..2).for_each(|key| keyed.append(key, 10));
    let earlier = keyed.pool.version();
    keyed.append(2, 10);
    keyed.cut(15);
    keyed.append(3, 10);
    let (whole, reached) =
        (Standing::default(), Standing { kept_rows: Some(15), ..Standing::default() });
    assert_eq!(
        keyed.standings(None),
        [whole, reached, Standing { is_cut: true, ..reached }, whole]
    );
    assert_eq!(keyed.standings(Some(earlier)), [whole, whole, Standing::GONE, Standing::GONE]);
}

#[test]
fn receipts_of_release_0_4_count_unless_a_truncation_has_come_since() {
    let mut keyed = Keyed::new(pool_of_release_0_4());
    keyed.append(0, 10);
    keyed.cut(5);
    keyed.append(1, 10);
    finalize(&mut keyed.pool);
    assert_eq!(keyed.standings(None), [Standing::UNKNOWN, Standing::default()]);
    (2..4).for_each(|key| keyed.append(key, 10));
    keyed.cut(25);
    assert_eq!(
        keyed.standings(None)[..3],
        [Standing::UNKNOWN, Standing::default(), Standing::default()]
    );
}

#[test]
fn stages_age_by_the_date_only_until_the_upgrade_is_finalized() {
    for (is_finalized, hours, is_kept) in [(false, 23, true), (false, 24, false), (true, 999, true)]
    {
        let mut pool = pool_of_release_0_4();
        let stage = pool.create(spec(".staging/import-a", &[0]));
        if is_finalized {
            finalize(&mut pool);
        }
        pool.must(Command::Maintenance(Maintenance::SetDate { unix_s: hours * 3600 }));
        pool.must(Command::Maintenance(Maintenance::DeleteAbandoned { stage }));
        let found = pool.directory.query(&Query::Array { name: ".staging/import-a".into() });
        assert_eq!(found.is_ok(), is_kept);
    }
}

#[test]
fn no_receipt_expires_before_the_pool_says_that_its_version_is_a_day_old() {
    let mut pool = Pool::new(3);
    let planned_at = pool.version();
    let stage = pool.create(spec(".staging/import-a", &[0]));
    let mut minutes = 0;
    while pool.directory.query(&Query::Array { name: ".staging/import-a".into() }).is_ok() {
        pool.must(Command::Maintenance(Maintenance::Tick { elapsed_s: 60 }));
        pool.must(Command::Maintenance(Maintenance::DeleteAbandoned { stage }));
        minutes += 1;
    }
    assert!((24 * 60..25 * 60).contains(&minutes));
    assert!(
        matches!(pool.directory.query(&Query::DayOld), Ok(Answer::DayOld(it)) if it >= planned_at)
    );
}

#[test]
fn a_staged_part_is_refused_with_its_batch_once_the_upgrade_is_finalized() {
    for (mut pool, outcome) in
        [(Pool::new(3), Outcome::Refused), (pool_of_release_0_4(), Outcome::Committed)]
    {
        let (array, batch) = (pool.create(spec("a", &[9])), pool.open_batch(0));
        let txn = pool.lock_part(batch, 1, &[update(array, 0..9)]);
        let extent = pool.extent(txn, 9, 1, &[0, 1, 2]);
        pool.must(stage_command(batch, pool.record(txn, array, 0, &extent)));
        pool.restore();
        assert_eq!(pool.must(Command::Refuse { txn }), Applied::Outcome(Outcome::Committed));
        pool.expire(0);
        pool.must(Command::Refuse { txn: batch });
        assert_eq!(pool.must(Command::Refuse { txn }), Applied::Outcome(outcome));
    }
}
