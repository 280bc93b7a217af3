//! One user's bytes are out of every other's reach.

use std::collections::HashSet;
use std::fs::{File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, SealFlags};
use rustix::process::{Gid, Uid};
use saltpan_proto::local::{Call, Claim, HeapClaim, RangeRef, Reply, ToNode};
use saltpan_proto::{ArraySpec, CatalogChange, Error, ErrorKind, Index, Intent, NodeId};

use crate::pool::{CACHE_BLOCKS, MIB, Pool, wait_until};
use crate::program::{Program, bytes, pattern};

const NOBODY: u32 = 65_534;
const SECRET: u64 = 0x5ec;

/// Runs on a thread that belongs to another user, also in the `extra` group. Only root can.
pub fn as_second_user(extra: u32, act: impl FnOnce() + Send) {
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
        let denied = |error: Error| matches!(error.kind, ErrorKind::PermissionDenied);
        assert!(other.begin(private, Intent::Read(Index::default())).is_err_and(denied));
        assert!(other.begin(public, Intent::Write(Index::default())).is_err_and(denied));
        assert!(
            other
                .call(Call::Drain { node: NodeId(0), mode: Default::default() })
                .is_err_and(denied)
        );
        assert!(other.call(Call::Pin { range, block: 0, ahead: false }).is_err());

        // Half blocks, so that a slot taken over from the owner would show its other half.
        for block in 0..8 {
            let half = bytes(block * MIB..block * MIB + MIB / 2);
            let range = other.begin(public, Intent::Read(half)).unwrap();
            let slot = other.pin(range, 0);
            assert!(other.slot(slot)[..4096] == pattern(1, block)[..4096]);
            other.tell(&ToNode::Unpin { slots: vec![slot] });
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
            assert!(
                matches!(answer, Err(Error { kind: ErrorKind::BadValue, reason: None, .. })),
                "{answer:?}"
            );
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

#[test]
fn a_workspace_that_is_kept_after_hanging_up_has_no_pages() {
    let pool = Pool::start(1);
    let mut program = pool.connect(0);
    let array = program.filled("a", 1);
    let range = program.read(array, 1);
    program.call(Call::Load { range, packed: 0..MIB, slot: 0 }).unwrap();
    let kept = program.workspace.try_clone().unwrap();
    assert_ne!(kept.metadata().unwrap().blocks(), 0);
    drop(program);
    let deadline = Instant::now() + Duration::from_secs(60);
    while kept.metadata().unwrap().blocks() > 0 {
        assert!(Instant::now() < deadline, "the node is still charged for them");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_claim_that_is_never_used_leaves_other_users_a_heap() {
    let claim = |program: &mut Program, private_bytes| {
        let claim = HeapClaim {
            private_bytes,
            resident_bytes: private_bytes,
            view_bytes: 0,
            allocations: 0,
            is_on_stand_in: false,
        };
        match program.call(Call::ClaimHeap(claim)) {
            Ok(Reply::HeapLimit { limit_bytes, .. }) => limit_bytes,
            other => panic!("{other:?}"),
        }
    };
    let pool = Pool::start(1);
    let mut hoarder = pool.connect(0);
    let all = claim(&mut hoarder, u64::MAX);
    assert!(claim(&mut hoarder, all / 8 * 7) >= all / 8 * 7);
    as_second_user(2000, || assert!(claim(&mut pool.connect(0), u64::MAX) > all / 3));
    // The user's own programs do wait for that memory to be written.
    assert!(claim(&mut pool.connect(0), u64::MAX) < all / 3);
}

#[test]
fn a_users_programs_share_the_room_for_private_copies_and_leave_others_some() {
    let reserves = |program: &mut Program, bytes| {
        program.call(Call::ReserveCopies { bytes }) == Ok(Reply::Done)
    };
    let pool = Pool::start(1);
    let (mut first, mut second) = (pool.connect(0), pool.connect(0));
    assert!(!reserves(&mut first, u64::MAX));
    assert!(reserves(&mut first, 96 * MIB));
    assert!(!reserves(&mut second, 4 * MIB));
    first.tell(&ToNode::ReleaseCopies { bytes: u64::MAX });
    assert!(reserves(&mut first, 92 * MIB) && reserves(&mut second, 4 * MIB));
    as_second_user(2000, || assert!(reserves(&mut pool.connect(0), 48 * MIB)));
    drop(first);
    let deadline = Instant::now() + Duration::from_secs(60);
    while !reserves(&mut second, 92 * MIB) {
        assert!(Instant::now() < deadline, "a program that has gone still has its share");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_chosen_fill_value_cannot_stand_in_for_another_arrays_bytes() {
    // When keys were made by XXH3, a block of this element had the key of a block of NaN.
    let chosen = "7c01812ca439a605ded46de9dab98fd77240a4a47e45acd2cb79e64e159a5dde825ad07d9b7435d2\
        b80846740884936ce03590e6308663633c2852bbc5b950f3c87284df839097db5e0777c4b7b3671fe3849a0d\
        ccc0e578a189f5fcccff722144dd09a8f743248e868c1c73813a264c49cf06f391c300cb576dfdd71b532ea3";
    let mut forged = vec![0x42; 464];
    for (at, byte) in forged[32..160].iter_mut().enumerate() {
        *byte = u8::from_str_radix(&chosen[2 * at..][..2], 16).unwrap();
    }
    let pool = Pool::start(1);
    let first_block = |name: &str, element: Vec<u8>| {
        let (mut program, item_bytes) = (pool.connect(0), element.len() as u64);
        let expected = Vec::from_iter(element.iter().copied().cycle().take(MIB as usize));
        let spec =
            ArraySpec { item_bytes, fill: element.into(), ..ArraySpec::of_bytes(name, &[MIB]) };
        program.change(CatalogChange::Create { spec, mode: 0o600 }).unwrap();
        let Ok(Reply::Array(array)) = program.call(Call::Array { name: name.into() }) else {
            panic!("it was just made");
        };
        let range = program.read(array.id, 1);
        let block = program.gather(range, std::slice::from_ref(&(0..MIB))).unwrap();
        assert!(block == expected, "{name}");
    };
    as_second_user(2000, || first_block("forged", forged));
    first_block("private", f32::NAN.to_le_bytes().into());
}

#[test]
fn users_get_no_pages_while_the_node_is_charged_for_many_that_nobody_holds() {
    let pool = Pool::start(1);
    let mut operator = pool.connect(0);
    let array = operator.filled("a", 1);
    let mut connected = None;
    as_second_user(2000, || connected = Some(pool.connect(0)));
    let mut program = connected.unwrap();
    let range = program.read(array, 1);
    let mut load = || {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&program.workspace, punch, 0, MIB).unwrap();
        program.call(Call::Load { range, packed: 0..MIB, slot: 0 })
    };
    pool.set_used_bytes(0, 1 << 36);
    wait_until("a refusal", || {
        matches!(load(), Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }))
    });
    let range = operator.read(array, 1);
    operator.load(range, 0, 0..MIB).unwrap();
    pool.set_used_bytes(0, 0);
    load().unwrap();
}

#[test]
fn holes_of_the_cache_that_a_program_reads_are_not_taken_for_blocks() {
    let pool = Pool::start(1);
    let mut program = pool.connect(0);
    let array = program.filled("a", 8);
    let range = program.read(array, 1);
    program.sweep(range, 8, 1);
    // The same as reading through a mapping, for the file's size.
    let cache = format!("/proc/self/fd/{}", program.cache.as_raw_fd());
    let cache = File::options().write(true).open(cache).unwrap();
    rustix::fs::fallocate(cache, FallocateFlags::empty(), 512 * MIB, 64 * MIB).unwrap();
    pool.set_used_bytes(0, 9 * MIB);
    wait_until("a measurement", || pool.counter(0, "memory_used_bytes") >= 9 * MIB);
    assert!(pool.counter(0, "cache_bytes") <= CACHE_BLOCKS * MIB);
}

#[test]
fn a_range_is_handed_over_once_to_its_own_user_who_repeats_no_started_store() {
    let mut pool = Pool::start(1);
    let mut owner = pool.connect(0);
    let [first, second] = [100, 101].map(|txn| {
        let begun = owner.call(Call::BeginSpill { txn, bytes: MIB });
        let Ok(Reply::Begun { id, .. }) = begun else { panic!("{begun:?}") };
        let (range, packed) = (RangeRef { txn, range: 0 }, vec![0..1, 2..3]);
        let store = owner.send(Call::Store { range, packed, slot: 0 });
        assert_eq!(owner.answer(store), Ok(Reply::Done));
        (id, store)
    });
    pool.restart_gateway(0, &[first.0, second.0]);
    let is_given = |from, resends_from| {
        let claim = Claim { from, range: 0, hints: Default::default(), resends_from, reads: None };
        pool.connect(0).call(Call::Reclaim { txn: 1, claim: claim.into() }).is_ok()
    };
    as_second_user(2000, || assert!(!is_given(first.0, None)));
    assert!(is_given(first.0, Some(first.1 + 1)));
    assert!(!is_given(first.0, None));
    assert!(!is_given(second.0, Some(second.1)));
}
