//! What a shard's bytes cost without saltpan, between memory and a holder's file, in CPU-s for each GB.
//!
//!     cargo run --release -p saltpan-net --example bare_passes -- [DIR] [PAIRS]
//!
//! Pairs of plain threads make only the passes that no design can leave out: sealing, TCP over
//! loopback, opening, checksums, and the file's own write or read. There are no calls, queues or syncs.

use std::fs::File;
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use saltpan_runtime::Buffer;

const RECORD_BYTES: usize = 60 << 10;
const SEALED_BYTES: usize = RECORD_BYTES + 16;
const SHARD_BYTES: usize = 18 * RECORD_BYTES;
/// So many that the program's memory and the file are not in the processor's cache.
const SHARDS: usize = 128;
const PASSES: usize = 6;

struct End {
    stream: TcpStream,
    key: LessSafeKey,
    staging: Vec<u8>,
}

/// Nothing here is secret, so one nonce serves.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

impl End {
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(256 << 10)?;
        let key = UnboundKey::new(&AES_256_GCM, &[1; 32]).map_err(io::Error::other)?;
        Ok(Self { stream, key: LessSafeKey::new(key), staging: vec![0; 2 * SEALED_BYTES] })
    }

    fn send(&mut self, shard: &[u8]) -> io::Result<()> {
        for batch in shard.chunks(2 * RECORD_BYTES) {
            for (plain, record) in
                batch.chunks(RECORD_BYTES).zip(self.staging.chunks_mut(SEALED_BYTES))
            {
                let (sealed, tag) = record.split_at_mut(RECORD_BYTES);
                (self.key.seal_out_of_place_scatter(
                    nonce(),
                    Aad::empty(),
                    plain,
                    sealed,
                    &[],
                    tag,
                ))
                .map_err(io::Error::other)?;
            }
            self.stream.write_all(&self.staging)?;
        }
        Ok(())
    }

    fn receive(&mut self, shard: &mut [u8]) -> io::Result<()> {
        for batch in shard.chunks_mut(2 * RECORD_BYTES) {
            self.stream.read_exact(&mut self.staging)?;
            for (plain, record) in
                batch.chunks_mut(RECORD_BYTES).zip(self.staging.chunks(SEALED_BYTES))
            {
                let (sealed, tag) = record.split_at(RECORD_BYTES);
                (self.key.open_separate_gather(nonce(), Aad::empty(), sealed, tag, plain))
                    .map_err(io::Error::other)?;
            }
        }
        Ok(())
    }
}

fn checksum(shard: &[u8]) {
    shard.chunks(4096).for_each(|page| _ = black_box(crc_fast::crc64_nvme(page)));
}

fn thread_time_ns() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// This thread's CPU-s for each GB, after one pass that gives everything its pages.
fn cost(mut step: impl FnMut(usize) -> io::Result<()>) -> io::Result<f64> {
    (0..SHARDS).try_for_each(&mut step)?;
    let started = thread_time_ns();
    (0..PASSES).try_for_each(|_| (0..SHARDS).try_for_each(&mut step))?;
    Ok((thread_time_ns() - started) / (PASSES * SHARDS * SHARD_BYTES) as f64)
}

/// The costs of writing and of reading.
fn program_node(mut end: End) -> io::Result<[f64; 2]> {
    let mut memory = Buffer::new(SHARDS * SHARD_BYTES);
    memory.fill(7);
    let writing = cost(|nth| end.send(&memory[nth * SHARD_BYTES..][..SHARD_BYTES]))?;
    memory.fill(0);
    let reading = cost(|nth| end.receive(&mut memory[nth * SHARD_BYTES..][..SHARD_BYTES]))?;
    assert!(memory.iter().all(|&byte| byte == 7), "the bytes came back changed");
    Ok([writing, reading])
}

/// Likewise.
fn holder(mut end: End, file: File) -> io::Result<[f64; 2]> {
    let mut shard = Buffer::new(SHARD_BYTES);
    let writing = cost(|nth| {
        end.receive(&mut shard)?;
        checksum(&shard);
        file.write_all_at(&shard, (nth * SHARD_BYTES) as u64)
    })?;
    let reading = cost(|nth| {
        file.read_exact_at(&mut shard, (nth * SHARD_BYTES) as u64)?;
        checksum(&shard);
        end.send(&shard)
    })?;
    Ok([writing, reading])
}

fn main() -> io::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let dir = arguments.next().unwrap_or("/dev/shm".into());
    let pairs: u32 = arguments.next().map_or(Ok(6), |it| it.parse()).map_err(io::Error::other)?;
    let (listener, mut threads) = (TcpListener::bind("127.0.0.1:0")?, Vec::new());
    for _ in 0..pairs {
        let near = End::new(TcpStream::connect(listener.local_addr()?)?)?;
        let far = End::new(listener.accept()?.0)?;
        let flags = libc::O_TMPFILE | libc::O_DIRECT;
        let file = File::options().read(true).write(true).custom_flags(flags).open(&dir)?;
        threads.push(std::thread::spawn(|| program_node(near)));
        threads.push(std::thread::spawn(|| holder(far, file)));
    }
    let costs = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
    let costs = costs.collect::<io::Result<Vec<_>>>()?;
    for (phase, name) in ["write", "read"].into_iter().enumerate() {
        let [node, holder] = [0, 1].map(|side| {
            costs.iter().skip(side).step_by(2).map(|it| it[phase]).sum::<f64>() / f64::from(pairs)
        });
        println!("{name}: node {node:.2}, holder {holder:.2}, both {:.2}", node + holder);
    }
    Ok(())
}
