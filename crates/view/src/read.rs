//! Reading one file, through a cache of reduced files.

use std::time::Duration;

use ogv_core::api::{Content, Target};
use ogv_core::{Edit, FileId, FileView, Piece, Result, Shard, TrackKind, Wanted, WantedConflicts, fail};
use ogv_reduce::{Claim, FileState};
use parking_lot::MutexGuard;

use crate::cache::{Cached, Loaded};
use crate::chain::{Chain, Reduced, TrackId};
use crate::files::FileIx;
use crate::names::Names;
use crate::{Moment, View};

/// What a quick read will wait for, and among how many conflicts it will look.
const QUICK_WAIT: Duration = Duration::from_micros(300);
const QUICK_CONFLICTS: u32 = 8;
/// So much of the log's end is taken to be in memory.
const WARM_BYTES: u64 = 256 << 20;
/// One answer must hold a file. Only many edits together can make one so large.
const LARGEST_TEXT: u64 = 48 << 20;

/// How much work a read may do on the caller's thread.
#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    /// Give up, with `None`, rather than hold up the other requests on this thread.
    Quick,
    Full,
}

/// A file's chains at one instant.
pub struct Snapshot {
    pub names: (TrackId, Chain),
    pub content: (TrackId, Chain),
    pub rival: Option<Claim>,
}

impl Snapshot {
    pub fn take(names: &Names, ix: FileIx) -> Result<Snapshot> {
        let track = |kind| (names.files.track(ix, kind), *names.files.get(ix).chain(kind));
        Ok(Snapshot {
            names: track(TrackKind::Name),
            content: track(TrackKind::Content),
            rival: names.rival(ix)?,
        })
    }

    pub fn touched(&self) -> u64 {
        self.names.1.tail.max(self.content.1.tail)
    }
}

/// A file at some moment.
pub struct Seen<'a> {
    pub state: FileState<'a>,
    /// [`Snapshot::touched`], if the moment holds all of the file.
    pub whole: Option<u64>,
}

impl View {
    pub fn serves(&self, file: FileId) -> bool {
        self.config.shards.contains(Shard::of_file(file))
    }

    /// Reads a file at `moment`, or else as it is now, and says which moment that was.
    pub fn read(
        &self,
        target: &Target,
        wanted: &Wanted,
        moment: Option<&Moment>,
        effort: Effort,
    ) -> Result<Option<(Moment, FileView)>> {
        loop {
            let ix = self.find_served(target, &moment.cloned().map_or_else(|| self.now(), Ok)?)?;
            let cached = self.cached(ix);
            let loaded = match effort {
                Effort::Quick => cached.loaded.try_lock_for(QUICK_WAIT),
                Effort::Full => Some(cached.loaded.lock()),
            };
            let Some(loaded) = loaded else { return Ok(None) };
            // The moment is chosen with the file locked, so no other reader has taken it further.
            let state = self.state()?;
            let moment = moment.cloned().unwrap_or_else(|| self.now_locked(&state));
            let names = Names { view: self, files: &state.files, moment: &moment, known: None };
            if let Target::Path(path) = target
                && names.place(ix)?.is_none_or(|entry| entry.path != *path)
            {
                continue;
            }
            let snapshot = Snapshot::take(&names, ix)?;
            drop(state);
            let chain = &snapshot.content.1;
            let is_far = loaded.is_none() && (!chain.is_single() || chain.tail + WARM_BYTES < self.log.end());
            if effort == Effort::Quick && (is_far || snapshot.touched() >= moment.lower) {
                return Ok(None);
            }
            let view = self.see(&cached, loaded, &snapshot, &moment, |Seen { state, .. }| {
                if !state.content.exists() {
                    fail!(NotFound, "there is no file {} at this cut", snapshot.content.0.file);
                }
                let is_long =
                    wanted.conflicts != WantedConflicts::None && state.open_conflicts()? > QUICK_CONFLICTS;
                if effort == Effort::Quick && is_long { Ok(None) } else { state.view(wanted).map(Some) }
            })?;
            return Ok(view.map(|view| (moment, view)));
        }
    }

    pub(crate) fn find_served(&self, target: &Target, moment: &Moment) -> Result<FileIx> {
        self.with_names(moment, |names| match names.find(target)? {
            ix if self.serves(names.files.get(ix).id) => Ok(ix),
            _ => fail!(Unavailable, "that file is in another node's shard now; ask again"),
        })
    }

    /// Looks at a file without adding it to the cache, as a sweep over many files should.
    pub(crate) fn visit<T>(
        &self,
        ix: FileIx,
        moment: &Moment,
        look: impl FnOnce(Seen) -> Result<T>,
    ) -> Result<T> {
        let cached = self.cache.peek(&ix).unwrap_or_default();
        let loaded = cached.loaded.lock();
        let snapshot = self.with_names(moment, |names| Snapshot::take(&names, ix))?;
        self.see(&cached, loaded, &snapshot, moment, look)
    }

    /// Looks at all that a file has so far.
    pub(crate) fn visit_now<T>(&self, ix: FileIx, look: impl FnOnce(Seen) -> Result<T>) -> Result<T> {
        let cached = self.cached(ix);
        let loaded = cached.loaded.lock();
        let (snapshot, moment) = self.snapshot_now(ix)?;
        self.see(&cached, loaded, &snapshot, &moment, look)
    }

    pub(crate) fn snapshot_now(&self, ix: FileIx) -> Result<(Snapshot, Moment)> {
        let state = self.state()?;
        let moment = self.now_locked(&state);
        Ok((
            Snapshot::take(&Names { view: self, files: &state.files, moment: &moment, known: None }, ix)?,
            moment,
        ))
    }

    /// `snapshot` must have been taken with `loaded` locked. It lets go of the lock before it looks.
    fn see<T>(
        &self,
        cached: &Cached,
        mut loaded: MutexGuard<Option<Loaded>>,
        snapshot: &Snapshot,
        moment: &Moment,
        look: impl FnOnce(Seen) -> Result<T>,
    ) -> Result<T> {
        let Snapshot { names, content, rival } = snapshot;
        let look = |names: &Reduced, content: &Reduced, whole| {
            let (names_archive, content_archive) = (&self.archive(names), &self.archive(content));
            let (names, content, rival) = (&names.track, &content.track, rival.as_ref());
            look(Seen { state: FileState { names, content, rival, names_archive, content_archive }, whole })
        };
        if self.is_whole_at(&names.1, moment)? && self.is_whole_at(&content.1, moment)? {
            let current = self.catch_up(&mut loaded, snapshot)?;
            self.reweigh(content.0.ix, cached, current);
            let (names, content) = (current.names.clone(), current.content.clone());
            drop(loaded);
            return look(&names, &content, Some(snapshot.touched()));
        }
        if loaded.is_none() {
            drop(loaded);
            let past = |(id, chain): &(TrackId, Chain)| self.reduce_at(*id, chain, moment);
            return look(&past(names)?, &past(content)?, None);
        }
        let current = self.catch_up(&mut loaded, snapshot)?;
        let (names_now, content_now) = (current.names.clone(), current.content.clone());
        drop(loaded);
        look(
            &*self.rewind(names_now, &names.1, moment)?,
            &*self.rewind(content_now, &content.1, moment)?,
            None,
        )
    }

    /// The bytes of a file.
    pub fn content(&self, file: FileId, moment: &Moment) -> Result<Content> {
        let ix = self.find_served(&Target::File(file), moment)?;
        let chain = self.state()?.files.get(ix).content;
        // Most of a checkout has never been edited, and needs no reduction.
        if chain.is_single()
            && let Some((_, link)) = self.links(chain.tail, 0).next().transpose()?
            && moment.cut.contains(link.position)
            && let Some((_, Edit::Create { content, .. })) = self.patch(&link.body)?.edits.pop()
        {
            return Ok(match content {
                Some(Piece::Text(text)) => Content::Text(text),
                Some(Piece::Blob(blob)) => Content::Blob(blob),
                Some(Piece::Copy(_)) | None => Content::Text(Default::default()),
            });
        }
        self.visit(ix, moment, |seen| match seen.state.content.exists() {
            true if seen.state.content.text_size() > LARGEST_TEXT => {
                fail!(TooLarge, "file {file} has grown past {LARGEST_TEXT} bytes of lines; read it in ranges, or cut it down")
            }
            true => Ok(seen.state.content.content()),
            false => fail!(NotFound, "there is no file {file} at this cut"),
        })
    }
}
