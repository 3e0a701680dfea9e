# A file has no final newline. Ada swaps its last two lines. Bob's insertion between them is held, and a tool decides.
# The tool must be shown, and the tree must have, only lines that somebody wrote. CONTROL=1: the file ends in a newline.
from single import *

serve()
ada = ogv.connect()
bob = ada.with_key(key("bob"))
T = lambda s: "\n".join(s.split()) + "\n" * CONTROL
ada.land(ogv.create("f", T("k l m n")), message="Start")
bob.latest()
old = bob.read("f")
ada.land(ada.read("f").write(T("k l n m")), message="Ada")
bob.land(old.write(T("k l m d n")), message="Bob").held or unset("not held")
ada.latest()
cli(
    "decide",
    ada.conflicts()[0].id,
    "--tool",
    f'cp "$BASE" {ROOT}/base; cp "$THEIRS" {ROOT}/theirs; git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"',
)
ada.latest()
got = [
    " ".join(t.split())
    for t in ((ROOT / "base").read_text(), (ROOT / "theirs").read_text(), ada.read("f").text)
]
verdict(all(len(x) == 1 for t in got for x in t.split()), got)
