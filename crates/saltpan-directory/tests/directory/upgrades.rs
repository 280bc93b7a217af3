//! The pool's format, and who may raise it or join at it.

use saltpan_proto::directory::*;
use saltpan_proto::release::{Format, Release, Upgrade};
use saltpan_proto::*;

use crate::pool::*;

/// Starts a node with the release that knows this format and the one before.
fn start(pool: &mut Pool, node: u32, newest: u32) -> Result<Applied> {
    let mut join = pool.join_command(node);
    let Command::Join { release, .. } = &mut join else { unreachable!() };
    *release = Release { name: "x".into(), oldest: Format(newest - 1), newest: Format(newest) };
    pool.apply(join)?;
    pool.apply(Command::Ready { node: NodeId(node), incarnation: pool.incarnation(node) })
}

fn require(pool: &mut Pool, uid: u32, without: &[u32]) -> Result<Applied> {
    let without = without.iter().copied().map(NodeId).collect();
    pool.apply(Command::Upgrade(Upgrade::Require { format: Format(12), without, user: user(uid) }))
}

fn formats(pool: &mut Pool) -> [u32; 2] {
    pool.restore();
    let (status, format) = (pool.status(), pool.directory.membership_since(pool.version()).format);
    assert_eq!((status.format, status.required_format), (format.in_use, format.required));
    [format.in_use.0, format.required.0]
}

/// Five nodes of format 11, of which the first four have been upgraded.
fn nearly_upgraded() -> Pool {
    let mut pool = Pool::new(5);
    (0..4).for_each(|node| _ = start(&mut pool, node, 12).expect("it is the next release"));
    pool
}

#[test]
fn only_an_operator_raises_the_format_and_only_once_every_member_can_follow() {
    let mut pool = nearly_upgraded();
    pool.expire(4);
    assert!(require(&mut pool, 0, &[]).unwrap_err().message.contains("node 4"));
    assert!(require(&mut pool, 0, &[4]).is_err(), "it may have the last copy of something");
    start(&mut pool, 4, 12).unwrap();
    start(&mut pool, 2, 11).unwrap();
    assert!(require(&mut pool, 0, &[]).unwrap_err().message.contains("node 2"));
    start(&mut pool, 2, 12).unwrap();
    pool.expire(2);
    assert_eq!(require(&mut pool, 1, &[]).unwrap_err().kind, ErrorKind::PermissionDenied);
    pool.must(Command::Upgrade(Upgrade::Use(Format(12))));
    assert_eq!(formats(&mut pool), [11, 11]);

    require(&mut pool, 0, &[]).unwrap();
    assert_eq!(formats(&mut pool), [11, 12]);
    for format in [12, 11] {
        pool.must(Command::Upgrade(Upgrade::Use(Format(format))));
        assert_eq!(formats(&mut pool), [12, 12]);
    }
}

#[test]
fn a_node_that_joins_again_without_a_restart_keeps_its_release() {
    let mut pool = nearly_upgraded();
    let (node, after) = (NodeId(0), pool.incarnation(0));
    let instance = pool.directory.membership().members[&node].instance;
    pool.must(Command::Rejoin { node, after, instance });
    assert_eq!(pool.status().releases[&node].newest, Format(12));
}

#[test]
fn a_drained_node_is_left_behind_only_by_name_and_then_shut_out() {
    let mut pool = nearly_upgraded();
    pool.drain(4).unwrap();
    let incarnation = pool.incarnation(4);
    pool.must(Command::Maintenance(Maintenance::Drained { node: NodeId(4), incarnation }));
    assert!(require(&mut pool, 0, &[4]).is_err(), "it is still running");
    pool.expire(4);
    assert!(require(&mut pool, 0, &[]).unwrap_err().message.contains("--without 4"));
    require(&mut pool, 0, &[4]).unwrap();
    let before = pool.directory.membership().clone();
    for node in [0, 4, 5] {
        assert!(start(&mut pool, node, 11).unwrap_err().message.contains("finalized"));
    }
    assert_eq!(*pool.directory.membership(), before);
    start(&mut pool, 4, 12).unwrap();
}

#[test]
fn a_pool_has_its_founders_format_and_no_release_is_skipped() {
    let mut pool = Pool::default();
    start(&mut pool, 0, 12).unwrap();
    assert_eq!(formats(&mut pool), [12, 12]);
    assert!(start(&mut pool, 1, 11).is_err());
    start(&mut pool, 1, 13).unwrap();
    assert!(start(&mut pool, 2, 14).unwrap_err().message.contains("the release before"));
}
