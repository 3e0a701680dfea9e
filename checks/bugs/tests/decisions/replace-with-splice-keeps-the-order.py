# Input: one change from one File. `replace` adds the steps "build" and "test" at the top, and `splice` makes the old "build" line "build --release".
# Wrong: it lands, but the release build comes first and the plain one last. The replace is diffed, and that diff slides past the splice.
# Right: each edit is about the text as it was read (python.md), so the file is what the two give by hand, or the change is refused.
from desk import *

repo = up()
create(repo, {"ci.yml": "steps:\n- build\n- deploy\n"})
file = repo.read("ci.yml")
first = file.replace("steps:\n", "steps:\n- build\n- test\n")
second = (
    file.replace("- build\n", "- build --release\n") if CONTROL else file.splice(1, 2, "- build --release\n")
)
try:
    landed = repo.land(first, second, message="Test first, then build for release")
except ogv.Error as error:
    verdict(not error.retryable, error)
text = tree(repo)["ci.yml"]
verdict(text == "steps:\n- build\n- test\n- build --release\n- deploy\n", "held:", landed.held, repr(text))
