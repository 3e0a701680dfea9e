"""What goes on beside the scenes: Git and backups."""

from collections import defaultdict
from collections.abc import Iterator

from ..record import Event, markers
from .history import Case, History


def pushes(h: History) -> Iterator[Case]:
    """A push is in main once and as its pusher's, or is refused and not there at all. It is never held or split."""
    answers = {e["lines"][0]: e for e in h.of["pushed"]}
    for end in h.of["git"]:
        authors = defaultdict(list)
        for line, author in end["lines"]:
            authors[line].append(author)
        for push in h.of["push"]:
            told, found = answers.get(push["lines"][0]), [authors[line] for line in push["lines"]]
            is_in, is_out = all(it == [push["who"]] for it in found), not any(found)
            right = (is_in and told["again"] if told["landed"] else is_out) if told else is_in or is_out
            detail = f"{push['lines']} to {push['target']} was told {told}, and main credits them to {found}"
            yield Case("pushes_apply_once", right, f"{detail}, {h.fault_at(push['t'], (told or push)['t'])}")
        yield Case("pushes_apply_once", not end["conflicts"], f"pushes are held in {end['conflicts']}")
    trees = [(e["at"], markers("".join(e["files"].values()))) for e in h.of["mirrored"]]
    for lines in (set(push["lines"]) for push in h.of["push"] if len(push["lines"]) > 1):
        split = [at for at, tree in trees if lines & tree and lines - tree]
        yield Case("pushes_are_whole", not split, f"{split[:1]} has only one of {sorted(lines)}")


def differences(e: Event) -> list[str]:
    return sorted({path for path, _ in e["git"].items() ^ e["files"].items()})


def mirror(h: History) -> Iterator[Case]:
    """A first-parent commit has the tree of the cut that it names, and the last one has the final tree."""
    for e in h.of["mirrored"]:
        paths = differences(e)
        yield Case("mirror_is_true", not paths, f"{e['commit']} differs from {e['at']} in {paths[:3]}")
    for e in h.of["mirror-tip"]:
        paths = differences(e)
        yield Case("mirror_keeps_up", not paths, f"the mirror ends with another {paths[:3]}")


def backups(h: History) -> Iterator[Case]:
    """A backup has all that was acknowledged before it began, and a chain replays to its cut's digests."""
    acks = [e for e in h.of["ack"] + h.of["load"] if e["op"] in h.graph.ops and e.get("saved", True)]
    for backup in h.of["backup"]:
        cut = h.graph.cut(backup["token"])
        lacks = [e["op"] for e in acks if e["t"] < backup["began"] and not h.graph.has(cut, e["op"])]
        when = h.fault_at(backup["began"], backup["t"])
        yield Case("backups_miss_nothing", not lacks, f"a backup lacks {lacks[:3]}, {when}")
    for e in h.of["replayed"]:
        detail = f"{e['links']} backups replay to {e['sums']}, and the cluster has {e['cluster']}"
        yield Case("backups_replay", e["sums"] == e["cluster"], detail)
