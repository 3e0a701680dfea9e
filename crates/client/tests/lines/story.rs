//! Short ways to tell a story. In a text, each word is a line.

use std::sync::Arc;
use std::time::Duration;

use ogv_client::report::Conflict;
use ogv_client::{Change, Choice, Client, Landed, Plan, Remedy, Resolver, Rule, Undo, Wish};
use ogv_core::*;
use tokio::time::timeout;

use crate::world::{World, create, run_at, write};

pub fn run(story: impl AsyncFnOnce(World)) {
    run_at(Level::KNOWN, async |world| timeout(Duration::from_secs(60), story(world)).await.expect("it ends"))
}

pub fn lines(words: &str) -> String {
    words.split_whitespace().map(|word| format!("{word}\n")).collect()
}

pub fn numbered(count: usize, line: impl Fn(usize) -> String) -> String {
    (0..count).map(|number| line(number) + "\n").collect()
}

pub fn put(view: &Arc<FileView>, words: &str) -> Change {
    write(view, lines(words))
}

pub fn splice(view: &Arc<FileView>, at: std::ops::Range<u32>, words: &str) -> Change {
    Change::To(view.clone(), Wish::Splice(at, lines(words).into()))
}

pub fn to(view: &Arc<FileView>, wish: Wish) -> Change {
    Change::To(view.clone(), wish)
}

pub fn keep(name: &str) -> Choice {
    Choice::Keep(name.into())
}

impl World {
    /// Lands even a move or a delete with no claim, as an import does.
    pub async fn land_unclaimed(&self, who: char, plan: ogv_client::Plan) {
        let client = self.by(who);
        client
            .land_sealed(&plan.draft.seal_unstaged(client.signer(), &client.about("")).unwrap())
            .await
            .unwrap();
    }

    pub fn by(&self, name: char) -> &Client {
        &self.authors[name as usize - 'A' as usize]
    }

    pub async fn plan(&self, who: char, changes: impl Into<Vec<Change>>) -> Plan {
        self.clock.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        self.now().await;
        self.by(who).plan(changes.into()).await.unwrap()
    }

    pub async fn land(&self, who: char, changes: impl Into<Vec<Change>>) -> Landed {
        self.by(who).land(self.plan(who, changes).await, "").await.unwrap()
    }

    /// The admin creates some files, and they are read.
    pub async fn start_with<const N: usize>(&self, files: [(&str, &str); N]) -> [Arc<FileView>; N] {
        let changes = files.map(|(path, words)| create(path, lines(words)));
        self.admin.land(self.admin.plan(changes.into()).await.unwrap(), "").await.unwrap();
        futures::future::join_all(files.map(|(path, _)| self.read(path))).await.try_into().unwrap()
    }

    pub async fn file(&self, path: &str, text: impl Into<bytes::Bytes>) -> Arc<FileView> {
        self.admin.land(self.admin.plan(vec![create(path, text)]).await.unwrap(), "").await.unwrap();
        self.read(path).await
    }

    pub async fn read(&self, path: &str) -> Arc<FileView> {
        self.now().await;
        Arc::new(self.admin.read_path(path).await.unwrap())
    }

    pub async fn text(&self, path: &str) -> String {
        String::from_utf8(self.read(path).await.lines.text.to_vec()).unwrap()
    }

    pub async fn writers(&self, path: &str) -> Vec<&'static str> {
        let view = self.read(path).await;
        view.authors(&view.lines).map(|source| self.name(source.author)).collect()
    }

    /// Its words, each with its writer unless that is the admin.
    pub async fn blame(&self, path: &str) -> String {
        let credit =
            |(word, by): (&str, &str)| if by == "admin" { word.into() } else { format!("{word}@{by}") };
        Vec::from_iter(self.text(path).await.lines().zip(self.writers(path).await).map(credit)).join(" ")
    }

    /// Every file, as `PATH: BLAME`.
    pub async fn tree(&self) -> String {
        self.now().await;
        let mut files = Vec::new();
        for view in self.files(&self.admin).await {
            let path = view.last_entry.path.to_string();
            files.push(format!("{path}: {}", self.blame(&path).await));
        }
        files.join(" | ")
    }

    pub async fn open(&self) -> Vec<Conflict> {
        self.now().await;
        self.conflicts(&self.admin).await
    }

    pub async fn only_conflict(&self) -> Conflict {
        let mut open = self.open().await;
        assert_eq!(open.len(), 1, "{open:#?}");
        open.remove(0)
    }

    pub async fn decide(&self, who: char, choice: Choice) -> Landed {
        self.by(who).choose(&self.only_conflict().await.seen, choice, "").await.unwrap()
    }

    pub async fn resolve(&self, who: char, remedy: Remedy) {
        self.now().await;
        let mut bot = Resolver::new(self.by(who), vec![Rule::new("*", remedy).unwrap()]);
        while let round = bot.round().await.unwrap()
            && (!round.landed.is_empty() || !round.failed.is_empty())
        {
            assert!(round.failed.is_empty(), "{:?}", round.failed);
        }
    }

    pub async fn undo(&self, op: OpId) -> Landed {
        self.take_back(Undo { op: Some(op.to_string()), ..Undo::default() }).await.unwrap()
    }

    pub async fn undo_author(&self, name: &str) -> Result<Landed> {
        self.take_back(Undo { author: Some(name.into()), ..Undo::default() }).await
    }

    pub async fn take_back(&self, undo: Undo) -> Result<Landed> {
        self.now().await;
        self.by('E').land(self.by('E').plan_undo(&undo).await?, "").await
    }
}

/// All the text that a conflict's held contenders would put in the tree.
pub fn held_text(conflict: &Conflict) -> String {
    let sides = conflict.contenders.iter().filter(|each| !each.in_tree).flat_map(|each| &each.sides);
    sides.map(|side| String::from_utf8_lossy(side.text.as_deref().unwrap()).into_owned()).collect()
}
