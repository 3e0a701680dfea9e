//! The changes that an author has made just before and just after one of theirs.

use ogv_core::api::{Answer, Around, Call, Query, Reply};
use ogv_core::{Result, Signed};

use crate::{Snapshot, wrong_reply};

impl Snapshot {
    /// See [`Query::Around`].
    pub(crate) async fn changes_around(&self, own: &Signed) -> Result<Vec<Signed>> {
        let live = self.live();
        match live.call(Call::Query(Query::Around(Around::of(own)))).await?.reply {
            Reply::Answer(Answer::Around(ids)) => {
                Ok(live.by_id(ids.into_iter().collect()).await?.into_values().collect())
            }
            _ => Err(wrong_reply()),
        }
    }
}
