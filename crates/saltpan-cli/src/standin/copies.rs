//! Keeps a pool and a copy of its directory from running at once. The nodes see to it that only one
//! process serves each id, but the two would still merge into one pool with nodes from both.
//! And it has a copy renumbered, so that neither deletes the stores in archives that the other needs.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use saltpan_node::Config;
use saltpan_proto::PoolId;

use super::layout::StandIns;
use super::{launch, ports};

/// Says which folder on which machine the pool last started in.
const FOLDER_ID: &str = "folder-id";

/// If the pool's folder is not the one that it last started in, gives a node another port. The start then
/// renumbers the pool, as a copy on real machines must be. `mv` on one file system keeps the folder.
pub fn part_from_original(pool: &mut StandIns) -> Result<()> {
    let (path, id) = (pool.dir.join(FOLDER_ID), folder_id(&pool.dir)?);
    let noted = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        read => Some(read.with_context(|| format!("cannot read {}", path.display()))?),
    };
    if noted.as_ref().is_some_and(|it| *it == id || pool.running().next().is_some()) {
        return Ok(());
    }
    if noted.is_some()
        && let Some(index) = pool.nodes.iter().position(ports::is_movable)
    {
        launch::move_port(pool, index)?;
        File::open(pool.dir.join("conf"))?.sync_all()?;
    }
    let note = || {
        let mut draft = File::create(path.with_extension("new"))?;
        draft.write_all(id.as_bytes())?;
        draft.sync_all()?;
        fs::rename(path.with_extension("new"), &path)?;
        File::open(&pool.dir)?.sync_all()
    };
    note().with_context(|| format!("cannot write {}", path.display()))
}

/// Not every file system has a birth time, nor every machine an id.
fn folder_id(dir: &Path) -> Result<String> {
    let found = fs::metadata(dir)?;
    let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let machine = fs::read_to_string("/etc/machine-id").unwrap_or_default();
    Ok(format!("{} {} {}\n", found.ino(), born.unwrap_or_default().as_nanos(), machine.trim()))
}

/// An error if a copy of the pool is running. No copy is started while the result is held.
pub fn exclude(pool: &StandIns) -> Result<Option<OwnedFd>> {
    let pool_id = pool.nodes[0].load_key()?.pool_id();
    // Any other user could pose as a copy, and keep the pool from starting.
    let trusted = [0, fs::metadata(&pool.nodes[0].key)?.uid()];
    let turn = lock_file(pool_id, trusted)?;
    check_none_runs(pool, pool_id, trusted)?;
    Ok(turn)
}

/// Copies share no file to lock, so they take turns on an abstract socket named after the pool.
fn lock_file(pool_id: PoolId, trusted: [u32; 2]) -> Result<Option<OwnedFd>> {
    let name = SocketAddrUnix::new_abstract_name(format!("saltpan-up-{pool_id}").as_bytes())?;
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    // A holder that has only just bound the name, or has just gone, refuses connections too.
    let mut refusals_left = 50;
    loop {
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        match net::bind(&socket, &name).and_then(|()| net::listen(&socket, i32::MAX)) {
            Err(Errno::ADDRINUSE) => {}
            bound => return Ok(bound.map(|()| Some(socket))?),
        }
        match net::connect(&socket, &name).and_then(|()| net::sockopt::socket_peercred(&socket)) {
            Ok(holder) if trusted.contains(&holder.uid.as_raw()) => {}
            Err(_) if refusals_left > 0 => refusals_left -= 1,
            _ => return Ok(None),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// An error if a node with this pool's key and one of its addresses runs from another directory.
fn check_none_runs(pool: &StandIns, pool_id: PoolId, trusted: [u32; 2]) -> Result<()> {
    let is_twin = |other: &Config| {
        pool.nodes.iter().any(|node| node.address == other.address)
            && pool.nodes.iter().all(|node| node.dir.first() != other.dir.first())
            && other.load_key().is_ok_and(|key| key.pool_id() == pool_id)
    };
    let copies = fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter(|process| process.metadata().is_ok_and(|found| trusted.contains(&found.uid())))
        .filter_map(|process| config_of(&process.path()))
        .find(is_twin);
    match copies {
        Some(copies) => bail!(
            "a copy of this pool is running in {}, and the two would destroy each other's data; stop it with `saltpan down` first",
            copies.dir.first().with_file_name("").display()
        ),
        None => Ok(()),
    }
}

/// The configuration of a process, if it is a node that `up` started.
fn config_of(process: &Path) -> Option<Config> {
    let line = fs::read(process.join("cmdline")).ok()?;
    match line.split(|&byte| byte == 0).collect::<Vec<_>>()[..] {
        [_, b"node", b"--config", path @ [b'/', ..], b""] => {
            Config::load(Path::new(OsStr::from_bytes(path))).ok()
        }
        _ => None,
    }
}
