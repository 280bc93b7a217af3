//! The geometry of a table of chunks.

use proptest::prelude::*;
use saltpan_proto::SeriesId;
use saltpan_proto::external::{Chunk, ChunkFormat, ChunkTable, Content, Span};

/// A span, with the lengths of the table and the chunk around it. Often it is all of either.
fn axis() -> impl Strategy<Value = (Span, u64, u64)> {
    let margin = || prop_oneof![3 => Just(0u64), 1 => 1..4u64];
    (margin(), 1..5u64, margin(), margin(), margin()).prop_map(
        |(start, len, skip, after, beyond)| {
            (Span(start, len, skip), start + len + after, skip + len + beyond)
        },
    )
}

proptest! {
    #[test]
    fn runs_pair_each_wanted_byte_with_its_place_in_the_chunk(
        axes in prop::collection::vec(axis(), 1..5),
        item_bytes in 1..4u64,
        ends in any::<[prop::sample::Index; 2]>(),
    ) {
        let content = Content::Stored { file: 0, offset: 0, len: 1, format: 0 };
        let chunk = Chunk { spans: axes.iter().map(|it| it.0).collect(), content };
        let format = ChunkFormat { shape: axes.iter().map(|it| it.2).collect(), codecs: vec![] };
        let (shape, formats) = (axes.iter().map(|it| it.1).collect(), vec![format]);
        let table = ChunkTable { shape, item_bytes, files: vec![], formats, chunks: vec![] };
        let [a, b] = ends.map(|it| it.index(table.span_bytes() as usize + 1) as u64);
        let wanted = a.min(b)..a.max(b);

        let in_chunk = |offset: u64| {
            let (mut rest, mut place, mut step) = (offset / item_bytes, offset % item_bytes, item_bytes);
            for &(Span(start, len, skip), of_table, of_chunk) in axes.iter().rev() {
                place += (skip + (rest % of_table).checked_sub(start).filter(|&it| it < len)?) * step;
                (rest, step) = (rest / of_table, step * of_chunk);
            }
            Some((offset, place))
        };
        let mut found = Vec::new();
        table.runs(&chunk, &wanted, &mut |run| {
            found.extend((0..run.len).map(|at| (run.in_table + at, run.in_chunk + at)));
        });
        prop_assert_eq!(found, Vec::from_iter(wanted.filter_map(in_chunk)));
    }

    #[test]
    fn an_external_id_is_no_virtual_one(words in any::<[u32; 3]>()) {
        let id = SeriesId(words).as_external();
        prop_assert!(id.is_external() && !id.is_virtual());
        prop_assert!(!SeriesId::ZEROS.is_external() && !SeriesId::FILL.is_external());
    }
}
