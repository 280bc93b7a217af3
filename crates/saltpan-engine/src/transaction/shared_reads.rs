//! Fetches the small tiles of neighbouring ranks together.
//!
//! A node's ranks write their tiles of an array into one pack, and read them back at about the same time.
//! The first small read in a *window* of an extent goes alone. A second one fetches all of the window, and
//! the rest take their bytes from that. Extents never change, so a window is never stale.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use saltpan_proto::{ExtentId, FRAME_BYTES};
use tokio::sync::OnceCell;

use crate::node::Node;
use crate::shards::{Encoded, Location, Route, fetch_for};

const WINDOW_BYTES: u64 = 2 * FRAME_BYTES;
/// A larger read would save few others their requests.
const MOST_READ_BYTES: u64 = WINDOW_BYTES / 4;
/// The windows take at most this part of the node's memory,
const MEMORY_SHARE: u64 = 64;
/// and there are no more than this.
const MOST_WINDOWS: u64 = 2048;

/// An extent, and where the window starts in it.
type Key = (ExtentId, u64);
/// `None` if it could not be fetched. Each reader then finds out about its own bytes.
type Window = Arc<OnceCell<Option<Bytes>>>;

/// It lasts for as long as some range among many tiles is open on the node, or a block in tiny pieces is read.
#[derive(Default)]
pub(super) struct SharedReads(Mutex<Windows>);

#[derive(Default)]
struct Windows {
    by_key: BTreeMap<Key, Window>,
    oldest_first: VecDeque<Key>,
}

impl SharedReads {
    /// Some `bytes` of an extent, of a plan of `of_bytes`. `None` if the caller must fetch them.
    pub async fn get(
        &self,
        node: &Arc<Node>,
        location: &Arc<Location>,
        bytes: Range<u64>,
        (route, of_bytes): (&Route<'_>, u64),
    ) -> Option<Encoded> {
        let start = bytes.start - bytes.start % WINDOW_BYTES;
        let all = start..location.extent().len.min(start + WINDOW_BYTES);
        let is_small = bytes.end - bytes.start <= MOST_READ_BYTES && bytes.end <= all.end;
        if !is_small || location.id().series().is_external() {
            return None;
        }
        let most = (node.config.memory_bytes / MEMORY_SHARE / WINDOW_BYTES).clamp(8, MOST_WINDOWS);
        let window = self.0.lock().find_or_note((location.id(), start), most as usize)?;
        let mut has_fetched = false;
        let fetch = || async {
            has_fetched = true;
            node.count("shared_windows_fetched", 1);
            let fetched = fetch_for(Duration::ZERO, node, location, all, route).boxed().await;
            fetched.ok()?.into_bytes()
        };
        let whole = window.get_or_init(fetch).await.as_ref()?;
        if !has_fetched {
            route.note_from_memory(bytes.end - bytes.start, of_bytes);
        }
        let within = (bytes.start - start) as usize..(bytes.end - start) as usize;
        Some(Encoded::verbatim(whole.slice(within)))
    }
}

impl Windows {
    /// `None` for the first read of a window.
    fn find_or_note(&mut self, key: Key, most: usize) -> Option<Window> {
        if let Some(window) = self.by_key.get(&key) {
            return Some(window.clone());
        }
        if self.oldest_first.len() >= most
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_key.remove(&oldest);
        }
        self.by_key.insert(key, Window::default());
        self.oldest_first.push_back(key);
        None
    }
}
