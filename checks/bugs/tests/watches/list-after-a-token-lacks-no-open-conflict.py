"""Bob has 120 held changes, of one file and of two. Ada decides them in one region, while others list conflicts in another,
after a token, by HTTP and by Python.
Wrong: an HTTP list differs from the exact one at its answer's token, or any list lacks a conflict that is still open after it.
Only an exact list has a change that is still landing, such as her decision of two files."""

from concurrent.futures import ThreadPoolExecutor

from storelab import *

c = Cluster()
ada, bob, cy = c.client("ada"), c.client("bob"), c.client("cy", "west-1")
web = Http(c, "cy", "west-1")
changes = [[f"f{n}", f"g{n}"][: 1 + n % 2] for n in range(120)]
start = ada.land(*(ogv.create(path, "old\n") for paths in changes for path in paths), message="Start").token
for paths in changes:
    edits = [bob.at(start).read(path).write("bob\n") for path in paths]
    ada.land(ada.read(paths[0]).write("ada\n"), message="Edit")
    bob.land(*edits, message="Edit").held or unset("Bob's change landed")
token, ids = ada.latest(), lambda repo: {it.id for it in repo.conflicts() if it.kind != "pending_change"}
cy.observe(token)
contested = ids(ada.at(token))
len(contested) == len(changes) or unset(f"{len(contested)} conflicts")


def decide():
    for name in contested:
        conflict = ada.conflict(name)
        ada.decide(conflict, keep=conflict.contenders[-1].edit)
        time.sleep(0.02)


lists = []
with ThreadPoolExecutor() as pool:
    deciding = pool.submit(decide)
    while not deciding.done():
        answer = web("conflicts", after=token)
        lists.append((answer["token"], {it["id"] for it in answer["items"] if it["kind"] != "pending_change"}, ids(cy), cy.latest()))
    deciding.result()
any(0 < len(it[1]) < len(contested) for it in lists) or unset("no list met a decision")
wrong = [at for at, by_http, by_python, then in lists if by_http != ids(cy.at(at)) or not ids(cy.at(then)) <= by_python]
verdict(not wrong, f"{len(wrong)} of {len(lists)} lists", wrong[:1])
