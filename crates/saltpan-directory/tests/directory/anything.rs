//! No command or question, however wrong, panics a replica or leaves it inconsistent.
//!
//! Wholly random messages fail the first check. These are real ones with a few bytes changed, or
//! with a number replaced by a huge one, so that they get deep before they go wrong.

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::leader::Leader;
use crate::pool::*;

fn cut_into_a_long_series(pool: &mut Pool, cut: &Index) -> Command {
    let array = pool.create(spec("e", &[8, 4, 2]));
    let sweep = pool.sweep(array, &Index::default(), 7, &[0, 1, 2, 3]);
    pool.must(Command::Commit(sweep));
    Command::Commit(pool.sweep(array, cut, 5, &[1, 2, 3]))
}

/// Valid questions about what a node holds.
fn about_holdings(node: NodeId, key: ShardKey) -> [Query; 4] {
    let key = SeriesKey::of(key);
    [
        Query::Holdings { node, after: Some(key) },
        Query::SeriesVerdicts { node, keys: vec![key] },
        Query::Shards { node, keys: vec![key] },
        Query::Series(vec![key.series]),
    ]
}

/// A busy pool, and valid things to say to it.
fn scene() -> (Pool, Vec<Command>, Vec<Query>) {
    let mut pool = Pool::new(5);
    let (array, grid) = (pool.create(spec("a", &[100])), pool.create(spec("b", &[8, 4, 2])));
    let (version, mut moved) = (pool.version(), pool.write_on(array, 0..90, 2, &[0, 1, 2, 3]));
    let (node, key) = moved.shards().next().expect("it has holders");
    let txn = pool.lock(0, &[update(array, 10..20)]);
    let (waiter, repair) = (pool.txn(1), pool.txn(2));
    let extent = pool.extent(txn, 10, 1, &[1, 2, 3]);
    moved.holders[1] = Some(Holder { node: NodeId(4), placed_by: repair });
    let strided = Index(vec![Axis::Slice { start: Some(1), stop: None, step: 2 }, Axis::At(-1)]);
    let ranges = vec![
        update(array, 15..120),
        Declared { array: grid, intent: Intent::Write(strided.clone()) },
        Declared { array: grid, intent: Intent::Append(2) },
    ];
    let column = Index(vec![Axis::range(1, 7), Axis::range(1, 3), Axis::At(0)]);
    let tiler = pool.lock(0, &[Declared { array: grid, intent: Intent::Write(column.clone()) }]);
    let tiled = pool.tile_record(tiler, grid, &column, 0..12, false);
    let owner = LockOwner { pid: 1, thread: 1 };
    let (batch, staged) = (pool.open_batch(4), pool.create(spec("d", &[100])));
    pool.stage(batch, staged, 0, 1, 50);
    let part = pool.lock_part(batch, 1, &[update(staged, 40..70)]);
    let of_part = pool.extent(part, 20, 1, &[1, 2, 3]);
    let revised =
        Box::new(Revised { revision: revision(array, pool.version()), fresh_id: ArrayId(98) });
    let mut commands = vec![
        cut_into_a_long_series(&mut pool, &column),
        Command::OpenBatch { txn: pool.txn(1), user: user(1), owner },
        stage_command(batch, pool.record(part, staged, 45, &of_part)),
        stage_command(batch, pool.append_record(staged, 5)),
        stage_command(txn, pool.record(txn, array, 10, &extent)),
        Command::Publish { txn: batch },
        Command::Publish { txn },
        Command::PublishRevised { txn: batch, revised: revised.clone() },
        Command::CommitRevised { commit: pool.append_record(array, 5), revised },
        pool.join_command(1),
        Command::Missing { node, shards: vec![key] },
        Command::Found { node, shards: vec![key] },
        Command::Drain { node, mode: Default::default(), user: user(0) },
        Command::Undrain { node, user: user(0) },
        Command::Lock(LockRequest {
            may_wait: false,
            despite_drain: false,
            txn: waiter,
            user: user(1),
            owner,
            ranges: ranges.clone(),
            batch: None,
        }),
        Command::Commit(pool.record(txn, array, 10, &extent)),
        Command::Commit(pool.append_record(array, 5)),
        Command::Commit(pool.append_record(grid, 1)),
        Command::Commit(tiled),
        Command::Close { txn },
        Command::Relocate { txn: repair, extents: vec![moved], incarnations: pool.incarnations() },
        pool.remap(array, pool.version(), &[piece(5..50, &extent, 0)]).0,
        Command::Maintenance(Maintenance::Expire { node, incarnation: pool.incarnation(node.0) }),
        Command::Maintenance(Maintenance::Collect {
            horizon: Version(30),
            pins: vec![Pin { array, version, uid: 1 }],
        }),
        Command::Maintenance(Maintenance::Overtake { txn: waiter }),
        Command::Maintenance(Maintenance::ReviewWaiters { uid: 1 }),
        Command::Maintenance(Maintenance::Tick { elapsed_s: 100 }),
        Command::Maintenance(Maintenance::DeleteAbandoned { stage: array }),
        Command::Maintenance(Maintenance::FreeDeleted),
    ];
    for change in catalog_changes(array, pool.version()) {
        commands.push(Command::Catalog {
            txn: pool.txn(3),
            user: user(0),
            change,
            fresh_id: ArrayId(99),
        });
    }
    let ranges = ranges.into_iter().map(|range| (range, None)).collect();
    let at = Some(pool.version());
    let queries = vec![
        Query::Begin(vec![BeginQuery { user: user(1), ranges, at, batch: None, reader: None }]),
        Query::Begin(vec![BeginQuery {
            user: user(1),
            ranges: vec![(update(staged, 30..60), None)],
            at: None,
            batch: Some(batch),
            reader: None,
        }]),
        Query::Map {
            array: ArrayId::staging(batch, staged, false),
            version: pool.version(),
            bytes: 3..70,
            tiles_from: None,
        },
        Query::Map { array, version: pool.version(), bytes: 3..70, tiles_from: None },
        Query::Map { array: grid, version: Version(40), bytes: 3..70, tiles_from: Some(2) },
        Query::Changed { user: user(1), array: grid, index: strided, since: version },
        Query::Changed { user: user(1), array, index: index(3..9), since: version },
        Query::Status,
    ];
    (pool, commands, [queries, about_holdings(node, key).into()].concat())
}

fn revision(id: ArrayId, version: Version) -> Revision {
    Revision {
        expected: vec![Expected { id, length: Some(version), ..Expected::default() }],
        absent: vec!["z".into()],
        unchanged: vec![("a".into(), version)],
        edits: vec![
            Edit::create_group("g/h", Some(0o1777)),
            Edit::Rename { names: vec![("a".into(), "g/b".into())], replace: true, inherit: true },
            Edit::rename("g", "i/g"),
            Edit::Delete { name: "b".into(), recursive: true },
            Edit::SetAttrs { name: "d".into(), attrs: "é}".into(), replacing: Some("{}".into()) },
            Edit::SetDims { name: "d".into(), dims: Some(vec!["x".into()]) },
            Edit::SetLayout { name: "i".into(), layout: "{}".into() },
            Edit::SetAccess { name: "d".into(), owner: None, group: None, mode: Some(0o640) },
            Edit::CreateArray { spec: spec("r", &[0]), mode: None },
        ],
        umask: Some(0o022),
        moved_bytes: vec![],
        has_no_open_part: false,
    }
}

fn catalog_changes(source: ArrayId, version: Version) -> Vec<CatalogChange> {
    let swapped = vec![("a".into(), "b".into()), ("b".into(), "a".into())];
    vec![
        CatalogChange::Create { spec: spec("c", &[3, 0, 2]), mode: 0o600 },
        CatalogChange::Delete { name: "a".into() },
        CatalogChange::Rename { names: swapped, replacing: vec![], unchanged_since: None },
        CatalogChange::Rename {
            names: vec![("a".into(), "b".into())],
            replacing: vec!["b".into()],
            unchanged_since: Some(Version(99)),
        },
        CatalogChange::Truncate { lengths: vec![("a".into(), 30), ("b".into(), 7)] },
        CatalogChange::Reflink { source, version, name: "a".into(), bytes: 3..70 },
        CatalogChange::CreateSnapshot { name: "s".into(), prefix: String::new() },
        CatalogChange::Revise {
            revision: revision(source, version).into(),
            lengths: vec![("a".into(), 30)],
        },
        CatalogChange::SetQuota { uid: 1, bytes: Some(100) },
        CatalogChange::SetGroupQuota { gid: 1, bytes: Some(100) },
    ]
}

/// The encodings of some awkward numbers.
fn awkward() -> impl Strategy<Value = Vec<u8>> {
    let large = prop::sample::select(vec![255, 1 << 31, 1 << 32, 1 << 59, 1 << 63, u64::MAX]);
    prop_oneof![0..20u64, large].prop_map(|number| codec::encode(&number).to_vec())
}

fn spoil<T: Serialize + DeserializeOwned>(value: &T, edits: &[(usize, Vec<u8>)]) -> Option<T> {
    let mut bytes = codec::encode(value).to_vec();
    for (at, with) in edits {
        let at = at % bytes.len();
        bytes.splice(at..=at, with.iter().copied());
    }
    codec::decode(&bytes).ok()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 8, ..ProptestConfig::default() })]

    #[test]
    fn nothing_panics_a_replica(
        steps in prop::collection::vec(
            (any::<usize>(), prop::collection::vec((any::<usize>(), awkward()), 0..3)),
            1..40,
        ),
    ) {
        let (pool, commands, queries) = scene();
        let mut leader = Leader::new(pool);
        leader.working = false;
        for (which, edits) in steps {
            if let Some(command) = spoil(&commands[which % commands.len()], &edits) {
                // Now and then a batch is left half published for the next command to meet.
                let pool = &mut leader.pool;
                let _ = if which % 4 == 0 { pool.log(command) } else { pool.apply(command) };
            }
            for query in queries.iter().filter_map(|query| spoil(query, &edits)) {
                let _ = leader.pool.directory.query(&query);
            }
            let heartbeat = leader.heartbeat(0);
            spoil(&heartbeat, &edits).map(|heartbeat| leader.send(heartbeat));
            leader.run_ms(100);
        }
        leader.pool.restore();
    }
}
