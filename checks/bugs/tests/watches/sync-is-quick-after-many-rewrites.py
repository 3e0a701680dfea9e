# Input: a bot lands 20 versions of a generated file of 200,000 lines (1.4 MB), in which every other line changes. Someone changes another file, and the bot syncs.
# Wrong: each sync has the node trace all those edits on a thread that answers requests. Others' reads of a tiny file stall for seconds, and the sync exits with 75, every time.
# Right: the sync takes a moment, and nobody else waits. CONTROL=1 has another key make the same sync.
import threading

from single import *

serve()
fill({"a.txt": "one\n"})
bot, idle = key("bot", "--agent"), key("idle", "--agent")
mine = clone("mine", "--key", bot)
for version in range(20):
    write(mine, {"data.txt": b"".join(b"%d\n" % (n if n % 2 else -n - version) for n in range(200_000))})
    cli("land", "-m", "generate", cwd=mine)
other, waits, syncs = clone("other"), [0], []


def read():
    while len(syncs) < 2:
        began = time.time()
        run("cat", "a.txt")
        waits.append(time.time() - began)
        time.sleep(0.3)


reader = threading.Thread(target=read)
reader.start()
for text in "two\n", "three\n":
    write(other, {"a.txt": text})
    cli("land", "-m", "small", cwd=other)
    began = time.time()
    done = run("sync", "--key", idle if CONTROL else bot, cwd=mine)
    syncs.append((done.returncode, round(time.time() - began, 1), done.stderr[:60]))
reader.join()
verdict(
    max(waits) < 3 and not any(it[0] for it in syncs),
    f"syncs {syncs}; the longest wait for `cat a.txt` was {max(waits):.1f} s",
)
