//! Voters that stop at different moments, and are converted on machines that know different things.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};
use saltpan_proto::NodeId;
use saltpan_proto::directory::Membership;
use serde_json::{Value, json};

use crate::document::encode;
use crate::{Checkpoint, Evidence};

/// A term and an index.
type At = (u64, u64);

fn voter_set(branches: Value) -> Value {
    json!({"since": 1, "voters": [0, 1, 2], "outgoing": [], "addresses": {}, "lineage": branches})
}

/// That of a voter whose log has `tail` after `committed`: each entry, and whether it is a commit.
fn described(node: u32, committed: At, tail: &[(At, bool)]) -> Value {
    let position = |(term, index): At| json!({"term": term, "index": index});
    let state =
        |at| json!({"position": position(at), "voter_set": voter_set(json!([])), "directory": []});
    let entry = |&(at, is_commit): &(At, bool)| {
        let command = match is_commit {
            true => json!({"Commit": {"writes": [1]}}),
            false => json!({"Maintenance": {"Expire": {"node": 2}}}),
        };
        json!({"position": position(at), "changes_voter_set": false, "command": command, "frees_shards": false})
    };
    json!({
        "pool": 7,
        "node": node,
        "watermark": {
            "committed": position(committed),
            "voter_set": voter_set(json!([])),
            "membership": Membership::default(),
            "addresses": {},
        },
        "log": {
            "term": 9,
            "intact": true,
            "is_forked": false,
            "committed": state(committed),
            "tail": Vec::from_iter(tail.iter().map(entry)),
            "last": tail.last().map(|&(at, _)| state(at)),
        },
    })
}

fn read(described: &Value) -> Checkpoint {
    rmp_serde::from_slice(&encode(described).unwrap()).unwrap()
}

/// Where the first of these voters goes on from, or why it does not.
fn chosen<'a>(voters: impl IntoIterator<Item = &'a Checkpoint>) -> Result<At, String> {
    let checkpoints = Vec::from_iter(voters.into_iter().cloned());
    let own = BTreeSet::from([checkpoints[0].node]);
    let evidence = Evidence { checkpoints, ..Evidence::default() };
    let position = evidence.choose(&own).map_err(|why| why.to_string())?.unwrap().point.position;
    Ok((position.term, position.index))
}

fn chosen_of(described: &[Value]) -> Result<At, String> {
    chosen(&Vec::from_iter(described.iter().map(read)))
}

#[test]
fn no_commit_is_lost_however_far_each_voter_got_and_whatever_each_machine_is_given() {
    // One leader wrote entries 1 to 3. A voter has the first `length`, and knows that `known` are committed.
    let logs = Vec::from_iter(iproduct!(0..=3, 0..=3).filter(|(known, length)| known <= length));
    for (commits, logs) in iproduct!(0..8, itertools::repeat_n(&logs, 3).multi_cartesian_product())
    {
        let confirmed = logs.iter().map(|&&(_, length)| length).sorted().nth(1).unwrap();
        if logs.iter().any(|&&(known, _)| known > confirmed) {
            continue;
        }
        let is_commit = |index: u64| commits >> (index - 1) & 1 == 1;
        let voters = Vec::from_iter((0..).zip(&logs).map(|(node, &&(known, length))| {
            let tail = Vec::from_iter((known + 1..=length).map(|it| ((2, it), is_commit(it))));
            read(&described(node, (2, known), &tail))
        }));
        // The least that each machine can come to. The pool goes on from the greatest.
        let least = voters.iter().map(|own| {
            let others = voters.iter().filter(|it| it.node != own.node);
            assert!(chosen([own].into_iter().chain(others.clone())).is_ok(), "{commits} {logs:?}");
            others.powerset().filter_map(|given| chosen([vec![own], given].concat()).ok()).min()
        });
        let (_, reached) = least.flatten().max().unwrap();
        assert!(!(reached + 1..=confirmed).any(is_commit), "{commits} {logs:?}");
    }
}

#[test]
fn a_voter_that_only_saw_the_others_go_needs_nobody() {
    assert_eq!(chosen_of(&[described(0, (2, 5), &[((2, 6), false)])]), Ok((2, 5)));
    for field in ["frees_shards", "changes_voter_set"] {
        let mut voter = described(0, (2, 5), &[((2, 6), false)]);
        voter["log"]["tail"][0][field] = true.into();
        assert!(chosen_of(&[voter]).unwrap_err().contains("nodes 1, 2 with --checkpoint"));
    }
}

#[test]
fn a_longer_tail_of_an_earlier_leader_is_never_taken() {
    let deposed = described(0, (2, 5), &[((2, 6), true), ((2, 7), true), ((2, 8), true)]);
    let later = |node| described(node, (2, 5), &[((3, 6), false), ((3, 7), true)]);
    assert!(chosen_of(&[deposed.clone(), later(1)]).is_err());
    assert_eq!(chosen_of(&[deposed.clone(), later(1), later(2)]), Ok((3, 7)));
    assert_eq!(chosen_of(&[later(1), later(2), deposed.clone()]), Ok((3, 7)));
    assert_eq!(chosen_of(&[deposed, described(1, (3, 6), &[])]), Ok((3, 6)));
}

#[test]
fn a_tail_is_taken_if_any_watermark_has_it() {
    let mut nodes = Vec::from_iter((0..4).map(|node| described(node, (2, 5), &[((2, 6), false)])));
    assert_eq!(chosen_of(&nodes), Ok((2, 5)));
    (nodes[3]["log"], nodes[3]["watermark"]["committed"]["index"]) = (Value::Null, 6.into());
    assert_eq!(chosen_of(&nodes), Ok((2, 6)));
}

#[test]
fn logs_that_may_lack_a_commit_decide_nothing() {
    let voters = Vec::from_iter((0..3).map(|node| described(node, (2, 5), &[((2, 6), true)])));
    let (mut damaged, mut old) = (voters.clone(), voters.clone());
    damaged[1..].iter_mut().for_each(|voter| voter["log"]["intact"] = false.into());
    old[2]["watermark"]["committed"]["index"] = 7.into();
    for voters in [damaged, old] {
        assert!(chosen_of(&voters).unwrap_err().contains("damaged or out of date"));
    }

    let checkpoints = Vec::from_iter(voters[..2].iter().map(read));
    let with_wiped = Evidence { checkpoints, empty: [NodeId(2)].into() };
    assert_eq!(with_wiped.choose(&[NodeId(0)].into()).unwrap().unwrap().point.position.index, 6);
    assert!(
        chosen_of(&[voters[0].clone(), voters[0].clone()]).unwrap_err().contains("two checkpoints")
    );
}

#[test]
fn two_histories_are_not_merged() {
    let mut voters = [described(0, (3, 9), &[]), described(1, (3, 12), &[])];
    for (id, voter) in voters.iter_mut().enumerate() {
        let branch = json!({"after": 5, "id": id, "cause": {"Restart": {"voters": 3}}});
        voter["log"]["committed"]["voter_set"] = voter_set(json!([branch]));
    }
    assert!(chosen_of(&voters).unwrap_err().contains("another history"));
}
