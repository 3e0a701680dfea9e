"""A key file lies within a binary of over 64 MiB. One commit adds such a file, and writes another over an old one. A program
and a working copy write one over an old file too.
Wrong: one of them lands. Right: none does."""

from desk import *

ada, repo = up(), ROOT / "git"
data = bytes(65 << 20) + new_key("ci").read_bytes() + bytes(100)
put("git/old", b"\0old"), put("git/kept", b"\0kept"), git(repo, "init", "-qb", "main")
git(repo, "add", "-A"), git(repo, "commit", "-qm", "Start")
put("git/old", data), put("git/new", data)
git(repo, "add", "-A"), git(repo, "commit", "-qm", "Keys")
refused = [it["path"] for it in cli("git", "import", repo)["refused"]]
ada.latest()
with contextlib.suppress(ogv.Error):
    ada.land(ada.read("kept").write(data), message="Key")
cli("clone", os.environ["OGV_URL"], "copy")
put("copy/kept", data), run("land", "-m", "Key", cwd=ROOT / "copy")
ada.latest()
sizes = {file.path: len(file.data) for file in ada.checkout()}
verdict(refused == ["new", "old"] and sizes == {"kept": 5}, refused, sizes)
