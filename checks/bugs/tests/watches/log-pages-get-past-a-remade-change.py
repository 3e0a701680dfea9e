"""Ann lands a change to 70 files with `remake`. Bob changes one of them before it, and once more while she makes that again, so it lands
at the third attempt. He also edits another file meanwhile. A program then reads /v1/log at one cut, in small pages.

Wrong: a page that ends with the second attempt is followed by newer operations again, so `next` never becomes null, and the older history is
never reached. That attempt is listed where it was saved, but the cursor looks for it where the third was published.
Right: the pages together are the log, with each operation once.
CONTROL=1: Bob changes her file only before, so it lands at the second attempt.
"""

# Known issue: Paging through `/v1/log` can loop forever at a wide change that `remake` landed on its third attempt, never reaching older history. [wrong answer]

from desk import *

ann = up()
bob, web = agent(ann, "bob"), Http()
paths = [f"src/{n}" for n in range(70)]
bob.observe(create(ann, dict.fromkeys([*paths, "other"], "0\n")).token)
count = lambda file: file.write(f"{int(file.text) + 1}\n")
bob_edits = lambda path: bob.land(count(bob.read(path)), message="Bob")
rivals = [] if CONTROL else [paths[0]]


def remake(file):
    time.sleep(0.7)  # A quicker remake may displace his edit.
    rivals and bob_edits(rivals.pop())
    bob_edits("other")
    return count(file)


edits = [count(file) for file in ann.read_many(paths)]
bob_edits(paths[0])
need(not ann.land(*edits, message="Ann", remake=remake).held, "it is held")

token = ann.latest()
whole = [it["op"][:6] for it in web("log", at=token)[1]["items"]]
paged, cursor = [], None
for _ in range(60):
    page = web("log", at=token, limit=1, cursor=cursor)[1]
    paged += [it["op"][:6] for it in page["items"]]
    if not (cursor := page["next"]):
        break
verdict(
    paged == whole,
    f"the log has {len(whole)} operations; its pages gave {len(paged)}, of which {len(set(paged))} differ,",
    "and have not ended" if cursor else "and ended",
    paged[:12],
)
