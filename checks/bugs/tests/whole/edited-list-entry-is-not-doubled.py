"""Input: `regional` placement with round trips of 60 to 150 ms, and no fault. `.ogvrules` has `LIST=all`. Agents in three regions append
entries, each unique, and edit one of the last entries in place.
Wrong: nodes of several regions keep the same held entry. An agent edits one node's copy, which then loses to another's. A node takes that
edit in as an insertion, so the entry is in the file twice, as it was and as it was edited.
Right: a decision never doubles a line, and "an edit that removes or replaces lines there is treated like any other" (conflicts.md)."""

import collections
import random
import threading

from clusterlab import *

c = Cluster("--nodes", "9", "--placement", "regional", "--round-trips", "60,100,150")
boss = c.fill({".ogvrules": "OTHER=all\n" if CONTROL else "LIST=all\n", "LIST": "a\nb\nc\n"})
agents = {
    f"{region}{n}": c.client(f"{region}{n}", f"{region}-1")
    for region in ("east", "west", "north")
    for n in range(2)
}


def work(name, repo, end):
    choose = random.Random(name)
    for n in range(10**6):
        if time.time() > end:
            return
        file = repo.read("LIST")
        lines = file.text.splitlines()
        at = len(lines) - choose.randint(1, 3)
        edit = file.splice(at, at + 1, f"{lines[at]} *\n") if n % 2 else file.append(f"{name}-{n}\n")
        repo.land(edit, message="list")
        time.sleep(choose.random() * 0.4)


def doubled():
    lines = tree(boss)["LIST"].splitlines()
    counts = collections.Counter(line.split()[0] for line in lines)
    return [line for line in lines if counts[line.split()[0]] > 1]


for round in range(5):
    end = time.time() + 6
    threads = [
        threading.Thread(target=work, args=(f"{name}.{round}", it, end)) for name, it in agents.items()
    ]
    [it.start() for it in threads], [it.join() for it in threads]
    if not until(lambda: not doubled(), 5):
        verdict(False, f"doubled: {doubled()}")
verdict(True, "no entry is doubled")
