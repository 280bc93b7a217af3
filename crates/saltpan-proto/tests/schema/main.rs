//! What one release encodes, its neighbours decode.

mod lock;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use saltpan_proto::directory::{Command, Maintenance};
use saltpan_proto::schema::{Retired, decode, encode};
use saltpan_proto::{Error, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Old {
    Stop,
    Go { node: u32, route: Vec<String> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum New {
    Halt,
    Go {
        member: u32,
        #[serde(default, skip_serializing_if = "always")]
        route: Retired,
        #[serde(default)]
        limits: BTreeMap<u8, Range<u64>>,
    },
    Wait(u64),
}

fn always<T>(_: &T) -> bool {
    true
}

#[test]
fn a_later_release_reads_what_an_earlier_one_wrote() {
    assert_eq!(decode(&encode(&Old::Stop)), Ok(New::Halt));
    let old = Old::Go { node: 7, route: vec!["a".into()] };
    let new = New::Go { member: 7, route: Retired, limits: BTreeMap::new() };
    assert_eq!(decode(&encode(&old)), Ok(new));
}

#[test]
fn an_earlier_release_skips_a_new_field_and_refuses_a_new_variant() {
    #[derive(Debug, PartialEq, Deserialize)]
    enum Older {
        Stop,
        Go { node: u32 },
    }

    let new = New::Go { member: 7, route: Retired, limits: [(1, 2..3)].into() };
    assert_eq!(decode(&encode(&new)), Ok(Older::Go { node: 7 }));
    assert!(decode::<Older>(&encode(&New::Wait(1))).is_err());
    // The field that is left out keeps its tag.
    assert_eq!(decode(&encode(&new)), Ok(new));
}

#[test]
fn the_bytes_of_format_10_do_not_change() {
    let expire = Maintenance::Expire { node: NodeId(3), incarnation: Incarnation(300) };
    let stored = [0x81, 16, 0x81, 0, 0x82, 0, 3, 1, 0xcd, 1, 44];
    assert_eq!(encode(&Command::Maintenance(expire))[..], stored);
    assert_eq!(
        encode(&(1..2, 5u128))[..],
        [&[0x92, 0x92, 1, 2, 0xc4, 16][..], &[0; 15], &[5]].concat()
    );
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Everything {
    numbers: (u8, u64, i64, u128, i128, f64, char),
    ranges: (Range<u64>, RangeInclusive<u64>, Duration),
    text: Option<String>,
    bytes: Bytes,
    answers: Vec<Result<(), Error>>,
}

proptest! {
    #[test]
    fn a_value_reads_back_whole_and_only_whole(
        numbers in any::<(u8, u64, i64, u128, i128, f64, char)>(),
        ranges in any::<(Range<u64>, RangeInclusive<u64>, Duration)>(),
        text in any::<Option<String>>(),
        bytes in prop::collection::vec(any::<u8>(), 0..1000),
        extra in any::<u8>(),
    ) {
        let answers = vec![Ok(()), Err(Error::range_lost("a", ranges.0.clone()))];
        let value = Everything { numbers, ranges, text, bytes: bytes.into(), answers };
        let encoded = encode(&value);
        prop_assert_eq!(&rmp_serde::from_slice::<Everything>(&encoded).unwrap(), &value);
        prop_assert_eq!(decode(&encoded), Ok(value));
        prop_assert!(decode::<Everything>(&encoded[..encoded.len() - 1]).is_err());
        prop_assert!(decode::<Everything>(&[&encoded[..], &[extra]].concat()).is_err());
    }
}

#[test]
fn no_nesting_can_overflow_the_stack() {
    #[derive(Deserialize)]
    struct Tree(#[expect(dead_code, reason = "it is only decoded")] Vec<Self>);

    assert!(decode::<Tree>(&[0x91, 0x91, 0x90]).is_ok());
    assert!(decode::<Tree>(&[0x91; 1 << 20]).is_err());
    let nested = [&[0x81, 1, 0x83, 0, 7, 1, 0x90, 2][..], &[0x91; 1 << 20], &[0]].concat();
    assert!(decode::<Old>(&nested).is_err());
}
