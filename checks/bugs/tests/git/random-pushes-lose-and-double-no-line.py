"""Two clones commit, amend, rebase, merge and push at random, to main and to a branch each, beside a working copy and the queue.
The mirror stops at times. Pushes are killed and repeated, a node is killed, and a region is cut off.
Right: main ends with each line that a push or a merge was said to have brought, once and as its pusher's, and with no line of a
push that was refused or replaced. SEED chooses another run, and STEPS its length."""

import collections
import random

from pushing import *

dice, STEPS = random.Random(int(os.environ.get("SEED", 1))), int(os.environ.get("STEPS", 70))
FILES = {"NEWS": numbers(3), "a": numbers(60), "b": numbers(60)}
ada = start(FILES | {".ogvrules": "NEWS=all\n"}, nodes=3, regions=3)
cluster_up("c", "--round-trips", "5,10,15")
urls = [node["url"] for node in up.nodes]
os.environ["OGV_URL"] = ",".join(urls)
clones = [Clone(name, url=",".join(urls[at:] + urls[:at])) for at, name in ((1, "bob"), (2, "eve"))]
cli("clone", os.environ["OGV_URL"], "copy")
# What must be on main, what each branch has by its last push, and the mirror if it runs.
landed, waiting, mirror, counts = set(), {}, None, collections.Counter()


def with_a_line(folder, who, step):
    path = dice.choice(["NEWS", "NEWS", "a", "b", f"new/{who}-{step}"])
    lines = (folder / path).read_text().splitlines(True) if path in FILES else []
    lines.insert(dice.randint(0, len(lines)), f"{who}-{step}\n")
    return {path: "".join(lines)}


def own_lines(clone):
    """Those that it would push."""
    diff = clone("diff", "origin/main...HEAD").splitlines()
    return [line[1:] for line in diff if line.startswith(f"+{clone.who}-")]


def push(clone, target):
    """Repeats it until it has an answer."""
    command, lines = ("push", "--force", "origin", f"HEAD:refs/heads/{target}"), own_lines(clone)
    fault = dice.choice([None] * 4 + ["helper"] * 6 + ["node", "region"]) if lines else None
    node, delay = up.nodes[1 + clones.index(clone)], dice.uniform(0.2, 1.1) * push.seconds
    if fault:
        clone.env["OGV_TIMEOUT"] = "1"
        with clone.start(*command) as first:
            time.sleep(delay)
            if fault == "node":
                kill_nodes(node)
            elif fault == "region":
                cli("cluster", "cut", ROOT / "c", node["region"])
            elif first.poll() is None:
                os.killpg(first.pid, signal.SIGKILL)
            first.communicate()
        counts[fault, first.returncode] += 1
        if fault == "node":
            up.nodes = cluster_up("c")
        elif fault == "region":
            cli("cluster", "heal", ROOT / "c")
        del clone.env["OGV_TIMEOUT"]
    for _ in range(5):
        began, (status, said) = time.monotonic(), clone.run(*command)
        if status == 0 or "rejected]" in said and "(try again)" not in said:
            break
    if not fault and status == 0 and lines:
        push.seconds = min(time.monotonic() - began, 0.5)
    print(clone.who, target, lines, fault, said.splitlines()[:1])
    counts[target == "main", status] += 1
    expect(status == 0 or any(it in said for it in ("(fetch first)", "is open on the branch")), said)
    if status == 0 and target == "main":
        landed.update(lines)
    elif status == 0:
        waiting[target] = lines
    elif dice.random() < 0.5 and "is open on the branch" in said:
        clone.push(f":refs/heads/{clone.who}"), waiting.pop(clone.who)
    elif dice.random() < 0.5:
        clone.start_over()


def run_queue():
    for name in set(open_branches()) & waiting.keys():
        run("approve", name)
    run("queue", "--once", "--as", "unit", "--", "true")
    for name in waiting.keys() - set(open_branches()):
        counts["queued"] += 1
        landed.update(waiting.pop(name))


def catch_up(clone, *how):
    """A user who meets a conflict, or whose line Git itself has doubled, starts over."""
    clone("fetch", "-q")
    if clone.run(*how, "origin/main")[0]:
        clone(how[0], "--abort"), clone.start_over()
    elif any(len(lines := (clone.dir / it).read_text().split()) > len(set(lines)) for it in FILES):
        clone.start_over()


push.seconds = 0.1
for step in range(STEPS):
    clone = dice.choice(clones)
    has_own = clone("rev-list", "--no-merges", "-1", "HEAD^!", "^origin/main")
    act = dice.choice(
        ["commit"] * 4 + ["amend"] * 2 + ["rebase"] * 3 + ["merge", "anew", "queue", "land", "mirror"]
    )
    if act in ("commit", "amend"):
        clone.commit(with_a_line(clone.dir, clone.who, step), *["--amend"] * bool(act == "amend" and has_own))
    elif act in ("rebase", "merge"):
        catch_up(clone, act)
    elif act == "anew":
        clone.start_over()
    elif act == "queue":
        run_queue()
    elif act == "land":
        cli("sync", cwd=ROOT / "copy")
        for path, text in with_a_line(ROOT / "copy", "ada", step).items():
            put(f"copy/{path}", text)
        need(not cli("land", "-m", "Ada's", cwd=ROOT / "copy")["held"], "a land is held")
        landed.add(f"ada-{step}")
    if act == "mirror" or step == 0:
        mirror = (
            mirror.kill()
            if mirror
            else spawn(OGV, *EXPORT, "--open-branches", "--follow", stdout=subprocess.DEVNULL)
        )
    elif act in ("commit", "amend", "rebase", "merge") and dice.random() < 0.8:
        push(clone, dice.choice(["main", "main", clone.who]))

run_queue()
found = collections.Counter()
for path in tree(ada).keys() - {".ogvrules"}:
    for line in cli("blame", path)["lines"]:
        text = line["text"].strip()
        expect(line["author"] == ("ada" if text.startswith("<") else text.split("-")[0]), path, line)
        found[(path, text) if text.startswith("<") else text] += 1
expected = collections.Counter(
    [*landed, *((path, line) for path, text in FILES.items() for line in text.split())]
)
need(counts[True, 0] > 5 and counts["helper", -9], counts)
verdict(
    found == expected and not ada.conflicts(), "extra:", found - expected, "lost:", expected - found, counts
)
