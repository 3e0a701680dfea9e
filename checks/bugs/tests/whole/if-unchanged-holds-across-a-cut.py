"""With `regional` placement, a region is cut off. Each side then lands a change with `if_unchanged`, from the same cut.

Without the fix: both are reported as landed, and after the heal both are in the tree, with no conflict. Nobody tested that tree.
What is right: at most one is in the tree. The other is refused (retryably, if the cluster cannot tell), or ends in a conflict.
"""

import time

import ogv
from clusterlab import *

confine()
cluster = Cluster("--nodes", "9", "--placement", "regional")
urls = cluster.urls()
ada, bob = cluster.agent("ada", urls["east"], timeout=20), cluster.agent("bob", urls["west"], timeout=20)
create_apart(ada, {"lib": "def old(): ...\n", "app": "\n"})
tested = bob.latest()
lib, app = ada.at(tested).read("lib"), bob.at(tested).read("app")
time.sleep(1)
cli("cluster", "cut", cluster.dir, "west")
until_apart(ada, bob)
for repo, edit in [(ada, lib.write("def new(): ...\n")), (bob, app.write("old()\n"))]:
    try:
        result = repo.land(edit, message="tested", if_unchanged=tested)
        print(f"saved: {result.saved}, held: {result.held}")
    except ogv.Error as error:
        print("refused:", error)
cli("cluster", "heal", cluster.dir)
time.sleep(8)
until_healed(ada)
end = ada.at(ada.token)
files = {file.path: file.text for file in end.checkout()}
verdict(
    files != {"app": "old()\n", "lib": "def new(): ...\n"},
    f"the tree is {files}, with {len(end.conflicts())} conflicts",
)
