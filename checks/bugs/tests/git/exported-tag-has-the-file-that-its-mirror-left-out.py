"""A mirror runs with `--tags`. Someone edits a file that `.gitattributes` gives a filter, so the mirror keeps its old version.
A release is then tagged.
Wrong: Git gets that tag, on a commit with the old file. Right: the tag has exactly its tree, or is not made.
`CONTROL=1` has no such attribute."""

# Known issue: A mirror run with `--tags` can tag a commit that has an outdated version of a file needing a Git filter. [wrong answer]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {".gitattributes": "" if CONTROL else "*.ipynb filter=nbstripout\n", "model.ipynb": "rate = 1\n"})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G)

start([OGV, "--json", "git", "export", G, "--follow", "--tags"], stdout=open(ROOT / "rounds", "w"))
rounds = lambda: [json.loads(it) for it in (ROOT / "rounds").read_text().split("\n")[:-1]]
until(rounds, 60) or unset("the mirror did not start")
repo.latest()
repo.land(repo.read("model.ipynb").write("rate = 2\n"), ogv.create("news", "A new rate\n"), message="Fix")
until(lambda: "news" in git(G, "ls-tree", "ogv"), 60) or unset("the mirror lacks the change")
cli("tag", "v1")
until(lambda: any(it["tags"] or it["not_tagged"] for it in rounds()), 60) or unset("the mirror says nothing of the tag")
git(G, "tag") or verdict(True, "the tag was refused")
has = git(G, "show", "v1:model.ipynb")
verdict(has == "rate = 2", f"Git's v1 has {has!r}, and ogv's has {cli('cat', 'model.ipynb', '--at', 'v1')['text']!r}", rounds()[-1])
