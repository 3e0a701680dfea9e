"""A key file is pasted into long notes, quoted in JSON, saved as UTF-16 or encoded for a manifest, and a cluster's secrets get
a comment and CRLF. Each is offered through a working copy, both imports, Python, MCP and HTTP, on main and on a branch.
Wrong: one of them lands. Right: none does."""

import base64

from desk import *

ada, wrong = up(), []
create(ada, {"old": "old\n"})
new_key("ci"), ada.start_branch("topic")
text = (ROOT / "ci.key").read_text()
FORMS = {
    "notes": f"{numbers(5000)}```\n{text}```\n".encode(),
    "quoted": json.dumps({"key": text}).encode(),
    "utf-16": text.encode("utf-16"),
    "manifest": b"data:\n  key: " + base64.b64encode(text.encode()) + b"\n",
    "cluster": b"# A copy\r\n"
    + next((ROOT / "c").rglob("secrets.toml")).read_bytes().replace(b"\n", b"\r\n"),
}
mcp, web = Mcp(), Http()
mcp("read", path="old")
cli("clone", os.environ["OGV_URL"], "copy")
for name, form in FORMS.items():
    for repo in ada, ada.on("topic"):
        for change in ogv.create(name, form), repo.read("old").write(form):
            with contextlib.suppress(ogv.Error):
                repo.land(change, message="Key")
    if name != "utf-16":
        mcp("write", path=name, content=form.decode(), message="Key")
        mcp("edit", path="old", old="old\n", new=form.decode(), message="Key")
        web.land(create=[{"path": name, "text": form.decode()}])
    put(f"copy/{name}", form), put(f"plain-{name}/{name}", form), put(f"git/{name}", form)
    run("land", "-m", "Key", name, cwd=ROOT / "copy")
    run("import", f"plain-{name}", "--ignored")
(
    git(ROOT / "git", "init", "-qb", "main"),
    git(ROOT / "git", "add", "-A"),
    git(ROOT / "git", "commit", "-qm", "Keys"),
)
cli("git", "import", "git")
ada.latest()
found = [{file.path: file.data for file in repo.checkout()} for repo in (ada, ada.on("topic"))]
verdict(
    all(it == {"old": b"old\n"} for it in found),
    [{path: len(data) for path, data in it.items()} for it in found],
)
