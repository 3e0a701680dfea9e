"""Steps: a key that may land only on branches starts one, and records 17,000 tests of it, each with 4 KB of output. They are
signed here and posted in batches, only to save time. Another branch is approved, and waits for the queue.
Wrong: a branch is always sent with all its reviews and tests, which now pass the 64 MiB of a message. For every key, and for
good, `ogv branch` lists nothing and the queue merges nothing. Not even an admin can close the branch, also once the key is revoked.
Right: some of the tests are refused, or else the list, the queue and `ogv close` still work.
CONTROL=1 records 1,000 tests."""

# Known issue: Recording over 64 MiB of test results on one branch permanently breaks the branch list and merge queue, and that branch cannot be closed. [crash or hang]

import lab
from guards import *

cluster = Cluster()
repo, bot = ogv.connect(), cluster.key("bot", "--agent", "--branches-only")
repo.land(ogv.create("README", "hello\n"), message="Add")
for name, key in (("busy", bot.file), ("fix", new_key("ada"))):
    author = ogv.connect(key=key)
    author.start_branch(name)
    author.on(name).land(ogv.create(name, "text\n"), message="Add")
    repo.approve(name)
state = bytes.fromhex(repo.branch("busy").state)


def test(number):
    def write(w):
        w.number(15), w.string("busy"), w.number(number)
        w.number(3), w.string("unit"), w.each([state], w.string), w.cut([]), w.bytes(b"\0")

    return bot.sign(write, format=3, message=f"run {number}: ".ljust(4096, "x"))


for start in range(10, 1000 if CONTROL else 17_000, 1000):
    status, answer = bot.post(*map(test, range(start, start + 1000)))
    if status != 200:
        start > 10 or answer["error"]["code"] != "malformed" or unset(str(answer)[:500])
        break
cli("key", "revoke", "bot")

commands = (["branch"], ["queue", "--as", "unit", "--once", "--", "test", "!", "-e", "busy"], ["close", "busy"])
got = {it[0]: lab.run("--timeout", "15", *it) for it in commands}
failed = {command: (status, answer) for command, (status, answer) in got.items() if status}
verdict(not failed, f"these fail: {failed}")
