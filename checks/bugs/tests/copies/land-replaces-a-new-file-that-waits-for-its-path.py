# Input: Bob's new file is held, as Ada has taken its path. He lands another version of it, merges that with hers, and lands.
# Right: one version waits at a time, the merge keeps his beside hers, and the last land closes the conflict.
from single import *

serve()
fill({"a": "a\n"})
w = clone("w", "--key", key("bob"))
ogv.connect().land(ogv.create("new", "ada\n"), message="Hers")
for text in "first\n", "bob\n":
    put(w / "new", text)
    cli("land", "-m", "His", cwd=w)["held"] or unset("it is not held")
got = [len(cli("status", cwd=w)["conflicts"])]
cli("sync", "--merge", cwd=w)
put(w / "new", (w / "new").read_text() + (w / "new.yours").read_text())
(w / "new.yours").unlink()
cli("land", "-m", "Both", cwd=w)
got += [cli("cat", "new")["text"], cli("status", cwd=w)["conflicts"]]
verdict(got == [1, "ada\nbob\n", []], got)
