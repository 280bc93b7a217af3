//! A directory with nodes in it, and short ways to say what they would say.

use std::ops::Range;
use std::sync::Arc;

use saltpan_directory::{Directory, Frozen, first_allowance, next_allowance};
use saltpan_proto::directory::*;
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::*;

pub fn user(uid: u32) -> User {
    User { uid, gids: vec![uid], operator: uid == 0, job: None }
}

pub fn index(bytes: Range<u64>) -> Index {
    Index(vec![Axis::range(bytes.start as i64, bytes.end as i64)])
}

pub fn update(array: ArrayId, bytes: Range<u64>) -> Declared {
    Declared { array, intent: Intent::Update(index(bytes)) }
}

/// The range that is a group's locks.
pub fn lock_of(group: ArrayId) -> Declared {
    Declared { array: group, intent: Intent::Write(Index::default()) }
}

pub fn conflict_in<T>(result: &Result<T>) -> Option<Conflict> {
    match result.as_ref().err()?.reason? {
        Reason::Conflict(conflict) => Some(conflict),
        _ => None,
    }
}

pub fn spec(name: &str, shape: &[u64]) -> ArraySpec {
    ArraySpec::of_bytes(name, shape)
}

pub fn piece(bytes: Range<u64>, extent: &Extent, offset: u64) -> Piece {
    Piece { bytes, source: Source::Series { id: extent.id.series(), offset } }
}

/// A series of one extent.
pub fn series_of(extent: &Extent) -> Series {
    Series::of(std::slice::from_ref(extent))
}

/// The first extent of a record.
pub fn extent_in(commit: &Commit) -> Extent {
    commit.series[0].descriptor(0).expect("it has one")
}

/// Changes the one extent of a record.
pub fn change_extent(commit: &mut Commit, change: impl FnOnce(&mut Extent)) {
    let mut extent = extent_in(commit);
    change(&mut extent);
    commit.series[0] = series_of(&extent);
}

pub fn stage_command(batch: TxnId, commit: Commit) -> Command {
    Command::Stage(Stage { commit, batch, number: 0, continues_append: false })
}

#[derive(Clone, Default)]
pub struct Pool {
    pub directory: Directory,
    /// Every shard that the directory has freed.
    pub garbage: Vec<(NodeId, Garbage)>,
    /// The allowances of the entries that the last command took, those of its reviews included.
    pub allowances: Vec<u64>,
    /// Whether a command has had to wait for room that is kept for silent nodes.
    pub shortages: Vec<saltpan_directory::Shortage>,
    /// The entries since [`Self::start_tail`].
    pub tail: Option<Vec<(Version, Command, u64)>>,
    counter: u64,
    /// A frozen copy from the last [`Self::restore`], and how it encoded then.
    frozen: Option<Arc<(Frozen, Vec<u8>)>>,
}

impl Pool {
    pub fn new(nodes: u32) -> Self {
        let mut pool = Self::default();
        (0..nodes).for_each(|node| pool.start(node));
        pool
    }

    /// One that the last release has founded, so that every gate is closed.
    pub fn not_finalized(nodes: u32) -> Self {
        let mut pool = Self::default();
        let mut join = pool.join_command(0);
        let Command::Join { release, .. } = &mut join else { unreachable!() };
        release.newest = release.oldest;
        pool.must(join);
        (0..nodes).for_each(|node| pool.start(node));
        pool
    }

    pub fn version(&self) -> Version {
        self.directory.version()
    }

    /// Does what a leader would: logs the command until its allowance is enough, and then has the
    /// batches finished and the waiters reviewed that are still due.
    pub fn apply(&mut self, command: Command) -> Result<Applied> {
        self.allowances.clear();
        let mut applied = self.log(command.clone());
        while applied == Ok(Applied::Busy) {
            self.finish_batches();
            applied = self.log(command.clone());
        }
        self.finish_batches();
        while let Some(uid) = { self.directory.users_awaiting_review().next() } {
            self.log(Command::Maintenance(Maintenance::ReviewWaiters { uid }))
                .expect("it cannot fail");
        }
        applied
    }

    fn finish_batches(&mut self) {
        while let Some(uid) = { self.directory.users_with_unfinished_batches().next() } {
            self.log(Command::Maintenance(Maintenance::FinishBatches { uid }))
                .expect("it cannot fail");
        }
    }

    pub fn log(&mut self, command: Command) -> Result<Applied> {
        let mut allowance = first_allowance(&command);
        loop {
            self.allowances.push(allowance);
            let version = Version(self.version().0 + 1);
            self.tail.iter_mut().for_each(|tail| tail.push((version, command.clone(), allowance)));
            let (applied, effects) =
                self.directory.apply_within(version, command.clone(), allowance);
            self.garbage.extend(effects.garbage);
            self.shortages.extend(effects.shortages.clone());
            if applied != Ok(Applied::OverBudget) {
                return applied;
            }
            assert!(next_allowance(allowance) > allowance, "it would be logged for ever");
            allowance = next_allowance(allowance);
        }
    }

    pub fn must(&mut self, command: Command) -> Applied {
        self.apply(command).expect("the command is valid")
    }

    pub fn incarnation(&self, node: u32) -> Incarnation {
        self.directory
            .membership()
            .members
            .get(&NodeId(node))
            .map_or(Incarnation(0), |member| member.incarnation)
    }

    pub fn incarnations(&self) -> Vec<(NodeId, Incarnation)> {
        self.directory
            .membership()
            .members
            .iter()
            .map(|(&id, member)| (id, member.incarnation))
            .collect()
    }

    pub fn state(&self, node: u32) -> NodeState {
        self.directory.membership().members[&NodeId(node)].state
    }

    pub fn join_command(&self, node: u32) -> Command {
        Command::Join {
            node: NodeId(node),
            after: self.incarnation(node),
            instance: self.version().0,
            address: format!("node-{node}:1"),
            domain: node.to_string(),
            capacity_bytes: 1 << 30,
            directory_bytes: 1 << 40,
            programs_only: false,
            release: saltpan_proto::release::Release::own().clone(),
        }
    }

    pub fn start(&mut self, node: u32) {
        self.must(self.join_command(node));
        self.must(Command::Ready { node: NodeId(node), incarnation: self.incarnation(node) });
    }

    pub fn expire(&mut self, node: u32) {
        self.must(Command::Maintenance(Maintenance::Expire {
            node: NodeId(node),
            incarnation: self.incarnation(node),
        }));
    }

    pub fn drain(&mut self, node: u32) -> Result<Applied> {
        self.apply(Command::Drain { node: NodeId(node), mode: Default::default(), user: user(0) })
    }

    pub fn txn(&mut self, node: u32) -> TxnId {
        self.counter += 1;
        TxnId { node: NodeId(node), incarnation: self.incarnation(node), sequence: self.counter }
    }

    pub fn catalog(&mut self, uid: u32, change: CatalogChange) -> Result<ArrayId> {
        let (txn, fresh_id) = (self.txn(0), ArrayId(self.counter));
        let command = Command::Catalog { txn, user: user(uid), change, fresh_id };
        while let Applied::Staged(_) = self.apply(command.clone())? {}
        Ok(fresh_id)
    }

    pub fn create(&mut self, spec: ArraySpec) -> ArrayId {
        self.catalog(1, CatalogChange::Create { spec, mode: 0o600 }).expect("the name is free")
    }

    pub fn edit(&mut self, uid: u32, edit: Edit) -> Result<ArrayId> {
        self.catalog(uid, Revision { umask: Some(0o022), ..Revision::of([edit]) }.into())
    }

    pub fn group(&self, name: &str) -> Result<GroupInfo> {
        let answer = self.directory.query(&Query::Group { name: name.into() })?;
        let Answer::Group(group) = answer else { panic!("{answer:?}") };
        Ok(group)
    }

    /// Makes a group of user 1.
    pub fn create_group(&mut self, name: &str) -> ArrayId {
        self.edit(1, Edit::create_group(name, None)).expect("the name is free");
        self.group(name).expect("it has been made").id
    }

    pub fn lock_as(&mut self, txn: TxnId, thread: u64, ranges: &[Declared]) -> Result<Applied> {
        let owner = LockOwner { pid: 7, thread };
        self.apply(Command::Lock(LockRequest {
            may_wait: false,
            despite_drain: false,
            txn,
            user: user(1),
            owner,
            ranges: ranges.into(),
            batch: None,
        }))
    }

    /// Asks for locks from a thread that has no others.
    pub fn lock(&mut self, node: u32, ranges: &[Declared]) -> TxnId {
        let txn = self.txn(node);
        self.lock_as(txn, 1000 + txn.sequence, ranges).expect("the request is valid");
        txn
    }

    pub fn open_batch(&mut self, node: u32) -> TxnId {
        let txn = self.txn(node);
        let owner = LockOwner { pid: 8, thread: txn.sequence };
        self.must(Command::OpenBatch { txn, user: user(1), owner });
        txn
    }

    pub fn lock_part(&mut self, batch: TxnId, node: u32, ranges: &[Declared]) -> TxnId {
        let (txn, ranges, batch) = (self.txn(node), ranges.into(), Some(batch));
        let owner = LockOwner { pid: 9, thread: txn.sequence };
        self.must(Command::Lock(LockRequest {
            txn,
            user: user(1),
            owner,
            ranges,
            batch,
            may_wait: false,
            despite_drain: false,
        }));
        txn
    }

    /// Stages and closes a part that writes `count` whole extents of `len` bytes from `start` on.
    pub fn stage(&mut self, batch: TxnId, array: ArrayId, start: u64, len: u64, count: u64) {
        let txn = self.lock_part(batch, 1, &[update(array, start..start + count * len)]);
        let extents: Vec<_> = (0..count).map(|_| self.extent(txn, len, 1, &[0, 1, 2])).collect();
        let place = |(n, extent)| piece(start + n * len..start + (n + 1) * len, extent, 0);
        let mut commit = self.record(txn, array, start, &extents[0]);
        commit.writes[0].pieces = (0..).zip(&extents).map(place).collect();
        let applied = self.must(stage_command(
            batch,
            Commit { series: extents.iter().map(series_of).collect(), ..commit },
        ));
        assert!(matches!(applied, Applied::Committed(_)), "{applied:?}");
        self.close(txn);
    }

    pub fn holds(&self, txn: TxnId) -> bool {
        matches!(self.directory.query(&Query::Granted { txn }), Ok(Answer::Granted(_)))
    }

    pub fn close(&mut self, txn: TxnId) {
        self.must(Command::Close { txn });
    }

    /// An extent that `txn` has placed, in `data` data shards and as many spares as are left over.
    pub fn extent(&mut self, txn: TxnId, len: u64, data: u8, nodes: &[u32]) -> Extent {
        self.counter += 1;
        let holder = |&node| Some(Holder { node: NodeId(node), placed_by: txn });
        Extent {
            id: SeriesId([0, 0, self.counter as u32]).extent(0),
            len,
            layout: Layout { data, spare: nodes.len() as u8 - data },
            holders: nodes.iter().map(holder).collect(),
            compressed_len: None,
            generation: 0,
        }
    }

    /// The record of a write of one whole extent at `start`.
    pub fn record(&self, txn: TxnId, array: ArrayId, start: u64, extent: &Extent) -> Commit {
        let pieces = vec![piece(start..start + extent.len, extent, 0)];
        let writes = vec![ArrayWrite { array, appended_rows: None, pieces, tiles: vec![] }];
        Commit {
            txn,
            user: user(1),
            writes,
            series: vec![series_of(extent)],
            incarnations: self.incarnations(),
            lengths: vec![],
        }
    }

    /// The record of a write of these `packed` bytes of a range without steps: one extent, or a hole.
    pub fn tile_record(
        &mut self,
        txn: TxnId,
        array: ArrayId,
        index: &Index,
        packed: Range<u64>,
        is_hole: bool,
    ) -> Commit {
        let Opened { array: info, selection, .. } =
            self.begin(array, index.clone(), None).expect("it exists").ranges.remove(0);
        let extent = self.extent(txn, packed.end - packed.start, 1, &[0, 1, 2]);
        let source = if is_hole {
            Source::Hole
        } else {
            Source::Series { id: extent.id.series(), offset: 0 }
        };
        let grid = Grid::of(&info.spec);
        let whole = grid.tile_of(&selection, Source::Hole).expect("it has no steps");
        let tile = grid.repacked(
            &grid.clip(&whole, &selection.span_of(packed)).expect("it has bytes"),
            source,
        );
        let mut commit = self.record(txn, array, 0, &extent);
        let run = grid.as_run(&tile);
        commit.writes[0].tiles = run.is_none().then_some(tile).into_iter().collect();
        commit.writes[0].pieces = run.into_iter().collect();
        commit
    }

    /// Locks a range without steps, and gives the record that writes it as one series. The extents have
    /// two spares, and start on each of `nodes` in turn.
    pub fn sweep(
        &mut self,
        array: ArrayId,
        index: &Index,
        extent_bytes: u64,
        nodes: &[u32],
    ) -> Commit {
        let txn = self.lock(nodes[0], &[Declared { array, intent: Intent::Write(index.clone()) }]);
        let ranges = vec![(Declared { array, intent: Intent::Write(index.clone()) }, None)];
        let query = BeginQuery { user: user(1), ranges, at: None, batch: None, reader: None };
        let Ok(Answer::Begin(mut begun)) = self.directory.query(&Query::Begin(vec![query])) else {
            panic!()
        };
        let Opened { array: info, selection, .. } =
            begun.remove(0).expect("it exists").ranges.remove(0);
        let (first, len) = (self.extent(txn, 0, nodes.len() as u8 - 2, nodes), selection.len());
        let id = first.id.series();
        let extent = |number: u64| {
            let mut holders = first.holders.clone();
            holders.rotate_left(number as usize % nodes.len());
            let len = extent_bytes.min(len - number * extent_bytes);
            Extent { id: id.extent(number as u32), len, holders, ..first }
        };
        let series = Series::of(&Vec::from_iter((0..len.div_ceil(extent_bytes)).map(extent)));
        let grid = Grid::of(&info.spec);
        let mut write = ArrayWrite { array, appended_rows: None, pieces: vec![], tiles: vec![] };
        let tile = grid.tile_of(&selection, Source::Series { id, offset: 0 });
        write.push_tile(&grid, tile.expect("it has no steps"));
        Commit {
            txn,
            user: user(1),
            writes: vec![write],
            series: vec![series],
            incarnations: self.incarnations(),
            lengths: vec![],
        }
    }

    pub fn write_on(
        &mut self,
        array: ArrayId,
        bytes: Range<u64>,
        data: u8,
        nodes: &[u32],
    ) -> Extent {
        let txn = self.lock(nodes[0], &[update(array, bytes.clone())]);
        let extent = self.extent(txn, bytes.end - bytes.start, data, nodes);
        let applied = self.must(Command::Commit(self.record(txn, array, bytes.start, &extent)));
        assert!(matches!(applied, Applied::Committed(_)), "{applied:?}");
        extent
    }

    pub fn write(&mut self, array: ArrayId, bytes: Range<u64>) -> Extent {
        self.write_on(array, bytes, 1, &[0, 1, 2])
    }

    pub fn append_record(&mut self, array: ArrayId, rows: u64) -> Commit {
        let txn = self.txn(0);
        let extent = self.extent(txn, rows, 1, &[0, 1, 2]);
        let mut commit = self.record(txn, array, 0, &extent);
        commit.writes[0].appended_rows = Some(rows);
        commit
    }

    /// The record of a compaction that packs `pieces`, read at `read_at`, into one new extent.
    pub fn remap(
        &mut self,
        array: ArrayId,
        read_at: Version,
        pieces: &[Piece],
    ) -> (Command, Extent) {
        let txn = self.txn(0);
        let mut extent = self.extent(txn, 0, 1, &[0, 1, 2]);
        let mut packed = Vec::new();
        for Piece { bytes, .. } in pieces {
            packed.push(piece(bytes.clone(), &extent, extent.len));
            extent.len += bytes.end - bytes.start;
        }
        let (series, incarnations) = (vec![series_of(&extent)], self.incarnations());
        (
            Command::Remap(Remap {
                archival: None,
                txn,
                array,
                read_at,
                pieces: packed,
                tiles: vec![],
                series,
                incarnations,
            }),
            extent,
        )
    }

    pub fn collect(&mut self, pins: &[Pin]) {
        self.must(Command::Maintenance(Maintenance::Collect {
            horizon: self.version(),
            pins: pins.into(),
        }));
    }

    /// Begins as a node does, which goes on looking for lost bytes if the first answer could not.
    pub fn begin(&self, array: ArrayId, index: Index, at: Option<Version>) -> Result<Begun> {
        let begun = self.ask_to_begin(array, index.clone(), at)?;
        let mut next = begun.unchecked.first().map(|_| LossCursor::default());
        while let Some(cursor) = next {
            let query =
                Query::Losses { array, version: begun.version, index: index.clone(), cursor };
            let Answer::Losses(after) = self.directory.query(&query)? else { panic!() };
            next = after;
        }
        Ok(begun)
    }

    fn ask_to_begin(&self, array: ArrayId, index: Index, at: Option<Version>) -> Result<Begun> {
        let ranges = vec![(Declared { array, intent: Intent::Read(index) }, None)];
        match self.directory.query(&Query::Begin(vec![BeginQuery {
            user: user(1),
            ranges,
            at,
            batch: None,
            reader: None,
        }])) {
            Ok(Answer::Begin(mut begun)) => begun.remove(0),
            other => panic!("{other:?}"),
        }
    }

    /// Every piece of `bytes`, page by page.
    pub fn map(
        &self,
        array: ArrayId,
        version: Version,
        mut bytes: Range<u64>,
    ) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        while !bytes.is_empty() {
            let query = Query::Map { array, version, bytes: bytes.clone(), tiles_from: None };
            let Answer::Map(page) = self.directory.query(&query)? else { panic!("not a map") };
            assert!(page.covers.start == bytes.start && !page.covers.is_empty());
            assert!(page.covers.end <= bytes.end);
            for piece in &page.pieces {
                assert_eq!(piece.clip(&page.covers).as_ref(), Some(piece));
                let Source::Series { id, .. } = piece.source else { continue };
                assert!(
                    page.series.iter().any(|series| series.id == id)
                        || self.series(id).count() > 128
                );
            }
            bytes.start = page.covers.end;
            pieces.extend(page.pieces);
        }
        assert!(pieces.windows(2).all(|pair| pair[0].bytes.end <= pair[1].bytes.start));
        Ok(pieces)
    }

    pub fn changed(&self, array: ArrayId, bytes: Range<u64>, since: Version) -> bool {
        let query = Query::Changed { user: user(1), array, index: index(bytes), since };
        matches!(self.directory.query(&query).expect("the array exists"), Answer::Changed(_))
    }

    /// The answer to a `Query::Changed` must be exact.
    #[track_caller]
    pub fn check_change(&self, query: &Query, has_changed: bool) {
        let expected = if has_changed { Answer::Changed(self.version()) } else { Answer::Pending };
        assert_eq!(self.directory.query(query), Ok(expected));
    }

    pub fn series(&self, id: SeriesId) -> Series {
        let Ok(Answer::Series(found)) = self.directory.query(&Query::Series(vec![id])) else {
            panic!()
        };
        Series::clone(found[0].as_ref().expect("it exists"))
    }

    pub fn status(&self) -> DirectoryStatus {
        let Ok(Answer::Status(status)) = self.directory.query(&Query::Status) else { panic!() };
        status
    }

    pub fn verdict(&self, (node, key): (NodeId, ShardKey)) -> Verdict {
        match self.directory.query(&Query::Verdicts { node, shards: vec![key] }) {
            Ok(Answer::Verdicts(verdicts)) => verdicts[0],
            other => panic!("{other:?}"),
        }
    }

    /// Carries on from a snapshot. Its indexes are built from nothing, so they check the others.
    pub fn restore(&mut self) {
        let snapshot = schema::encode(&self.directory);
        let mut read: Directory = schema::decode(&snapshot).expect("it decodes");
        read.recount();
        assert_eq!(schema::encode(&read), snapshot);
        let restored = schema::decode(&snapshot).expect("it decodes");
        assert!(self.directory == restored, "a snapshot changed the directory");
        self.directory = restored;
        let frozen = Arc::new((self.directory.freeze(), snapshot.to_vec()));
        if let Some(last) = self.frozen.replace(frozen) {
            assert!(schema::encode(&last.0) == last.1, "a frozen copy has changed");
        }
    }
}
