# Known issue: If a file is marked as generated only after a branch has changed it, or under a minute before two edits, those are blended. Generate it again after marking it. [wrong answer]
"""Wrong answer: a file that is marked as generated ends as a blend that nobody has generated, and nobody is told.

Promise (docs/conflicts.md, "Generated files"): "Any two concurrent edits of a generated file contend". The same page admits these
holes further down, and the known issues do not list them.

Steps:
1. Two branches each generate a lock file. An admin marks it. Both are submitted, long after the rule if you like.
2. Two running programs have read the rules. An admin marks the file, and both then read it and land a new version.
3. A marked file is generated twice, and the first of the two is undone.
CONTROL=1 makes each rule first, and undoes the second generation.

Cause: only the signing client marks an edit (`spend_if_generated` in repo/src/landing/generated.rs), by rules of up to a minute
ago. Neither a merge nor the nodes look at the rule, and an undo is planned line by line."""

from desk import *

BASE = numbers(12)
TOP, END = "top\n" + BASE, BASE + "end\n"
ada, wrong = up(), []
create(ada, {".ogvrules": "undone.lock=whole\n" + "*.lock=whole\n" * CONTROL, "warm": BASE})
create(ada, {f"{name}.lock": BASE for name in ("branches", "programs", "undone")})
bob, eve = agent(ada, "bob"), agent(ada, "eve")


def mark(path):
    ada.latest(), ada.land(ada.read(".ogvrules").append(f"{path}=whole\n"), message="Mark it")


def judge(path, *generated):
    now = tree(ada)[path]
    wrong.extend([] if now in generated else [(path, now)])


for repo, name, text in ((bob, "one", TOP), (eve, "two", END)):
    repo.start_branch(name), repo.on(name).land(repo.on(name).read("branches.lock").write(text), message="Generate")
mark("branches.lock"), run("submit", "one"), run("submit", "two")
judge("branches.lock", TOP, END)

for repo, line in ((bob, "<1>"), (eve, "<9>")):
    repo.latest(), repo.land(repo.read("warm").replace(line, "x"), message="Other work")
mark("programs.lock"), bob.latest(), eve.latest()
first, second = bob.read("programs.lock"), eve.read("programs.lock")
bob.land(first.write(BASE.replace("<1>", "Bob")), message="Generate")
eve.land(second.write(BASE.replace("<9>", "Eve")), message="Generate")
judge("programs.lock", BASE.replace("<1>", "Bob"), BASE.replace("<9>", "Eve"))

ops = [ada.land(ada.read("undone.lock").write(text), message="Generate").op for text in (TOP, TOP + "end\n")]
status, said = run("undo", ops[CONTROL])
if status == 0 and not said.get("left"):
    judge("undone.lock", BASE, TOP, TOP + "end\n")
verdict(not wrong, *wrong)
