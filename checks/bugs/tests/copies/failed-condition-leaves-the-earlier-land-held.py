# Input: Bob merges his held land. Ada changes another file, and he lands with `--if-unchanged`.
# Right: that is refused, and names her file. His first land is still held, and after a sync the second replaces it.
from single import *

serve()
fill({"f": "base\n", "g": "base\n"})
w, ada = clone("w", "--key", key("bob")), ogv.connect()
ada.land(ada.read("f").append("ada\n"), message="One")
put(w / "f", "base\nbob\n")
first = cli("land", "-m", "First", cwd=w)["op"]
cli("sync", "--merge", cwd=w)
put(w / "f", "base\nada\nbob\n")
ada.land(ada.read("g").append("ada\n"), message="Two")
refused = run("land", "-m", "Second", "--if-unchanged", cwd=w)
held = [it["op"] for it in cli("status", cwd=w)["conflicts"]]
cli("sync", cwd=w)
cli("land", "-m", "Second", "--if-unchanged", cwd=w)
got = "sync: g" in refused.stderr, held, cli("cat", "f")["text"], cli("status", cwd=w)["conflicts"]
verdict(got == (True, [first], "base\nada\nbob\n", []), got, refused.stderr)
