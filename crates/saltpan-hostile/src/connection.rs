//! One connection to a node. It keeps reading while it writes, so a flood never deadlocks.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use saltpan_proto::local::{Call, Handle, MAX_FRAME_BYTES, PROTOCOL, Reply, ToNode, ToProgram};
use saltpan_proto::{
    ArrayId, ArraySpec, BLOCK_BYTES, CatalogChange, Error, ErrorKind, Result, TxnId, check_name,
    codec,
};
use serde_json::json;

use crate::{calls, report};

/// The attack cannot go on from here: a call that it needs was refused, or the node hung up.
pub struct Stopped;

impl From<Error> for Stopped {
    fn from(_: Error) -> Self {
        Self
    }
}

pub type Attempt<T = ()> = Result<T, Stopped>;

/// A number that this process has not used, for a call, a transaction or a name.
pub fn fresh() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

pub fn frame(message: &ToNode) -> Vec<u8> {
    let body = codec::encode(message);
    assert!(body.len() <= MAX_FRAME_BYTES, "the fuzzer sends only valid frames");
    [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
}

pub struct Connection {
    socket: UnixStream,
    pub cache: File,
    pub workspace: File,
    received: Vec<u8>,
    unanswered: u64,
    /// The calls whose answers will be collected. Other answers are only counted.
    awaited: HashSet<u64>,
    answers: HashMap<u64, Result<Reply>>,
}

impl Connection {
    pub fn open(path: &Path) -> Attempt<Self> {
        let hung_up = || {
            report::count("not welcomed");
            Stopped
        };
        let mut socket = UnixStream::connect(path).map_err(|_| hung_up())?;
        let hello = ToNode::Call { id: 0, call: Call::Hello { protocol: PROTOCOL } };
        socket.write_all(&frame(&hello)).map_err(|_| hung_up())?;
        let (mut len, mut space) = ([0; 4], [MaybeUninit::uninit(); 256]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let parts = &mut [IoSliceMut::new(&mut len)];
        recvmsg(&socket, parts, &mut control, RecvFlags::WAITALL).map_err(|_| hung_up())?;
        let mut files = control.drain().flat_map(|message| match message {
            RecvAncillaryMessage::ScmRights(files) => files.map(File::from).collect(),
            _ => Vec::new(),
        });
        let mut body = vec![0; u32::from_le_bytes(len) as usize];
        socket.read_exact(&mut body).map_err(|_| hung_up())?;
        if let ToProgram::Reply { reply, .. } = codec::decode(&body).map_err(|_| hung_up())? {
            reply.inspect_err(report::count_error)?;
        }
        let (cache, workspace) = files.next().zip(files.next()).ok_or_else(hung_up)?;
        socket.set_nonblocking(true).map_err(|_| Stopped)?;
        report::count("connected");
        let (received, awaited, answers) = Default::default();
        Ok(Self { socket, cache, workspace, received, unanswered: 0, awaited, answers })
    }

    /// Writes as much as the socket takes now, and reads nothing.
    pub fn push(&mut self, bytes: &[u8]) -> Attempt<usize> {
        match self.socket.write(bytes) {
            Ok(written) => Ok(written),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            Err(_) => Err(Stopped),
        }
    }

    pub fn tell(&mut self, message: &ToNode) -> Attempt {
        let frame = frame(message);
        let mut rest = &frame[..];
        loop {
            rest = &rest[self.push(rest).map_err(|_| dropped())?..];
            if rest.is_empty() {
                return Ok(());
            }
            self.receive(PollFlags::IN | PollFlags::OUT)?;
        }
    }

    /// Sends a call whose answer is only counted.
    pub fn post(&mut self, call: Call) -> Attempt<u64> {
        let id = fresh();
        self.unanswered += 1;
        self.tell(&ToNode::Call { id, call }).map(|()| id)
    }

    /// Posts a call once fewer than `window` are unanswered.
    pub fn flood(&mut self, window: u64, call: Call) -> Attempt {
        self.wait_until_fewer_than(window)?;
        self.post(call).map(drop)
    }

    pub fn wait_until_fewer_than(&mut self, unanswered: u64) -> Attempt {
        while self.unanswered >= unanswered {
            self.receive(PollFlags::IN)?;
        }
        Ok(())
    }

    /// Keeps all that the connection holds, until the process ends.
    pub fn hold(&mut self) -> Attempt {
        loop {
            self.receive(PollFlags::IN)?;
        }
    }

    /// Sends a call whose answer [`Self::answer`] will collect.
    pub fn ask(&mut self, call: Call) -> Attempt<u64> {
        let id = self.post(call)?;
        self.awaited.insert(id);
        Ok(id)
    }

    pub fn answer(&mut self, id: u64) -> Attempt<Result<Reply>> {
        loop {
            if let Some(answer) = self.answers.remove(&id) {
                return Ok(answer);
            }
            self.receive(PollFlags::IN)?;
        }
    }

    pub fn call(&mut self, call: Call) -> Attempt<Result<Reply>> {
        let id = self.ask(call)?;
        self.answer(id)
    }

    pub fn forget(&mut self, txn: Handle) -> Attempt {
        self.tell(&ToNode::Forget { txn })
    }

    pub fn ticket(&mut self) -> Attempt<TxnId> {
        let Reply::Ticket(ticket) = self.call(Call::Ticket)?? else { return Err(Stopped) };
        Ok(ticket)
    }

    /// Changes the catalog, and has it checked that a refusal changed nothing.
    pub fn change(&mut self, change: CatalogChange) -> Attempt<Result<Reply>> {
        let is_valid = |name: &&String| check_name(name).is_ok();
        let trace = match &change {
            CatalogChange::Create { spec, .. } => {
                Some(&spec.name).filter(is_valid).map(|name| json!({ "array": name }))
            }
            CatalogChange::Rename { names, .. } => {
                names.first().map(|(_, to)| to).filter(is_valid).map(|to| json!({ "array": to }))
            }
            CatalogChange::CreateSnapshot { name, .. } => {
                Some(name).filter(is_valid).map(|name| json!({ "snapshot": name }))
            }
            CatalogChange::SetAttrs { name, attrs, .. } => {
                let tag = attrs.split([':', ',']).nth(1).and_then(|tag| tag.parse::<u64>().ok());
                Some(name)
                    .filter(is_valid)
                    .zip(tag)
                    .map(|(name, tag)| json!({"of": name, "tag": tag}))
            }
            _ => None,
        };
        let ticket = self.ticket()?;
        let answer = self.call(Call::Catalog {
            ticket,
            change,
            expected: Vec::new(),
            standing: Default::default(),
        })?;
        if is_refusal(&answer) {
            trace.iter().for_each(report::must_be_absent);
        }
        Ok(answer)
    }

    pub fn open_array(&mut self, name: &str) -> Attempt<ArrayId> {
        let Reply::Array(array) = self.call(Call::Array { name: name.into() })?? else {
            return Err(Stopped);
        };
        Ok(array.id)
    }

    pub fn create(&mut self, spec: ArraySpec) -> Attempt<ArrayId> {
        let name = spec.name.clone();
        self.change(calls::create(spec))??;
        self.open_array(&name)
    }

    pub fn begin(&mut self, ranges: calls::Ranges) -> Attempt<Handle> {
        let txn = fresh();
        self.call(calls::begin(txn, ranges))??;
        Ok(txn)
    }

    pub fn open_batch(&mut self) -> Attempt<(Handle, TxnId)> {
        let txn = fresh();
        let Reply::Begun { id, .. } = self.call(calls::batch(txn))?? else { return Err(Stopped) };
        Ok((txn, id))
    }

    pub fn fill_slot(&self, slot: u32, bytes: &[u8]) -> Attempt {
        self.workspace.write_all_at(bytes, u64::from(slot) * BLOCK_BYTES).map_err(|_| Stopped)
    }

    fn receive(&mut self, until: PollFlags) -> Attempt {
        let _ = poll(&mut [PollFd::new(&self.socket, until)], None);
        let mut chunk = [0; 64 << 10];
        match self.socket.read(&mut chunk) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            Ok(0) | Err(_) => return Err(dropped()),
            Ok(len) => self.received.extend(&chunk[..len]),
        }
        let mut taken = 0;
        while let Some((len, rest)) = self.received[taken..].split_first_chunk()
            && let Some(body) = rest.get(..u32::from_le_bytes(*len) as usize)
        {
            taken += len.len() + body.len();
            let message = codec::decode(body).expect("the node speaks this program's protocol");
            if let ToProgram::Reply { id, reply } = message {
                reply.as_ref().map_or_else(report::count_error, |_| report::count("ok"));
                self.unanswered = self.unanswered.saturating_sub(1);
                if self.awaited.remove(&id) {
                    self.answers.insert(id, reply);
                }
            }
        }
        self.received.drain(..taken);
        Ok(())
    }
}

/// Whether the answer promises that nothing changed, and not because it was so already.
pub fn is_refusal(answer: &Result<Reply>) -> bool {
    !matches!(
        answer,
        Ok(_)
            | Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }
                | Error { kind: ErrorKind::AlreadyExists, .. })
    )
}

fn dropped() -> Stopped {
    report::violation("clear", "the node hung up on valid calls without answering them");
    Stopped
}
