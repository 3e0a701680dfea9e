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
    let pointer = format!("version https://git-lfs.github.com/spec/v1\noid sha256:{:064}\nsize 1\n", 0);
    ogv.write("source/models/a.bin", &pointer);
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

/// `source` with one commit of `files` is imported, and `work` is a working copy.
fn imported(files: &[(&str, &str)]) -> (Cluster, Ogv) {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    files.iter().for_each(|(path, text)| ogv.write(&format!("source/{path}"), text));
    git(ogv, &["init", "--initial-branch=main"]);
    git(ogv, &["add", "."]);
    git(ogv, &["commit", "-m", "Start"]);
    ogv.ok(&["git", "import", "source"]);
    ogv.ok(&["clone", &cluster.nodes[0].url, "work"]);
    let work = ogv.cd("work");
    (cluster, work)
}

impl Ogv {
    fn land_file(&self, path: &str, bytes: impl AsRef<[u8]>) {
        self.write(path, bytes);
        self.ok(&["land", "-m", &format!("Write {path}")]);
    }
}

#[test]
fn an_export_is_clean_in_git_whatever_its_attributes_say() {
    let (cluster, work) = imported(&[(".gitattributes", "*.bat text eol=crlf\n*.bin filter=lfs -text\n")]);
    let (ogv, large) = (&cluster.ogv, vec![0; 100_000]);
    work.write("d/small.bin", "\0small");
    work.write("large.bin", &large);
    work.write("d/later.txt", "a\r\n");
    work.land_file("run.bat", "echo\r\n");
    ogv.ok(&["git", "export", "source"]);
    work.land_file("d/.gitattributes", "*.txt text\n");
    ogv.ok(&["git", "export", "source"]);
    git(ogv, &["switch", "--detach", "ogv"]);
    git(ogv, &["add", "--renormalize", "."]);
    assert_eq!(
        (git(ogv, &["status", "--short"]), ogv.read("source/run.bat")),
        (String::new(), "echo\r\n".into())
    );
    for (path, bytes) in [("d/small.bin", &b"\0small"[..]), ("large.bin", &large)] {
        let pointer = git(ogv, &["show", &format!("ogv:{path}")]);
        let id = &pointer.split_once("sha256:").unwrap().1[..64];
        let stored = ogv.dir.join(format!("source/.git/lfs/objects/{}/{}/{id}", &id[..2], &id[2..4]));
        assert!(
            std::fs::read(stored).unwrap() == bytes && pointer.ends_with(&format!("size {}", bytes.len()))
        );
    }

    work.land_file("d/.gitattributes", "*.txt filter=crypt\n");
    let refusal = ogv.error(&["git", "export", "source"])["message"].to_string();
    assert!(refusal.contains("d/later.txt") && refusal.contains("crypt"), "{refusal}");
}

#[test]
fn a_submodule_is_back_once_nothing_is_in_its_way() {
    let (cluster, work) = imported(&[("f", "a\n")]);
    let ogv = &cluster.ogv;
    git(ogv, &["update-index", "--add", "--cacheinfo", &format!("160000,{},vendor/lib", "1".repeat(40))]);
    git(ogv, &["commit", "-m", "Add a submodule"]);
    ogv.ok(&["git", "import", "source"]);
    for path in ["vendor/lib/inside", "vendor"] {
        work.land_file(path, "x\n");
        ogv.ok(&["git", "export", "source"]);
        assert_eq!(git(ogv, &["ls-tree", "-r", "--name-only", "ogv"]), format!("f\n{path}"));
        std::fs::remove_dir_all(work.dir.join("vendor"))
            .or_else(|_| std::fs::remove_file(work.dir.join(path)))
            .unwrap();
        work.ok(&["land", "-m", "Remove it"]);
        ogv.ok(&["git", "export", "source"]);
        assert_eq!(git(ogv, &["diff", "main", "ogv"]), "");
    }
}

#[test]
fn an_export_is_refused_where_git_would_refuse_a_branch() {
    let (cluster, _) = imported(&[("f", "a\n")]);
    let ogv = &cluster.ogv;
    git(ogv, &["branch", "ogv/trial"]);
    git(ogv, &["pack-refs", "--all"]);
    for branch in ["ogv", "ogv/trial/more"] {
        assert!(
            ogv.error(&["git", "export", "source", "--branch", branch])["message"]
                .to_string()
                .contains("beside")
        );
    }
    // Only root can give a directory away.
    if ["source", "source/.git"]
        .iter()
        .all(|it| std::os::unix::fs::chown(ogv.dir.join(it), Some(4321), None).is_ok())
    {
        assert_eq!(ogv.error(&["git", "export", "source", "--branch", "other"])["code"], "forbidden");
    }
}

#[test]
fn grafts_are_followed_and_a_repository_that_cannot_be_read_is_called_one() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    ogv.write("source/f", "");
    git(ogv, &["init"]);
    let [first, _, last] = ["a\n", "b\n", "c\n"].map(|text| commit(ogv, text));
    ogv.write("source/.git/info/grafts", format!("# The second is left out.\r\n{last} {first}\r\n"));
    assert_eq!(ogv.json(&["git", "import", "source"])["commits"], 2);

    git(ogv, &["config", "core.repositoryFormatVersion", "1"]);
    git(ogv, &["config", "extensions.compatObjectFormat", "sha256"]);
    let refusal = ogv.error(&["git", "import", "source"])["message"].to_string();
    assert!(refusal.contains("compatObjectFormat") && !refusal.contains("not a Git repository"), "{refusal}");
}

#[test]
fn a_mirror_has_each_change_with_its_author_and_goes_on_after_a_stop() {
    let (cluster, _) = imported(&[("f", "a\nb\nc\n")]);
    let (ogv, url) = (&cluster.ogv, &cluster.nodes[0].url);
    let [ann, bob] = ["ann", "bob"].map(|name| {
        cluster.agent(name).ok(&["clone", url, name]);
        cluster.ogv.cd(name)
    });
    let follow_until = |subject: &str, work: &dyn Fn()| {
        let mut following = ogv.command(&["git", "export", "source", "--follow"]).spawn().unwrap();
        work();
        let log = || String::from_utf8(try_git(ogv, &["log", "--format=%s", "ogv"]).stdout).unwrap();
        crate::harness::eventually("the mirror has it", || log().contains(subject).then_some(()));
        following.kill().unwrap();
        following.wait().unwrap();
    };
    ann.land_file("f", "ann\nb\nc\n");
    follow_until("Write g", &|| {
        bob.land_file("f", "a\nb\nbob\n");
        ann.land_file("g", "ann\n");
    });
    // A file that Git rejects is passed over once it is gone.
    bob.land_file(".gitmodules", "[submodule \"a\"]\npath = -a\n");
    std::fs::remove_file(bob.dir.join(".gitmodules")).unwrap();
    bob.land_file("h", "bob\n");
    follow_until("Write last", &|| {
        let has_h = || try_git(ogv, &["cat-file", "-e", "ogv:h"]).status.success().then_some(());
        crate::harness::eventually("the mirror has gone on", has_h);
        ann.land_file("last", "ann\n");
    });
    let blame = git(ogv, &["blame", "--line-porcelain", "ogv", "--", "f"]);
    assert_eq!(
        Vec::from_iter(blame.lines().filter_map(|line| line.strip_prefix("author "))),
        ["ann", "Ana", "bob"]
    );
    git(ogv, &["fsck", "--strict"]);
}
