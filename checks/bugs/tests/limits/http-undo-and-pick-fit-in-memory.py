"""Steps: a node has a limit of 1 GiB on its data. Its tree has 7,000 files of 95 KB, and one change has edited a line of each.
A read-only key posts one draft of under 200 bytes: a dry run of an undo by author. Then, after a restart, a pick of that change
on a release line.
Wrong: a draft may change 256 MiB of text, but neither of these is held to that. The node reads all the files at once, outside
its budget. The pick aborts it for lack of memory. The undo only takes it past its limit, and is here so that a fix covers both.
Right: the node stays up, and answers or refuses.
CONTROL=1 has 700 files."""

# Known issue: An HTTP undo or pick of a very wide change bypasses the memory budget; the pick can crash the node, even with a read-only key. [crash or hang]

from stress import *

LIMIT = 1 << 30
(node,) = up(memory=LIMIT)
repo = ogv.connect(timeout=60)
line = 'static const char *message_%d = "the quick brown fox jumps over the lazy dog, again and again";\n'
body = "".join(line % n for n in range(1000))
paths = [f"src/{n}.c" for n in range(700 if CONTROL else 7000)]
batches = [paths[start : start + 40] for start in range(0, len(paths), 40)]
for batch in batches:
    files = (ogv.create(path, f"// Copyright 2026\n// {path}\n{body}") for path in batch)
    repo.land(*files, message="Add", each_file=True)
repo.tag("v1")
repo.start_branch("release", from_tag="v1")
edits = [file.splice(0, 1, "// Copyright 2027\n") for batch in batches for file in repo.read_many(batch)]
change = repo.land(*edits, message="A new year").op
key = new_key("reader", "--agent", "--read-only")

got, right = {}, True
for name, draft, query in (
    ("undo", {"undo": {"author": "admin"}, "dry_run": True}, {}),
    ("pick", {"pick": change}, {"branch": "release"}),
):
    node.kill(), node.start(memory=LIMIT)
    ready() or unset("the node did not start")
    try:
        answer = Http(node, key).call("drafts", {"message": name, **draft}, **query)
        got[name] = answer.get("error", {"code": "drafted"})["code"]
    except OSError:
        until(lambda: not node.is_up(), 5)
        got[name] = f"no answer; the node's exit status is {node.process.poll()}"
    right &= node.is_up()
verdict(right, got, [it for it in node.log.read_text().splitlines() if "memory allocation" in it][:1])
