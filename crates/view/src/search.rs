//! Which files a search must read, in byte order of path. It knows nothing of patterns but what they need.

use std::ops::ControlFlow;

use bytes::Bytes;
use ogv_core::api::{Content, SearchCursor, Unsearched};
use ogv_core::{Blob, FileId, Mode, OpId, RepoPath, Result, Shard, ShardSet, limits};
use ogv_reduce::{ImageState, Unpacked};

use crate::content::{Effort, Looked};
use crate::files::{File, Place};
use crate::sieve::{Needs, Sieve};
use crate::storage::{FileIx, Key};
use crate::{Snapshot, View};

/// Finding out where a file is costs as much as passing over this many paths.
const PATHS_PER_FILE: usize = 32;
/// A sweep of all files costs as much as passing over one path for so many.
const FILES_PER_PATH: usize = 32;
/// So many files are few in any tree.
const FEW_FILES: usize = 256;
/// One step of a walk passes over no more paths.
const PATHS_PER_STEP: usize = 1 << 15;
/// A search first brings at most so many sieves up to date, which is cheaper than finding their files' paths.
const STALE_SIEVES: usize = 1 << 14;

/// Whether a search is for the file at a path.
pub type Names = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// Which files a search is for.
pub struct Hunt {
    pub snapshot: Snapshot,
    pub shards: ShardSet,
    /// None is the whole tree.
    pub scopes: Vec<RepoPath>,
    pub names: Names,
    pub needs: Needs,
}

/// A file that may have a match.
#[derive(Clone)]
pub struct Candidate {
    pub path: RepoPath,
    pub file: FileId,
    pub mode: Mode,
    ix: FileIx,
}

/// Some candidates by path, and the last path that was looked at if there may be more.
pub type Candidates = (Vec<Candidate>, Option<RepoPath>);

/// What a candidate has for a search.
pub enum Searchable {
    Text(Bytes),
    /// It cannot match, or is binary.
    Nothing,
    /// It is to be named as not searched.
    Skipped(Unsearched),
}

impl View {
    pub(crate) fn add_utf16(&self, chunk: OpId) {
        self.storage.rows.put(Key::Utf16(chunk), &());
    }

    /// Why a search names this blob, unless it is binary. A large one may be text with more lines than one edit can write.
    fn why_skipped(&self, blob: &Blob) -> Result<Option<Unsearched>> {
        Ok(match blob.chunks.first() {
            _ if blob.size > limits::LINES as u64 => Some(Unsearched::TooLarge),
            Some(&first) => self.storage.rows.get(Key::Utf16(first))?.map(|()| Unsearched::Utf16),
            None => None,
        })
    }

    /// Whether a file may have a match, if its sieve can tell.
    fn passes(&self, ix: FileIx, file: &File, hunt: &Hunt) -> Option<bool> {
        let tick = file.content.tick;
        self.sieves.passes(ix, tick, &hunt.needs).filter(|_| tick <= hunt.snapshot.lower)
    }

    /// All the candidates from `from` on, if a sweep of the sieves finds them sooner than a walk would.
    pub fn few_candidates(&self, hunt: &Hunt, from: &SearchCursor) -> Result<Option<Vec<Candidate>>> {
        let total = self.files.len() as usize;
        let most = total / FILES_PER_PATH / hunt.scopes.len().max(1);
        let is_narrow = |scope| Ok(self.namespace.paths.within(scope, most)?.is_some());
        let narrow = hunt.scopes.iter().map(is_narrow).collect::<Result<Vec<_>>>()?;
        if !hunt.needs.is_selective() || !narrow.is_empty() && !narrow.contains(&false) {
            return Ok(None);
        }
        let has_place = |file: &File| {
            !matches!(file.place, Place::Nowhere | Place::Gone) || file.renamed > hunt.snapshot.lower
        };
        let ticks =
            self.files.pick(hunt.shards, |ix, file| has_place(file).then_some((ix, file.content.tick)));
        let (mut left, mut stale) = (Vec::new(), Vec::new());
        for (&(ix, tick), passes) in ticks.iter().zip(self.sieves.pass_each(&ticks, &hunt.needs)) {
            match passes {
                Some(false) if tick <= hunt.snapshot.lower => {}
                None if stale.len() < STALE_SIEVES && self.contents.is_loaded(ix) => stale.push(ix),
                _ => left.push(ix),
            }
            if left.len() > FEW_FILES.max(total / PATHS_PER_FILE) {
                return Ok(None);
            }
        }
        for ix in stale {
            self.follow_image(ix)?;
            left.extend((self.passes(ix, &self.files.get(ix), hunt) != Some(false)).then_some(ix));
        }
        let mut found = Vec::new();
        for ix in left {
            if let Some(entry) = self.namespace.place(ix, &hunt.snapshot)?
                && !from.is_past(&entry.path.0)
                && (hunt.scopes.is_empty() || hunt.scopes.iter().any(|scope| entry.path.is_within(scope)))
                && (hunt.names)(&entry.path.0)
            {
                found.push(Candidate { path: entry.path, file: self.files.get(ix).id, mode: entry.mode, ix });
            }
        }
        found.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        Ok(Some(found))
    }

    /// At most `count` candidates from `from` on, by a walk along the paths.
    pub fn next_candidates(&self, hunt: &Hunt, from: &SearchCursor, count: usize) -> Result<Candidates> {
        let (mut found, mut passed) = (Vec::new(), 0);
        let is_selective = hunt.needs.is_selective();
        let may_match = |ix| {
            let file = self.files.get(ix);
            hunt.shards.contains(Shard::of_file(file.id))
                && !(is_selective && self.passes(ix, &file, hunt) == Some(false))
        };
        let reached = self.namespace.walk(&hunt.scopes, &from.path, |path, claimants| {
            if from.is_past(path) {
                return Ok(ControlFlow::Continue(()));
            }
            if (hunt.names)(path)
                && claimants.iter().any(|&(ix, _)| may_match(ix))
                && let Some((ix, mode)) = self.namespace.holder(path, claimants, &hunt.snapshot)?
                && (claimants.len() == 1 || may_match(ix))
            {
                found.push(Candidate { path: RepoPath::new(path), file: self.files.get(ix).id, mode, ix });
            }
            passed += 1;
            Ok(match found.len() == count || passed == PATHS_PER_STEP {
                true => ControlFlow::Break(RepoPath::new(path)),
                false => ControlFlow::Continue(()),
            })
        })?;
        Ok((found, reached))
    }

    /// Reads a candidate, and makes its sieve on the way.
    pub fn searchable(
        &self,
        &Candidate { ix, file: id, mode, .. }: &Candidate,
        hunt: &Hunt,
    ) -> Result<Searchable> {
        let is_selective = hunt.needs.is_selective();
        if is_selective {
            self.follow_image(ix)?;
        }
        let file = self.files.get(ix);
        let passes = self.passes(ix, &file, hunt);
        if passes == Some(false) {
            return Ok(Searchable::Nothing);
        }
        let searchable = match self.content(id, &hunt.snapshot) {
            Ok(Content::Text(text)) => Searchable::Text(text),
            Ok(Content::Blob(blob)) => {
                self.why_skipped(&blob)?.map_or(Searchable::Nothing, Searchable::Skipped)
            }
            Err(error) if error.code != ogv_core::Code::TooLarge => return Err(error),
            _ => Searchable::Skipped(Unsearched::TooLarge),
        };
        let tick = file.content.tick;
        if is_selective && passes.is_none() && tick <= hunt.snapshot.lower && self.sieves.has_room() {
            let sieve = match &searchable {
                Searchable::Text(text) => Sieve::of(&[text], tick, None),
                Searchable::Nothing => Sieve::of(&[b""], tick, None),
                Searchable::Skipped(_) => Sieve::open(tick),
            };
            self.sieves.put(ix, Some(sieve));
        }
        Ok(if mode == Mode::Symlink { Searchable::Nothing } else { searchable })
    }

    /// The files that have changed since `since`, in any order. It gives none if that is long ago.
    pub fn unsifted(&self, since: &Snapshot) -> Vec<FileIx> {
        let mut files = self.files.recently_changed(since.lower).unwrap_or_default();
        files.sort_unstable();
        files.dedup();
        files
    }

    /// Brings the sieves of some files up to date while their images are still in memory, which makes it cheap.
    pub fn sift(&self, files: &[FileIx]) -> Result<()> {
        files.iter().try_for_each(|&ix| self.follow_image(ix))
    }

    /// Adds to a file's sieve the text that its image has gained, if that is in memory.
    fn follow_image(&self, ix: FileIx) -> Result<()> {
        // The image may be ahead of this tick. Then the sieve is never taken for current, but can still be added to.
        let file = self.files.get(ix);
        let (tick, mut old) = (file.content.tick, self.sieves.get(ix));
        let is_due = old.as_ref().map_or(self.sieves.has_room(), |old| old.tick != tick);
        if !is_due || !self.contents.is_loaded(ix) || !self.files.serves(file.id) {
            return Ok(());
        }
        loop {
            let known = old.as_ref().and_then(|old| old.version);
            let since = |state: ImageState| Ok(Some(state.image.since(known)));
            let Some(Looked::Image(Some(update), _)) = self.contents.look(ix, None, Effort::Sweep, since)?
            else {
                return Ok(());
            };
            let Unpacked { texts, blob } = Unpacked::of(&update)?;
            let sieve = match (old.take().filter(|_| update.base.is_none()), blob) {
                (_, Some(blob)) if self.why_skipped(&blob)?.is_some() => Some(Sieve::open(tick)),
                (Some(old), _) => old.with(&texts, tick, update.version),
                (None, _) => Some(Sieve::of(&texts, tick, Some(update.version))),
            };
            if sieve.is_some() {
                self.sieves.put(ix, sieve);
                return Ok(());
            }
        }
    }
}
