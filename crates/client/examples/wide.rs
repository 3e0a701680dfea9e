//! Changes to very many files, beside small writers: `wide URL FILES WRITERS`, with your own key as the admin's.
//!
//! It reformats the files, moves them, and undoes that. All the while, writers edit the same files, and a reader
//! checks that no cut has part of a change. At the end, every line of the writers must be there once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt};
use ogv_client::{Change, Client, Home, Landed, Options, Plan, Undo, Wish};
use ogv_core::api::Target;
use ogv_core::{
    Entry, FileId, FileView, Grant, Kind, Mode, RepoPath, Result, SecretKey, Wanted, split_lines,
};

/// Between one writer's edits.
const PAUSE: Duration = Duration::from_millis(50);
/// The files that the reader compares at each cut.
const SAMPLED: usize = 16;

struct Scene {
    admin: Client,
    writers: Vec<Client>,
    files: Vec<FileId>,
    /// The writers' lines that were in the tree when they read them back.
    written: BTreeSet<String>,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, url, files, writers] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: wide URL FILES WRITERS".into());
    };
    let home = Home::locate()?;
    let admin = home.connect(url, home.key()?, Options::default()).await?;
    let [old, new] = ["old", "new"].map(|it| RepoPath::from(&*format!("{}-{it}", admin.cluster().now())));
    let mut scene = Scene::start(admin.clone(), &old, files.parse()?, writers.parse()?).await?;

    let nothing = async { Ok(tokio::time::sleep(Duration::from_secs(3)).map(|()| Landed::default()).await) };
    scene.time("nothing", nothing).await?;
    let files = scene.files.clone();
    scene.time("reformat", async { admin.land(reformat(&admin, &files).await?, "").await }).await?;
    let moving =
        async { admin.land(admin.plan(vec![Change::MoveDirectory { from: old, to: new }]).await?, "").await };
    let undo = Undo { op: Some(scene.time("move", moving).await?.op.to_string()), ..Undo::default() };
    scene.time("undo", async { admin.land(admin.plan_undo(&undo).await?, "").await }).await?;
    Ok(scene.check().await?)
}

async fn read(client: &Client, files: impl Iterator<Item = &FileId>) -> Result<Vec<FileView>> {
    client.read_all(files.map(|&file| (Target::File(file), Wanted::default())).collect()).await
}

/// Puts every line in capitals, and does so again for a file that has changed meanwhile.
async fn reformat(client: &Client, files: &[FileId]) -> Result<Plan> {
    let wish = |view: &FileView| Wish::Write(view.lines.text.to_ascii_uppercase().into());
    let views = read(client, files.iter()).await?.into_iter().map(Arc::new);
    let mut plan = client.plan(views.map(|view| Change::To(view.clone(), wish(&view))).collect()).await?;
    plan.remake = Some(Arc::new(move |view| async move { Ok(Some(vec![wish(&view)])) }.boxed()));
    Ok(plan)
}

impl Scene {
    async fn start(admin: Client, top: &RepoPath, files: usize, writers: usize) -> Result<Self> {
        let create = |number: usize| {
            let path = format!("{top}/{}/{number}", number / 100).as_str().into();
            let text = String::from_iter((0..20).map(|line| format!("line {line} of file {number}\n")));
            Change::Create(Entry { path, mode: Mode::File }, text.into())
        };
        admin.land(admin.plan((0..files).map(create).collect()).await?, "").await?;
        let listed: Vec<_> = admin.list(top.clone(), true).try_collect().await?;
        let enrol = async |number| {
            let (key, name) = (SecretKey::from_seed(rand::random()), format!("writer-{number}"));
            let grant = Grant { key: key.public(), name, kind: Kind::Agent, admin: false, vouch: false };
            let agent = admin.cluster().client_for(key, admin.grant(grant).await?.op);
            agent.observe(&admin.token()).map(|()| agent)
        };
        let writers = try_join_all((0..writers).map(enrol)).await?;
        let files = listed.into_iter().filter_map(|it| Some(it.file?.0)).collect();
        Ok(Self { admin, writers, files, written: BTreeSet::new() })
    }

    async fn time(&mut self, name: &str, change: impl Future<Output = Result<Landed>>) -> Result<Landed> {
        let (is_over, files) = (Arc::new(AtomicBool::new(false)), Arc::<[FileId]>::from(&self.files[..]));
        let writers =
            self.writers.iter().map(|it| tokio::spawn(write(it.clone(), files.clone(), is_over.clone())));
        let writers = Vec::from_iter(writers);
        let reader = tokio::spawn(compare(self.writers[0].clone(), files, is_over.clone()));
        let (began, landed) = (Instant::now(), change.await?);
        let took = began.elapsed();
        is_over.store(true, Relaxed);
        let (mut waits, mut held) = (Vec::new(), 0);
        for writer in writers {
            for (line, wait) in writer.await.expect("a writer failed")? {
                held += usize::from(line.is_none());
                self.written.extend(line);
                waits.push(wait);
            }
        }
        let cuts = reader.await.expect("a cut had part of a change")?;
        waits.sort_unstable();
        let [median, p99, longest] = [50, 99, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
        println!(
            "{name}: {took:.1?}, whole at {cuts} cuts; {} small changes ({held} held) took {median:.0?}, \
             {p99:.0?} at p99 and {longest:.0?} at most",
            waits.len()
        );
        assert!(!landed.held, "it is held");
        Ok(landed)
    }

    async fn check(self) -> Result<()> {
        let exact = self.admin.at(self.admin.latest().await?);
        let (views, mut lines) = (read(&exact, self.files.iter()).await?, BTreeSet::new());
        for line in views.iter().flat_map(|view| split_lines(&view.lines.text)) {
            assert!(!line.starts_with(b"line") && lines.insert(line), "a line is there twice, or as it was");
        }
        let displaced = Vec::from_iter(self.written.iter().filter(|line| !lines.contains(line.as_bytes())));
        let mut held = Vec::new();
        for outline in exact.list_conflicts(Default::default()).try_collect::<Vec<_>>().await? {
            let contenders = exact.sides(&outline.seen).await?.contenders;
            held.extend(contenders.into_iter().flat_map(|it| it.sides).filter_map(|side| side.text));
        }
        let held = BTreeSet::from_iter(held.iter().flat_map(|text| split_lines(text)));
        assert!(displaced.iter().all(|line| held.contains(line.as_bytes())), "a line is lost");
        println!("of {} lines that landed, {} are now in a conflict", self.written.len(), displaced.len());
        Ok(())
    }
}

/// Appends to one file, or one time in ten to two. Gives each line, unless it was held, and how long it took.
async fn write(
    client: Client,
    files: Arc<[FileId]>,
    is_over: Arc<AtomicBool>,
) -> Result<Vec<(Option<String>, Duration)>> {
    let mut done = Vec::new();
    while !is_over.load(Relaxed) {
        let (began, first) = (Instant::now(), rand::random::<u32>() as usize % (files.len() - 1));
        let views =
            read(&client, files[first..].iter().take(if done.len() % 10 == 9 { 2 } else { 1 })).await?;
        let lines = Vec::from_iter(views.iter().map(|_| format!("{}\n", rand::random::<u64>())));
        let append = |(view, line): (FileView, &String)| {
            let end = view.total_lines;
            Change::To(view.into(), Wish::Splice(end..end, line.clone().into()))
        };
        let landed =
            client.land(client.plan(views.into_iter().zip(&lines).map(append).collect()).await?, "").await?;
        done.push(((!landed.held).then(|| lines[0].clone()), began.elapsed()));
        tokio::time::sleep(PAUSE).await;
    }
    Ok(done)
}

/// Counts the cuts at which it found files from all over the tree in one directory and one format.
async fn compare(client: Client, files: Arc<[FileId]>, is_over: Arc<AtomicBool>) -> Result<usize> {
    let mut cuts = 0;
    while !is_over.load(Relaxed) {
        let exact = client.at(client.latest().await?);
        let views = read(&exact, files.iter().step_by(files.len().div_ceil(SAMPLED))).await?;
        let state = |view: &FileView| (view.last_entry.path.directories().min(), view.lines.text[0]);
        assert_eq!(BTreeSet::from_iter(views.iter().map(state)).len(), 1);
        cuts += 1;
        tokio::time::sleep(PAUSE).await;
    }
    Ok(cuts)
}
