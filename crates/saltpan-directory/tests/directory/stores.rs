//! When a store in an archive may be deleted.

use saltpan_proto::directory::{Answer, Archival, Command, Maintenance, Query, StoreVerdict};
use saltpan_proto::{ArrayId, SeriesId, TxnId, Version};

use crate::pool::{Pool, piece, series_of, spec};

struct Store {
    writer: TxnId,
    seed: u64,
    series: SeriesId,
}

impl Store {
    fn open(pool: &mut Pool, seed: u64) -> Self {
        let writer = pool.txn(0);
        pool.must(Command::RecordStore { writer, seed });
        Self { writer, seed, series: SeriesId::of_store(seed, 0) }
    }

    /// Its table is on nodes 3 to 5.
    fn swap(&self, pool: &mut Pool, name: &str) -> ArrayId {
        let array = pool.create(spec(name, &[100]));
        pool.write(array, 0..100);
        let (Command::Remap(mut remap), _) = pool.remap(array, pool.version(), &[]) else {
            unreachable!()
        };
        let mut table = pool.extent(remap.txn, 100, 1, &[3, 4, 5]);
        (table.id, table.compressed_len) = (self.series.extent(0), 50.try_into().ok());
        (remap.pieces, remap.series) = (vec![piece(0..100, &table, 0)], vec![series_of(&table)]);
        remap.archival = Some(Archival { owner: 1, writer: self.writer });
        pool.must(Command::Remap(remap));
        array
    }

    fn verdict(&self, pool: &Pool) -> StoreVerdict {
        let query =
            Query::Store { writer: self.writer, series: vec![self.series], seed: self.seed };
        let Ok(Answer::Store(verdict)) = pool.directory.query(&query) else { unreachable!() };
        verdict
    }
}

fn overwrite(pool: &mut Pool, array: ArrayId) {
    pool.write(array, 0..100);
    pool.collect(&[]);
}

#[test]
fn a_store_is_released_once_its_writer_has_ended_and_nothing_maps_it() {
    let mut pool = Pool::new(6);
    let store = Store::open(&mut pool, 1);
    assert_eq!(store.verdict(&pool), StoreVerdict::Needed);
    let array = store.swap(&mut pool, "a");
    pool.close(store.writer);
    assert_eq!(store.verdict(&pool), StoreVerdict::Needed);
    overwrite(&mut pool, array);
    pool.restore();
    assert_eq!(store.verdict(&pool), StoreVerdict::Released);
    pool.must(Command::ForgetStore { writer: store.writer, seed: store.seed });
    assert!(pool.apply(Command::RecordStore { writer: store.writer, seed: store.seed }).is_err());
    assert_eq!(store.verdict(&pool), StoreVerdict::Unrecorded);
}

/// AVT1. Ids repeat after the log has gone back.
#[test]
fn a_record_releases_no_other_store_whose_writer_had_the_same_id() {
    let mut pool = Pool::new(6);
    let new = Store::open(&mut pool, 1);
    let old = Store { writer: new.writer, seed: 2, series: SeriesId::of_store(2, 0) };
    pool.close(new.writer);
    assert_eq!(new.verdict(&pool), StoreVerdict::Released);
    assert_eq!(old.verdict(&pool), StoreVerdict::Unrecorded);
}

#[test]
fn bytes_that_are_overwritten_as_lost_keep_their_store_unlike_those_that_are_awaited() {
    for (is_awaited, verdict) in
        [(false, StoreVerdict::GivenUpAsLost), (true, StoreVerdict::Released)]
    {
        let mut pool = Pool::new(6);
        let store = Store::open(&mut pool, 1);
        let array = store.swap(&mut pool, "a");
        pool.close(store.writer);
        for node in 3..6 {
            pool.expire(node);
            if is_awaited {
                pool.must(pool.join_command(node));
            }
        }
        overwrite(&mut pool, array);
        pool.restore();
        assert_eq!(store.verdict(&pool), verdict);
    }
}

#[test]
fn a_forced_recovery_releases_no_store_whose_swap_may_be_missing() {
    let mut pool = Pool::new(6);
    let [whole, open] = [1, 2].map(|seed| Store::open(&mut pool, seed));
    pool.close(whole.writer);
    let (after_index, clock) = (pool.version().0, Version(1 << 40));
    pool.must(Command::Maintenance(Maintenance::ForceRecovery {
        after_term: 1,
        after_index,
        clock,
    }));
    pool.expire(0);
    assert_eq!(whole.verdict(&pool), StoreVerdict::Released);
    assert_eq!(open.verdict(&pool), StoreVerdict::Unrecorded);
}
