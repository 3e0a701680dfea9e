"""A watcher's last word on a branch is `merged`, if a close has lost to its merge.

Promise (docs/branches.md, "Watching a branch"): `closed` means "Its work was given up", and the events "always add up to what
`ogv branch NAME` says".

Steps: three regions, and no fault. Ada submits a branch just as Bob, in another region, closes it. The merge wins, and Bob is told
that it has. A bot in Bob's region takes what is waiting with `watch(branches=True)` all the while, and goes on from its last token.
CONTROL=1 leaves the close out.
"""

from clusterlab import *

c = Cluster("--round-trips", "200,200,200")
ada, bob, bot = c.client("ada"), c.client("bob", "west-1"), c.client("bot", "west-1")
heard, token, is_over = {}, bot.latest(), threading.Event()


def take_news():
    global token
    for update in bot.watch(branches=True, after=token, timeout=0):
        token = update.token
        for event in update.branches:
            heard.setdefault(event.name, []).append(event.event)


def watch():
    while not is_over.wait(0.02):
        take_news()


def attempt(call, name, pause):
    time.sleep(pause)
    try:
        return "worked" if getattr(call(name), "saved", True) else "not saved"
    except ogv.Error as error:
        return str(error)


(watching := threading.Thread(target=watch, daemon=True)).start()
told = {}
for n in range(3 if CONTROL else 12):
    name = f"fix{n}"
    ada.start_branch(name), ada.on(name).land(ogv.create(name, "work\n"), message="Work")
    until(lambda: name in heard, 30) or unset("the watcher hears nothing")
    bob.latest()
    with ThreadPoolExecutor(2) as pool:
        submit = pool.submit(attempt, ada.submit, name, 0)
        close = "left out" if CONTROL else attempt(bob.close_branch, name, 0.45 + 0.03 * n)
        told[name] = submit.result(), close
is_over.set(), watching.join()
bot.latest(), take_news(), time.sleep(2), bot.latest(), take_news()
statuses = {name: bot.branch(name).status for name in told}
"merged" in statuses.values() or unset(f"no merge won: {told}")
wrong = {name: (heard[name], status, *told[name]) for name, status in statuses.items() if heard[name][-1] != status}
verdict(not wrong, f"{len(wrong)} of {len(told)} end in another event than their status", wrong or "")
