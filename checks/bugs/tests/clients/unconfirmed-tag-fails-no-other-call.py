"""A Python client's `tag("v1")` meets a broken connection, and is not confirmed. A colleague makes `v1` instead.
Later the same client closes a branch, which has nothing to do with that.

Wrong: `close_branch` first sends the old tag again, and then fails for good with `invalid`: "an earlier change was refused".
Python gives each land an outbox of its own, but `tag` and `close_branch` share one.
Right: a sound request fails only retryably, so the branch is closed.
CONTROL=1: the colleague's tag has another name.
"""

# Known issue: In Python, an unconfirmed `tag` whose name someone else then takes makes that client's unrelated `close_branch` fail. [wrong answer]

from desk import create
from wires import *

admin = up()
create(admin, {"f": "x\n"})
relay = Relay()
client = ogv.connect(relay.url, timeout=2)
admin.start_branch("old")
# The request that saves the tag is longer than the reads before it.
relay.before_request = lambda data: len(data) > 260 and relay.requests.clear()
try:
    client.tag("v1")
    unset("the tag was confirmed")
except ogv.Error as error:
    error.code == "not_confirmed" or unset(error)
relay.before_request = lambda data: None
relay.drop()

create(admin, {"g": "x\n"})
admin.tag("other" if CONTROL else "v1")
for _ in range(10):
    try:
        verdict(True, "closed", client.close_branch("old"))
    except ogv.Error as error:
        error.retryable or verdict(False, f"{error.code}: {error}")
unset("the connection did not return")
