//! Tells restored and imported history from live work. The cluster that made it has done its duties there, and a
//! later backup may yet bring what it did. To do them again would give another tree.

use ogv_core::{Position, Result, fail};
use ogv_net::HEDGE_DELAY;

use crate::cluster::PeerCall;
use crate::duties::Duties;

impl Duties {
    pub(super) async fn is_history(&self, pack: Position) -> Result<bool> {
        let topology = self.peers.topology();
        if topology.layout().adopted.iter().any(|(stream, _)| *stream == pack.stream) {
            return Ok(true);
        }
        self.peers
            .call_any(topology.holding_stream(pack.stream)?, HEDGE_DELAY, &PeerCall::IsImported(pack))
            .await
    }

    /// The packer puts an empty pack before each that is imported.
    pub async fn is_imported_here(&self, Position { stream, number }: Position) -> Result<bool> {
        match self.query.store.read(stream, number.saturating_sub(1)..number, 1).await?.first() {
            Some(before) => Ok(before.ops.is_empty()),
            None if number <= 1 => Ok(false),
            None => fail!(Behind, "this node does not have that pack yet"; "ask another"),
        }
    }
}
