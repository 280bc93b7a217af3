//! Which descriptions an array may have.

use saltpan_proto::*;

#[test]
fn an_element_too_large_for_numpy_is_refused() {
    let spec = |item_bytes| ArraySpec { item_bytes, ..ArraySpec::of_bytes("a", &[1]) };
    assert!(spec((1 << 31) - 1).check().is_ok());
    assert!(matches!(
        spec(1 << 31).check(),
        Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
    ));
}
