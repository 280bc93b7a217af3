//! Seeded runs of an array that rests on files, while nodes are lost, files change and the archive fails.
//!
//! `EXTERNAL_SEEDS=0..200` runs more seeds than CI does.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use itertools::iproduct;
use parking_lot::Mutex;
use saltpan_engine::{BeginRequest, Engine, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::external::{
    Chunk, ChunkFormat, ChunkTable, Codec, Content, Fingerprint, SourceFault, SourceFile, Span,
    StoredChunk,
};
use saltpan_proto::{
    ArraySpec, Axis, CatalogChange, Declared, ErrorKind, Index, Intent, Outcome, Reason, Result,
    User,
};
use saltpan_runtime::fake::{SeededRng, World};
use saltpan_runtime::{ArchiveRoot, Archives};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pool::{Node, Pool, operator, read, total};

const SHAPE: [u64; 2] = [48, 6000];
const NODES: usize = 7;
/// These run the programs, and are never lost.
const CLIENTS: usize = 2;
const WITHIN: Duration = Duration::from_secs(9);

type Area = [Range<u64>; 2];

#[derive(Default)]
struct Archive {
    changed: Mutex<BTreeSet<u64>>,
    is_down: Mutex<bool>,
}

fn byte_of(file: u64, offset: u64) -> u8 {
    xxh3_64_with_seed(&offset.to_le_bytes(), file) as u8
}

#[async_trait]
impl Archives for Archive {
    async fn admit(&self, _: &User, files: Vec<SourceFile>) -> Result<Vec<SourceFile>> {
        Ok(files)
    }

    async fn read(&self, chunk: &StoredChunk) -> Result<Bytes, SourceFault> {
        let Fingerprint::Stat { inode, .. } = chunk.file.fingerprint else { unreachable!() };
        sleep(Duration::from_millis(inode % 50)).await;
        if *self.is_down.lock() {
            Err(SourceFault::Unavailable(chunk.file.path.clone()))
        } else if self.changed.lock().contains(&inode) {
            Err(SourceFault::Changed(chunk.file.path.clone()))
        } else {
            Ok(chunk.bytes.clone().map(|offset| byte_of(inode, offset)).collect())
        }
    }

    fn names(&self) -> Vec<String> {
        Vec::new()
    }

    async fn locate(&self, _: &[String]) -> Result<Vec<(String, String)>> {
        unreachable!()
    }

    async fn prepare(&self, _: &User, _: &str) -> Result<ArchiveRoot> {
        unreachable!()
    }

    async fn encode(&self, _: Bytes, _: u64) -> Result<(Bytes, Vec<Codec>)> {
        unreachable!()
    }

    async fn put(&self, _: &str, _: &str, _: Bytes) -> Result<()> {
        unreachable!()
    }

    async fn list(&self, _: &str, _: &str) -> Result<Vec<String>> {
        unreachable!()
    }

    async fn delete(&self, _: &str, _: &str) -> Result<()> {
        unreachable!()
    }
}

/// A table of one file's chunks for an area, and the bytes that it stands for.
fn draw_table(rng: &SeededRng, file: u64, area: &Area) -> (ChunkTable, Vec<u8>) {
    let shape = area.clone().map(|it| it.end - it.start);
    let chunk = [rng.within(1..20), rng.within(200..7000)];
    let skip = chunk.map(|it| rng.within(0..it));
    let spans = |axis: usize| {
        let (len, skip) = (chunk[axis], skip[axis]);
        Vec::from_iter((0..(shape[axis] + skip).div_ceil(len)).map(|number| {
            let (first, end) =
                (skip.max(number * len), (skip + shape[axis]).min((number + 1) * len));
            Span(first - skip, end - first, first - number * len)
        }))
    };
    let (mut chunks, mut bytes) = (Vec::new(), vec![0; (shape[0] * shape[1]) as usize]);
    for (rows, columns) in iproduct!(spans(0), spans(1)) {
        let (len, is_fill) = (chunk[0] * chunk[1], rng.percent(10));
        let offset = chunks.len() as u64 * len;
        for (row, column) in iproduct!(0..rows.1, 0..columns.1) {
            let stored = byte_of(file, offset + (rows.2 + row) * chunk[1] + columns.2 + column);
            bytes[((rows.0 + row) * shape[1] + columns.0 + column) as usize] =
                if is_fill { 9 } else { stored };
        }
        let stored = Content::Stored { file: 0, offset, len, format: 0 };
        let content = if is_fill { Content::Fill(vec![9]) } else { stored };
        chunks.push(Chunk { spans: vec![rows, columns], content });
    }
    let fingerprint = Fingerprint::Stat { inode: file, size: 1 << 40, mtime_ns: 0, ctime_ns: 0 };
    let (archive, path) = ("a".into(), file.to_string());
    let files = vec![SourceFile { archive, path, fingerprint, archive_inode: 0 }];
    let formats = vec![ChunkFormat { shape: chunk.into(), codecs: Vec::new() }];
    (ChunkTable { shape: shape.into(), item_bytes: 1, files, formats, chunks }, bytes)
}

fn draw_area(rng: &SeededRng) -> Area {
    SHAPE.map(|len| {
        let start = rng.within(0..len);
        if rng.percent(40) { 0..len } else { start..rng.within(start..len) + 1 }
    })
}

fn offsets([rows, columns]: &Area) -> impl Iterator<Item = usize> + use<> {
    iproduct!(rows.clone(), columns.clone()).map(|(row, column)| (row * SHAPE[1] + column) as usize)
}

async fn begin(engine: &Engine, intent: fn(Index) -> Intent, area: &Area) -> Result<Transaction> {
    let index = Index(area.iter().map(|it| Axis::range(it.start as i64, it.end as i64)).collect());
    let ranges = vec![Declared { array: engine.array("a").await?.id, intent: intent(index) }];
    let (user, owner) = (operator(), LockOwner { pid: 1, thread: 1 });
    engine
        .begin(BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false })
        .await
}

struct Run {
    rng: SeededRng,
    archive: Arc<Archive>,
    /// Each byte, with the file that it was last pointed at.
    model: Vec<(u8, Option<u64>)>,
    files: u64,
}

impl Run {
    async fn write(&mut self, engine: &Engine, area: &Area, is_external: bool) -> Result<()> {
        self.files += 1;
        let (table, bytes) = draw_table(&self.rng, self.files, area);
        let txn = begin(engine, Intent::Write, area).await?;
        match is_external {
            true => txn.write_external(0, 0, table, None).await?,
            false => drop(txn.write(0, &[(0, &bytes)]).await?),
        }
        sleep(self.rng.millis(0..2000)).await;
        if let Err(error) = txn.commit(WITHIN).await {
            sleep(Duration::from_secs(30)).await;
            if engine.outcome(&operator(), txn.id()).await.unwrap() == Outcome::Refused {
                return Err(error);
            }
        }
        let file = is_external.then_some(self.files);
        offsets(area).zip(bytes).for_each(|(offset, byte)| self.model[offset] = (byte, file));
        Ok(())
    }

    /// Right bytes, or an error that the archive's state explains.
    async fn check(&self, engine: &Engine, area: &Area) {
        let txn = begin(engine, Intent::Read, area).await.unwrap();
        match read(&txn).await {
            Ok(bytes) => assert!(bytes.into_iter().eq(offsets(area).map(|it| self.model[it].0))),
            Err(error) if error.reason == Some(Reason::SourceChanged) => {
                let named = error.message.rsplit(' ').next().unwrap().parse().unwrap();
                assert!(self.archive.changed.lock().contains(&named), "{error}");
            }
            Err(error) => {
                assert!(
                    error.kind == ErrorKind::Unavailable && *self.archive.is_down.lock(),
                    "{error}"
                );
            }
        }
    }

    async fn act(&mut self, nodes: &[Node]) {
        let (engine, area) = (&nodes[self.rng.index(CLIENTS)].engine, draw_area(&self.rng));
        match self.rng.index(12) {
            kind @ 0..5 => drop(self.write(engine, &area, kind < 3).await),
            5 => drop(self.archive.changed.lock().insert(self.rng.within(0..self.files + 1))),
            6 => *self.archive.is_down.lock() = self.rng.percent(40),
            _ => self.check(engine, &area).await,
        }
    }
}

async fn run(world: World) {
    let (pool, mut nodes) = Pool::found(world.clone(), NODES, |it| it).await;
    let (rng, archive) = (world.rng(), Arc::<Archive>::default());
    nodes.iter().for_each(|node| node.engine.read_from(archive.clone()));
    let (engine, whole) = (nodes[0].engine.clone(), SHAPE.map(|len| 0..len));
    let spec = ArraySpec::of_bytes("a", &SHAPE);
    engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
    let model = vec![(0, None); offsets(&whole).count()];
    let mut run = Run { rng: rng.fork(), archive: archive.clone(), model, files: 0 };
    run.write(&engine, &whole, true).await.unwrap();
    run.check(&engine, &whole).await;
    assert!(total(&nodes, "staged_bytes") > 0);

    for _ in 0..4 {
        let lost = BTreeSet::from([(); 2].map(|()| CLIENTS + rng.index(NODES - CLIENTS)));
        for &number in &lost {
            let (host, after) = (nodes[number].host.clone(), rng.millis(0..4000));
            world.spawn(async move { (sleep(after).await, host.kill()).1 });
        }
        for _ in 0..12 {
            run.act(&nodes).await;
        }
        sleep(Duration::from_secs(5)).await;
        for number in lost {
            pool.disks[number].wipe();
            nodes[number] = pool.start(number).await;
            nodes[number].engine.read_from(archive.clone());
        }
        sleep(Duration::from_secs(60)).await;
    }

    archive.changed.lock().clear();
    *archive.is_down.lock() = false;
    run.check(&nodes[NODES - 1].engine, &whole).await;
    let (info, status) =
        (engine.array("a").await.unwrap(), engine.status().await.directory.unwrap());
    assert_eq!(info.external_bytes, run.model.iter().filter(|it| it.1.is_some()).count() as u64);
    assert_eq!(status.users[&0].external_bytes, info.external_bytes);
    assert_eq!(status.users[&0].stored_bytes + info.external_bytes, run.model.len() as u64);

    engine.catalog(&operator(), CatalogChange::Delete { name: "a".into() }).await.unwrap();
    sleep(Duration::from_secs(180)).await;
    let is_held = |node: &Node| node.store.keys().iter().any(|key| !key.placed_by.is_read_only());
    assert!(!nodes.iter().any(is_held), "a table was not collected");
}

#[test]
fn reads_are_right_or_name_the_file() {
    let seeds = std::env::var("EXTERNAL_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        World::run(seed, run);
    }
}

#[test]
fn compaction_ends_and_copies_nothing_out_of_the_files() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world.clone(), 3, |it| it).await;
        let (engine, archive) = (&nodes[0].engine, Arc::<Archive>::default());
        nodes.iter().for_each(|node| node.engine.read_from(archive.clone()));
        let (spec, whole) = (ArraySpec::of_bytes("a", &SHAPE), SHAPE.map(|len| 0..len));
        engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
        let model = vec![(0, None); offsets(&whole).count()];
        let mut run = Run { rng: world.rng(), archive, model, files: 0 };
        run.write(engine, &whole, true).await.unwrap();
        for number in 0..3 * SHAPE[0] {
            let rows = if number % 3 == 0 { 0..SHAPE[0] } else { number / 3..number / 3 + 1 };
            run.write(engine, &[rows, 20 * number..20 * number + 10], false).await.unwrap();
        }
        sleep(Duration::from_secs(300)).await;
        let done = ["compacted_bytes", "tasks_failed"].map(|it| total(&nodes, it));
        sleep(Duration::from_secs(300)).await;
        assert_eq!(["compacted_bytes", "tasks_failed"].map(|it| total(&nodes, it)), done);
        assert_eq!(total(&nodes, "archive_chunks_read"), 0);
        run.check(engine, &whole).await;
    });
}
