//! What became of a change.

use ogv_core::api::Hindrance;
use ogv_core::{ConflictId, ConflictKind, EditId, Fate, FileView, OpId, RepoPath, Token, TrackKind};
use ogv_edit::{Left, Why};
use serde::{Deserialize, Serialize};

use crate::report::{Conflict, Credit};

/// The result of a landing, or of a dry run. A change that is contested is saved too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Landed {
    /// All zeros unless `saved`.
    pub op: OpId,
    /// A cut that has the change. Another client that observes it sees the change too.
    pub token: Token,
    /// False after a dry run, and for a decision that came too late: its caller looks again.
    pub saved: bool,
    /// Whether any of it is out of the tree: waiting in a conflict, dropped, or replaced by a merge by hand.
    /// Unless `read_back`, whether it may be.
    pub held: bool,
    /// The open conflicts that name one of its edits, in the tree or held.
    pub conflicts: Vec<ConflictId>,
    /// The same conflicts, in outline. After a decision that came too late, it may lack them.
    pub met: Vec<Conflict>,
    /// Every file that it changed, or past 64 files, those that have a conflict or were decided.
    pub files: Vec<Outcome>,
    /// For a decision or an undo: whose lines it takes out of the tree.
    pub removed: Vec<Lost>,
    /// And whose held lines it gives up.
    pub dropped: Vec<Lost>,
    /// What it was asked to do, and could not.
    pub left: Vec<Left>,
    /// False if the cluster could not be read in time afterwards. Conflicts and files are then empty.
    pub read_back: bool,
    /// Changes that had not been confirmed, and were sent again first.
    pub earlier: Vec<Landed>,
}

/// What became of a change as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conclusion {
    /// All of it is in the tree, though a conflict may name it.
    Applied,
    /// Some of it waits for a decision.
    Held,
    /// A decision has dropped some of it, and none of it waits for another.
    Dropped,
    /// A merge by hand has replaced some of it, and none of it is dropped or waits. Only the file shows what is left of it.
    MergedByHand,
    /// It is saved, but could not be read back, and may be held.
    Unknown,
    /// Nothing is saved: it was a dry run, its condition has failed, or it is a decision that came too late.
    Unsaved,
}

/// What became of a change in one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// Its path, or the last that it had.
    pub path: RepoPath,
    /// Whether the file has the change.
    pub fate: Standing,
    /// Why it is out of the tree.
    pub why: Option<Why>,
    /// With [`Why::MergedByHand`], that decision.
    pub merged_in: Option<OpId>,
    /// With `fates` and the conflicts that name the change. It has lines if the plan asked for them.
    pub view: FileView,
}

/// What has become of a change's edits to one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// In the tree, or replaced by edits that had seen it.
    Applied,
    /// Out of the tree, and waiting for a decision.
    Held,
    /// Taken or dropped by a decision.
    Settled,
    /// A repeat of another edit.
    Quiet,
}

impl Standing {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Applied => "applied",
            Self::Held => "held",
            Self::Settled => "settled",
            Self::Quiet => "quiet",
        }
    }
}

/// Some lines of one operation, in one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    /// The file.
    pub path: RepoPath,
    /// The operation that wrote them.
    pub credit: Credit,
    /// How many. It is 0 for a held edit that is dropped whole and has no lines, or whose lines were not read.
    pub lines: u32,
}

impl Landed {
    /// The one word for its outcome.
    pub fn conclusion(&self) -> Conclusion {
        match self {
            Self { saved: false, .. } => Conclusion::Unsaved,
            Self { held: false, .. } => Conclusion::Applied,
            Self { read_back: false, .. } => Conclusion::Unknown,
            _ if self.is_dropped() => Conclusion::Dropped,
            _ if self.is_out_as(Why::MergedByHand) => Conclusion::MergedByHand,
            _ => Conclusion::Held,
        }
    }

    /// This and `other` as one result under this one's id, for a command that took two changes.
    pub fn with(mut self, other: Landed) -> Landed {
        self.held |= other.held;
        self.conflicts.extend(other.conflicts);
        self.conflicts.sort();
        self.conflicts.dedup();
        self.files.extend(other.files);
        self.met.extend(other.met);
        self
    }

    /// Whether any of it is out of the tree, if that is known.
    pub fn is_held(&self) -> Option<bool> {
        (self.conclusion() != Conclusion::Unknown).then_some(self.held)
    }

    /// Whether a decision has dropped some of it, and none of it waits for another.
    pub fn is_dropped(&self) -> bool {
        self.is_out_as(Why::Dropped)
    }

    fn is_out_as(&self, why: Why) -> bool {
        self.files.iter().any(|it| it.why == Some(why)) && !self.files.iter().any(Outcome::is_held)
    }
}

pub(crate) fn lacks_its_path(view: &FileView) -> bool {
    view.entry.is_some() && !view.in_tree
}

impl Outcome {
    /// From a view with the fates of the change's edits, and what the driver of its claim found there.
    pub(crate) fn of(
        obstacle: Option<&Hindrance>,
        view: FileView,
        is_counted: impl Fn(EditId, Fate) -> bool,
    ) -> Self {
        let fates =
            Vec::from_iter(view.fates.iter().filter(|it| is_counted(it.0, it.1)).map(|(_, fate)| *fate));
        let open = fates
            .iter()
            .find_map(|it| if let Fate::Open(id) | Fate::Pending(id) = it { Some(*id) } else { None });
        // An edit applies to a file that waits for its path, and then waits with that.
        let lacks_path = fates.contains(&Fate::Applied) && lacks_its_path(&view);
        let fate = match () {
            () if open.is_some() || lacks_path => Standing::Held,
            () if fates.iter().any(|fate| matches!(fate, Fate::Settled(_))) => Standing::Settled,
            () if fates.is_empty() || fates.contains(&Fate::Applied) => Standing::Applied,
            () => Standing::Quiet,
        };
        let why = open.map(|id| {
            let conflict = view.conflict(id);
            let rival = conflict.and_then(|it| it.contenders.first()).filter(|first| first.in_tree);
            match (conflict.map(|it| it.kind), obstacle, rival.map(|it| it.track)) {
                (Some(ConflictKind::Equal(_)), ..) => Why::Equal,
                (Some(ConflictKind::Overruled(_)), ..) => Why::Decided,
                (Some(ConflictKind::PathTaken), ..) | (_, Some(Hindrance::PathTaken), _) => Why::PathTaken,
                (Some(ConflictKind::DeletedAndEdited), ..) | (_, Some(Hindrance::Deleted), _) => Why::Deleted,
                (_, Some(Hindrance::Unseen), _) => Why::Edited,
                (_, Some(Hindrance::Moved(_)), _) => Why::DirectoryMoved,
                (.., Some(TrackKind::Name)) => Why::Renamed,
                (.., Some(TrackKind::Content)) => Why::Contested,
                _ if view.entry.is_none() && !view.gaps.is_empty() => Why::Deleted,
                // A new file that waits by itself has no claim, nor has an edit that is built on a dropped change.
                _ if conflict.and_then(|it| it.change.as_ref()).is_some_and(|it| it.attempts.is_empty()) => {
                    if view.gaps.is_empty() {
                        Why::PathTaken
                    } else {
                        Why::Contested
                    }
                }
                (Some(ConflictKind::HeldChange | ConflictKind::PendingChange), None, _) => Why::WithChange,
                _ => Why::Contested,
            }
        });
        let has_moved = view.conflicts.iter().any(|conflict| ogv_edit::note_in(conflict).is_some());
        Self {
            path: view.last_entry.path.clone(),
            fate,
            why: why
                .or(lacks_path.then_some(Why::PathTaken))
                .map(|why| if why == Why::PathTaken && has_moved { Why::DirectoryMoved } else { why }),
            merged_in: None,
            view,
        }
    }

    /// For a change that is not saved.
    pub(crate) fn foreseen(view: FileView, why: Option<Why>) -> Self {
        let fate = if why.is_some() { Standing::Held } else { Standing::Applied };
        Self { path: view.last_entry.path.clone(), fate, why, merged_in: None, view }
    }

    /// Why it is out of the tree, in words that follow its path.
    pub fn reason(&self) -> Option<String> {
        match (self.why?, self.merged_in) {
            (Why::MergedByHand, Some(op)) => Some(format!(
                "merged in {}, perhaps by hand, so read the file to see what is left of it",
                op.short()
            )),
            (why, _) => Some(why.words().into()),
        }
    }

    /// Whether one of its edits is out of the tree and waits for a decision.
    pub fn is_held(&self) -> bool {
        self.fate == Standing::Held
    }
}
