//! How a rank reaches its node and the other ranks there. `saltpan-team` builds teams on these.

mod seat;
mod table;

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::team::{TeamCall, TeamReply};

pub use self::seat::Seat;
pub use self::table::Table;
use crate::wire::unpack;
use crate::{Pool, Result};

impl Pool {
    /// A launcher's call to its node.
    pub fn team_call(&self, call: TeamCall) -> Result<TeamReply> {
        unpack!(self.call(Call::Team(call))?, Reply::Team(reply) => reply)
    }
}
