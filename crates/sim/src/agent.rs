//! A client that edits a few files, as contentiously and untidily as real ones may, and records it all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use futures::future::join_all;
use ogv_client::Client;
use ogv_core::api::{Ack, ConflictFilter, Submission, Tagged, Target};
use ogv_core::{
    Body, Code, Entry, FileId, FileView, Level, Mode, NodeId, RepoPath, Signed, Tag, Token, Wanted,
    WantedConflicts,
};
use ogv_edit::{About, Decision, Draft, Outgoing};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::history::{Answer, History, Read};

/// Few, so that agents clash over them. One is the directory of another.
pub const PATHS: [&str; 6] = ["hot", "src/a", "src/b", "docs", "docs/intro", "new"];

pub struct Agent {
    pub name: String,
    pub client: Client,
    pub rng: StdRng,
    pub history: Arc<Mutex<History>>,
    /// Signed, and not acknowledged yet. Parents first.
    unconfirmed: Vec<Outgoing>,
    lines_written: usize,
    files: Vec<FileId>,
}

/// Passes on what no fault excuses, and turns the rest into `None`.
pub fn excuse<T>(outcome: ogv_core::Result<T>) -> Result<Option<T>> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.retryable() => Ok(None),
        Err(error) => bail!("a client got the error {:?}: {error}", error.code),
    }
}

impl Agent {
    pub fn new(name: String, client: Client, rng: StdRng, history: Arc<Mutex<History>>) -> Self {
        Self { name, client, rng, history, unconfirmed: Vec::new(), lines_written: 0, files: Vec::new() }
    }

    pub async fn work(mut self, longest_rest: u64) -> Result<()> {
        while !self.history.lock().is_closing {
            match self.rng.gen_range(0..42) {
                _ if self.unconfirmed.len() > 3 => self.flush().await?,
                0..18 => self.edit().await?,
                18..22 => self.change_name().await?,
                22..29 => self.decide().await?,
                29 => self.write_in_stages().await?,
                30 | 31 => self.write_child_first().await?,
                32..35 => self.look_back().await?,
                35 => self.survey(self.client.clone()).await?,
                36 => self.take_over_a_token()?,
                37 => self.tag().await?,
                38 => self.look_up().await?,
                _ => self.roam()?,
            }
            sleep(Duration::from_millis(self.rng.gen_range(1..longest_rest))).await;
        }
        while !self.unconfirmed.is_empty() {
            self.flush().await?;
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Lines that nobody else writes, so that one applied twice shows.
    pub fn new_lines(&mut self, count: usize) -> String {
        self.lines_written += count;
        (self.lines_written - count..self.lines_written)
            .map(|line| format!("{} {line}\n", self.name))
            .collect()
    }

    /// It signs as the first release did, whatever the repository's level.
    fn about(&self, message: &str) -> About {
        About { level: Level::FORMAT_1, ..self.client.about(message) }
    }

    fn any_path(&mut self) -> RepoPath {
        PATHS[self.rng.gen_range(0..PATHS.len())].into()
    }

    fn any_target(&mut self) -> Target {
        match self.files.choose(&mut self.rng) {
            Some(&file) if self.rng.gen_bool(0.7) => Target::File(file),
            _ if self.rng.r#gen() => Target::Path(PATHS[0].into()),
            _ => Target::Path(self.any_path()),
        }
    }

    /// Mostly as it is, and sometimes held to one node, however badly that one is doing.
    fn aimed(&mut self, client: &Client) -> Client {
        let nodes = client.cluster().layout().layout.nodes.len() as u16;
        match self.rng.gen_bool(0.25) {
            true => client.on_node(NodeId(self.rng.gen_range(0..nodes))).without_retries(),
            false => client.clone(),
        }
    }

    fn record(&self, asked: Token, exact: bool, at: Token, answer: Answer) {
        self.history.lock().reads.push(Read { asked, exact, at, answer });
    }

    pub async fn read(&mut self, target: Target, exactly: Option<Token>) -> Result<Option<FileView>> {
        let exact = exactly.is_some();
        let client = self.aimed(&exactly.map_or(self.client.clone(), |token| self.client.at(token)));
        let (asked, wanted) =
            (client.token(), Wanted { conflicts: WantedConflicts::All, ..Wanted::default() });
        let found = match client.read_with_token(target.clone(), wanted.clone()).await {
            Err(error) if error.code == Code::NotFound => {
                self.record(asked.clone(), exact, asked, Answer::NoFile(target));
                return Ok(None);
            }
            outcome => excuse(outcome)?,
        };
        let Some((view, at)) = found else { return Ok(None) };
        self.record(asked, exact, at, Answer::File(target, wanted, Box::new(view.clone())));
        self.files.extend((!self.files.contains(&view.file)).then_some(view.file));
        Ok(Some(view))
    }

    async fn read_any(&mut self) -> Result<Option<FileView>> {
        let target = self.any_target();
        self.read(target, None).await
    }

    async fn edit(&mut self) -> Result<()> {
        let mut draft = Draft::new();
        for _ in 0..[1, 1, 1, 3][self.rng.gen_range(0..4)] {
            if let Some(view) = self.read_any().await?.filter(|view| !draft.changes(view.file)) {
                let start = self.rng.gen_range(0..=view.total_lines);
                let end = view.total_lines.min(start + self.rng.gen_range(0..3));
                let count = self.rng.gen_range(0..3);
                draft.splice(&view, start..end, self.new_lines(count))?;
            }
        }
        self.land(draft).await
    }

    async fn change_name(&mut self) -> Result<()> {
        let (mut draft, path) = (Draft::new(), self.any_path());
        match (self.rng.gen_range(0..4), self.read_any().await?) {
            (0, _) | (_, None) => draft.create(Entry { path, mode: Mode::File }, self.new_lines(3))?,
            (_, Some(view)) if view.entry.is_none() => {
                draft.restore(&view, Entry { path, mode: Mode::Executable })?
            }
            (1, Some(view)) => draft.delete(&view)?,
            (_, Some(view)) => draft.rename(&view, path)?,
        }
        self.land(draft).await
    }

    async fn decide(&mut self) -> Result<()> {
        let Some(view) = self.read_any().await? else { return Ok(()) };
        let Some(conflict) = view.conflicts.choose(&mut self.rng) else { return Ok(()) };
        let Some(others) = excuse(self.client.other_files(&view, conflict.id).await)? else { return Ok(()) };
        let kept = conflict.contenders.choose(&mut self.rng).expect("a conflict has contenders");
        let mut draft = Draft::new();
        let decision = if self.rng.gen_bool(0.7) {
            Decision::Keep(view.source(kept.source).edit)
        } else {
            Decision::All
        };
        match draft.decide(&view, &others, conflict.id, &decision) {
            Err(error) if matches!(error.code, Code::Invalid | Code::Ambiguous) => Ok(()),
            outcome => {
                outcome?;
                self.land(draft).await
            }
        }
    }

    /// As a large change goes: a part that counts only once it is published.
    async fn write_in_stages(&mut self) -> Result<()> {
        let (mut draft, about) = (Draft::new(), self.about("in stages"));
        draft.create(Entry { path: self.any_path(), mode: Mode::File }, self.new_lines(2))?;
        let parts = draft.seal_staged(self.client.signer(), &about)?.stages.concat();
        let publish = self.client.signer().publish(parts.iter().map(|part| part.signed.id), &about)?;
        self.unconfirmed.extend(parts.into_iter().chain([publish]));
        self.flush().await
    }

    /// A child goes to one node, and its parent to any a moment later.
    async fn write_child_first(&mut self) -> Result<()> {
        let (signer, mut about) = (self.client.signer().clone(), self.about(""));
        about.message = self.new_lines(1);
        let parent = signer.sign(Body::Edits(Vec::new()), &about)?;
        about.after.push(Ack { op: parent.signed.id, receipt: Default::default() });
        let child = signer.sign(Body::Edits(Vec::new()), &about)?;
        let (client, delay) = (self.aimed(&self.client.clone()), self.rng.gen_range(0..600));
        let late = async {
            sleep(Duration::from_millis(delay)).await;
            self.offer(&self.client, &parent.signed, parent.submission()).await
        };
        futures::try_join!(self.offer(&client, &child.signed, child.submission()), late)?;
        self.unconfirmed.extend([parent, child]);
        self.flush().await
    }

    pub async fn land(&mut self, draft: Draft) -> Result<()> {
        if !draft.is_empty() {
            self.unconfirmed.extend(draft.seal(self.client.signer(), &self.about(""))?.stages.concat());
        }
        self.flush().await
    }

    /// Sends what is unconfirmed, until one fails. Some go twice at once, and some without their receipts.
    async fn flush(&mut self) -> Result<()> {
        while let Some(outgoing) = self.unconfirmed.first().cloned() {
            let mut submission = outgoing.submission();
            if self.rng.gen_bool(0.2) {
                submission.receipts.clear();
            }
            let mut clients = vec![self.client.clone()];
            if self.rng.gen_bool(0.2) {
                clients.push(self.aimed(&self.client.clone()));
            }
            let offers =
                clients.iter().map(|client| self.offer(client, &outgoing.signed, submission.clone()));
            if !join_all(offers).await.into_iter().collect::<Result<Vec<bool>>>()?.contains(&true) {
                break;
            }
            self.unconfirmed.remove(0);
        }
        Ok(())
    }

    /// Says whether it was acknowledged, or rightly refused for good.
    pub async fn offer(&self, client: &Client, signed: &Signed, submission: Submission) -> Result<bool> {
        self.history.lock().sent.insert(signed.id, signed.clone());
        let is_decision = signed.op.edits().iter().any(|edit| !edit.settles().is_empty());
        let acks = match client.submit(vec![submission]).await {
            // Only a claim may decide a claimed edit.
            Err(error) if error.code == Code::UnsupportedVersion && is_decision => {
                self.history.lock().count("decisions of format 1 refused");
                self.history.lock().sent.remove(&signed.id);
                return Ok(true);
            }
            outcome => excuse(outcome)?,
        };
        let Some(acks) = acks else { return Ok(false) };
        self.history.lock().acks.push((acks[0], client.token()));
        Ok(true)
    }

    /// A token that anyone was given at any time.
    fn any_token(&mut self) -> Token {
        let history = self.history.lock();
        let read = history.reads.choose(&mut self.rng).filter(|_| self.rng.r#gen()).map(|read| &read.at);
        read.or(history.acks.choose(&mut self.rng).map(|(_, token)| token)).cloned().unwrap_or_default()
    }

    pub async fn look_back(&mut self) -> Result<()> {
        let (token, target) = (self.any_token(), self.any_target());
        match self.rng.r#gen() {
            true => self.read(target, Some(token)).await.map(drop),
            false => self.survey(self.client.at(token)).await,
        }
    }

    /// One of the reads that span shards.
    pub async fn survey(&mut self, client: Client) -> Result<()> {
        let (client, since, kind) = (self.aimed(&client), self.any_token(), self.rng.gen_range(0..4));
        let asked = client.token();
        let survey = async {
            let exact = client.snapshot().await?;
            let answer = match kind {
                0 => tree(&exact).await?,
                1 => conflicted(&exact).await?,
                2 => {
                    let changed = exact.changed(since.clone(), RepoPath::default()).map_ok(|it| it.file);
                    Answer::Changed(since, changed.try_collect().await?)
                }
                _ => Answer::Digests(exact.digest().await?.0),
            };
            Ok((exact.token(), answer))
        };
        if let Some((at, answer)) = excuse(survey.await)? {
            self.record(asked, false, at, answer);
        }
        Ok(())
    }

    /// Tags the present, and reads at one of the tags.
    async fn tag(&mut self) -> Result<()> {
        let Some((cut, token)) = excuse(self.client.cut().await)? else { return Ok(()) };
        let Some((digests, _)) = excuse(self.client.at(token).digest().await)? else { return Ok(()) };
        let tag = Tag { name: self.new_lines(1).trim().into(), cut, frontier: digests.frontier };
        self.unconfirmed.push(self.client.signer().sign(Body::Tag(tag), &self.about(""))?);
        self.flush().await?;
        let tags = excuse(self.client.tags().await)?.unwrap_or_default();
        if let Some(Tagged { tag, token, .. }) = tags.choose(&mut self.rng)
            && let Some((digests, at)) = excuse(self.client.at(token.clone()).digest().await)?
        {
            ensure!(
                digests.frontier == tag.frontier,
                "Same: the tag {:?} names other operations now",
                tag.name
            );
            self.record(token.clone(), true, at, Answer::Digests(digests));
        }
        Ok(())
    }

    /// An operation is never said not to exist to a client that has the token of its acknowledgement.
    async fn look_up(&mut self) -> Result<()> {
        let Some((ack, token)) = self.history.lock().acks.choose(&mut self.rng).cloned() else {
            return Ok(());
        };
        self.client.observe(&token)?;
        excuse(self.aimed(&self.client.clone()).operation(ack.op).await).map(drop)
    }

    fn take_over_a_token(&mut self) -> Result<()> {
        let newest = self.history.lock().acks.last().map(|(_, token)| token.clone());
        Ok(self.client.observe(&newest.unwrap_or_default())?)
    }

    pub fn roam(&mut self) -> Result<()> {
        let regions = self.client.cluster().layout().layout.regions();
        self.client = self.client.in_region(regions.choose(&mut self.rng).expect("there is a region"))?;
        Ok(())
    }
}

pub async fn tree(exact: &Client) -> ogv_core::Result<Answer> {
    let listed: Vec<_> = exact.list(RepoPath::default(), true).try_collect().await?;
    let listed: Vec<_> = listed.into_iter().filter_map(|it| Some((it.path, it.file?))).collect();
    let contents = exact.contents(&Vec::from_iter(listed.iter().map(|(_, (file, _))| *file))).await?;
    let files =
        listed.into_iter().zip(contents).map(|((path, (file, mode)), content)| (path, file, mode, content));
    Ok(Answer::Tree(files.collect()))
}

pub async fn conflicted(exact: &Client) -> ogv_core::Result<Answer> {
    let all = ConflictFilter { pending_before: u64::MAX, ..ConflictFilter::default() };
    let open: Vec<_> = exact.open_conflicts(all).try_collect().await?;
    let files = BTreeSet::from_iter(open.iter().flat_map(|conflict| &conflict.files).map(|view| view.file));
    Ok(Answer::Conflicted(Vec::from_iter(files)))
}
