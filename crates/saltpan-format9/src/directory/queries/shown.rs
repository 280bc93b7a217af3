//! The newest change by a user that an answer shows. The answer is as durable as that change.

use crate::proto::Version;

use crate::directory::arrays::Array;

pub(super) fn last_change_of_bytes(array: &Array) -> Version {
    array.last_write.max(array.last_append).max(array.last_truncation)
}
