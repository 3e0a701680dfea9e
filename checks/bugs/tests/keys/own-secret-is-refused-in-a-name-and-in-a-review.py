"""An agent's own secret gets into a file's name, and into the message of a rejection.
Wrong: either is saved, and every reader has the key. Right: both are refused, as in a file's text or a change's message."""

# Known issue: The secret of your own key is saved if it is in a file's name, or in the message of a review, a test or a merge. Revoke that key. [security]

from single import *

serve()
fill({"a": "a\n"})
ada, bob = ogv.connect(key=key("ada")), key("bob")
secret = json.loads(Path(bob).read_text())["secret"]
ada.start_branch("fix"), ada.on("fix").land(ogv.create("b", "b\n"), message="Add")
saved = ["review"] * (run("--key", bob, "reject", "fix", "-m", f"KEY={secret}").returncode == 0)
try:
    ogv.connect(key=bob).land(ogv.create(f"{secret}.log", "c\n"), message="Add")
    saved.append("name")
except ogv.Error:
    pass
verdict(not saved, saved)
