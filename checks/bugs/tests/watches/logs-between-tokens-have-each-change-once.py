"""Agents in three regions land changes of two files, while a reader takes tokens. Many of those have a claim and not yet its landing.
Wrong: the log between two tokens lacks a change that has entered the tree between them, or has one that was there before."""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from storelab import *

c = Cluster()
ada = c.client("ada")
ada.land(*(ogv.create(f"{node}/{name}", "0") for node in c.names for name in "ab"), message="Start")
agents, tokens = {node: c.client(node, node) for node in c.names}, [ada.latest()]


def work(node):
    repo = agents[node]
    for n in range(1, 31):
        repo.land(*(repo.read(f"{node}/{name}").write(str(n)) for name in "ab"), message=f"{node} {n}")


with ThreadPoolExecutor() as pool:
    working = [pool.submit(work, node) for node in c.names]
    while not all(it.done() for it in working):
        tokens.append(ada.latest())
    [it.result() for it in working]
tokens = list(dict.fromkeys([*tokens, ada.latest()]))
len(tokens) > 20 or unset("too few tokens")

landed = lambda at: {f"{node} {n + 1}" for node in c.names for n in range(int(ada.at(at).read(f"{node}/a").text))}
wrong = []
for since, until in pairwise(tokens):
    before, after = landed(since), landed(until)
    listed = {it.message for it in ada.at(until).log(since=since)} & after
    wrong += [(listed, after - before)] * (listed != after - before)
verdict(not wrong, f"{len(wrong)} of {len(tokens)}", wrong[:2])
