"""A key that may only work on branches starts a release line, and calls it after its tag.
Wrong: `git clone --branch v1.0` of the mirror gives its unreviewed code. Right: that gives the tag's files. CONTROL=1 calls the
line `release/1.0`."""

from pushing import *

ada = start({"src/app": "reviewed\n"})
cli("tag", "v1.0"), cli("protect", "src")
export("--tags", "--open-branches")["tags"] == ["v1.0"] or unset("the tag is not exported")
bot = Clone("bot", key=("--agent", "--branches-only"))
bot.commit({"src/app": "UNREVIEWED\n"})
bot.run("push", "-o", "from=v1.0", "origin", f"HEAD:refs/heads/{'release/1.0' if CONTROL else 'v1.0'}")
exported = export("--tags", "--open-branches")
git(ROOT, "clone", "--depth", "1", "--branch", "v1.0", f"file://{MIRROR}", "build")
has = (ROOT / "build/src/app").read_text()
verdict(has == "reviewed\n", f"the clone of v1.0 has {has!r}; not_exported: {exported['not_exported']}")
