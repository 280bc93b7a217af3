//! The real disk.

use std::os::unix::fs::MetadataExt;

use saltpan_flash::{DirectDisk, MAX_SHARD_BYTES};
use saltpan_runtime::{Buffer, Host, Metrics, Tampering};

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
    assert_eq!(disk.list().await.unwrap(), ["a"]);
    assert_eq!(directory.path().join("new/deep/a").metadata().unwrap().mode() & 0o777, 0o600);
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

#[tokio::test]
async fn a_file_tells_what_others_did_to_it_and_takes_no_write_once_it_is_lost() {
    use Tampering::{Modified, Truncated, Unlinked};
    let cases = [
        ("true", None),
        ("chmod 640 d/a && ln d/a b && cp d/a c", None),
        ("rm d/a", Some(Unlinked)),
        ("mv d/a b", Some(Unlinked)),
        ("cp d/a b && mv b d/a", Some(Unlinked)),
        ("mv d e && cp -a e d", Some(Unlinked)),
        ("truncate -s 4096 d/a", Some(Truncated)),
        ("touch -d yesterday d/a", Some(Modified)),
    ];
    for (script, expected) in cases {
        let directory = scratch();
        let disk = DirectDisk::open(&directory.path().join("d"), Metrics::default()).unwrap();
        let file = disk.open("a").await.unwrap();
        file.write_at(0, vec![contents(1, 8192)]).await.unwrap();
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-c", script]).current_dir(&directory).status().unwrap().success());
        let is_lost = expected.is_some_and(Tampering::is_loss);
        assert_eq!(file.write_at(8192, vec![contents(2, 1)]).await.is_err(), is_lost, "{script}");
        assert_eq!(file.sync().await.is_err(), is_lost, "{script}");
        assert_eq!(file.tampering().await.unwrap(), expected, "{script}");
        assert_eq!(file.tampering().await.unwrap(), expected.filter(|_| is_lost), "{script}");
    }
}

#[tokio::test]
async fn small_reads_cost_their_own_pages_and_one_page_of_checksums_between_them() {
    let (directory, metrics) = (scratch(), Metrics::default());
    let open = async || {
        let host = Host::real(tokio::runtime::Handle::current(), Metrics::default());
        let disk = DirectDisk::open(directory.path(), metrics.clone()).unwrap();
        ShardStore::open(host, disk, CONFIG).await.unwrap()
    };
    put(&open().await, 1, 10 * MIB).await.unwrap();
    let (store, expected) = (open().await, contents(1, 10 * MIB));
    let before = metrics.counter("flash_read_bytes").get();
    // More than the ring takes at once, all within the 2 MiB that one page of checksums covers.
    let reads = (512..1024).map(async |page| {
        let read = store.read(key(1).name, page * 4096 + 8..page * 4096 + 4096).await.unwrap();
        assert!(read == expected[page as usize * 4096 + 8..][..4088]);
    });
    futures::future::join_all(reads).await;
    assert_eq!(metrics.counter("flash_read_bytes").get() - before, 513 * 4096);
}
