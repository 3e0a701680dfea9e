# Input: with 0.2.0, Bob's edit is held as Ada has deleted the file, and `sync --merge` sets it aside as `a.yours`. He upgrades, and lands another file.
# Without the fix: the held edit is "withdrawn, as you took it back", so it is in no tree or conflict. Right: it stays held while `a.yours` is there.
from single import *

unpack("copy-of-0.2-that-set-an-edit-aside")
serve()
w, repo = ROOT / "work", ogv.connect()
put(w / "z", "other\n")
done = run("land", "-m", "Other work", cwd=w)
repo.latest()
verdict(repo.conflicts(), done.stdout + done.stderr)
