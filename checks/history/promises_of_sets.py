"""Checks of which operations are saved, and which an answer holds."""

import itertools
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from .access import TRY_AGAIN
from .cuts import Cut, Subset
from .model import History, Violation, violation
from .record import Json

Found = Iterator[Violation]
DIGESTS = ("frontier", "tree", "attribution", "conflicts", "operations")


def saved(history: History) -> Found:
    final = history.cuts.of(history.final["token"]) or {}
    for event, op in history.acknowledgements:
        if not history.cuts.holds(final, op):
            yield violation(f"{op} was acknowledged, and is gone", event)
    logged = {item["message"] for item in history.logged}
    for event in history.commands("land"):
        if event["args"][2] not in logged:
            yield violation("a land succeeded, and its change is not in the log", event)


def tokens_last(history: History) -> Found:
    for event in history.answered:
        if history.cuts.of(event["answer"]["token"]) is None:
            yield violation("its token names a pack that is gone", event)


def sent_without_majority(history: History) -> Iterator[tuple[Json, str, Json]]:
    """Each call, operation and fault. An operation counts only if no other node has ever been sent it."""
    sends: dict[str, list[Json]] = defaultdict(list)
    for event in history.events("call"):
        if event["call"] == "operations":
            for envelope in event["body"]["operations"]:
                sends[envelope["id"]].append(event)
    for fault in history.events("fault"):
        alone = fault.get("no_majority", ())
        for op, events in sends.items() if alone else ():
            for event in events:
                if fault["start"] < event["start"] and event["end"] < fault["end"]:
                    tries = [send for send in events if send["start"] < event["end"]]
                    if all(send["node"] in alone and send["start"] > fault["start"] for send in tries):
                        yield event, op, fault


def needs_majority(history: History) -> Found:
    acknowledged = {(event["line"], op) for event, op in history.acknowledgements}
    for event, op, fault in sent_without_majority(history):
        if (event["line"], op) in acknowledged:
            yield violation(f"{op} was acknowledged without a majority", event, fault)


def failures(history: History) -> list[Json]:
    calls = [event for event in history.events("call") if event["status"] not in (0, 200)]
    return calls + [event for event in history.events("command") if event["status"] and not event["killed"]]


def refused_keeps(history: History) -> Iterator[Json]:
    """The drafts that keep a side which was in the tree at their token, and are refused as its file has moved on."""
    standing = {
        (event["query"]["at"], conflict["id"], each["edit"])
        for event in history.calls("sides")
        for conflict in event["answer"]["items"]
        for each in conflict["contenders"]
        if each["in_tree"]
    }
    for event in (it for it in failures(history) if it.get("call") == "drafts"):
        if "the side that you keep" in event["answer"]["error"]["message"]:
            wish = event["body"]["change"][0]
            was_standing = (wish["at"], wish["decide"]["conflict"], wish["decide"].get("keep")) in standing
            if was_standing and history.has_moved_on(wish["file"], wish["at"], event["end"]):
                yield event


def withdrawn_decisions(history: History) -> Iterator[Json]:
    """The sendings of decisions that are withdrawn as one of their files has moved on."""
    effects = {change["op"]: change["files"] for change in history.changes}
    for event, op in history.withdrawals:
        bases = ((file, it["base"]) for file, it in effects[op].items() if "decides" in it)
        if any(history.has_moved_on(file, base, event["end"], but=op) for file, base in bases):
            yield event


def errors_are_retryable(history: History) -> Found:
    too_late = {event["line"] for event in (*refused_keeps(history), *withdrawn_decisions(history))}
    for event in failures(history):
        if event["type"] == "command":
            if event["status"] != TRY_AGAIN:
                yield violation(f"a sound command exited with {event['status']}", event)
            continue
        error, query = event["answer"]["error"], event["query"]
        may_lag = error["code"] == "not_found" and "after" not in query and "at" not in query
        if not (
            (error["retryable"] and event["status"] in (429, 503)) or may_lag or event["line"] in too_late
        ):
            yield violation(f"a sound request got {error['code']}: {error['message']}", event)


def lands_once(history: History) -> Found:
    final = history.cuts.of(history.final["token"]) or {}
    for op, count in Counter(item["op"] for item in history.logged).items():
        if count > 1:
            yield violation(f"{op} is in the log {count} times")
    whole = {item["op"]: item["message"] for item in history.logged if item["kind"] != "staged"}
    for mark, count in Counter(whole.values()).items():
        if count > 1:
            yield violation(f"the change {mark} became {count} operations")
    for change in history.changes:
        if history.cuts.holds(final, change["op"]) != (change["op"] in whole):
            yield violation("the log and the bundle disagree on whether it landed", change)


def nothing_invented(history: History) -> Found:
    for pack in history.events("pack"):
        if any(operation.get("stray") for operation in pack["ops"]):
            yield violation("a pack holds an operation of this run that nobody sent", pack)


def ancestors_first(history: History) -> Found:
    for pack in history.events("pack"):
        cut = history.cuts.of_pack.get(tuple(pack["position"]), {})
        for operation in pack["ops"]:
            for parent in operation.get("parents", ()):
                if not history.cuts.holds(cut, parent):
                    yield violation(f"a cut has {operation['op']} without its parent {parent}", pack)


def never_older(history: History) -> Found:
    def covers(event: Json, cut: Cut, token: str) -> Found:
        for op in history.cuts.lacking(cut, history.cuts.of(token) or {}):
            yield violation(f"the answer lacks {op}, which {token} has", event)
            break

    last: dict[str, str] = {}
    for event, cut in history.with_cuts(history.answered):
        if after := event.get("query", {}).get("after"):
            yield from covers(event, cut, after)
        if event["type"] == "command" and event["args"][0] in ("sync", "land", "blame"):
            if event["client"] in last:
                yield from covers(event, cut, last[event["client"]])
            last[event["client"]] = event["answer"]["token"]
    for event, op in history.acknowledgements + history.withdrawals:
        own = history.cuts.of(event["answer"]["token"])
        if own is not None and event.get("args", [""])[0] != "tag" and not history.cuts.holds(own, op):
            yield violation(f"the token that was given for {op} lacks it", event)


def exactly_at(history: History) -> Found:
    tags = {
        event["args"][1]: event["args"][3] if "--at" in event["args"] else event["answer"]["token"]
        for event in history.commands("tag")
    }
    asked = [(event, event["query"].get("at")) for event in history.answered if event["type"] == "call"]
    asked += [(event, tags[event["args"][2]]) for event in history.commands("digest")]
    for event, token in asked:
        wanted, given = token and history.cuts.of(token), history.cuts.of(event["answer"]["token"])
        if (
            wanted
            and given
            and any([*history.cuts.lacking(given, wanted), *history.cuts.lacking(wanted, given)])
        ):
            yield violation(f"the answer is not exactly at {token}", event)


def owed_freshness(history: History) -> list[Json]:
    """The reads made while every group was within reach. None can be told without knowing the faults."""
    if not history.events("calm"):
        return []
    apart = [event for event in history.events("recovery") if event["split"]]
    return [
        event
        for event in history.calls("latest") + history.commands("sync", "blame")
        if not any(time["start"] < event["end"] and event["start"] < time["end"] for time in apart)
    ]


def owed_everything(history: History) -> list[Json]:
    """Commands that must fail rather than leave out a group, whatever the faults."""
    return [event for event in history.commands("tag") if "--at" not in event["args"]]


def called_complete(history: History) -> list[Json]:
    """Answers that did not say that they had left out a group."""
    quiet = [event for event in history.commands("sync", "blame") if "warning:" not in event["stderr"]]
    return [event for event in history.calls("latest") if event["answer"]["complete"]] + quiet


def fresh_unless_cut(history: History) -> Found:
    return stale(history, owed_freshness(history))


def fresh_or_warned(history: History) -> Found:
    return stale(history, called_complete(history))


def whole_or_refused(history: History) -> Found:
    return stale(history, owed_everything(history))


def stale(history: History, events: list[Json]) -> Found:
    saved_by = sorted(history.acknowledgements, key=lambda acknowledgement: acknowledgement[0]["end"])
    times = [event["end"] for event, _ in saved_by]
    acknowledged = Subset(history.cuts, [op for _, op in saved_by])
    for event, cut in history.with_cuts(events):
        earlier = (1 << bisect_left(times, event["start"])) - 1
        if missing := earlier & ~acknowledged.within(cut):
            acknowledgement, op = saved_by[missing.bit_length() - 1]
            yield violation(f"it lacks {op}, which was acknowledged before", event, acknowledgement)


def without_pending(answer: Json) -> Json:
    items = [item for item in answer["items"] if item["kind"] != "pending_change"]
    return {**answer, "items": items}


def repeated_reads(history: History) -> Iterator[tuple[Json, Json]]:
    """Each answer, with an earlier one to the same question about the same cut."""
    first: dict[object, Json] = {}
    calls = history.calls("file", "sides", "list", "conflict", "conflicts", "log", "digest")
    # Exact reads come first, so that each of them is compared with another exact one.
    for event, cut in history.with_cuts(sorted(calls, key=lambda event: "at" not in event["query"])):
        question = frozenset(item for item in event["query"].items() if item[0] not in ("at", "after"))
        # Version 0.3 orders the log by stamps.
        is_old_log = event["call"] == "log" and any(
            event["end"] < it["end"] for it in history.events("upgrade")
        )
        other = first.setdefault((event["call"], question, frozenset(cut.items()), is_old_log), event)
        if other is not event:
            yield other, event


def reads_repeat(history: History) -> Found:
    """The same question about the same cut has one answer, on any node at any time."""
    for other, event in repeated_reads(history):
        answers = [{**each["answer"], "token": ""} for each in (other, event)]
        if event["call"] == "conflicts" and "at" not in event["query"]:
            # A list that is not exact leaves out the changes that have been landing for under 2 s.
            answers = [without_pending(answer) for answer in answers]
        if answers[0] != answers[1]:
            yield violation(f"two answers to {event['call']} differ at one cut", other, event)


def same_digests(history: History) -> Found:
    first: dict[object, Json] = {}
    for event, cut in history.with_cuts(history.calls("digest") + history.commands("digest", "verify")):
        answer = event["answer"]
        for key in (answer["frontier"], frozenset(cut.items())):
            other = first.setdefault(key, event)
            if any(answer[name] != other["answer"][name] for name in DIGESTS):
                yield violation("the same operations have different digests", other, event)
        if answer["operations"] != (count := history.cuts.count(cut)):
            yield violation(f"it counts {answer['operations']} operations in a cut of {count}", event)


def sound_disks_stay_sound(history: History) -> Found:
    """A view that fails its audit is rebuilt, which would hide from clients that it was ever wrong."""

    def damaged(before: Json) -> set[str]:
        faults = (fault for fault in history.events("fault") if fault["end"] < before["end"])
        return {name for fault in faults if "damage" in fault for name in fault["nodes"]}

    for calm in history.events("calm"):
        for name in set(calm["rebuilds"]) - damaged(calm):
            yield violation(f"{name} threw away a view that nothing had damaged", calm)
    for survey in history.events("survey"):
        rebuilt = {node["name"] for node in survey["nodes"] if node["rebuilds_total"]}
        # A damaged node may be surveyed before its fault is over, and so recorded.
        for name in rebuilt - damaged({"end": math.inf}):
            yield violation(f"{name} threw away a view that nothing had damaged", survey)
    for welcome, status in zip(history.calls("welcome"), reversed(history.calls("status")), strict=False):
        names = dict(enumerate(node["name"] for node in welcome["answer"]["nodes"]))
        for node in status["answer"]:
            if node["alarms"] and (name := names.get(node["node"])) not in damaged(status):
                yield violation(f"nothing damaged {name}, and it ends with {node['alarms']}", status)


def status_names_every_node(history: History) -> Found:
    for welcome, status in itertools.product(history.calls("welcome"), history.calls("status")):
        places = sorted(node["node"] for node in status["answer"])
        if places != list(range(count := len(welcome["answer"]["nodes"]))):
            yield violation(f"the status of {count} nodes gives their places as {places}", status, welcome)


def serves_through_faults(history: History) -> Found:
    for probe in history.events("probe"):
        if probe["refusal"]:
            yield violation(f"while a fault held, {probe['refusal']}", probe)


def outsiders_stay_out(history: History) -> Found:
    for event in history.events("trespass"):
        if event["status"] == 200:
            yield violation(f"the {event['client']} client's {event['call']} was served", event)


def tags_and_keys_last(history: History) -> Found:
    frontiers = {event["args"][2]: event["answer"]["frontier"] for event in history.commands("digest")}
    tags = {item["name"]: item for event in history.final_calls("tags") for item in event["answer"]["items"]}
    for event in history.commands("tag"):
        tag = tags.get(name := event["args"][1])
        if (
            not tag
            or tag["op"] != event["answer"]["op"]
            or frontiers.get(name, tag["frontier"]) != tag["frontier"]
        ):
            yield violation(f"the tag {name} is not listed as it was made", event)
    keys = [item for event in history.final_calls("authors") for item in event["answer"]["items"]]
    listed = {(key["name"], key["revoked"]) for key in keys}
    for event in history.commands("key"):
        if event["args"][1] == "new" and ((name := event["args"][4]), name == "revoked") not in listed:
            yield violation(f"the key of {name} is not listed as it should be", event)


def no_change_is_taken_back(history: History) -> Found:
    """Version 0.3 did not promise this, so in an upgrade one of the two steps must be newer than that."""
    since = max((event["stamp"] for event in history.events("upgrade")), default=0)
    steps = {(op["ends"], op["sequel"][0]) for op in history.operations if "ends" in op}
    newer = {op["ends"] for op in history.operations if "ends" in op and op["stamp"] > since}
    for claim, step in sorted(steps):
        if step in ("void", "withdraw") and (claim, "publish") in steps and claim in newer:
            yield violation(f"the claim {claim} is both published and voided")
    published = {op["sequel"][1][0] for op in history.operations if op.get("sequel", [""])[0] == "publish"}
    for event, op in history.withdrawals:
        if op in published:
            yield violation(f"{op} was called withdrawn, and is published", event)


def converges(history: History) -> Found:
    for event in history.events("trouble"):
        yield violation(event["what"], event)
    if not history.has_ending:
        yield violation("the record has no ending, so nothing else can be checked")
        return
    for node in set(history.final["nodes"]) - {event["node"] for event in history.final_calls("digest")}:
        yield violation(f"{node} never served the final cut")
    if not history.commands("verify"):
        yield violation("the full replay did not agree with every region")
