# Input: an author lands one line, and later a change to 300 other files. Then someone keeps a held rival, which takes the author's line out of the tree.
# Wrong: `status` and `sync` say nothing of it. Only the author's last 256 edits of files are looked at, and no document says so.
# Right: conflicts.md: "If a decision removes your lines, ogv status, ogv sync and ogv watch --mine tell you". CONTROL=1 changes 200 files.
from single import *

serve()
others = [f"src/{n}.txt" for n in range(200 if CONTROL else 300)]
fill({"a.txt": "1\n2\n3\n", **{path: f"{path}\n" for path in others}})
bot = key("bot", "--agent")
mine, theirs = clone("mine", "--key", bot), clone("theirs")
write(mine, {"a.txt": "mine\n2\n3\n"})
cli("land", "-m", "one line", "--key", bot, cwd=mine)
write(theirs, {"a.txt": "theirs\n2\n3\n"})
held = cli("land", "-m", "rival", cwd=theirs)
write(mine, {path: f"{path}\nformatted\n" for path in others})
cli("land", "-m", "format", "--key", bot, cwd=mine)
cli("sync", "--key", bot, cwd=mine)
cli("decide", cli("conflicts")["conflicts"][0]["id"], "--keep", held["op"])
assert run("cat", "a.txt").stdout == "theirs\n2\n3\n"
said = {}
for command in (["status"], ["sync"]):
    done = run(*command, "--key", bot, cwd=mine)
    said[command[0]] = (done.stdout + done.stderr).strip()
verdict(all("removed" in text for text in said.values()), said)
