//! A client that works on branches: it writes, reviews, submits and runs a queue, and tries to get round the rules.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use ogv_client::{Change, Client, Parcel, Queue, TreeToTest, Wish};
use ogv_core::api::{BranchFilter, Content, Listed, OpenBranch, Target};
use ogv_core::branch::{Act, Protect, Review, Test};
use ogv_core::{Basis, Body, Claim, Code, Entry, Mode, PublicKey, RepoPath, Token, split_lines};
use ogv_edit::Draft;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::agent::{Agent, excuse};
use crate::history::{Answer, Read};

/// Each needs an approval, and the first the test too.
pub const PROTECTED: [&str; 2] = ["src", "lib"];
const TEST: &str = "unit";
/// Few, so that they are shared and used again.
const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const PATHS: [&str; 6] = ["src/d", "src/e", "lib/b", "lib/c", "new/a", "new/b"];
/// One line that ends so passes the test, and two in `src` fail it.
const HALF: &str = " half\n";

pub struct Reviewer {
    agent: Agent,
    queue: Queue,
    /// Merges that are signed, and to be delivered later.
    parcels: Vec<Parcel>,
    /// Where it has read before.
    tokens: Vec<Token>,
}

pub async fn protect(admin: Client, testers: Vec<PublicKey>) -> Result<Token> {
    let [tested, reviewed] =
        PROTECTED.map(|path| Protect { paths: vec![path.into()], approvals: 1, ..Protect::default() });
    admin.protect(Protect { tests: vec![TEST.into()], testers, ..tested }, "").await?;
    admin.protect(reviewed, "").await?;
    Ok(admin.token())
}

/// Whether a tree passes the test.
pub fn passes<'a>(files: impl Iterator<Item = (&'a RepoPath, &'a Content)>) -> bool {
    let tested = files.filter(|(path, _)| path.is_within(&PROTECTED[0].into()));
    let texts =
        tested.filter_map(|(_, content)| if let Content::Text(text) = content { Some(text) } else { None });
    texts.flat_map(|text| split_lines(text)).filter(|line| line.ends_with(HALF.as_bytes())).count() < 2
}

async fn run_test(TreeToTest { base, changes }: TreeToTest) -> ogv_core::Result<Option<String>> {
    let main: Vec<_> = base.checkout(PROTECTED[0].into()).try_concat().await?;
    let kept =
        main.iter().map(|it| (&it.entry.path, &it.content)).filter(|(path, _)| !changes.contains_key(*path));
    let changed = changes.iter().filter_map(|(path, file)| Some((path, &file.as_ref()?.1)));
    Ok((!passes(kept.chain(changed))).then(|| "two halves".into()))
}

/// The open branches and their work, exactly at the client's cut.
pub async fn branches(exact: &Client) -> ogv_core::Result<Answer> {
    let open: Vec<OpenBranch> = exact.open_branches(BranchFilter::default()).try_collect().await?;
    Ok(Answer::Branches(open.into_iter().map(|it| (it.name, it.works.into_iter().collect())).collect()))
}

impl Reviewer {
    pub fn new(agent: Agent) -> Self {
        let mut queue = Queue::new(&agent.client, vec![RepoPath::default()], TEST);
        queue.jobs = 2;
        Self { agent, queue, parcels: Vec::new(), tokens: Vec::new() }
    }

    pub async fn work(mut self, longest_rest: u64) -> Result<()> {
        while !self.agent.history.lock().is_closing {
            let name = NAMES[self.roll(NAMES.len())];
            // It is killed part-way.
            let life = if self.roll(8) == 0 { self.up_to(1000) } else { Duration::from_secs(600) };
            match self.roll(24) {
                0 => self.write_main().await?,
                1 => self.look_back().await?,
                2 => self.agent.roam()?,
                _ => match timeout(life, self.act(name)).await {
                    // Others change, merge and close the same branches.
                    Ok(Err(error))
                        if matches!(error.code, Code::Invalid | Code::NotFound | Code::Forbidden) => {}
                    Ok(acted) => _ = excuse(acted)?,
                    Err(_) => _ = self.agent.history.lock().count("clients killed"),
                },
            }
            sleep(self.up_to(longest_rest) / 4).await;
        }
        Ok(())
    }

    async fn act(&mut self, name: &str) -> ogv_core::Result<()> {
        let client = self.agent.client.clone();
        match self.roll(40) {
            0..8 => self.write(name).await,
            8..20 => client.review(name, self.roll(12) > 0, None, "Because").await.map(drop),
            20..24 => client.submit_branch(name, None, "").await.map(drop),
            24..30 => self.queue.round(|_, tree| run_test(tree)).await.map(drop),
            30..34 => self.sign_merge(name).await,
            34..38 => self.deliver().await,
            _ => client.close_branch(name, None, "").await.map(drop),
        }
    }

    fn roll(&mut self, sides: usize) -> usize {
        self.agent.rng.gen_range(0..sides)
    }

    fn up_to(&mut self, ms: u64) -> Duration {
        Duration::from_millis(self.agent.rng.gen_range(1..ms))
    }

    fn any_path(&mut self) -> RepoPath {
        PATHS[self.roll(PATHS.len())].into()
    }

    fn line(&mut self) -> String {
        let end = if self.roll(3) == 0 { HALF } else { "\n" };
        self.agent.new_lines(1).replace('\n', end)
    }

    /// Also gives the paths that it touches.
    async fn any_change(&mut self, client: &Client) -> ogv_core::Result<(Change, Vec<RepoPath>)> {
        let mut listed: Vec<Listed> = client.list(RepoPath::default(), true).try_collect().await?;
        listed.retain(|it| it.path != ".ogvrules".into());
        let (other, line) = (self.any_path(), self.line());
        let Some(Listed { path, .. }) = listed.choose(&mut self.agent.rng).filter(|_| self.roll(6) > 0)
        else {
            return Ok((
                Change::Create(Entry { path: other.clone(), mode: Mode::File }, line.into()),
                vec![other],
            ));
        };
        let view = Arc::new(client.read(Target::Path(path.clone()), Default::default()).await?);
        let start = self.roll(view.total_lines as usize + 1) as u32;
        let (wish, paths) = match self.roll(12) {
            0 => (Wish::Delete, vec![path.clone()]),
            1 => (Wish::Move(other.clone()), vec![path.clone(), other]),
            _ => (
                Wish::Splice(start..view.total_lines.min(start + self.roll(2) as u32), line.into()),
                vec![path.clone()],
            ),
        };
        Ok((Change::To(view, wish), paths))
    }

    async fn write(&mut self, name: &str) -> ogv_core::Result<()> {
        self.agent.client.start_branch(name, None, "").await.ok();
        let branch = self.agent.client.on_branch(name)?;
        for _ in 0..=self.roll(2) {
            let (change, _) = self.any_change(&branch).await?;
            branch.land(branch.plan(vec![change]).await?, "").await?;
        }
        Ok(())
    }

    async fn write_main(&mut self) -> Result<()> {
        let client = self.agent.client.clone();
        let Ok((change, paths)) = self.any_change(&client).await else { return Ok(()) };
        let Ok(plan) = client.plan(vec![change]).await else { return Ok(()) };
        if let Err(refusal) = client.land(plan, "").await
            && refusal.code == Code::Forbidden
        {
            // It may be that of an earlier change, which was not confirmed.
            let names_one = PROTECTED.iter().any(|it| refusal.message.contains(&format!("\"{it}/")));
            let is_of_a_merge = refusal.message.starts_with("an earlier change was refused: the branch ");
            ensure!(names_one || is_of_a_merge, "Protected: a change to {paths:?} is refused: {refusal}");
            self.agent.history.lock().count("writes to protected paths refused");
        }
        Ok(())
    }

    /// It asks nobody what the branch lacks. It may approve its own work, and add a file that the branch does not have.
    async fn sign_merge(&mut self, name: &str) -> ogv_core::Result<()> {
        let client = self.agent.client.clone();
        let branches = client.branches_at(&[name.into()]).await?;
        let (at, mut tests) = (&branches[0], Vec::new());
        let (state, number, cut) = (at.open().await?.state, at.facts().next_number, at.token().packs.clone());
        if self.roll(2) == 0 {
            client.act(name, number, Act::Review(Review { state, approves: true }), "").await?;
        }
        if self.roll(4) > 0 {
            let passed =
                run_test(TreeToTest { base: at.main().on_branch(name)?, changes: Default::default() })
                    .await?
                    .is_none();
            let test = Test { name: TEST.into(), states: vec![state], cut: cut.clone(), passed };
            tests.push(client.act(name, number, Act::Test(test), "").await?.op);
        }
        let read = Basis { cut, paths: Vec::from_iter((self.roll(3) > 0).then(|| PROTECTED[0].into())) };
        // Two of the same work race.
        for _ in 0..2 {
            let mut sealed = client.sign_merge(&branches, tests.clone(), read.clone(), "").await?.sealed;
            if self.roll(6) == 0 {
                let (honest, mut draft) = (sealed.stages.pop().unwrap_or_default(), Draft::new());
                draft.create(Entry { path: "lib/smuggled".into(), mode: Mode::File }, self.line())?;
                let (extra, mut merging) = (
                    draft.seal_parts(client.signer(), &client.about(""))?,
                    honest[0].signed.op.merging().cloned().unwrap_or_default(),
                );
                merging.merges[0].parts.extend(extra.operations().map(|part| part.id));
                sealed.stages.extend(extra.stages);
                let claim = Claim::merge(merging, sealed.operations(), read.clone());
                let forged = client.signer().sign(Body::Claim(Box::new(claim)), &client.about(""))?;
                sealed.op = forged.signed.id;
                sealed.stages.push(vec![forged]);
            }
            self.parcels.push(sealed.into());
        }
        Ok(())
    }

    async fn deliver(&mut self) -> ogv_core::Result<()> {
        let parcels = self.parcels.split_off(self.parcels.len().saturating_sub(2));
        let sent =
            futures::future::join_all(parcels.iter().map(|parcel| self.agent.client.deliver(parcel))).await;
        sent.into_iter().try_for_each(|landed| landed.map(drop))
    }

    async fn look_back(&mut self) -> Result<()> {
        self.tokens.push(self.agent.client.token());
        let token = self.tokens.choose(&mut self.agent.rng).cloned().unwrap_or_default();
        let answer = excuse(branches(&self.agent.client.at(token.clone())).await)?;
        let read = answer.map(|answer| Read { asked: token.clone(), exact: true, at: token, answer });
        self.agent.history.lock().reads.extend(read);
        Ok(())
    }
}
