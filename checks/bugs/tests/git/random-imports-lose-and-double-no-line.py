# Input: many files, each with a random story of commits, reverts, people's edits and decisions. No two lines have one text.
# Right: no line of people's goes unless a decision keeps Git's side. None is there twice. A decision may be refused for a line
# that people moved, which ends that story. Once all is decided, the file has Git's lines and lacks those that Git removed, but for what
# people removed, moved or decided against.
# SEED and FILES choose other stories.
import itertools
import random

from single import *

SEED, FILES, STEPS = int(os.environ.get("SEED", 1)), int(os.environ.get("FILES", 150)), 11
DECISIONS = ["keep", "keep", "all", "all", "all", "drop", "undone drop", "undone keep", "by hand"]

serve()
repo = ogv.connect()
ada = repo.with_key(key("ada"))
G = ROOT / "g"
git(ROOT, "init", "-q", G)
clock = itertools.count(1_700_000_000, 5)


def text(lines):
    return "".join(f"{line}\n" for line in lines)


class Story:
    def __init__(self, number):
        self.path, self.random = f"f{number}", random.Random(SEED * 100_000 + number)
        self.versions, self.numbers, self.log = [list("abcdefgh")], itertools.count(1), []
        # The lines that people have written, removed, moved, and decided against.
        self.written, self.removed, self.moved, self.rejected = set(), set(), set(), set()
        self.fault, self.has_clashed, self.has_ended = None, False, False

    def lines(self):
        return repo.read(self.path).text.split()

    def changed(self, lines, who):
        lines, new = list(lines), f"{who}{next(self.numbers)}"
        kind, at = self.random.random(), self.random.randrange(len(lines) + 1)
        if kind < 0.25 and len(lines) > 2:
            line = lines.pop(min(at, len(lines) - 1))
            lines.insert(self.random.randint(0, len(lines)), line)
        elif kind < 0.5 or len(lines) < 3:
            lines.insert(at, new)
        else:
            lines[at : at + self.random.randint(1, 2)] = [new] if kind < 0.85 else []
        return lines

    def edit(self):
        ada.latest()
        file = ada.read(self.path)
        old = file.text.split()
        new = self.changed(old, "P")
        if new != old:
            ada.land(file.write(text(new)), message="Edit")
            repo.latest()
            self.removed |= set(old) - set(new)
            self.written |= set(new) - set(old)
            self.moved |= {it.text.strip() for it in repo.blame(self.path) if it.author == "ada"}
            self.log.append(f"ada: {' '.join(new)}")

    def commit(self, lines):
        self.versions.append(lines)
        self.log.append(f"git: {' '.join(lines)}")

    def decide(self, how):
        """Decides the oldest conflict, and says whether there was one."""
        held = lambda conflict: sorted((it for it in conflict.contenders if not it.in_tree), key=stamp)
        stamp = lambda contender: contender.stamp
        conflicts = repo.conflicts(self.path)
        if not conflicts:
            return False
        self.has_clashed = True
        conflict = repo.conflict(min(conflicts, key=lambda it: held(it)[0].stamp).id)
        sides = [side for it in held(conflict) for side in it.sides]
        offered = {line for side in sides for line in f"{side.base or ''} {side.text or ''}".split()}
        before = self.lines()
        if how == "keep":
            repo.decide(conflict, keep=held(conflict)[-1].op)
            self.written &= set(self.lines())
        elif how == "all":
            repo.decide(conflict, keep_all=True)
        elif how == "drop":
            repo.decide(conflict, drop=True)
            self.rejected |= offered
        elif how == "undone drop":
            repo.undo(repo.decide(conflict, drop=True).op)
        elif how == "undone keep":
            repo.undo(repo.decide(conflict, keep=held(conflict)[-1].op).op)
        else:
            new = f"M{next(self.numbers)}"
            repo.decide(conflict, content=text([*before, new]))
            self.rejected |= offered
            self.written.add(new)
        self.log.append(f"{how}: {' '.join(self.lines())}")
        return True

    def step(self):
        kind = self.random.random()
        if kind < 0.25:
            self.edit()
        elif kind < 0.6:
            self.commit(self.changed(self.versions[-1], "G"))
        elif kind < 0.75 and len(self.versions) > 1:
            self.commit(self.versions[-2])
        else:
            self.decide(self.random.choice(DECISIONS))

    def finish(self):
        how = self.random.choice(["keep", "all"])
        if all(self.decide(how) for _ in range(2 * STEPS)):
            self.fault = "a conflict stays open"
        self.check()
        got, last, ever = set(self.lines()), set(self.versions[-1]), set().union(*self.versions)
        self.require_none("Git's lines are lost", last - got - self.removed - self.rejected)
        self.require_none("lines that Git removed stay", (ever - last) & got - self.rejected - self.moved)

    def check(self):
        got = self.lines()
        self.require_none("lines are there twice", {line for line in got if got.count(line) > 1})
        self.require_none("people's lines are lost", self.written - self.removed - set(got))

    def require_none(self, fault, lines):
        if lines and not self.fault:
            self.fault = f"{fault}: {sorted(lines)} in {' '.join(self.lines())}"


def each(deed):
    for story in stories:
        try:
            story.fault or story.has_ended or deed(story)
        except ogv.Error as error:
            story.has_ended = any(f'the line "{line}"' in str(error) for line in story.moved)
            story.fault = None if story.has_ended else f"refused: {error}"


def bring():
    os.environ["GIT_AUTHOR_DATE"] = os.environ["GIT_COMMITTER_DATE"] = f"{next(clock)} +0000"
    write(G, {story.path: text(story.versions[-1]) for story in stories})
    git(G, "add", ".")
    git(G, "commit", "--allow-empty", "-qm", "Commit")
    cli("git", "import", G)
    repo.latest()


stories = [Story(number) for number in range(FILES)]
bring()
for deed in [Story.edit] + [Story.step] * (STEPS - 1):
    each(deed)
    bring()
    each(Story.check)
each(Story.finish)
clashed = sum(story.has_clashed for story in stories)
clashed > FILES // 3 or unset(f"only {clashed} stories had a conflict")
ended = sum(story.has_ended for story in stories)
wrong = sorted((story for story in stories if story.fault), key=lambda story: len(story.log))
for story in wrong[:5]:
    print("\n  ".join([f"{story.path}: {story.fault}", *story.log]))
verdict(
    not wrong and ended <= FILES // 20,
    f"{len(wrong)} of {FILES} stories went wrong, {clashed} had a conflict, and {ended} ended early",
)
