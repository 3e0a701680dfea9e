"""Git replaces one list by a link, and another by a binary, and that is imported. Bob has not synced, and adds an entry to each.
Wrong: both are `Landed`, with no conflict. His line is now part of the link's target, and of the binary's bytes.
Right: the link and the binary are Git's and his entries are held, or the import holds Git's change and the lists stay text.
`CONTROL=1` has no `.ogvrules`, so they are plain files."""

# Known issue: After a Git import turns a list file into a link or binary, an unsynced entry still lands and corrupts it. [wrong answer]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    cli("git", "import", G)


old = {"NEWS": b"- First\n", "AUTHORS": b"Ada\n"}
commit({".ogvrules": "" if CONTROL else "NEWS=all\nAUTHORS=all\n", **old})
bob = clone("bob", "--key", key("bob"))
(G / "NEWS").unlink(), (G / "NEWS").symlink_to("docs/news.md")
gits = {"NEWS": b"docs/news.md", "AUTHORS": "Ada\n".encode("utf-16")}
commit({"docs/news.md": "# News\n\n* First\n", "AUTHORS": gits["AUTHORS"]})

held = {}
for path, text in old.items():
    put(bob / path, text + b"Bob\n")
    held[path] = cli("land", "-m", "Add an entry", path, cwd=bob)["held"]
repo.latest()
got = {it.path: (it.mode, it.data) for it in repo.checkout() if it.path in old}
is_sound = lambda path: got[path][1] == gits[path] and held[path] or got[path] == ("file", old[path] + b"Bob\n")
verdict(all(map(is_sound, old)), got, f"held: {held}; {len(repo.conflicts())} conflicts")
