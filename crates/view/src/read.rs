//! Questions about files that take several parts of the view.

use ogv_core::api::{Changed, Content, FileAnswer, OPERATIONS_PER_CHANGE, Page, Reading, Target};
use ogv_core::{
    Edit, Entry, FileId, FileView, OpId, Patch, Piece, RepoPath, Result, Role, TrackKind, Wanted,
    WantedConflicts, fail,
};

use crate::chain::{Link, plain_create};
use crate::content::Effort;
use crate::storage::FileIx;
use crate::{Snapshot, View};

/// Among how many conflicts a quick read will look.
const QUICK_CONFLICTS: u32 = 8;
/// One answer must hold a file. Only many edits together can make one so large.
const LARGEST_TEXT: u64 = 48 << 20;
/// Finding out where a file was costs as much as passing over this many paths.
const PATHS_PER_FILE: usize = 128;
/// A sweep of all files costs as much as passing over one path for so many.
const FILES_PER_PATH: usize = 16;

impl View {
    pub fn resolve(&self, target: &Target, snapshot: &Snapshot) -> Result<FileId> {
        Ok(self.files.get(self.namespace.find(target, snapshot)?).id)
    }

    pub(crate) fn find_served(&self, target: &Target, snapshot: &Snapshot) -> Result<FileIx> {
        let ix = self.namespace.find(target, snapshot)?;
        if !self.serves(self.files.get(ix).id) {
            fail!(Unavailable, "that file is in another node's shard now"; "ask again");
        }
        Ok(ix)
    }

    /// Whether a read of `target` would have to load it from the log.
    pub fn is_cold(&self, target: &Target) -> bool {
        self.find_served(target, &self.timeline.now()).is_ok_and(|ix| !self.contents.is_loaded(ix))
    }

    /// The file's path or the last that it had, and whether it has ever claimed one within `scope`.
    pub fn whereabouts(
        &self,
        file: FileId,
        scope: &RepoPath,
        snapshot: &Snapshot,
    ) -> Result<(RepoPath, bool)> {
        let Some(ix) = self.files.read().find(file) else { return Ok((RepoPath::default(), false)) };
        let path = self.namespace.named(ix, snapshot)?.last_path.clone();
        let was_within = path.is_within(scope) || self.namespace.was_within(ix, scope)?;
        Ok((path, was_within))
    }

    /// Reads a file at `snapshot`, or else as it is now, and says which cut that was.
    pub fn read(
        &self,
        target: &Target,
        wanted: &Wanted,
        snapshot: Option<&Snapshot>,
        effort: Effort,
    ) -> Result<Option<(Snapshot, FileView)>> {
        loop {
            let ix = self.find_served(target, snapshot.unwrap_or(&self.timeline.now()))?;
            let Some(seen) = self.contents.read(ix, snapshot, effort)? else { return Ok(None) };
            let (state, wants_conflicts) = (seen.state(), wanted.conflicts != WantedConflicts::None);
            if effort == Effort::Quick && wants_conflicts && state.open_conflicts()? > QUICK_CONFLICTS {
                return Ok(None);
            }
            let view = state.view(wanted)?;
            let has_moved =
                matches!(target, Target::Path(path) if !view.in_tree || view.last_entry.path != *path);
            if snapshot.is_some() || !has_moved {
                return Ok(Some((seen.snapshot, view)));
            }
        }
    }

    /// As [`View::read`], in the form that is cheapest to send.
    pub fn answer(
        &self,
        reading: &Reading,
        snapshot: Option<&Snapshot>,
        effort: Effort,
    ) -> Result<Option<(Snapshot, FileAnswer)>> {
        let read = self.read(&reading.target, &reading.wanted, snapshot, effort)?;
        Ok(read.map(|(snapshot, view)| (snapshot, FileAnswer::View(Box::new(view)))))
    }

    /// The bytes of a file.
    pub fn content(&self, id: FileId, snapshot: &Snapshot) -> Result<Content> {
        let ix = self.find_served(&Target::File(id), snapshot)?;
        let file = self.files.get(ix);
        let track = file.track(ix, TrackKind::Content);
        // Most of a checkout has never been edited, and needs no reduction.
        if !self.contents.is_loaded(ix)
            && let Some(link) = self.chains.links(track, file.content.tail, 0).next().transpose()?
            && link.previous == 0
            && snapshot.cut.contains(link.pack.position)
            && let patch = self.chains.decoder(track).patch(&link)?
            && let (Some(_), [(_, Edit::Create { content, .. })]) = (plain_create(&patch), &patch.edits[..])
        {
            return Ok(match content.clone() {
                Some(Piece::Text(text)) => Content::Text(text),
                Some(Piece::Blob(blob)) => Content::Blob(blob),
                Some(Piece::Copy(_)) | None => Content::Text(Default::default()),
            });
        }
        let seen = self.contents.visit(ix, snapshot)?;
        let content = seen.state().content;
        match content.exists() {
            true if content.text_size() > LARGEST_TEXT => {
                fail!(TooLarge, "file {id} has grown past {LARGEST_TEXT} bytes of lines"; "read it in ranges, or cut it down")
            }
            true => Ok(content.content()),
            false => fail!(NotFound, "there is no file {id} at this cut"),
        }
    }

    /// The files within `scope`, then or now, that may differ between `since` and `snapshot`, by ascending id.
    pub fn changed(
        &self,
        since: &Snapshot,
        scope: &RepoPath,
        after: Option<FileId>,
        limit: usize,
        snapshot: &Snapshot,
    ) -> Result<Page<Changed>> {
        let mut items = Vec::new();
        for (file, ix) in self.files.by_id(self.changed_after(since.lower.min(snapshot.lower), scope)?, after)
        {
            let (before, after) = (self.namespace.place(ix, since)?, self.namespace.place(ix, snapshot)?);
            let within =
                |entry: &Option<Entry>| entry.as_ref().is_some_and(|entry| entry.path.is_within(scope));
            if (within(&before) || within(&after))
                && (before != after || self.content_differs(ix, since, snapshot)?)
            {
                items.push(Changed { file, before, after });
            }
            if items.len() > limit {
                break;
            }
        }
        Ok(Page::of(items, limit))
    }

    /// The files that may have changed after `tick`, with repeats. It may leave out those that were never within `scope`.
    pub(crate) fn changed_after(&self, tick: u64, scope: &RepoPath) -> Result<Vec<FileIx>> {
        let within =
            |most| if scope.0.is_empty() { Ok(None) } else { self.namespace.paths.within(scope, most) };
        let recent = self.files.recently_changed(tick);
        let mut few =
            if recent.is_none() { within(self.files.read().len() as usize / FILES_PER_PATH)? } else { None };
        let mut changed = Vec::new();
        if few.is_none() {
            changed = recent.unwrap_or_else(|| self.files.select(|_, file| file.tick() > tick));
            few = within(PATHS_PER_FILE * changed.len())?;
        }
        if let Some(few) = few {
            changed = few.into_iter().filter(|&ix| self.files.get(ix).tick() > tick).collect();
        }
        changed.extend(self.namespace.paths.stirred_after(tick));
        Ok(changed)
    }

    /// Whether some patch of the file's content is in one cut and not the other, and may change its lines.
    fn content_differs(&self, ix: FileIx, one: &Snapshot, other: &Snapshot) -> Result<bool> {
        let changes_lines = |patch: &Result<Patch>| {
            patch.as_ref().map_or(true, |it| !it.is_claimed() && !matches!(it.role, Role::Listing(..)))
        };
        Ok(self
            .patches_between(ix, TrackKind::Content, one, other)
            .find(changes_lines)
            .transpose()?
            .is_some())
    }

    /// The patches of a track that are in one cut and not the other, newest first and without their edits.
    pub(crate) fn patches_between(
        &self,
        ix: FileIx,
        kind: TrackKind,
        one: &Snapshot,
        other: &Snapshot,
    ) -> impl Iterator<Item = Result<Patch>> {
        let file = self.files.get(ix);
        let (id, mut decoder) = (file.track(ix, kind), self.chains.decoder(file.track(ix, kind)));
        let links = self.chains.links_after(id, *file.chain(kind), one.lower.min(other.lower));
        let differs =
            |link: &Link| one.cut.contains(link.pack.position) != other.cut.contains(link.pack.position);
        links
            .filter(move |link| link.as_ref().map_or(true, differs))
            .map(move |link| Ok(decoder.head(&link?)?.0))
    }

    /// The operations on a file that count in one cut and not the other, each with its author.
    pub fn operations_between(
        &self,
        file: FileId,
        one: &Snapshot,
        other: &Snapshot,
    ) -> Result<Vec<(OpId, OpId)>> {
        let (ix, mut found) = (self.find_served(&Target::File(file), other)?, Vec::new());
        for kind in TrackKind::BOTH {
            for patch in self.patches_between(ix, kind, one, other).take(2 * OPERATIONS_PER_CHANGE) {
                let patch = patch?;
                match patch.role {
                    Role::Edits => found.push((patch.stamp, patch.op, patch.author)),
                    Role::Step(..) => found.extend(self.claim_of(ix, kind, patch.op)?),
                    _ => {}
                }
            }
        }
        found.sort_unstable_by(|a, b| b.cmp(a));
        found.dedup_by_key(|(_, op, _)| *op);
        Ok(found.into_iter().map(|(_, op, author)| (op, author)).take(OPERATIONS_PER_CHANGE).collect())
    }

    /// The stamp, id and author of a claim that lists edits of this track.
    fn claim_of(&self, ix: FileIx, kind: TrackKind, claim: OpId) -> Result<Option<(u64, OpId, OpId)>> {
        let members = self.sets.get(claim)?.unwrap_or_default().members;
        let Some(member) = members.iter().find(|it| (it.ix, it.track) == (ix, kind)) else { return Ok(None) };
        let id = self.files.get(ix).track(ix, kind);
        let Some(link) = self.chains.links(id, member.at, 0).next().transpose()? else { return Ok(None) };
        let patch = self.chains.decoder(id).head(&link)?.0;
        Ok(Some((patch.stamp, claim, patch.author)))
    }
}
