"""The `token` of a file from `read_many` can be newer than its text, so `if_unchanged` passes although the file has changed.

Input: Ann calls `read_many(["logo.bin", "api.py"])`. While the large file is being fetched, Bob changes `api.py`. Ann has the old text,
and lands a change to another file with `if_unchanged=api.token, within=["api.py"]`.
Wrong: `api.token` has Bob's change, which `api.text` lacks. Ann's change lands beside an `api.py` that she never saw.
What is right: `repo.at(file.token).read(path)` is that file, as it is after `read`, and her change is not saved.
"""

import os

import ogv
from wires import Relay, agent, up, verdict

admin = up()
admin.land(
    ogv.create("logo.bin", b"\0" + os.urandom(3 << 20)),
    ogv.create("api.py", "v0\n"),
    ogv.create("use.py", "old\n"),
    message="start",
)
relay = Relay()
ann, bob = agent(admin, "ann", relay.url), agent(admin, "bob")
use = ann.read("use.py")


def bob_lands(_):
    bob.land(bob.read("api.py").append("newer\n"), message="change the api")


relay.before_request = bob_lands
logo, api = ann.read_many(["logo.bin", "api.py"])
relay.before_request = lambda _: None
then = ann.at(api.token).read("api.py").text
landed = ann.land(
    use.write("new\n"), message="fits the api as read", if_unchanged=api.token, within=["api.py"]
)
admin.latest()
now = admin.read("api.py").text
verdict(
    then == api.text and (now == api.text or not landed.saved),
    f"read {api.text!r}; at its token {then!r}; now {now!r}; saved={landed.saved}",
)
