//! Follows a sample of operations into the other regions.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_core::api::Target;
use ogv_core::{Code, FileId, FileView, OpId, Result, Shard, Token, Wanted, WantedConflicts};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::check;
use crate::record::Timing;
use crate::run::Run;

const SPACING: Duration = Duration::from_millis(25);
const MOST_AT_ONCE: usize = 256;
/// One sample in this many also compares the file between regions.
const COMPARED: u8 = 32;

pub struct Probes {
    next: Mutex<Instant>,
    room: Arc<Semaphore>,
}

impl Probes {
    pub fn new(start: Instant) -> Self {
        Self { next: Mutex::new(start), room: Arc::new(Semaphore::new(MOST_AT_ONCE)) }
    }
}

/// Called as an operation is acknowledged.
pub fn sample(run: &Arc<Run>, who: usize, file: FileId, op: OpId) {
    let now = Instant::now();
    let Some(mut next) = run.probes.next.try_lock().filter(|next| **next <= now) else { return };
    *next = now + SPACING;
    let (Ok(permit), token) = (run.probes.room.clone().try_acquire_owned(), run.agents[who].client.token())
    else {
        return;
    };
    run.spawn(|run| async move {
        run.note("reading in every region", follow(&run, file, op, token, now).await);
        drop(permit);
    });
}

async fn follow(run: &Run, file: FileId, op: OpId, token: Token, acknowledged: Instant) -> Result<()> {
    let wanted = Wanted { lines: Some(0..0), fates: vec![op], ..Wanted::default() };
    let views = everywhere(run, file, wanted, &token, false).await?;
    run.time(Timing::Visible, acknowledged.elapsed());
    if views.iter().any(|view| view.fates.is_empty()) {
        run.slice().note_wrong(format!("a read at least at {token} does not show operation {op}"));
    }
    if op.0[0].is_multiple_of(COMPARED) {
        let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
        let views = everywhere(run, file, wanted, &token, true).await?;
        if views.iter().any(|view| check::fingerprint(view) != check::fingerprint(&views[0])) {
            run.slice().note_wrong(format!("the regions differ on file {file} at {token}"));
        }
    }
    Ok(())
}

/// Reads the file from its own node in each region. A node that is behind is waited for, and one that is down is not.
async fn everywhere(
    run: &Run,
    file: FileId,
    wanted: Wanted,
    token: &Token,
    exact: bool,
) -> Result<Vec<FileView>> {
    let (cluster, signer) = (run.sponsor.cluster(), run.sponsor.signer());
    let signed = cluster.layout();
    let mut nodes = Vec::from_iter(signed.layout.serving(Shard::of_file(file)));
    nodes.sort_by_key(|&node| &signed.layout.node(node).region);
    nodes.dedup_by_key(|node| &signed.layout.node(*node).region);
    let read = |node| {
        // A session of its own, so that it waits for this token and no other.
        let (client, wanted) = (cluster.client_for(signer.key.clone(), signer.author), &wanted);
        async move {
            client.observe(token)?;
            let client =
                if exact { client.at(token.clone()) } else { client }.on_node(node).without_retries();
            loop {
                match client.read(Target::File(file), wanted.clone()).await {
                    Err(error) if matches!(error.code, Code::Behind | Code::Overloaded) => {
                        sleep(SPACING).await
                    }
                    outcome => return outcome,
                }
            }
        }
    };
    try_join_all(Vec::from_iter(nodes.into_iter().map(read))).await
}
