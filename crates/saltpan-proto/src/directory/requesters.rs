//! The requesters of a joint lock as they are logged: each a row of numbers, stored by
//! [column](crate::columns). What is the same for all ranks then takes no room.

use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{LockOwner, Requester};
use crate::{Axis, Incarnation, Index, Intent, NodeId, TxnId, columns};

#[derive(Serialize, Deserialize)]
struct RequesterTable {
    count: usize,
    /// Shorter rows are padded.
    width: usize,
    columns: Bytes,
}

pub(super) fn serialize<S: Serializer>(all: &[Requester], to: S) -> Result<S::Ok, S::Error> {
    let rows = Vec::from_iter(all.iter().map(row_of));
    let width = rows.iter().map(Vec::len).max().unwrap_or(1);
    let padded = |row: Vec<_>| row.into_iter().chain(std::iter::repeat(0)).take(width);
    let columns = columns::encode(&Vec::from_iter(rows.into_iter().flat_map(padded)), width);
    RequesterTable { count: all.len(), width, columns }.serialize(to)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Requester>, D::Error> {
    let RequesterTable { count, width, columns } = RequesterTable::deserialize(from)?;
    let rows = columns::decode(&columns, count, width).filter(|_| width > 0);
    let all = rows.and_then(|rows| rows.chunks(width).map(requester_of).collect());
    all.ok_or_else(|| D::Error::custom("a table of requesters is malformed"))
}

/// Says that an axis is one position. A slice has a bit for each end that it names.
const AT: u64 = 4;

fn row_of(Requester { txn, owner, intents }: &Requester) -> Vec<u64> {
    let mut row = vec![txn.node.0.into(), txn.incarnation.0, txn.sequence];
    row.extend([owner.pid.into(), owner.thread, intents.len() as u64]);
    for intent in intents {
        let (kind, Index(axes)) = match intent {
            Intent::Read(index) => (0, index),
            Intent::Write(index) => (1, index),
            Intent::Update(index) => (2, index),
            &Intent::Append(rows) => {
                row.extend([3, rows]);
                continue;
            }
        };
        row.extend([kind, axes.len() as u64]);
        row.extend(axes.iter().flat_map(|axis| match *axis {
            Axis::At(at) => [AT, at as u64, 0, 0],
            Axis::Slice { start, stop, step } => {
                let named = u64::from(start.is_some()) | u64::from(stop.is_some()) << 1;
                let [start, stop] = [start, stop].map(|it| it.unwrap_or(0) as u64);
                [named, start, stop.wrapping_sub(start), step]
            }
        }));
    }
    row
}

fn requester_of(row: &[u64]) -> Option<Requester> {
    let (&[node, incarnation, sequence, pid, thread, count], mut rest) = row.split_first_chunk()?;
    let mut intents = Vec::with_capacity(rest.len().min(count as usize));
    for _ in 0..count {
        let [kind, amount] = *rest.split_off(..2)? else { return None };
        let intent = match kind {
            0 => Intent::Read,
            1 => Intent::Write,
            2 => Intent::Update,
            _ => {
                intents.push(Intent::Append(amount));
                continue;
            }
        };
        let axes = rest.split_off(..(amount as usize).checked_mul(4)?)?.as_chunks().0;
        intents.push(intent(Index(axes.iter().map(axis_of).collect())));
    }
    let txn = TxnId { node: NodeId(node as u32), incarnation: Incarnation(incarnation), sequence };
    Some(Requester { txn, owner: LockOwner { pid: pid as u32, thread }, intents })
}

fn axis_of(&[named, start, length, step]: &[u64; 4]) -> Axis {
    if named == AT {
        return Axis::At(start as i64);
    }
    let stop = (named & 2 > 0).then_some(start.wrapping_add(length) as i64);
    Axis::Slice { start: (named & 1 > 0).then_some(start as i64), stop, step }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::directory::JointLock;
    use crate::{User, schema};

    fn joint(requesters: Vec<Requester>) -> JointLock {
        let user = User { uid: 1, gids: vec![], operator: false, job: None };
        JointLock { user, batch: None, ranges: vec![], requesters }
    }

    fn requester((sequence, thread): (u64, u64), intents: Vec<Intent>) -> Requester {
        let txn = TxnId { node: NodeId(7), incarnation: Incarnation(9), sequence };
        Requester { txn, owner: LockOwner { pid: 5, thread }, intents }
    }

    fn intent() -> impl Strategy<Value = Intent> {
        let slice = any::<(Option<i64>, Option<i64>, u64)>()
            .prop_map(|(start, stop, step)| Axis::Slice { start, stop, step });
        let axes = prop::collection::vec(prop_oneof![slice, any::<i64>().prop_map(Axis::At)], 0..4);
        let kinds = [Intent::Read, Intent::Write, Intent::Update];
        let indexed = (0..3usize, axes).prop_map(move |(kind, axes)| kinds[kind](Index(axes)));
        prop_oneof![4 => indexed, 1 => any::<u64>().prop_map(Intent::Append)]
    }

    proptest! {
        #[test]
        fn any_requesters_come_back(
            all in prop::collection::vec((any::<(u64, u64)>(), prop::collection::vec(intent(), 0..4)), 0..6),
        ) {
            let joint = joint(all.into_iter().map(|(ids, intents)| requester(ids, intents)).collect());
            prop_assert_eq!(schema::decode::<JointLock>(&schema::encode(&joint)).unwrap(), joint);
        }
    }

    #[test]
    fn a_row_of_ranks_takes_about_as_much_as_one() {
        let tile =
            |x: i64| Index(vec![Axis::ALL, Axis::range(64, 80), Axis::range(16 * x, 16 * x + 16)]);
        let ranks =
            (0..128).map(|x| requester((x as u64, x as u64), vec![Intent::Update(tile(x))]));
        assert!(schema::encode(&joint(ranks.collect())).len() < 160);
    }
}
