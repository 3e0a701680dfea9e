"""In Python, `new_key` is not confirmed, and the repeat gets a final error although the key is granted.

Input: the answer to `new_key("a.key")` is lost. The program makes another key, and then repeats the first call, as the retryable error asks.
Wrong: the second call has emptied the client's outbox, so the repeat raises `invalid`: "exists, and a key is never overwritten; choose
another file". The key is in force. `tag` does the same ("the tag exists").
What is right: the repeat gives the key, as `ogv key new` does whatever has been run in between.
"""

import os
import time

import ogv
from wires import ROOT, Relay, up, verdict

admin, relay = up(), Relay()
repo, requests = ogv.connect(relay.url, timeout=2), []


def lose_the_answer(data):
    # The first request after the file is made asks for this key's own limits. Pings are shorter than either.
    if os.path.exists(f"{ROOT}/a.key") and len(data) > 80:
        requests.append(data)
        if len(requests) == 2:
            relay.answers.clear()


relay.before_request = lose_the_answer
try:
    repo.new_key(f"{ROOT}/a.key", name="a")
    raise AssertionError("the answer came")
except ogv.Error as error:
    assert error.code == "not_confirmed", error
relay.open()
time.sleep(1)
repo.new_key(f"{ROOT}/b.key", name="b")
ogv.connect(key=f"{ROOT}/a.key").ls()
try:
    verdict(True, repo.new_key(f"{ROOT}/a.key", name="a"))
except ogv.Error as error:
    verdict(
        False,
        f"a.key works, but the repeat raised {error.code} (retryable={error.retryable}): {error.message}",
    )
