//! Brings Git's tags. Each names a cut that has exactly its commit's tree.
//!
//! A side commit's tree is never in the one line of history. So after its merge the tree *visits* it, for the length
//! of one pack, and returns. Every line is copied or credited on the way, so nothing is different afterwards.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use gix::ObjectId;
use ogv_client::Client;
use ogv_core::{Code, Hash, LtHash, Result, Token};
use ogv_edit::About;
use rustc_hash::FxHashMap;

use super::blames::Tracing;
use super::importer::Importer;
use super::report::Imported;
use super::touched::Visits;
use crate::record::{self, Progress, Record};
use crate::source::Git;

/// Names, by the commit that they lead to.
pub(super) type Tags = BTreeMap<ObjectId, Vec<String>>;

const MIXED: &str = "the tree held work from ogv too by then, so no cut has Git's tree";
const TAKEN: &str = "a tag of this name has another tree, and tags never move";
/// Tags that are checked at a time.
const AT_ONCE: usize = 32;

/// The tags that `tip` contains and the repository lacks, and why some others of Git's cannot be made.
pub(super) async fn wanted(
    client: &Client,
    git: &Git,
    tip: ObjectId,
) -> Result<(Tags, BTreeMap<String, String>)> {
    let mut taken = BTreeMap::from_iter(
        client.tags().await?.into_iter().filter(|it| it.is_here).map(|it| (it.tag.name, it.token)),
    );
    let (mut tags, history) = (Tags::new(), super::order::ancestors(git, tip)?);
    let (mut made, mut refused) = (Vec::new(), BTreeMap::new());
    for (name, commit) in git.tags()? {
        match (commit, taken.remove(&name)) {
            (Err(cause), _) => _ = refused.insert(name, cause.message),
            (Ok(commit), _) if !history.contains(&commit) => {}
            (Ok(commit), Some(cut)) => {
                made.push((name, commit, Token { cluster: client.token().cluster, ..cut }))
            }
            (Ok(commit), None) => tags.entry(commit).or_default().push(name),
        }
    }
    // Nearly always the cut ends with that very commit, which spares hashing its tree.
    let is_made_here = async |tag: (String, ObjectId, Token)| {
        let Progress { last, unfinished } = record::progress(&client.at(tag.2.clone())).await?;
        let newest = last.into_iter().chain(unfinished).max_by_key(|it| (it.number, it.has_tree()));
        let is_its_cut = |it: Record| {
            it.commit == tag.1 && it.has_tree() && tag.2.packs.iter().any(|end| end == it.summary.position)
        };
        Result::<_>::Ok((!newest.is_some_and(is_its_cut)).then_some(tag))
    };
    let doubts: Vec<_> = stream::iter(made).map(is_made_here).buffered(AT_ONCE).try_collect().await?;
    let mut digests = TreeDigests::default();
    for (name, commit, cut) in doubts.into_iter().flatten() {
        if !digests.is_at(client, git, commit, &cut).await? {
            refused.insert(name, TAKEN.into());
        }
    }
    Ok((tags, refused))
}

impl Importer<'_> {
    /// Visits these commits, and returns to the last exact one.
    pub(super) async fn visit(&mut self, commits: &[ObjectId], signer: &str) -> Result<()> {
        let Some(home) = self.last.filter(|_| !commits.is_empty()) else { return Ok(()) };
        self.go_through(commits, home, signer).await
    }

    pub(super) async fn go_through(
        &mut self,
        commits: &[ObjectId],
        home: ObjectId,
        signer: &str,
    ) -> Result<()> {
        let stamp = record::about(&self.git.commit(home)?, 0, true).stamp;
        self.ancestry.need(home);
        self.visits = self.files.has_a_past.then(Visits::default);
        for &id in commits.iter().chain([&home]) {
            let commit = self.git.commit(id)?;
            self.number += 1;
            let [mut about, part] = [true, false].map(|is_last| {
                self.outbox.at_level(record::about_visit(
                    &commit,
                    self.number,
                    is_last.then_some(id == home),
                    signer,
                    stamp,
                ))
            });
            about.labels.extend(record::labels_of_lacked(&self.lacked_by(id, home)?));
            self.tracing = Tracing::of(self.ancestry.blames(Some(id)));
            if id == home {
                about.labels.extend(self.since.map(record::label_since));
                self.retract_visits(&About { message: about.message.clone(), ..part.clone() }).await?;
            }
            self.exact_commit(&commit, true, &about, &part).await?;
            self.ancestry.release(id);
        }
        // A node checks a batch against what is saved, where the visits may still have the gaps that the next commit spends.
        if self.files.has_a_past {
            self.outbox.drain().await?;
        }
        Ok(())
    }

    /// People may be editing what they read before the visits. To write those lines and names again would make their edits stale.
    async fn retract_visits(&mut self, about: &About) -> Result<()> {
        let (Visits { mut changed, created }, mut retracted) =
            (self.visits.take().unwrap_or_default(), Vec::new());
        changed.retain(|_, (known, edits)| !edits.is_empty() && known.view.open_conflicts == 0);
        let created = Vec::from_iter(created.into_iter().filter(|&file| self.files.path(file).is_some()));
        self.touch(changed.keys().chain(&created).copied().collect()).await?;
        // Each path goes back to the file that had it.
        for id in &created {
            self.stretch.files.get_mut(id).expect("it was touched").path = None;
        }
        for (id, (known, edits)) in changed {
            if let Some(file) = self.stretch.files.get_mut(&id).filter(|file| !file.is_diverged) {
                self.files.stands(id, file.known.view.entry.as_ref(), known.view.entry.as_ref());
                file.path = known.view.entry.as_ref().map(|entry| entry.path.clone());
                (file.start, file.known) = (known.clone(), known);
                retracted.extend(edits);
            }
        }
        self.outbox.retract(&retracted, about).await
    }

    /// The numbers, ascending, of the commits that `home` has and its ancestor `tagged` lacks.
    fn lacked_by(&self, tagged: ObjectId, home: ObjectId) -> Result<Vec<u64>> {
        let numbers = |commit| self.numbers.get(&commit).into_iter().flatten().copied();
        let key = |commit| (numbers(commit).max(), commit);
        // Each with whether the tagged one has it. A commit's number is above its parents'.
        let (mut todo, mut lacked) =
            (BTreeMap::from([(key(home), false), (key(tagged), true)]), BTreeSet::new());
        while todo.values().any(|has_it| !has_it)
            && let Some(((_, commit), has_it)) = todo.pop_last()
        {
            lacked.extend(numbers(commit).filter(|_| !has_it));
            self.git.parents(commit)?.into_iter().for_each(|it| *todo.entry(key(it)).or_default() |= has_it);
        }
        Ok(lacked.into_iter().collect())
    }
}

/// Makes each tag whose commit has a cut with its tree, and says why not for the others.
pub(super) async fn make(client: &Client, git: &Git, tags: Tags, report: &mut Imported) -> Result<()> {
    let mut cuts = BTreeMap::<ObjectId, Vec<Record>>::new();
    for record in
        record::records(client).await?.into_iter().filter(|it| it.has_tree() && tags.contains_key(&it.commit))
    {
        cuts.entry(record.commit).or_default().push(record);
    }
    // Tags are listed in the order that they were made, so that should be the order of history.
    let mut tags = Vec::from_iter(tags);
    tags.sort_by_key(|(commit, _)| {
        cuts.get(commit).and_then(|records| records.iter().map(|it| it.number).min())
    });
    let mut digests = TreeDigests::default();
    for (commit, names) in tags {
        let mut found = None;
        for token in cuts.get(&commit).into_iter().flatten().map(|record| record.token(client)) {
            if found.is_none() && digests.is_at(client, git, commit, &token).await? {
                found = Some(client.at(token));
            }
        }
        let made = futures::future::join_all(names.into_iter().map(async |name| {
            let made = if let Some(exact) = &found { Some(exact.tag(&name).await) } else { None };
            (name, made)
        }));
        for (name, made) in made.await {
            match made {
                Some(Ok(_)) => report.tags.push(name),
                Some(Err(error))
                    if !matches!(error.code, Code::Invalid | Code::Malformed | Code::TooLarge) =>
                {
                    return Err(error);
                }
                refused => drop(
                    report
                        .not_tagged
                        .insert(name, refused.and_then(Result::err).map_or(MIXED.into(), |it| it.message)),
                ),
            }
        }
    }
    report.tags.sort();
    Ok(())
}

/// Works out the tree digest that a commit would have.
#[derive(Default)]
pub(super) struct TreeDigests {
    contents: FxHashMap<ObjectId, Hash>,
}

impl TreeDigests {
    /// Whether the tree at `token` is that of `commit`, apart from what cannot be carried.
    pub async fn is_at(
        &mut self,
        client: &Client,
        git: &Git,
        commit: impl Into<Option<ObjectId>>,
        token: &Token,
    ) -> Result<bool> {
        let mut sum = LtHash::default();
        for file in git
            .changes(git.tree(None)?, git.tree(commit.into())?)?
            .files
            .into_iter()
            .filter_map(|it| it.after)
        {
            let content = match self.contents.get(&file.blob) {
                Some(known) => *known,
                None => *self.contents.entry(file.blob).or_insert(Hash::of(&git.blob(file.blob)?)),
            };
            sum.insert(&ogv_core::Leaves::of_tree(&file.entry, content).0);
        }
        Ok(client.at(token.clone()).digest_from_anywhere().await?.0.tree == sum.finish())
    }
}
