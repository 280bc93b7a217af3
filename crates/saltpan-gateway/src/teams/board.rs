//! Where the launchers of a job see each other: the latest post from each node, and its age.
//!
//! A post goes to all of the board's homes, so that the loss of two costs no time. Two launchers with
//! no home in common would each take the other for lost, so a node that reaches only one home also
//! posts through other nodes.

use std::collections::{BTreeMap, HashMap};
use std::iter::successors;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use saltpan_proto::team::Post;
use saltpan_proto::{Error, NodeId, Result};

use super::messages::{PostRequest, Request, Response};
use super::peers::Peers;

/// After one home has answered, the others get this long.
const SLOW_HOME: Duration = Duration::from_millis(150);
/// So many relays are asked at once, and they get this long.
const RELAYS: usize = 3;
const SLOW_RELAY: Duration = Duration::from_millis(400);
const FORGET_AFTER: Duration = Duration::from_secs(60);
const MEMORY_PER_POST: u64 = 256 << 10;

/// Posts at every home, and gives the freshest of what they have from each node.
pub(super) async fn post(peers: &Peers, request: PostRequest) -> Result<Option<Vec<Post>>> {
    let (mut boards, is_majority) = post_at_homes(peers, request.clone()).await;
    if boards.is_empty() {
        return Err(Error::unavailable("this node reaches no other; see `saltpan status`"));
    }
    if !is_majority {
        let relayed = tokio::time::timeout(SLOW_RELAY, post_through_relays(peers, request)).await;
        boards.extend(relayed.ok().flatten());
    }
    Ok(merge(peers, boards))
}

/// Posts for a node that reaches too few of the homes.
pub(super) async fn relay(peers: &Peers, request: PostRequest) -> Response {
    match post_at_homes(peers, request).await {
        (boards, true) => Response::Board(merge(peers, boards)),
        _ => Response::Unreachable,
    }
}

/// The answers of the homes, and whether most have given one.
async fn post_at_homes(peers: &Peers, request: PostRequest) -> (Vec<Option<Vec<Post>>>, bool) {
    let (uid, homes) = (request.uid, peers.homes(&(request.uid, &request.board)));
    let request = Request::Post(request);
    let mut calls =
        FuturesUnordered::from_iter(homes.iter().map(|&it| peers.call(uid, it, &request)));
    let (mut boards, mut timeout) = (Vec::new(), FORGET_AFTER);
    while let Ok(Some(response)) = tokio::time::timeout(timeout, calls.next()).await {
        if let Some(Response::Board(posts)) = response {
            boards.push(posts);
            timeout = SLOW_HOME;
        }
    }
    let is_majority = 2 * boards.len() > homes.len();
    (boards, is_majority)
}

/// The answer of the first relay that reaches most homes, if any does.
async fn post_through_relays(peers: &Peers, request: PostRequest) -> Option<Option<Vec<Post>>> {
    let (uid, own, request) = (request.uid, request.from, Request::RelayPost(request));
    let relays = successors(peers.next_relay(own, None), |&it| peers.next_relay(own, Some(it)));
    let mut calls =
        FuturesUnordered::from_iter(relays.take(RELAYS).map(|it| peers.call(uid, it, &request)));
    while let Some(response) = calls.next().await {
        if let Some(Response::Board(posts)) = response {
            return Some(posts);
        }
    }
    None
}

/// Nothing if any home has picked another poster.
fn merge(peers: &Peers, boards: Vec<Option<Vec<Post>>>) -> Option<Vec<Post>> {
    let mut posts = Option::<Vec<_>>::from_iter(boards)?.concat();
    posts.sort_by_key(|post| (post.node, post.age_ms));
    posts.dedup_by_key(|post| post.node);
    posts.iter_mut().for_each(|post| post.is_down = peers.is_down(post.node));
    Some(posts)
}

struct Board {
    posts: BTreeMap<NodeId, (Instant, Bytes)>,
    used: Instant,
}

/// The boards of which this node is a home, by user and name.
pub(super) struct Boards {
    most_posts_of_user: usize,
    boards: Mutex<HashMap<u32, HashMap<String, Board>>>,
}

impl Boards {
    pub fn new(memory_bytes: u64) -> Self {
        let most_posts_of_user = (memory_bytes / MEMORY_PER_POST).clamp(1024, 16_384) as usize;
        Self { most_posts_of_user, boards: Mutex::default() }
    }

    pub fn post(&self, request: PostRequest, peers: &Peers) -> Option<Vec<Post>> {
        let PostRequest { uid, board: name, from, post, fresh_ms } = request;
        let (mut all, now) = (self.boards.lock(), Instant::now());
        let (boards, is_posting) = (all.entry(uid).or_default(), post.is_some());
        if let Some(post) = post {
            let board = boards.entry(name.clone()).or_insert(Board { posts: [].into(), used: now });
            board.used = now;
            if board.posts.insert(from, (now, post)).is_none() {
                self.make_room(boards);
            }
        }
        let posts = || boards.get(&name).into_iter().flat_map(|board| &board.posts);
        let age_ms = |at: &Instant| (now - *at).as_millis() as u64;
        let first = posts()
            .find(|&(&node, (at, _))| age_ms(at) <= fresh_ms && !peers.is_down(node))
            .map(|(&node, _)| node);
        let copy = |(&node, (at, bytes)): (_, &(_, Bytes))| Post {
            node,
            age_ms: age_ms(at),
            is_down: false,
            bytes: bytes.clone(),
        };
        (!is_posting || first == Some(from)).then(|| posts().map(copy).collect())
    }

    fn make_room(&self, boards: &mut HashMap<String, Board>) {
        boards.retain(|_, board| board.used.elapsed() < FORGET_AFTER);
        if boards.values().map(|board| board.posts.len()).sum::<usize>() > self.most_posts_of_user {
            let oldest = boards.values().map(|board| board.used).min();
            boards.retain(|_, board| Some(board.used) != oldest);
        }
    }
}
