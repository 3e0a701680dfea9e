"""The record, sorted so that checks can ask questions of it."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from math import inf

from ..graph import Cut, Graph
from ..load import is_starved
from ..record import Event, markers

FILE_KINDS = (
    "name",
    "deleted_and_edited",
    "path_taken",
)  # Conflicts that can keep a whole file out of the tree.
STARVED = "not judged, as other programs had the processors"


@dataclass(frozen=True)
class Case:
    """One thing that a check has judged. `excuse` names the stated exception that covers a failure."""

    check: str
    held: bool
    detail: str = ""
    excuse: str = ""


def own_lines(contender: Event) -> set[str]:
    """The lines that taking this contender would put in."""
    return {m for side in contender["sides"] for m in markers(side["text"]) - markers(side["base"])}


def is_named(contender: Event, name: str) -> bool:
    """A keep names a contender by its operation, or by its edit if another has that operation too."""
    return name in (contender["op"], contender["edit"])


def side_lines(conflict: Event, *parts: str) -> set[str]:
    return {
        m
        for c in conflict["contenders"]
        for side in c["sides"]
        for part in parts
        for m in markers(side[part])
    }


@dataclass(eq=False)
class Intent:
    """A request to edit, decide or undo, with what became of it."""

    event: Event
    ack: Event | None = None
    refusal: Event | None = None
    target: "Intent | None" = None
    ops: list[str] = field(default_factory=list)  # One operation, or each claim that its client signed.
    carries: "list[Intent]" = field(default_factory=list)  # A working copy's held lands that it sent again.

    def __str__(self) -> str:
        e = self.event
        harm = f", {e['harm']['how']} {e['harm']['seconds']} s" if e["harm"] else ""
        return f"{e.get('how', self.what)} {self.id} ({self.who}, {e['via']}{harm})"

    @property
    def id(self) -> str:
        return str(self.event["id"])

    @property
    def who(self) -> str:
        return str(self.event["who"])

    @property
    def what(self) -> str:
        return str(self.event["what"])

    @property
    def landed(self) -> bool:
        """Whether its author was told that all of it is in the tree."""
        return bool(self.ack and self.ack["op"] and self.ack["saved"] and self.ack["held"] is False)

    def _lines(self, part: str) -> set[str]:
        return {m for p in self.event["parts"] for m in markers(p[part])}

    @cached_property
    def writes(self) -> set[str]:
        if self.what == "edit":
            return self._lines("after") - self._lines("before")
        if self.event.get("how") == "text":
            conflict = self.event["conflict"]
            return markers(self.event["value"]) - markers(conflict["text"]) - side_lines(conflict, "text")
        return set()

    @cached_property
    def brings(self) -> set[str]:
        """The lines that it may have put in the tree or in a conflict, and that undoing it may remove."""
        if self.target:
            return self.target.takes.union(*(earlier.takes for earlier in self.target.carries))
        return self.writes.union(*(earlier.writes for earlier in self.carries))

    @cached_property
    def takes_again(self) -> set[str]:
        """What the held lands that it sends again had removed, and its author has not typed back."""
        taken = {m for earlier in self.carries for m in earlier.takes}
        return taken and taken - self._lines("after")

    @cached_property
    def takes(self) -> set[str]:
        """The lines that its author was shown, and chose to remove."""
        if self.target:
            return self.target.brings
        if self.what == "edit":
            return self._lines("before") - self._lines("after")
        conflict, how, value = self.event["conflict"], self.event["how"], self.event["value"]
        contenders = conflict["contenders"]
        sides = [side for c in contenders for side in c["sides"]]
        removed = {m for side in sides for m in markers(side["base"]) - markers(side["text"])}
        shown = side_lines(conflict, "base", "text", "now")
        file = markers(conflict["text"])
        if how in ("all", "merge"):
            return removed
        if how == "text":
            return (shown | file) - markers(value)
        if conflict["kind"] in FILE_KINDS or any(c["proposes"] != "lines" for c in contenders):
            shown |= file
        if how == "drop":
            return shown
        chosen = [c for c in contenders if is_named(c, value) and c["proposes"] != "delete"]
        standing = side_lines(
            conflict, "now"
        )  # Keeping what is in the tree does not take back later rewrites.
        return shown - {m for c in chosen for m in own_lines(c) if m in standing or not c["in_tree"]}


@dataclass
class Step:
    """A scene at one cut."""

    look: Event
    cut: Cut
    inside: list[Intent]  # What counts at this cut: all that is saved and not withdrawn.
    new: list[Intent]  # What this cut has more operations of than the last one.
    waiting: dict[Intent, Event]  # What a conflict names as out of the tree, and that conflict.
    named: set[Intent]
    replaces: bool  # Whether it adds a working copy's own step towards sending a held change again.
    overseen: set[Intent]  # What a node holds or decides by an operation that this step adds.

    @cached_property
    def tree(self) -> dict[str, list[str]]:
        """The paths at which each line stands."""
        found = defaultdict(list)
        for path, text in self.look["files"].items():
            for line in text.split():
                found[line].append(path)
        return dict(found)

    @cached_property
    def held(self) -> set[str]:
        """The lines that wait in an open conflict."""
        found = {m for intent in self.waiting for m in intent.writes}
        for conflict in self.look["conflicts"]:
            found |= {m for c in conflict["contenders"] if not c["in_tree"] for m in own_lines(c)}
            if conflict["kind"] in FILE_KINDS or conflict["path"] not in self.look["files"]:
                found |= markers(conflict["text"])
            # Whichever of a held change's files it is, a deleted one is shown with its lines.
            sides = [(c["proposes"], side) for c in conflict["contenders"] for side in c["sides"]]
            deleted = {side["path"] for proposes, side in sides if proposes == "delete"}
            for _, side in sides:
                if side["path"] in deleted or side["path"] not in self.look["files"]:
                    found |= markers(side["now"]) - set(self.tree)
        return found

    @cached_property
    def visible(self) -> set[str]:
        return set(self.tree) | self.held

    def __str__(self) -> str:
        return f"{self.look['scene']} step {self.look['step']}"


class History:
    def __init__(self, events: list[Event]) -> None:
        self.of: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.of[event["k"]].append(event)
        self.run = self.of["run"][0]
        self.regional = self.run["placement"] == "regional"
        self.graph = Graph(self.of["bundle"][0], events)
        self.intents = {e["id"]: Intent(e) for e in self.of["intent"]}
        for intent in self.intents.values():
            intent.target = self.intents.get(intent.event.get("target", ""))
        for event in self.of["ack"]:
            self.intents[event["id"]].ack = event
        for event in self.of["refused"]:
            self.intents[event["id"]].refusal = event
        self._landings: dict[Intent, tuple[float, float]] = {}
        self.owner: dict[str, Intent] = {}  # Of each operation that holds edits.
        self.steps: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))  # Of each claim.
        self.holds: dict[str, list[str]] = defaultdict(list)  # Of each edit that a node found stale.
        self.attempts: dict[str, list[str]] = defaultdict(list)  # That nodes made, of each claim.
        for op, facts in self.graph.ops.items():
            owner = self.intents.get(facts["message"]) or next(
                map(self.owner.get, facts.get("first", [])), None
            )
            owner = owner or self.owner.get(facts.get("change", "")) or self._taker_back(op)
            if facts["kind"] == "hold":
                for held in facts["about"]:
                    self.holds[held].append(op)
            elif facts["kind"] == "step":
                self.steps[facts["about"][0]][facts["step"]].append(op)
            elif "change" in facts:
                self.attempts[facts["change"]].append(op)
                if owner:
                    self.owner[op] = owner
            elif owner and facts["kind"] in ("edits", "claim"):
                owner.ops.append(op)
                self.owner[op] = owner
                for part in facts.get("lists", []):
                    self.owner.setdefault(part, owner)

    @cached_property
    def _bare_lands(self) -> list[Intent]:
        """The lands of working copies that only remove their author's own lines, and whose message no operation has."""
        messages = {facts["message"] for facts in self.graph.ops.values()}
        lands = [i for i in self.intents.values() if i.what == "edit" and i.event["via"] == "cli"]
        own = {(i.who, line) for i in lands for line in i.writes}
        bare = (i for i in lands if i.id not in messages and not i.writes)
        return [i for i in bare if all((i.who, line) in own for line in i.takes)]

    def _taker_back(self, op: str) -> Intent | None:
        """A land that takes back all of its copy's held work only withdraws that, under a message of ogv's own."""
        graph, facts = self.graph, self.graph.ops[op]
        earlier = [self.owner[parent] for parent in facts["parents"] if parent in self.owner]
        for land in self._bare_lands if facts["kind"] in ("edits", "claim") else []:
            is_its_own = any(i.who == land.who and i.writes & land.takes for i in earlier)
            if (
                is_its_own
                and graph.signer(op) == land.who
                and not graph.has(graph.cut(land.event["knew"]), op)
                and land.event["t"] <= graph.first_seen(op)[0]
            ):
                if land.ack and graph.has(graph.cut(land.ack["token"]), op):
                    return land
                if land.refusal and land.refusal["unsure"]:
                    return land
        return None

    def _steps(self, claim: str, cut: Cut) -> set[str]:
        steps = self.steps.get(claim, {})
        return {kind for kind, ops in steps.items() if any(self.graph.has(cut, op) for op in ops)} - {"renew"}

    def ends(self, op: str, cut: Cut) -> list[set[str]]:
        """The kinds of step that a cut has for each attempt at an operation. A step on it counts for them all."""
        own = self._steps(op, cut)
        attempts = [attempt for attempt in self.attempts.get(op, []) if self.graph.has(cut, attempt)]
        return [own | self._steps(attempt, cut) for attempt in attempts] or [own]

    def counts(self, op: str, cut: Cut) -> bool:
        """Whether a cut has an operation, and it is not withdrawn there."""
        ends = self.ends(op, cut) if self.graph.has(cut, op) else []
        return any("withdraw" not in end or "publish" in end for end in ends)

    def publishes(self, intent: Intent) -> list[str]:
        claims = [claim for op in intent.ops for claim in [op, *self.attempts[op]]]
        return [op for claim in claims for op in self.steps[claim]["publish"]]

    def _find_carried(self, chain: list[Step]) -> None:
        """A working copy's land has sent its held ones again if its own operations write their lines."""
        ops, held = self.graph.ops, dict[Intent, Event]()
        for step in chain:
            for land in (i for i in step.new if i.event["via"] == "cli" and i.what == "edit"):
                parts = [part for op in land.ops for part in [op, *ops[op].get("lists", [])]]
                written = {line for part in parts for line in ops[part].get("writes", [])} - land.writes
                land.carries = [i for i in held if i.who == land.who and i.writes & written]
            held |= step.waiting

    def _step(self, look: Event, intents: list[Intent], states: dict[object, object]) -> Step:
        cut, inside, new = self.graph.cut(look["at"]), [], []
        for intent in intents:
            ends = [self.ends(op, cut) for op in intent.ops if self.graph.has(cut, op)]
            if any(self.counts(op, cut) for op in intent.ops):
                inside.append(intent)
            if ends != states.get(intent, []):
                new.append(intent)
            states[intent] = ends
        named = [
            (self.owner.get(c["op"]), c, conflict)
            for conflict in look["conflicts"]
            for c in conflict["contenders"]
        ]
        waiting = {intent: conflict for intent, c, conflict in named if intent and not c["in_tree"]}
        chores = {op for op in self.chores[look["scene"]] if self.graph.has(cut, op)}
        added = {op for op in chores if op not in states}
        states |= dict.fromkeys(added)
        by_nodes = {op for op in added if self.graph.signer(self._subject(op)) == "cluster"}
        overseen = {
            self.owner[p] for op in by_nodes for p in self.graph.ops[op]["parents"] if p in self.owner
        }
        listed = {intent for intent, *_ in named if intent}
        return Step(look, cut, inside, new, waiting, listed, added != by_nodes, overseen)

    def _subject(self, op: str) -> str:
        """The claim that a step or an attempt is for, or else the operation itself."""
        facts = self.graph.ops[op]
        if facts["kind"] in ("step", "refuse"):
            return self._subject(facts["about"][0])
        return str(facts.get("change", op))

    @cached_property
    def chores(self) -> dict[str, list[str]]:
        """In each scene, the operations that clients and nodes signed without being asked to, and their steps."""
        found = defaultdict(list)
        for scene, members in self.graph.by_scene(
            {name: i.event["scene"] for name, i in self.intents.items()}
        ).items():
            found[scene] = [op for op in members if self._subject(op) not in self.owner]
        return found

    @cached_property
    def scenes(self) -> dict[str, list[Step]]:
        """Each scene at a chain of cuts, from its first operation to the end of the run."""
        intents, states = defaultdict(list), dict[object, object]()
        for intent in self.intents.values():
            intents[intent.event["scene"]].append(intent)
        chains = defaultdict(list)
        for look in sorted(
            (e for e in self.of["look"] if e["step"] is not None), key=lambda e: int(e["step"])
        ):
            chains[look["scene"]].append(self._step(look, intents[look["scene"]], states))
        for chain in chains.values():
            self._find_carried(chain)
        planned = self.of["bundle"][0]["steps"]
        return {scene: chain for scene, chain in chains.items() if len(chain) == planned[scene]}

    def effective(self, intent: Intent) -> list[str]:
        """The operations by which it came into the tree, if it did."""
        return self.publishes(intent) or intent.ops

    def was_applied(self, intent: Intent) -> bool:
        """False for a claim that nobody published, and for an edit that was held wherever it was saved."""
        ops = self.graph.ops
        if ops[intent.ops[0]]["kind"] == "claim":
            return bool(self.publishes(intent))
        held_in = [pack for hold in self.holds[intent.ops[0]] for pack in ops[hold]["packs"]]
        return any(pack not in held_in for pack in ops[intent.ops[0]]["packs"])

    def landing(self, intent: Intent) -> tuple[float, float]:
        """It landed between these times: after a complete `latest` had lacked it, and before anyone had it."""
        if intent not in self._landings:
            answered = intent.ack["t"] if intent.ack else inf
            self._landings[intent] = self.saved_between(self.effective(intent), intent.event["t"], answered)
        return self._landings[intent]

    def saved_between(self, ops: list[str], sent: float, answered: float = inf) -> tuple[float, float]:
        until = min([answered, *(self.graph.first_seen(op)[0] for op in ops)])
        since = [
            e["began"]
            for e in self.of["latest"]
            if sent < e["began"] < until
            and e["complete"]
            and not any(self.graph.has(self.graph.cut(e["token"]), op) for op in ops)
        ]
        return max(since, default=sent), until

    def sealed_in(self, op: str) -> set[str]:
        """The regions whose nodes put this operation in a pack."""
        return {self.run["regions"][stream >> 48] for stream, _ in self.graph.ops[op]["packs"]}

    @cached_property
    def cuts(self) -> list[tuple[float, float, str]]:
        """When each cut began, when every node had caught up after it, and the region that was cut off."""
        found = []
        for fault in (f for f in self.of["fault"] if "region" in f):
            caught_up: dict[str, float] = {}
            for e in self.of["latest"]:
                if e["complete"] and e["began"] > fault["t"]:
                    caught_up.setdefault(e["node"], e["t"])
            found.append((fault["began"], max(caught_up.values(), default=inf), fault["region"]))
        return found

    def parted(self, one: Intent, other: Intent) -> bool:
        """Whether the two were saved on different sides of one cut, with `regional` placement."""
        spans = [(i.event["t"], self.landing(i)[1]) for i in (one, other)] if self.regional else []
        return any(
            all(sent < healed and landed > began - 2 for sent, landed in spans)
            and len({r == region for i in (one, other) for op in i.ops for r in self.sealed_in(op)}) == 2
            for began, healed, region in (self.cuts if spans else [])
        )

    def starved(self, at: float) -> str:
        """Why slowness at that time says nothing. Such a run has no verdict."""
        cores = min(self.of["calm"] + self.of["waited"], key=lambda e: abs(e["t"] - at))["cores"]
        return STARVED if is_starved(cores) else ""

    def fault_at(self, start: float, end: float) -> str:
        names = [f["name"] for f in self.of["fault"] if f["began"] < end and start < f["t"] + 2]
        return "during " + ", ".join(names) if names else "with no fault of a node"
