//! A scripted node with one array, for what a real one cannot be made to do on cue. It is hostile
//! where the protocol allows: it scribbles on every slot the moment that it may.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::fs::MemfdFlags;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use saltpan_client::*;
use saltpan_proto::local::{
    ARENA_BYTES, BlockGrid, Call, Need, RangeRef, Reply, ToNode, ToProgram,
};
use saltpan_proto::{Incarnation, codec};

const BLOCK: usize = BLOCK_BYTES as usize;

/// What the array's 8-byte word holds until it is written. Never zero.
pub fn original(word: u64) -> u64 {
    word.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1
}

/// An array's bytes: written blocks over a backdrop.
#[derive(Clone, Default)]
struct Bytes {
    written: BTreeMap<u64, Arc<Vec<u8>>>,
    zeroed: Vec<Range<u64>>,
}

impl Bytes {
    fn part(&self, block: u64, part: Range<usize>) -> Vec<u8> {
        if let Some(written) = self.written.get(&block) {
            return written[part].to_vec();
        }
        let (first, mut bytes) = (part.start / 8 * 8, vec![0; part.len() / 8 * 8 + 16]);
        for (word, place) in
            ((block * BLOCK_BYTES + first as u64) / 8..).zip(bytes.as_chunks_mut().0)
        {
            *place = original(word).to_ne_bytes();
        }
        for zeroed in self.zeroed.iter().map(|run| within(block, run)) {
            let clip = |at: usize| at.clamp(part.start, part.end) - first;
            bytes[clip(zeroed.start)..clip(zeroed.end)].fill(0);
        }
        bytes[part.start - first..part.end - first].to_vec()
    }

    fn read(&self, run: Range<u64>) -> Vec<u8> {
        let blocks = run.start / BLOCK_BYTES..run.end.div_ceil(BLOCK_BYTES);
        blocks.map(|block| self.part(block, within(block, &run))).collect::<Vec<_>>().concat()
    }

    fn write(&mut self, start: u64, bytes: &[u8]) {
        let block = start / BLOCK_BYTES;
        if !self.written.contains_key(&block) {
            self.written.insert(block, Arc::new(self.part(block, 0..BLOCK)));
        }
        let changed = Arc::make_mut(self.written.get_mut(&block).unwrap());
        changed[start as usize % BLOCK..][..bytes.len()].copy_from_slice(bytes);
    }

    fn clear(&mut self, run: Range<u64>) {
        for (&block, bytes) in &mut self.written {
            Arc::make_mut(bytes)[within(block, &run)].fill(0);
        }
        self.zeroed.push(run);
    }
}

fn within(block: u64, run: &Range<u64>) -> Range<usize> {
    let clip = |at: u64| at.saturating_sub(block * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
    clip(run.start)..clip(run.end)
}

struct Txn {
    bytes: Bytes,
    ranges: Vec<Selection>,
    failed: bool,
}

/// The node's knobs and what it has seen.
#[derive(Default)]
pub struct State {
    pub lost: Range<u64>,
    pub full: bool,
    pub declines: bool,
    pub cut_off: bool,
    pub frozen: bool,
    pub dies_at_commit: bool,
    pub fetched_bytes: u64,
    pub stored_bytes: u64,
    pub unused_blocks: usize,
    pub pinned_now: usize,
    pub pinned_peak: usize,
    pub connections: usize,
    pub transactions: usize,
    /// How many failed end calls have had their locks freed, which takes a while.
    pub given_up: usize,
    room: u32,
    array: Bytes,
    sockets: Vec<UnixStream>,
}

pub struct Node {
    pub dir: tempfile::TempDir,
    state: Arc<Mutex<State>>,
}

impl Node {
    /// Says that it has 256 MiB, and allows at most `room` slots.
    pub fn start(room: u32) -> (Self, Pool) {
        let dir = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(dir.path().join("node.sock")).unwrap();
        let node = Self { dir, state: Arc::new(Mutex::new(State { room, ..State::default() })) };
        let state = Arc::clone(&node.state);
        std::thread::spawn(move || {
            for socket in listener.incoming() {
                let state = Arc::clone(&state);
                std::thread::spawn(move || Connection::serve(socket.unwrap(), &state));
            }
        });
        let pool = node.connect();
        (node, pool)
    }

    pub fn connect(&self) -> Pool {
        Pool::connect_socket(self.dir.path().join("node.sock")).unwrap()
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn set_room(&self, room: u32) {
        let mut state = self.state();
        state.room = room;
        state.sockets.iter().for_each(|socket| {
            send(
                socket,
                &ToProgram::Allowance {
                    slots: room,
                    own_slots: u32::MAX,
                    ready_slots: u32::MAX,
                    streaming: 1,
                    unsent_bytes: u64::MAX,
                },
            )
        });
    }

    /// Drops every connection, as a restart would.
    pub fn restart(&self) {
        for socket in self.state().sockets.drain(..) {
            let _ = socket.shutdown(std::net::Shutdown::Both);
        }
    }

    pub fn committed(&self, bytes: Range<u64>) -> Vec<u8> {
        self.state().array.read(bytes)
    }
}

fn frame(message: &ToProgram) -> Vec<u8> {
    let body = codec::encode(message);
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

fn send(mut socket: &UnixStream, message: &ToProgram) {
    let _ = socket.write_all(&frame(message));
}

fn receive(mut socket: &UnixStream) -> Option<ToNode> {
    let mut length = [0; 4];
    socket.read_exact(&mut length).ok()?;
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut body).ok()?;
    Some(codec::decode(&body).unwrap())
}

struct Connection {
    cache: File,
    workspace: File,
    free_slots: Vec<u32>,
    txns: HashMap<u64, Txn>,
}

impl Connection {
    fn serve(socket: UnixStream, state: &Mutex<State>) {
        // A program that only looks whether a node listens hangs up without a greeting.
        let Some(_hello) = receive(&socket) else { return };
        let arena = || {
            let file = File::from(rustix::fs::memfd_create("arena", MemfdFlags::CLOEXEC).unwrap());
            file.set_len(ARENA_BYTES).map(|()| file).unwrap()
        };
        let free_slots = (0..1000).rev().collect();
        let mut this =
            Self { cache: arena(), workspace: arena(), free_slots, txns: HashMap::new() };
        this.welcome(&socket, &mut state.lock().unwrap());
        while let Some(message) = receive(&socket) {
            while state.lock().unwrap().frozen {
                std::thread::sleep(Duration::from_millis(10));
            }
            if matches!(message, ToNode::Call { call: Call::GiveUp { .. }, .. }) {
                std::thread::sleep(Duration::from_millis(200));
            }
            this.handle(message, &socket, &mut state.lock().unwrap());
        }
        state.lock().unwrap().connections -= 1;
    }

    fn welcome(&self, socket: &UnixStream, state: &mut State) {
        state.connections += 1;
        state.sockets.push(socket.try_clone().unwrap());
        let (pool, node, memory_bytes) = (PoolId(1), NodeId(0), 256 << 20);
        let reply = Ok(Reply::Welcome {
            pool,
            node,
            memory_bytes,
            allowance: 4,
            release: env!("CARGO_PKG_VERSION").into(),
        });
        let descriptors = [self.cache.as_fd(), self.workspace.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let frame = frame(&ToProgram::Reply { id: 0, reply });
        rustix::net::sendmsg(socket, &[IoSlice::new(&frame)], &mut control, SendFlags::empty())
            .unwrap();
    }

    fn handle(&mut self, message: ToNode, socket: &UnixStream, state: &mut State) {
        if let ToNode::UnpinUnused { slots } = &message {
            state.unused_blocks += slots.len();
        }
        match message {
            ToNode::Call { call: Call::Commit { .. }, .. } if state.dies_at_commit => {
                socket.shutdown(std::net::Shutdown::Both).unwrap();
            }
            ToNode::Call { id, call } => {
                let reply = self.answer(call, state);
                send(socket, &ToProgram::Reply { id, reply });
            }
            ToNode::Unpin { slots } | ToNode::UnpinUnused { slots } => {
                state.pinned_now -= slots.len();
                slots.iter().for_each(|&slot| scribble(&self.cache, slot));
                self.free_slots.extend(slots);
            }
            ToNode::Want { flowing, most, .. } => {
                let slots = if most <= state.room { most } else { flowing.min(state.room) };
                send(
                    socket,
                    &ToProgram::Allowance {
                        own_slots: u32::MAX,
                        ready_slots: u32::MAX,
                        slots: slots.max(4),
                        streaming: 1,
                        unsent_bytes: u64::MAX,
                    },
                );
            }
            ToNode::Forget { txn } => {
                state.transactions -= usize::from(self.txns.remove(&txn).is_some());
            }
            _ => {}
        }
    }

    fn answer(&mut self, call: Call, state: &mut State) -> Result<Reply> {
        match call {
            Call::Begin { txn, ranges, .. } => {
                let opened = ranges.iter().map(|(declared, _)| open(&declared.intent)).collect();
                return Ok(self.begin(txn, state.array.clone(), opened, state));
            }
            Call::BeginSpill { txn, bytes } => {
                let mut zeros = Bytes::default();
                zeros.clear(0..bytes);
                let all = Intent::Update(Index(vec![Axis::range(0, bytes as i64)]));
                return Ok(self.begin(txn, zeros, vec![open(&all)], state));
            }
            Call::Inherit { .. } => return Err(Error::unavailable("not scripted")),
            Call::Pin { .. } | Call::Gather { .. } if state.cut_off => {
                return Err(Error::unavailable("cut off"));
            }
            Call::PinPassing { range, block, need } => {
                return self.answer(Call::Pin { range, block, ahead: need != Need::Now }, state);
            }
            Call::PinCached { .. } => return Ok(Reply::PinnedRun(Vec::new())),
            Call::Pin { ahead: true, .. } if state.declines => return Ok(Reply::Declined),
            Call::Pin { range, block, .. } => {
                let txn = &self.txns[&range.txn];
                let selection = &txn.ranges[range.range as usize];
                let run = selection.span_of(BlockGrid::of(selection).packed(block));
                let slot = *self.free_slots.last().unwrap();
                fetch(txn, run.clone(), (&self.cache, place(slot, run.start)), state)?;
                self.free_slots.pop();
                state.pinned_now += 1;
                state.pinned_peak = state.pinned_peak.max(state.pinned_now);
                return Ok(Reply::Pinned { slot });
            }
            Call::Load { range, packed, slot } => {
                let txn = &self.txns[&range.txn];
                let run = txn.ranges[range.range as usize].span_of(packed);
                fetch(txn, run.clone(), (&self.workspace, place(slot, run.start)), state)?;
            }
            Call::Gather { range, packed, slot } => {
                let (txn, mut at) = (&self.txns[&range.txn], place(slot, 0));
                for packed in packed {
                    let run = txn.ranges[range.range as usize].span_of(packed);
                    fetch(txn, run.clone(), (&self.workspace, at), state)?;
                    at += run.end - run.start;
                }
            }
            Call::Store { range, packed, slot } => {
                self.store(range, packed, |run| place(slot, run.start), state)?;
            }
            Call::Scatter { range, packed, slot, .. } => {
                let mut end = place(slot, 0);
                let next = |run: &Range<u64>| {
                    end += run.end - run.start;
                    end - (run.end - run.start)
                };
                self.store(range, packed, next, state)?;
                scribble(&self.workspace, slot);
            }
            Call::Clear { range } => {
                let txn = self.txns.get_mut(&range.txn).unwrap();
                txn.bytes.clear(txn.ranges[range.range as usize].span());
            }
            Call::Commit { txn, .. } if self.txns[&txn].failed => {
                return Err(Error::no_space("the flash is full"));
            }
            Call::Commit { txn, .. } => {
                state.array = self.txns[&txn].bytes.clone();
                return Ok(Reply::Committed(Committed {
                    version: Version(2),
                    appended_at: vec![],
                }));
            }
            Call::Foresee { .. } => return Ok(Reply::Declined),
            Call::GiveUp { .. } => state.given_up += 1,
            Call::Account => return Ok(Reply::Account(Counters::new())),
            _ => {}
        }
        Ok(Reply::Done)
    }

    fn store(
        &mut self,
        range: RangeRef,
        packed: Vec<Range<u64>>,
        mut place_of: impl FnMut(&Range<u64>) -> u64,
        state: &mut State,
    ) -> Result<()> {
        let txn = self.txns.get_mut(&range.txn).unwrap();
        txn.failed |= state.full;
        if state.full {
            return Err(Error::no_space("the flash is full"));
        }
        for packed in packed {
            let run = txn.ranges[range.range as usize].span_of(packed);
            let mut bytes = vec![0; (run.end - run.start) as usize];
            self.workspace.read_exact_at(&mut bytes, place_of(&run)).unwrap();
            txn.bytes.write(run.start, &bytes);
            state.stored_bytes += bytes.len() as u64;
        }
        Ok(())
    }

    fn begin(&mut self, txn: u64, bytes: Bytes, ranges: Vec<Opened>, state: &mut State) -> Reply {
        let selections = ranges.iter().map(|opened| opened.selection.clone()).collect();
        self.txns.insert(txn, Txn { bytes, ranges: selections, failed: false });
        state.transactions += 1;
        let id = TxnId { node: NodeId(0), incarnation: Incarnation(1), sequence: txn };
        Reply::Begun { id, version: Version(1), ranges }
    }
}

fn open(intent: &Intent) -> Opened {
    let (Intent::Read(index) | Intent::Write(index) | Intent::Update(index)) = intent else {
        unimplemented!("appends are tested against real nodes")
    };
    let spec = ArraySpec::of_bytes("field", &[1 << 46]);
    let (selection, shape) = index.resolve(&spec.shape, 1).unwrap();
    let access = Access { owner: 0, group: 0, mode: 0o666 };
    Opened {
        last_change: Version(u64::MAX),
        array: ArrayInfo {
            id: ArrayId(1),
            spec,
            access,
            written_bytes: 0,
            external_bytes: 0,
            shared_bytes: 0,
            archived_bytes: 0,
            placement: Default::default(),
            modified_s: 0,
            position: 0,
        },
        selection,
        shape,
    }
}

fn place(slot: u32, array_offset: u64) -> u64 {
    u64::from(slot) * BLOCK_BYTES + array_offset % BLOCK_BYTES
}

fn fetch(txn: &Txn, run: Range<u64>, (arena, at): (&File, u64), state: &mut State) -> Result<()> {
    if run.start < state.lost.end && state.lost.start < run.end {
        return Err(Error::range_lost("field", state.lost.clone()));
    }
    state.fetched_bytes += run.end - run.start;
    arena.write_all_at(&txn.bytes.read(run), at).unwrap();
    Ok(())
}

fn scribble(arena: &File, slot: u32) {
    static GARBAGE: [u8; BLOCK] = [0xEE; BLOCK];
    arena.write_all_at(&GARBAGE, place(slot, 0)).unwrap();
}
