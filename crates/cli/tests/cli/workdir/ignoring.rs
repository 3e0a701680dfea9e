//! Which untracked files a land takes.

use std::process::Command;

use super::*;

impl Ogv {
    pub(super) fn skipped(&self) -> Vec<String> {
        strings(&self.json(&["status"])["skipped"], "path")
    }
}

#[test]
fn patterns_mean_what_they_mean_to_git() {
    let (cluster, ann, _) = story(&[]);
    let rules = b"Icon\r\r\n/{{name}}/local.py\nkey[[:digit:]].pem\n*.{js,map}\ncaf\xe9\ntab\t\nspace\\ \n\
                  trimmed  \n\\#hash\n$dollar\n[!a].o\n[unclosed\ndeep/**/leaf\nall/**\n!all/but\n";
    ann.write(".gitignore", rules);
    let names = "src/Icon/a.tsx|Icon\r|{{name}}/local.py|name/local.py|key1.pem|keyd.pem|a.js|a.{js,map}|tab|tab\t|\
                 space|space |trimmed|#hash|$dollar|a.o|b.o|[unclosed|deep/leaf|deep/a/b/leaf|all/a|all/but";
    names.split('|').for_each(|name| ann.write(name, name));
    fs::write(ann.dir.join(std::ffi::OsStr::from_bytes(b"caf\xe9")), "").unwrap();
    let git = |args: &[&str]| {
        let mut git = Command::new("git");
        git.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).current_dir(&ann.dir);
        git.env("GIT_DIR", cluster.ogv.at("git")).env("GIT_WORK_TREE", &ann.dir);
        String::from_utf8(git.args(args).output().unwrap().stdout).unwrap()
    };
    git(&["init"]);
    ann.land();
    assert_eq!(
        ann.ok(&["ls", "-z"]),
        git(&["ls-files", "-z", "--others", "--exclude-standard", "--exclude=.ogv"])
    );
}

#[test]
fn rules_hold_however_their_file_was_saved() {
    let (_cluster, ann, _) = story(&[]);
    ann.put("a.log", "a").put(".env", "secret");
    let utf16 = Vec::from_iter("\u{feff}*.log\r\n.env\r\n".encode_utf16().flat_map(u16::to_le_bytes));
    for rules in [&utf16[..], b"*.log\r.env\r", b"\xef\xbb\xbf*.log\r\n.env", b"# caf\xe9\n*.log \n.env\r"] {
        ann.write(".gitignore", rules);
        assert_eq!(ann.changes(), ["added .gitignore"], "{rules:?}");
    }
}

#[test]
fn what_the_user_has_git_ignore_is_not_landed() {
    let (cluster, ann, _) = story(&[(".gitignore", "!shared.env")]);
    let ann = ann.with("HOME", cluster.ogv.dir.display());
    ann.put("app/my.env", "x").put("shared.env", "x").put(".f.swp", "x");
    ann.put("vendor/.git/info/exclude", "/notes").put("vendor/notes", "x");
    cluster.ogv.put(".config/git/ignore", "*.env");
    assert_eq!(ann.changes(), ["added .f.swp", "added shared.env"]);
    cluster.ogv.put("rules", "*.env *.swp").write(".gitconfig", "[core]\n\texcludesFile = ~/rules\n");
    ann.land();
    assert_eq!(ann.ok(&["ls"]), lines(".gitignore shared.env"));

    let other = cluster.another(&["--nodes", "1"]);
    other.ogv.with("HOME", cluster.ogv.dir.display()).ok(&["import", ann.dir.to_str().unwrap()]);
    assert_eq!(other.ogv.ok(&["ls"]), lines(".gitignore shared.env"));
}

#[test]
fn naming_an_ignored_file_is_refused_unless_it_is_meant() {
    let (_cluster, ann, _) = story(&[(".gitignore", "*.log out/"), ("f", "a")]);
    ann.put("f", "b").put("a.log", "a").put("b.log", "b").put("out/kept", "k").put("out/built", "b");
    for path in ["a.log", "out/kept", "out"] {
        assert!(ann.error(&["land", "-m", "M", "f", path])["message"].to_string().contains("--ignored"));
    }
    assert_eq!(ann.run(&["land", "-m", "M", "--ignored"]).code, Some(2));
    ann.ok(&["land", "-m", "M", "--ignored", "a.log", "out/kept"]);
    assert_eq!(ann.ok(&["ls"]), lines(".gitignore a.log f out/kept"));
    assert_eq!(ann.changes(), ["modified f"]);
}

#[test]
fn a_sync_that_takes_a_rule_away_does_not_publish_what_it_hid() {
    let (cluster, ann, bob) =
        story(&[(".gitignore", "*.log"), ("app/.gitignore", ".env out/"), ("app/f", "f")]);
    bob.put("app/.env", "secret").put("app/out/built", "b").put("a.log", "a");
    ann.ok(&["mv", "app", "shop"]);
    ann.land();
    bob.ok(&["sync"]);
    bob.put("app/new", "n").land();
    assert_eq!(bob.skipped(), ["app/.env", "app/out"]);
    let files = ".gitignore app/new shop/.gitignore shop/f";
    assert_eq!(bob.ok(&["ls"]), lines(files));
    assert_eq!(bob.json(&["land", "-m", "M", "app"])["op"], Value::Null);
    let other = cluster.another(&["--nodes", "1"]);
    other.ogv.ok(&["import", bob.dir.to_str().unwrap()]);
    assert_eq!(other.ogv.ok(&["ls"]), lines(files));

    bob.ok(&["land", "-m", "M", "app/out"]);
    // A rule that the user removes is their own doing.
    bob.put("app/out/more", "m").put(".gitignore", "");
    assert_eq!(bob.changes(), ["modified .gitignore", "added a.log", "added app/out/more"]);
    assert_eq!(bob.skipped(), ["app/.env"]);
}

#[test]
fn a_move_or_a_rule_above_a_partial_clone_publishes_nothing_either() {
    let (cluster, ann, bob) = story(&[(".gitignore", "/app/.env"), ("app/f", "f")]);
    bob.ok(&["clone", &cluster.nodes[0].url, "../part", "--only", "app"]);
    let part = bob.cd("../part");
    part.put("app/.env", "secret");
    ann.put("app/.env", "secret").ok(&["mv", "app", "shop"]);
    assert_eq!((ann.changes().len(), ann.skipped()), (1, vec!["shop/.env".into()]));
    bob.put(".gitignore", "").land();
    part.ok(&["sync"]);
    part.assert_clean();
    assert_eq!(part.skipped(), ["app/.env"]);
}

#[test]
fn the_users_rules_hold_under_a_condition_and_from_a_subdirectory() {
    let (cluster, ann, _) = story(&[("d/f", "f")]);
    let ann = ann.with("HOME", cluster.ogv.dir.display());
    cluster.ogv.write(".gitconfig", "[includeIf \"gitdir:~/ann/\"]\n\tpath = work\n");
    cluster.ogv.write("work", "[core]\n\texcludesFile = .mine\n");
    ann.put(".mine", ".mine notes").put("notes", "n").put("d/notes", "n");
    ann.cd("d").assert_clean();
}

#[test]
fn a_plain_move_takes_no_file_from_under_its_rule() {
    let rules = [(".gitignore", "/app/local /app/out/ /token"), ("lib/.gitignore", "creds")];
    let (_cluster, ann, _) = story(&[&rules[..], &[("app/f", "f"), ("lib/g", "g")]].concat());
    ann.put("app/local", "s").put("app/out/a", "a").put("app/out/b", "b").put("lib/creds", "s");
    fs::rename(ann.at("app"), ann.at("shop")).unwrap();
    fs::rename(ann.at("lib/.gitignore"), ann.at("shop/.gitignore")).unwrap();
    ann.put("shop/new", "n").land();
    assert_eq!(ann.ok(&["ls"]), lines(".gitignore lib/g shop/.gitignore shop/f shop/new"));
    assert_eq!(ann.skipped(), ["lib/creds", "shop/local", "shop/out"]);

    // A file that is moved by itself is known again if a command saw it hidden.
    ann.put("token", "s");
    crate::harness::eventually("the disk's clock ticks", || {
        let changed = |path| ann.at(path).metadata().unwrap().modified().unwrap();
        ann.assert_clean();
        (changed(".ogv/lock") > changed(".")).then_some(())
    });
    fs::rename(ann.at("token"), ann.at("lib/token.bak")).unwrap();
    ann.assert_clean();
}

#[test]
fn other_tools_obey_the_rules_and_git_passes_over_our_data() {
    let (_cluster, ann, _) = story(&[(".gitignore", "out"), ("f", "word")]);
    assert!(ann.at(".git").is_dir());
    let git = |args: &[&str]| Command::new("git").args(args).current_dir(&ann.dir).output().unwrap().stdout;
    git(&["init"]);
    assert_eq!(git(&["ls-files", "--others", "--exclude-standard"]), b".gitignore\nf\n");
}
