//! Directories that a change moves file by file.
//!
//! Only a claim records a move, and such a change has none. So a claim that changes nothing follows it. Like any move,
//! that takes along the files which others have added.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use futures::{TryStreamExt, future};
use ogv_core::api::{Ack, Filter, Summary};
use ogv_core::{DirectoryMove, Edit, FileId, Level, OpId, RepoPath, Result, Signed, Token, limits};
use ogv_edit::{Draft, Sealed};

use crate::whole::Whole;
use crate::{Client, Landed, Parcel, Plan};

const MESSAGE: &str = "Record that a directory has been moved";
/// On the record, and on the change that takes files along: the id of the change that moved the directory.
const LABEL: &str = "ogv.records";
/// On the change itself, for another process that sends it: each directory's old and new path.
const MOVES_LABEL: &str = "ogv.moves";
/// No path has it.
const BETWEEN: &str = "//";

/// Notes as many of `moves` as there is room for.
pub(crate) fn label_moves(moves: &[DirectoryMove], labels: &mut BTreeMap<String, String>) {
    let mut paths = Vec::new();
    for DirectoryMove { from, to } in moves {
        let (Ok(from), Ok(to)) = (str::from_utf8(from.as_bytes()), str::from_utf8(to.as_bytes())) else {
            continue;
        };
        paths.extend([from, to]);
        if paths.join(BETWEEN).len() > limits::NAME_BYTES {
            paths.truncate(paths.len() - 2);
        }
    }
    // One place is left for the nonce.
    if !paths.is_empty() && labels.len() + 1 < limits::LABELS {
        labels.insert(MOVES_LABEL.into(), paths.join(BETWEEN));
    }
}

/// What [`label_moves`] has noted.
pub(crate) fn labelled_moves(change: &Sealed) -> Vec<DirectoryMove> {
    let label = change.operations().last().and_then(|last| last.op.labels.get(MOVES_LABEL));
    let paths = Vec::from_iter(label.into_iter().flat_map(|it| it.split(BETWEEN)).map(RepoPath::new));
    paths.chunks_exact(2).map(|it| DirectoryMove { from: it[0].clone(), to: it[1].clone() }).collect()
}

/// Whether an operation does nothing but record the moves of the change before it.
#[doc(hidden)]
pub fn is_record_of_moves(signed: &Signed) -> bool {
    signed.op.claim().is_some_and(|it| !it.moves.is_empty()) && signed.op.message == MESSAGE
}

/// It leaves out a directory in which the change has put other files, and one from which it has moved none.
fn record(change: &Sealed, moves: &[DirectoryMove], has_landed: impl Fn(FileId) -> bool) -> Plan {
    let named =
        change.edits().filter_map(|(id, edit)| Some((&edit.entry()?.path.0[..], (edit.file(id), id))));
    let (named, mut draft) = (BTreeMap::from_iter(named), Draft::new());
    let within = |directory: &RepoPath| {
        let [first, end] = [b"/", b"0"].map(|next| [directory.as_bytes(), next].concat());
        named.range::<[u8], _>((Included(&first[..]), Excluded(&end[..]))).map(|(_, it)| *it)
    };
    for moved in moves.iter().filter(|it| within(&it.from).next().is_none()) {
        if let Some((file, id)) = within(&moved.to).find(|(file, id)| file.0 != *id && has_landed(*file)) {
            draft.record_move(moved.clone(), file, id);
        }
    }
    Plan { is_routine: true, ..Plan::from(draft) }
}

impl Client {
    fn recording(&self, change: OpId) -> Client {
        let mut labels = (*self.labels).clone();
        labels.insert(LABEL.into(), change.to_string());
        self.with_labels(labels)
    }

    /// The operations that have recorded a change's moves, and taken files along. They are undone with it.
    pub(crate) async fn records_of(&self, change: &Whole) -> Result<Vec<Summary>> {
        let moves = |it: &&Signed| {
            !it.op.is_claimed()
                && it.op.edits().iter().any(|it| matches!(it, Edit::Name { change: Some(_), .. }))
        };
        let Some(mover) = change.operations.iter().find(moves) else { return Ok(Vec::new()) };
        let labels = BTreeMap::from([(LABEL.into(), change.id.to_string())]);
        let log = self.log(Filter { labels, ..Filter::default() });
        log.try_filter(|it| future::ready(it.author == mover.op.author)).try_collect().await
    }

    /// For a program that signs for itself: what it must send after a change, if anything.
    #[doc(hidden)]
    pub fn sign_record_of_moves(&self, change: &Parcel) -> Result<Option<Parcel>> {
        let plan = record(&change.sealed, &change.notes.moves, |_| true);
        (!plan.is_empty() && self.level() >= Level::CLAIMS)
            .then(|| self.recording(change.op()).sign(plan, MESSAGE))
            .transpose()
    }

    /// The change has landed, whatever this comes to.
    pub(crate) async fn record_moves(
        &self,
        change: &Sealed,
        moves: &[DirectoryMove],
        saved: Ack,
        landed: &mut Landed,
    ) -> Result<()> {
        if self.level() < Level::CLAIMS {
            return Ok(());
        }
        // It may have been sent before.
        let since = Token { packs: [saved.receipt.position].into_iter().collect(), ..self.token() };
        let within = moves.iter().map(|it| RepoPath::new([it.from.as_bytes(), b"/-"].concat())).collect();
        let client = self.apart().live().recording(change.op);
        let open = moves.iter().zip(client.moved(within, since).await?).filter(|(_, to)| to.is_none());
        let is_held = |file| landed.files.iter().any(|it| it.view.file == file && it.why.is_some());
        let plan = record(change, &Vec::from_iter(open.map(|(it, _)| it.clone())), |file| !is_held(file));
        if !plan.is_empty() {
            let recorded = client.land_plan(plan, MESSAGE, None).await?;
            landed.left.extend(recorded.left);
            landed.token = self.token();
        }
        Ok(())
    }
}
