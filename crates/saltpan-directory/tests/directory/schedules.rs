//! Schedules of snapshots, with the test in the part of the leader's node.

use saltpan_proto::directory::*;
use saltpan_proto::schedule::*;
use saltpan_proto::*;

use crate::pool::*;

fn change(pool: &mut Pool, uid: u32, change: ScheduleChange) -> Result<()> {
    let changed = pool.catalog(uid, CatalogChange::Schedule { prefix: "g".into(), change });
    pool.restore();
    changed.map(drop)
}

fn set(pool: &mut Pool, uid: u32, keep: u32) -> Result<()> {
    change(pool, uid, ScheduleChange::Set(Retention { every_s: 100, keep }))
}

fn scheduled(keep: u32) -> Pool {
    let mut pool = Pool::new(3);
    pool.create(spec("g/a", &[100]));
    set(&mut pool, 1, keep).expect("it is valid");
    pool
}

fn schedules(pool: &Pool) -> Vec<ScheduleInfo> {
    let answer = pool.directory.query(&Query::Schedules { after: None });
    let Ok(Answer::Schedules(page)) = answer else { panic!("{answer:?}") };
    page.items.into_iter().map(|it| it.1).collect()
}

fn take(pool: &Pool, now_s: u64) -> ScheduleChange {
    ScheduleChange::Take { turn: schedules(pool)[0].turn, name: format!("g@{now_s}"), now_s }
}

fn run(pool: &mut Pool, now_s: u64) {
    while let it = schedules(pool).remove(0)
        && it.is_due(now_s)
    {
        let trim = it.surplus.map(|name| ScheduleChange::Trim { turn: it.turn, name });
        change(pool, 1, trim.unwrap_or(take(pool, now_s))).expect("it is due");
    }
}

fn snapshots(pool: &Pool) -> Vec<String> {
    let answer = pool.directory.query(&Query::Snapshots { after: None });
    let Ok(Answer::Snapshots(page)) = answer else { panic!("{answer:?}") };
    page.items.into_iter().map(|it| it.name).collect()
}

#[test]
fn a_schedule_keeps_its_time_of_day_and_its_newest_snapshots() {
    let mut pool = scheduled(2);
    [1010, 1109, 1112, 1450].into_iter().for_each(|now_s| run(&mut pool, now_s));
    assert_eq!(snapshots(&pool), ["g@1112", "g@1450"]);
    assert_eq!(schedules(&pool)[0].next_s, 1510);
    // A clock that was far ahead for a moment does not stop it.
    [9000, 1600].into_iter().for_each(|now_s| run(&mut pool, now_s));
    assert_eq!(snapshots(&pool), ["g@1600", "g@9000"]);
    assert_eq!(schedules(&pool)[0].next_s, 1700);
    set(&mut pool, 1, 1).unwrap();
    run(&mut pool, 1601);
    assert_eq!(snapshots(&pool), ["g@1601"]);
}

#[test]
fn two_leaders_take_one_snapshot_and_a_late_failure_is_ignored() {
    let mut pool = scheduled(5);
    let (first, second, turn) = (take(&pool, 1000), take(&pool, 1001), schedules(&pool)[0].turn);
    let (key, why) = ((1, "g".into()), "full".into());
    let failed = Command::Maintenance(Maintenance::ScheduleFailed { key, turn, why });
    pool.must(failed.clone());
    assert_eq!(pool.status().failing_schedules[0].1.why, "full");
    change(&mut pool, 1, first).unwrap();
    assert!(change(&mut pool, 1, second).is_err());
    pool.must(failed);
    assert_eq!(snapshots(&pool), ["g@1000"]);
    assert_eq!(pool.status().failing_schedules, []);
}

#[test]
fn it_deletes_no_snapshot_that_it_did_not_take_even_under_the_same_name() {
    let mut pool = scheduled(1);
    run(&mut pool, 1000);
    let second = take(&pool, 1100);
    change(&mut pool, 1, second).unwrap();
    let (turn, name) = (schedules(&pool)[0].turn, String::from("g@1000"));
    assert_eq!(schedules(&pool)[0].surplus.as_ref(), Some(&name));
    let delete = CatalogChange::DeleteSnapshot { name: name.clone(), unchanged_since: None };
    pool.catalog(1, delete).unwrap();
    pool.catalog(1, CatalogChange::CreateSnapshot { name: name.clone(), prefix: "g".into() })
        .unwrap();
    assert!(change(&mut pool, 1, ScheduleChange::Trim { turn, name }).is_err());
    run(&mut pool, 1200);
    assert_eq!(snapshots(&pool), ["g@1000", "g@1200"]);
}

#[test]
fn a_large_snapshot_counts_once_it_is_whole_and_not_if_its_schedule_has_ended() {
    let mut pool = scheduled(1);
    (0..2000).for_each(|n| _ = pool.create(spec(&format!("g/b{n}"), &[1])));
    run(&mut pool, 1000);
    assert_eq!(schedules(&pool)[0].kept, 1);
    let due = CatalogChange::Schedule { prefix: "g".into(), change: take(&pool, 1100) };
    let command =
        Command::Catalog { txn: pool.txn(0), user: user(1), change: due, fresh_id: ArrayId(0) };
    assert!(matches!(pool.must(command.clone()), Applied::Staged(_)));
    change(&mut pool, 1, ScheduleChange::Cancel { owner: 1 }).unwrap();
    assert!(pool.apply(command).is_err());
    assert_eq!(snapshots(&pool), ["g@1000"]);
}

#[test]
fn a_schedule_is_its_makers_alone_and_is_paid_for() {
    let mut pool = scheduled(7);
    let kind = |result: Result<()>| result.unwrap_err().kind;
    assert_eq!(kind(set(&mut pool, 2, 1)), ErrorKind::PermissionDenied);
    let (cancel, due) = (ScheduleChange::Cancel { owner: 1 }, take(&pool, 1000));
    assert_eq!(kind(change(&mut pool, 2, cancel.clone())), ErrorKind::PermissionDenied);
    assert!(change(&mut pool, 2, due).is_err());
    assert!(set(&mut pool, 1, 0).is_err() && set(&mut pool, 1, MAX_KEPT + 1).is_err());
    let with_it = pool.status().users[&1].directory_bytes;
    change(&mut pool, 0, cancel.clone()).unwrap();
    assert!(pool.status().users[&1].directory_bytes < with_it);
    assert_eq!(kind(change(&mut pool, 1, cancel)), ErrorKind::NotFound);
}

fn try_to_take(pool: &mut Pool, now_s: u64) -> Result<()> {
    let due = take(pool, now_s);
    change(pool, 1, due)
}

fn replace_group(pool: &mut Pool, uid: u32) {
    pool.edit(0, Edit::Delete { name: "g".into(), recursive: true }).expect("it exists");
    pool.edit(uid, Edit::create_group("g", None)).expect("the name is free");
    let array = CatalogChange::Create { spec: spec("g/a", &[100]), mode: 0o644 };
    pool.catalog(uid, array).expect("the group is theirs");
}

/// SHA1.
#[test]
fn a_strangers_use_of_a_deleted_name_pushes_no_snapshot_out() {
    let mut pool = scheduled(1);
    run(&mut pool, 1000);
    replace_group(&mut pool, 2);
    assert_eq!(try_to_take(&mut pool, 1100).unwrap_err().kind, ErrorKind::PermissionDenied);
    set(&mut pool, 1, 1).unwrap();
    assert_eq!(try_to_take(&mut pool, 1101).unwrap_err().kind, ErrorKind::PermissionDenied);
    assert_eq!(snapshots(&pool), ["g@1000"]);

    // Another schedule follows the new owner, also through their replacements, and then its own user.
    change(&mut pool, 1, ScheduleChange::Cancel { owner: 1 }).unwrap();
    set(&mut pool, 1, 1).unwrap();
    for (uid, now_s) in [(2, 1200), (2, 1300), (1, 1400)] {
        replace_group(&mut pool, uid);
        run(&mut pool, now_s);
    }
    // A group that an operator has given away is the same one.
    let gift = Edit::SetAccess { name: "g".into(), owner: Some(3), group: None, mode: None };
    pool.edit(0, gift).unwrap();
    run(&mut pool, 1500);
    assert_eq!(snapshots(&pool), ["g@1000", "g@1500"]);
}

/// SHA1.
#[test]
fn an_emptied_group_pushes_no_snapshot_out() {
    let mut pool = Pool::new(3);
    pool.create_group("g");
    set(&mut pool, 1, 1).unwrap();
    run(&mut pool, 1000);
    pool.create(spec("g/a", &[100]));
    run(&mut pool, 1100);
    pool.catalog(0, CatalogChange::Delete { name: "g/a".into() }).unwrap();
    assert_eq!(try_to_take(&mut pool, 1200).unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(snapshots(&pool), ["g@1100"]);
}

/// SHA6.
#[test]
fn new_terms_delete_nothing_before_a_snapshot_is_taken() {
    let mut pool = scheduled(3);
    [1000, 1100, 1200].into_iter().for_each(|now_s| run(&mut pool, now_s));
    set(&mut pool, 1, 1).unwrap();
    let ScheduleInfo { turn, surplus, .. } = schedules(&pool).remove(0);
    assert_eq!(surplus, None);
    assert!(change(&mut pool, 1, ScheduleChange::Trim { turn, name: "g@1000".into() }).is_err());
    run(&mut pool, 1201);
    assert_eq!(snapshots(&pool), ["g@1201"]);
}

/// Whether a schedule takes a snapshot of what another user has moved to its deleted name.
fn follows_a_strangers_move(mut pool: Pool) -> bool {
    pool.edit(1, Edit::create_group("g", Some(0o700))).expect("it is allowed");
    pool.edit(1, Edit::create_group("shared", Some(0o777))).expect("it is allowed");
    pool.edit(1, Edit::create_group("shared/draft", Some(0o777))).expect("it is allowed");
    for name in ["g/a", "shared/draft/notes"] {
        pool.catalog(1, CatalogChange::Create { spec: spec(name, &[1]), mode: 0o600 })
            .expect("it is allowed");
    }
    set(&mut pool, 1, 1).expect("it is allowed");
    run(&mut pool, 1000);
    pool.edit(1, Edit::Delete { name: "g".into(), recursive: true }).expect("it is allowed");
    pool.edit(2, Edit::rename("shared/draft", "g")).expect("it is allowed");
    try_to_take(&mut pool, 1100).is_ok()
}

#[test]
fn shr1_a_strangers_move_to_a_deleted_name_pushes_no_snapshot_out() {
    assert!(!follows_a_strangers_move(Pool::new(3)));
    assert!(follows_a_strangers_move(Pool::not_finalized(3)), "release 0.4 replays it so");
}

/// Runs a schedule while the holders of an array's second version are lost.
fn outlive_a_loss(pool: &mut Pool, keep: u32) -> ArrayId {
    let array = pool.create(spec("g/a", &[100]));
    set(pool, 1, keep).expect("it is allowed");
    pool.write_on(array, 0..100, 1, &[0, 1, 2]);
    run(pool, 1000);
    pool.write_on(array, 0..100, 1, &[3, 4, 5]);
    (3..6).for_each(|node| pool.expire(node));
    [1100, 1200, 1300].into_iter().for_each(|now_s| run(pool, now_s));
    array
}

#[test]
fn opt2_the_last_snapshot_that_can_be_read_stays_until_it_has_a_sound_successor() {
    for (keep, latest) in [(1, &["g@1300"][..]), (2, &["g@1200", "g@1300"])] {
        let mut pool = Pool::new(6);
        let array = outlive_a_loss(&mut pool, keep);
        assert_eq!(snapshots(&pool), [&["g@1000"], latest].concat());
        pool.write_on(array, 0..100, 1, &[0, 1, 2]);
        run(&mut pool, 1400);
        assert_eq!(snapshots(&pool), ["g@1300", "g@1400"][2 - keep as usize..]);
    }
    let mut pool = Pool::not_finalized(6);
    outlive_a_loss(&mut pool, 1);
    assert_eq!(snapshots(&pool), ["g@1300"], "release 0.4 replays it so");
}
