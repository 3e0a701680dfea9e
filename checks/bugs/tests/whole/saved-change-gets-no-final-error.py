# Known issue: A wide `land` with `remake` can raise a final error, and then turn up as held. Check `conflicts(mine=True)`. [wrong answer]
"""`land` raises a final error, and the change turns up two seconds later as a held change.

Input: a codemod over 70 files, with `remake` set to the function that made its edits. Bob has rewritten the line in one file, so there
`file.replace` no longer finds its text.
What happens: `land` raises `not_found`, not retryable, with no id. But the claim is saved. Nobody ends it, so a node voids it, and all 70
edits wait in a conflict that their author was not told of. With 64 files or fewer, nothing is saved.
What is right: "If any is refused, nothing is saved" (docs/python.md). Either no conflict is left, or the result says that it is held.
"""

import time

import ogv
from wires import agent, up, verdict

admin, paths = up(), [f"src/{number}.py" for number in range(70)]
admin.land(*[ogv.create(path, "a\nold()\nc\n") for path in paths], message="start")
ann, bob = agent(admin, "ann"), agent(admin, "bob")
files = ann.read_many(paths)
bob.land(bob.read(paths[3]).replace("old()", "other()"), message="rewrite")


def codemod(file):
    return file.replace("old()", "new()")


try:
    landed = ann.land(*map(codemod, files), message="codemod", remake=codemod)
    verdict(landed.saved and landed.held, f"saved={landed.saved} held={landed.held}")
except ogv.Error as error:
    time.sleep(5)
    admin.latest()
    left = [(each.kind, [contender.author for contender in each.contenders]) for each in admin.conflicts()]
    verdict(not left, f"land raised {error.code} (retryable={error.retryable}); open conflicts {left}")
