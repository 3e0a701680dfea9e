"""A paused node reads a post long after another node has refused the same change for good."""

import http.client

from storelab import *


def judge_late_copy(meanwhile=lambda cluster: None):
    """`meanwhile` runs once the change has been made again, just before the paused node wakes."""
    c = Cluster()
    admin = ogv.connect(c.url("west-1"))
    admin.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
    c.key("bot", "--expires", "12s")
    ends = time.time() + 12
    east, west = Http(c, "bot", "east-1"), Http(c, "bot", "west-1")
    draft = lambda at, text, message: west.draft(
        change=[{"path": "LOG", "at": at, "text": text + "bot\n"}], message=message
    )
    line = east.connect(60)
    east.request(line, target("latest", {}))
    line.getresponse().read()
    c.signal(signal.SIGSTOP, "east-1")
    time.sleep(5)  # West may refuse for good only what was signed well after east fell silent.
    post = {"operations": draft(admin.latest(), "old\n", "once")}
    east.request(line, target("operations", {}), post)
    time.sleep(max(0, ends + 1 - time.time()))
    refusal = west("operations", post).get("error") or unset("west took it")
    if CONTROL:
        c.signal(signal.SIGCONT, "east-1")
        line.getresponse().read()
    cli("key", "grant", east.public, "--name", "bot", "--expires", "8h", "--url", c.url("west-1"))
    again = post if refusal["retryable"] else {"operations": draft(admin.latest(), "old\n", "again")}
    "error" in west("operations", again) and unset("the renewed key was refused")
    meanwhile(c)
    c.signal(signal.SIGCONT, "east-1")
    with contextlib.suppress(OSError, http.client.HTTPException):
        CONTROL or say("east answers", line.getresponse().read())
    text = lambda: admin.at(admin.latest()).read("LOG").text
    until(lambda: text().count("bot") > 1, 8)
    messages = [it.message for it in admin.at(admin.latest()).log()]
    verdict(
        not {"once", "again"} <= set(messages),
        "it was told",
        refusal,
        "and LOG is",
        repr(text()),
        messages[:4],
    )
