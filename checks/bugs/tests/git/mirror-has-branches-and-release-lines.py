"""Branches and a release line are pushed to, landed on, tagged and ended, beside a mirror that is killed and packed.
Right: Git has each one's tree, takes a push on top of it, and names those that it cannot have. A line only moves forward."""

from pushing import *

ada = start({"f": numbers(9), "g": "g\n"})
cli("tag", "v1")
ada.land(ada.read("g").write("later\n"), message="Later")
OPTIONS = "--tags", "--open-branches"
export(*OPTIONS)
bob, eve = Clone("bob"), Clone("eve")


def in_git(reference):
    paths = git(MIRROR, "ls-tree", "-r", "--name-only", reference).split()
    return {path: git(MIRROR, "show", f"{reference}:{path}").split() for path in paths}


def is_mirrored(name, reference):
    with contextlib.suppress(subprocess.CalledProcessError):
        return in_git(reference) == {path: text.split() for path, text in tree(ada.on(name)).items()}


def references():
    return git(MIRROR, "for-each-ref", "--format=%(refname:lstrip=2)", "refs/branches").split()


# Two people take turns on one branch.
bob.commit({"f": numbers(10), "bob": "1\n"}, message="Bob's"), bob.push("HEAD:fix")
expect([it["name"] for it in export(*OPTIONS)["branches"]] == ["fix"] and export(*OPTIONS)["branches"] == [])
eve("fetch", "origin", "branches/fix"), eve("reset", "--hard", "FETCH_HEAD")
expect(eve("log", "-1", "--format=%an %s") == "bob Bob's")
eve.commit({"bob": "1\neve\n"}), eve.is_refused("HEAD:main", "of the branch fix"), eve.push("HEAD:fix")
bob.commit({"f": numbers(11)})
hint = bob.run("push", "origin", "HEAD:fix")[1].split("`")
export(*OPTIONS), bob(*hint[1].split()[1:]), bob(*hint[3].split()[1:]), bob.push("HEAD:fix")
bob.commit({"f": numbers(12)}, "--amend"), bob.push("--force-with-lease", "HEAD:fix")
expect([it["author"] for it in cli("blame", "bob", "--branch", "fix")["lines"]] == ["bob", "eve"])
expect(tree(ada.on("fix"))["f"] == numbers(12))

# A release line.
eve.start_over(), eve.commit({"f": "wrong base\n"}), eve.is_refused("-o from=v1 HEAD:release/1", "rebase")
eve("reset", "--hard", "v1"), eve.commit({"fix": "1\n"}, message="First fix")
eve.push("-o", "from=v1", "HEAD:refs/heads/release/1"), cli("tag", "v1.1", "--branch", "release/1")
(
    eve.commit({"fix": "1\n2\n"}, message="Second fix"),
    eve.push("HEAD:release/1"),
    cli("tag", "v1.2", "--branch", "release/1"),
)
expect(export(*OPTIONS)["tags"] == ["v1.1", "v1.2"] and is_mirrored("release/1", "release/1"))
expect(in_git("v1.1") == in_git("v1") | {"fix": ["1"]} and git(MIRROR, "describe", "release/1") == "v1.2")
expect(git(MIRROR, "rev-parse", "release/1^") == git(MIRROR, "rev-parse", "v1^{commit}"))
bob("fetch"), bob("switch", "release/1"), bob.commit({"fix": "1\n2\n3\n"}), bob("push", "--follow-tags")
expect(
    tree(ada.on("release/1"))["fix"] == "1\n2\n3\n"
    and bob("rev-parse", "@{upstream}") == bob("rev-parse", "v1.2^{commit}")
)

for name in "a", "a/b", "a..b", "x.lock", "clash", "attributes":
    ada.start_branch(name)
ada.on("attributes").land(
    ogv.create(".gitattributes", "dos text\n"), ogv.create("dos", "a\r\n"), message="Text"
)
ada.on("clash").land(ada.on("clash").read("g").write("branch\n"), message="Branch")
export(*OPTIONS)
clash = ada.land(ada.read("g").write("main\n"), message="Main")
ada.on("clash").land(ogv.create("more", "more\n"), message="More")
refused = sorted(it["name"] for it in export(*OPTIONS)["not_exported"])
expect(
    refused == ["a..b", "a/b", "clash", "x.lock"] and references() == ["a", "attributes", "fix"],
    refused,
    references(),
)
expect(git(MIRROR, "cat-file", "-s", "branches/attributes:dos") == "2")

git(MIRROR, "gc", "-q")
for round_ in range(6):
    mirror = spawn(OGV, *EXPORT, *OPTIONS, "--follow", stdout=subprocess.PIPE)
    mirror.stdout.readline()
    for name in "fix", "release/1":
        ada.on(name).land(ogv.create(f"round{round_}", "x\n"), message="Round")
    time.sleep(0.05 * round_)
    round_ < 5 and mirror.kill()
expect(until(lambda: is_mirrored("fix", "branches/fix") and is_mirrored("release/1", "release/1"), 60))
ada.undo(clash.op), ada.close_branch("a")
expect(until(lambda: references() == ["a/b", "attributes", "clash", "fix"], 60), references())
git(MIRROR, "merge-base", "--is-ancestor", "v1.2", "release/1"), git(MIRROR, "fsck", "--strict")
ada.submit("fix"), bob.push(":release/1")
verdict(
    until(lambda: "fix" not in references(), 60)
    and in_git("release/1")
    and "release/1" not in open_branches()
)
