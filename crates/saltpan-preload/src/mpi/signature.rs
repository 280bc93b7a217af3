//! What a call does with each of its buffers, worked out from its name and its parameters' names.
//!
//! Each number here is the place of an argument.

/// What must happen around a call.
#[derive(Clone, Copy)]
pub enum Action {
    /// It moves the contents of buffers, and has these parameters.
    Transfer(&'static str),
    Pack,
    Initialize,
    Finalize,
    Start(Requests),
    Complete(Requests, Report),
    FreeRequest,
    Cancel,
    Ready,
    ReadyRange,
    ReadyList,
    Arrived,
    EndSplit,
    AttachBuffer {
        at: usize,
    },
    DetachBuffer {
        at: usize,
    },
    CreateWindow,
    AttachToWindow,
    DetachFromWindow,
    FreeWindow,
    FlushWindow {
        at: usize,
    },
    FlushTarget,
}

impl Action {
    /// How it is given requests, and where.
    pub fn requests(self) -> Option<(Requests, usize)> {
        match self {
            Self::Start(given) | Self::Complete(given, _) => {
                Some((given, usize::from(given == Requests::List)))
            }
            Self::FreeRequest | Self::Cancel => Some((Requests::One, 0)),
            Self::Arrived => Some((Requests::ByValue, 0)),
            Self::Ready => Some((Requests::ByValue, 1)),
            Self::ReadyRange | Self::ReadyList => Some((Requests::ByValue, 2)),
            _ => None,
        }
    }
}

/// How a call's first arguments give its requests.
#[derive(Clone, Copy, PartialEq)]
pub enum Requests {
    One,
    ByValue,
    /// A count, and that many.
    List,
}

/// How the arguments after those tell which of them are complete.
#[derive(Clone, Copy)]
pub enum Report {
    All,
    Flag,
    Index,
    /// A count, and that many.
    Indices,
}

pub struct Signature {
    pub buffers: Vec<Buffer>,
    /// Buffers that no rule covers. One of these in a view stops the program.
    pub unknown: Vec<usize>,
    /// Counts and displacements have 64 bits, not 32.
    pub has_long_counts: bool,
    /// MPI only moves the bytes, so a packed copy would do. That is not so for a reduction,
    /// or for a file, whose view names a type.
    pub may_pack: bool,
    pub is_persistent: bool,
    /// It may leave part of a buffer that receives as it is: a message or a file may be short, and a
    /// neighbour may be absent.
    pub may_fall_short: bool,
    /// What it receives may end within an item.
    pub may_split_item: bool,
    /// It receives one message, whose length the status gives. That of a file may count bytes past
    /// the end, and MPICH leaves that of `MPI_Isendrecv` unset.
    pub has_length: bool,
    /// It sends what was in the buffer that receives.
    pub is_replacing: bool,
    /// It may send what it has received on to other ranks, from the buffer itself.
    pub passes_on: bool,
    /// MPICH cuts what it receives into pieces by the extent of its type, so that must not change.
    pub cuts_by_extent: bool,
    pub status: Option<usize>,
    pub source: Option<usize>,
    pub comm: Option<usize>,
    pub root: Option<usize>,
    pub request: Option<usize>,
    /// The window and the target's rank.
    pub window: Option<[usize; 2]>,
    /// The file of a split collective.
    pub split_file: Option<usize>,
}

pub struct Buffer {
    pub address: usize,
    pub datatype: usize,
    pub shape: Shape,
    pub is_received: bool,
    pub user: User,
    /// The ranks that it is sent to or received from. A collective or a file names none.
    pub ranks: Vec<usize>,
}

/// How many items a buffer has, and where.
#[derive(Clone, Copy)]
pub enum Shape {
    One,
    Counted {
        count: usize,
    },
    Partitioned {
        partitions: usize,
        count: usize,
    },
    /// `count` for each peer.
    Even {
        count: usize,
        peers: Peers,
    },
    /// A count and a displacement, in items, for each peer.
    Listed {
        counts: usize,
        displs: usize,
        peers: Peers,
    },
    /// A count, a displacement in bytes, and a datatype for each peer.
    Typed {
        counts: usize,
        displs: usize,
        peers: Peers,
    },
    /// `MPI_Reduce_scatter`'s: all ranks' shares on the way in, and this rank's on the way out.
    Shares {
        counts: usize,
        is_list: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Peers {
    All,
    Sources,
    Destinations,
}

/// The ranks of a rooted collective at which a buffer means something.
#[derive(Clone, Copy)]
pub enum User {
    Root,
    /// These include the root, unless it is in the other group of an intercommunicator.
    Members,
    Both,
}

/// A call's name, in lower case, and its parameters.
struct Prototype<'a> {
    name: String,
    parameters: Vec<&'a str>,
}

impl Signature {
    pub fn derive(name: &str, parameters: &str) -> Self {
        let parameters = parameters.split_whitespace().collect();
        let call = Prototype { name: name.to_lowercase(), parameters };
        let (mut buffers, mut unknown) = (Vec::new(), Vec::new());
        for at in (0..call.parameters.len()).filter(|&at| call.parameters[at].starts_with('*')) {
            match call.buffer(at) {
                Some(buffer) => buffers.push(buffer),
                None => unknown.push(at),
            }
        }
        Self {
            buffers,
            unknown,
            has_long_counts: name.ends_with("_c") || call.find(&["partitions"]).is_some(),
            may_pack: call.find(&["op", "fh", "*compare_addr"]).is_none(),
            is_persistent: call.is("_init"),
            may_fall_short: ["recv", "read", "neighbor", "exscan"].iter().any(|it| call.is(it)),
            may_split_item: call.is("recv") && !call.is("precv") || call.is("read"),
            has_length: call.is("recv") && !call.is("precv") && !call.is("isendrecv"),
            is_replacing: call.is("replace"),
            passes_on: call.is("bcast") || call.is("allgather") && !call.is("neighbor"),
            cuts_by_extent: call.is("allgatherv") && !call.is("neighbor"),
            status: call.find(&["status"]),
            source: call.find(&["source"]),
            comm: call.find(&["comm"]),
            root: call.find(&["root"]),
            request: call.find(&["request"]),
            window: call.find(&["win"]).zip(call.find(&["target_rank"])).map(Into::into),
            split_file: call.find(&["fh"]).filter(|_| call.is("_begin")),
        }
    }

    /// Whether MPI may pack a buffer's items to send them, and a packed copy would do as well.
    pub fn may_pack_from(&self, buffer: &Buffer) -> bool {
        let is_only_received = buffer.is_received && self.may_fall_short && !self.is_replacing;
        self.may_pack && self.window.is_none() && !is_only_received
    }
}

impl Prototype<'_> {
    /// The first of these parameters that the call has.
    fn find(&self, names: &[&str]) -> Option<usize> {
        names.iter().find_map(|name| self.parameters.iter().position(|it| it == name))
    }

    fn is(&self, word: &str) -> bool {
        self.name.contains(word)
    }

    fn buffer(&self, address: usize) -> Option<Buffer> {
        let (side, is_received) = match self.parameters[address] {
            "*sendbuf" => ("send", false),
            "*recvbuf" => ("recv", true),
            "*buf" => ("", self.is("recv") || self.is("read") || self.is("bcast")),
            "*origin_addr" => ("origin_", self.is("get") && !self.is("accumulate")),
            "*compare_addr" => ("origin_", false),
            "*result_addr" => ("result_", true),
            _ => return None,
        };
        let own = |name: &str| self.find(&[&format!("{side}{name}")]);
        let datatype = ["type", "types", "datatype"].into_iter().find_map(own);
        let datatype = datatype.or(self.find(&["datatype"]))?;
        let has_part_for_each_peer = self.is("alltoall")
            || match side {
                "send" => self.is("scatter"),
                _ => self.is("gather"),
            };
        let peers = match (self.is("neighbor"), is_received) {
            (false, _) => Peers::All,
            (true, true) => Peers::Sources,
            (true, false) => Peers::Destinations,
        };
        let shape = if self.is("reduce_scatter") {
            let counts = self.find(&["recvcounts", "recvcount"])?;
            Shape::Shares { counts, is_list: !self.is("block") }
        } else if let Some(counts) = own("counts") {
            let displs = self.find(&[if is_received { "rdispls" } else { "sdispls" }])?;
            match own("types") {
                Some(_) => Shape::Typed { counts, displs, peers },
                None => Shape::Listed { counts, displs, peers },
            }
        } else {
            match (own("count").or(self.find(&["count"])), self.find(&["partitions"])) {
                (None, _) => Shape::One,
                (Some(count), Some(partitions)) => Shape::Partitioned { partitions, count },
                (Some(count), None) if has_part_for_each_peer => Shape::Even { count, peers },
                (Some(count), None) => Shape::Counted { count },
            }
        };
        let user = match side {
            "" => User::Both,
            _ if is_received != self.is("scatter") => User::Root,
            _ => User::Members,
        };
        let ranks: &[&str] = match side {
            "send" => &["dest"],
            "recv" => &["source"],
            _ => &["dest", "source", "peer", "target_rank"],
        };
        let ranks = ranks.iter().filter_map(|name| self.find(&[name])).collect();
        Some(Buffer { address, datatype, shape, is_received, user, ranks })
    }
}
