//! What is known of the files that a stretch of commits touches.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_core::{Cut, Edit, EditId, FileId, Held, RepoPath, Signed, TrackKind};
use ogv_edit::predict;

use super::blame::Text;
use super::files::Known;
use crate::source::Version;

#[derive(Default)]
pub(super) struct Stretch {
    pub files: BTreeMap<FileId, Touched>,
    /// The paths that side commits have given to files.
    pub named: BTreeMap<RepoPath, FileId>,
    /// The last version that a side commit has put at each path.
    pub versions: BTreeMap<RepoPath, Version>,
    /// The paths at which Git has made an export's change a second time, and so has meant it.
    pub repeated: BTreeSet<RepoPath>,
    /// The files in which Git may have squashed an export's change that the tree no longer has whole.
    pub taken_back: BTreeSet<FileId>,
    /// For each merge that keeps one parent's tree and discards the others', the last exported cut that this parent has.
    pub one_sided: Vec<Cut>,
    /// What the open draft gives each file that it creates.
    pub creating: BTreeMap<RepoPath, Drafted>,
}

pub(super) struct Touched {
    pub known: Known,
    /// As the stretch found it.
    pub start: Known,
    /// The file in the last exact commit.
    pub before: Option<Version>,
    /// Its path in Git's terms, after the side commits so far.
    pub path: Option<RepoPath>,
    /// Whether people had made `start` differ from `before`.
    pub is_diverged: bool,
    /// Whether an edit of Git's is held in it, or was. Only the cluster can then say what its view is.
    pub is_contested: bool,
    /// What the exports among the stretch's commits have done to it. None of them descends from another.
    pub exported: Vec<Exported>,
    pub drafted: Option<Drafted>,
}

impl Touched {
    pub fn new(known: Known, before: Option<Version>, path: Option<RepoPath>) -> Self {
        Self {
            start: known.clone(),
            known,
            before,
            path,
            is_diverged: false,
            is_contested: false,
            exported: Vec::new(),
            drafted: None,
        }
    }

    /// Whether the stretch has signed an edit of it.
    pub fn is_edited(&self) -> bool {
        self.known.view.sources.len() > self.start.view.sources.len()
    }
}

/// What visits to tags have done to the tree.
#[derive(Default)]
pub(super) struct Visits {
    /// Each older file as it is without their edits, and those edits.
    pub changed: BTreeMap<FileId, (Known, Vec<Held>)>,
    pub created: BTreeSet<FileId>,
}

impl Visits {
    /// Notes an edit of a file, which the visit in hand found as `start`.
    pub fn note(&mut self, start: &Known, signed: &Signed, index: u32) {
        let (file, edit) = (start.view.file, EditId { op: signed.id, index });
        if self.created.contains(&file) {
            return;
        }
        let (known, edits) = self.changed.entry(file).or_insert_with(|| (start.clone(), Vec::new()));
        match &signed.op.edits()[index as usize] {
            Edit::Name { change: Some(_), .. } => edits.push(Held { file, track: TrackKind::Name, edit }),
            idle if idle.hunks().is_empty() => {
                predict::apply(&mut known.view, signed, index, &Default::default())
            }
            _ => edits.push(Held { file, track: TrackKind::Content, edit }),
        }
    }
}

/// What a file will hold once the open draft is signed.
pub(super) struct Drafted {
    pub text: Text,
    /// The path, in the commit in hand, of the version whose new lines it has.
    pub from: Option<RepoPath>,
}

pub(super) fn path_of(version: &Version) -> RepoPath {
    version.entry.path.clone()
}

/// One file in an export, and in the imported commit that the export was built on.
pub(super) struct Exported {
    pub commit: ObjectId,
    pub base: Option<Version>,
    pub version: Option<Version>,
    /// It is no export, but what an interrupted import has left in a file that people have worked on.
    pub is_left_over: bool,
    /// It was made before any commit after its base was imported, so it says nothing against those.
    pub is_older: bool,
}
