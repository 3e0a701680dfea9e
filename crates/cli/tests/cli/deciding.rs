//! `ogv undo` and `ogv resolve`, on a running cluster.

use std::collections::BTreeSet;
use std::process::Stdio;

use futures::TryStreamExt;
use ogv_client::{Client, Home, Options, read_key};
use ogv_core::{Entry, FileView, Mode, OpId, RepoPath};
use ogv_edit::Draft;

use crate::harness::Cluster;

/// A newly granted agent's client.
async fn agent(cluster: &Cluster, name: &str) -> Client {
    cluster.agent(name);
    let key = read_key(&cluster.ogv.dir.join(format!("{name}.key"))).unwrap();
    let home = Home(cluster.ogv.dir.join("home"));
    home.connect(&cluster.nodes[0].url, key, Options::default()).await.unwrap()
}

async fn create(client: &Client, path: &str, text: &'static str) -> OpId {
    let mut draft = Draft::new();
    draft.create(Entry { path: path.into(), mode: Mode::File }, text).unwrap();
    client.land(draft, "create").await.unwrap().op
}

async fn read(client: &Client, path: &str) -> FileView {
    client.latest().await.unwrap();
    client.read_path(path).await.unwrap()
}

async fn write(client: &Client, view: &FileView, text: &str) -> OpId {
    let mut draft = Draft::new();
    draft.write(view, text.to_owned()).unwrap();
    client.land(draft, "write").await.unwrap().op
}

/// Creates a file, and writes each of `rivals` over that first version.
async fn contest(client: &Client, path: &str, base: &'static str, rivals: &[&str]) {
    create(client, path, base).await;
    let view = read(client, path).await;
    for text in rivals {
        write(client, &view, text).await;
    }
}

async fn blame(client: &Client, path: &str) -> String {
    let view = read(client, path).await;
    let authors = client.authors_of(&view).await.unwrap();
    let lines = std::str::from_utf8(&view.lines.text).unwrap().lines().zip(view.authors(&view.lines));
    lines
        .map(|(line, by)| format!("{line}@{}", authors.get(by.author).grant.name))
        .collect::<Vec<_>>()
        .join(" ")
}

async fn conflicted(client: &Client) -> BTreeSet<String> {
    client.latest().await.unwrap();
    client
        .conflicted(RepoPath::default(), None)
        .map_ok(|file| file.path.to_string())
        .try_collect()
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn undo_takes_back_an_operation_a_run_or_an_author() {
    let cluster = Cluster::up(&[]);
    let (ann, bot) = (agent(&cluster, "ann").await, agent(&cluster, "bot").await);
    create(&ann, "f", "p\nq\nr\n").await;
    let first = write(&bot, &read(&bot, "f").await, "x\nq\nr\n").await;
    let run = bot.with_labels([("run".into(), "7".into())].into());
    write(&run, &read(&run, "f").await, "x\nq\ny\n").await;
    create(&run, "junk", "junk\n").await;
    write(&ann, &read(&ann, "f").await, "x\nq\ny\nlater\n").await;

    let undo = cluster.ogv.json(&["undo", &first.short()]);
    assert_eq!(blame(&ann, "f").await, "p@ann q@ann y@bot later@ann");
    assert_eq!(cluster.ogv.error(&["undo", &first.short()])["code"], "invalid");
    cluster.ogv.ok(&["undo", undo["op"].as_str().unwrap()]);

    cluster.ogv.ok(&["undo", "--label", "run=7"]);
    assert_eq!(blame(&ann, "f").await, "x@bot q@ann r@ann later@ann");
    assert!(ann.read_path("junk").await.is_err());

    cluster.ogv.ok(&["undo", "--author", "bot"]);
    assert_eq!(blame(&ann, "f").await, "p@ann q@ann r@ann later@ann");
    assert_eq!(cluster.ogv.error(&["undo", "--author", "nobody"])["code"], "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn undo_takes_back_every_part_of_a_large_change() {
    let cluster = Cluster::single();
    let (ann, bot) = (agent(&cluster, "ann").await, agent(&cluster, "bot").await);
    let (paths, mut draft) = (Vec::from_iter((0..40).map(|n| format!("f{n}"))), Draft::new());
    for path in &paths {
        create(&ann, path, "old\n").await;
        draft.write(&read(&bot, path).await, "new\n").unwrap();
    }
    cluster.ogv.ok(&["undo", &bot.land(draft, "reformat").await.unwrap().op.short()]);
    for path in &paths {
        assert_eq!(blame(&ann, path).await, "old@ann");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resolve_follows_its_rules_and_leaves_the_rest() {
    let cluster = Cluster::single();
    let ann = agent(&cluster, "ann").await;
    contest(&ann, "lib/CHANGES", "log\nend\n", &["log\na\nend\n", "log\nb\nend\n"]).await;
    contest(&ann, "a.toml", "size = [1, 1]\n", &["size = [2, 1]\n", "size = [1, 3]\n"]).await;
    contest(&ann, "clash.toml", "n = 1\n", &["n = 2\n", "n = 3\n"]).await;
    contest(&ann, "$(exit 1) x.set", "m\n", &["m\nz\n", "m\nn\n", "m\no\n"]).await;
    contest(&ann, "refused.txt", "v\n", &["w\n", "x\n"]).await;
    contest(&ann, "unruled", "v\n", &["w\n", "x\n"]).await;

    let sort = r#"*.set=run:sort -u "$OURS" "$THEIRS" >"$MERGED""#;
    let done =
        cluster.ogv.json(&["resolve", "--once", "CHANGES=all", "*.toml=words", sort, "*.txt=run:false"]);
    assert_eq!((&done["decisions"], &done["open"]), (&3.into(), &3.into()));
    let changes = blame(&ann, "lib/CHANGES").await;
    assert!(["log@ann a@ann b@ann end@ann", "log@ann b@ann a@ann end@ann"].contains(&&*changes), "{changes}");
    assert_eq!(read(&ann, "a.toml").await.lines.text, "size = [2, 3]\n");
    assert_eq!(blame(&ann, "$(exit 1) x.set").await, "m@ann n@ann o@ann z@ann");
    assert_eq!(Vec::from_iter(conflicted(&ann).await), ["clash.toml", "refused.txt", "unruled"]);

    assert_eq!(cluster.ogv.error(&["resolve", "--once", "*.txt=run:true"])["code"], "invalid");
    assert_eq!(cluster.ogv.run(&["resolve", "*.txt=guess"]).code, Some(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_bots_neither_fight_nor_double_text() {
    let cluster = Cluster::up(&["--round-trips", "60,100,150"]);
    let ann = agent(&cluster, "ann").await;
    create(&ann, "log", "log\n").await;
    contest(&ann, "size", "a b c\n", &["x b c\n", "a y c\n", "a b z\n"]).await;
    let mut bots = [0, 1].map(|node| {
        let bot = cluster.agent(&format!("bot{node}")).with("OGV_URL", &cluster.nodes[node].url);
        tokio::process::Command::from(bot.command(&["resolve", "log=all", "size=words"]))
    });
    let _running = bots.each_mut().map(|bot| bot.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap());

    let appends = (0..20).map(|writer| {
        let ann = ann.clone();
        async move {
            for line in 0..5 {
                let (view, mut draft) = (ann.read_path("log").await.unwrap(), Draft::new());
                draft
                    .splice(&view, view.total_lines..view.total_lines, format!("{writer}.{line}\n"))
                    .unwrap();
                ann.land(draft, "append").await.unwrap();
            }
        }
    });
    futures::future::join_all(appends).await;
    // Calm is a whole wait in which no operation comes, with nothing open.
    let calm = async {
        while !conflicted(&ann).await.is_empty() || ann.cut().await.unwrap().0 != quiet_cut(&ann).await {}
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), calm).await.expect("the bots come to rest");

    let log = read(&ann, "log").await;
    assert_eq!(log.total_lines, 101);
    assert_eq!(BTreeSet::from_iter(ogv_core::split_lines(&log.lines.text)).len(), 101);
    assert_eq!(read(&ann, "size").await.lines.text, "x y z\n");
}

async fn quiet_cut(client: &Client) -> ogv_core::Cut {
    client.wait().await.unwrap();
    client.cut().await.unwrap().0
}
