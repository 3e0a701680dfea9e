//! Gives what a merge or a decision brings in to those who wrote it.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

use ogv_client::{Authors, CheckedOut, Client};
use ogv_core::api::{Changed, Content, OpKind, Target};
use ogv_core::branch::Merge;
use ogv_core::{Code, Edit, EditId, Entry, FileId, FileView, OpId, Result, Signed, Wanted};
use ogv_edit::predict::created_by;
use ogv_edit::{apply_signed, diff_lines};

use super::Writer;
use super::groups::{Group, Share, name, traders};

/// One branch's share of a merge.
struct Merged {
    /// The change that has merged it.
    change: OpId,
    is_alone: bool,
    title: String,
    /// Its net change, in order.
    parts: Vec<Signed>,
    /// The author of each of its works, oldest first, and the files of main that it is for.
    works: Vec<(String, BTreeSet<FileId>)>,
    /// How many new lines each author has in each file.
    lines: Vec<(FileId, String, u32)>,
}

fn edits_of(op: &Signed) -> impl Iterator<Item = (FileId, u32, &Edit)> {
    (0..).zip(op.op.body.written()).map(|(index, edit)| (edit.file(EditId { op: op.id, index }), index, edit))
}

impl Merged {
    /// `ops` has its parts and its works.
    fn new(change: &Signed, merge: &Merge, ops: &BTreeMap<OpId, Signed>, authors: &Authors) -> Self {
        let name = |author, vouched: &Option<String>| {
            vouched.clone().unwrap_or_else(|| authors.get(author).grant.name.clone())
        };
        let (parts, made) = (
            Vec::from_iter(merge.parts.iter().map(|it| ops[it].clone())),
            BTreeMap::from_iter(merge.made.iter().copied()),
        );
        let mut works =
            Vec::from_iter(merge.works.iter().map(|it| &ops[it]).filter(|it| edits_of(it).next().is_some()));
        works.sort_by_key(|it| it.op.branch().map(|branch| branch.number));
        let work = |it: &Signed| {
            let files = edits_of(it).map(|(file, ..)| made.get(&file).copied().unwrap_or(file));
            (name(it.op.author, &it.op.vouched), files.collect())
        };
        let credits = parts
            .iter()
            .flat_map(edits_of)
            .flat_map(|(file, _, edit)| edit.terms().credits.iter().map(move |it| (file, it)));
        let is_alone = change.op.merging().is_some_and(|it| it.merges.len() == 1);
        Self {
            change: change.id,
            is_alone,
            title: if is_alone { change } else { &parts[0] }.op.message.clone(),
            works: works.into_iter().map(work).collect(),
            lines: credits.map(|(file, it)| (file, name(it.author, &it.vouched), it.lines.count)).collect(),
            parts,
        }
    }

    fn files(&self) -> BTreeSet<FileId> {
        self.parts.iter().flat_map(edits_of).map(|(file, ..)| file).collect()
    }

    /// Its changes for each author, if that splits no work, or else all together.
    fn apart(&self, changed: Vec<Changed>) -> Vec<Vec<Changed>> {
        let (mut owners, mut lots) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let mut is_apart = traders(&changed).is_empty();
        for (author, files) in &self.works {
            let place = self.works.iter().position(|it| it.0 == *author);
            is_apart &= files.iter().all(|file| *owners.entry(*file).or_insert(place) == place);
        }
        is_apart &= changed.iter().all(|it| owners.contains_key(&it.file));
        changed
            .into_iter()
            .for_each(|it| lots.entry(is_apart.then(|| owners[&it.file])).or_default().push(it));
        lots.into_values().collect()
    }
}

/// One commit for what some branches have `changed`. It is by whichever of their authors wrote most of the new lines, or else
/// by that of the last work. Lines that an undo brings back are by others.
fn share<'s>(merged: &[Merged], whole: &Group<'s>, changed: Vec<Changed>) -> Share<'s> {
    let (files, mut lines) =
        (BTreeSet::from_iter(changed.iter().map(|it| it.file)), BTreeMap::<_, u32>::new());
    for (_, author, count) in merged.iter().flat_map(|it| &it.lines).filter(|it| files.contains(&it.0)) {
        *lines.entry(author).or_default() += count;
    }
    let works = Vec::from_iter(merged.iter().flat_map(|it| &it.works));
    let own = Vec::from_iter(works.iter().filter(|it| !it.1.is_disjoint(&files)).map(|it| &it.0));
    let writer = lines
        .iter()
        .filter(|it| works.iter().any(|work| work.0 == **it.0))
        .max_by_key(|it| it.1)
        .map(|it| *it.0);
    let author = writer
        .or(own.last().copied())
        .unwrap_or_else(|| &works.last().expect("a branch that changes files has work").0);
    let helpers = own.into_iter().chain(lines.into_keys()).cloned().collect();
    (author.clone(), Group { ops: whole.ops.clone(), changed, helpers, ..Group::default() })
}

fn place_of(view: &FileView) -> Option<Entry> {
    view.entry.clone().filter(|it| !it.is_note())
}

fn checked_out(view: &FileView) -> Option<CheckedOut> {
    let content =
        view.lines.blob.clone().map_or_else(|| Content::Text(view.lines.text.clone()), Content::Blob);
    Some(CheckedOut { file: view.file, entry: place_of(view)?, content })
}

/// Puts a branch's parts into those of the `views` that they change. Returns whether they fit.
fn lay(branch: &Merged, wanted: &BTreeSet<FileId>, views: &mut BTreeMap<FileId, FileView>) -> bool {
    branch.parts.iter().all(|part| {
        edits_of(part).filter(|it| wanted.contains(&it.0)).all(|(file, index, _)| {
            match views.get_mut(&file) {
                Some(view) => apply_signed(view, part, index).is_ok(),
                None => created_by(part, index).map(|view| views.insert(file, view)).is_some(),
            }
        })
    })
}

/// The branches that a group's operations merge, in order, and the operations that merge them.
async fn merged_by(exact: &Client, group: &Group<'_>) -> Result<(Vec<Merged>, BTreeSet<OpId>)> {
    let ids = Vec::from_iter(group.ops.iter().filter(|it| it.kind == OpKind::Decision).map(|it| it.id));
    let changes = if ids.is_empty() { Vec::new() } else { exact.operations(&ids).await? };
    let batches = Vec::from_iter(changes.iter().filter_map(|(it, _)| Some((it, &it.op.merging()?.merges))));
    let named = Vec::from_iter(
        batches.iter().flat_map(|it| it.1).flat_map(|it| it.parts.iter().chain(&it.works)).copied(),
    );
    if named.is_empty() {
        return Ok(Default::default());
    }
    let ops = BTreeMap::from_iter(exact.operations(&named).await?.into_iter().map(|(it, _)| (it.id, it)));
    let writers = ops.values().flat_map(edits_of).flat_map(|it| &it.2.terms().credits).map(|it| it.author);
    let authors =
        exact.authors(BTreeSet::from_iter(writers.chain(ops.values().map(|it| it.op.author)))).await?;
    let mut merged = Vec::new();
    for (change, merges) in &batches {
        merged.extend(
            merges.iter().filter(|it| !it.parts.is_empty()).map(|it| Merged::new(change, it, &ops, &authors)),
        );
    }
    Ok((merged, batches.iter().map(|it| it.0.id).collect()))
}

impl Writer<'_> {
    /// Finds the authors of some groups. Only with `may_split` can one become several shares.
    pub(super) async fn shares<'s>(
        &self,
        exact: &Client,
        authors: &Authors,
        groups: Vec<Group<'s>>,
        may_split: bool,
    ) -> Result<Vec<Share<'s>>> {
        let mut shares = Vec::new();
        for group in groups {
            shares.extend(match self.by_branch(exact, authors, &group, may_split).await? {
                Some(branches) => branches,
                None => self.by_writer(exact, authors, group, may_split).await?,
            });
        }
        Ok(shares)
    }

    /// A share for each branch that a group merges, if it merges any. Each leaves the files as the gate saw them after that
    /// branch. What else the group does comes last.
    async fn by_branch<'s>(
        &self,
        exact: &Client,
        authors: &Authors,
        whole: &Group<'s>,
        may_split: bool,
    ) -> Result<Option<Vec<Share<'s>>>> {
        let (merged, merges) = merged_by(exact, whole).await?;
        let are_all = whole.ops.iter().all(|op| merges.contains(&op.id));
        if merged.is_empty() {
            return Ok(None);
        }
        let together = || Some(vec![share(&merged, whole, whole.changed.clone())]);
        let Some(since) = self.cut.clone().filter(|_| may_split) else { return Ok(together()) };
        let mut rest = BTreeMap::from_iter(whole.changed.iter().map(|it| (it.file, it.clone())));
        // Only a file that is changed again has a version between the two cuts.
        let (mut seen, mut again) = (BTreeSet::new(), BTreeSet::new());
        again.extend(merged.iter().flat_map(Merged::files).filter(|&file| !seen.insert(file) || !are_all));
        let reads = again.iter().map(|&file| (Target::File(file), Wanted::default()));
        let mut views = BTreeMap::new();
        for view in exact.at(since).read_each(reads.collect()).await? {
            match view {
                Err(error) if error.code == Code::NotFound => {}
                Err(error) if error.code == Code::TooLarge => return Ok(together()),
                view => drop(view.map(|it| views.insert(it.file, it))?),
            }
        }

        // One that ends as it began is not among the step's files, and must be put back.
        let unchanged = views.values().filter(|it| it.in_tree && !rest.contains_key(&it.file));
        let unchanged = BTreeMap::from_iter(unchanged.filter_map(|it| Some((it.file, checked_out(it)?))));
        for &file in &again {
            let place = unchanged.get(&file).map(|it| it.entry.clone());
            rest.entry(file).or_insert(Changed { file, before: place.clone(), after: place });
        }
        let (mut shares, last) = (Vec::new(), merged.len() - usize::from(are_all));
        let mut add = |branch: &Merged, changed, versions: &dyn Fn(FileId) -> Option<CheckedOut>| {
            for (author, group) in
                branch.apart(changed).into_iter().map(|it| share(from_ref(branch), whole, it))
            {
                let partial = group.changed.iter().filter_map(|it| versions(it.file)).collect();
                let ops = group.ops.iter().copied().filter(|op| op.id == branch.change).collect();
                let part = (!branch.is_alone).then_some(branch.parts[0].id);
                shares
                    .push((author, Group { ops, part, partial, title: Some(branch.title.clone()), ..group }));
            }
        };
        for branch in &merged[..last] {
            if !lay(branch, &again, &mut views) {
                return Ok(together());
            }
            let change = |file| match rest.get_mut(&file).zip(views.get(&file)) {
                Some((left, view)) => {
                    let before = std::mem::replace(&mut left.before, place_of(view));
                    Some(Changed { file, before, after: place_of(view) })
                }
                None => rest.remove(&file),
            };
            add(branch, branch.files().into_iter().filter_map(change).collect(), &|file| {
                checked_out(views.get(&file)?)
            });
        }
        let changed = rest.into_values().collect();
        if let Some(branch) = merged.get(last) {
            add(branch, changed, &|file| unchanged.get(&file).cloned());
        } else {
            let ops = Vec::from_iter(whole.ops.iter().copied().filter(|op| !merges.contains(&op.id)));
            let author = name(authors, ops.last().expect("not all are merges"));
            shares.push((
                author,
                Group { ops, changed, partial: unchanged.into_values().collect(), ..Group::default() },
            ));
        }
        Ok(Some(shares))
    }

    /// Git's blame gives all the lines of a commit to its author. A decision brings in those of others, so each
    /// of its files goes to whoever wrote most of what is new in it.
    async fn by_writer<'s>(
        &self,
        exact: &Client,
        authors: &Authors,
        group: Group<'s>,
        may_split: bool,
    ) -> Result<Vec<Share<'s>>> {
        let last = *group.ops.last().expect("a group has an operation");
        if last.kind != OpKind::Decision {
            return Ok([(name(authors, last), group)].into());
        }
        let together = if may_split && traders(&group.changed).is_empty() { 1 } else { usize::MAX };
        let mut shares = BTreeMap::<String, Group>::new();
        let mut writers = Vec::new();
        for changed in group.changed.chunks(together) {
            writers.push(self.main_writer(exact, changed).await?);
        }
        // What brings no line, such as a delete, makes no commit of its own.
        let first = writers.iter().flatten().next().cloned().unwrap_or_else(|| name(authors, last));
        for (changed, writer) in group.changed.chunks(together).zip(writers) {
            let writer = writer.unwrap_or_else(|| first.clone());
            let share =
                shares.entry(writer).or_insert_with(|| Group { ops: group.ops.clone(), ..Group::default() });
            share.changed.extend_from_slice(changed);
        }
        Ok(shares.into_iter().collect())
    }

    async fn main_writer(&self, exact: &Client, changed: &[Changed]) -> Result<Option<String>> {
        let mut lines = BTreeMap::<_, usize>::new();
        for changed in changed.iter().filter(|it| it.after.is_some()) {
            let view = exact.read(Target::File(changed.file), Wanted::default()).await?;
            let old = match self.cut.clone().filter(|_| changed.before.is_some()) {
                Some(before) => exact.at(before).contents(&[changed.file]).await?.pop(),
                None => None,
            };
            let old = if let Some(Content::Text(text)) = old { text } else { Default::default() };
            let writers = Vec::from_iter(view.authors(&view.lines));
            for line in diff_lines(&old, &view.lines.text).into_iter().flat_map(|change| change.after) {
                *lines.entry((writers[line].author, writers[line].vouched.clone())).or_default() += 1;
            }
        }
        Ok(match lines.into_iter().max_by_key(|(_, lines)| *lines) {
            Some(((grant, None), _)) => Some(exact.authors([grant]).await?.get(grant).grant.name.clone()),
            other => other.and_then(|((_, vouched), _)| vouched),
        })
    }
}
