//! The real disk.

use std::os::unix::fs::MetadataExt;

use saltpan_flash::{DirectDisk, MAX_SHARD_BYTES};
use saltpan_runtime::{Buffer, Host, Metrics};

use super::*;

fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

#[tokio::test]
async fn parts_are_padded_and_reads_stop_at_the_end() {
    let (directory, metrics) = (scratch(), Metrics::default());
    let disk = DirectDisk::open(&directory.path().join("new/deep"), metrics.clone()).unwrap();
    let file = disk.open("a").await.unwrap();
    let mut aligned = Buffer::new(5000);
    aligned.fill(1);
    file.write_at(4096, vec![aligned.freeze(), Bytes::new(), contents(1, 4098).slice(1..)])
        .await
        .unwrap();
    file.sync().await.unwrap();
    let expected =
        [&[0; 4096][..], &[1; 5000], &[0; 3192], &contents(1, 4098)[1..], &[0; 4095]].concat();
    assert!(file.read_at(0, 1 << 20).await.unwrap() == expected);
    assert_eq!(file.read_at(4096, 3).await.unwrap(), [1; 3][..]);
    assert_eq!(metrics.counter("flash_written_bytes").get(), 16_384);
    file.punch(4096..8192).await.unwrap();
    assert_eq!(file.read_at(4096, 3).await.unwrap(), [0; 3][..]);
    disk.rename("a", "b").await.unwrap();
    assert_eq!(disk.list().await.unwrap(), ["b"]);
    assert_eq!(directory.path().join("new/deep/b").metadata().unwrap().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn shards_of_every_size_outlive_the_store() {
    let directory = scratch();
    let open = async || {
        let host = Host::real(tokio::runtime::Handle::current(), Metrics::default());
        let disk = DirectDisk::open(directory.path(), Metrics::default()).unwrap();
        ShardStore::open(host, disk, CONFIG).await.unwrap()
    };
    let sizes = [1, 4096, 50_001, (3 << 20) + 1, MAX_SHARD_BYTES];
    let store = open().await;
    for (number, len) in (0..).zip(sizes) {
        put(&store, number, len).await.unwrap();
    }
    drop(store);
    let store = open().await;
    for (number, len) in (0..).zip(sizes) {
        assert_eq!(check(&store, number, len).await, Ok(()));
    }
}
