"""Steps: a node has a limit of 1 GiB on its data, of which it means to use half. One author has added 3,000 files of 95 KB.
A read-only key posts a dry run of an undo of that author's work in one of them.
Wrong: the node reads hundreds of large operations at once, outside its budget, and comes close to its limit.
Right: it answers or refuses within that half.
CONTROL=1 has 300 files."""

from stress import *

LIMIT = 1 << 30
(node,) = up(memory=LIMIT)
repo = ogv.connect(timeout=60)
line = 'static const char *message_%d = "the quick brown fox jumps over the lazy dog, again and again";\n'
body = "".join(line % n for n in range(1000))
paths = [f"src/{n}.c" for n in range(300 if CONTROL else 3000)]
batches = [paths[start : start + 40] for start in range(0, len(paths), 40)]
for batch in batches:
    files = (ogv.create(path, f"// Copyright 2026\n// {path}\n{body}") for path in batch)
    repo.land(*files, message="Add", each_file=True)
key = new_key("reader", "--agent", "--read-only")

node.kill(), node.start(memory=LIMIT)
ready() or unset("the node did not start")
draft = {"message": "Undo", "undo": {"author": "admin", "paths": paths[:1]}, "dry_run": True}
try:
    code = Http(node, key).call("drafts", draft).get("error", {"code": "drafted"})["code"]
except OSError:
    verdict(False, node.last_words())
peak = node.peak_mib()
verdict(code in ("drafted", "too_large", "overloaded") and peak < LIMIT >> 21, code, f"{peak} MiB")
