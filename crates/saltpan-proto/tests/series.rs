//! A series says of each extent just what the extent's own descriptor did.

use std::num::NonZeroU32;

use proptest::prelude::*;
use saltpan_proto::*;

const SERIES: SeriesId = SeriesId([1, 2, 3]);
const JOB: TxnId = TxnId { node: NodeId(0), incarnation: Incarnation(1), sequence: 1 };

fn extent(number: u32, len: u64, nodes: impl Iterator<Item = Option<u32>>) -> Extent {
    let holder = |node| Holder { node: NodeId(node), placed_by: JOB };
    let holders: Vec<_> = nodes.map(|node| node.map(holder)).collect();
    let layout = Layout { data: holders.len() as u8 - 2, spare: 2 };
    Extent { id: SERIES.extent(number), len, compressed_len: None, layout, holders, generation: 0 }
}

fn extents() -> impl Strategy<Value = Vec<Extent>> {
    let one = (1..4u32, 1..40_000u64, any::<bool>(), 3..8u32, 0..8u32, 0..24u32);
    prop::collection::vec(one, 1..40).prop_map(|all| {
        let mut number = 0;
        let make = |(step, len, is_compressed, width, first, missing)| {
            number += step;
            let nodes = (0..width).map(|at| Some((first + at) % width).filter(|_| at != missing));
            let compressed_len = NonZeroU32::new(100).filter(|_| is_compressed);
            Extent { compressed_len, ..extent(number - 1, len, nodes) }
        };
        all.into_iter().map(make).collect()
    })
}

proptest! {
    #[test]
    fn it_agrees_with_its_extents(extents in extents(), away in any::<u8>(), freed in 0..40usize) {
        let mut series = Series::of(&extents);
        let mut extents = extents;
        if freed < extents.len() {
            series.free(&[extents.remove(freed).id.number()]);
        }
        prop_assert_eq!(&schema::decode::<Series>(&schema::encode(&series)).unwrap(), &series);
        let described = (0..series.count()).filter_map(|number| series.descriptor(number));
        prop_assert_eq!(&described.collect::<Vec<_>>(), &extents);

        let reachable = |node: NodeId| away >> node.0 & 1 == 0;
        let mut lost = Vec::new();
        for extent in &extents {
            let (number, bytes) = (extent.id.number(), series.bytes_of(extent.id.number()));
            prop_assert_eq!(series.numbers_of(&bytes), number..number + 1);
            lost.extend(extent.unreadable(reachable).into_iter().flatten().map(|at| bytes.start + at));
        }
        let unreadable = series.unreadable(&(0..series.bytes()), reachable);
        prop_assert!(unreadable.into_iter().flatten().eq(lost));

        for node in (0..8).map(NodeId) {
            let held = extents.iter().flat_map(Extent::shards).filter(|&(holder, _)| holder == node);
            prop_assert!(series.shards_on(node, JOB).eq(held.map(|(_, key)| key)));
        }
    }
}

#[test]
fn a_sweep_on_one_copyset_is_one_set_and_five_bytes_for_each_extent() {
    let rotated = |number| extent(number, 60 << 20, (0..8).map(|at| Some((number + at) % 8)));
    let series = Series::of(&(0..1000).map(rotated).collect::<Vec<_>>());
    assert_eq!(series.sets().len(), 1);
    let half = Series::of(&(0..500).map(rotated).collect::<Vec<_>>());
    let [bytes, half_bytes] = [series, half].map(|it| schema::encode(&it).len());
    assert_eq!(bytes - half_bytes, 5 * 500);
    assert!(bytes < 5 * 1000 + 200, "{bytes}");
}
