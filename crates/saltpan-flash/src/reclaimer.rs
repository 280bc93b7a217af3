//! Gives free flash back to the file system, but not while a job is about to write there again.
//!
//! Freeing gigabytes at once can hold up every sync on the file system for a second. So while any
//! commits go on, however small, it is spread over a minute.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::catalog::Catalog;
use crate::drives::DriveId;
use crate::flusher;
use crate::shared::Shared;
use crate::slab::{Class, PAGES_PER_MIB, SlabId, SlabSet, bytes_of};

const TICK: Duration = Duration::from_millis(500);
/// After this long without a put of any size, all free flash goes back.
const IDLE_TICKS: u32 = 6;
/// While puts go on, what they left untouched for this long goes back. It outlasts a sweep.
const WINDOW_TICKS: u32 = 120;
/// A punch stops all other I/O on its file, so each is kept short.
const MAX_PUNCH_PAGES: u32 = 32 * PAGES_PER_MIB;

pub async fn run(shared: Weak<Shared>, drive: DriveId) {
    let sets = Class::ALL.map(|class| SlabSet { drive, class });
    let (mut quiet_ticks, mut pages_per_tick) = (0u32, [0; 2]);
    for tick in (1..=WINDOW_TICKS).cycle() {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        let has_put = || sets.map(|set| &shared.set(set).demand.has_put);
        let was_busy = has_put().map(|has_put| has_put.swap(false, Relaxed)).contains(&true);
        quiet_ticks = if was_busy { 0 } else { quiet_ticks.saturating_add(1) };
        for (set, pages_per_tick) in sets.into_iter().zip(&mut pages_per_tick) {
            flusher::flush_cleared_slots(&shared, set).await;
            let untouched = &shared.set(set).demand.least_warm_pages;
            if tick == WINDOW_TICKS {
                let warm_pages = shared.catalog.lock().warm_pages(set);
                let surplus = untouched.swap(u64::MAX, Relaxed).min(warm_pages);
                *pages_per_tick = surplus.div_ceil(WINDOW_TICKS.into());
            }
            if quiet_ticks >= IDLE_TICKS {
                *pages_per_tick = 0;
                let is_busy = || has_put().iter().any(|has_put| has_put.load(Relaxed));
                shrink(&shared, set, u64::MAX, is_busy).await;
            } else if *pages_per_tick > 0 || tick == WINDOW_TICKS {
                shrink(&shared, set, *pages_per_tick, || false).await;
            }
        }
    }
}

enum Step {
    Remove(SlabId),
    Punch(SlabId, Range<u32>),
}

/// Gives back up to `most_pages` warm pages, and all inherited ones.
async fn shrink(
    shared: &Arc<Shared>,
    set: SlabSet,
    most_pages: u64,
    is_wanted_again: impl Fn() -> bool,
) {
    // So that a small put that comes out of the blue still costs one synced write.
    let kept_pages = if set.class == Class::Small { PAGES_PER_MIB.into() } else { 0 };
    let mut surplus =
        shared.catalog.lock().warm_pages(set).saturating_sub(kept_pages).min(most_pages);
    while !is_wanted_again() {
        let _resizing = shared.set(set).resizing.lock().await;
        let Some(step) = next_step(&mut shared.catalog.lock(), set, &mut surplus) else { return };
        match step {
            Step::Remove(id) => {
                if let Err(error) = shared.drive(set.drive).disk.remove(&id.to_string()).await {
                    tracing::warn!(slab = %id, %error, "cannot remove an empty slab");
                }
            }
            Step::Punch(id, pages) => {
                let file = shared.catalog.lock().slab(id).file.clone();
                if let Err(error) = file.punch(bytes_of(&pages)).await {
                    tracing::debug!(slab = %id, %error, "cannot give free flash back");
                }
                shared.catalog.lock().slab(id).cold.give(pages);
            }
        }
    }
}

fn next_step(catalog: &mut Catalog, set: SlabSet, surplus: &mut u64) -> Option<Step> {
    let step = catalog.slabs_of(set).rev().find_map(|(id, slab)| {
        if slab.table.is_unused() && !slab.is_flushing && slab.warm.pages() <= *surplus {
            *surplus -= slab.warm.pages();
            return Some(Step::Remove(id));
        }
        if let Some(pages) = slab.inherited.take_last(MAX_PUNCH_PAGES) {
            return Some(Step::Punch(id, pages));
        }
        let most = (*surplus).min(MAX_PUNCH_PAGES.into()) as u32;
        let pages = slab.warm.take_last(most).filter(|pages| !pages.is_empty())?;
        *surplus -= pages.len() as u64;
        Some(Step::Punch(id, pages))
    })?;
    if let Step::Remove(id) = step {
        catalog.slabs.remove(&id);
    }
    Some(step)
}
