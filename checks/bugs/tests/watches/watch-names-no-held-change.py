# Input: six agents race changes to two files each, on three nodes, with no fault. A watcher follows.
# Wrong: an update lists, among the `ops` that changed a file, a change that was held whole and never in the tree.
# Right: it has only those that changed the file. CONTROL=1 has each change edit one file.
import random
import threading

from desk import *

repo = up(3)
create(repo, {f"w/{n}": "".join(f"{line}\n" for line in range(6)) for n in range(5)})
start, held, done = repo.token, {}, threading.Event()


def work(n, who):
    rng = random.Random(n)
    while not done.is_set():
        line, paths = rng.randrange(6), rng.sample(range(5), 1 if CONTROL else 2)
        edits = [who.read(f"w/{it}").splice(line, line + 1, f"{n} {rng.random()}\n") for it in paths]
        landed = who.land(*edits, message="Edit")
        if landed.held:
            held[landed.op] = landed


workers = [
    threading.Thread(target=work, args=(n, agent(repo, f"a{n}", up.nodes[n % 3]["url"]))) for n in range(6)
]
[it.start() for it in workers]
updates, wrong, end = [], [], time.monotonic() + 20
for update in repo.watch("w", after=start, timeout=20):
    updates.append(update)
    if time.monotonic() > end:
        break
done.set()
[it.join() for it in workers]
has = lambda token, path, op: any(line.op == op for line in repo.at(token).blame(path))
for before, update in zip([start] + [it.token for it in updates], updates):
    for changed in update.changed:
        path = changed.after.path
        for op in {it.op for it in changed.ops} & set(held):
            is_same = repo.at(before).read(path).text == repo.at(update.token).read(path).text
            if not has(before, path, op) and not has(update.token, path, op):
                wrong.append((op[:8], path, "the file is unchanged" if is_same else ""))
verdict(not wrong, f"{len(wrong)} of {len(held)} held changes", sorted(wrong, key=lambda it: not it[2])[:3])
