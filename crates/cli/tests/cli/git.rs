//! `ogv git`, beside the `git` program.

use std::process::{Command, Output};

use crate::harness::{Cluster, Ogv};

fn try_git(ogv: &Ogv, args: &[&str]) -> Output {
    let mut command = Command::new("git");
    command.args(["-c", "user.name=Ana", "-c", "user.email=ana@example.org", "-C", "source"]).args(args);
    command.env("GIT_CONFIG_GLOBAL", "/dev/null").env_remove("GIT_DIR").env_remove("GIT_INDEX_FILE");
    command.current_dir(&ogv.dir).output().unwrap()
}

fn git(ogv: &Ogv, args: &[&str]) -> String {
    let output = try_git(ogv, args);
    assert!(output.status.success(), "git {args:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

fn commit(ogv: &Ogv, text: &str) -> String {
    ogv.write("source/f", text);
    git(ogv, &["add", "."]);
    git(ogv, &["commit", "-m", text]);
    git(ogv, &["rev-parse", "HEAD"])
}

#[test]
fn a_history_goes_in_and_any_of_its_trees_comes_out() {
    let cluster = Cluster::up(&[]);
    let ogv = &cluster.at(0);
    ogv.write("source/f", "");
    assert_eq!(ogv.error(&["git", "import", "source"])["code"], "io");
    git(ogv, &["init", "--initial-branch", "main"]);
    assert_eq!(ogv.error(&["git", "import", "source"])["code"], "not_found");

    let first = commit(ogv, "one\n");
    assert!(ogv.ok(&["git", "import", "source"]).contains("vouches for the authors"));
    commit(ogv, "one\ntwo\n");
    assert_eq!(cluster.at(1).json(&["git", "import", "source"])["commits"], 1);
    assert_eq!(cluster.at(2).json(&["git", "import", "source"])["commits"], 0);

    let token = ogv.ok(&["git", "at", &first[..7]]);
    let exported = ogv.json(&["git", "export", "source/copy.git", "--at", token.trim()]);
    let tree = format!("{}^{{tree}}", exported["commit"].as_str().unwrap());
    assert_eq!(git(ogv, &["-C", "copy.git", "rev-parse", &tree]), git(ogv, &["rev-parse", "HEAD~^{tree}"]));
    assert_eq!(git(ogv, &["-C", "copy.git", "show", "HEAD:f"]), "one");
    git(ogv, &["-C", "copy.git", "fsck", "--strict"]);

    let refused = ogv.error(&["git", "export", "source", "--branch", "main"]);
    assert!(refused["message"].as_str().unwrap().contains("is checked out"));
    for branch in ["--branch=HEAD", "--branch=-x", "--branch=a..b"] {
        assert_eq!(ogv.error(&["git", "export", "source", branch])["code"], "invalid");
    }
    ogv.ok(&["git", "export", "source"]);
    assert_eq!(git(ogv, &["diff", "main", "ogv"]), "");
    let log = ogv.ok(&["log"]);
    assert!(log.contains(&format!(" git.commit={}\n", &first[..12])) && !log.contains("git.number"), "{log}");

    // Set by hand, as Git before 2.45 cannot make one.
    git(ogv, &["config", "core.repositoryFormatVersion", "1"]);
    git(ogv, &["config", "extensions.refStorage", "reftable"]);
    for command in ["import", "export"] {
        assert!(ogv.error(&["git", command, "source"])["message"].to_string().contains("--ref-format=files"));
    }
}

#[test]
fn importing_a_working_tree_leaves_out_what_only_git_ignores() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    ogv.write("source/.gitignore", ".env\nout/\n");
    ["source/.env", "source/out/built", "source/out/kept"].iter().for_each(|path| ogv.write(path, "x\n"));
    git(ogv, &["init"]);
    let before_any_commit = cluster.another(&["--nodes", "1"]);
    let source = ogv.dir.join("source").display().to_string();
    assert_eq!(before_any_commit.ogv.json(&["import", &source])["files"], 1);

    git(ogv, &["add", "--force", "out/kept"]);
    commit(ogv, "one\n");
    ogv.write("source/new", "x\n");
    let skipped = ogv.json(&["import", "source"])["skipped"].take();
    let skipped =
        Vec::from_iter(skipped.as_array().unwrap().iter().map(|each| each["path"].as_str().unwrap()));
    assert_eq!(skipped, [".env", ".git", "out/built"]);
    assert_eq!(ogv.ok(&["ls"]), ".gitignore\nf\nnew\nout/kept\n");
    assert_eq!(cluster.another(&["--nodes", "1"]).ogv.json(&["import", &source, "--ignored"])["files"], 6);
}

#[test]
fn every_rule_of_gits_holds_below_the_top_and_in_a_nested_repository() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv.with("HOME", cluster.ogv.dir.display());
    ogv.write("source/.gitignore", "*.env\n/apps/shop/anchored\n/plain\n");
    ogv.write("source/apps/.gitignore", "!public.env\nshop/out/\n");
    git(ogv, &["init"]);
    ogv.write("source/.git/info/exclude", "private\n");
    ogv.write(".config/git/ignore", "*.swp\n");
    let files =
        ["a.env", "a.swp", "anchored", "kept.env", "out/x", "plain", "private", "public.env", "sub/b.env"];
    files.iter().for_each(|path| ogv.write(&format!("source/apps/shop/{path}"), "x\n"));
    git(ogv, &["add", "--force", "apps/shop/kept.env"]);
    git(ogv, &["commit", "-m", "Keep"]);
    ogv.cd("source/apps/shop").ok(&["import", "."]);
    assert_eq!(ogv.ok(&["ls"]), "kept.env\nplain\npublic.env\n");

    ogv.write(".gitconfig", "[core]\nexcludesFile = ~/mine\n");
    ogv.write("mine", "plain\n");
    ogv.write("outer/.gitignore", "*.swp\n");
    std::fs::rename(ogv.dir.join("source"), ogv.dir.join("outer/inner")).unwrap();
    ogv.ok(&["import", "outer"]);
    assert_eq!(
        ogv.ok(&["ls", "inner/apps/shop"]).replace("inner/apps/shop/", ""),
        "a.swp\nkept.env\npublic.env\n"
    );
}

#[test]
fn imports_that_start_together_take_turns() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    ogv.write("source/f", "");
    git(ogv, &["init"]);
    (0..10).for_each(|number| drop(commit(ogv, &format!("{number}\n"))));
    let importers = ["a", "b", "c"].map(|name| {
        ogv.ok(&["key", "new", name, "--name", name, "--vouch"]);
        ogv.with("OGV_KEY", name)
    });
    let commits = std::thread::scope(|scope| {
        let running = importers.each_ref().map(|it| scope.spawn(|| it.json(&["git", "import", "source"])));
        running.map(|it| it.join().unwrap()["commits"].as_u64().unwrap())
    });
    assert_eq!(commits.iter().sum::<u64>(), 10);
    assert_eq!((ogv.ok(&["cat", "f"]), ogv.ok(&["conflicts"])), ("9\n".into(), "No open conflicts\n".into()));
}

#[test]
fn an_export_deletes_nothing_that_the_import_left_and_waits_for_a_rebase() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    ogv.write("source/fixture/.ogv/token", "x\n");
    git(ogv, &["init", "--initial-branch", "main"]);
    commit(ogv, "one\n");
    assert_eq!(ogv.json(&["git", "import", "source"])["lfs"], false);
    ogv.write("source/models/.gitattributes", "*.bin filter=lfs diff=lfs merge=lfs -text\n");
    commit(ogv, "two\n");
    assert!(ogv.run(&["git", "import", "source"]).stderr.contains("warning: files in Git LFS"));

    ogv.ok(&["git", "export", "source"]);
    assert_eq!(git(ogv, &["diff", "main", "ogv"]), "");
    git(ogv, &["-c", "sequence.editor=echo break >", "rebase", "--interactive", "main~", "ogv"]);
    assert!(ogv.error(&["git", "export", "source"])["message"].to_string().contains("being rebased"));
    ogv.ok(&["git", "export", "source", "--branch", "other"]);
}

#[test]
fn an_export_refuses_what_git_fsck_would() {
    let module = |name: &str, setting: &str| format!("[submodule \"{name}\"]\n\t{setting}\n");
    let url = |url: &str| (".gitmodules", module("a", &format!("url = {url}")));
    let sound =
        ["../b.git", "git@example.org:a.git", "https://me@example.org:8443/a%20b/../c", "https://[::1]/a"];
    let unsound =
        ["-x", "./a%0Ab", "../../:x", "https:///a", "https://example.org/%0a", "http::example.org/a"];
    let others = [
        (".gitmodules", module("../a", "path = a")),
        ("deep/.GitModules", module("a", "path = -a")),
        ("gitmod~1", module("a", "update = !true")),
        (".gitmodules/f", "x\n".into()),
        (".gitattributes/f", "x\n".into()),
        (".gitattributes", "x".repeat(2048)),
    ];
    let accepted =
        sound.map(url).into_iter().chain([(".gitattributes", "x".repeat(2047))]).map(|it| (it, true));
    let refused = unsound.map(url).into_iter().chain(others).map(|it| (it, false));

    let cluster = Cluster::single();
    for (number, ((path, text), is_sound)) in accepted.chain(refused).enumerate() {
        let ogv = &cluster.ogv.cd(&number.to_string());
        ogv.write(&format!("source/{path}"), &text);
        let op = ogv.json(&["import", "source"])["op"].take();
        git(ogv, &["init"]);
        let exported = ogv.run(&["git", "export", "source"]);
        assert_eq!(exported.code == Some(0), is_sound, "{path}: {text}: {exported:?}");
        assert_eq!(exported.stderr.contains("Git would reject"), !is_sound, "{exported:?}");
        git(ogv, &["fsck", "--strict"]);

        commit(ogv, "As Git would have had it\n");
        assert_eq!(try_git(ogv, &["fsck"]).status.success(), is_sound, "{path}: {text}");
        ogv.ok(&["undo", op.as_str().unwrap()]);
    }
}
