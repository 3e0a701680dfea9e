//! What a node must know of a file's holds, to put back work that a stalled pack has taken out of the tree.

use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::{Cut, FileId, FileView, Held, Position, Result, Role, Token, TrackKind};

use crate::{Snapshot, View};

impl View {
    /// The files of this view that have changed after `since`, and may have an open conflict at `now`.
    pub fn contested_since(&self, since: &Snapshot, now: &Snapshot) -> Vec<FileId> {
        let index = self.conflicts.index.lock();
        let mut files = [index.open_files(), index.unsure_at(now)].concat();
        drop(index);
        files.retain(|&ix| self.files.get(ix).tick().max(self.namespace.paths.stirred(ix)) > since.lower);
        self.files.by_id(files, None).into_iter().map(|(file, _)| file).collect()
    }

    /// A file at `now` with no lines, and in outline the conflicts in which an edit may stand that came with one of these
    /// packs or a later one of its stream. Each comes with a cut that lacks it.
    pub fn won_by(&self, file: FileId, packs: &[(Position, Arc<Token>)], now: &Snapshot) -> Result<FileView> {
        let (ix, mut since) = (self.find_served(&Target::File(file), now)?, now.upper);
        for (_, without) in packs {
            since = since.min(self.at(without)?.lower);
        }
        // The winner of its path is another file's edit.
        let mut ops = Vec::from_iter(self.namespace.rival(ix, now)?.map(|it| it.source.edit.op));
        let stored = self.files.get(ix);
        for track in TrackKind::BOTH {
            let mut decoder = self.chains.decoder(stored.track(ix, track));
            for link in self.chains.links_after(stored.track(ix, track), *stored.chain(track), since) {
                let link = link?;
                let Position { stream, number } = link.pack.position;
                if packs.iter().any(|(first, _)| stream == first.stream && number >= first.number) {
                    ops.push(decoder.head(&link)?.0.op);
                }
            }
        }
        self.contents.visit(ix, now)?.state().outlines_naming(ops)
    }

    /// What a `Hold` must name to take an applied edit out: that, and all that is built on it. It is nothing if a change
    /// has landed on top, as no hold takes that back.
    pub fn to_hold(&self, held: Held, now: &Snapshot) -> Result<Vec<Held>> {
        if held.edit == held.file.0 {
            return Ok(vec![held]);
        }
        let seen = self.contents.visit(self.namespace.find(&Target::File(held.file), now)?, now)?;
        let (track, archive) = seen.track(held.track);
        let Some(dependents) = track.ordinary_dependents(held.edit, archive)? else { return Ok(Vec::new()) };
        Ok(dependents.into_iter().map(|edit| Held { edit, ..held }).chain([held]).collect())
    }

    /// The last pack of each stream that has changed a file since `since`.
    pub fn packs_since(&self, file: FileId, since: &Snapshot) -> Result<Cut> {
        let ix = self.namespace.find(&Target::File(file), since)?;
        let stored = self.files.get(ix);
        let links =
            |track| self.chains.links_after(stored.track(ix, track), *stored.chain(track), since.lower);
        TrackKind::BOTH.into_iter().flat_map(links).map(|link| Ok(link?.pack.position)).collect()
    }

    /// The same, unless a pack that has changed only other files may have taken this one's path.
    pub fn packs_bearing_on(&self, file: FileId, since: &Snapshot) -> Result<Option<Cut>> {
        let ix = self.namespace.find(&Target::File(file), since)?;
        (!self.namespace.paths.may_clash(ix)).then(|| self.packs_since(file, since)).transpose()
    }

    /// When an applied pack was sealed, in milliseconds.
    pub fn time_of(&self, pack: Position) -> Result<u64> {
        self.timeline.time(pack)
    }

    /// The edits of a file that the holds beyond `since` name, each with the pack of its `Hold`.
    pub fn held_since(&self, file: FileId, since: &Snapshot) -> Result<Vec<(Held, Position)>> {
        let ix = self.namespace.find(&Target::File(file), since)?;
        let (stored, mut found) = (self.files.get(ix), Vec::new());
        for track in TrackKind::BOTH {
            let mut decoder = self.chains.decoder(stored.track(ix, track));
            for link in self.chains.links_after(stored.track(ix, track), *stored.chain(track), since.lower) {
                let link = link?;
                let (patch, pack) = (decoder.head(&link)?.0, link.pack.position);
                if matches!(patch.role, Role::Hold(_)) && !since.cut.contains(pack) {
                    found.extend(patch.marked(track).map(|edit| (Held { file, track, edit }, pack)));
                }
            }
        }
        Ok(found)
    }
}
