"""Watchers, keys, availability and recovery."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .. import load
from ..cluster import IDLE, REGIONS
from .history import Case, History, Intent


def watchers(h: History) -> Iterator[Case]:
    heard = defaultdict(set)
    for update in h.of["watch"]:
        for op, _ in update["notices"]:
            heard[update["who"]].add(h.owner.get(op))
    ends = {e["who"]: e for e in h.of["watched"] if e["mine"]}
    for e in h.of["watched"]:
        detail = f"{e['who']}'s watcher, over {e['via']}, missed the last edit"
        yield Case("watchers_keep_up", e["caught_up"], detail, h.starved(e["t"]))
    settled = h.graph.cut(h.of["settled"][0]["token"])
    seen_held: set[Intent | None] = {
        i for i in h.intents.values() if i.ack and i.ack["held"] and i.ack["saved"]
    }
    for decision in (i for i in h.intents.values() if i.what == "decide"):
        seen_held |= {
            h.owner.get(c["op"]) for c in decision.event["conflict"]["contenders"] if not c["in_tree"]
        }
    for chain in h.scenes.values():
        watched = [step for step in chain if all(h.graph.has(settled, i.ops[0]) for i in step.inside)]
        first: dict[Intent, str] = {}
        for step in watched:
            for intent, conflict in step.waiting.items():
                if (intent in seen_held and conflict["kind"] != "pending_change") or step is watched[-1]:
                    first.setdefault(
                        intent, f"{step}: {intent} waits in a conflict of kind {conflict['kind']}"
                    )
        for intent, detail in first.items():
            end = ends.get(intent.who)
            if end and end["caught_up"] and intent.what == "edit":
                check = "authors_are_told" if intent in watched[-1].waiting else "authors_are_told_of_decided"
                when = h.fault_at(intent.event["t"], intent.event["t"] + 5)
                yield Case(
                    check,
                    intent in heard[intent.who],
                    f"{detail}; a watch over {end['via']} is silent, {when}",
                )


def mirrors(h: History) -> Iterator[Case]:
    """A watcher of all changes can keep the list of files, and hears of every edit that stays."""
    for end in (e for e in h.of["watched"] if e["caught_up"] and not e["mine"]):
        paths, heard, cut = set[str](), set(), h.graph.cut(end["until"])
        for update in (
            u for u in h.of["watch"] if u["who"] == end["who"] and not u["mine"] and u["t"] < end["t"]
        ):
            before, after = ({change[n] for change in update["changes"]} - {None} for n in (0, 1))
            right = before <= paths and not after & (paths - before)
            yield Case(
                "watch_has_no_gaps", right, f"over {end['via']}: {update['changes'][:3]} follows no update"
            )
            paths = paths - before | after
            heard |= {h.owner.get(op) for *_, ops in update["changes"] for op in ops}
        for scene, chain in h.scenes.items():
            last = chain[-1]
            if all(h.graph.has(cut, op) for i in last.inside for op in i.ops + h.effective(i)):
                right = {path for path in paths if path.startswith(scene + "/")} == set(last.look["files"])
                yield Case("watch_has_no_gaps", right, f"{scene}: a watch over {end['via']} has other files")


def keys(h: History) -> Iterator[Case]:
    saved = {facts["message"] for facts in h.graph.ops.values() if facts["kind"] in ("edits", "claim")}
    for e in h.of["trespass"]:
        when = h.fault_at(e["t"] - 1, e["t"])
        if e["why"] == "allowed":
            yield Case(
                "limited_keys", e["code"] == "served", f"a write within the limits got {e['code']}, {when}"
            )
        else:
            right = e["code"] != "served" and e["id"] not in saved
            check = "revoked_keys" if e["why"] == "revoked" else "limited_keys"
            yield Case(check, right, f"{e['id']} ({e['why']}) got {e['code']}, {when}")


def available(h: History) -> Iterator[Case]:
    """While a minority is down or cut off, clients of every region go on landing edits."""
    before = load.usual(h.of["load"], h.of["calm"][0])
    for fault in h.of["fault"]:
        if fault["name"] not in ("no-majority", "kill-all") and fault["t"] - fault["start"] >= 4:
            within = [e for e in h.of["load"] if fault["start"] < e["began"] and e["t"] < fault["t"]]
            counts = Counter(e["region"] for e in within)
            for region in REGIONS:
                if before[region].rate and (h.regional or region != fault.get("region")):
                    yield Case(
                        "serves_through_faults",
                        counts[region] > 0,
                        f"{region} landed nothing in {fault['name']}",
                    )


def recovery(h: History) -> Iterator[Case]:
    edits, calm = h.of["load"], h.of["calm"][0]
    before, was = load.usual(edits, calm), load.pace(edits, calm["start"], calm["t"])
    for fault, waited in zip(h.of["fault"], h.of["waited"], strict=False):
        end = waited["until"]
        got = load.pace(edits, end - load.WINDOW, end)
        detail = f"{end - fault['t']:.0f} s after {fault['name']}: {got}, cores {waited['cores']}; before any fault: {was}"
        back = waited["back"] or load.is_back(edits, end, before)
        yield Case("recovers", back, detail, h.starved(waited["t"]))
    for e in h.of["health"]:
        ill = {name: state for name, state in e["nodes"].items() if state["health"] != "ready"}
        yield Case(
            "nodes_become_ready", bool(e["nodes"]) and not ill, f"after {e['t'] - e['began']:.0f} s: {ill}"
        )
    for name, state in h.of["health"][-1]["nodes"].items():
        yield Case("no_alarms", not state["alarms"], f"{name}: {state['alarms']}")
    if calmed := h.of["settled"][0].get("calmed"):
        for name, cores in calmed["cores"].items():
            yield Case(
                "nodes_go_idle",
                cores < IDLE,
                f"{name} used {cores} cores, {calmed['after']} s after the load",
            )
    for e in h.of["restart"]:
        yield Case("no_node_stops", not e["died"], f"{e['died']} stopped, {h.fault_at(e['t'] - 5, e['t'])}")
