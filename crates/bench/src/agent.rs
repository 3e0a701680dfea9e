//! One client of the load, with its own key and token. Its calls are counted and checked.

use std::sync::Arc;

use ogv_client::Client;
use ogv_core::api::{Ack, Call, Reply, Target};
use ogv_core::{FileId, FileView, NodeId, OpId, Result, Token, Wanted, fail};
use ogv_edit::{About, Draft, Sealed};
use parking_lot::Mutex;

use crate::check;
use crate::record::Count;
use crate::run::Run;

pub struct Agent {
    pub number: u32,
    pub region: usize,
    pub client: Client,
    previous: Mutex<Option<Ack>>,
}

impl Agent {
    pub fn new(number: u32, region: usize, client: Client) -> Self {
        Self { number, region, client, previous: Mutex::default() }
    }

    pub fn grant(&self) -> OpId {
        self.client.signer().author
    }

    /// Its last acknowledged operation. Take it before reading: a parent lends its depth, so it must
    /// not be newer than the views that its child is made from.
    pub fn previous(&self) -> Option<Ack> {
        *self.previous.lock()
    }

    /// The file, and the cut that it was read at.
    pub async fn read(&self, run: &Run, file: FileId, wanted: Wanted) -> Result<(FileView, Token)> {
        let sent = self.client.token();
        let response = self.client.call(Call::Read { target: Target::File(file), wanted }).await?;
        let Reply::Read(view) = response.reply else { fail!(Malformed, "a node answered another call") };
        run.check(check::no_older(&sent, &response.token).and_then(|()| check::well_formed(&view, file)));
        let mut slice = run.slice();
        slice.add(Count::Reads, 1);
        slice.add(Count::BytesRead, view.lines.text.len() as u64);
        Ok((*view, response.token))
    }

    pub fn seal(&self, draft: Draft, previous: Option<Ack>) -> Result<Sealed> {
        let about = About { after: Vec::from_iter(previous), ..self.client.about("") };
        draft.seal(self.client.signer(), &about)
    }

    /// With `twice`, also sends it to a node other than the usual one.
    pub async fn submit(&self, run: &Arc<Run>, sealed: &Sealed, twice: bool) -> Result<()> {
        let operations = sealed.operations().count() as u64;
        run.slice().add(Count::Sent, operations);
        if twice {
            let (client, sealed) =
                (self.client.on_node(self.elsewhere(sealed.op)).without_retries(), sealed.clone());
            run.spawn(|run| async move {
                match client.send(&sealed).await {
                    Err(error) if error.retryable() => {}
                    outcome => run.note("sending twice", outcome).map_or((), |_| run.count(Count::SentTwice)),
                }
            });
        }
        *self.previous.lock() = Some(self.client.send(sealed).await?);
        run.slice().add(Count::Acknowledged, operations);
        Ok(())
    }

    /// A node that takes writes: in another region, if there is one.
    fn elsewhere(&self, op: OpId) -> NodeId {
        let (signed, home) = (self.client.cluster().layout(), self.client.region());
        let writers = || signed.layout.ids().filter(|&node| signed.layout.takes_writes(node));
        let mut nodes = Vec::from_iter(writers().filter(|&node| signed.layout.node(node).region != home));
        if nodes.is_empty() {
            nodes.extend(writers());
        }
        nodes[usize::from(op.0[0]) % nodes.len()]
    }
}
