//! Which files are too heavy to take an edit.

use ogv_core::{FileId, Result, Shard, Token};

use crate::cluster::{Ask, SLOW_HEDGE_DELAY};
use crate::query::Query;

impl Query {
    /// One of these files that takes more than its bytes of a node's memory, if any does.
    pub async fn heavy(&self, files: &[(FileId, u64)]) -> Result<Option<FileId>> {
        let shards = files.iter().map(|&(file, _)| Shard::of_file(file));
        let ask = |items: &[usize]| Ask::Heavy(items.iter().map(|&at| files[at]).collect());
        let answers = self.ask_each(shards, &Token::default(), SLOW_HEDGE_DELAY, ask).await?;
        Ok(answers.into_iter().find_map(|(_, heavy)| heavy))
    }

    pub(super) async fn heavy_here(&self, mut files: Vec<(FileId, u64)>) -> Result<Option<FileId>> {
        let live = self.views.covering(files.iter().map(|&(file, _)| Shard::of_file(file)).collect())?;
        files.retain(|&(file, bytes)| live.view.may_outweigh(file, bytes));
        for (file, bytes) in files {
            if live.slowly(move |view| view.outweighs(file, bytes)).await? {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }
}
