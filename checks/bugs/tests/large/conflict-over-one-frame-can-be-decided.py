# Input: a text file of 25 MB. Bob rewrites its first 12 MB, and edits a small file too. Ann has changed one line, so his change is held.
# Wrong: `ogv decide` with --keep, --all and even --drop fails with "the answer has 72855689 bytes, too many for one message; ask for less".
# Right: each choice gives what the table in conflicts.md says; a drop needs no lines at all. CONTROL=1 rewrites 9 MB.
import base64

from desk import *

REWRITTEN = 9000 if CONTROL else 12000
text = lambda count: "".join(base64.b64encode(os.urandom(750)).decode()[:999] + "\n" for _ in range(count))
repo = up()
ann, bob = agent(repo, "ann", timeout=100), agent(repo, "bob", timeout=100)
create(ann, {"big.txt": text(25000), "small.txt": "one\n"})
bob.latest()
big, small = bob.read("big.txt"), bob.read("small.txt")
assert not ann.land(ann.read("big.txt", 5, 6).splice(5, 6, "ann\n"), message="Ann").held
[conflict] = bob.land(
    big.splice(0, REWRITTEN, text(REWRITTEN)), small.write("two\n"), message="Bob"
).conflicts
errors = {}
for choice in (["--keep", "bob"], ["--all"], ["--drop"]):
    answer = cli("decide", conflict, *choice, check=False)
    if "error" not in answer:
        break
    errors[choice[0]] = answer["error"]["message"]
verdict(not errors, errors)
