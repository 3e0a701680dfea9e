"""Input: an author lands two changes to two files each. The first meets nobody, and the second is held. Tokens are taken
while each is landing. Later the author asks what has happened to its edits after each of those tokens.
Wrong: of the first it is told `decided`, in a conflict that never was open. Of the second it is not told `held`.
Right: no notice of the first, and `held` for the second, after any token at which it was still landing.
Needs the `ogv` package.
"""

import threading

from lab import *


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
        unset("no two tokens were taken while it was landing as meant")
    time.sleep(3)
    told = lambda token: {
        it.happened for news in author.watch(mine=True, after=token, timeout=0) for it in news.notices
    }
    return [sorted(told(token)) for token in tokens]


url = cluster_up("c", "--round-trips", "200,200,200")[0]["url"]
cli("key", "new", f"{ROOT}/key", "--name", "author", "--agent", "--url", url)
author, onlooker = ogv.connect(url, key=f"{ROOT}/key"), ogv.connect(url)
onlooker.land(*[ogv.create(path, "1\n") for path in "abcd"], message="Start")
author.latest()
clean = told_after_each_token([author.read(path).write("2\n") for path in "ab"], False)
edits = [author.read(path).write("2\n") for path in "cd"]
onlooker.land(onlooker.read("c").write("3\n"), message="First")
held = told_after_each_token(edits, True)
is_right = not any(clean) and all(told == ["held"] for told in held)
verdict(is_right, f"after each token, the change that landed gave {clean}, and the held one {held}")
