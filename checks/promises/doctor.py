"""A check that cannot fail proves nothing. So this spoils a real record once for each check, which must notice."""

import gc
import multiprocessing
import sys
from collections import Counter
from collections.abc import Callable, Iterator

from .formats import decode_token, encode_token
from .judge import CHECKS, Judge
from .judge.history import History, Intent, Step, own_lines
from .judge.lines import acts
from .record import Event, markers

Spoiler = Callable[[History], object]
SPOILERS: dict[str, Spoiler] = {}
AT_ONCE = 6


def spoiler(function: Spoiler) -> Spoiler:
    SPOILERS[function.__name__] = function
    return function


def alone(h: History, what: str) -> Iterator[tuple[Intent, Step, Step]]:
    for chain in h.scenes.values():
        yield from ((i, *steps) for i, steps in acts(h, chain).items() if i.what == what and i.landed)


def erase(step: Step, lines: set[str]) -> None:
    files = step.look["files"]
    files |= {
        p: "".join(x for x in text.splitlines(True) if x.strip() not in lines) for p, text in files.items()
    }


def untouched(step: Step) -> set[str]:
    return set(step.tree) - step.held - {line for intent in step.inside for line in intent.takes}


def first_look(h: History) -> Event:
    return next(iter(h.scenes.values()))[0].look


def first_file(look: Event) -> str:
    return str(min(look["files"]))


def reread(h: History, kind: str, *vias: str) -> Event:
    later = {(e["scene"], e["at"]) for e in h.of["look"]}
    found = (e for e in h.of[kind] if (e["scene"], e.get("at") or e["token"]) in later and e["files"])
    return next(e for e in found if not vias or e["via"] in vias)


def races(h: History) -> Iterator[tuple[Intent, Step]]:
    """Edits that were held because another had come first."""
    for chain in h.scenes.values():
        for step in chain[1:3] if len(chain) < 10 else []:
            for i in step.new:
                if i in step.waiting and step.waiting[i]["kind"] == "content" and i.ack and i.ack["held"]:
                    yield i, step


@spoiler
def saved(h: History) -> None:
    del h.graph.ops[h.of["load"][-1]["op"]]


@spoiler
def tokens_last(h: History) -> None:
    cluster, positions = decode_token(h.of["load"][0]["token"])
    h.of["load"][0]["token"] = encode_token(cluster, [*positions, (positions[0][0], 10**9)])


@spoiler
def lands_once(h: History) -> None:
    h.graph.ops["again"] = next(h.graph.ops[i.ops[0]] for i, *_ in alone(h, "edit"))


@spoiler
def refusal_saves_nothing(h: History) -> None:
    next(i.ack for i, *_ in alone(h, "decide") if i.ack and not i.ack["unsure"]).update(saved=False)


@spoiler
def own_writes(h: History) -> None:
    h.of["load"][-1]["read"] = "0\n"


@spoiler
def needs_majority(h: History) -> None:
    fault = next(f for f in h.of["fault"] if f["name"] in ("no-majority", "kill-all"))
    h.of["load"][0].update(began=fault["start"] + 0.1, t=fault["start"] + 0.2)


@spoiler
def errors_are_retryable(h: History) -> None:
    next(e for e in h.of["refused"] if e["code"] == "invalid").update(code="unsupported_version")


def idle_machine(h: History) -> None:
    for event in h.of["calm"] + h.of["waited"]:
        event["cores"]["idle"] = 4


@spoiler
def calls_end(h: History) -> None:
    idle_machine(h)
    next(e for e in h.of["refused"] if e["code"] == "invalid").update(code="gave_up")


@spoiler
def landed_means_landed(h: History) -> None:
    for intent in (i for chain in h.scenes.values() for i in chain[-1].waiting):
        if intent.ack:
            intent.ack["held"] = False


@spoiler
def ancestors(h: History) -> None:
    h.graph.ops[h.of["load"][0]["op"]]["parents"].append(h.of["load"][-1]["op"])


@spoiler
def exactly_at(h: History) -> None:
    h.of["glance"][0]["blame"] = {"f": [["", "", h.of["load"][-1]["op"]]]}


@spoiler
def tokens(h: History) -> None:
    h.of["handed"][-1]["token"] = h.of["handed"][0]["token"]


@spoiler
def latest_is_complete(h: History) -> None:
    h.of["latest"][-1].update(token=h.of["latest"][-40]["token"], complete=True)


@spoiler
def same_digests(h: History) -> None:
    h.of["digests"][0]["sums"]["attribution"] = "0"


@spoiler
def same_reads(h: History) -> None:
    glance = reread(h, "glance")
    glance["blame"][first_file(glance)].append(["", "admin", ""])


@spoiler
def same_conflicts(h: History) -> None:
    next(e for e in h.of["glance"] if e["http"]["conflicts"])["conflicts"].clear()


@spoiler
def search(h: History) -> None:
    next(e for e in h.of["glance"] if e["grep"])["grep"].pop()


@spoiler
def working_copies(h: History) -> None:
    reread(h, "read", "cli")["files"].popitem()


@spoiler
def nothing_dropped(h: History) -> None:
    _, step = next(races(h))
    step.look["conflicts"].clear()


@spoiler
def replaced_work_stays(h: History) -> None:
    for step in (step for chain in h.scenes.values() for step in chain if step.replaces):
        erase(step, untouched(step))
        step.inside[0].event["via"] = "cli"


@spoiler
def no_line_is_lost(h: History) -> None:
    step = next(after for *_, after in alone(h, "decide") if untouched(after))
    erase(step, untouched(step))


@spoiler
def nothing_invented(h: History) -> None:
    first_look(h)["files"]["f"] = "m0x0\n"


@spoiler
def nothing_doubled(h: History) -> None:
    step = next(after for *_, after in alone(h, "undo") if untouched(after))
    step.look["files"]["f"] = min(untouched(step)) + "\n"


@spoiler
def true_authors(h: History) -> None:
    step = next(after for *_, after in alone(h, "decide") if any(after.look["blame"].values()))
    next(filter(None, step.look["blame"].values()))[0][1] = "judge"


@spoiler
def equal_edits(h: History) -> None:
    for scene, chain in h.scenes.items():
        for step in chain if "equal" in scene else []:
            step.look["conflicts"].clear()


@spoiler
def entries_land(h: History) -> None:
    step = next(c[-1] for scene, c in h.scenes.items() if scene.startswith("s/list") and len(c) > 1)
    erase(step, step.inside[-1].writes)


@spoiler
def never_blended(h: History) -> None:
    step = next(c[1] for scene, c in h.scenes.items() if scene.startswith("s/generated") and len(c) > 1)
    step.look["files"][first_file(step.look)] += "m0x0\n"


@spoiler
def edits_do_as_told(h: History) -> None:
    for *_, after in alone(h, "edit"):
        after.look["files"] = {
            p: "".join(reversed(t.splitlines(True))) for p, t in after.look["files"].items()
        }


@spoiler
def decisions_do_as_told(h: History) -> None:
    for intent, _, after in alone(h, "decide"):
        if intent.event["how"] == "all":
            erase(after, {m for c in intent.event["conflict"]["contenders"] for m in own_lines(c)})


@spoiler
def undo_restores(h: History) -> None:
    for _, before, after in alone(h, "undo"):
        erase(after, set(after.tree) - set(before.tree))


@spoiler
def losses_are_told(h: History) -> None:
    acks = (i.ack for i, before, after in alone(h, "decide") if i.ack and before.visible - after.visible)
    next(ack for ack in acks if ack["lost"] and not ack["unsure"]).update(lost=[])


@spoiler
def rival_decisions(h: History) -> None:
    for chain in h.scenes.values():
        for step in chain:
            if any(conflict["kind"] == "overruled" for conflict in step.look["conflicts"]):
                erase(
                    step,
                    {m for i in step.new for m in i.takes} | {m for i in step.inside[1:] for m in i.writes},
                )
                step.look["conflicts"].clear()


@spoiler
def whole(h: History) -> None:
    for intent, _, after in alone(h, "edit"):
        parts = intent.event["parts"]
        if (
            len(parts) > 1
            and not intent.event["each_file"]
            and all(p["after"] and p["before"] for p in parts)
        ):
            after.look["files"][parts[0]["path"]] = parts[0]["before"]


@spoiler
def claims_end(h: History) -> None:
    next(c[-1] for c in h.scenes.values() if c[-1].look["conflicts"]).look["conflicts"][0]["kind"] = (
        "pending_change"
    )


@spoiler
def one_verdict(h: History) -> None:
    publish = next(facts for facts in h.graph.ops.values() if facts.get("step") == "publish")
    h.graph.ops["late"] = publish | {"step": "void"}


def displace(h: History, sent_late: bool) -> None:
    """Says that the winner of each early race lost it, to a rival that landed long after."""
    for late, step in races(h):
        assert late.ack
        for contender in step.waiting[late]["contenders"]:
            contender["in_tree"] = not contender["in_tree"]
            first = h.owner.get(contender["op"])
            if first and first.ack and first is not late:
                first.event["t"] -= 30
                first.ack["t"] -= 30
        if not sent_late:
            late.event["t"] -= 30


@spoiler
def lasting(h: History) -> None:
    displace(h, sent_late=True)


@spoiler
def lasting_past_a_stall(h: History) -> None:
    displace(h, sent_late=False)


@spoiler
def if_unchanged(h: History) -> None:
    for intent in h.intents.values():
        if intent.event.get("if_unchanged"):
            intent.event["base"] = h.of["load"][0]["token"]


@spoiler
def if_unchanged_in_a_cut(h: History) -> None:
    """Says that one who landed on a condition had read nothing, at a node that was cut off all along."""

    def nodes(intent: Intent) -> set[int]:
        return {stream >> 48 for op in intent.ops for stream, _ in h.graph.ops[op]["packs"]}

    intent, node = next(
        (i, node)
        for *_, end in h.scenes.values()
        for i in end.inside
        if i.event.get("if_unchanged") and i.landed and i.writes <= set(end.tree)
        for node in nodes(i)
        if all(nodes(other) != {node} for other in end.inside if other is not i)
    )
    intent.event["base"] = encode_token(decode_token(intent.event["base"])[0], [])
    h.run["placement"], h.run["regions"][node] = "regional", "island"
    next(f for f in h.of["fault"] if "region" not in f).update(
        region="island", began=0, t=h.of["latest"][-1]["t"]
    )


@spoiler
def watchers_keep_up(h: History) -> None:
    idle_machine(h)
    h.of["watched"][0]["caught_up"] = False


def silence(h: History, still_open: bool) -> None:
    held = ((i, chain[-1]) for chain in h.scenes.values() for step in chain for i in step.waiting)
    ops = {op for i, last in held if (i in last.waiting) == still_open for op in i.ops}
    for update in h.of["watch"]:
        update["notices"] = [notice for notice in update["notices"] if notice[0] not in ops]


@spoiler
def authors_are_told(h: History) -> None:
    silence(h, still_open=True)


@spoiler
def authors_are_told_of_decided(h: History) -> None:
    silence(h, still_open=False)


@spoiler
def watch_has_no_gaps(h: History) -> None:
    next(u for u in h.of["watch"] if any(change[0] is None for change in u["changes"]))["changes"].clear()


@spoiler
def limited_keys(h: History) -> None:
    h.graph.ops[h.of["load"][0]["op"]]["message"] = next(
        e["id"] for e in h.of["trespass"] if e["why"] == "limited"
    )


@spoiler
def revoked_keys(h: History) -> None:
    next(e for e in h.of["trespass"] if e["code"] == "revoked_key")["code"] = "served"


@spoiler
def pushes_apply_once(h: History) -> None:
    lines = h.of["git"][0]["lines"]
    lines.append(next(line for line in lines if markers(line[0])))


@spoiler
def pushes_are_whole(h: History) -> None:
    push = next(e for e in h.of["push"] if len(e["lines"]) > 1)
    h.of["mirrored"][0]["files"] = {"f": push["lines"][0]}


@spoiler
def mirror_is_true(h: History) -> None:
    h.of["mirrored"][0]["git"] = h.of["mirrored"][-1]["git"]


@spoiler
def mirror_keeps_up(h: History) -> None:
    h.of["mirror-tip"][0]["git"].popitem()


@spoiler
def backups_miss_nothing(h: History) -> None:
    h.of["backup"][-1]["token"] = h.of["backup"][0]["token"]


@spoiler
def backups_replay(h: History) -> None:
    h.of["replayed"][-1]["sums"]["tree"] = "0"


@spoiler
def serves_through_faults(h: History) -> None:
    fault = next(f for f in h.of["fault"] if f["name"] in ("kill", "freeze", "wipe"))
    for e in h.of["load"]:
        if fault["start"] < e["t"] < fault["t"]:
            e["t"] = fault["t"] + 1


@spoiler
def recovers(h: History) -> None:
    idle_machine(h)
    last = h.of["fault"][-1]["t"]
    for e in (e for e in h.of["load"] if e["t"] > last):
        e["began"] -= 5
    h.of["waited"][-1].update(back=False, until=last + 60)


@spoiler
def nodes_become_ready(h: History) -> None:
    h.of["health"][-1]["nodes"]["east-1"]["health"] = "recovering"


@spoiler
def nodes_go_idle(h: History) -> None:
    h.of["settled"][0]["calmed"] = {"after": 30, "cores": {"east-1": 0.9}}


@spoiler
def no_alarms(h: History) -> None:
    h.of["health"][-1]["nodes"]["east-1"]["alarms"].append("its view differs")


@spoiler
def no_node_stops(h: History) -> None:
    h.of["restart"][-1]["died"].append("east-1")


def broken(h: History, judge: Judge) -> Counter[str]:
    return Counter(case.check for case in judge(h) if not case.held and not case.excuse)


def trial(name: str, judge: Judge, h: History, events: list[Event], before: int) -> None:
    """Runs in a process of its own, and so spoils only its own copy of the record.

    Trials share their output, so each line is one write: `print` makes two if Python is unbuffered.
    """
    try:
        SPOILERS[name](h)
    except StopIteration:
        sys.stdout.write(f"{name:28} has no case to spoil in this record\n")
        sys.exit(1)
    noticed = broken(History(events), judge)[name] > before
    sys.stdout.write(f"{name:28} {'noticed' if noticed else 'MISSED'}\n")
    sys.exit(not noticed)


def main(events: list[Event]) -> int:
    h, fork, trials = History(events), multiprocessing.get_context("fork"), []
    gc.disable()  # It would copy all of the record into each process.
    for judge, names in CHECKS.items():
        before = broken(h, judge)
        for name in names.split():
            trials.append(fork.Process(target=trial, args=(name, judge, h, events, before[name])))
    for index, process in enumerate(trials):
        if index >= AT_ONCE:
            trials[index - AT_ONCE].join()
        process.start()
    for process in trials:
        process.join()
    return int(any(process.exitcode for process in trials))
