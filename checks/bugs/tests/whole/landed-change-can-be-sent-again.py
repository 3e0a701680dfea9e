"""A change to two files has landed, but sending it again gives a final error once its key has expired or been revoked.

Input: an agent signs a change to one file and a change to two, and both land. Its key is revoked. It sends both again, as it would after a lost answer.
Without the fix: the first is acknowledged. The second raises `revoked_key`, not retryable, so its author takes it for refused. (An outbox forgets it, too.)
What is right: "An operation that is saved already is acknowledged again, even if its key has since been revoked or has expired" (docs/requests.md).
"""

import ogv
from wires import agent, until, up, verdict

admin = up()
admin.land(*[ogv.create(path, "1\n") for path in "abc"], message="start")
ann = agent(admin, "ann")
one = ann.sign(ann.read("a").append("2\n"), message="one file")
two = ann.sign(ann.read("b").append("2\n"), ann.read("c").append("2\n"), message="two files")
assert not ann.send(one).held and not ann.send(two).held
admin.revoke("ann")


def outcome(call):
    try:
        return "saved" if call().saved else "not saved"
    except ogv.Error as error:
        return error.code
    except AttributeError:
        return None


until(lambda: outcome(lambda: ann.read("a")) == "revoked_key")
got = [outcome(lambda: ann.send(change)) for change in (one, two)]
verdict(
    got == ["saved", "saved"],
    f"one file: {got[0]}; two files: {got[1]}; the tree has {admin.read('c').text!r}",
)
