//! The edits that imports have left in open conflicts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gix::ObjectId;
use gix::bstr::ByteSlice;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{
    Contender, EditId, FileId, FileView, Manner, Proposal, Result, Side, Signed, TrackKind, Wanted,
    WantedConflicts,
};
use ogv_edit::{Draft, without_change};

use crate::record::{self, Labels};
use crate::source::Git;

/// Git's held edits of one file, which its next commit replaces. Those of a held change are not among them.
pub(crate) struct Held {
    /// The whole file, with its conflicts.
    pub view: FileView,
    /// Newest first. A track has one, unless an undo has opened another again, or a node or an earlier release held them.
    edits: Vec<(EditId, TrackKind, Labels)>,
}

impl Held {
    pub async fn read(client: &Client, file: FileId) -> Result<Self> {
        let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
        let view = client.read(Target::File(file), wanted).await?;
        let vouched = waiting(&view).filter(|it| view.source(it.source).vouched.is_some());
        let tracks = BTreeMap::from_iter(vouched.map(|it| (view.source(it.source).edit, it.track)));
        let labels = labels_of(client, &Vec::from_iter(tracks.keys().copied())).await?;
        let mut edits = Vec::from_iter(
            tracks.into_iter().zip(labels).map(|((edit, track), labels)| (edit, track, labels)),
        );
        edits.retain(|(edit, _, labels)| *edit != file.0 && record::commit_of(labels).is_some());
        edits.sort_by_key(|(.., labels)| Reverse(record::commit_of(labels)));
        Ok(Self { view, edits })
    }

    fn on(&self, track: TrackKind) -> impl Iterator<Item = (EditId, &Labels)> {
        self.edits.iter().filter(move |it| it.1 == track).map(|(edit, _, labels)| (*edit, labels))
    }

    pub fn has(&self, track: TrackKind) -> bool {
        self.on(track).next().is_some()
    }

    /// The first commit whose change one of them has, with its number.
    pub fn first_commit(&self, track: TrackKind) -> Option<(u64, ObjectId)> {
        self.on(track).filter_map(|(_, labels)| record::first_held(labels)).min()
    }

    pub fn drop_in(&self, draft: &mut Draft, track: TrackKind) {
        draft.give_up_all(&self.view, self.on(track).map(|(edit, _)| edit));
    }

    /// The sides of those that change lines.
    pub fn sides(&self) -> impl Iterator<Item = &[Side]> {
        self.on(TrackKind::Content).filter_map(|(edit, _)| {
            match &waiting(&self.view).find(|it| self.view.source(it.source).edit == edit)?.proposal {
                Proposal::Hunks(sides) => Some(&sides[..]),
                _ => None,
            }
        })
    }

    /// Git's `text` without their changes: the last version that came in, or was decided. It forgets any edit whose
    /// change cannot be told, which then stays held.
    pub fn base_of(&mut self, git: &Git, mut text: Bytes) -> Result<Bytes> {
        let own = BTreeSet::from_iter(self.on(TrackKind::Content).map(|(edit, _)| edit));
        let upper = waiting(&self.view).filter(|it| own.contains(&self.view.source(it.source).edit));
        let under =
            BTreeSet::from_iter(upper.flat_map(|it| &it.builds_on).map(|it| self.view.source(*it).edit));
        let (mut done, mut unclear) = (BTreeSet::new(), BTreeSet::new());
        for (edit, labels) in self.on(TrackKind::Content).filter(|(edit, _)| !under.contains(edit)) {
            let [from, to] =
                match record::held_blobs(labels).filter(|it| it.iter().all(|&blob| git.has(blob))) {
                    // A large edit is cut into several.
                    Some(_) if !done.insert(record::commit_of(labels)) => continue,
                    Some([from, to]) => [git.blob(from)?, git.blob(to)?],
                    None => match ogv_edit::versions(&self.view, &[vec![edit]]).as_deref() {
                        Ok([it]) if text.contains(&b'\r') => [it.base.clone(), it.theirs.clone()],
                        Ok([it]) => [&it.base, &it.theirs].map(|it| it.replace("\r\n", "\n").into()),
                        _ => {
                            unclear.extend(under.iter().copied().chain([edit]));
                            continue;
                        }
                    },
                };
            text = if text == to { from } else { without_change(&text, &from, &to).into() };
        }
        self.edits.retain(|(edit, ..)| !unclear.contains(edit));
        Ok(text)
    }
}

fn waiting(view: &FileView) -> impl Iterator<Item = &Contender> {
    view.conflicts.iter().flat_map(|conflict| &conflict.contenders).filter(|it| !it.in_tree && !it.claimed)
}

/// The labels of each edit's operation. For an undo's copy of a held edit, they are those of its original.
pub(crate) async fn labels_of(client: &Client, edits: &[EditId]) -> Result<Vec<Labels>> {
    let original = |(edit, (signed, _)): (&EditId, &(Signed, _))| {
        let terms = signed.op.edits()[edit.index as usize].terms();
        let is_copy =
            signed.op.vouched.is_none() && (terms.manner == Manner::Waits || signed.op.is_claimed());
        terms.after.get(1).or(terms.after.first()).filter(|_| is_copy).unwrap_or(edit).op
    };
    let own = Vec::from_iter(edits.iter().map(|edit| edit.op));
    let mut found = client.operations(&own).await?;
    let originals = Vec::from_iter(edits.iter().zip(&found).map(original));
    if originals != own {
        found = client.operations(&originals).await?;
    }
    // Any key may write any label, so only those that may vouch for authors are believed.
    let believed = |it: &Signed| if it.op.vouched.is_some() { it.op.labels.clone() } else { Labels::new() };
    Ok(found.iter().map(|(signed, _)| believed(signed)).collect())
}
