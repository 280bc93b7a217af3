//! One user's array, which is pointed at files, written and archived, while those files change or go and
//! their archive fails. A read gives the right bytes, or an error that is true.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_engine::Urgency;
use saltpan_proto::external::{Chunk, ChunkFormat, ChunkTable, Content, Span};
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, CatalogChange, Declared, Error, ErrorKind, Index, Intent, Reason,
    Result,
};
use saltpan_runtime::fake::{ArchiveFaults, FakeArchives, SeededRng};
use tokio::time::sleep;

use super::{FLAKY, archive, begin};
use crate::cluster::{Cluster, Node, operator};
use crate::health::eventually;
use crate::script::draw_bytes;
use crate::{Promise, Violation};

const NAME: &str = "placed";
const SHAPE: [usize; 2] = [12, 2000];
const COMMIT_WITHIN: Duration = Duration::from_millis(9500);

type Area = [Range<usize>; 2];

#[derive(Default)]
struct Facts {
    values: Vec<u8>,
    /// Counts the attempts to write. One that is no longer the latest gives up.
    attempts: u64,
    /// Each file that has ever been spoiled, and whether by a change.
    spoiled: BTreeSet<(String, bool)>,
    violation: Option<Violation>,
    is_ending: bool,
    has_ended: bool,
}

#[derive(Clone)]
pub struct Files {
    cluster: Arc<Cluster>,
    archives: Arc<FakeArchives>,
    array: ArrayId,
    facts: Arc<Mutex<Facts>>,
}

impl Files {
    pub async fn start(cluster: &Arc<Cluster>) -> Result<Self, Violation> {
        let spec = ArraySpec::of_bytes(NAME, &SHAPE.map(|it| it as u64));
        let created =
            cluster.on_any(&cluster.world.rng(), |node| crate::cluster::create(node, spec)).await;
        let (Some(Ok(array)), Some(archives)) = (created.clone(), cluster.archives.clone()) else {
            return Promise::Progress.broken(format!("creating {NAME:?} gave {created:?}"));
        };
        let facts = Facts { values: vec![0; SHAPE[0] * SHAPE[1]], ..Facts::default() };
        let files =
            Self { cluster: cluster.clone(), archives, array, facts: Arc::new(facts.into()) };
        cluster.world.spawn(files.clone().run());
        Ok(files)
    }

    /// Once the faults are over and the files are back, all of it must read.
    pub async fn finish(self) -> Result<(), Violation> {
        let rng = self.cluster.world.rng();
        self.facts.lock().is_ending = true;
        let has_ended =
            async || self.facts.lock().has_ended.then_some(()).ok_or("it goes on".into());
        eventually(Promise::Progress, has_ended).await?;
        self.archives.heal(FLAKY);
        self.archives.set_faults(FLAKY, ArchiveFaults::default());
        let reads = async || match self.check(&rng, SHAPE.map(|it| 0..it)).await {
            Some(Ok(())) => Ok(()),
            Some(Err(Error { kind: ErrorKind::RangeLost(_), reason: None, .. }))
                if self.cluster.scenario.ends_in_ruin =>
            {
                Ok(())
            }
            other => Err(format!("reading {NAME:?} gives {other:?}")),
        };
        let read = eventually(Promise::Saved, reads).await;
        self.facts.lock().violation.take().map_or(read.map(drop), Err)?;
        let delete = async |node: Node| {
            node.engine.catalog(&operator(), CatalogChange::Delete { name: NAME.into() }).await
        };
        let is_gone = async || match self.cluster.on_any(&rng, delete).await {
            Some(Ok(()) | Err(Error { kind: ErrorKind::NotFound, .. })) => Ok(()),
            other => Err(format!("deleting {NAME:?} gives {other:?}")),
        };
        eventually(Promise::Progress, is_gone).await.map(drop)
    }

    async fn run(self) {
        let rng = &self.cluster.world.rng();
        while !self.facts.lock().is_ending {
            let area = SHAPE.map(|len| {
                let start = rng.index(len);
                if rng.percent(40) { 0..len } else { start..start + 1 + rng.index(len - start) }
            });
            match rng.index(16) {
                kind @ 0..4 => self.write(rng, area, kind < 3).await,
                4 | 5 => {
                    let (arrays, own, cluster) =
                        (vec![self.array], rng.fork(), self.cluster.clone());
                    let call =
                        async move |node| drop(archive(&cluster, &node, &own, FLAKY, arrays).await);
                    // It goes on beside the next calls.
                    let _ =
                        tokio::time::timeout(rng.millis(1..3000), self.cluster.on_any(rng, call))
                            .await;
                }
                6 | 7 => self.spoil(rng),
                8 => {
                    let faults = ArchiveFaults { is_down: rng.percent(30), one_in: 100 };
                    self.archives.set_faults(FLAKY, faults);
                    self.archives.heal(FLAKY);
                }
                _ => drop(self.check(rng, area).await),
            }
            sleep(rng.millis(1..500)).await;
        }
        self.facts.lock().has_ended = true;
    }

    fn spoil(&self, rng: &SeededRng) {
        let (files, is_changed) = (self.archives.files(FLAKY), rng.percent(60));
        for path in files.into_iter().filter(|it| !it.contains("/tables/") && rng.percent(30)) {
            self.archives.spoil(FLAKY, &path, is_changed);
            self.facts.lock().spoiled.insert((path, is_changed));
        }
    }

    /// Writes the same bytes until that is confirmed, so no outcome is left in doubt.
    async fn write(&self, rng: &SeededRng, area: Area, is_in_place: bool) {
        let bytes = draw_bytes(rng, area[0].len() * area[1].len());
        let path = format!("{}.nc", self.facts.lock().attempts);
        let table = is_in_place.then(|| self.table_of(rng, &path, &area, &bytes));
        loop {
            let (this, area, bytes, table) =
                (self.clone(), area.clone(), bytes.clone(), table.clone());
            self.facts.lock().attempts += 1;
            let attempt = self.facts.lock().attempts;
            let write = async move |node| {
                let txn = begin(&node, vec![this.declare(Intent::Write, &area)]).await?;
                if this.facts.lock().attempts != attempt {
                    return Err(Error::refused("a later attempt has taken over"));
                }
                match table {
                    Some(table) => txn.write_external(0, 0, table, None).await?,
                    None => drop(txn.write(0, &[(0, &bytes)]).await?),
                }
                txn.commit(COMMIT_WITHIN).await
            };
            if let Some(Ok(_)) = self.cluster.on_any(rng, write).await {
                break;
            }
            sleep(rng.millis(1..500)).await;
        }
        let values = &mut self.facts.lock().values;
        offsets(&area).zip(bytes).for_each(|(offset, byte)| values[offset] = byte);
    }

    /// Makes a file of these bytes, whose chunks are a few rows each.
    fn table_of(&self, rng: &SeededRng, path: &str, area: &Area, bytes: &[u8]) -> ChunkTable {
        let ([rows, columns], step) = (area.clone().map(|it| it.len() as u64), rng.within(1..5));
        let mut padded = bytes.to_vec();
        padded.resize((rows.next_multiple_of(step) * columns) as usize, 0xee);
        let chunk = |row: u64| Chunk {
            spans: vec![Span(row, step.min(rows - row), 0), Span(0, columns, 0)],
            content: Content::Stored {
                file: 0,
                offset: row * columns,
                len: step * columns,
                format: 0,
            },
        };
        ChunkTable {
            shape: vec![rows, columns],
            item_bytes: 1,
            files: vec![self.archives.add_file(FLAKY, path, padded.into())],
            formats: vec![ChunkFormat { shape: vec![step, columns], codecs: Vec::new() }],
            chunks: (0..rows).step_by(step as usize).map(chunk).collect(),
        }
    }

    async fn check(&self, rng: &SeededRng, area: Area) -> Option<Result<()>> {
        let (declared, len) = (self.declare(Intent::Read, &area), area[0].len() * area[1].len());
        let read = async move |node| {
            let (txn, mut out) = (begin(&node, vec![declared]).await?, vec![0xa5; len]);
            txn.read(&txn.plan(0, 0..len as u64).await?, &mut out, Urgency::Demand).await?;
            Ok::<_, Error>(out)
        };
        let read = self.cluster.on_any(rng, read).await?;
        let facts = &mut *self.facts.lock();
        let names = |error: &Error, is_changed| {
            let is_named = |path| error.message.contains(&format!("{path}\""));
            facts.spoiled.iter().any(|(path, how)| *how == is_changed && is_named(path))
        };
        let (what, is_right, promise) = match &read {
            Ok(bytes) => {
                let expected = offsets(&area).map(|it| &facts.values[it]);
                ("values", bytes.iter().eq(expected), Promise::Visible)
            }
            Err(error) => match error.reason {
                Some(Reason::SourceChanged) => ("changed", names(error, true), Promise::Loud),
                Some(Reason::SourceLost) => ("gone", names(error, false), Promise::Saved),
                _ => ("other errors", true, Promise::Progress),
            },
        };
        self.cluster.history().count(format!("reads of files: {what}"), 1);
        if !is_right {
            let detail =
                format!("{area:?} of {NAME:?} gave wrong {what}: {:?}", read.as_ref().err());
            facts.violation.get_or_insert(Violation { promise, detail });
        }
        Some(read.map(drop))
    }

    fn declare(&self, intent: fn(Index) -> Intent, area: &Area) -> Declared {
        let axes = area.iter().map(|it| Axis::range(it.start as i64, it.end as i64));
        Declared { array: self.array, intent: intent(Index(axes.collect())) }
    }
}

fn offsets([rows, columns]: &Area) -> impl Iterator<Item = usize> {
    rows.clone().flat_map(move |row| columns.clone().map(move |column| row * SHAPE[1] + column))
}
