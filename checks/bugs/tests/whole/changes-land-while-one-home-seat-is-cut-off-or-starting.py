"""With `regional` placement, changes to several files land while one of the home region's three seats is of no use.

Nine nodes. east-1 loses its links to east-2 and east-3, which are a sound majority. 24 agents then each post a change
to two files of their own at west-1, by HTTP, and send it again for as long as they are told to. Nobody has a rival.
Then the links are back, and east-1 returns with a new disk, and takes a minute to copy the history. The agents do the same again.

Wrong: west-1 passes each key's changes to one seat, by a hash of the key, and picks another only if that is silent.
So about a third of the keys land nothing for as long as either fault lasts.
Right: all land within 25 s, by the other two seats.
CONTROL=1 kills east-1 instead.
"""

# Known issue: With `regional` placement, some keys cannot land multi-file changes through another region while one home-region node is cut off or copying history. [crash or hang]

from concurrent.futures import ThreadPoolExecutor

from storelab import *

AGENTS = [f"agent{n}" for n in range(24)]
c = Cluster(each=3, placement="regional", proxied=True)
admin = ogv.connect(c.url("east-2"))
admin.land(*(ogv.create(f"{who}/{file}", "old\n") for who in AGENTS for file in "abcd"), message="start")
admin.land(ogv.create("history", os.urandom(12 << 20)), message="something to copy")
callers = {who: Http(c, who, "west-1") for who in AGENTS}
at = admin.latest()
draft = lambda who, files: callers[who].draft(
    change=[{"path": f"{who}/{file}", "at": at, "text": "new\n"} for file in files]
)
posts = {(who, files): draft(who, files) for who in AGENTS for files in ("ab", "cd")}


def failures(files):
    def land(who):
        end = time.monotonic() + 25
        while True:
            answer = callers[who]("operations", {"operations": posts[who, files], "outcome": True})
            if not answer.get("error", {}).get("retryable") or time.monotonic() > end:
                return answer["error"]["message"] if "error" in answer else told(answer)
            time.sleep(0.3)

    with ThreadPoolExecutor(len(AGENTS)) as pool:
        failed = [it for it in pool.map(land, AGENTS) if it != "landed"]
    return failed and f"{len(failed)} of {len(AGENTS)} did not land in 25 s: {failed[0]}"


if CONTROL:
    c.kill("east-1")
else:
    c.wires.blocked = {pair for it in ("east-2", "east-3") for pair in (("east-1", it), (it, "east-1"))}
faults = {"cut off from its group": failures("ab")}

if not CONTROL:
    c.wires.blocked = set()
    c.kill("east-1")
    shutil.rmtree(c.data("east-1"))
    c.wires.rate = {(node, "east-1"): 200_000 for node in c.names}  # As if the history were long.
    c.start("east-1")
    until(lambda: c.health("east-1") == "starting", 30) or unset("east-1 did not start")
    time.sleep(3)  # Until the others have dialled it again.
faults["starting"] = failures("cd")
verdict(not any(faults.values()), faults)
