//! One user's bytes are out of every other's reach.

use std::collections::HashSet;
use std::fs::{File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, SealFlags};
use rustix::process::{Gid, Uid};
use saltpan_proto::local::{Call, ToNode};
use saltpan_proto::{CatalogChange, Error, Index, Intent, NodeId};

use crate::pool::{CACHE_BLOCKS, MIB, Pool};
use crate::program::{bytes, pattern};

const NOBODY: u32 = 65_534;
const SECRET: u64 = 0x5ec;

/// Runs on a thread that belongs to another user, also in the `extra` group. Only root can.
fn as_second_user(extra: u32, act: impl FnOnce() + Send) {
    assert!(rustix::process::geteuid().is_root(), "run this as root, or pass `--skip users::`");
    let (uid, gid) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
    // More groups than the node's first guess.
    let groups: Vec<_> = (1000..1100).chain([extra]).map(Gid::from_raw).collect();
    let become_and_act = || {
        rustix::thread::set_thread_groups(&groups).expect("root may");
        rustix::thread::set_thread_res_gid(gid, gid, gid).expect("root may");
        rustix::thread::set_thread_res_uid(uid, uid, uid).expect("root may");
        act();
    };
    std::thread::scope(|scope| _ = scope.spawn(become_and_act));
}

#[test]
fn a_second_user_can_neither_read_a_private_array_nor_find_its_bytes_in_shared_memory() {
    let pool = Pool::start(1);
    let mut owner = pool.connect(0);
    let public = owner.filled("public", 8);
    let private = owner.create("private", CACHE_BLOCKS, 0o600);
    owner.write(private, CACHE_BLOCKS, SECRET);
    let range = owner.read(private, 1);
    owner.sweep(range, CACHE_BLOCKS, SECRET);

    as_second_user(2000, || {
        let mut other = pool.connect(0);
        let denied = |error| matches!(error, Error::PermissionDenied(_));
        assert!(other.begin(private, Intent::Read(Index::default())).is_err_and(denied));
        assert!(other.begin(public, Intent::Write(Index::default())).is_err_and(denied));
        assert!(other.call(Call::Drain { node: NodeId(0) }).is_err_and(denied));
        assert!(other.call(Call::Borrow { range, block: 0, ahead: false }).is_err());

        // Half blocks, so that a slot taken over from the owner would show its other half.
        for block in 0..8 {
            let half = bytes(block * MIB..block * MIB + MIB / 2);
            let range = other.begin(public, Intent::Read(half)).unwrap();
            let slot = other.borrow(range, 0);
            assert!(other.slot(slot)[..4096] == pattern(1, block)[..4096]);
            other.tell(&ToNode::GiveBack { slots: vec![slot] });
        }
        assert_ne!(other.cache.metadata().unwrap().ino(), owner.cache.metadata().unwrap().ino());
        let secret = (0..CACHE_BLOCKS).flat_map(|block| pattern(SECRET, block)).collect::<Vec<_>>();
        let secret: HashSet<_> = secret.chunks(8).collect();
        for slot in 0..2 * CACHE_BLOCKS as u32 {
            assert!(!other.slot(slot).chunks(8).any(|word| secret.contains(word)), "slot {slot}");
        }
    });
}

#[test]
fn large_calls_are_paced_while_another_user_has_work() {
    let pool = Pool::start(1);
    let mut neighbour = pool.connect(0);
    let send_large_calls = || {
        let (mut program, started) = (pool.connect(0), Instant::now());
        for _ in 0..9 {
            let answer = program.call(Call::Array { name: "x".repeat(MIB as usize) });
            assert!(matches!(answer, Err(Error::BadValue(_))), "{answer:?}");
        }
        // The smallest nodes allow 4 MiB a second.
        assert!(started.elapsed() > Duration::from_secs(1), "{:?}", started.elapsed());
    };
    std::thread::scope(|scope| {
        let sender = scope.spawn(|| as_second_user(2000, send_large_calls));
        while !sender.is_finished() {
            neighbour.call(Call::Account).unwrap();
        }
    });
}

#[test]
fn supplementary_groups_count() {
    let pool = Pool::start(1);
    let mut owner = pool.connect(0);
    let array = owner.create("team", 1, 0o640);
    let change = CatalogChange::SetAccess {
        name: "team".into(),
        owner: None,
        group: Some(2000),
        mode: None,
    };
    owner.change(change).unwrap();
    for (group, admitted) in [(2000, true), (2001, false)] {
        as_second_user(group, || {
            let begun = pool.connect(0).begin(array, Intent::Read(Index::default()));
            assert_eq!(begun.is_ok(), admitted, "{begun:?}");
        });
    }
}

#[test]
fn hazard_1_a_program_cannot_change_the_cache_or_pull_memory_from_under_the_node() {
    let pool = Pool::start(1);
    as_second_user(2000, || {
        let program = pool.connect(0);
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let path = format!("/proc/self/fd/{}", program.cache.as_raw_fd());
        assert!(program.cache.write_all_at(b"x", 0).is_err());
        assert!(rustix::fs::fallocate(&program.cache, punch, 0, MIB).is_err());
        assert!(program.cache.set_permissions(Permissions::from_mode(0o666)).is_err());
        assert!(File::options().write(true).open(path).is_err());
        assert!(program.workspace.set_len(0).is_err());
        assert!(rustix::fs::fcntl_add_seals(&program.workspace, SealFlags::FUTURE_WRITE).is_err());
    });
}
