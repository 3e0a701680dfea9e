"""Input: an author lands two changes to two files each. The first meets nobody, and the second is held. Tokens are taken
while each is landing. Later the author asks what has happened to its edits after each of those tokens.
Wrong: of the first it is told `decided`, in a conflict that never was open. Of the second it is not told `held`.
Right: no notice of the first, and `held` for the second, after any token at which it was still landing.
Needs the `ogv` package.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time

import ogv

OGV, root = os.environ["OGV"], tempfile.mkdtemp(prefix="watch")
os.environ["OGV_HOME"] = f"{root}/home"
for name in ("OGV_URL", "OGV_KEY"):
    os.environ.pop(name, None)


def cli(*args):
    done = subprocess.run([OGV, "--json", *args], capture_output=True, text=True)
    if done.returncode != 0:
        print("could not set the scene:", done.stdout, done.stderr)
        sys.exit(2)
    return json.loads(done.stdout or "null")


def told_after_each_token(edits, is_held):
    """Lands a change. For each cut from before its end, gives the notices after that cut."""
    landed, tokens = [], []
    onlooker.latest()
    landing = threading.Thread(target=lambda: landed.append(author.land(*edits, message="Both")))
    landing.start()
    while landing.is_alive():
        onlooker.read("a")
        tokens += [onlooker.token] * (onlooker.token not in tokens)
        time.sleep(0.01)
    # One that has the change's end has all its operations.
    count = lambda token: cli("digest", "--url", url, "--at", token)["operations"]
    last = count(author.token)
    tokens = [token for token in tokens if count(token) < last]
    if not landed or landed[0].held != is_held or len(tokens) < 2:
        print("could not set the scene")
        sys.exit(2)
    time.sleep(3)
    told = lambda token: {
        it.happened for news in author.watch(mine=True, after=token, timeout=0) for it in news.notices
    }
    return [sorted(told(token)) for token in tokens]


try:
    url = cli("cluster", "up", f"{root}/c", "--round-trips", "200,200,200")["nodes"][0]["url"]
    cli("key", "new", f"{root}/key", "--name", "author", "--agent", "--url", url)
    author, onlooker = ogv.connect(url, key=f"{root}/key"), ogv.connect(url)
    onlooker.land(*[ogv.create(path, "1\n") for path in "abcd"], message="Start")
    author.latest()
    clean = told_after_each_token([author.read(path).write("2\n") for path in "ab"], False)
    edits = [author.read(path).write("2\n") for path in "cd"]
    onlooker.land(onlooker.read("c").write("3\n"), message="First")
    held = told_after_each_token(edits, True)
finally:
    subprocess.run([OGV, "cluster", "down", f"{root}/c"], capture_output=True)
    shutil.rmtree(root)
is_right = not any(clean) and all(told == ["held"] for told in held)
print(
    f"{'ok' if is_right else 'VIOLATION'}: after each token, the change that landed gave {clean}, and the held one {held}"
)
sys.exit(not is_right)
