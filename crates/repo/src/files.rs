//! Reads of many files.

use futures::future::FutureExt;
use ogv_core::api::Target;
use ogv_core::{FileView, Result, Wanted};
use ogv_transport::in_order;

use crate::Client;

impl Client {
    /// Many files, in the order asked, each with its own answer: one that is missing does not fail the rest.
    pub async fn read_each(&self, reads: Vec<(Target, Wanted)>) -> Result<Vec<Result<FileView>>> {
        let read = |(place, (target, wanted))| {
            let client = self.clone();
            async move {
                match client.read(target, wanted).await {
                    Err(error) if error.retryable() => Err(error),
                    read => Ok(vec![(place, read)]),
                }
            }
            .boxed()
        };
        in_order(reads.into_iter().enumerate().map(read).collect()).await
    }

    /// As [`Client::read_each`], but it fails if any does.
    pub async fn read_all(&self, reads: Vec<(Target, Wanted)>) -> Result<Vec<FileView>> {
        self.read_each(reads).await?.into_iter().collect()
    }
}
