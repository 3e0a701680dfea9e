//! Background work on changed files: reduce them, note which have no conflict, and checkpoint them.

use std::sync::Arc;

use ogv_core::{Result, TrackKind};
use ogv_reduce::FileState;

use crate::View;
use crate::cache::{Cached, Loaded};
use crate::chain::{Chain, Reduced};
use crate::files::FileIx;
use crate::read::Snapshot;

/// For how long a file's spare state is kept unused.
const RECENT_MARKS: usize = 16;

impl View {
    /// How many files have changed since they were last settled.
    pub fn unsettled(&self) -> usize {
        self.state.read().files.unsettled()
    }

    /// Settles up to `most` of the files that have waited longest. No answer depends on it: it only
    /// keeps reads and lists of conflicts short.
    pub fn settle(&self, most: usize) -> Result<()> {
        let files = self.state.write().files.take_unsettled(most);
        files.into_iter().try_for_each(|ix| self.settle_file(ix))?;
        self.log.flush_if_full()
    }

    fn settle_file(&self, ix: FileIx) -> Result<()> {
        let cached = self.cached(ix);
        let mut loaded = cached.loaded.lock();
        let state = self.state()?;
        let track = |kind| (state.files.track(ix, kind), *state.files.get(ix).chain(kind));
        let snapshot =
            Snapshot { names: track(TrackKind::Name), content: track(TrackKind::Content), rival: None };
        let (has_path, recent) =
            (state.files.get(ix).entry.is_some(), state.timeline.marks_ago(RECENT_MARKS));
        drop(state);
        let current = self.catch_up(&mut loaded, &snapshot)?;
        let Loaded { names, content, .. } = current;
        let (names_archive, content_archive) = (&self.archive(names), &self.archive(content));
        let file = FileState {
            names: &names.track,
            content: &content.track,
            rival: None,
            names_archive,
            content_archive,
        };
        let is_contended = content.track.has_open_conflicts() || names.track.has_open_conflicts();
        if !is_contended && (has_path || file.open_conflicts()? == 0) {
            let files = &self.state()?.files;
            files.set_calm(ix, snapshot.touched());
            // Few ever read a deleted file again, though it has just been as busy as any.
            if files.get(ix).entry.is_none() {
                self.cache.remove(&ix);
            }
        }
        let covered = snapshot.content.1;
        let due = covered.checkpoint_is_due(self.config.checkpoint_patches).then(|| content.clone());
        current.forget_before(recent);
        self.reweigh(ix, &cached, current);
        drop(loaded);
        due.map_or(Ok(()), |content| self.checkpoint(&cached, content, &covered))
    }

    /// Works on a copy, as a busy file's takes tens of milliseconds. `content` has all of `covered`.
    pub(crate) fn checkpoint(&self, cached: &Cached, content: Arc<Reduced>, covered: &Chain) -> Result<()> {
        let mut content = Arc::unwrap_or_clone(content);
        let (ix, prepared) = (content.id.ix, self.prepare_checkpoint(&mut content));
        let mut loaded = cached.loaded.lock();
        let mut state = self.state.write();
        let chain = &mut state.files.change(ix).content;
        if chain.head != covered.head {
            return Ok(());
        }
        self.install(&mut content, prepared, covered, chain);
        let (id, chain) = (content.id, *chain);
        drop(state);
        let mut content = Arc::new(content);
        self.update(&mut content, id, &chain)?;
        if let Some(current) = &mut *loaded {
            current.content = content;
            self.reweigh(ix, cached, current);
        }
        Ok(())
    }
}
