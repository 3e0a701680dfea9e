//! A client that works through the one layer, as every interface does. It thinks for seconds, and dies at any step.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use ogv_client::report::Conflict;
use ogv_client::{Change, Choice, Conclusion, Landed, Listing, Parcel, Plan, Undo, Wish};
use ogv_core::api::{Listed, Target};
use ogv_core::{Basis, Code, Entry, Fate, FileView, Level, Mode, Proposal, RepoPath, Side, split_lines};
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::agent::{Agent, excuse};
use crate::history::Landing;

/// `.ogvrules` names it, so that its insertions are entries.
pub const LIST: &str = "CHANGES";
pub const FIRST_FILES: [&str; 6] = ["hot", "src/a", "src/b", "src/c", "lib/a", LIST];
/// Few, so that users clash over them.
const DIRECTORIES: [&str; 4] = ["src", "lib", "lib/src", "new"];
const NAMES: [&str; 4] = ["a", "b", "d", "src"];

pub struct User {
    agent: Agent,
    /// The world's time, which its own clock is not.
    clock: Arc<AtomicU64>,
    /// Signed, and to be delivered later, as from an outbox.
    parcels: Vec<Parcel>,
}

/// Also excuses what the layer rightly refuses to plan, such as a path that is in use.
fn unless_refused<T>(outcome: ogv_core::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.code, Code::Invalid | Code::NotFound | Code::Ambiguous) => Ok(None),
        outcome => excuse(outcome),
    }
}

impl User {
    pub fn new(agent: Agent, clock: Arc<AtomicU64>) -> Self {
        Self { agent, clock, parcels: Vec::new() }
    }

    pub async fn work(mut self, longest_rest: u64) -> Result<()> {
        while !self.agent.history.lock().is_closing {
            match self.roll(40) {
                0..7 => self.edit(1).await?,
                7..17 => self.edit(3).await?,
                17..21 => self.change_names().await?,
                21..30 => self.decide().await?,
                30 | 31 => self.undo().await?,
                32 => self.land_in_parts().await?,
                33..36 => self.deliver_one().await?,
                36 | 37 => self.agent.look_back().await?,
                38 => self.agent.survey(self.agent.client.clone()).await?,
                _ => self.agent.roam()?,
            }
            sleep(self.up_to(longest_rest)).await;
        }
        Ok(())
    }

    fn roll(&mut self, sides: usize) -> usize {
        self.agent.rng.gen_range(0..sides)
    }

    fn up_to(&mut self, ms: u64) -> Duration {
        Duration::from_millis(self.agent.rng.gen_range(1..ms))
    }

    fn any_directory(&mut self) -> &'static str {
        DIRECTORIES[self.roll(DIRECTORIES.len())]
    }

    fn any_path(&mut self) -> RepoPath {
        RepoPath::new(format!("{}/{}", self.any_directory(), NAMES[self.roll(NAMES.len())]))
    }

    fn new_file(&mut self) -> Change {
        Change::Create(Entry { path: self.any_path(), mode: Mode::File }, self.agent.new_lines(2).into())
    }

    /// Up to `count` of the files that are in the tree, other than the list and the rules.
    async fn read_some(&mut self, count: usize) -> Result<Vec<Arc<FileView>>> {
        let listing = self.agent.client.list(RepoPath::default(), true).try_collect::<Vec<Listed>>();
        let mut listed = excuse(listing.await)?.unwrap_or_default();
        listed.retain(|it| ![LIST, ".ogvrules"].map(RepoPath::from).contains(&it.path));
        let mut views = Vec::new();
        for Listed { path, .. } in listed.partial_shuffle(&mut self.agent.rng, count).0 {
            let view = self.agent.read(Target::Path(path.clone()), None).await?;
            // It may have moved to a path that is read next.
            let is_new = |view: &FileView| views.iter().all(|other: &Arc<FileView>| other.file != view.file);
            views.extend(view.filter(is_new).map(Arc::new));
        }
        Ok(views)
    }

    fn splice(&mut self, view: &Arc<FileView>) -> Change {
        let start = self.roll(view.total_lines as usize + 1) as u32;
        let (end, count) = (view.total_lines.min(start + self.roll(2) as u32), 1 + self.roll(2));
        Change::To(view.clone(), Wish::Splice(start..end, self.agent.new_lines(count).into()))
    }

    /// Edits up to `most` files, and perhaps the list, mostly by an entry.
    async fn edit(&mut self, most: usize) -> Result<()> {
        let (count, began) = (most.min(2 + self.roll(2)), self.agent.client.token().packs);
        let mut changes = Vec::from_iter(self.read_some(count).await?.iter().map(|view| self.splice(view)));
        if self.roll(4) == 0
            && let Some(list) = self.agent.read(Target::Path(LIST.into()), None).await?
        {
            changes.truncate(most - 1);
            let (end, list) = (list.total_lines, Arc::new(list));
            let at = [end.min(1), end][self.roll(2)];
            changes.push(match self.roll(4) {
                0 => self.splice(&list),
                _ => Change::To(list, Wish::Splice(at..at, self.agent.new_lines(1).into())),
            });
        }
        let Some(mut plan) = self.plan(changes).await? else { return Ok(()) };
        match self.roll(10) {
            0 => plan.each_file = true,
            1 | 2 => {
                // Made again, a file gets a line at its top.
                let (name, history) = (self.agent.name.clone(), self.agent.history.clone());
                plan.remake = Some(Arc::new(move |_| {
                    let line = format!("{name} again {}\n", history.lock().count("files made again"));
                    Box::pin(async move { Ok(Some(vec![Wish::Splice(0..0, line.into())])) })
                }));
            }
            3 if self.agent.client.level() >= Level::READ_CLAIMS => {
                plan.draft.claiming.read =
                    Some(Basis { cut: began, paths: vec![self.any_directory().into()] })
            }
            _ => {}
        }
        self.land(plan).await
    }

    async fn change_names(&mut self) -> Result<()> {
        let views = self.read_some(2).await?;
        let mut changes = Vec::from_iter(views.iter().skip(1 + self.roll(2)).map(|view| self.splice(view)));
        match (self.roll(8), views.first()) {
            (0..3, _) | (_, None) => changes.push(self.new_file()),
            (3, Some(view)) => changes.push(Change::To(view.clone(), Wish::Delete)),
            (4 | 5, Some(view)) => changes.push(Change::To(view.clone(), Wish::Move(self.any_path()))),
            _ => {
                let (from, to) = (self.any_directory().into(), self.any_directory().into());
                changes = vec![Change::MoveDirectory { from, to }];
            }
        }
        match self.plan(changes).await? {
            Some(plan) => self.land(plan).await,
            None => Ok(()),
        }
    }

    /// As a change that is too large for memory goes: some of it is saved ahead.
    async fn land_in_parts(&mut self) -> Result<()> {
        let mut changes = Vec::from_iter(self.read_some(2).await?.iter().map(|view| self.splice(view)));
        changes.push(self.new_file());
        let last = changes.split_off(changes.len() / 2 + 1);
        let (Some(first), Some(mut plan)) = (self.plan(changes).await?, self.plan(last).await?) else {
            return Ok(());
        };
        let Some(staged) = excuse(self.agent.client.stage(first.draft).await)? else { return Ok(()) };
        plan.staged = staged;
        self.land(plan).await
    }

    async fn decide(&mut self) -> Result<()> {
        let client = self.agent.client.clone();
        let open = client.list_conflicts(Listing::default()).try_collect::<Vec<Conflict>>();
        let open = excuse(open.await)?.unwrap_or_default();
        let Some(outline) = open.choose(&mut self.agent.rng) else { return Ok(()) };
        let Some(conflict) = excuse(client.sides(&outline.seen).await)? else { return Ok(()) };
        let choice = match self.roll(6) {
            0 => Choice::All,
            2 => Choice::Drop,
            1 => self.merge_by_hand(&conflict).await?,
            _ => Choice::Keep(conflict.contenders[self.roll(conflict.contenders.len())].edit.to_string()),
        };
        match unless_refused(client.plan_decision(&conflict.seen, choice).await)? {
            Some(plan) => self.land_as(plan, true).await,
            None => Ok(()),
        }
    }

    /// In each contested file, the held side's new lines and one more go below those that stand there.
    async fn merge_by_hand(&mut self, conflict: &Conflict) -> Result<Choice> {
        let mut files = BTreeMap::new();
        for path in &conflict.paths {
            let view = self.agent.read(Target::Path(path.clone()), Some(conflict.seen.token.clone())).await?;
            // Other files may have had that path, and a line that is copied from one of them is the copier's.
            let Some(view) = view else { continue };
            let contenders = view.conflict(conflict.id).into_iter().flat_map(|it| &it.contenders);
            let side = contenders.filter(|each| !each.in_tree).find_map(|each| match &each.proposal {
                Proposal::Hunks(sides) => sides.first(),
                _ => None,
            });
            let Some(Side { at, base, lines: held, .. }) = side else { continue };
            let (mut lines, own) = (Vec::from_iter(split_lines(&view.lines.text)), self.agent.new_lines(1));
            let (base, text) = (&base.text, &held.text);
            let is_new = |line: &&[u8]| !lines.contains(line) && split_lines(base).all(|old| old != *line);
            let added = Vec::from_iter(split_lines(text).filter(is_new).chain([own.as_bytes()]));
            let at = lines.len().min(at.end as usize);
            lines.splice(at..at, added);
            files.insert(path.clone(), Bytes::from(lines.concat()));
        }
        Ok(if files.is_empty() { Choice::All } else { Choice::Files(files) })
    }

    /// Takes back anyone's change.
    async fn undo(&mut self) -> Result<()> {
        let landing = self.agent.history.lock().landings.choose(&mut self.agent.rng).cloned();
        let Some(Landing { op, token, .. }) = landing else { return Ok(()) };
        self.agent.client.observe(&token)?;
        let undo = Undo { op: Some(op.to_string()), ..Undo::default() };
        match unless_refused(self.agent.client.plan_undo(&undo).await)? {
            Some(plan) => self.land(plan).await,
            None => Ok(()),
        }
    }

    async fn plan(&mut self, changes: Vec<Change>) -> Result<Option<Plan>> {
        unless_refused(self.agent.client.plan(changes).await)
    }

    async fn land(&mut self, plan: Plan) -> Result<()> {
        self.land_as(plan, false).await
    }

    /// Lands a plan by one of the ways that programs do, perhaps after long thought.
    async fn land_as(&mut self, plan: Plan, is_decision: bool) -> Result<()> {
        if plan.is_empty() {
            return Ok(());
        }
        if self.roll(8) == 0 {
            sleep(self.up_to(4000)).await;
        }
        let (client, is_whole) = (self.agent.client.clone(), !plan.each_file);
        let note = |user: &mut Self, landed: ogv_core::Result<Landed>| match landed {
            // A decision that comes too late is made again, and may be refused then.
            Err(error) if is_decision && error.code == Code::Ambiguous => Ok(()),
            landed => user.note(landed, is_whole),
        };
        match self.roll(16) {
            // It is killed part-way, and its successor knows nothing of the change.
            0 | 1 => match timeout(self.up_to(500), client.land(plan, "")).await {
                Ok(landed) => note(self, landed)?,
                Err(_) => self.restart(),
            },
            // Its successor finds the signed change, and sends it again.
            2 | 3 => {
                let parcel = client.sign(plan, "")?;
                if timeout(self.up_to(500), client.deliver(&parcel)).await.is_err() {
                    self.restart();
                }
                self.parcels.push(Parcel::from_bytes(&parcel.to_bytes())?);
            }
            // It signs now, and sends later.
            4 => self.parcels.push(client.sign(plan, "")?),
            // As over HTTP: it signs once and posts, and a node does the rest.
            5 | 6 if plan.staged.is_empty() => {
                let parcel = client.drafting_for(client.signer().author).sign(plan, "")?;
                for stage in parcel.sealed.submissions() {
                    // One whose condition has failed is not saved.
                    let saved =
                        client.save(stage.into()).await.into_iter().collect::<ogv_core::Result<Vec<_>>>();
                    if !excuse(saved)?.is_some_and(|all| all.iter().all(|it| it.ack().is_some())) {
                        break;
                    }
                }
                self.agent.history.lock().count("changes posted once");
            }
            _ => note(self, client.land(plan, "").await)?,
        }
        Ok(())
    }

    async fn deliver_one(&mut self) -> Result<()> {
        let Some(parcel) = self.parcels.pop() else { return Ok(()) };
        self.note(self.agent.client.deliver(&parcel).await, false)
    }

    /// Forgets all but its key and its token.
    fn restart(&mut self) {
        let old = &self.agent.client;
        let new = old.cluster().client_for(old.signer().key.clone(), old.signer().author);
        new.observe(&old.token()).expect("the token is of this cluster");
        self.agent.client = new.with_timeout(old.timeout());
        self.agent.history.lock().count("clients killed");
    }

    fn note(&mut self, landed: ogv_core::Result<Landed>, is_whole: bool) -> Result<()> {
        let Some(landed) = excuse(landed)?.filter(|landed| landed.saved) else { return Ok(()) };
        let fates =
            landed.files.iter().flat_map(|file| file.view.fates.iter().map(|it| (file.view.file, it)));
        ensure!(
            landed.conclusion() != Conclusion::Held || !landed.conflicts.is_empty(),
            "Nothing dropped: {:?} is held, and its author is told of no conflict",
            landed.op
        );
        let applied =
            fates.filter(|(_, (_, fate))| *fate == Fate::Applied).map(|(file, (edit, _))| (file, *edit));
        let mut history = self.agent.history.lock();
        let (at, applied, is_whole) =
            (self.clock.load(Relaxed), applied.collect(), is_whole && landed.files.len() > 1);
        history.landings.push(Landing { op: landed.op, token: landed.token.clone(), at, applied, is_whole });
        Ok(())
    }
}
