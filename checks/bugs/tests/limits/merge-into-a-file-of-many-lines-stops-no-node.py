"""A node's memory is bounded, and a merge that does not fit is refused (requests.md, "Memory").
Steps: a node may use 1 GiB. A file of 8 MB has eight million empty lines. A branch changes one, and is submitted.
Wrong: the node aborts as it checks the merge. Right: it is merged or refused. CONTROL=1 has as many bytes, in lines of a hundred."""

from stress import *

(node,) = up(memory=1 << 30)
repo = ogv.connect(timeout=60)
repo.land(ogv.create("f", ("x" * 99 + "\n") * 80_000 if CONTROL else "\n" * 8_000_000), message="Add")
repo.start_branch("task")
branch = repo.on("task")
branch.land(branch.read("f", 0, 1).splice(0, 1, "first\n"), message="Edit")
submit = spawn(OGV, "submit", "task", "--timeout", "100", stdout=subprocess.DEVNULL)
until(lambda: submit.poll() is not None or not node.is_up(), 120)
node.is_up() or verdict(False, "the node's exit status is", node.process.poll())
verdict(submit.poll() in (0, 1), f"the submit gives {submit.poll()}, and the peak is {node.peak_mib()} MiB")
