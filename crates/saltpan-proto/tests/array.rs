//! Which descriptions an array may have.

use saltpan_proto::*;

#[test]
fn an_element_too_large_for_numpy_is_refused() {
    let spec = |item_bytes| ArraySpec {
        name: "a".into(),
        shape: vec![1],
        dtype: "V".into(),
        item_bytes,
        scratch: false,
        attrs: String::new(),
        fill: Default::default(),
    };
    assert!(spec((1 << 31) - 1).check().is_ok());
    assert!(matches!(spec(1 << 31).check(), Err(Error::BadValue(_))));
}
