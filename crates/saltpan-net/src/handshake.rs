//! Both ends prove that they hold the pool's key, in three messages of fixed size.
//!
//! Noise NNpsk0 needs two, but its first can be recorded and played again. The third is sealed with
//! keys that depend on the listener's fresh one, so only a live holder of the key can make it.

use std::io;
use std::time::Duration;

use saltpan_runtime::Lane;
use snow::{Builder, HandshakeState};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cipher::{Cipher, TAG_BYTES};
use crate::frame::{Frame, HEADER_BYTES, Header, Kind, violation};
use crate::key::{PoolKey, Secret};
use crate::sealed::Session;

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// Ends that differ in this cannot connect, so a change would stop the whole pool. What nodes say to each
/// other changes by the pool's format instead.
const PROLOGUE: &[u8] = b"saltpan node protocol 11";
const GREETING_BYTES: usize = 32 + TAG_BYTES;
/// Pings watch over a peer. This is the kernel's watch over one connection that dies alone.
const DEAD_CONNECTION: Duration = Duration::from_secs(8);
/// Keeps data that the network cannot take yet out of the kernel, where no budget counts it.
const MAX_UNSENT_BYTES: u32 = 256 << 10;

/// Checks that a node of this pool answers at `address`, and says why not otherwise.
pub async fn probe(address: &str, key: &PoolKey) -> io::Result<()> {
    dial(address, key, Lane::Control).await.map(drop)
}

/// While the key is being rotated, the peer may know only the secret before the newest.
pub async fn dial(address: &str, key: &PoolKey, lane: Lane) -> io::Result<Session> {
    for secret in key.secrets() {
        match dial_with(address, secret, lane).await {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            dialled => return dialled,
        }
    }
    Err(wrong_key())
}

async fn dial_with(address: &str, secret: Secret, lane: Lane) -> io::Result<Session> {
    let mut stream = TcpStream::connect(address).await?;
    tune(&stream)?;
    let mut noise = builder(&secret).build_initiator().map_err(io::Error::other)?;
    send_greeting(&mut stream, &mut noise).await?;
    let mut greeting = [0; GREETING_BYTES];
    stream.read_exact(&mut greeting).await.map_err(|_| wrong_key())?;
    noise.read_message(&greeting, &mut []).map_err(|_| wrong_key())?;
    let mut session = finish(stream, noise, secret);
    let mut hello = [0; HEADER_BYTES + TAG_BYTES];
    session.sending.seal(&Header::of(&Frame::bare(Kind::Hello(lane))).encode(), &mut hello);
    session.stream.write_all(&hello).await?;
    Ok(session)
}

pub async fn accept(mut stream: TcpStream, key: &PoolKey) -> io::Result<(Session, Lane)> {
    tune(&stream)?;
    let mut greeting = [0; GREETING_BYTES];
    stream.read_exact(&mut greeting).await?;
    let respond = |secret| {
        let mut noise = builder(&secret).build_responder().ok()?;
        noise.read_message(&greeting, &mut []).ok().map(|_| (noise, secret))
    };
    let (mut noise, secret) = key.secrets().find_map(respond).ok_or_else(wrong_key)?;
    send_greeting(&mut stream, &mut noise).await?;
    let mut session = finish(stream, noise, secret);
    let mut hello = [0; HEADER_BYTES + TAG_BYTES];
    session.stream.read_exact(&mut hello).await?;
    let mut plain = hello;
    session.receiving.open(&hello, &mut plain)?;
    match Header::decode(&plain)?.kind {
        Kind::Hello(lane) => Ok((session, lane)),
        _ => Err(violation("a first frame that names no lane")),
    }
}

fn builder(secret: &Secret) -> Builder<'_> {
    Builder::new(PATTERN.parse().expect("a valid pattern"))
        .psk(0, secret)
        .and_then(|builder| builder.prologue(PROLOGUE))
        .expect("each is set once")
}

async fn send_greeting(stream: &mut TcpStream, noise: &mut HandshakeState) -> io::Result<()> {
    let mut greeting = [0; GREETING_BYTES];
    noise.write_message(&[], &mut greeting).map_err(io::Error::other)?;
    stream.write_all(&greeting).await
}

fn finish(stream: TcpStream, mut noise: HandshakeState, secret: Secret) -> Session {
    assert!(noise.is_handshake_finished(), "both greetings have passed");
    let (dialler, listener) = noise.dangerously_get_raw_split();
    let (ours, theirs) =
        if noise.is_initiator() { (dialler, listener) } else { (listener, dialler) };
    Session { stream, sending: Cipher::new(&ours), receiving: Cipher::new(&theirs), secret }
}

fn wrong_key() -> io::Error {
    io::Error::new(
        io::ErrorKind::PermissionDenied,
        "it did not prove the pool's key: it has another key, or speaks another protocol version",
    )
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_user_timeout(Some(DEAD_CONNECTION))?;
    let keepalive =
        TcpKeepalive::new().with_time(DEAD_CONNECTION / 2).with_interval(Duration::from_secs(1));
    socket.set_tcp_keepalive(&keepalive)
}
