//! Memory that the program lends to MPI for a long time: windows, and buffers for `MPI_Bsend`.

use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use saltpan_proto::preload::MPI_SETTINGS;

use super::mirror::stage;
use crate::client::{self, Pin};
use crate::spans;
use crate::staging::Staging;
use crate::support::{die, lock};

/// Each of these can reach a process's memory from outside it.
const DEVICES: [&str; 5] =
    ["/dev/infiniband", "/dev/cxi0", "/dev/hfi1_0", "/dev/knem", "/dev/xpmem"];

/// Part of a view that is in a window. Peers reach it at any time, so it cannot be mirrored.
pub struct Exposed {
    addresses: Range<usize>,
    _pin: Option<Pin>,
}

static EXPOSED: Mutex<Vec<(usize, Exposed)>> = Mutex::new(Vec::new());
/// Each with the address of the buffer that it stands for.
static SEND_BUFFERS: Mutex<Vec<(usize, Staging)>> = Mutex::new(Vec::new());

impl Exposed {
    /// `None` if the memory is ordinary.
    pub fn new(address: usize, len: usize) -> Option<Self> {
        let addresses = Some(address..address.saturating_add(len)).filter(spans::overlap)?;
        let pin = client::pin(addresses.clone());
        if pin.is_none() && !only_this_process_touches_buffers() {
            die(&format!(
                "an MPI window over {len} bytes of a view or a spilled array must stay in memory, \
                 and this node has no room for it; make the window over the halos only"
            ));
        }
        Some(Self { addresses, _pin: pin })
    }

    pub fn keep_with(self, window: usize) {
        lock(&EXPOSED).push((window, self));
    }
}

/// Whether MPI uses only loads, stores and system calls that this library sees.
pub fn only_this_process_touches_buffers() -> bool {
    let is_in_force = |(name, value)| std::env::var_os(name).is_some_and(|it| it == value);
    client::is_preloaded() && MPI_SETTINGS.into_iter().all(is_in_force) && !has_remote_access()
}

pub fn has_remote_access() -> bool {
    DEVICES.iter().any(|device| Path::new(device).exists())
}

/// The memory of a window that starts at `address`, or all its memory. It is let go when dropped.
pub fn take(window: usize, address: Option<usize>) -> Vec<Exposed> {
    let is_meant = |(of, exposed): &mut (usize, Exposed)| {
        *of == window && address.is_none_or(|address| address == exposed.addresses.start)
    };
    lock(&EXPOSED).extract_if(.., is_meant).map(|(_, exposed)| exposed).collect()
}

pub fn contain(bytes: &Range<usize>) -> bool {
    let holds = |all: &Range<usize>| all.start <= bytes.start && bytes.end <= all.end;
    lock(&EXPOSED).iter().any(|(_, exposed)| holds(&exposed.addresses))
}

/// What to attach in place of a buffer. Its contents are MPI's alone, so nothing is copied.
pub fn lend_send_buffer(address: usize, len: usize) -> usize {
    if !spans::overlap(&(address..address.saturating_add(len))) {
        return address;
    }
    let substitute = stage(len, len);
    let lent = substitute.address();
    lock(&SEND_BUFFERS).push((address, substitute));
    lent
}

/// The program's buffer, if `lent` stood for one.
pub fn return_send_buffer(lent: usize) -> Option<usize> {
    let mut buffers = lock(&SEND_BUFFERS);
    let at = buffers.iter().position(|(_, substitute)| substitute.address() == lent)?;
    Some(buffers.swap_remove(at).0)
}
