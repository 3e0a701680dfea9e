//! What a decision would do to the tree, with nothing saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ogv_core::api::{Content, Target};
use ogv_core::{Edit, EditId, Entry, FileId, FileView, Piece, RepoPath, Result, Wanted};
use ogv_edit::{Draft, Grain, Left, predict};

use crate::report::Conflict;
use crate::{Choice, Client, Difference, Landed, Plan, Snapshot, wrong_reply};

/// Advice is not worth a longer wait.
const ADVICE_TIMEOUT: Duration = Duration::from_secs(2);
/// Nor the merging of more sides, whose cost grows with their number times the file.
const ADVISED_CONTENDERS: u32 = 16;

/// One file, before and after.
struct Turn {
    before: Option<FileView>,
    after: FileView,
    /// Of two files that want one path, the one with the lower of these has it.
    rank: u8,
}

impl Client {
    /// As [`Client::dry_run`] of a [decision](Client::plan_decision), with the files that it would change, by path.
    /// One that would not land changes none.
    #[ogv_core::boxed]
    pub async fn preview(&self, plan: Plan) -> Result<(Landed, Vec<Difference>)> {
        let (mut landed, plan) = self.foresee(plan).await?;
        let Some(plan) = plan.filter(|_| !landed.held) else { return Ok((landed, Vec::new())) };
        for crowded in plan.decides.iter().filter(|it| it.is_partial) {
            let reason = "the diff has only the contenders that fit in one read".into();
            landed.left.push(Left { path: crowded.reading.view.last_entry.path.clone(), line: None, reason });
        }
        let files = match self.branch_name() {
            Some(_) => Box::pin(self.files_around_work(plan.clone())).await?,
            None => Box::pin(self.live().files_around(&plan.draft, &landed)).await?,
        };
        let side = |view: Option<FileView>| {
            let view = view.filter(|it| it.in_tree && !it.last_entry.is_note())?;
            Some((view.entry?, view.lines.blob.map_or(Content::Text(view.lines.text), Content::Blob)))
        };
        let all = files.into_iter().map(|[old, new]| Difference { before: side(old), after: side(new) });
        let mut differences = Difference::in_order(all);
        // No node has the chunks of a large file that the decision writes.
        for (_, content) in differences.iter_mut().flat_map(|it| &mut it.after) {
            if let Content::Blob(blob) = content
                && let Some(bytes) = plan.draft.bytes_of(blob)
            {
                *content = Content::Text(bytes.clone());
            }
        }
        Ok((landed, differences))
    }

    /// Whether a merge by lines would decide a conflict. It saves nothing, and says no of a crowded one untried.
    #[ogv_core::boxed]
    pub async fn would_merge(&self, conflict: &Conflict) -> bool {
        if conflict.total > ADVISED_CONTENDERS {
            return false;
        }
        let client = self.with_timeout(self.timeout().min(ADVICE_TIMEOUT));
        let plan = client.plan_decision(&conflict.seen, Choice::Merge(Grain::Lines)).await;
        plan.is_ok_and(|plan| plan.on_branch.too_late.is_none())
    }
}

impl Snapshot {
    /// Each file that a draft for main bears on, before and after it. `foreseen` has those that it edits, whole.
    async fn files_around(&self, draft: &Draft, foreseen: &Landed) -> Result<Vec<[Option<FileView>; 2]>> {
        let mut edits = BTreeMap::<FileId, Vec<Edit>>::new();
        for edit in self.written_out(draft.edits().cloned().collect()).await? {
            edits.entry(edit.file(EditId::default())).or_default().push(edit);
        }
        let created = edits.remove(&FileId(EditId::default())).unwrap_or_default();
        let created = created.iter().filter_map(|edit| predict::created(EditId::default(), edit));
        let mut turns = Vec::from_iter(created.map(|after| Turn { before: None, after, rank: 1 }));
        let adopted = edits.iter().filter(|(_, all)| all.iter().any(|it| it.adopts().is_some()));
        let creations = self.by_id(adopted.map(|(file, _)| file.0.op).collect()).await?;
        for view in foreseen.files.iter().map(|it| &it.view) {
            let Some(edits) = edits.get(&view.file) else { continue };
            let (id, is_adopted) = (view.file.0, edits.iter().any(|it| it.adopts().is_some()));
            let creation = creations.get(&id.op).and_then(|it| it.op.edits().get(id.index as usize));
            let start = creation.filter(|_| is_adopted).and_then(|it| predict::created(id, it));
            let after = ogv_edit::view_after_edits(start.as_ref().unwrap_or(view), edits)?;
            let stays = view.in_tree && path_of(&after) == path_of(view);
            let rank = if stays { 0 } else { 1 + 2 * u8::from(draft.tolerant.contains(&view.file)) };
            turns.push(Turn { before: Some(view.clone()), after, rank });
        }
        // A file that waits for a path has it once that is free.
        let left = turns.iter().filter(|it| it.rank > 0).flat_map(|it| &it.before).filter(|it| it.in_tree);
        let waiting = self.waiting_around(&Vec::from_iter(left.filter_map(path_of))).await?;
        let waiting =
            BTreeSet::from_iter(waiting.into_iter().map(|it| it.file).filter(|it| !edits.contains_key(it)));
        let reads = waiting.into_iter().map(|file| (Target::File(file), Wanted::default()));
        let waiting = self.read_all(reads.collect()).await?.into_iter();
        turns.extend(waiting.map(|after| Turn { before: None, after, rank: 2 }));
        self.give_paths(&mut turns).await?;
        Ok(turns.into_iter().map(|it| [it.before, Some(it.after)]).collect())
    }

    /// Says of each file whether it ends up in the tree.
    async fn give_paths(&self, turns: &mut [Turn]) -> Result<()> {
        turns.sort_by_key(|it| it.rank);
        let arriving = || turns.iter().filter(|it| it.rank > 0);
        let wanted = arriving().filter_map(|it| path_of(&it.after)).cloned().collect();
        let occupants = self.occupants(wanted, &arriving().map(|it| it.after.file).collect(), 1).await?;
        let mut taken = BTreeSet::from_iter(occupants.into_iter().map(|(_, path)| path));
        let mut directories = BTreeSet::from_iter(taken.iter().flat_map(RepoPath::directories));
        for Turn { after, rank, .. } in turns.iter_mut().filter(|it| !it.after.last_entry.is_note()) {
            let is_free = |path: &&RepoPath| {
                !directories.contains(*path)
                    && !path.directories().chain([(*path).clone()]).any(|it| taken.contains(&it))
            };
            let path = path_of(after).filter(|path| *rank == 0 || is_free(path)).cloned();
            after.in_tree = path.is_some();
            directories.extend(path.iter().flat_map(RepoPath::directories));
            taken.extend(path);
        }
        Ok(())
    }

    /// The same edits, with the lines that they copy spelled out.
    async fn written_out(&self, mut edits: Vec<Edit>) -> Result<Vec<Edit>> {
        loop {
            let copied = |piece: &Piece| if let Piece::Copy(span) = piece { Some(*span) } else { None };
            let ops = BTreeSet::from_iter(
                edits.iter().flat_map(Edit::pieces).filter_map(copied).map(|it| it.edit.op),
            );
            if ops.is_empty() {
                return Ok(edits);
            }
            let writers = self.by_id(ops).await?;
            let spelled = |piece: Piece| match copied(&piece) {
                Some(span) => {
                    let writer = writers[&span.edit.op].op.edits().get(span.edit.index as usize);
                    Ok(predict::pieces_within(
                        writer.ok_or_else(wrong_reply)?,
                        span.start..span.start + span.count,
                    ))
                }
                None => Ok(vec![piece]),
            };
            for edit in &mut edits {
                let Edit::Content { hunks, .. } = edit else { continue };
                for hunk in hunks {
                    hunk.lines = hunk.lines.drain(..).map(spelled).collect::<Result<Vec<_>>>()?.concat();
                }
            }
        }
    }
}

fn path_of(view: &FileView) -> Option<&RepoPath> {
    view.entry.as_ref().map(|Entry { path, .. }| path)
}
