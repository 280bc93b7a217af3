//! A program that goes on writing a slot which it has given to the node.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use saltpan_proto::local::{Call, RangeRef, ToNode};
use saltpan_proto::{Index, Intent};

use crate::pool::{MIB, Pool};
use crate::program::{Program, SMOOTH, pattern};

const BLOCKS: u64 = 6;

fn block_of(program: &mut Program, range: RangeRef, block: u64) -> Vec<u8> {
    let slot = program.pin(range, block);
    let bytes = program.slot(slot);
    program.tell(&ToNode::Unpin { slots: vec![slot] });
    bytes
}

#[test]
fn hazard_1_the_cache_and_the_holders_agree_though_the_writer_never_lets_go_of_its_slot() {
    let pool = Pool::start(2);
    let (mut writer, mut reader) = (pool.connect(0), pool.connect(1));
    let array = writer.create("a", BLOCKS, 0o644);
    for seeds in [[1, 2], [SMOOTH, SMOOTH + 1], [SMOOTH, 1]] {
        let (workspace, racing) = (writer.workspace.try_clone().unwrap(), Arc::new(()));
        let (patterns, is_racing) = (seeds.map(|it| pattern(it, 0)), Arc::downgrade(&racing));
        workspace.write_all_at(&patterns[0], 0).unwrap();
        let scribbler = std::thread::spawn(move || {
            let patterns = patterns.iter().cycle().take_while(|_| is_racing.strong_count() > 0);
            patterns.for_each(|bytes| workspace.write_all_at(bytes, 0).unwrap());
        });
        let range = writer.begin(array, Intent::Write(Index::default())).unwrap();
        for run in (0..BLOCKS).map(|block| block * MIB..(block + 1) * MIB) {
            writer.call(Call::Store { range, packed: vec![run], slot: 0 }).unwrap();
        }
        writer.commit(range).unwrap();

        let (near, far) = (writer.read(array, 1), reader.read(array, 1));
        let hit_bytes = writer.metric("hit_memory_bytes");
        for block in 0..BLOCKS {
            assert!(block_of(&mut writer, near, block) == block_of(&mut reader, far, block));
        }
        assert!(writer.metric("hit_memory_bytes") > hit_bytes, "no written block was cached");
        writer.tell(&ToNode::Forget { txn: near.txn });
        reader.tell(&ToNode::Forget { txn: far.txn });
        drop(racing);
        scribbler.join().unwrap();
    }
}
