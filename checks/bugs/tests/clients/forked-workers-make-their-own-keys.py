"""Forked Python workers make the same secret key.

Input: a program connects, and then forks three workers, as `multiprocessing` does on Linux. As the manual says, each connects again.
Each calls `new_key` for an agent of its own, with rights to a directory of its own.
Wrong: all the key files hold one and the same secret, and so does the next key that the parent makes.
What is right: every key is different.
"""

import json
import multiprocessing

import ogv
from wires import ROOT, up, verdict


def make(name, repo=None):
    try:
        (repo or ogv.connect()).new_key(f"{ROOT}/{name}.key", name=name, write=[name])
    except ogv.Error as error:
        print(name, "was refused:", error)


admin, names = up(), ["docs", "src", "tests"]
for name in names:
    worker = multiprocessing.get_context("fork").Process(target=make, args=[name])
    worker.start()
    worker.join(30)
make("parent")
keys = {name: json.load(open(f"{ROOT}/{name}.key"))["public"][:12] for name in [*names, "parent"]}
for name in names:
    for path in names:
        try:
            ogv.connect(key=f"{ROOT}/{name}.key").land(ogv.create(f"{path}/by-{name}", "x\n"), message="try")
            admin.latest()
            print(
                f"{name}.key may write {path}/, and is credited as",
                admin.blame(f"{path}/by-{name}")[0].author,
            )
        except ogv.Error:
            pass
verdict(len(set(keys.values())) == len(keys), f"public keys {keys}")
