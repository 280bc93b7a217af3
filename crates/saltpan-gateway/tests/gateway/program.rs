//! A program that speaks the protocol by hand.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use saltpan_proto::local::{Call, Hints, PROTOCOL, RangeRef, Reply, ToNode, ToProgram};
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, CatalogChange, Declared, Index, Intent, Result, codec,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::pool::MIB;

/// How many blocks a sweep holds at once.
pub const WINDOW: u64 = 3;

pub struct Program {
    pub socket: UnixStream,
    pub cache: File,
    pub workspace: File,
    pub allowance: u32,
    /// The thread that begins transactions. Otherwise each has a new one.
    pub thread: Option<u64>,
    early: HashMap<u64, Result<Reply>>,
    next_number: u64,
}

pub fn frame(message: &ToNode) -> Vec<u8> {
    let encoded = codec::encode(message);
    [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat()
}

pub fn bytes(range: Range<u64>) -> Index {
    Index(vec![Axis::range(range.start as i64, range.end as i64)])
}

/// Patterns from this seed on shrink to a quarter. The others do not compress.
pub const SMOOTH: u64 = 65_000;

/// A block's bytes, which differ for every seed and block.
pub fn pattern(seed: u64, block: u64) -> Vec<u8> {
    let noise = |word: u64| xxh3_64(&(seed << 48 | block << 24 | word).to_le_bytes());
    let kept_bits = if seed < SMOOTH { u64::MAX } else { 0x3fff };
    let words = (0..MIB / 8).map(|word| (noise(word) & kept_bits).to_le_bytes());
    words.collect::<Vec<_>>().into_flattened()
}

impl Program {
    pub fn connect(path: &Path) -> Self {
        let mut socket = UnixStream::connect(path).expect("the node listens");
        socket.set_read_timeout(Some(Duration::from_secs(60))).expect("a socket");
        let hello = ToNode::Call { id: 0, call: Call::Hello { protocol: PROTOCOL } };
        socket.write_all(&frame(&hello)).expect("the node reads");
        let (mut len, mut space) = ([0; 4], [MaybeUninit::uninit(); 64]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::WAITALL;
        rustix::net::recvmsg(&socket, &mut [IoSliceMut::new(&mut len)], &mut control, flags)
            .expect("a welcome");
        let Some(RecvAncillaryMessage::ScmRights(files)) = control.drain().next() else {
            panic!("no descriptors");
        };
        let files: Vec<_> = files.map(File::from).collect();
        let [cache, workspace, _mailbox] = files.try_into().expect("three descriptors");
        socket.read_exact(&mut vec![0; u32::from_le_bytes(len) as usize]).expect("a welcome");
        let (thread, early) = Default::default();
        Self { socket, cache, workspace, allowance: 0, thread, early, next_number: 1 }
    }

    pub fn tell(&mut self, message: &ToNode) {
        self.socket.write_all(&frame(message)).expect("the node reads");
    }

    pub fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    pub fn send(&mut self, call: Call) -> u64 {
        let id = self.number();
        self.tell(&ToNode::Call { id, call });
        id
    }

    /// Takes in one message, and says whether it was an allowance.
    pub fn hear(&mut self) -> bool {
        let mut len = [0; 4];
        self.socket.read_exact(&mut len).expect("a message");
        let mut encoded = vec![0; u32::from_le_bytes(len) as usize];
        self.socket.read_exact(&mut encoded).expect("a message");
        match codec::decode(&encoded).expect("a good message") {
            ToProgram::Reply { id, reply } => self.early.insert(id, reply).is_some(),
            ToProgram::Allowance { slots, .. } => {
                self.allowance = slots;
                true
            }
            ToProgram::Stranded { .. } => false,
        }
    }

    pub fn answer(&mut self, id: u64) -> Result<Reply> {
        loop {
            if let Some(reply) = self.early.remove(&id) {
                return reply;
            }
            self.hear();
        }
    }

    pub fn call(&mut self, call: Call) -> Result<Reply> {
        let id = self.send(call);
        self.answer(id)
    }

    /// Returns once the node has started on everything sent so far.
    pub fn metric(&mut self, name: &str) -> u64 {
        let Ok(Reply::Account(account)) = self.call(Call::Account) else { panic!("no account") };
        account[name]
    }

    pub fn want(&mut self, least: u32, flowing: u32, most: u32) -> u32 {
        self.metric("prefetched_blocks");
        self.tell(&ToNode::Want { least, flowing, most, own: 0, windows: flowing });
        while !self.hear() {}
        self.allowance
    }

    pub fn change(&mut self, change: CatalogChange) -> Result<Reply> {
        let Reply::Ticket(ticket) = self.call(Call::Ticket)? else { panic!("not a ticket") };
        self.call(Call::Catalog {
            ticket,
            change,
            expected: Vec::new(),
            standing: Default::default(),
        })
    }

    pub fn create(&mut self, name: &str, blocks: u64, mode: u16) -> ArrayId {
        let spec = ArraySpec::of_bytes(name, &[blocks * MIB]);
        self.change(CatalogChange::Create { spec, mode }).expect("created");
        match self.call(Call::Array { name: name.into() }) {
            Ok(Reply::Array(array)) => array.id,
            other => panic!("{other:?}"),
        }
    }

    /// The call that would begin a transaction of one range, and that range.
    pub fn plan_begin(&mut self, array: ArrayId, intent: Intent, sweeps: u32) -> (Call, RangeRef) {
        let txn = self.number();
        let ranges = vec![(Declared { array, intent }, Hints { sweeps, random: false })];
        // All the programs of a test share one process, so their threads must differ.
        let begin = Call::Begin {
            standing: Default::default(),
            may_defer_lock: false,
            txn,
            ranges,
            at: None,
            timeout_ms: None,
            thread: self.thread.unwrap_or_else(rand::random),
            batch: None,
        };
        (begin, RangeRef { txn, range: 0 })
    }

    pub fn begin(&mut self, array: ArrayId, intent: Intent) -> Result<RangeRef> {
        let (begin, range) = self.plan_begin(array, intent, 1);
        self.call(begin).map(|_| range)
    }

    pub fn read(&mut self, array: ArrayId, sweeps: u32) -> RangeRef {
        let (begin, range) = self.plan_begin(array, Intent::Read(Index::default()), sweeps);
        self.call(begin).expect("begun");
        range
    }

    /// Puts a block's pattern in a workspace slot, and sends the store.
    pub fn send_store(&mut self, range: RangeRef, seed: u64, block: u64, slot: u32) -> u64 {
        self.workspace.write_all_at(&pattern(seed, block), u64::from(slot) * MIB).expect("ours");
        let run = block * MIB..(block + 1) * MIB;
        self.send(Call::Store { range, packed: vec![run], slot })
    }

    pub fn commit(&mut self, range: RangeRef) -> Result<Reply> {
        let committed = self.call(Call::Commit { txn: range.txn, within_ms: 10_000 });
        self.tell(&ToNode::Forget { txn: range.txn });
        committed
    }

    pub fn write(&mut self, array: ArrayId, blocks: u64, seed: u64) {
        let range = self.begin(array, Intent::Write(Index::default())).expect("begun");
        for block in 0..blocks {
            let id = self.send_store(range, seed, block, 0);
            self.answer(id).expect("stored");
        }
        self.commit(range).expect("committed");
    }

    /// A new array that holds the pattern of seed 1.
    pub fn filled(&mut self, name: &str, blocks: u64) -> ArrayId {
        let array = self.create(name, blocks, 0o644);
        self.write(array, blocks, 1);
        array
    }

    pub fn pin(&mut self, range: RangeRef, block: u64) -> u32 {
        match self.call(Call::Pin { range, block, ahead: false }) {
            Ok(Reply::Pinned { slot }) => slot,
            other => panic!("{other:?}"),
        }
    }

    pub fn slot(&self, slot: u32) -> Vec<u8> {
        let mut block = vec![0; MIB as usize];
        self.cache.read_exact_at(&mut block, u64::from(slot) * MIB).expect("a slot");
        block
    }

    /// Some bytes of a range that starts `lead` bytes into its block.
    pub fn load(&mut self, range: RangeRef, lead: u64, packed: Range<u64>) -> Result<Vec<u8>> {
        let mut loaded = vec![0; (packed.end - packed.start) as usize];
        let offset = (lead + packed.start) % MIB;
        self.call(Call::Load { range, packed, slot: 0 })?;
        self.workspace.read_exact_at(&mut loaded, offset).expect("a slot");
        Ok(loaded)
    }

    /// Some runs of a range, end to end.
    pub fn gather(&mut self, range: RangeRef, packed: &[Range<u64>]) -> Result<Vec<u8>> {
        let mut gathered = vec![0; packed.iter().map(|run| (run.end - run.start) as usize).sum()];
        self.call(Call::Gather { range, packed: packed.to_vec(), slot: 0 })?;
        self.workspace.read_exact_at(&mut gathered, 0).expect("a slot");
        Ok(gathered)
    }

    /// One checked pass, pinning ahead as a flat view does.
    pub fn sweep(&mut self, range: RangeRef, blocks: u64, seed: u64) {
        let mut asked = VecDeque::new();
        for block in 0..blocks {
            for next in block + asked.len() as u64..blocks.min(block + WINDOW) {
                asked.push_back(self.send(Call::Pin { range, block: next, ahead: next > block }));
            }
            let slot = match self.answer(asked.pop_front().expect("just asked")) {
                Ok(Reply::Pinned { slot }) => slot,
                Ok(Reply::Declined) => self.pin(range, block),
                other => panic!("{other:?}"),
            };
            assert!(self.slot(slot) == pattern(seed, block), "block {block} is wrong");
            self.tell(&ToNode::Unpin { slots: vec![slot] });
        }
    }

    /// How many blocks this connection has had from durable copies.
    pub fn flash_blocks(&mut self) -> u64 {
        (self.metric("hit_local_flash_bytes")
            + self.metric("hit_flash_cache_bytes")
            + self.metric("hit_peer_flash_bytes"))
            / MIB
    }
}
