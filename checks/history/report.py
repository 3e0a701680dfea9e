"""Runs every check on a record, and says what the record covered."""

import json
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from . import promises_of_files as files
from . import promises_of_lines as lines
from . import promises_of_sets as sets
from .model import History, Violation
from .record import Json

Check = Callable[[History], Iterator[Violation]]
Cases = Callable[[History], Iterable[object]]


def events(kind: str, where: Callable[[Json], object] = bool) -> Cases:
    return lambda history: filter(where, history.events(kind))


def answers(*calls: str) -> Cases:
    return lambda history: history.calls(*calls)


CHECKS: dict[Check, Cases] = {
    sets.converges: lambda history: history.final_calls("digest"),
    sets.errors_are_retryable: sets.failures,
    sets.saved: lambda history: history.acknowledgements,
    sets.tokens_last: lambda history: history.answered,
    sets.needs_majority: sets.sent_without_majority,
    sets.lands_once: lambda history: history.logged,
    sets.nothing_invented: lambda history: (op for op in history.operations if "stray" in op),
    sets.ancestors_first: lambda history: (op for op in history.operations if op.get("parents")),
    sets.never_older: lambda history: history.answered,
    sets.exactly_at: lambda history: (it for it in history.answered if "at" in it.get("query", ())),
    sets.fresh_unless_cut: sets.owed_freshness,
    sets.fresh_or_warned: sets.called_complete,
    sets.whole_or_refused: sets.owed_everything,
    sets.reads_repeat: sets.repeated_reads,
    sets.same_digests: answers("digest"),
    sets.sound_disks_stay_sound: lambda history: history.events("survey") + history.calls("status"),
    sets.status_names_every_node: answers("welcome"),
    sets.serves_through_faults: events("probe"),
    sets.outsiders_stay_out: events("trespass", lambda event: event["status"]),
    sets.tags_and_keys_last: lambda history: history.commands("tag", "key"),
    files.same_files: files.repeated_readings,
    files.true_authors: lambda history: history.readings,
    files.applied_once: lambda history: history.readings,
    files.uncontested_edits_apply: lambda history: (it for it in history.readings if it.open_conflicts == 0),
    files.atomic: files.ledger_readings,
    files.own_edit_has_a_fate: files.read_back,
    files.decisions_are_drafted: events("decision"),
    files.nothing_dropped: lambda history: history.final_calls("file"),
    files.listings_are_whole: answers("list", "changes", "log"),
    lines.lines_are_there_once: events("scene"),
    lines.lines_keep_their_writers: events("scene"),
    lines.no_line_is_lost: events("scene", lambda scene: scene["complete"]),
    lines.undoing_a_decision_returns_its_lines: lines.undone_decisions,
    lines.undoing_an_undo_restores: events("undoing"),
    lines.equal_edits_are_counted: events("act", lambda act: act["kind"] == "increment" and act["saved"]),
    lines.changes_land_whole: lines.whole_changes,
    sets.no_change_is_taken_back: lambda history: history.claims,
    lines.landed_edits_stay: lines.had_to_stay,
    lines.displaced_work_returns: lines.had_to_stay,
}
"""Each check, with what it has to judge in a record. With nothing to judge, it is idle."""
SHOWN = 3


def violations(history: History) -> dict[str, list[Violation]]:
    # All but the first two need the final bundle.
    checks = list(CHECKS)[: None if history.has_ending else 2]
    return {check.__name__: list(check(history)) for check in checks}


def coverage(history: History) -> Json:
    """A pass means little unless these are large."""
    writes = [event for event in history.events("call") if event["call"] == "operations"]
    refusals = (
        event["answer"].get("error") or {"code": "no answer"} for event in writes if event["status"] != 200
    )
    nodes = [node for survey in history.events("survey") for node in survey["nodes"]]
    return {
        "calls": len(history.events("call")),
        "commands": len(history.events("command")),
        "commands killed": sum(event["killed"] for event in history.events("command")),
        "operations": len({op for _, op in history.acknowledgements}),
        "in several packs": sum(len(homes) > 1 for homes in history.cuts.homes.values()),
        "kinds": dict(Counter(item["kind"] for item in history.logged)),
        "fates": dict(Counter(f["fate"] for e in history.final_calls("file") for f in e["answer"]["fates"])),
        "file reads": len(history.readings),
        "incomplete answers": sum(not event["answer"]["complete"] for event in history.calls("latest")),
        "digests": len(history.calls("digest")),
        "unconfirmed writes": dict(Counter(error["code"] for error in refusals)),
        "landed by the benchmark": sum(
            it["counts"].get("landed", 0) for it in history.events("bench") if it["counts"]
        ),
        "acts": dict(Counter(act.get("how", act["kind"]) for act in history.events("act") if act["saved"])),
        "decisions over HTTP": dict(Counter(it["kind"] for it in history.events("decision"))),
        "refusals": dict(Counter(refusal["code"] for refusal in history.events("refusal"))),
        "changes seen in part": len({act["mark"] for act, _ in lines.halves(history)}),
        "longest admission delay": max((node["toll_seconds"] for node in nodes), default=0),
        "audits": max((node["audits_total"] for node in nodes), default=0),
        "nodes fed by a hub": len({node["name"] for node in nodes if node["relayed_slices_total"]}),
        "faults": dict(Counter(fault["kind"] for fault in history.events("fault"))),
    }


def report(history: History) -> bool:
    """Prints the verdict. True if every promise was kept."""
    for name, value in coverage(history).items():
        print(f"{name}: {value}")
    found = violations(history)
    for check, judged in CHECKS.items():
        broken = found.get(name := check.__name__, [])
        cases = sum(1 for _ in judged(history)) if name in found else 0
        verdict = "BROKEN" if broken else "ok" if cases else "idle"
        print(
            f"{verdict:6} {name}" + f" ({len(broken)})" * bool(broken) + f", on {cases} cases" * bool(cases)
        )
        for each in broken[:SHOWN]:
            print(f"         {each.text[:1000]}")
            for event in each.events:
                print(f"           line {event['line']}: {json.dumps(event)[:400]}")
    return not any(found.values())
