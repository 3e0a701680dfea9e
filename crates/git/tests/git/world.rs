//! A bare Git repository and a server, with short ways to fill and read both.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use gix::objs::tree::{Editor, EntryKind};
use ogv_client::{Client, Home, Options};
use ogv_core::api::Target;
use ogv_core::{
    Body, Entry, FileView, Mode, Pack, Proposal, RepoPath, Result, Signed, Wanted, WantedConflicts,
    split_lines,
};
use ogv_edit::Draft;
use ogv_git::{Git, Import, Imported, ObjectId};
use ogv_server::Origin;
use ogv_server::testing::TestServer;
use tempfile::TempDir;

/// Each file's bytes, by its path and a mark: `*` if it is executable, `@` for a link, `#` for a submodule.
pub type Tree = BTreeMap<String, Vec<u8>>;

/// Every word becomes a line.
pub fn lines(words: &str) -> Vec<u8> {
    words.split_whitespace().flat_map(|word| [word, "\n"]).collect::<String>().into()
}

pub fn tree(files: &[(&str, &str)]) -> Tree {
    files.iter().map(|&(path, words)| (path.into(), lines(words))).collect()
}

fn marked(Entry { path, mode }: &Entry) -> String {
    match mode {
        Mode::File | Mode::Note => format!("{path}"),
        Mode::Executable => format!("{path}*"),
        Mode::Symlink => format!("{path}@"),
    }
}

pub struct World {
    pub repo: gix::Repository,
    /// Its author is `admin`.
    pub client: Client,
    server: TestServer,
    _dir: TempDir,
}

impl World {
    pub async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self::of(gix::init_bare(dir.path().join("git")).unwrap(), TestServer::start().await.unwrap(), dir)
            .await
    }

    async fn of(repo: gix::Repository, server: TestServer, dir: TempDir) -> Self {
        let home = Home(dir.path().join("home"));
        let client = home.connect(&server.url, server.admin.clone(), Options::default()).await.unwrap();
        Self { repo, client, server, _dir: dir }
    }

    /// Each moment at which an import could have been killed, as the packs that it would have left.
    pub async fn moments(&self) -> Vec<Vec<Pack>> {
        let packs: Vec<_> = self.client.packs(Default::default()).try_collect().await.unwrap();
        let mut moments = Vec::new();
        for (at, pack) in packs.iter().enumerate() {
            let ops = Vec::from_iter(pack.ops.iter().map(|op| Signed::decode(op.clone()).unwrap().op));
            for end in (1..=ops.len()).filter(|end| ops[end - 1].vouched.is_some()) {
                // A node saves these together with the operation that they hold.
                let holds = ops[end..].iter().take_while(|op| matches!(op.body, Body::Hold(_))).count();
                moments.push_mut(packs[..=at].to_vec())[at].ops.truncate(end + holds);
            }
        }
        moments
    }

    /// The same Git repository, and a server with only these packs.
    pub async fn restored(&self, packs: Vec<Pack>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let genesis = Signed::decode(self.client.cluster().layout().layout.genesis.clone()).unwrap();
        let path = dir.path().join("bundle");
        let mut bundle = ogv_bundle::Writer::create(&path, &genesis).unwrap();
        packs.into_iter().for_each(|pack| bundle.add(pack).unwrap());
        bundle.finish().unwrap();
        let server = TestServer::found(Origin::Bundles(vec![path]), self.server.admin.clone()).await.unwrap();
        Self::of(self.repo.clone(), server, dir).await
    }

    pub fn git(&self) -> Git {
        Git::open(self.repo.path()).unwrap()
    }

    pub fn write_tree(&self, files: &Tree) -> ObjectId {
        let mut editor = Editor::new(Default::default(), &self.repo.objects, self.repo.object_hash());
        for (path, bytes) in files {
            let kind = match path.as_bytes().last() {
                Some(b'*') => EntryKind::BlobExecutable,
                Some(b'@') => EntryKind::Link,
                Some(b'#') => EntryKind::Commit,
                _ => EntryKind::Blob,
            };
            let parts = path.trim_end_matches(['*', '@', '#']).split('/');
            editor.upsert(parts, kind, self.repo.write_blob(bytes).unwrap().detach()).unwrap();
        }
        editor.write(|tree| self.repo.write_object(tree).map(gix::Id::detach)).unwrap()
    }

    pub fn commit(&self, author: &str, parents: &[ObjectId], files: &Tree) -> ObjectId {
        let who = format!("{author} <{author}@example.org> 1700000000 +0100");
        let parents: String = parents.iter().map(|parent| format!("parent {parent}\n")).collect();
        let tree = self.write_tree(files);
        self.raw_commit(format!("tree {tree}\n{parents}author {who}\ncommitter {who}\n\nWork by {author}\n"))
    }

    pub fn raw_commit(&self, bytes: impl AsRef<[u8]>) -> ObjectId {
        gix::objs::Write::write_buf(&self.repo.objects, gix::objs::Kind::Commit, bytes.as_ref()).unwrap()
    }

    pub async fn try_import(&self, tip: ObjectId) -> Result<Imported> {
        ogv_git::import(&self.client, &self.git(), &Import { tip, tags: true }, |_, _| {}).await
    }

    pub async fn import(&self, tip: ObjectId) -> Imported {
        self.try_import(tip).await.unwrap()
    }

    pub async fn tree(&self) -> Tree {
        read_tree(&self.client).await
    }

    pub async fn tree_at(&self, commit: ObjectId) -> Result<Tree> {
        let (_, token) = ogv_git::token_of(&self.client, &commit.to_string()[..12]).await?;
        Ok(read_tree(&self.client.at(token)).await)
    }

    pub fn git_tree(&self, commit: ObjectId) -> Tree {
        let git = self.git();
        let changes = git.changes(git.tree(None).unwrap(), git.tree(Some(commit)).unwrap()).unwrap();
        let files = changes.files.into_iter().filter_map(|change| change.after);
        files.map(|file| (marked(&file.entry), git.blob(file.blob).unwrap().into())).collect()
    }

    /// `line@author` for each line.
    pub async fn blame(&self, path: &str) -> String {
        let view = self.client.read_path(path).await.unwrap();
        let authors = view.authors(&view.lines).map(|source| source.vouched.as_deref().unwrap_or("admin"));
        let lines = str::from_utf8(&view.lines.text).unwrap().lines().zip(authors);
        Vec::from_iter(lines.map(|(line, author)| format!("{line}@{author}"))).join(" ")
    }

    /// Changes a file in ogv, as a person would.
    pub async fn change(&self, path: &str, change: impl FnOnce(&mut Draft, &FileView) -> Result<()>) {
        let mut draft = Draft::new();
        change(&mut draft, &self.client.read_path(path).await.unwrap()).unwrap();
        self.client.land(draft, "By hand").await.unwrap();
    }

    pub async fn write(&self, path: &str, words: &str) {
        self.change(path, |draft, view| draft.write(view, lines(words))).await;
    }

    pub async fn create(&self, path: &str, words: &str) {
        let mut draft = Draft::new();
        draft.create(Entry { path: path.into(), mode: Mode::File }, lines(words)).unwrap();
        self.client.land(draft, "By hand").await.unwrap();
    }

    /// Every file with an open conflict, with all its sides.
    pub async fn conflicted(&self) -> Vec<FileView> {
        let files: Vec<_> = self.client.conflicted(RepoPath::default(), None).try_collect().await.unwrap();
        let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
        let reads = files.iter().map(|file| self.client.read(Target::File(file.view.file), wanted.clone()));
        futures::future::try_join_all(reads).await.unwrap()
    }

    /// The lines of these texts that are in neither the tree nor a conflict.
    pub async fn lost(&self, texts: impl Iterator<Item = &Vec<u8>>) -> Vec<String> {
        let mut kept = Vec::from_iter(self.tree().await.into_values());
        for view in self.conflicted().await {
            for contender in view.conflicts.iter().flat_map(|conflict| &conflict.contenders) {
                if let Proposal::Hunks(sides) = &contender.proposal {
                    kept.extend(sides.iter().map(|side| side.lines.text.to_vec()));
                }
            }
            kept.push(self.client.bytes(&view.lines).await.unwrap().into());
        }
        let kept = Vec::from_iter(kept.iter().flat_map(|text| split_lines(text)));
        let lines = texts.filter(|text| !text.contains(&0)).flat_map(|text| split_lines(text));
        lines.filter(|line| !kept.contains(line)).map(|line| line.escape_ascii().to_string()).collect()
    }

    /// The path of each open conflict, and the sorted authors of its contenders.
    pub async fn conflicts(&self) -> Vec<String> {
        let mut found = Vec::new();
        for view in self.conflicted().await {
            for conflict in &view.conflicts {
                let sources = conflict.contenders.iter().map(|each| view.source(each.source));
                let mut authors =
                    Vec::from_iter(sources.map(|each| each.vouched.as_deref().unwrap_or("admin")));
                authors.sort_unstable();
                found.push(format!("{}: {}", view.last_entry.path, authors.join(" ")));
            }
        }
        found.sort();
        found
    }
}

pub async fn read_tree(client: &Client) -> Tree {
    let mut tree = Tree::new();
    for file in client.checkout(RepoPath::default()).try_concat().await.unwrap() {
        let bytes = match file.content {
            ogv_core::api::Content::Text(text) => text,
            ogv_core::api::Content::Blob(_) => client.cat(file.entry.path.clone()).await.unwrap(),
        };
        tree.insert(marked(&file.entry), bytes.into());
    }
    tree
}
