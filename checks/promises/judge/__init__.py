"""Judges a record. It knows only what the manual says, and shares no code with the product."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from ..record import Event
from . import errands, lines, saved, service, whole
from .history import STARVED, Case, History

Judge = Callable[[History], Iterator[Case]]

CHECKS: dict[Judge, str] = {
    saved.saved: "saved tokens_last lands_once refusal_saves_nothing own_writes",
    saved.majority: "needs_majority",
    saved.errors: "errors_are_retryable calls_end",
    saved.answers: "landed_means_landed",
    saved.causal: "ancestors exactly_at tokens",
    saved.fresh: "latest_is_complete",
    saved.same: "same_digests same_reads same_conflicts search working_copies",
    lines.lines: "nothing_dropped replaced_work_stays no_line_is_lost nothing_invented nothing_doubled true_authors",
    lines.equal_edits: "equal_edits",
    lines.entries: "entries_land",
    lines.generated: "never_blended",
    lines.results: "edits_do_as_told decisions_do_as_told undo_restores losses_are_told",
    lines.rival_decisions: "rival_decisions",
    whole.whole: "whole claims_end",
    whole.verdicts: "one_verdict",
    whole.lasting: "lasting lasting_past_a_stall",
    whole.conditional: "if_unchanged if_unchanged_in_a_cut",
    service.watchers: "watchers_keep_up authors_are_told authors_are_told_of_decided",
    service.mirrors: "watch_has_no_gaps",
    service.keys: "limited_keys revoked_keys",
    errands.pushes: "pushes_apply_once pushes_are_whole",
    errands.mirror: "mirror_is_true mirror_keeps_up",
    errands.backups: "backups_miss_nothing backups_replay",
    service.available: "serves_through_faults",
    service.recovery: "recovers nodes_become_ready nodes_go_idle no_alarms no_node_stops",
}
IN_EVERY_RUN = ("saved", "same_digests", "nothing_dropped", "no_line_is_lost", "whole", "lasting")


def describe(h: History) -> None:
    intents = h.intents.values()
    for title, counts in {
        "scenes": Counter(scene[2:].partition("-")[0] for scene in h.scenes),
        "requests": Counter(i.event.get("how", i.what) for i in intents),
        "through": Counter(i.event["via"] for i in intents),
        "clients harmed": Counter(i.event["harm"]["how"] for i in intents if i.event["harm"]),
        "conflicts decided": Counter(
            i.event["conflict"]["kind"] for i in intents if i.what == "decide" and i.ops
        ),
        "undone": Counter(i.target.what for i in intents if i.target and i.ops),
        "pushes": Counter("landed" if e["landed"] else "refused" for e in h.of["pushed"]),
        "faults": Counter(fault["name"] for fault in h.of["fault"]),
    }.items():
        print(f"{title}: " + ", ".join(f"{name} {count}" for name, count in counts.most_common()))
    print(f"{len(h.graph.ops)} operations, read back at {len(h.of['look'])} cuts\n")


def report(events: list[Event]) -> int:
    """Gives 1 if a promise is broken, 2 if the recorder itself has failed, and 3 if something was not judged."""
    bugs = [e for e in events if e["k"] == "bug"]
    for bug in bugs[:3]:
        print(f"The recorder failed, in {bug['what']}:\n{bug['text']}")
    if not {"bundle", "end"} <= {e["k"] for e in events}:
        failures = [e for e in events if e["k"] == "failed"]
        for stop in (e for e in events if e["k"] == "retry" and e.get("what") == "the run"):
            print(stop["text"])
        for failure in failures[-5:]:
            print(f"BROKEN errors_are_retryable: {failure['what']}: {failure['text']}")
        print("The run did not reach its end, so nothing more can be judged.")
        return 1 if failures else 2
    h, status = History(events), 2 * bool(bugs)
    describe(h)
    unread = len(h.of["bundle"][0]["steps"]) - len(h.scenes)
    unjudged = [f"{unread} scenes that were not read back"] if unread else []
    for judge, names in CHECKS.items():
        found = defaultdict(list)
        for case in judge(h):
            found[case.check].append(case)
        for name in names.split():
            cases = found[name]
            broken = [case for case in cases if not case.held and not case.excuse]
            excuses = Counter(case.excuse for case in cases if not case.held and case.excuse)
            verdict = "BROKEN" if broken else "ok" if cases else "idle"
            print(f"{verdict:6} {name}: {f'{len(broken)} of ' if broken else ''}{len(cases)} cases")
            for excuse, count in excuses.items():
                print(f"         {count} counted apart: {excuse}")
            for case in broken[:5]:
                print(f"         {case.detail[:400]}")
            status = 1 if broken else status
            if STARVED in excuses or (not cases and name in IN_EVERY_RUN):
                unjudged.append(name)
    if unjudged:
        print(f"NOT JUDGED: {', '.join(unjudged)}")
    return status or 3 * bool(unjudged)


def show(events: list[Event], scene: str) -> int:
    """Tells what was asked in one scene, and what could be read after each operation."""
    h = History(events)
    zero = h.scenes[scene][0].new[0].event["t"]
    for step in h.scenes[scene]:
        print(f"step {step.look['step']}")
        for i in step.new:
            e, answer = i.event, i.ack or i.refusal or {"t": zero}
            ends = {op: h.ends(op, step.cut) for op in i.ops if h.graph.has(step.cut, op)}
            told = {k: v for k, v in answer.items() if k not in ("k", "t", "id", "token") and v}
            print(
                f"  {i}, from {e['t'] - zero:.2f} to {answer['t'] - zero:.2f} s, {h.fault_at(e['t'], answer['t'])}"
            )
            print(f"    saved in {sorted(h.sealed_in(i.ops[0]))} as {ends}; told {told}")
            for p in e.get("parts", [])[:4]:
                print(f"    {p['path']}: {p['before']!r} -> {p['after']!r} {p['to'] or ''}")
            if i.what != "edit":
                print(f"    of {i.target or e['conflict']['id']} {e.get('value', '')!r}")
        for path, text in list(step.look["files"].items())[:6]:
            print(f"  | {path}: {' '.join(text.split())}")
        for conflict in step.look["conflicts"]:
            print(f"  ! {conflict['kind']} {conflict['id']} in {conflict['path']}")
            for c in conflict["contenders"]:
                sides = [
                    [" ".join((s[k] or "").split()) for k in ("base", "text", "now")] for s in c["sides"][:4]
                ]
                place = "in the tree" if c["in_tree"] else "held"
                print(f"  !   {c['edit']} {h.owner.get(c['op'], 'a node')} {place}, {c['proposes']}: {sides}")
    return 0
