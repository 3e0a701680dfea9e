"""Bob's next push, plain or forced, stalls for 2.2 s on its way, while Ada lands in its line on that branch. So it is refused as
late.
Wrong: his earlier push has left the branch. Right: the branch has it. CONTROL=1: the link does not stall."""

import threading

import wires
from pushing import *

ada = start({"README": "1\n2\n3\n"})
relay = wires.Relay()
bob = Clone("bob", url=relay.url)
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)


def meanwhile(data):
    """Only the request with the work is so large. Its copy on another connection must wait too."""
    with turn:
        if len(data) > 8000 and todo:
            branch = ada.on(todo.pop())
            ada.latest()
            for path in "notes", "more":  # Her edit then has a higher number than his work.
                branch.land(ogv.create(path, "ada\n"), message="Notes")
            branch.land(branch.read("README").replace("2", "ada"), message="Edit")
            CONTROL or time.sleep(2.2)


turn = threading.Lock()
for name, options in ("plain", ()), ("forced", ("--amend",)):
    bob.start_over(), bob.commit({"first": f"{name}\n"}), bob.push(f"HEAD:{name}")
    bob.commit({"README": "1\nbob\n3\n", "large": os.urandom(20000).hex()}, *options)
    todo, relay.before_request = [name], meanwhile
    status, said = bob.run("push", "--force", "origin", f"HEAD:{name}")
    files = tree(ada.on(name))
    need("notes" in files and (CONTROL or status), f"Ada has not landed, or the push was in time: {said}")
    expect("first" in files, said, "; the branch has", sorted(files))
verdict(True)
