//! A job whose ranks on each node take a step together: as tiles or as rows, alone or in a batch.

use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::Result;
use saltpan_proto::directory::{Command, Maintenance};
use tokio::time::sleep;

use super::{OpenBatch, Program, RANKS, Record, SLABS};
use crate::arrays::{Array, Purpose, Slice, Tile};
use crate::cluster::operator;
use crate::script::{Action, Script};

impl Program {
    pub(super) async fn take_steps(self) {
        while self.await_sweep().await {
            let _ = self.take_step().await;
            // The leader itself does this only for far larger arrays.
            let ids = self.cluster.arrays.borrow().clone().expect("they have been made");
            let join = Maintenance::JoinTiles { array: ids[Array::Field as usize] };
            let _ =
                self.node.control.submit(Command::Maintenance(join), Duration::from_secs(1)).await;
        }
    }

    /// Has the ranks read neighbouring boxes, about when the steps commit. Some come a little late.
    pub(super) async fn read_halos(self) {
        let rng = &self.rng;
        while self.await_sweep().await {
            sleep(rng.millis(0..300)).await;
            let array = if rng.percent(60) { Array::Field } else { Array::Scratch };
            let (height, width, _) = array.geometry();
            let top = rng.index(height - 2);
            let read = async |rank: usize| {
                if rng.percent(40) {
                    sleep(rng.millis(0..40)).await;
                }
                let first = rank * width / RANKS;
                let (rows, columns) = (Slice::of(top..top + 3), Slice::of(first..first + 2));
                let tile = Tile { array, purpose: Purpose::Read, rows, columns };
                let common = Tile::of_rows(Array::Pulse, Purpose::Read, Slice::of(0..1));
                let script = Script { tiles: vec![tile, common], ..Script::plain(tile) };
                drop(self.perform(script).await);
            };
            join_all(Vec::from_iter((0..RANKS).map(read))).await;
        }
    }

    async fn take_step(&self) -> Result<()> {
        let scripts = self.draw_step();
        let ending = scripts[0].ending;
        let run = async |batch| {
            let rank = Self { batch, ..Self::new(self.cluster.clone(), self.node.clone()) };
            join_all(Vec::from_iter(scripts.into_iter().map(|it| rank.perform(it)))).await;
        };
        if self.rng.percent(50) {
            run(None).await;
            return Ok(());
        }
        let record = Record::open(&self.cluster, self.node.number, Vec::new(), None, None);
        let txn =
            record.note_begun(self.node.engine.begin_batch(&operator(), record.owner()).await)?;
        run(Some(OpenBatch { place: record.index, id: txn.id(), version: txn.version() })).await;
        self.end(&record, &txn, ending).await
    }

    fn draw_step(&self) -> Vec<Script> {
        let (rng, height) = (&self.rng, Array::Field.geometry().0 / SLABS);
        let (top, width) = (self.node.number * height, 2 + rng.index(3));
        let (on_rows, has_halo, has_second) = (rng.percent(20), rng.percent(30), rng.percent(50));
        let purpose = if rng.percent(70) { Purpose::Write } else { Purpose::Update };
        let late_percent = if rng.percent(15) { 70 } else { 0 };
        let script = |rank: usize| {
            let (rows, columns) = match (on_rows, top + rank % height, rank / height * 10) {
                (true, row, first) => (row..row + 1, first..first + 10),
                _ => (top..top + height, rank * width..(rank + 1) * width),
            };
            let halo = Slice::of(columns.start.saturating_sub(1)..columns.end + 1);
            let (array, rows, columns) = (Array::Field, Slice::of(rows), Slice::of(columns));
            let mut tiles = vec![Tile { array, purpose, rows, columns }];
            let (purpose, rows) = (Purpose::Read, Slice::ALL);
            tiles.extend(has_halo.then_some(Tile { array, purpose, rows, columns: halo }));
            let first = 4000 + 100 * (self.node.number * RANKS + rank);
            let (array, purpose, columns) =
                (Array::Bytes, Purpose::Write, Slice::of(first..first + 100));
            tiles.extend(has_second.then_some(Tile { array, purpose, rows, columns }));
            let mut script = Script::of_rank(tiles, rng);
            // The pack may then be listed, moved or freed before most of its ranks end.
            if rng.percent(late_percent) {
                script.actions.push((rng.millis(0..6000), Action::ReadAll(0)));
            }
            script
        };
        (0..RANKS).map(script).collect()
    }
}
