//! The files of a pool of stand-ins.
//!
//! ```text
//! conf/node-K.toml   what `saltpan node` is given; it may be edited while the node is stopped
//! key                the pool's key
//! node-K/            the node's flash, and nothing else
//! run/node-K.sock    its socket, and node-K.pid beside it
//! log/node-K.log     its log
//! folder-id          tells the folder from a copy of it
//! founding           there only while the pool is being made, before any node has run
//! ```

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use saltpan_net::PoolKey;
use saltpan_node::{Config, presence};
use saltpan_proto::NodeId;

use super::ownership;

const FOUNDING: &str = "founding";
/// Anyone may have a file of that name. Only one with this text lets `up` delete what is beside it.
const FOUNDING_TEXT: &[u8] = b"saltpan is making a pool here, which has no data yet\n";
const KEY: &str = "key";
/// With their modes: every user may find the sockets, and nothing more.
const SUBDIRECTORIES: [(&str, u32); 3] = [("conf", 0o755), ("run", 0o755), ("log", 0o700)];

pub struct StandIns {
    pub dir: PathBuf,
    /// Node K is at index K.
    pub nodes: Vec<Config>,
}

impl StandIns {
    pub fn exists(dir: &Path) -> bool {
        config_path(dir, NodeId(0)).exists() && !is_unfinished(dir)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let dir = locate(dir)?;
        let paths = (0..).map(|id| config_path(&dir, NodeId(id))).take_while(|path| path.exists());
        let nodes: Vec<_> = paths.map(|path| Config::load(&path)).collect::<Result<_>>()?;
        if let Some((place, node)) = (0..).zip(&nodes).find(|(place, node)| node.id.0 != *place) {
            bail!("conf/node-{place}.toml has the id {}; change it back to {place}", node.id);
        }
        Ok(Self { dir, nodes })
    }

    /// The pool's directory and one node, without reading the others.
    pub fn open_one(dir: &Path, id: NodeId) -> Result<(PathBuf, Config)> {
        let dir = locate(dir)?;
        let path = config_path(&dir, id);
        ensure!(path.exists(), "this pool has no node {id}; see `saltpan status`");
        Ok((dir, Config::load(&path)?))
    }

    /// Founds a pool of `nodes` in a directory that the caller has locked, and locks its key too.
    ///
    /// Founding twice would give empty voters a directory that calls all data garbage. So nothing
    /// that is here is ever replaced, unless it is marked as an attempt that did not finish.
    pub fn found(dir: &Path, nodes: Vec<Config>, locks: &mut Vec<File>) -> Result<Self> {
        let marker = dir.join(FOUNDING);
        let is_unfinished = is_unfinished(dir);
        for path in [KEY, "conf", "node-0"].map(|name| dir.join(name)) {
            let Ok(found) = path.symlink_metadata() else { continue };
            ensure!(is_unfinished, in_the_way(&path));
            if found.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
        if !is_unfinished {
            // An attempt that was killed just here has left an empty marker.
            let is_blank = |found: fs::Metadata| found.is_file() && found.len() == 0;
            ensure!(marker.symlink_metadata().ok().is_none_or(is_blank), in_the_way(&marker));
            let mut file = File::create(&marker)?;
            file.write_all(FOUNDING_TEXT)?;
            file.sync_all()?;
            File::open(dir)?.sync_all()?;
        }
        let pool = Self { dir: dir.to_owned(), nodes };
        pool.make_subdirectories()?;
        PoolKey::generate().save(&dir.join(KEY))?;
        locks.push(lock_file(&dir.join(KEY))?);
        pool.nodes.iter().try_for_each(|node| pool.save(node))?;
        saltpan_node::found(&pool.nodes[0])?;
        fs::remove_file(marker)?;
        File::open(dir)?.sync_all()?;
        Ok(pool)
    }

    pub fn make_subdirectories(&self) -> Result<()> {
        for (name, mode) in SUBDIRECTORIES {
            match fs::create_dir(self.dir.join(name)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                made => made.and_then(|()| {
                    fs::set_permissions(self.dir.join(name), Permissions::from_mode(mode))
                })?,
            }
        }
        Ok(())
    }

    /// Waits until no other command is changing the pool, and reads it again.
    pub fn lock(&mut self) -> Result<Vec<File>> {
        let lock = lock(&own_dir(&self.dir)?)?;
        *self = Self::open(&self.dir)?;
        Ok(lock)
    }

    /// Writes a node's configuration if it has changed, with paths that let the pool be moved.
    pub fn save(&self, node: &Config) -> Result<()> {
        let mut portable = node.clone();
        for path in portable.paths_mut() {
            if let Ok(inside) = path.strip_prefix(&self.dir) {
                *path = Path::new("..").join(inside);
            }
        }
        let (text, path) = (toml::to_string(&portable)?, self.config_path(node.id));
        if fs::read_to_string(&path).is_ok_and(|saved| saved == text) {
            return Ok(());
        }
        let save = || {
            let mut draft = File::create(path.with_extension("new"))?;
            draft.set_permissions(Permissions::from_mode(0o644))?;
            draft.write_all(text.as_bytes())?;
            draft.sync_all()?;
            fs::rename(path.with_extension("new"), &path)
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Changes a node's address in its own file, and among the others' seeds.
    pub fn set_address(&mut self, id: NodeId, address: &str) -> Result<()> {
        let old = std::mem::replace(&mut self.nodes[id.0 as usize].address, address.into());
        let seeds = self.nodes.iter_mut().flat_map(|node| &mut node.seeds);
        seeds.filter(|seed| **seed == old).for_each(|seed| *seed = address.into());
        self.nodes.iter().try_for_each(|node| self.save(node))
    }

    pub fn config_path(&self, id: NodeId) -> PathBuf {
        config_path(&self.dir, id)
    }

    pub fn log_path(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("log/node-{id}.log"))
    }

    /// The nodes whose processes exist. Frozen ones come last, after those that only vote or only run programs.
    pub fn running(&self) -> impl Iterator<Item = &Config> {
        let running = self.nodes.iter().filter_map(|node| {
            let presence = presence(&node.socket);
            presence.running.then(|| (presence.pid.is_some_and(super::process::is_frozen), node))
        });
        let mut running: Vec<_> = running.collect();
        running.sort_by_key(|(frozen, node)| {
            (*frozen, !node.runs_programs(), node.is_programs_only())
        });
        running.into_iter().map(|(_, node)| node)
    }
}

/// Gives a node its own places in the pool's directory.
pub fn node_config(dir: &Path, id: NodeId, like: &Config) -> Config {
    Config {
        id,
        dir: saltpan_node::Dirs::One(dir.join(format!("node-{id}"))),
        key: dir.join(KEY),
        socket: dir.join(format!("run/node-{id}.sock")),
        listen: None,
        metrics: None,
        domain: None,
        cgroup: None,
        programs_only: None,
        ..like.clone()
    }
}

/// Makes the pool's directory if need be, so that other users can reach the sockets in it.
pub fn make_dir(dir: &Path) -> Result<PathBuf> {
    let make = || {
        ownership::check_way_to(dir)?;
        let (mut builder, dir) = (DirBuilder::new(), std::path::absolute(dir)?);
        dir.parent().map_or(Ok(()), fs::create_dir_all)?;
        match builder.mode(0o755).create(&dir) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.and_then(|()| fs::set_permissions(&dir, Permissions::from_mode(0o755)))?,
        }
        anyhow::Ok(())
    };
    make().with_context(|| cannot_keep(dir))?;
    own_dir(dir)
}

/// The pool's directory, if no other user can have put anything into it.
///
/// Whoever can may choose the key, and have the caller write through their links.
pub fn own_dir(dir: &Path) -> Result<PathBuf> {
    let check = || {
        ownership::check_way_to(dir)?;
        let dir = dir.canonicalize()?;
        ownership::check_way_to(&dir)?;
        ownership::check_closed(&dir)?;
        for entry in fs::read_dir(&dir)? {
            let name = entry?.file_name();
            let is_subdirectory = SUBDIRECTORIES.iter().any(|(each, _)| name == *each);
            let is_flash = name.as_encoded_bytes().starts_with(b"node-");
            if is_subdirectory || is_flash || name == KEY || name == FOUNDING {
                ownership::check_owner(&dir.join(name))?;
            }
        }
        anyhow::Ok(dir)
    };
    check().with_context(|| cannot_keep(dir))
}

fn cannot_keep(dir: &Path) -> String {
    format!("cannot keep a pool in {} (choose a directory of your own)", dir.display())
}

fn in_the_way(path: &Path) -> String {
    format!("{} is in the way; choose an empty directory for a new pool", path.display())
}

fn is_unfinished(dir: &Path) -> bool {
    let marker = dir.join(FOUNDING);
    let may_be = |found: fs::Metadata| found.is_file() && found.len() == FOUNDING_TEXT.len() as u64;
    marker.symlink_metadata().is_ok_and(may_be)
        && fs::read(marker).is_ok_and(|text| text == FOUNDING_TEXT)
}

/// Commands lock the key, since any user could hold a lock on the directory. That is
/// locked only while there may be no key yet.
pub fn lock(dir: &Path) -> Result<Vec<File>> {
    let mut locks = Vec::new();
    if !StandIns::exists(dir) {
        locks.push(lock_file(dir)?);
    }
    // Not an `else`: another command may have made the pool while this one waited.
    if StandIns::exists(dir) {
        locks.push(lock_file(&dir.join(KEY))?);
    }
    Ok(locks)
}

fn lock_file(path: &Path) -> Result<File> {
    let lock = File::open(path).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| {
        format!("cannot lock {} (run this as the user who made the pool)", path.display())
    })
}

fn locate(dir: &Path) -> Result<PathBuf> {
    if let Err(error) = config_path(dir, NodeId(0)).try_exists() {
        bail!("cannot look into {}: {error}; check the path and its permissions", dir.display());
    }
    ensure!(
        StandIns::exists(dir),
        "there is no pool in {}; make one with `saltpan up --nodes 8 --memory 256MiB`",
        dir.display()
    );
    Ok(dir.canonicalize()?)
}

fn config_path(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(format!("conf/node-{id}.toml"))
}
