# Input: a held land is merged, and is stale again by the time that it is landed anew. A bot keeps all of each conflict that it sees,
# starting at about that moment.
# Right: the land's line is in the file once.
import random
import re

from desk import *

repo, pauses, twice = up(), random.Random(1), []
create(repo, {f"f{n}": numbers(5) for n in range(40)})
cli("clone", os.environ["OGV_URL"], copy := ROOT / "copy")
for path in tree(repo):
    cli("sync", "--discard", ".", cwd=copy)
    repo.land(repo.read(path).replace("<2>\n", "first\n"), message="First")
    put(copy / path, numbers(5).replace("<2>", "mine"))
    began = time.monotonic()
    cli("land", "-m", "Mine", cwd=copy)["held"] or unset("it landed")
    took = time.monotonic() - began
    cli("sync", "--merge", cwd=copy)
    put(copy / path, re.sub("<<<.*theirs", "first\nmine", (copy / path).read_text(), flags=re.DOTALL))
    repo.land(repo.read(path).replace("first\n", "second\n"), message="Second")
    land = spawn(OGV, "land", "-m", "Again", cwd=copy, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(pauses.uniform(0, 1.2 * took))
    while True:
        is_over = land.poll() is not None
        repo.latest()
        if not (conflicts := repo.conflicts(path)) and is_over:
            break
        for conflict in conflicts:
            with contextlib.suppress(ogv.Error):
                repo.decide(conflict, keep_all=True)
    if (text := repo.read(path).text).count("mine") != 1:
        twice.append(text.split())
verdict(not twice, twice)
