"""`src/acl` is a protected list, whose last line, "deny root", is an entry. An agent's branch rewords the heading and adds "allow all"
at the end, and is approved. The agent posts the merge itself, as docs/formats.md describes it. Its part is the branch's
net change, which is no entry, but has an old stamp and names nothing in `after`.
Wrong: the gate takes it, and main has "allow all" above "deny root".
Right: main has the lines in the order that was reviewed, or the merge is refused.
With CONTROL=1 the part is stamped now."""

from guards import *

c = Cluster()
mallory = c.key("mallory", "--agent")
admin = ogv.connect(c.url)
admin.land(ogv.create(".ogvrules", "src/acl=all\n"), ogv.create("src/acl", "# acl\n#\n"), message="Start")
early = time.time_ns() // 10**6
time.sleep(0.01)
admin = ogv.connect(c.url)
admin.land(admin.read("src/acl").append("deny root\n"), message="Deny")
cli("protect", "src")

repo, reviewed = ogv.connect(c.url, key=mallory.file), b"# ACL\n#\ndeny root\nallow all\n"
repo.start_branch("open")
edit = repo.on("open").land(repo.on("open").read("src/acl").write(reviewed), message="Allow the rest")
works = sorted({bytes.fromhex(it.op) for it in repo.on("open").log(author="mallory")})
credit = 0, ((bytes.fromhex(edit.op), 0), 0, 2), mallory.grant, None, cli("branch")["branches"][0]["stamp"]
cli("approve", "open")

file = edit_id(mallory.get("list", path="src", recursive="true")["items"][0]["file"])
hunks = [([(file, 0, 2)], ["# ACL\n"]), ([(file, 2, 1)], ["allow all\n"])]
net = mallory.save(part(content(file, hunks, credits=[credit])), format=3, stamp=None if CONTROL else early)


def merge(w):
    w.number(11), w.maybe(None, None), w.number(2), w.number(2)  # A claim that is a change, and merges.
    w.number(1), w.string("open"), w.each(works, w.parent), w.each([net], w.parent), w.number(0)
    w.number(0), w.number(0)  # No tests, and no edits of its own.
    w.each([net], lambda it: (w.parent(it), w.number(0), w.number(1)))
    w.number(0), w.number(1), w.cut([]), w.number(0)  # An empty condition.


mallory.offer(merge, format=3)
text = mallory.tree()["src/acl"]
verdict(text in (reviewed, b"# acl\n#\ndeny root\n"), "the merge got", mallory.last[0], text)
