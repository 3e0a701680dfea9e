//! A file as clients of the first release read it. Use `#[serde(with = "ogv_core::v1::view")]` on a field that holds
//! a [`FileView`](crate::FileView), boxed or not.
//!
//! What those clients have no word for becomes the nearest that they have. Every new kind of conflict is a contended
//! one, and a credited line keeps its author and stamp but belongs to the edit that carries it, so it can be copied.

use std::borrow::{Borrow, Cow};
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Cause, ConflictId, EditId, Entry, FileId, Lines, Source, SourceIx, Span, TrackKind};

#[derive(Serialize, Deserialize)]
struct FileView<'a> {
    file: FileId,
    sources: Cow<'a, [Source]>,
    entry: Cow<'a, Option<Entry>>,
    last_entry: Cow<'a, Entry>,
    in_tree: bool,
    named_by: SourceIx,
    deepest_name: SourceIx,
    deepest_content: SourceIx,
    total_lines: u32,
    first_line: u32,
    lines: Cow<'a, Lines>,
    gaps: Cow<'a, [Span<SourceIx>]>,
    quiet_copies: Cow<'a, [(SourceIx, SourceIx)]>,
    open_conflicts: u32,
    conflicts: Vec<Conflict<'a>>,
    fates: Vec<(EditId, Fate)>,
}

#[derive(Serialize, Deserialize)]
enum Fate {
    Applied,
    Open(ConflictId),
    Settled(EditId),
    Quiet(EditId),
}

#[derive(Serialize, Deserialize)]
enum ConflictKind {
    Contended(TrackKind),
    DeletedAndEdited,
    PathTaken,
}

#[derive(Serialize, Deserialize)]
struct Conflict<'a> {
    id: ConflictId,
    kind: ConflictKind,
    contenders: Vec<Contender<'a>>,
}

#[derive(Serialize, Deserialize)]
struct Contender<'a> {
    source: SourceIx,
    file: FileId,
    in_tree: bool,
    settles: Cow<'a, [(SourceIx, bool)]>,
    keeps: Cow<'a, [SourceIx]>,
    builds_on: Cow<'a, [SourceIx]>,
    proposal: Proposal<'a>,
}

#[derive(Serialize, Deserialize)]
enum Proposal<'a> {
    Hunks(Vec<Side<'a>>),
    Name(Option<Entry>),
    Drop,
    Malformed,
    Omitted,
}

#[derive(Serialize, Deserialize)]
struct Side<'a> {
    at: Range<u32>,
    base: Cow<'a, Lines>,
    lines: Cow<'a, Lines>,
    own: Cow<'a, [Range<u32>]>,
}

pub fn serialize<S: Serializer>(view: &impl Borrow<crate::FileView>, out: S) -> Result<S::Ok, S::Error> {
    FileView::of(view.borrow()).serialize(out)
}

pub fn deserialize<'de, D: Deserializer<'de>, V: From<crate::FileView>>(input: D) -> Result<V, D::Error> {
    Ok(FileView::deserialize(input)?.into_model().into())
}

fn lines_of<'a>(view: &crate::FileView, lines: &'a Lines) -> Cow<'a, Lines> {
    if view.carried.is_empty() {
        return Cow::Borrowed(lines);
    }
    let origins = lines.origins.iter().map(|&span| Span { start: view.copyable(span).start, ..span });
    Cow::Owned(Lines { origins: origins.collect(), ..lines.clone() })
}

impl<'a> FileView<'a> {
    fn of(view: &'a crate::FileView) -> Self {
        let mut sources = Cow::Borrowed(&view.sources[..]);
        for carried in &view.carried {
            let (Source { edit, receipt, .. }, writer) = (view.source(carried.by), carried.writer as usize);
            (sources.to_mut()[writer].edit, sources.to_mut()[writer].receipt) = (*edit, *receipt);
        }
        Self {
            file: view.file,
            sources,
            entry: Cow::Borrowed(&view.entry),
            last_entry: Cow::Borrowed(&view.last_entry),
            in_tree: view.in_tree,
            named_by: view.named_by,
            deepest_name: view.deepest_name,
            deepest_content: view.deepest_content,
            total_lines: view.total_lines,
            first_line: view.first_line,
            lines: lines_of(view, &view.lines),
            gaps: Cow::Borrowed(&view.gaps),
            quiet_copies: Cow::Borrowed(&view.quiet_copies),
            open_conflicts: view.open_conflicts,
            conflicts: view.conflicts.iter().map(|conflict| Conflict::of(view, conflict)).collect(),
            fates: view.fates.iter().map(|&(edit, fate)| (edit, Fate::of(edit, fate))).collect(),
        }
    }

    fn into_model(self) -> crate::FileView {
        crate::FileView {
            file: self.file,
            sources: self.sources.into_owned(),
            carried: Vec::new(),
            entry: self.entry.into_owned(),
            last_entry: self.last_entry.into_owned(),
            in_tree: self.in_tree,
            firm: false,
            trace: None,
            named_by: self.named_by,
            deepest_name: self.deepest_name,
            deepest_content: self.deepest_content,
            total_lines: self.total_lines,
            first_line: self.first_line,
            lines: self.lines.into_owned(),
            gaps: self.gaps.into_owned(),
            quiet_copies: self.quiet_copies.into_owned(),
            open_conflicts: self.open_conflicts,
            conflicts: self.conflicts.into_iter().map(Conflict::into_model).collect(),
            fates: self.fates.into_iter().map(|(edit, fate)| (edit, fate.into_model())).collect(),
        }
    }
}

impl Fate {
    fn of(edit: EditId, fate: crate::Fate) -> Self {
        match fate {
            crate::Fate::Applied => Fate::Applied,
            crate::Fate::Open(id) | crate::Fate::Pending(id) => Fate::Open(id),
            crate::Fate::Settled(by) => Fate::Settled(by),
            crate::Fate::Quiet(by) => Fate::Quiet(by),
            crate::Fate::Withdrawn => Fate::Settled(edit),
        }
    }

    fn into_model(self) -> crate::Fate {
        match self {
            Fate::Applied => crate::Fate::Applied,
            Fate::Open(id) => crate::Fate::Open(id),
            Fate::Settled(by) => crate::Fate::Settled(by),
            Fate::Quiet(by) => crate::Fate::Quiet(by),
        }
    }
}

impl<'a> Conflict<'a> {
    fn of(view: &crate::FileView, conflict: &'a crate::Conflict) -> Self {
        use crate::ConflictKind as Model;
        let kind = match conflict.kind {
            Model::Contended(track) | Model::Equal(track) | Model::Overruled(track) => {
                ConflictKind::Contended(track)
            }
            Model::DeletedAndEdited => ConflictKind::DeletedAndEdited,
            Model::PathTaken => ConflictKind::PathTaken,
            Model::PendingChange | Model::HeldChange => {
                let names = conflict.contenders.iter().all(|it| it.track == TrackKind::Name);
                ConflictKind::Contended(if names { TrackKind::Name } else { TrackKind::Content })
            }
        };
        // Those clients take all the contenders of a contended conflict to be on its one track.
        let fits =
            |it: &&crate::Contender| !matches!(kind, ConflictKind::Contended(track) if track != it.track);
        let contenders = conflict.contenders.iter().filter(fits).map(|it| Contender {
            source: it.source,
            file: it.file,
            in_tree: it.in_tree,
            settles: Cow::Borrowed(&it.settles),
            keeps: Cow::Borrowed(&it.keeps),
            builds_on: Cow::Borrowed(&it.builds_on),
            proposal: Proposal::of(view, &it.proposal),
        });
        Self { id: conflict.id, contenders: contenders.collect(), kind }
    }

    fn into_model(self) -> crate::Conflict {
        let kind = match self.kind {
            ConflictKind::Contended(track) => crate::ConflictKind::Contended(track),
            ConflictKind::DeletedAndEdited => crate::ConflictKind::DeletedAndEdited,
            ConflictKind::PathTaken => crate::ConflictKind::PathTaken,
        };
        let contenders = Vec::from_iter(self.contenders.into_iter().map(|it| crate::Contender {
            source: it.source,
            file: it.file,
            track: match self.kind {
                ConflictKind::Contended(track) => track,
                ConflictKind::DeletedAndEdited if !it.in_tree => TrackKind::Content,
                ConflictKind::DeletedAndEdited | ConflictKind::PathTaken => TrackKind::Name,
            },
            in_tree: it.in_tree,
            claimed: false,
            cause: Cause::Contended,
            settles: it.settles.into_owned(),
            keeps: it.keeps.into_owned(),
            builds_on: it.builds_on.into_owned(),
            proposal: it.proposal.into_model(),
        }));
        let waiting = contenders.iter().filter(|it| !it.in_tree).count() as u32;
        crate::Conflict {
            id: self.id,
            kind,
            waiting,
            change: None,
            contenders,
            behind: Vec::new(),
            standing: Vec::new(),
        }
    }
}

impl<'a> Proposal<'a> {
    fn of(view: &crate::FileView, proposal: &'a crate::Proposal) -> Self {
        let side = |side: &'a crate::Side| Side {
            at: side.at.clone(),
            base: lines_of(view, &side.base),
            lines: lines_of(view, &side.lines),
            own: Cow::Borrowed(&side.own),
        };
        match proposal {
            crate::Proposal::Hunks(sides) => Proposal::Hunks(sides.iter().map(side).collect()),
            crate::Proposal::Name(entry) => Proposal::Name(entry.clone()),
            crate::Proposal::Drop => Proposal::Drop,
            crate::Proposal::Malformed => Proposal::Malformed,
            crate::Proposal::Omitted => Proposal::Omitted,
        }
    }

    fn into_model(self) -> crate::Proposal {
        let side = |Side { at, base, lines, own }| crate::Side {
            at,
            base: base.into_owned(),
            lines: lines.into_owned(),
            own: own.into_owned(),
        };
        match self {
            Proposal::Hunks(sides) => crate::Proposal::Hunks(sides.into_iter().map(side).collect()),
            Proposal::Name(entry) => crate::Proposal::Name(entry),
            Proposal::Drop => crate::Proposal::Drop,
            Proposal::Malformed => crate::Proposal::Malformed,
            Proposal::Omitted => crate::Proposal::Omitted,
        }
    }
}
