//! Pointing a range at chunks of files, and staging those.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use saltpan_proto::external::{
    ChunkTable, Fingerprint, MAX_MASKED_BYTES, MAX_SAMPLE_BYTES, MAX_TABLE_BYTES, Sample,
    SourceFile, Staged, is_private, most_chunk_bytes,
};
use saltpan_proto::{Error, Grid, Reason, Result, schema};

use super::open_extent::OpenExtent;
use super::plan::{Origin, Plan};
use super::{Transaction, forks};
use crate::external::{self, Purpose};
use crate::node::Node;
use crate::shards::{FetchError, Protection};

/// One call to stage looks at no more of a range than has so many pieces.
const MOST_STAGED_PIECES: usize = 1024;

impl Transaction {
    /// Makes a range's bytes from the packed offset `start` on those of a table's chunks. It is a write
    /// like any other. If it fails, nothing has changed and the transaction can go on.
    pub async fn write_external(
        &self,
        range: usize,
        start: u64,
        mut table: ChunkTable,
        sample: Option<Sample>,
    ) -> Result<()> {
        let node = &self.node;
        self.outgoing.check_open()?;
        self.outgoing.check_writable()?;
        table.check(most_chunk_bytes(node.config.memory_bytes))?;
        let packed = start..start.saturating_add(table.span_bytes());
        let range = self.writable(range, &packed)?;
        let is_inside = |it: &Sample| {
            let end = it.offset.saturating_add(it.bytes.len() as u64);
            (1..=MAX_SAMPLE_BYTES).contains(&it.bytes.len()) && end <= table.span_bytes()
        };
        if self.job.is_none() || !sample.iter().all(is_inside) {
            return Err(Error::bad_value(
                "a table needs a transaction that commits, and a sample inside it",
            ));
        } else if schema::encode(&table).len() as u64 > MAX_TABLE_BYTES {
            return Err(Reason::NotInPlace.error("its table of chunks is too long"));
        }
        let is_own = |it: &&SourceFile| {
            is_private(&it.path) || matches!(it.fingerprint, Fingerprint::Checksum { .. })
        };
        if let Some(SourceFile { path, .. }) = table.files.iter().find(is_own) {
            return Err(Error::permission_denied(format!(
                "{path:?} is in a store that a pool has archived, and may delete; import it without \
                 `--in-place`"
            )));
        }
        let archives = node.external.archives()?;
        table.files = archives.admit(&self.user, std::mem::take(&mut table.files)).await?;
        if let Some(sample) = &sample {
            external::check_sample(node, &table, sample).await?;
        }
        let (ids, protection) =
            (&range.write_set.external_ids, Protection::of(range.opened.array.spec.scratch));
        let extent = OpenExtent::external(&self.outgoing, ids, protection, &table).await?;
        self.outgoing.check_open()?;
        range.write_set.map_whole(packed.clone(), extent);
        let _ = forks::preserve(self, range, packed).await;
        Ok(())
    }

    /// Counts the committed bytes that lie in files, among some of a range's `packed` offsets. If it
    /// `fetches`, it also has them decoded and kept on flash. With paths `under`, it only counts what lies
    /// in those files or folders. Gives the offset that it has got to.
    pub async fn stage(
        &self,
        range: usize,
        mut packed: Range<u64>,
        fetches: bool,
        under: &[String],
    ) -> Result<(Staged, u64)> {
        let mut places = BTreeSet::new();
        if !under.is_empty() {
            places.extend(self.node.external.archives()?.locate(under).await?);
            if places.is_empty() {
                return Ok((Staged::default(), packed.end));
            }
        }
        let plan = loop {
            let most = if packed.end.saturating_sub(packed.start) > 1 {
                MOST_STAGED_PIECES
            } else {
                usize::MAX
            };
            match self.plan_within(range, packed.clone(), most).await? {
                Some(plan) => break plan,
                None => packed.end = packed.start.midpoint(packed.end),
            }
        };
        let task = match fetches {
            _ if !places.is_empty() => Task::CountUnder(&places),
            true => Task::Stage(Purpose::Demand),
            false => Task::Count,
        };
        let staged = stage_plan(&self.node, &plan, task).await?;
        Ok((staged, packed.end))
    }

    /// A bit for each of some `packed` offsets of a range, the lowest first: whether its byte lies in a file.
    pub async fn external_mask(&self, range: usize, packed: Range<u64>) -> Result<Vec<u8>> {
        if !(1..=MAX_MASKED_BYTES).contains(&packed.end.saturating_sub(packed.start)) {
            return Err(Error::bad_value(format!("ask about 1 to {MAX_MASKED_BYTES} bytes")));
        }
        let plan = self.plan(range, packed.clone()).await?;
        let (grid, selection) = (Grid::of(&plan.range.array.spec), &plan.range.selection);
        let span = selection.span_of(packed.clone());
        let runs =
            plan.parts.iter().filter(|it| it.origin.is_external()).map(|it| it.packed.clone());
        let tiles = plan.tiles.iter().filter(|it| it.tile.source.is_external());
        let in_tiles =
            tiles.flat_map(|it| grid.selected(&it.tile, selection)).flat_map(|(set, part)| {
                let wanted = set.packed_within(span.clone());
                Vec::from_iter(set.runs_of(part.start.max(wanted.start)..part.end.min(wanted.end)))
            });
        let mut mask = vec![0; (packed.end - packed.start).div_ceil(8) as usize];
        for at in runs.chain(in_tiles.map(|run| selection.packed_within(run))).flatten() {
            let bit = at - packed.start;
            mask[bit as usize / 8] |= 1 << (bit % 8);
        }
        Ok(mask)
    }

    /// If a plan is of external bytes, and its range is being read in order, stages what follows there.
    pub(super) fn prefetch_after(&self, plan: &Plan) {
        let is_external = plan.parts.iter().any(|it| it.origin.is_external())
            || plan.tiles.iter().any(|it| it.tile.source.is_external());
        // The span of a box has chunks that it does not need, and each of its blocks fetches many at once.
        if !is_external || !plan.range.selection.is_contiguous() {
            return;
        }
        let mut ranges = self.ranges.iter().enumerate();
        if let Some((number, range)) = ranges.find(|(_, it)| Arc::ptr_eq(&it.opened, &plan.range))
            && let Some(map) = range.map.clone()
            && let len = plan.range.selection.len()
            && let Some(next) =
                self.node.external.streams.note((self.id, number), &plan.packed, len)
        {
            let (node, version) = (self.node.clone(), range.version);
            let mut plan = Plan::new(plan.range.clone(), next.clone());
            // A failure is met again by the read that needs the chunk.
            self.node.host.spawn(async move {
                let planning = crate::Planning { most_pieces: MOST_STAGED_PIECES, may_ask: true };
                if plan.push_committed(&node, &map, version, next, planning).await.is_ok() {
                    let _ = stage_plan(&node, &plan, Task::Stage(Purpose::Prefetch)).await;
                }
            });
        }
    }
}

/// What to do with a plan's external bytes.
#[derive(Clone, Copy)]
enum Task<'a> {
    Count,
    /// Each is an archive's name, and a path in it.
    CountUnder(&'a BTreeSet<(String, String)>),
    Stage(Purpose),
}

async fn stage_plan(node: &Arc<Node>, plan: &Plan, task: Task<'_>) -> Result<Staged> {
    let (spec, selection) = (&plan.range.array.spec, &plan.range.selection);
    let grid = Grid::of(spec);
    let runs = plan.parts.iter().filter_map(|part| {
        let Origin::Committed(location) = &part.origin else { return None };
        let [first, last] =
            [part.packed.start, part.packed.end - 1].map(|it| plan.extent_offset(part, it));
        Some((location, first..last + 1, part.packed.end - part.packed.start))
    });
    let tiles = plan.tiles.iter().filter_map(|part| {
        let bytes = part.offset..part.offset + grid.source_len(&part.tile);
        Some((part.location.as_ref()?, bytes, part.selected_bytes(&grid, selection)))
    });
    let parts = runs.chain(tiles).filter(|(location, ..)| location.id().series().is_external());
    let mut stagings = Vec::new();
    for (location, bytes, external_bytes) in parts {
        stagings.push(async move {
            let all = Staged { external_bytes, staged_bytes: 0 };
            let purpose = match task {
                Task::Count => return Ok(all),
                Task::CountUnder(places) => {
                    let under = external::bytes_under(node, location, bytes, places).await?;
                    return Ok(Staged { external_bytes: external_bytes.min(under), ..all });
                }
                Task::Stage(purpose) => purpose,
            };
            // The part's span in its extent may have bytes that are not its own.
            let span = external::stage(node, location, bytes, purpose).await?;
            let left_bytes = span.external_bytes - span.staged_bytes;
            Ok(Staged { staged_bytes: external_bytes.saturating_sub(left_bytes), ..all })
        });
    }
    let (name, bytes) = (spec.name.clone(), selection.span_of(plan.packed.clone()));
    let staged = try_join_all(stagings).await.map_err(|error| match error {
        FetchError::Lost(_) => Error::range_lost(name, bytes),
        FetchError::Unavailable(why) => Error::unavailable(why),
        FetchError::Source(fault) => fault.of_array(name, bytes),
    })?;
    Ok(staged.into_iter().fold(Staged::default(), |all, it| all + it))
}
