//! What an image is to a file's content, this is to its name: a small form that takes the usual patches by itself.

use alloc::{vec, vec::Vec};

use ogv_core::{
    Edit, EditId, Entry, Fate, FileId, FileView, Format, Manner, OpId, Patch, Receipt, Role, Source, Step,
    Terms, TrackKind,
};
use serde::{Deserialize, Serialize};

use crate::track::record::Depth;
use crate::{PathClaim, source_of};

/// Only claims that were signed before the first was published keep a name.
const MOST_KEEPS: usize = 8;

/// The name track of a file that has the name which it was created with. Claims may have kept that, and none of those
/// has been voided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstName {
    created: Source,
    format: Format,
    pub(crate) entry: Entry,
    keeps: Vec<Keep>,
}

/// The one name edit of a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Keep {
    source: Source,
    depth: u32,
    /// The only claim that lists it.
    claim: OpId,
    is_published: bool,
}

impl FirstName {
    pub(super) fn new(created: Source, format: Format, entry: Entry) -> Option<Self> {
        (!entry.is_note()).then_some(Self { created, format, entry, keeps: Vec::new() })
    }

    /// After the first patch of a name track, if that needs no track.
    pub fn of(patch: &Patch, receipt: Receipt) -> Option<Self> {
        match (&patch.role, &patch.edits[..]) {
            (Role::Edits, [(index, Edit::Create { entry, terms, .. })]) if *terms == Terms::default() => {
                Self::new(source_of(patch, *index, receipt), patch.format, entry.clone())
            }
            _ => None,
        }
    }

    /// Takes a patch of its file if that needs no track, and says so. No such patch changes a conflict.
    pub fn add(&mut self, patch: &Patch, receipt: Receipt) -> bool {
        match patch.role {
            _ if !patch.touches(TrackKind::Name) => true,
            Role::Claim(_) => self.enter(patch, patch.op, receipt).is_some(),
            Role::Attempted(_, attempt) => self.enter(patch, attempt, receipt).is_some(),
            Role::Step(Step::Publish, _) => self.publish(patch).is_some(),
            Role::Step(Step::Renew, _) => true,
            Role::Edits | Role::Part | Role::Listing(..) | Role::Step(..) | Role::Hold(_) => false,
        }
    }

    fn enter(&mut self, patch: &Patch, claim: OpId, receipt: Receipt) -> Option<()> {
        let mut edits = patch.edits.iter().filter(|(_, edit)| edit.is_on(TrackKind::Name));
        let (Some((index, Edit::Name { change: None, settles, keeps, terms, .. })), None) =
            (edits.next(), edits.next())
        else {
            return None;
        };
        let only_keeps =
            settles.is_empty() && keeps[..] == [self.created.edit] && terms.manner == Manner::Plain;
        (only_keeps && self.keeps.len() < MOST_KEEPS && self.depth_of(patch.op).is_none()).then_some(())?;
        let depth = 1 + patch.parents.iter().filter_map(|&parent| self.depth_of(parent)).max()?;
        self.keeps.reserve_exact(1);
        self.keeps.push(Keep {
            source: source_of(patch, *index, receipt),
            depth,
            claim,
            is_published: false,
        });
        Some(())
    }

    fn publish(&mut self, step: &Patch) -> Option<()> {
        let mut marked = step.marked(TrackKind::Name);
        let (Some(edit), None) = (marked.next(), marked.next()) else { return None };
        self.keeps.iter_mut().find(|it| (it.source.edit, it.claim) == (edit, step.op))?.is_published = true;
        Some(())
    }

    fn keep_of(&self, op: OpId) -> Option<&Keep> {
        self.keeps.iter().find(|keep| keep.source.edit.op == op)
    }

    fn depth_of(&self, op: OpId) -> Option<u32> {
        if op == self.created.edit.op { Some(0) } else { self.keep_of(op).map(|keep| keep.depth) }
    }

    /// Roughly the bytes that it has on the heap.
    pub fn weight(&self) -> usize {
        self.entry.path.0.len() + size_of_val(&self.keeps[..])
    }

    pub(crate) fn has_since(&self, op: OpId, stamp: u64) -> bool {
        self.keep_of(op).is_some_and(|keep| keep.source.stamp > stamp)
    }

    pub(crate) fn has_claims(&self) -> bool {
        self.keeps.iter().any(|keep| !keep.is_published)
    }

    /// Whether one of its edits is out of the tree.
    pub(crate) fn holds(&self, edit: EditId) -> bool {
        self.keeps.iter().any(|keep| keep.source.edit == edit && !keep.is_published)
    }

    pub(crate) fn claim_if_published(&self, claim: OpId) -> PathClaim {
        PathClaim {
            file: FileId(self.created.edit),
            entry: self.entry.clone(),
            source: self.created.clone(),
            format: self.format,
            firm: self.keeps.iter().any(|keep| keep.is_published || keep.claim == claim),
            waits: false,
            signer: self.created.author,
            passes: Vec::new(),
            leads_to: None,
        }
    }

    /// The file as if it had no content and no rival, with the fates of these operations' name edits.
    pub(crate) fn view(&self, ops: &[OpId]) -> FileView {
        let deepest = self.keeps.iter().max_by_key(|keep| Depth::of(keep.depth, false, &keep.source));
        let mut sources = Vec::with_capacity(3);
        sources.extend([&self.created].into_iter().chain(deepest.map(|keep| &keep.source)).cloned());
        let fate = |&op: &OpId| match self.keep_of(op) {
            Some(Keep { source, is_published: false, .. }) => Some((source.edit, Fate::Quiet(source.edit))),
            Some(keep) => Some((keep.source.edit, Fate::Applied)),
            None => (op == self.created.edit.op).then_some((self.created.edit, Fate::Applied)),
        };
        FileView {
            file: FileId(self.created.edit),
            sources,
            carried: vec![],
            lent: Default::default(),
            entry: Some(self.entry.clone()),
            last_entry: self.entry.clone(),
            in_tree: true,
            firm: self.keeps.iter().any(|keep| keep.is_published),
            named_by: 0,
            deepest_name: deepest.is_some().into(),
            deepest_content: 0,
            total_lines: 0,
            first_line: 0,
            lines: Default::default(),
            gaps: vec![],
            quiet_copies: vec![],
            open_conflicts: 0,
            conflicts: vec![],
            fates: ops.iter().filter_map(fate).collect(),
            trace: None,
        }
    }
}
