"""Steps: a node may use 1 GiB. It gets one input of each kind below, in a drawn order, and each of a drawn size between
half of its stated limit and a little past that. Then all of it is read in every way, and the node builds its view again.
Wrong: the node aborts, or a call neither succeeds nor is refused.
Right: the node serves throughout, and has the same digests after the rebuild.
SEED=N draws other inputs, TIMES=N makes so many times more of each, and KINDS=a,b takes only those."""

import random

from signing import NO_ANSWER
from stress import *

MEMORY, SEED, TIMES = 1 << 30, int(os.environ.get("SEED", 1)), int(os.environ.get("TIMES", 1))
REFUSALS = {"too_large", "malformed", "invalid", "overloaded"}
draw = random.Random(SEED)
(node,) = up(memory=MEMORY)
repo = ogv.connect(timeout=120)
repo.land(ogv.create("README", "Hello\n"), message="Start")
http = lambda: Http(node, ROOT / "home/key.json")


def near(limit):
    return min(limit, draw.randint(limit // 2, limit * 5 // 4))


def noise(size):
    return draw.randbytes(size // 2 + 1).hex()[:size]


def directory(top, parts, size):
    """It has so many parts, and about so many bytes."""
    return "/".join([top, *(noise(max(1, min(255, size // parts - 1))) for _ in range(parts - 1))])


def add(files, **how):
    return repo.land(*(ogv.create(path, text) for path, text in files), message="Add", **how)


def deep_paths(top):
    parts, size = near(250), draw.choice([500, near(4000)])
    add((f"{directory(top, parts, size)}/f", "x\n") for _ in range(1500 * TIMES))


def long_paths(top):
    below = directory(top, 16, near(4000))
    add((f"{below}/{n}", "x\n") for n in range(4000 * TIMES))
    repo.land(ogv.move_directory(top, f"{top}2"), message="Move")


def directories_that_were_files(top):
    parts = directory(top, near(250), near(4000)).split("/")
    for depth in range(2, len(parts), 4):
        add([(path := "/".join(parts[:depth]), "x\n")])
        repo.land(repo.read(path).delete(), message="Delete")
    add((f"{'/'.join(parts)}/{n}", "x\n") for n in range(300 * TIMES))


def many_files(top):
    add(((f"{top}/{n // 500}/{n}", "x\n") for n in range(near(40_000) * TIMES)), each_file=draw.random() < 0.5)


def short_lines(top):
    add([(top, "\n" * near(16 << 20) * TIMES)])
    repo.land(repo.read(top, 5, 6).splice(5, 6, "x\n"), message="Edit")


def long_lines(top):
    add([(top, (noise(near(4 << 20) - 1) + "\n") * 4 * TIMES)])


def many_hunks(top):
    lines = near(150_000) * TIMES
    text = lambda turn: "".join(f"{turn} {n}\n" if n % 2 else f"key {n}\n" for n in range(lines))
    add([(top, text(0))])
    first = repo.read(top)
    for turn in range(1, 4):
        repo.land(repo.read(top).write(text(turn)), message="Generate")
    repo.land(first.write(text(4)), message="Generate late")


def rewritten_block(top):
    add([(top, "head\nblock\ntail\n")])
    first = repo.read(top)
    for _ in range(20 * TIMES):
        repo.land(repo.read(top).splice(1, 2, noise(near(3 << 20)) + "\n"), message="Rewrite")
    repo.land(first.splice(1, 2, "late\n"), message="Rewrite late")


def long_messages(top):
    add([(top, "")])
    for _ in range(40 * TIMES):
        repo.land(repo.read(top).append("x\n"), message="Edit\n\n" + draw.choice("a\1") * near((1 << 20) - 6))


def many_labels(top):
    labelled = ogv.connect(labels={f"{n}{noise(near(1000))}": noise(near(1024)) for n in range(near(60))})
    for n in range(100 * TIMES):
        labelled.land(ogv.create(f"{top}/{n}", "x\n"), message="Add")


def limited_keys(top):
    size = draw.choice([240, near(4000)])
    for n in range(100 * TIMES):
        paths = [directory(f"{top}{n}-{m}", 17, size) for m in range(near(256))]
        repo.new_key(ROOT / f"{top}{n}.key", name=top, write=paths)


def long_names(top):
    for n in range(100 * TIMES):
        repo.tag(f"{top}{n}{noise(near(1000))}")
        repo.start_branch(f"{top}{n}{noise(near(160))}", message=noise(near(1 << 17)))


def large_bodies(top):
    values = [0] * near(10 << 20)
    bodies = [{"message": "Add", "create": [{"path": top, "text": it}]} for it in (values, "\n" * near(8 << 20))]
    at_once([lambda body=body: http().call("drafts", body) for body in bodies * TIMES])


def at_once(calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        for answer in pool.map(lambda call: call(), calls):
            code = answer.get("error", {}).get("code")
            code is None or code in REFUSALS or stop(f"an HTTP call gave {answer}")


def read_all(_):
    names = ["log", "list", "conflicts", "tags", "branches"]
    at_once([lambda name=name: http().call(name, limit=10_000) for name in names * 2 * TIMES])
    for listing in (repo.ls(recursive=True), repo.log(), repo.conflicts(), repo.grep("late")):
        list(listing)
    cli("key", "list")


def stop(why):
    until(lambda: not node.is_up(), 5)
    verdict(False, f"seed {SEED}: {why}; the node's exit status is {node.process.poll()}", node.last_words())


KINDS = [deep_paths, long_paths, directories_that_were_files, many_files, short_lines, long_lines, many_hunks]
KINDS += [rewritten_block, long_messages, many_labels, limited_keys, long_names, large_bodies]
if chosen := os.environ.get("KINDS"):
    KINDS = [kind for kind in KINDS if kind.__name__ in chosen.split(",")]
taken = 0
for kind in [*draw.sample(KINDS, len(KINDS)), read_all]:
    began, got = time.time(), "taken"
    try:
        kind(kind.__name__)
        taken += 1
    except ogv.Error as error:
        got = error.code
        got in REFUSALS and kind is not read_all or stop(f"{kind.__name__} gave {got}: {error}")
    except NO_ANSWER as error:
        stop(f"{kind.__name__} got no answer: {error}")
    node.is_up() or stop(f"after {kind.__name__}")
    print(f"{kind.__name__}: {got} in {time.time() - began:.1f} s, with a peak of {node.peak_mib()} MiB so far")
taken > len(KINDS) * 2 // 3 or unset("most inputs were refused")

digests = lambda: run("--json", "digest", "--timeout", "200", timeout=250).stdout
before = digests() or stop("no digest")
node.kill()
shutil.rmtree(next(node.folder.glob("**/views")))
node.start(memory=MEMORY)
ready(200) or stop("it did not start again")
after = digests() or stop("no digest after the rebuild")
tree = lambda text: [json.loads(text)[name] for name in ("tree", "attribution", "conflicts")]
verdict(tree(before) == tree(after), f"the peak of the rebuild was {node.peak_mib()} MiB")
