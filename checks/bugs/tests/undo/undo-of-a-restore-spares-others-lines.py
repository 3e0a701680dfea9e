"""E restores a deleted file while the cluster's clock is 20 s ahead. It is set right, and B adds a line. E adds lines on both sides of it, and is undone by author.
Wrong: the file is deleted again, and B's line is only in a conflict. Right: the file stays with B's line, as when the clocks agree.
Needs `faketime`."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 2")
delete = A.land(f.delete())
cli("cluster", "down", f"{ROOT}/c")
ahead = subprocess.check_output(["faketime", "-f", "+20s", "env", "-0"], text=True)
ahead = {
    key: value
    for key, _, value in (it.partition("=") for it in ahead.split("\0"))
    if key in ("LD_PRELOAD", "FAKETIME")
}
ahead = {**os.environ, **ahead, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
subprocess.run([OGV, "cluster", "up", f"{ROOT}/c"], env=ahead, check=True, stdout=subprocess.DEVNULL)
E.undo(delete)
cli("cluster", "down", f"{ROOT}/c"), cli("cluster", "up", f"{ROOT}/c")
for who, words in [(B, "1 b 2"), (E, "1 e b e2 2")]:
    who.repo = ogv.connect(key=who.key)
    who.put("f", words)
restored, written = (
    min(it.stamp for it in admin().log(author=name) if it.paths and it.message.startswith(start))
    for name, start in [("E", "Undo"), ("B", "Edit")]
)
scene(written < restored)
said = D.undo("--author", "E")["said"]
verdict("b@B" in tree().get("f", ""), f"said {said!r}")
