"""Each exception that a judge makes has a limit. Here a small record keeps within it, and then goes beyond it."""

import pytest

from .formats import encode_token
from .judge import lines, saved
from .judge.history import History

SCENE, PATH = "s/story-1", "s/story-1/f"


def text(*numbers):
    return "".join(f"m1x{number}\n" for number in numbers)


def contender(op, base, wanted, now, proposes="lines", path=PATH):
    side = {"path": path, "base": text(*base), "text": text(*wanted), "now": text(*now)}
    return {"op": op, "edit": op, "in_tree": False, "proposes": proposes, "sides": [side]}


def conflict(*contenders):
    return {"id": "c", "kind": "content", "path": PATH, "text": None, "contenders": list(contenders)}


class Record:
    """One scene on one node, which begins with the lines 1, 2 and 3. Each operation is a pack, and takes a second."""

    def __init__(self):
        self.events, self.packs = [{"k": "run", "placement": "global", "regions": ["east"]}], []
        grant = {"kind": "grant", "message": "", "parents": [], "packs": []}
        self.ops = {name: grant | {"name": name, "author": name} for name in ("ada", "bob", "cluster")}
        self.edit("first", None, (1, 2, 3), who="bob")
        self.look((1, 2, 3))

    @property
    def token(self):
        return encode_token(bytes(8), [(0, len(self.packs))] if self.packs else [])

    def save(self, op, message, who="ada", **facts):
        self.packs.append([(0, len(self.packs) + 1), []])
        place = {"packs": [self.packs[-1][0]], "parents": [], "about": ["first"]}
        self.ops[op] = {"kind": "edits", "message": message, "author": who} | place | facts
        self.events.append({"k": "seen", "t": len(self.packs), "token": self.token})

    def ask(self, name, what, who="ada", facts=None, **fields):
        asked = {
            "k": "intent",
            "t": len(self.packs) + 0.5,
            "id": name,
            "what": what,
            "scene": SCENE,
            "who": who,
        }
        asked |= {"via": "python", "harm": None, "knew": self.token, "base": self.token} | fields
        self.save(name, who=who, **{"message": name} | (facts or {}))
        told = {"op": name, "saved": True, "held": False, "unsure": False, "token": self.token}
        self.events += [asked, {"k": "ack", "t": len(self.packs), "id": name} | told]
        return asked

    def edit(self, name, before, after, **fields):
        part = {"path": PATH, "before": before and text(*before), "after": text(*after), "to": None}
        return self.ask(name, "edit", parts=[part], each_file=False, if_unchanged=False, **fields)

    def look(self, numbers, *conflicts):
        step = sum(event["k"] == "look" for event in self.events)
        seen = {"files": {PATH: text(*numbers)}, "blame": {}, "conflicts": list(conflicts)}
        self.events.append({"k": "look", "scene": SCENE, "at": self.token, "step": step} | seen)

    def broken(self, judge):
        steps = {SCENE: sum(event["k"] == "look" for event in self.events)}
        bundle = {"k": "bundle", "ops": self.ops, "packs": self.packs, "steps": steps}
        cases = judge(History([*self.events, bundle, {"k": "end", "load": {}}]))
        return {case.check for case in cases if not case.held and not case.excuse}


def a_held_edit_takes_its_line_out(r, is_faulty):
    r.edit("held", (1, 2, 3), (1, 4, 3))
    r.look((1, 3) if is_faulty else (1, 2, 3), conflict(contender("held", [2], [4], [])))


def a_drop_takes_the_line_in_the_tree(r, is_faulty):
    r.edit("held", (1, 2, 3), (1, 4, 3))
    r.look((1, 2, 3), shown := conflict(contender("held", [2], [4], [2])))
    r.ask("drop", "decide", conflict=shown, how="drop", value="")
    r.look((1, 3) if is_faulty else (1, 2, 3))


def a_held_undo_takes_a_line_out(r, is_faulty):
    r.ask("undo", "undo", target="first")
    r.look((1, 3) if is_faulty else (1, 2, 3), conflict(contender("undo", [1, 2, 3], [], [])))


def only_a_stale_side_shows_a_line(r, is_faulty):
    r.edit("held", (1, 2, 3), (1, 2, 3, 4))
    r.look((1, 3), conflict(contender("held", [], [4], [2], path=PATH if is_faulty else f"{SCENE}/deleted")))


def a_keep_omits_an_old_line_that_nobody_removed(r, is_faulty):
    if not is_faulty:
        r.edit("removal", (1, 2, 3), (1, 3))
    r.edit("held", (1, 2, 3), (1, 2, 3, 4))
    r.events[-1]["held"] = True
    move = contender("held", [1, 2, 3], [], [])
    move["sides"] += contender("held", [], [1, 2, 3, 4], [])["sides"]
    r.look((1, 3))
    r.ask("keep", "decide", conflict=conflict(move), how="keep", value="held")
    r.look((1, 3, 4))


def a_kept_delete_leaves_its_file(r, is_faulty):
    r.edit("held", (1, 2, 3), (1, 4, 3))
    r.events[-1]["held"] = True
    r.look((1, 2, 3))
    shown = conflict(contender("held", [2], [4], [2], "delete")) | {"kind": "name", "text": text(1, 2, 3)}
    r.ask("keep", "decide", conflict=shown, how="keep", value="held")
    r.look((1, 4, 3) if is_faulty else ())


def a_removal_that_was_never_saved_gets_another_operation(r, is_faulty):
    r.edit("held", (1, 2, 3), (1, 2, 3, 4), via="cli")
    withdrawal = {"message": "Take back held work", "parents": ["held"]}
    r.edit("back", (1, 2, 3, 4), (1, 2) if is_faulty else (1, 2, 3), via="cli", facts=withdrawal)


def an_undo_is_signed_anew_after_a_void(r, is_faulty):
    r.save("copy", "undo", kind="claim")
    if is_faulty:
        r.save("attempt", "", "cluster", kind="claim", change="copy")
    r.save("void", "", kind="step", step="void", about=["copy"])
    r.ask("undo", "undo", target="first")


@pytest.mark.parametrize("is_faulty", [False, True])
@pytest.mark.parametrize(
    ("play", "judge", "check"),
    [
        (a_held_edit_takes_its_line_out, lines.lines, "nothing_dropped"),
        (a_drop_takes_the_line_in_the_tree, lines.lines, "no_line_is_lost"),
        (a_held_undo_takes_a_line_out, lines.lines, "no_line_is_lost"),
        (only_a_stale_side_shows_a_line, lines.lines, "nothing_dropped"),
        (a_keep_omits_an_old_line_that_nobody_removed, lines.results, "decisions_do_as_told"),
        (a_kept_delete_leaves_its_file, lines.results, "decisions_do_as_told"),
        (a_removal_that_was_never_saved_gets_another_operation, saved.saved, "saved"),
        (an_undo_is_signed_anew_after_a_void, saved.saved, "lands_once"),
    ],
)
def test_a_planted_fault_is_found(play, judge, check, is_faulty):
    play(record := Record(), is_faulty)
    assert record.broken(judge) == ({check} if is_faulty else set())
