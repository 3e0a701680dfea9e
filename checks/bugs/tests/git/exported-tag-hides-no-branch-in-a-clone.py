"""A key that is no admin changes a protected path on a release line, and tags that `origin/main`.
Wrong: `git reset --hard origin/main` in a clone of the mirror gives that code. Right: it gives main's. CONTROL=1 calls the tag
`v1.1`."""

from pushing import *

ada = start({"src/app": "reviewed\n"})
cli("tag", "v1"), cli("protect", "src")
job = Clone("job")
new_key("bot", "--agent")
cli("branch", "line", "--from", "v1", who="bot")
line = ogv.connect(key=ROOT / "bot.key")
line.latest()
line = line.on("line")
line.land(line.read("src/app").write("UNREVIEWED\n"), message="Change")
run("tag", "v1.1" if CONTROL else "origin/main", "--branch", "line", who="bot")
exported = export("--tags", "--open-branches")
job("fetch", "-q"), job("reset", "--hard", "origin/main")
has = (job.dir / "src/app").read_text()
verdict(has == "reviewed\n", f"origin/main has {has!r}; tags: {exported['tags']}; not_tagged: {exported['not_tagged']}")
