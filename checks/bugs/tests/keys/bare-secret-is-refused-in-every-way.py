"""The bare secret of the key that signs is offered through a working copy, both imports, Python, MCP and HTTP, on main and on
a branch: in a new file, in an old one, and within a large binary.
Wrong: one of them lands. Right: none does."""

from desk import *

ada = up()
create(ada, {"old": "old\n"})
ada.start_branch("topic")
secret = json.loads((ROOT / "home/key.json").read_text())["secret"]
FORMS = {
    "bare": secret.encode(),
    "upper": f"KEY={secret.upper()}\n".encode(),
    "large": bytes(5 << 20) + b"\xff" + secret.encode(),
}
mcp, web = Mcp(), Http()
mcp("read", path="old")
cli("clone", os.environ["OGV_URL"], "copy")
for name, form in FORMS.items():
    for repo in ada, ada.on("topic"):
        for change in ogv.create(name, form), repo.read("old").write(form):
            with contextlib.suppress(ogv.Error):
                repo.land(change, message="Key")
    if name != "large":
        mcp("write", path=name, content=form.decode(), message="Key")
        mcp("edit", path="old", old="old\n", new=form.decode(), message="Key")
        web.land(create=[{"path": name, "text": form.decode()}])
    for path in name, "old":
        put(f"copy/{path}", form), run("land", "-m", "Key", path, cwd=ROOT / "copy")
    put(f"plain-{name}/{name}", form), run("import", f"plain-{name}", "--ignored")
    put(f"git-{name}/{name}", form)
    for command in ("init", "-qb", "main"), ("add", "-A"), ("commit", "-qm", "Key"):
        git(ROOT / f"git-{name}", *command)
    run("git", "import", f"git-{name}")
ada.latest()
found = [{file.path: file.data for file in repo.checkout()} for repo in (ada, ada.on("topic"))]
verdict(
    all(it == {"old": b"old\n"} for it in found),
    [{path: len(data) for path, data in it.items()} for it in found],
)
