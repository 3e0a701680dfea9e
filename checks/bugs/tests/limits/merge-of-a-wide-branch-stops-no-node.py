"""Steps: three nodes each have a limit of 1 GiB on their data. The tree has 5,000 files of 95 KB. A branch changes the year in
the first line of each, which is about 1 MB of work, and is submitted once.
Wrong: the node that checks the merge holds the whole text of all those files twice, outside its budget, and aborts for lack of
memory. The client sends the merge to the next node, which aborts too, so that the cluster has no majority.
Right: every node stays up, whether the merge lands or is refused.
CONTROL=1 lands the same edits straight on main, as one change."""

# Known issue: Submitting a branch that edits thousands of large files can exhaust memory on one node after another, taking the cluster down. [crash or hang]

from stress import *

FILES, AT_ONCE = 5000, 40
nodes = up({"east": 1, "west": 1, "north": 1}, memory=1 << 30)
repo = ogv.connect(timeout=25)
line = 'static const char *message_%d = "the quick brown fox jumps over the lazy dog, again and again";\n'
body = "".join(line % n for n in range(1000))
paths = [f"src/{n}.c" for n in range(FILES)]
batches = [paths[start : start + AT_ONCE] for start in range(0, FILES, AT_ONCE)]
for batch in batches:
    files = (ogv.create(path, f"// Copyright 2026\n// {path}\n{body}") for path in batch)
    repo.land(*files, message="Add", each_file=True)

repo.start_branch("year")
place = repo if CONTROL else repo.on("year")
edits = [file.splice(0, 1, "// Copyright 2027\n") for batch in batches for file in place.read_many(batch)]
place.land(*edits, message="A new year").held and unset("the edits are held")
all(node.is_up() for node in nodes) or unset("a node stopped before the merge")
before = [node.peak_mib() for node in nodes]
try:
    got = "landed on main" if CONTROL else f"merged: {repo.submit('year').saved}"
except ogv.Error as error:
    got = f"the submit failed with {error.code}"
time.sleep(3)
words = lambda node: [it for it in node.log.read_text().splitlines() if "memory allocation" in it][:1]
stopped = {node.name: (node.process.poll(), words(node)) for node in nodes if not node.is_up()}
verdict(not stopped, f"{got}; the nodes had taken at most {before} MiB before; stopped: {stopped}")
