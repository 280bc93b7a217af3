//! Gives free flash back to the file system, but not while a job is about to write there again.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::catalog::Catalog;
use crate::flusher;
use crate::shared::Shared;
use crate::slab::{Class, PAGES_PER_MIB, SlabId, bytes_of};

const TICK: Duration = Duration::from_millis(500);
/// After this long without a put, all free flash goes back.
const IDLE_TICKS: u32 = 6;
/// While puts go on, what they left untouched for this long goes back. It outlasts a sweep.
const WINDOW_TICKS: u32 = 120;
/// A punch stops all other I/O on its file, so each is kept short.
const MAX_PUNCH_PAGES: u32 = 32 * PAGES_PER_MIB;

pub async fn run(shared: Weak<Shared>) {
    let mut quiet_ticks = [0u32; 2];
    for tick in (1..=WINDOW_TICKS).cycle() {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        for (class, quiet) in Class::ALL.into_iter().zip(&mut quiet_ticks) {
            flusher::flush_erasures(&shared, class).await;
            let demand = &shared.class(class).demand;
            *quiet = if demand.has_put.swap(false, Relaxed) { 0 } else { quiet.saturating_add(1) };
            if *quiet >= IDLE_TICKS {
                shrink(&shared, class, u64::MAX, || demand.has_put.load(Relaxed)).await;
            } else if tick == WINDOW_TICKS {
                shrink(&shared, class, demand.least_warm_pages.swap(u64::MAX, Relaxed), || false)
                    .await;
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
    class: Class,
    most_pages: u64,
    is_wanted_again: impl Fn() -> bool,
) {
    // So that a small put that comes out of the blue still costs one synced write.
    let kept_pages = if class == Class::Small { PAGES_PER_MIB.into() } else { 0 };
    let mut surplus =
        shared.catalog.lock().warm_pages(class).saturating_sub(kept_pages).min(most_pages);
    while !is_wanted_again() {
        let _resizing = shared.class(class).resizing.lock().await;
        let Some(step) = next_step(&mut shared.catalog.lock(), class, &mut surplus) else { return };
        match step {
            Step::Remove(id) => {
                if let Err(error) = shared.disk.remove(&id.to_string()).await {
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

fn next_step(catalog: &mut Catalog, class: Class, surplus: &mut u64) -> Option<Step> {
    let step = catalog.slabs_of(class).rev().find_map(|(id, slab)| {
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
