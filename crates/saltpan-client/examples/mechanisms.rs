//! Compares ways to move a window over a span, at several block sizes, with no node involved.
//!
//!     cargo run --release -p saltpan-client --example mechanisms
//!
//! One thread sums 2 GiB whose source is already in shared memory. Every block faults, and a second
//! thread serves the fault and evicts the block that is 16 MiB behind.

use std::ffi::c_void;
use std::time::Instant;

const MIB: usize = 1 << 20;
const SOURCE_BYTES: usize = 256 * MIB;
const SPAN_BYTES: usize = 2048 * MIB;
const WINDOW_BYTES: usize = 16 * MIB;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// `UFFDIO_COPY` in, `MADV_DONTNEED` out.
    Copy,
    /// Map the shared slot in; move a registered mapping over it to evict.
    Map,
}

fn map(at: usize, bytes: usize, protection: i32, flags: i32, file: i32, offset: usize) -> usize {
    // SAFETY: `at` is either left to the kernel, or lies in the span that is being swept.
    let start =
        unsafe { libc::mmap(at as *mut c_void, bytes, protection, flags, file, offset as _) };
    assert_ne!(start, libc::MAP_FAILED);
    start as usize
}

fn control<const WORDS: usize>(userfault: i32, request: libc::Ioctl, mut words: [usize; WORDS]) {
    // SAFETY: each request is paired with an argument of the size that it encodes.
    assert_eq!(unsafe { libc::ioctl(userfault, request, words.as_mut_ptr()) }, 0);
}

fn armed(userfault: i32, bytes: usize) -> usize {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let start = map(0, bytes, libc::PROT_READ, flags, -1, 0);
    control(userfault, libc::_IOWR::<[u64; 4]>(0xAA, 0), [start, bytes, 1, 0]);
    start
}

fn sum(start: usize, bytes: usize) -> u64 {
    // SAFETY: callers pass a whole mapping, whose bytes never change once they can be seen.
    let words = unsafe { std::slice::from_raw_parts(start as *const u64, bytes / 8) };
    words.iter().fold(0, |sum, &word| sum.wrapping_add(word))
}

/// Passes on the address of each fault, and reads remap events out of the way.
fn listen(userfault: i32) -> std::sync::mpsc::Receiver<usize> {
    let (sender, faults) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut message = [0usize; 4];
        // SAFETY: the message has room for 32 bytes.
        while unsafe { libc::read(userfault, message.as_mut_ptr().cast(), 32) } == 32 {
            if message[0] & 0xFF == 0x12 {
                let _ = sender.send(message[2]);
            }
        }
    });
    faults
}

fn sweep(way: Way, block: usize, file: i32, source: usize) -> f64 {
    // SAFETY: the descriptor does nothing until addresses are registered with it.
    let userfault = unsafe { libc::syscall(libc::SYS_userfaultfd, 1) } as i32;
    control(userfault, libc::_IOWR::<[u64; 3]>(0xAA, 0x3F), [0xAA, 1 << 2, 0]);
    let (span, faults) = (armed(userfault, SPAN_BYTES), listen(userfault));
    let server = std::thread::spawn(move || {
        for offset in (0..SPAN_BYTES).step_by(block) {
            while faults.recv().expect("the listener runs") < span + offset {}
            let (at, from) = (span + offset, offset % SOURCE_BYTES);
            if way == Way::Copy {
                control(
                    userfault,
                    libc::_IOWR::<[u64; 5]>(0xAA, 3),
                    [at, source + from, block, 0, 0],
                );
            } else {
                let flags = libc::MAP_SHARED | libc::MAP_FIXED | libc::MAP_POPULATE;
                map(at, block, libc::PROT_READ, flags, file, from);
                control(userfault, libc::_IOR::<[u64; 2]>(0xAA, 2), [at, block]);
            }
            let old = (at - WINDOW_BYTES) as *mut c_void;
            if offset >= WINDOW_BYTES && way == Way::Copy {
                // SAFETY: the block is in the span, and the sum has left it behind.
                unsafe { libc::madvise(old, block, libc::MADV_DONTNEED) };
            } else if offset >= WINDOW_BYTES {
                let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
                // SAFETY: likewise, and what is moved over it is a new mapping.
                unsafe { libc::mremap(armed(userfault, block) as _, block, block, flags, old) };
            }
        }
    });
    let start = Instant::now();
    let total = sum(span, SPAN_BYTES);
    let seconds = start.elapsed().as_secs_f64();
    assert_eq!(total, (SPAN_BYTES as u64 / 8).wrapping_mul(0x0101_0101_0101_0101));
    server.join().expect("the server does not fail");
    // SAFETY: the sum and the server have both finished with the span.
    unsafe { libc::munmap(span as _, SPAN_BYTES) };
    SPAN_BYTES as f64 / seconds / 1e9
}

fn main() {
    // SAFETY: the name ends in a zero.
    let file = unsafe { libc::memfd_create(c"source".as_ptr(), 0) };
    // SAFETY: the file is new, and nothing maps it yet.
    unsafe { libc::ftruncate(file, SOURCE_BYTES as _) };
    let source =
        map(0, SOURCE_BYTES, libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED, file, 0);
    // SAFETY: the mapping is this long, and writable.
    unsafe { std::ptr::write_bytes(source as *mut u8, 1, SOURCE_BYTES) };
    for round in 1..=3 {
        let start = Instant::now();
        (0..8).for_each(|_| {
            _ = std::hint::black_box(sum(std::hint::black_box(source), SOURCE_BYTES))
        });
        let plain = (8 * SOURCE_BYTES) as f64 / start.elapsed().as_secs_f64() / 1e9;
        println!("round {round}: plain array {plain:.1} GB/s");
        for kib in [64, 256, 1024, 2048, 4096] {
            let [copy, map] = [Way::Copy, Way::Map].map(|way| sweep(way, kib << 10, file, source));
            println!("  {kib:4} KiB blocks: copy {copy:.1} GB/s, map {map:.1} GB/s");
        }
    }
}
