//! Turns commits into operations, one after another, on the tree as it stands.
//!
//! Commits are put in one line ([`order`]). An *exact* commit descends from all before it, so the tree can be
//! made its own. The *side* commits before it ([`side`]) and it ([`exact`]) are a [`stretch`], which ends a pack,
//! and so has a token. Who wrote each line is worked out from Git's history alone ([`ancestry`]).

mod ancestry;
mod blame;
mod blames;
mod combine;
mod exact;
mod exported;
mod files;
mod generated;
mod identify;
mod importer;
mod lines;
mod meeting;
mod one_sided;
pub(crate) mod order;
mod outbox;
mod owners;
mod past;
mod regions;
mod remains;
mod repeats;
mod report;
mod resume;
mod returns;
mod rival;
mod side;
mod squashes;
mod strays;
mod stretch;
pub(crate) mod survival;
mod tags;
mod touched;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use gix::ObjectId;
use ogv_client::{Client, Listing};
use ogv_core::{Error, Result, Token, fail};
use rustc_hash::FxHashMap;

use self::blames::{Ancestry, Tracing};
use self::files::Files;
use self::importer::{Doubts, Importer, Unmerged};
use self::order::Step;
use self::outbox::Outbox;
pub use self::report::Imported;
use self::strays::Run;
use self::tags::{Tags, TreeDigests};
use self::touched::Stretch;
use crate::record::{self, Record};
use crate::source::Git;

/// Views kept between stretches.
const CACHE_BYTES: usize = 256 << 20;

/// Longer than a commit takes to be acknowledged across regions.
const SIGN_OF_LIFE: Duration = Duration::from_millis(250);

/// What to import.
pub struct Import {
    /// With all that it descends from.
    pub tip: ObjectId,
    /// Whether to bring the tags that it contains.
    pub tags: bool,
}

/// Brings in the commits that no import has brought yet. `progress` is told how many are done, of how many.
pub async fn import(
    client: &Client,
    git: &Git,
    what: &Import,
    mut progress: impl FnMut(u64, u64),
) -> Result<Imported> {
    git.importer.set(client.own_key());
    import_commits(client, git, what, &mut progress).await
}

#[ogv_core::boxed(?Send)]
async fn import_commits(
    client: &Client,
    git: &Git,
    what: &Import,
    progress: &mut dyn FnMut(u64, u64),
) -> Result<Imported> {
    let caller = client.welcome().await?.caller;
    if !caller.grant.vouch {
        fail!(
            Forbidden, "an import vouches for Git's authors, and the key of {:?} may not", caller.grant.name;
            "use an admin's key, or one granted with `--vouch`"
        );
    }
    client.everything().await?;
    let (_, known) = client.cut().await?;
    let found = record::progress(&client.at(known.clone())).await?;
    let steps = order::plan(git, found.last.as_ref().map(|last| last.commit), what.tip)?;
    if let Some(root) = steps.iter().find(|step| found.last.is_some() && git.shallow.contains(&step.commit)) {
        fail!(
            Invalid, "this shallow clone lacks the parents of {}, which would become the author of imported lines", root.commit;
            "run `git fetch --unshallow` there, or `--deepen`, and import again"
        );
    }
    // A merged branch can lead to old commits that the clone does not show to be ancestors of the last one.
    if let Some(last) = found.last.as_ref().filter(|_| !git.shallow.is_empty() && steps.len() > 1) {
        let planned = rustc_hash::FxHashSet::from_iter(steps.iter().map(|step| step.commit));
        let records = record::records(client).await?;
        if let Some(old) = records.iter().find(|it| it.number <= last.number && planned.contains(&it.commit))
        {
            fail!(
                Invalid, "this shallow clone lacks history after {}, which would be imported twice", old.commit;
                "run `git fetch --unshallow` there, or `--deepen`, and import again"
            );
        }
    }
    let (tags, not_tagged) =
        if what.tags { tags::wanted(client, git, what.tip).await? } else { Default::default() };
    if !steps.is_empty() || !found.unfinished.is_empty() || !tags.is_empty() {
        require_no_other(client, &found).await?;
    }
    if steps.is_empty() {
        client.confirm_seen().await?;
    }
    let record::Progress { last, unfinished } = &found;
    let heads = last.iter().chain(unfinished).map(|record| record.summary.id).collect();
    let mut outbox = Outbox::new(client, known, heads);
    outbox.notes = client.all_notes().await?;
    let left_over = resume::take_back(client, &mut outbox, &found, &caller.grant.name).await?;
    let earlier = Run::ending_with(client, git, last.as_ref())?;
    if steps.is_empty() && tags.is_empty() && earlier.is_none() && left_over.of_visits.is_empty() {
        return Ok(Imported { token: client.token(), not_tagged, ..Imported::default() });
    }

    let mut importer = Importer::new(client, git, what.tip, last.clone(), outbox).await?;
    importer.report.not_tagged = not_tagged;
    importer.number = unfinished.iter().map(|record| record.number).fold(importer.number, u64::max);
    if let Some(home) = last.as_ref().filter(|_| !left_over.of_visits.is_empty()) {
        importer.end_visits(left_over.of_visits, home, &caller.grant.name).await?;
    }
    if let Some(earlier) = earlier {
        importer.complete(earlier).await?;
    }
    let visits = importer.visits(&tags, &steps).await?;
    if !steps.is_empty() {
        importer.take_over(left_over.of_sides).await?;
        importer.unmerged = Unmerged::find(git, client.signer().repository, importer.last)?;
    }
    if let Err(error) = importer.run(&steps, visits, &caller.grant.name, progress).await {
        // The next run must find what this one sent. If that failed too, the first error says enough.
        importer.outbox.settle().await.ok();
        return Err(error);
    }
    importer.move_own_strays().await?;
    let mut report = importer.finish().await?;
    if !tags.is_empty() {
        tags::make(client, git, tags, &mut report).await?;
    }
    if !steps.is_empty() {
        generated::bring_rules(client).await?;
    }
    Ok(Imported { token: client.token(), ..report })
}

/// Gives way to an import whose record grows. Otherwise the nodes would stop whichever saves second.
async fn require_no_other(client: &Client, found: &record::Progress) -> Result<()> {
    let ops = |progress: &record::Progress| {
        BTreeSet::from_iter(progress.last.iter().chain(&progress.unfinished).map(|record| record.summary.id))
    };
    if !ops(found).is_empty() {
        tokio::time::sleep(SIGN_OF_LIFE).await;
        client.everything().await?;
        if ops(&record::progress(client).await?) != ops(found) {
            return Err(outbox::another_import());
        }
    }
    Ok(())
}

impl<'a> Importer<'a> {
    async fn new(
        client: &'a Client,
        git: &'a Git,
        tip: ObjectId,
        resumed: Option<Record>,
        outbox: Outbox,
    ) -> Result<Self> {
        let (last, mut ancestry) = (resumed.as_ref().map(|last| last.commit), Ancestry::default());
        last.into_iter().for_each(|last| ancestry.need(last));
        Ok(Self {
            git,
            client,
            cut: client.cut().await?.0,
            tip,
            rules: client.read_rules().await?.0,
            exports: None,
            doubts: Doubts::of(resumed.as_ref().map(|last| (last.commit, last.token(client)))),
            since: last,
            last,
            tree: git.tree(last)?,
            number: resumed.as_ref().map_or(0, |last| last.number),
            numbers: FxHashMap::default(),
            passed: Vec::new(),
            export: None,
            export_cut: None,
            unmerged: Unmerged::default(),
            files: Files::load(client, resumed.map(|last| last.token(client))).await?,
            stretch: Stretch::default(),
            visits: None,
            ancestry,
            tracing: Tracing::default(),
            outbox,
            report: Imported::default(),
        })
    }

    /// Reads the tree again, before any commit is brought. `resumed` is the cut of the last one.
    async fn reload(&mut self, resumed: Token) -> Result<()> {
        self.client.everything().await?;
        self.outbox.notes = self.client.all_notes().await?;
        self.cut = self.client.cut().await?.0;
        self.doubts.settled.clear();
        self.files = Files::load(self.client, Some(resumed)).await?;
        Ok(())
    }

    /// The tagged commits that have no cut unless the tree visits them. It visits none while it holds people's work.
    async fn visits(&mut self, tags: &Tags, steps: &[Step]) -> Result<BTreeSet<ObjectId>> {
        let mut visits = BTreeSet::from_iter(tags.keys().copied());
        steps.iter().filter(|step| step.exact).for_each(|step| _ = visits.remove(&step.commit));
        if !visits.is_empty() && self.last.is_some() {
            let records = record::records(self.client).await?;
            for record in records.iter().filter(|record| !record.is_visit()) {
                self.numbers.entry(record.commit).or_default().push(record.number);
            }
            records
                .iter()
                .filter(|record| record.has_tree())
                .for_each(|record| _ = visits.remove(&record.commit));
        }
        let (client, mut digests) = (self.client, TreeDigests::default());
        if !visits.is_empty() && !digests.is_at(client, self.git, self.last, &client.token()).await? {
            visits.clear();
        }
        Ok(visits)
    }

    async fn run(
        &mut self,
        steps: &[Step],
        mut visits: BTreeSet<ObjectId>,
        signer: &str,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<()> {
        for step in steps {
            self.git.parents(step.commit)?.into_iter().for_each(|parent| self.ancestry.need(parent));
        }
        visits.iter().for_each(|&commit| self.ancestry.need(commit));
        let mut due = Vec::new();
        for (done, step) in (1..).zip(steps) {
            self.commit(step, done == steps.len()).await.map_err(|error| Error {
                message: format!("the import stopped at {}: {}", step.commit, error.message),
                hint: error.hint.clone().or(Some("run it again to go on".into())),
                ..error
            })?;
            if !visits.is_empty() || !due.is_empty() {
                self.numbers.entry(step.commit).or_default().push(self.number);
            }
            due.extend(visits.take(&step.commit));
            if self.last == Some(step.commit) {
                self.visit(&std::mem::take(&mut due), signer).await?;
            }
            progress(done as u64, steps.len() as u64);
        }
        // Earlier imports have brought these.
        self.visit(&Vec::from_iter(visits), signer).await?;
        self.outbox.drain().await
    }

    async fn commit(&mut self, step: &Step, is_last: bool) -> Result<()> {
        let commit = self.git.commit(step.commit)?;
        let changes = self.git.changes(self.git.tree(commit.parents.first().copied())?, commit.tree)?;
        let is_export = self.note_export(&commit).await?;
        self.number += 1;
        if is_export && !is_last {
            self.pass_over(&commit, &changes.files).await?;
        } else {
            for (export, cut) in std::mem::take(&mut self.passed) {
                self.absorb(export, cut, None).await?;
            }
            if !is_export {
                self.absorb_squashed(&commit, &changes.files, step.exact).await?;
                self.note_one_sided(&commit).await?;
            }
            self.begin_tracing(&commit, &changes.files).await?;
            let [mut about, part] =
                [true, false].map(|exact| self.outbox.at_level(record::about(&commit, self.number, exact)));
            about.labels.extend(self.since.map(record::label_since));
            if step.exact {
                self.exact_commit(&commit, commit.parents.len() > 1, &about, &part).await?;
            } else {
                self.report.note(&changes);
                self.side_commit(&commit, changes.files, &part).await?;
                self.end_tracing(commit.id, Some(&part)).await?;
            }
            if !is_export {
                self.report.commits += 1;
                self.report.exact += u64::from(step.exact);
                self.report.authors.extend(part.vouched);
            }
        }
        commit.parents.iter().for_each(|&parent| self.ancestry.release(parent));
        if self.stretch.files.is_empty() && self.files.cached_bytes() > CACHE_BYTES {
            self.outbox.drain().await?;
            self.files.forget_views();
        }
        self.report.shallow |= self.git.shallow.contains(&commit.id);
        Ok(())
    }

    /// Adds the files in which a node held an edit, because someone changed them while the import ran.
    async fn finish(mut self) -> Result<Imported> {
        let own = Listing { author: Some(self.outbox.signer.author), ..Listing::default() };
        let mut conflicts = self.client.list_conflicts(own);
        while let Some(conflict) = conflicts.try_next().await? {
            let is_ours =
                conflict.contenders.iter().any(|it| !it.in_tree && self.outbox.has_saved(it.edit.op));
            if is_ours
                && !self
                    .report
                    .clashes
                    .iter()
                    .any(|path| self.files.known_at(path).any(|it| it == conflict.file))
            {
                self.report.clashes.insert(conflict.path);
            }
        }
        Ok(self.report)
    }
}
