"""Steps: a `.gitattributes` of 24 MB is landed, with a mark in its line 3,001. Then 32 programs each post a small draft.
Wrong: the node reads the whole file for each draft, or the writer is not told that its end has no effect.
Right: the writer is told, the mark holds, and the drafts take the node less than half of what 32 copies would."""

from stress import *

(node,) = up()
repo = ogv.connect(timeout=60)
comment = f"# {'-' * 397}\n"
files = {".gitattributes": comment * 3000 + "lock -merge\n" + comment * 57_000, "lock": "1\n2\n3\n4\n5\n"}
told = [it.reason for it in repo.land(*(ogv.create(*it) for it in files.items()), message="Add").left]
old = repo.read("lock")
repo.land(old.replace("1", "one"), message="Generate")
is_marked = repo.land(old.replace("5", "five"), message="Generate").held

draft = {"path": "lock", "at": repo.token, "text": "new\n"}
post = lambda _: Http(node, ROOT / "home/key.json").call("drafts", {"message": "Edit", "change": [draft]})
node.kill(), node.start()
ready() and "op" in post(0) or unset("the node did not start again")
before = node.peak_mib()
with ThreadPoolExecutor(32) as pool:
    drafted = sum("op" in answer for answer in pool.map(post, range(32)))
grown = node.peak_mib() - before
is_told = any("past the limit" in reason for reason in told)
verdict(is_told and is_marked and drafted and grown < 384, told, f"{is_marked=}; {drafted} drafts took {grown} MiB")
