# Input: LOG is a list in .ogvrules. Python signs a change to LOG and another file, and a second append on `applied_to`. Bob appends. Both are sent in order. 16 rounds.
# Wrong: in most rounds the first entry is made again, and the second stays held for good. No node keeps it, and nor does `ogv resolve LOG=all`.
# Right: in such a file all concurrent insertions are kept with no bot. CONTROL=1 leaves the other file out.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {".ogvrules": "LOG=all\n"})
time.sleep(2.5)
for number in range(16):
    create(repo, {f"{number}/LOG": "start\n", f"{number}/code": "a\n"})
    log, code = repo.read_many([f"{number}/LOG", f"{number}/code"])
    first = repo.sign(log.append("one\n"), *([] if CONTROL else [code.append("b\n")]), message="One")
    second = repo.sign(first.applied_to(log).append("two\n"), message="Two")
    bob.latest()
    bob.land(bob.read(log.path).append("bob\n"), message="Bob")
    assert not repo.send(first).held
    repo.send(second)
time.sleep(8)
cli("resolve", "LOG=all", "--once")
lacking = [path for path, text in tree(repo).items() if path.endswith("LOG") and "two\n" not in text]
verdict(not lacking, len(lacking), "of 16 lists lack the entry;", len(repo.conflicts()), "open conflicts")
