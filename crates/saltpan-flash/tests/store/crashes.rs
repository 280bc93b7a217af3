//! Properties of recovery, over random histories of puts, deletes, crashes and damage.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use proptest::prelude::*;
use tokio::time::sleep;

use super::*;

const WORKERS: u64 = 6;
const KEYS_PER_WORKER: u64 = 5;

fn len_of(number: u64) -> usize {
    [1, 4096, 9000, 20_000, 65_536, 70_000, 200_000][number as usize % 7]
}

/// Puts and deletes its own few keys for ever, noting which of them must survive.
async fn churn(store: ShardStore, worker: u64, rng: SeededRng, saved: Arc<Mutex<BTreeSet<u64>>>) {
    loop {
        let number = worker * KEYS_PER_WORKER + rng.within(0..KEYS_PER_WORKER);
        let len = len_of(number);
        match rng.index(8) {
            0..=1 => {
                saved.lock().remove(&number);
                store.delete(key(number));
            }
            2 => drop(store.put(key(number), contents(number, len), Durability::Unsynced).await),
            3 => {
                assert!(check(&store, number, len).await.is_ok() || !saved.lock().contains(&number))
            }
            _ if put(&store, number, len).await.is_ok() => drop(saved.lock().insert(number)),
            _ => {}
        }
        sleep(rng.millis(1..4)).await;
    }
}

async fn survive_crashes(world: World) {
    let (rng, saved) = (world.rng(), Arc::new(Mutex::new(BTreeSet::new())));
    let mut rig = Rig::new(world, CONFIG).await;
    for _ in 0..8 {
        for worker in 0..WORKERS {
            rig.host.host().spawn(churn(rig.store.clone(), worker, rng.fork(), saved.clone()));
        }
        for _ in 0..rng.index(6) {
            rig.disk.set_failing_syncs(rng.percent(30));
            rig.disk.set_full(rng.percent(20));
            sleep(rng.millis(0..25)).await;
        }
        rig.restart(|disk| {
            disk.set_failing_syncs(false);
            if rng.percent(60) {
                disk.cut_power();
            }
        })
        .await;
        for number in 0..WORKERS * KEYS_PER_WORKER {
            // Some are left unread, so that the next round's puts find torn copies still listed.
            if saved.lock().contains(&number) {
                assert_eq!(
                    check(&rig.store, number, len_of(number)).await,
                    Ok(()),
                    "shard {number}"
                );
            } else if rng.percent(30) {
                let _whole_or_an_error = check(&rig.store, number, len_of(number)).await;
            }
        }
    }
}

async fn filled(world: World) -> Rig {
    let rig = Rig::new(world, CONFIG).await;
    for number in 0..30 {
        put(&rig.store, number, len_of(number)).await.unwrap();
    }
    rig
}

/// Counts the shards that are whole, then puts back the others and expects all to last.
async fn count_and_repair(rig: &mut Rig) -> u64 {
    let mut whole = 0;
    for number in 0..30 {
        match check(&rig.store, number, len_of(number)).await {
            Ok(()) => whole += 1,
            Err(_) => put(&rig.store, number, len_of(number)).await.unwrap(),
        }
    }
    rig.restart(FakeDisk::cut_power).await;
    for number in 0..30 {
        assert_eq!(check(&rig.store, number, len_of(number)).await, Ok(()));
    }
    whole
}

proptest! {
    #[test]
    fn what_was_acknowledged_survives_kills_power_cuts_and_failed_syncs(seed: u64) {
        World::run(seed, survive_crashes);
    }

    #[test]
    fn a_flipped_bit_costs_one_shard_at_most(seed: u64, flips in 1..8u64, in_table: bool) {
        World::run(seed, async |world| {
            let (rng, mut rig) = (world.rng(), filled(world).await);
            let flip = |disk: &FakeDisk| match in_table {
                true => disk.flip_bit_at(&rng.pick(&disk.files()).unwrap().0, rng.within(0..2048)),
                false => drop(disk.flip_bit(|_| true)),
            };
            rig.restart(|disk| (0..flips).for_each(|_| flip(disk))).await;
            assert!(count_and_repair(&mut rig).await >= 30 - flips);
        });
    }

    #[test]
    fn a_truncated_slab_costs_only_what_was_cut_off(seed: u64, size in prop_oneof![0..3000u64, 1_000_000..2_500_000u64]) {
        World::run(seed, async |world| {
            let mut rig = filled(world).await;
            rig.restart(|disk| disk.truncate("bulk-00000.slab", size)).await;
            let bulk_kept = (size.saturating_sub(1 << 20) / 204_800).min(8);
            assert!(count_and_repair(&mut rig).await >= 22 + bulk_kept);
        });
    }

    #[test]
    fn files_of_garbage_never_stop_the_store(seed: u64, len in 1..1_500_000usize) {
        World::run(seed, async |world| {
            let mut rig = filled(world).await;
            for name in ["small-00000.slab", "bulk-00003.slab", "bulk-x.slab"] {
                let file = rig.disk.mount(&rig.host).open(name).await.unwrap();
                file.write_at(0, vec![contents(seed, len)]).await.unwrap();
            }
            rig.restart(|_| ()).await;
            assert!(count_and_repair(&mut rig).await >= 8);
        });
    }
}
