//! One client of the load, with its own key and token. Its calls are counted and checked.
//!
//! It makes only the calls that the Python package makes, so it finds files by their paths.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ogv_client::{Client, Landed};
use ogv_core::api::Target;
use ogv_core::{Code, FileId, FileView, OpId, RepoPath, Result, Wanted};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::check;
use crate::record::Count;
use crate::run::Run;

/// How many of its landings a client remembers: more than a minute's.
const REMEMBERED: usize = 256;

pub struct Agent {
    pub number: u32,
    pub region: usize,
    pub client: Client,
    /// Where its tasks run.
    pub thread: Handle,
    /// Its latest operations that were read back as applied, each with when, by the clock of stamps.
    applied: Mutex<VecDeque<(OpId, u64)>>,
}

/// A file to read, where it was last seen.
#[derive(Clone)]
pub struct Sought {
    pub file: FileId,
    pub path: RepoPath,
    /// With `None`, all of it.
    pub lines: Option<Range<u32>>,
}

impl Agent {
    pub fn new(number: u32, region: usize, client: Client) -> Self {
        Self { number, region, client, thread: Handle::current(), applied: Mutex::default() }
    }

    pub fn grant(&self) -> OpId {
        self.client.signer().author
    }

    /// A file that has moved since this process saw it is read a second time, by its id.
    pub async fn read(&self, run: &Run, sought: &[Sought]) -> Result<Vec<Arc<FileView>>> {
        let wanted = |each: &Sought| Wanted { lines: each.lines.clone(), ..Wanted::default() };
        let reads = sought.iter().map(|each| (Target::Path(each.path.clone()), wanted(each)));
        let mut views = Vec::with_capacity(sought.len());
        for (each, found) in sought.iter().zip(self.client.read_each(reads.collect()).await?) {
            let view = match found {
                Err(error) if error.code == Code::NotFound => {
                    run.count(Count::FoundMoved);
                    let view = self.client.read(Target::File(each.file), wanted(each)).await?;
                    run.files.saw(&view);
                    view
                }
                found => found?,
            };
            run.check(check::well_formed(&view, each.file));
            views.push(Arc::new(view));
        }
        run.count_reads(views.iter().map(Arc::as_ref));
        Ok(views)
    }

    pub async fn read_one(&self, run: &Run, sought: Sought) -> Result<Arc<FileView>> {
        Ok(self.read(run, &[sought]).await?.swap_remove(0))
    }

    /// Notes a change of any kind that has been sent and answered.
    pub fn note(&self, run: &Run, landed: &Landed) {
        run.note_if_saved(landed);
        if landed.saved && !landed.held {
            let mut applied = self.applied.lock();
            if applied.len() == REMEMBERED {
                applied.pop_front();
            }
            applied.push_back((landed.op, self.client.cluster().now()));
        }
    }

    /// When an operation was read back as applied, if it was. It answers once.
    pub fn take_applied(&self, op: OpId) -> Option<u64> {
        let mut applied = self.applied.lock();
        let at = applied.iter().rposition(|(each, _)| *each == op)?;
        applied.remove(at).map(|(_, when)| when)
    }
}
