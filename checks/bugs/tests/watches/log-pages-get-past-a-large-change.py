"""`ogv import` brings in 8 MB of text, which it saves in several parts. A few small edits come before and after it.
A program then reads /v1/log at one cut, three operations to a page, passing each page's `next` as `cursor`.

Wrong: once a page ends among the parts, the next starts at the first part again. Operations are repeated, `next` never becomes null,
and the older history is never reached.
Right: the pages together are the log, with each operation once.
CONTROL=1: the import has 8 KB, and so no parts.
"""

# Known issue: Paging through `/v1/log` can loop forever at a large change saved in parts, never reaching older history. [wrong answer]

from desk import *

repo = up()
web = Http()
for number in range(3):
    create(repo, {f"before{number}": "x\n"})
for number in range(10):
    put(f"seed/lib/{number}.txt", (f"line of {number} " + "x" * 69 + "\n") * (10 if CONTROL else 10_000))
cli("import", ROOT / "seed")
create(repo, {"after": "x\n"})

token = repo.latest()
whole = [it["op"][:6] for it in web("log", at=token)[1]["items"]]
paged, cursor = [], None
for _ in range(40):
    page = web("log", at=token, limit=3, cursor=cursor)[1]
    paged += [it["op"][:6] for it in page["items"]]
    if not (cursor := page["next"]):
        break
verdict(
    paged == whole,
    f"the log has {len(whole)} operations; its pages gave {len(paged)}, of which {len(set(paged))} differ,",
    "and have not ended" if cursor else "and ended",
    paged[:15],
)
