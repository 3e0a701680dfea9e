"""Saved, Same and Causal."""

from collections import Counter
from collections.abc import Iterator

from ..cluster import PATIENCE
from .history import Case, History

ENDLESS = ("gave_up", "hung")
REFUSALS = {"decide": ("invalid", "ambiguous", "not_found"), "undo": ("invalid", "ambiguous", "not_found")}


def holds_again(h: History, op: str) -> bool:
    """An undo first holds again each edit that a decision had settled. No node ever tries to land such a copy."""
    return not h.attempts[op] and bool(h.graph.ops[op].get("waits") or h.steps[op]["void"])


def saved(h: History) -> Iterator[Case]:
    graph = h.graph
    for e in h.of["ack"] + h.of["load"]:
        if e["op"] and e.get("saved", True):
            yield Case(
                "saved", e["op"] in graph.ops, f"{e['op']} was acknowledged, and is not in the final bundle"
            )
    for e in (
        e for kind in ("ack", "load", "read", "latest", "watch", "backup") for e in h.of[kind] if "token" in e
    ):
        yield Case(
            "tokens_last", graph.knows(e["token"]), f"the token of a {e['k']} names a pack that is gone"
        )
    for intent in h.intents.values():
        firsts = [
            op for op in intent.ops if not graph.ops[op].get("first") and h.counts(op, graph.everything)
        ]
        copies = {tuple(graph.ops[op]["parents"]) for op in firsts if intent.target and holds_again(h, op)}
        acts = any(not (intent.target and holds_again(h, op)) for op in firsts)
        right = len(firsts) == acts + len(copies)
        yield Case("lands_once", right, f"{intent.event['scene']}: {intent} is saved as {firsts}")
        answer = intent.refusal or intent.ack
        if answer and not answer["unsure"] and (intent.refusal or not answer["saved"]):
            yield Case(
                "refusal_saves_nothing", not firsts, f"{intent.event['scene']}: {intent} was told {answer}"
            )
        elif intent.ack and intent.what == "edit" and not intent.event["if_unchanged"]:
            yield Case("saved", bool(firsts), f"{intent.event['scene']}: {intent} was told {intent.ack}")
    counts = Counter(e["path"] for e in h.of["load"])
    for e in h.of["load"]:
        right = not e["held"] and e["read"] == f"{e['count'] - 1}\n"
        yield Case(
            "own_writes", right, f"edit {e['count']} of {e['path']} read {e['read']!r}; held: {e['held']}"
        )
    for path, text in h.of["end"][0]["load"].items():
        yield Case(
            "own_writes", text == f"{counts[path]}\n", f"{path} ends as {text!r}, after {counts[path]} edits"
        )


def majority(h: History) -> Iterator[Case]:
    """No write is both begun and acknowledged where there is no majority."""
    for fault in h.of["fault"]:
        during = [
            e for e in h.of["load"] if fault["start"] < e["began"] < fault["t"] and e["op"] in h.graph.ops
        ]
        for e in during:
            if fault["name"] in ("no-majority", "kill-all"):
                yield Case(
                    "needs_majority", e["t"] > fault["t"], f"{e['op']} was acknowledged in {fault['name']}"
                )
            elif "region" in fault and not h.regional:
                inside = h.sealed_in(e["op"]) == {fault["region"]} and e["t"] < fault["t"]
                yield Case(
                    "needs_majority", not inside, f"{fault['region']} acknowledged {e['op']} while cut off"
                )


def errors(h: History) -> Iterator[Case]:
    for intent in h.intents.values():
        code = intent.refusal["code"] if intent.refusal else ""
        fair = code in ("", "abandoned", *REFUSALS.get(intent.what, ("invalid", "not_found")))
        if intent.what == "edit" and code == "invalid" and not intent.event["if_unchanged"]:
            fair = intent.event["scene"].startswith(
                ("s/claims", "s/sides", "s/stale")
            )  # A path was taken, or a sync is due.
        detail = f"{intent.event['scene']}: {intent}: {intent.refusal}"
        yield Case("errors_are_retryable", fair or code in ENDLESS, detail)
        yield Case("calls_end", code not in ENDLESS, detail, h.starved(intent.event["t"]) if code else "")
    for e in h.of["failed"]:
        detail = f"{e['what']}, {h.fault_at(e['t'] - PATIENCE, e['t'])}: {e['text']}"
        if e["code"] in ENDLESS:
            yield Case("calls_end", False, detail, h.starved(e["t"] - PATIENCE))
        else:
            yield Case("errors_are_retryable", False, detail)


def answers(h: History) -> Iterator[Case]:
    """An edit that was saved as held is not reported as landed, unless a decision has settled it by then."""
    for chain in h.scenes.values():
        for intent in chain[-1].inside:
            if intent.landed and intent.what == "edit" and intent.ack and "token" in intent.ack:
                later = [step for step in chain if h.graph.covers(step.look["at"], intent.ack["token"])]
                waits = any(
                    intent in step.waiting for step in later if not any(i.target for i in step.inside)
                )
                detail = f"{chain[-1].look['scene']}: {intent} was reported as landed, and was only ever held"
                yield Case("landed_means_landed", h.was_applied(intent) or not waits, detail)


def causal(h: History) -> Iterator[Case]:
    graph = h.graph
    for op, facts in graph.ops.items():
        for pack in facts["packs"]:
            cut = graph.closure[pack[0], pack[1]]
            lacks = [parent for parent in [facts["author"], *facts["parents"]] if not graph.has(cut, parent)]
            yield Case("ancestors", not lacks, f"a cut has {op} without {lacks}")
    for look in h.of["look"] + h.of["glance"]:
        cut = graph.cut(look["at"])
        shown = {line[2] for lines in look["blame"].values() for line in lines}
        shown |= {c["op"] for conflict in look["conflicts"] for c in conflict["contenders"]}
        beyond = [op for op in shown if not graph.has(cut, op)]
        yield Case("exactly_at", not beyond, f"{look['scene']} shows {beyond}, which its cut lacks")
    for e in h.of["ack"] + h.of["load"]:
        if e["op"] in graph.ops and "token" in e and e.get("saved", True):
            yield Case(
                "tokens", graph.has(graph.cut(e["token"]), e["op"]), f"{e['op']} is not in its own token"
            )
    for e in h.of["read"] + h.of["handed"]:
        right = graph.covers(e["token"], e["after"]) and ("count" not in e or int(e["text"]) >= e["count"])
        yield Case(
            "tokens", right, f"a read over {e.get('via', 'http')} is older than the token that it gave"
        )


def fresh(h: History) -> Iterator[Case]:
    """A `latest` that says it is complete has all that was acknowledged before it began."""
    graph = h.graph
    acks = [e for e in h.of["ack"] + h.of["load"] if e["op"] in graph.ops and e.get("saved", True)]
    acks.sort(key=lambda e: -e["t"])
    heads, doubled = list(graph.empty), []  # An operation in two packs may be there through either.
    for latest in sorted((e for e in h.of["latest"] if e["complete"]), key=lambda e: float(e["began"])):
        while acks and acks[-1]["t"] < latest["began"]:
            op = acks.pop()["op"]
            (stream, number), *more = graph.ops[op]["packs"]
            if more:
                doubled.append(op)
            else:
                heads[graph.streams[stream]] = max(heads[graph.streams[stream]], number)
        cut = graph.cut(latest["token"])
        right = all(map(int.__ge__, cut, heads)) and all(graph.has(cut, op) for op in doubled[-200:])
        when = h.fault_at(latest["began"], latest["t"])
        yield Case("latest_is_complete", right, f"{latest['node']} left out acknowledged work, {when}")


def same(h: History) -> Iterator[Case]:
    sums = {e["source"]: e["sums"] for e in h.of["digests"]}
    for source, got in sums.items():
        right = got == sums["replay"] and got.get("operations") == len(h.graph.ops)
        yield Case("same_digests", right, f"{source} has {got}, and a replay {sums['replay']}")
    later = {(e["scene"], e["at"]): e for e in h.of["look"]}
    for e in h.of["glance"]:
        where, look = f"{e['scene']} at {e['at']}", later.get((e["scene"], e["at"]), e)
        if look is not e:
            right = (e["files"], e["blame"]) == (look["files"], look["blame"])
            yield Case("same_reads", right, f"{where} has read in two ways")
        ids = [conflict["id"] for conflict in e["conflicts"] if conflict["kind"] != "pending_change"]
        right = e["conflicts"] == look["conflicts"] and ids == e["http"]["conflicts"]
        yield Case("same_conflicts", right, f"{where} has had two lists of conflicts")
        lines = [
            [p, n, x] for p, text in sorted(e["files"].items()) for n, x in enumerate(text.splitlines(True))
        ]
        right = [m[:3] for m in e["grep"]] == lines and e["grep"] == e["http"]["grep"]
        right = right and all(
            e["blame"][p][n][1] == author for p, n, _, author in e["grep"] if p in e["blame"]
        )
        yield Case("search", right, f"{where}: a search differs from the files")
        yield Case(
            "search",
            e["find"] == sorted(e["files"]) == sorted(e["http"]["list"]),
            f"{where}: the names differ",
        )
    for look in h.of["look"]:
        right = all(
            "".join(line[0] for line in lines) == look["files"][p] for p, lines in look["blame"].items()
        )
        yield Case("same_reads", right, f"{look['scene']} at {look['at']}: blame and checkout differ")
    for e in h.of["read"] + h.of["synced"]:
        if (e["scene"], e["token"]) in later:
            files = later[e["scene"], e["token"]]["files"]
            if e["k"] == "synced":
                files = files | {e["path"]: e["line"] + files[e["path"]]}
            right = e["files"] == files
            check = "same_reads" if e.get("via") == "http" else "working_copies"
            yield Case(
                check,
                right,
                f"{e['scene']}: {e.get('via', 'a killed sync')} differs from its token {e['token']}",
            )
