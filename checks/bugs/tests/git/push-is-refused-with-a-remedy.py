"""Pushes that would overwrite unseen lines, double a change, leak a secret or pass a rule.
Right: each is refused with its hint, and leaves main and the branches as they were."""

from pushing import *

ada = start(
    {"f": numbers(9), ".gitattributes": "*.txt text\n", "dos.txt": "a\r\n", "NEWS": "a\nb\n", "safe/x": "x\n"}
)
ada.land(ogv.create(".ogvrules", "NEWS=all\n"), message="Rules"), export()
cli("protect", "safe")
bob, eve = Clone("bob"), Clone("eve", key=["--write", "docs"])


def refused(clone, args, *words):
    before = files_of(ada), cli("branch")["branches"]
    clone.is_refused(args, *words)
    expect((files_of(ada), cli("branch")["branches"]) == before, args)
    clone.start_over()


key = (ROOT / "bob.key").read_text()
pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'ab' * 32}\nsize 3\n"
for files, words in [
    ({"dos.txt": "b\n"}, "ogv land"),
    ({"big": pointer}, "LFS"),
    ({"notes": key}, "private key"),
    ({"f": json.loads(key)["secret"]}, "private key"),
    ({"blob": bytes(5 << 20) + key.encode()}, "private key"),
    ({".env": "A=1\n"}, "secret"),
    ({".ogv/x": "x\n"}, ".ogv"),
]:
    for target in "main", "topic":
        bob.commit(files), refused(bob, f"HEAD:{target}", words)
bob.commit({"safe/x": "y\n"}), refused(bob, "HEAD:main", "approval", "push to a branch")
bob("update-index", "--add", "--cacheinfo", f"160000,{'1' * 40},sub"), bob("commit", "-qm", "Sub")
refused(bob, "HEAD:main", "submodule")
bob("tag", "v1"), refused(bob, "v1", "ogv tag"), refused(bob, ":main", "cannot be deleted")
bob.commit({"f": "x\n"}), refused(bob, "HEAD:é", "name"), refused(bob, "-o what HEAD:main", "from=TAG")
refused(bob, bob("commit-tree", "HEAD^{tree}", "-m", "Alone") + ":main", "git rebase origin/main")
expect("only takes pushes" in bob.run("fetch", f"ogv::{os.environ['OGV_URL']}")[1])

# A key's paths are checked before its earlier push gives way.
eve.commit({"docs/a": "a\n"}), eve.push("HEAD:docs")
eve.commit({"f": "eve\n"}), refused(eve, "HEAD:docs", '"f"')
bob.commit({"g": "g\n"}), refused(bob, "--force HEAD:docs", "(fetch first)", "git fetch origin branches/docs")
(
    bob.commit({"g": "g\n"}),
    bob.push("HEAD:one"),
    refused(bob, "HEAD:two", "open on the branch one", "rebase --onto"),
)

# A commit that only says that it is of the newest cut, and one that was made from the mirror's own.
old = bob("rev-parse", "HEAD^{tree}")
(
    ada.land(
        ada.read("f").replace("<4>", "unseen"), ada.read("NEWS").replace("b\n", "b\nada\n"), message="Unseen"
    ),
    export(),
)
bob.start_over()
message = bob("log", "-1", "--format=%B").replace(bob("rev-parse", "HEAD^{tree}"), old)
bob("reset", "-q", "--hard", bob("-c", "user.email=ogv@invalid", "commit-tree", old, "-m", message))
bob.commit({"f": numbers(10)}), refused(bob, "HEAD:main", '"f" is not in')
put(bob.dir / "more", "more\n"), bob("add", "more"), bob("commit", "-q", "--amend", "--no-edit")
refused(bob, "HEAD:main", "made from a commit of the mirror")

# An entry has landed, and its commit gets a new id while the mirror lags.
bob.commit({"NEWS": "a\nbob\nb\nada\n"}), bob.push("HEAD:main")
bob("commit", "-q", "--amend", "-m", "Other words"), refused(bob, "HEAD:main", "(fetch first)", '"bob"')
bob.commit({"NEWS": "a\nwait\n}\nb\nada\n"}), bob.push("HEAD:waits")
bob.commit({"NEWS": "A\nwait\n}\nb\nada\n"}, "--amend"), refused(bob, "HEAD:main", "open on the branch waits")
bob.commit({"NEWS": "a\nnext\n}\nb\nada\n"}), bob.push("HEAD:main")
verdict(sorted(tree(ada)["NEWS"].split()) == ["a", "ada", "b", "bob", "next", "}"], tree(ada))
